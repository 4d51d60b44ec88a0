from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.errors import ChainError
from loom_mesh.sync.downloads import EntryDownload
from loom_mesh.sync.entries import pack_entry, unpack_entry
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


@pytest.fixture
def simulation():
    simulation = Simulation(create_small_config(node_count=5))
    simulation.run_to_epoch(7)
    return simulation


def test_packed_entry_is_shorter_and_unpacks_only_unchanged_and_on_its_parent(simulation):
    rules, chain = simulation.rules, simulation.monitor.chain
    entry, data = chain[6].entry, pack_entry(chain[6].entry)
    assert unpack_entry(rules, chain[5].state, data) == entry
    assert len(data) < len(msgspec.msgpack.encode(entry)) - 4 * 32
    altered = [pack_entry(replace(entry, body=())), pack_entry(replace(entry, manifest=())), data[:-1], b""]
    for parent_epoch, invalid_data in [(4, data), *((5, item) for item in altered)]:
        with pytest.raises(ChainError):
            unpack_entry(rules, chain[parent_epoch].state, invalid_data)


def test_invalid_entry_discards_the_unverified_entries_of_its_source(simulation):
    chain, parent, channel = simulation.monitor.chain, simulation.rules.create_initial_state(), Mock()
    download = EntryDownload(channel, simulation.rules, lambda: None)
    download.request_entries(parent, 3)
    for call, source in zip(channel.fetch_chunk.call_args_list, [b"faulty", b"honest", b"faulty"], strict=True):
        epoch, _, _, accept = call.args
        accept(source, pack_entry(chain[epoch].entry) if source == b"honest" else b"invalid")
    assert download.take_successor(parent) is None
    channel.exclude_source.assert_called_once_with(b"faulty")
    channel.reset_mock()
    download.request_entries(parent, 3)
    assert [call.args[0] for call in channel.fetch_chunk.call_args_list] == [1, 3]
    assert download.take_successor(chain[1].state) == chain[2].entry
