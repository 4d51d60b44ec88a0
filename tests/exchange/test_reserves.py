"""Large groups merge with some of their members. The tests lower the size from which that applies."""

import pytest

from loom_mesh.chain import schedule
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.exchange.peers import PeerSelector
from loom_mesh.exchange.service import Exchange
from loom_mesh.network.messages import ResultVote
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation
from tests.consensus.test_traffic_cap import drop_locks

MESH = {"group_count": 2, "max_direct_group_count": 0, "max_hostile_fraction": 0.1, "era_epochs": 64}


@pytest.fixture
def simulation(monkeypatch):
    monkeypatch.setattr(schedule, "MIN_MERGER_COUNT", 0)
    schedule.create_schedule.cache_clear()
    yield Simulation(create_small_config(MESH, node_count=20))
    schedule.create_schedule.cache_clear()


def split_members(simulation):
    """Return the usual mergers and the reserves of group 0."""
    assignment = simulation.monitor.latest_state.assignments[0]
    usual = schedule.create_schedule(assignment.era, assignment.mergers).list_usual_mergers(0)
    return list(usual), sorted(set(assignment.era.groups[0]).difference(usual))


def list_mergers(simulation, epoch):
    events = simulation.monitor.records.events
    return {host for _, host, name, fields in events if name == "merged" and fields["epoch"] == epoch}


def count_slices(simulation, epoch):
    assert simulation.run_to_epoch(epoch)
    return len(simulation.monitor.chain[epoch].entry.manifest)


def test_reserve_merges_only_in_place_of_a_departed_member(simulation):
    usual, reserves = split_members(simulation)
    assert len(reserves) >= 2 and count_slices(simulation, 5) == 2
    assert list_mergers(simulation, 5).isdisjoint(reserves)
    simulation.request_leave(simulation.hosts[usual[0]])
    assert simulation.run_until(lambda: usual[0] not in simulation.monitor.latest_state.registry)
    epoch = simulation.monitor.latest_state.epoch + 4
    assert count_slices(simulation, epoch) == 2
    assert len(list_mergers(simulation, epoch).intersection(reserves)) == 1


def test_reserves_take_over_from_members_that_sign_no_merge(simulation, monkeypatch):
    usual, _ = split_members(simulation)
    handle_message = Exchange.handle_message

    def drop_merge_votes(exchange, sender, message):
        if not (isinstance(message, ResultVote) and message.role >= 2 and sender in usual):
            handle_message(exchange, sender, message)

    monkeypatch.setattr(Exchange, "handle_message", drop_merge_votes)
    assert [count_slices(simulation, epoch) for epoch in (1, 4, 5, 6)] == [1, 2, 2, 2]
    assert simulation.monitor.chain[4].state.recent[-1].assignment.mergers == (0, 1)


def test_reserves_join_the_first_merge_that_lacks_its_threshold(simulation):
    """The chain records the crashed members as absent only several blocks later."""
    usual, reserves = split_members(simulation)
    assert simulation.run_to_epoch(4)
    threshold = simulation.monitor.latest_state.assignments[0].era.threshold
    for node in usual[threshold - 1 :]:
        simulation.stop_process(simulation.hosts[node])
    assert [count_slices(simulation, epoch) for epoch in range(5, 10)] == [2] * 5
    events = simulation.monitor.records.events
    assert sum(name == "reserve_joined" for _, host, name, _ in events if host == reserves[0]) <= 1


def test_merger_that_has_caught_up_leases_the_inputs_of_one_epoch(simulation, monkeypatch):
    """A catch-up can take several steps. Each opens up to three epochs, and the node merges only in the last."""
    usual, _ = split_members(simulation)
    assert simulation.run_to_epoch(4)
    chain, open_epochs, steps = simulation.monitor.chain, Exchange.open_epochs, []

    def record_step(exchange):
        known_epochs = set(exchange.epochs)
        open_epochs(exchange)
        if known_epochs and exchange._channel.node_id == usual[0]:
            steps.append([item.is_merging for epoch, item in exchange.epochs.items() if epoch not in known_epochs])

    monkeypatch.setattr(Exchange, "open_epochs", record_step)
    simulation.faults.schedule_fault(
        Fault(simulation.scheduler.now, "crash", (usual[0],), chain[4].time - chain[1].time)
    )
    assert simulation.run_to_epoch(9)
    assert [False, False, True] in steps
    assert all(step == [False] * (len(step) - 1) + [True] for step in steps if step)
    assert count_slices(simulation, epoch := simulation.monitor.latest_state.epoch + 5) == 2
    assert usual[0] in list_mergers(simulation, epoch)


def test_reserve_merges_in_place_of_an_aggregator_that_refuses_no_vote(simulation, monkeypatch):
    usual, reserves = split_members(simulation)
    monkeypatch.setattr(PeerSelector, "non_merging_nodes", {usual[0]})
    assert count_slices(simulation, 6) == 2
    assert usual[0] not in list_mergers(simulation, 6)
    assert len(list_mergers(simulation, 6).intersection(reserves)) == 1


def test_default_blocks_move_no_merge(simulation, monkeypatch):
    drop_locks(monkeypatch, VIEWS_PER_ROUND, epochs=(4, 5, 6))
    assert count_slices(simulation, 11) == 2
    chain = simulation.monitor.chain
    assert [chain[epoch].entry.block.view for epoch in (4, 5, 6)] == [VIEWS_PER_ROUND] * 3
    assert {item.state.assignments[-1].mergers for item in chain.values()} == {(0, 1)}
