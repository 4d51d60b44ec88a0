import functools
from types import SimpleNamespace

import msgspec
import pytest

from loom_mesh.chain.reachability import PeerTable
from loom_mesh.chain.records import Kind, list_part_digests
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import KEY_PREFIX_BYTES, NodeKey
from loom_mesh.network.address_book import AddressBook
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import Chunk, ChunkAction, ChunkKey, ChunkRequest
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import Contribution, OperationPush, Poll, TicketProof
from loom_mesh.node.environment import create_transport_limits
from loom_mesh.overlay.effects import SendMessage
from loom_mesh.sync.streams import Stream
from loom_mesh.testbed.adversaries import catalog
from loom_mesh.testbed.adversaries.behavior import Behavior
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.config import Fault, SimulationConfig
from loom_mesh.testbed.simulator.modelled_crypto import ModelledCipherSuite
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def wait_for_registration(simulation, host):
    epoch = simulation.monitor.latest_state.epoch
    return simulation.run_until(lambda: host.index not in simulation.list_lagging_hosts(epoch))


def exhaust_unregistered_quota(simulation, host):
    """Before each datagram that `host` receives, new keys send requests until its transport refuses them."""
    clock, endpoint = host.process.clock, host.process.endpoint
    limits, peer = create_transport_limits(simulation.genesis.plan), Peer(endpoint.transport_key)

    def count_refusals():
        return [endpoint.get_statistics().get(name) for name in ("over_quota_messages", "unauthenticated_bytes")]

    def receive_datagram(data, address):
        refusal_count = count_refusals()
        while count_refusals() == refusal_count:
            secret, run_id = hash_values("stranger", endpoint.received_bytes), simulation.genesis.run_id
            stranger = Endpoint(
                clock,
                AddressBook(
                    NodeKey(secret, simulation.rules.scheme),
                    run_id,
                    {peer.transport_key: host.link.address},
                    lambda: PeerTable({}),
                ),
                SimpleNamespace(
                    send_datagram=lambda datagram, _: endpoint.receive_datagram(datagram, host.link.address)
                ),
                None,
                lambda prefix: [],
                limits,
                suite=ModelledCipherSuite(secret.hex()),
                wall_time=0,
            )
            stranger.send_message(
                peer,
                msgspec.msgpack.encode(ChunkRequest(ChunkKey(Stream.ENTRY, 1), ChunkAction.QUERY)),
                Priority.CONTROL,
                introduce=True,
            )
        endpoint.receive_datagram(data, address)

    host.link.receiver = clock, receive_datagram


def test_keys_without_a_ticket_cannot_block_a_joiner():
    simulation = Simulation(create_small_config(node_count=5))
    simulation.run_to_epoch(12)
    for host in simulation.hosts:
        exhaust_unregistered_quota(simulation, host)
    assert wait_for_registration(simulation, simulation.admit_host())


def test_ticket_of_another_key_gives_no_priority():
    simulation = Simulation(create_small_config(node_count=4))
    settings, core = simulation.admit_host().settings, simulation.hosts[0].process.core
    payload = msgspec.msgpack.encode(TicketProof(settings.ticket.public_key, settings.ticket.admission))
    for key, is_holder in [(bytes(range(32)), False), (settings.key.transport_key, True)]:
        core.handle_message(Peer(key), payload)
        assert (key in core.find_transport_keys(key[:KEY_PREFIX_BYTES])) == is_holder


def test_snapshot_is_retained_while_it_is_requested():
    simulation = Simulation(create_small_config(node_count=4))
    server, requester, bystander = simulation.hosts[:3]
    for epoch in range(5, 32):
        simulation.run_to_epoch(epoch)
        key = ChunkKey(Stream.SNAPSHOT, 4, simulation.monitor.chain[4].entry.block.weights_root)
        payload = msgspec.msgpack.encode(ChunkRequest(key, ChunkAction.QUERY))
        server.process.core.handle_message(Peer(requester.settings.key.transport_key), payload)
    assert 4 in server.disk.list_snapshots() and 4 not in bystander.disk.list_snapshots()
    assert simulation.run_until(lambda: 4 not in server.disk.list_snapshots())


def withhold_deltas(server):
    estimate_size = server._chunks.estimate_size
    server._chunks.estimate_size = lambda key: None if key.stream == Stream.DELTA else estimate_size(key)


@pytest.mark.slow
@pytest.mark.parametrize("stream", [Stream.SNAPSHOT, Stream.DELTA], ids=["snapshot", "deltas"])
def test_outbound_only_nodes_serve_a_joiner(stream):
    """Nine public nodes come first and suffice for the deltas, so in that case they withhold them."""
    simulation, servers = Simulation(create_small_config(node_count=12, outbound_only_fraction=0.25)), set()
    simulation.run_to_epoch(40)

    def record_server(host, message_type, message, byte_count):
        if isinstance(message, Chunk) and message.key.stream == stream:
            servers.add(host)

    for host in simulation.hosts:
        host.process.endpoint.on_datagram_sent = functools.partial(record_server, host)
        if stream == Stream.DELTA and not host.link.is_outbound_only:
            withhold_deltas(host.process.core.services.sync.server)
    joiners = [simulation.admit_host() for _ in range(3)]
    assert all(wait_for_registration(simulation, joiner) for joiner in joiners)
    assert any(host.link.is_outbound_only for host in servers)


