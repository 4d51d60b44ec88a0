import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.transition import ChainError
from loom_mesh.network.messages import BatchReply, decode_message
from loom_mesh.sync.entries import pack_entry, unpack_entry
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


@pytest.fixture
def simulation(request):
    simulation = Simulation(create_small_config(node_count=5, seed=getattr(request, "param", 0)))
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


@pytest.mark.parametrize("simulation", range(6), indirect=True)
def test_entries_after_a_missing_one_do_not_fill_the_traffic_window(simulation):
    core, window_increments = simulation.admit_host().process.core, []
    handle_message, ledger, transport = core.handle_message, core.ledger, core.context.transport

    def drop_first_entry(peer, payload):
        message = decode_message(payload)
        # Servers hold different certificates of one block, so only the request identifies the entry.
        batch = ledger.fetcher.subscriber._batches[message.nonce] if isinstance(message, BatchReply) else None
        if batch and any(fetch.key == 1 for fetch in batch.fetches):
            return
        entry_count, window_index = len(ledger._downloads), transport.get_window_index()
        handle_message(peer, payload)
        if len(ledger._downloads) > entry_count:
            window_increments.append(transport.get_window_index() - window_index)

    core.handle_message = drop_first_entry
    assert simulation.run_until(lambda: len(ledger._downloads) >= 12)
    assert ledger.state.epoch == 0 and min(window_increments) > 0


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
