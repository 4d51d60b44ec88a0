from types import SimpleNamespace

import msgspec
import pytest

from loom_mesh.chain.records import LedgerEntry
from loom_mesh.testbed.cluster.observer import Observer
from tests.allocations import trace_allocations

EPOCH_COUNT = 60


@pytest.mark.slow
def test_launcher_retains_few_objects_per_epoch_for_restarted_nodes_to_inherit(create_stored_chain):
    archive = create_stored_chain().append_epochs(EPOCH_COUNT).archive
    encodings = [msgspec.msgpack.encode(archive.read_entry(epoch)) for epoch in range(1, EPOCH_COUNT + 1)]
    image = SimpleNamespace(
        history=None, rules=archive.rules, population=SimpleNamespace(scenario=SimpleNamespace(seed=1))
    )
    with trace_allocations("*observer.py", "*loom_mesh?chain?*") as count_blocks:  # The first also matches this file.
        observer = Observer(image, None)
        for encoding in encodings:
            observer.append_entry(msgspec.msgpack.decode(encoding, type=LedgerEntry))
        assert observer.read_entry(7) == archive.read_entry(7)
        state, block_count = observer.state, count_blocks()
        del observer
        assert 0 < block_count - count_blocks() < 3 * state.epoch
