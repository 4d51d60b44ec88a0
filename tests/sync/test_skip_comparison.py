"""A newcomer shows the target of its skip to other peers, since departed keys can sign a false one."""

import dataclasses

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.bitmaps import encode_mask
from loom_mesh.chain.light_client import CertifiedBlock
from loom_mesh.chain.records import Aggregate, hash_block
from loom_mesh.chain.signing import build_vote_message
from loom_mesh.chain.state import STATE_CHUNK_BYTES
from loom_mesh.crypto.blob_tree import build_index_blobs, split_chunks
from loom_mesh.sync.chunk_source import ChunkSource
from loom_mesh.sync.recency.skip_comparison import SkipComparison
from loom_mesh.sync.streams import Stream
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

LEAKED_KEY_COUNT = 4  # Of seven: enough for a skip, but no quorum.


def forge_block(simulation, epoch):
    """Return a block whose parent registers only the leaked keys. Every host serves that state."""
    chain = simulation.monitor.chain
    parent, entry = replace(chain[epoch - 1].state, registry=tuple(range(LEAKED_KEY_COUNT))), chain[epoch].entry
    block, buffers = replace(entry.block, state_root=parent.state_root), [parent.encode_fields()]
    blobs = [*map(bytes, split_chunks(buffers, STATE_CHUNK_BYTES)), *build_index_blobs(buffers, STATE_CHUNK_BYTES)]
    for host in simulation.hosts[:-1]:
        host.disk.write_batch({}, blobs)
    message = build_vote_message(simulation.genesis.run_id, entry.certificate.topic, hash_block(block))
    signatures = [host.settings.key.sign_message(message) for host in simulation.hosts[:LEAKED_KEY_COUNT]]
    aggregate = Aggregate(encode_mask(2**LEAKED_KEY_COUNT - 1), simulation.rules.scheme.combine_signatures(signatures))
    return CertifiedBlock(block, replace(entry.certificate, digest=hash_block(block), aggregate=aggregate))


@pytest.mark.parametrize("is_compared", [False, True])
def test_newcomer_skips_to_a_forged_state_only_without_the_comparison(monkeypatch, is_compared):
    config = create_small_config({"snapshot_interval_epochs": 2}, node_count=7, checkpoint_bytes=30_000)
    simulation, read_chunk, forged_epochs = Simulation(config), ChunkSource.read_chunk, []

    def forge_first_target(source, key):
        if key.stream == Stream.BLOCK and not key.digest and forged_epochs in ([], [key.index]):
            forged_epochs[:] = [key.index]
            return msgspec.msgpack.encode(forge_block(simulation, key.index))
        return read_chunk(source, key)

    assert simulation.run_to_epoch(40)
    monkeypatch.setattr(ChunkSource, "read_chunk", forge_first_target)
    if not is_compared:
        monkeypatch.setattr(SkipComparison, "handle_reply", lambda *_: None)
    simulation.stop_process(newcomer := simulation.admit_host())
    ticket = replace(newcomer.settings.ticket, trusted_epoch=0, trusted_hash=simulation.genesis.run_id)
    newcomer.settings = dataclasses.replace(newcomer.settings, ticket=ticket)
    simulation.start_process(newcomer)
    ledger = newcomer.process.core.ledger
    assert simulation.run_until(lambda: ledger.first_epoch or ledger.is_caught_up) and forged_epochs
    assert len(ledger.state.registry) == (7 if is_compared else LEAKED_KEY_COUNT)
    assert not is_compared or simulation.run_until(lambda: not simulation.list_lagging_hosts(40))
