import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.transition import ChainError
from loom_mesh.network.messages import BatchReply, decode_message
from loom_mesh.sync.compression import compress_blob
from loom_mesh.sync.entries import pack_entry, unpack_entry
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


@pytest.fixture
def simulation():
    simulation = Simulation(create_small_config(node_count=5))
    simulation.run_to_epoch(24)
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


def test_entries_after_a_missing_one_do_not_fill_the_traffic_window(simulation):
    core, replies = simulation.admit_host().process.core, []
    handle_message, first_entry = core.handle_message, compress_blob(pack_entry(simulation.monitor.chain[1].entry))

    def drop_first_entry(peer, payload):
        if not isinstance(message := decode_message(payload), BatchReply):
            handle_message(peer, payload)
        elif first_entry not in message.blobs:
            handle_message(peer, payload)
            replies.append(message)

    core.handle_message = drop_first_entry
    window_index = core.context.transport.get_window_index()
    assert simulation.run_until(lambda: replies)
    assert core.ledger.state.epoch == 0 and core.context.transport.get_window_index() > window_index


def test_invalid_entry_discards_the_unverified_entries_of_its_server(simulation):
    core = simulation.admit_host().process.core
    ledger, honest_peer, faulty_peer = core.ledger, core.context.get_peer(0), core.context.get_peer(1)
    ledger.record_claims(honest_peer, 24, 24, 24)
    for epoch, peer in [(3, faulty_peer), (2, honest_peer), (1, faulty_peer)]:
        fetch = ledger._fetches[epoch]
        fetch.source = peer
        fetch.accept(pack_entry(simulation.monitor.chain[epoch].entry) if peer is honest_peer else b"invalid")
    assert list(ledger._downloads) == [2]
    assert ledger._fetches[1].source is ledger._fetches[3].source is None
