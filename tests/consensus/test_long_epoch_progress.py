"""With tasks of minutes, neither idle traffic nor the recovery from a failed transfer may grow with the task time."""

import pytest

from loom_mesh.chain.records import Kind, Topic
from loom_mesh.exchange.channel import Channel
from loom_mesh.overlay.aggregation import Aggregation
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

TASK_SECONDS = 600
# Control messages are then as negligible as with a large model.
LARGE_CAP = {"traffic_fraction": 2, "uplink_bits_per_second": 1.6e6}


def start_mesh(mesh_settings=None, **settings):
    defaults = {"node_count": 10, "training_seconds": TASK_SECONDS, "stall_seconds": 20_000}
    simulation = Simulation(create_small_config({"group_count": 2} | (mesh_settings or {}), **defaults | settings))
    assert simulation.run_to_epoch(3)
    simulation.advance_time(30)
    return simulation


def fill_windows(simulation, cap_share):
    for host in simulation.hosts:
        if host.process:
            host.process.endpoint.sent_bytes += int(cap_share * simulation.genesis.plan.traffic_cap_bytes)


def measure_epoch_seconds(simulation, epoch):
    assert simulation.run_to_epoch(epoch)
    return simulation.monitor.chain[epoch].time - simulation.monitor.chain[epoch - 1].time


def test_keepalives_take_at_most_a_tenth_of_the_cap():
    simulation = start_mesh(node_count=16, outbound_only_fraction=0.25)
    links = [host.link for host in simulation.hosts if host.link.is_outbound_only]
    start_bytes = sum(link.sent_bytes for link in links)
    simulation.advance_time(0.9 * TASK_SECONDS)
    epoch_bytes = (sum(link.sent_bytes for link in links) - start_bytes) / len(links) / 0.9
    assert 0 < epoch_bytes < 0.1 * simulation.genesis.plan.traffic_cap_bytes
    assert simulation.list_lagging_hosts(3) == []


def test_epoch_ends_soon_if_the_delta_reaches_only_the_leader(monkeypatch):
    simulation = start_mesh()
    leader = simulation.monitor.latest_state.assignments[0].leader

    read_chunk = Channel._read_chunk

    def serve_leader_only(channel, receiver, key):
        return read_chunk(channel, receiver, key) if receiver == leader else None

    for host in simulation.hosts:
        channel = host.process.core.exchange._channel
        monkeypatch.setattr(channel.server, "_read_chunk", serve_leader_only.__get__(channel))
    assert measure_epoch_seconds(simulation, 4) < 1.5 * TASK_SECONDS


def test_exchange_uses_the_control_reserve_that_a_large_cap_does_not_need():
    simulation = start_mesh(LARGE_CAP)
    fill_windows(simulation, 0.7)
    assert measure_epoch_seconds(simulation, 4) < 1.1 * TASK_SECONDS
    assert all(simulation.monitor.chain[4].state.recent[-1].commitments)


def test_new_node_helps_a_bare_quorum_to_replace_a_leader():
    simulation = start_mesh()
    simulation.admit_host()
    assert simulation.run_until(lambda: len(simulation.monitor.latest_state.registry) == 11)
    simulation.advance_time(TASK_SECONDS / 2)
    state = simulation.monitor.latest_state
    leaders = [state.assignments[0].get_leader(view) for view in (0, 1)]
    for node_id in (leaders[0], *(min(set(group) - set(leaders)) for group in state.assignments[0].era.groups)):
        simulation.stop_process(simulation.hosts[node_id])
    assert measure_epoch_seconds(simulation, state.epoch + 1) < 2 * TASK_SECONDS


@pytest.mark.parametrize(("cap_share", "max_view"), [(0.8, 5), (0.88, 8)])  # One and two timeout certificates.
def test_locked_block_reaches_a_needed_voter_although_all_windows_are_full(monkeypatch, cap_share, max_view):
    cast_vote = Aggregation.cast_vote
    monkeypatch.setattr(
        Aggregation, "cast_vote", lambda self, digest: self._topic == Topic(Kind.COMMIT, 4) or cast_vote(self, digest)
    )
    simulation = start_mesh(LARGE_CAP, training_seconds=120)
    assignment, events = simulation.monitor.latest_state.assignments[0], simulation.monitor.records.events
    first, second = ([node for node in group if node != assignment.leader] for group in assignment.groups)
    for node_id in (first[0], first[1], second[0]):
        simulation.stop_process(simulation.hosts[node_id])
    assert simulation.run_until(lambda: any(item.name == "applied" and item.fields["epoch"] == 4 for item in events))
    while not any(item.name == "locked" and item.fields["epoch"] == 4 for item in events[-20:]):
        simulation.advance_time(0.005)
    voter = next(
        host for host in simulation.hosts if host.process and not host.process.core.consensus.instance.log.lock
    )
    simulation.stop_process(voter)
    fill_windows(simulation, cap_share)
    simulation.start_process(simulation.hosts[first[0]])
    assert simulation.run_to_epoch(4)
    assert 0 < simulation.monitor.chain[4].entry.certificate.topic.index <= max_view


def test_suspension_during_the_first_task_does_not_lengthen_deadlines():
    fault = Fault(10, "pause", tuple(range(10)), duration_seconds=TASK_SECONDS)
    config = create_small_config(node_count=10, training_seconds=60, faults=(fault,))
    simulation = Simulation(config)
    assert simulation.run_to_epoch(2)
    assert max(host.process.core.local.timing.epoch_seconds for host in simulation.hosts) < TASK_SECONDS / 3


def test_first_epochs_merge_although_nodes_start_without_an_estimate_of_the_task_time():
    simulation = start_mesh({"pipeline_depth": 3}, node_count=16, outbound_only_fraction=0.25)
    assert all(all(simulation.monitor.chain[epoch].state.recent[-1].commitments) for epoch in (1, 2, 3))