@pytest.mark.slow
def test_nodes_that_lose_their_disks_together_finish_in_turn_and_stay_live():
    fault = Fault(150, "crash", (0, 1, 2, 3), 60, "empty")
    simulation = Simulation(SimulationConfig(node_count=14, checkpoint_bytes=1_000_000, faults=(fault,)))
    simulation.advance_time(211)
    cores = [host.process.core for host in simulation.hosts[:4]]
    epoch = simulation.monitor.latest_state.epoch
    assert simulation.run_until(lambda: max(core.tip.state.epoch for core in cores) >= epoch)
    assert min(core.tip.state.epoch for core in cores) < epoch / 2
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(simulation.monitor.latest_state.epoch))
    epoch = simulation.monitor.latest_state.epoch + 8
    assert simulation.run_to_epoch(epoch) and not simulation.list_lagging_hosts(epoch - 1)
    assert simulation.monitor.records.violations == []


@pytest.mark.slow
def test_node_with_an_inflated_latency_estimate_catches_up():
    simulation = Simulation(create_small_config(node_count=8, loss_fraction=0.05))
    simulation.run_to_epoch(30)
    joiner = simulation.admit_host()
    joiner.process.core.services.estimator.record_task(seconds=200)  # A task that spanned a pause.
    assert wait_for_registration(simulation, joiner)


@pytest.mark.parametrize("seed", range(3))
def test_no_founder_of_four_is_evicted_while_it_serves_a_joiner(seed):
    simulation = Simulation(SimulationConfig(seed=seed, node_count=4, checkpoint_bytes=5_000_000))
    simulation.run_to_epoch(5)
    joiner = simulation.admit_host()
    simulation.hosts[0].process.clock.resume_time = simulation.scheduler.now + 15  # It misses a delta.
    assert wait_for_registration(simulation, joiner)
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 12)
    assert all(item.state.registry[:4] == (0, 1, 2, 3) for item in simulation.monitor.chain.values())
    assert simulation.monitor.records.violations == []


@pytest.mark.slow
def test_node_with_a_slow_uplink_and_a_backlog_of_polls_catches_up():
    simulation = Simulation(create_small_config(node_count=20))
    host = simulation.hosts[0]
    simulation.stop_process(host)
    simulation.run_to_epoch(3)
    host.link.uplink_bytes_per_second /= 6
    simulation.start_process(host)
    for _ in range(200):
        host.process.core.outbox.send_message([1], Poll(0, 0), TrafficAccount.POLLING)
    assert simulation.run_until(lambda: host.process.core.tip.state.epoch >= 3, 400)


class HoldDownloadSlots(Behavior):
    """Appears to be behind, and sends each server one query for a tiny blob per epoch."""

    last_epoch = 0

    def rewrite_outbound(self, peer, message):
        is_heartbeat = isinstance(message, Contribution) and message.topic.kind == Kind.HEARTBEAT
        return [] if is_heartbeat or isinstance(message, OperationPush) else [message]

    def handle_tick(self):
        if (state := self.context.state).epoch > self.last_epoch:
            self.last_epoch, key = state.epoch, ChunkKey(Stream.SNAPSHOT, 1, state.history_peaks[0])
            self.context.send_message(state.registry, ChunkRequest(key, ChunkAction.QUERY))


@pytest.mark.slow
def test_requesters_that_draw_nothing_do_not_block_a_newcomer(monkeypatch):
    monkeypatch.setitem(catalog.BEHAVIORS, "hold_slots", HoldDownloadSlots)
    adversary = AdversaryConfig(("hold_slots",))
    config = create_small_config(node_count=12, checkpoint_bytes=100_000, hostile_fraction=0.25, adversary=adversary)
    simulation = Simulation(config)
    assert simulation.run_to_epoch(24)
    assert wait_for_registration(simulation, simulation.admit_host())
    assert simulation.monitor.latest_state.epoch < 50


def test_server_sends_one_slice_to_one_peer_at_most_twice_per_epoch():
    simulation = Simulation(create_small_config({"payload_bytes": 1000}, node_count=4))
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(4))
    core = simulation.hosts[0].process.core
    epoch, peer = core.tip.state.epoch, core.local.get_peer(1)
    key = ChunkKey(Stream.DELTA, epoch, list_part_digests(core.archive.read_entry(epoch).manifest)[0])
    core.services.sync.server._is_voting = lambda peer: False  # A node that misses heartbeats has no limit as a voter.
    for _ in range(8):
        core.services.sync.server.handle_request(peer.transport_key, ChunkRequest(key, ChunkAction.SEND))
    messages = [effect.message for effect in core.outbox.take_effects() if isinstance(effect, SendMessage)]
    assert sum(isinstance(message, Chunk) for message in messages) == 2
