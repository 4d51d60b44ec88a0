import itertools

import pytest

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.planner import Plan
from loom_mesh.chain.reachability import OUTBOUND_ONLY, PUNCHABLE
from loom_mesh.chain.records import Kind
from loom_mesh.network.messages import BroadcastSubscription, Contribution, DeliveryMode
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def test_node_behind_a_symmetric_nat_catches_up_from_the_only_public_node(monkeypatch):
    monkeypatch.setattr(Plan, "max_sync_bytes", 1000)  # Less than one delta and its entry.
    run = RunConfig(mesh=MeshConfig(payload_bytes=11_900, uplink_bits_per_second=1e6))
    simulation = Simulation(
        SimulationConfig(
            node_count=5, run=run, checkpoint_bytes=1_000_000, outbound_only_fraction=0.8, symmetric_nat_fraction=1
        )
    )
    assert simulation.run_to_epoch(10)
    (public_node,) = simulation.monitor.latest_state.roster.public_nodes
    host = simulation.hosts[public_node - 1]
    simulation.set_paused(host, True)
    assert simulation.run_to_epoch(22)
    simulation.set_paused(host, False)
    assert simulation.run_to_epoch(54)
    assert host.process.core.tip.state.epoch >= 52


@pytest.mark.slow
@pytest.mark.parametrize("has_stale_profile", [False, True])
def test_only_public_node_serves_more_than_the_chain_grows_with_the_payload_of_genesis_3(has_stale_profile):
    run = RunConfig(mesh=MeshConfig(payload_bytes=11_900, uplink_bits_per_second=1e6))
    links = {"outbound_only_fraction": 0.8, "symmetric_nat_fraction": 0.25, "latency_seconds": 0.01}
    simulation = Simulation(
        SimulationConfig(node_count=5, run=run, checkpoint_bytes=3_000_000, training_seconds=0.4, **links)
    )
    (host,) = (host for host in simulation.hosts if host.profile.link.addressing.is_symmetric)
    if has_stale_profile:
        host.process.core.membership.update_profile(reachability=PUNCHABLE)
        host.process.core.membership.update_profile = lambda **fields: None
    assert simulation.run_to_epoch(25)
    state = simulation.monitor.latest_state
    assert state.assignments[-1].era.exchange.payload_bytes == 11_900
    assert state.accounts[host.index].profile.reachability == (PUNCHABLE if has_stale_profile else OUTBOUND_ONLY)
    simulation.set_paused(host, True)
    assert simulation.run_to_epoch(45)
    simulation.set_paused(host, False)
    assert simulation.run_until(
        lambda: not simulation.list_lagging_hosts(simulation.monitor.latest_state.epoch - 2), 60
    )
    assert simulation.monitor.latest_state.epoch <= 100


@pytest.mark.slow
def test_members_behind_symmetric_nats_vote_in_most_epochs_with_one_public_node():
    def record_datagram(host, message_type, message, byte_count):
        if isinstance(message, Contribution) and message.topic.kind in (Kind.PREPARE, Kind.COMMIT):
            votes.add((host.index, message.topic.epoch))

    simulation = Simulation(
        create_small_config(node_count=16, outbound_only_fraction=15 / 16, symmetric_nat_fraction=0.2)
    )
    indices, votes = [host.index for host in simulation.hosts if host.link.addressing.is_symmetric], set()
    simulation.monitor.record_datagram = record_datagram
    assert len(indices) == 3 and simulation.run_to_epoch(45)
    expected_votes = set(itertools.product(indices, range(26, 46)))
    assert (vote_count := len(votes & expected_votes)) > 0.7 * len(expected_votes), vote_count


def test_member_behind_a_symmetric_nat_repeats_a_subscription_that_its_only_source_has_lost():
    simulation = Simulation(create_small_config(node_count=5, outbound_only_fraction=0.8, symmetric_nat_fraction=0.25))
    assert simulation.run_to_epoch(20)
    (host,) = (host for host in simulation.hosts if host.link.addressing.is_symmetric)
    (source,) = host.process.core.consensus.broadcast.sources
    broadcast = simulation.hosts[source].process.core.consensus.broadcast
    broadcast._subscribers.store_subscription(host.index, BroadcastSubscription(DeliveryMode.NONE, 0))
    assert simulation.run_to_epoch(26) and host.index in broadcast.get_neighbors().subscribers
