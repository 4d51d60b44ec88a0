from collections import Counter

import pytest

from loom_mesh.chain import registry
from loom_mesh.chain.absence import EVICTION_MISS_COUNT
from loom_mesh.chain.records import Attendance, Departure, Join, Presence
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.learning.window import OFFSET_WINDOW_EPOCHS
from loom_mesh.membership.machine import MAX_PRESENCE_LAG_EPOCHS, Membership
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import Chunk
from loom_mesh.network.messages import OperationPush, decode_message
from loom_mesh.sync.streams import Stream
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

LONG_TASK_SECONDS = 120


def start_mesh(mesh_settings=None, **settings):
    simulation = Simulation(create_small_config(mesh_settings, **{"node_count": 10} | settings))
    get_state(simulation, 2)
    return simulation


def start_long_epoch_mesh(mesh_settings=None, **settings):
    """Return a mesh in epoch 3, after the heartbeats of epoch 2 have been submitted."""
    simulation = start_mesh(mesh_settings, training_seconds=LONG_TASK_SECONDS, apply_seconds=5, **settings)
    simulation.advance_time(25)
    return simulation


def get_state(simulation, epoch):
    assert simulation.run_to_epoch(epoch)
    assert simulation.monitor.records.violations == []
    return simulation.monitor.chain[epoch].state


def stop_cleanly(simulation, hosts):
    def stop_departed_hosts():
        for host in hosts:
            if host.process and host.process.core.membership.has_left:
                simulation.stop_process(host)
        return not any(host.process for host in hosts)

    for host in hosts:
        host.process.core.leave_mesh()
    assert simulation.run_until(stop_departed_hosts)


def drop_weight_chunks(monkeypatch, core):
    """`core` then receives no delta and no snapshot, but still the ledger entries."""
    route_message = core.router.route_message

    def filter_message(peer, payload):
        message = decode_message(payload)
        if not isinstance(message, Chunk) or message.key.stream == Stream.ENTRY:
            route_message(peer, payload)

    monkeypatch.setattr(core.router, "route_message", filter_message)


def count_max_received_joins(monkeypatch):
    """Return the most that one node receives in one epoch while 32 newcomers wait."""
    join_counts, handle_message = Counter(), Membership.handle_message

    def count_joins(membership, sender_key, message):
        is_join = isinstance(message, OperationPush) and isinstance(message.operation, Join)
        join_counts[membership, simulation.monitor.latest_state.epoch] += is_join
        handle_message(membership, sender_key, message)

    simulation = start_mesh(node_count=32)
    monkeypatch.setattr(Membership, "handle_message", count_joins)
    for _ in range(32):
        simulation.admit_host()
    assert simulation.run_until(lambda: len(simulation.monitor.latest_state.registry) >= 48)
    assert simulation.monitor.records.violations == []
    return max(join_counts.values())


@pytest.mark.slow
def test_waiting_joiners_do_not_converge_on_one_node(monkeypatch):
    assert 0 < count_max_received_joins(monkeypatch) <= 24


@pytest.mark.slow
def test_waiting_joiners_cost_no_node_more_than_two_bodies(monkeypatch, request):
    """A body holds five joins."""
    join_count = count_max_received_joins(monkeypatch)
    reason = "relays forward other joins than the leader names, since no joiner can see how many wait"
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert join_count <= 10


@pytest.mark.slow
@pytest.mark.parametrize("is_leader_crashed", [False, True])
@pytest.mark.parametrize(("node_count", "leaver_count"), [(10, 1), (10, 4), (30, 21)])
@pytest.mark.parametrize("training_seconds", [0.5, LONG_TASK_SECONDS])
def test_any_share_of_the_nodes_leaves_at_once(node_count, leaver_count, training_seconds, is_leader_crashed):
    simulation = start_mesh(node_count=node_count, training_seconds=training_seconds)
    leader = simulation.hosts[simulation.monitor.latest_state.assignments[-1].leader]
    if is_leader_crashed:
        simulation.stop_process(leader)
    leavers = [host for host in simulation.hosts if host is not leader][:leaver_count]
    stop_cleanly(simulation, leavers)
    assert set(get_state(simulation, 8).registry).isdisjoint(host.index for host in leavers)
    assert any(isinstance(item, Departure) for block in simulation.monitor.chain.values() for item in block.entry.body)


def test_node_that_restarts_during_its_departure_is_not_removed_later():
    simulation = start_long_epoch_mesh()
    for host in simulation.hosts[:4]:
        host.process.core.leave_mesh()
    simulation.advance_time(2)
    simulation.stop_process(simulation.hosts[3])
    simulation.start_process(simulation.hosts[3])
    assert [3 in get_state(simulation, epoch).registry for epoch in range(3, 9)] == [True] * 6
    assert simulation.monitor.latest_state.registry == tuple(range(3, 10))


def test_mesh_whose_nodes_all_stop_cleanly_resumes_with_all_of_them():
    simulation = start_mesh()
    stop_cleanly(simulation, simulation.hosts)
    for host in simulation.hosts:
        simulation.start_process(host)
    assert len(get_state(simulation, 20).registry) == 10


@pytest.mark.parametrize("pipeline_depth", [1, 2])
def test_crashed_leader_is_evicted_by_the_first_four_distinct_leaders(pipeline_depth):
    simulation = start_long_epoch_mesh({"pipeline_depth": pipeline_depth})
    crashed = simulation.monitor.latest_state.assignments[-1].leader
    simulation.stop_process(simulation.hosts[crashed])
    leaders, epoch = set(), 2
    while len(leaders) < 4:
        state = get_state(simulation, epoch := epoch + 1)
        assert epoch <= 9
        if crashed in state.missed_heartbeats or leaders:
            leaders.add(state.recent[-1].assignment.get_leader(simulation.monitor.chain[epoch].entry.block.view))
    assert set(state.registry) == set(range(10)) - {crashed}


def test_departure_and_join_are_final_in_the_next_long_epoch():
    simulation = start_long_epoch_mesh()
    simulation.hosts[3].process.core.leave_mesh()
    simulation.admit_host()
    assert set(get_state(simulation, 3).registry) == set(range(11)) - {3}


@pytest.mark.parametrize("failed_view_count", [1, 2, 4])
def test_block_after_failed_views_counts_heartbeats(failed_view_count):
    def leads_no_earlier_epoch():
        """A block after a failed view takes the latest heartbeats, which would leave none for its successor."""
        *earlier, latest = simulation.monitor.latest_state.assignments
        return {item.leader for item in earlier}.isdisjoint(map(latest.get_leader, range(failed_view_count)))

    simulation = start_mesh(node_count=16)
    assert simulation.run_until(leads_no_earlier_epoch)
    assignment = simulation.monitor.latest_state.assignments[-1]
    for view in range(failed_view_count):
        simulation.stop_process(simulation.hosts[assignment.get_leader(view)])
    get_state(simulation, assignment.epoch)
    entry = simulation.monitor.chain[assignment.epoch].entry
    assert entry.block.view >= min(failed_view_count, VIEWS_PER_ROUND)
    if failed_view_count >= VIEWS_PER_ROUND:  # The default block has no operations.
        get_state(simulation, assignment.epoch + 1)
        entry = simulation.monitor.chain[assignment.epoch + 1].entry
    assert any(isinstance(operation, Attendance) for operation in entry.body)


@pytest.mark.parametrize("behavior", ["evict_honest", "censor", "withhold"])
def test_hostile_node_neither_evicts_a_running_node_nor_protects_a_crashed_one(behavior):
    simulation = start_long_epoch_mesh(hostile_fraction=0.1, adversary=AdversaryConfig(behaviors=(behavior,)))
    crashed = next(host for host in simulation.hosts if not host.adversary)
    simulation.stop_process(crashed)
    registries = [set(get_state(simulation, epoch).registry) for epoch in range(3, 11)]
    assert set.intersection(*registries) == set(range(10)) - {crashed.index}


def test_witnesses_protect_a_node_that_eight_leaders_in_a_row_omit_in_long_epochs(monkeypatch):
    simulation, select_body = start_long_epoch_mesh(), Membership.select_body

    def omit_presences(membership, epoch):
        return tuple(item for item in select_body(membership, epoch) if not isinstance(item, Presence))

    monkeypatch.setattr(Membership, "select_body", omit_presences)
    monkeypatch.setattr(simulation.hosts[3].process.core.consensus, "_send_heartbeat", lambda epoch: None)
    simulation.stop_process(simulation.hosts[4])
    state = get_state(simulation, 12)
    assert state.missed_heartbeats[3] >= 8 and set(state.registry) == set(range(10)) - {4}


def test_node_whose_heartbeats_are_all_lost_cancels_its_eviction(monkeypatch):
    simulation = start_mesh()
    monkeypatch.setattr(simulation.hosts[3].process.core.consensus, "_send_heartbeat", lambda epoch: None)
    states = [get_state(simulation, epoch) for epoch in range(3, 25)]
    assert any(state.missed_heartbeats.get(3, 0) >= 3 for state in states)
    assert all(3 in state.registry for state in states)


@pytest.mark.slow
def test_founder_whose_account_has_expired_returns_with_its_credit(monkeypatch):
    monkeypatch.setattr(registry, "EXPIRY_MARGIN_EPOCHS", 12)
    simulation = start_mesh({"era_epochs": 4})
    founder = simulation.hosts[3]
    stop_cleanly(simulation, [founder])
    get_state(simulation, 28)
    credit, newcomer = simulation.get_credit(founder), simulation.admit_host()
    assert simulation.run_until(
        lambda: simulation.monitor.latest_state.find_node_id(newcomer.settings.key.transport_key) == 3
    )
    simulation.start_process(founder)
    assert simulation.run_until(lambda: simulation.get_credit(founder), timeout_seconds=400)
    assert simulation.get_credit(founder) == credit > 0


@pytest.mark.slow
def test_newcomer_earns_credit_in_the_era_in_which_it_joins():
    simulation = start_mesh({"era_epochs": 256}, training_seconds=0.5)
    newcomer = simulation.admit_host()
    assert simulation.run_until(lambda: len(simulation.monitor.latest_state.registry) == 11)
    state = get_state(simulation, simulation.monitor.latest_state.epoch + OFFSET_WINDOW_EPOCHS + 8)
    assert simulation.get_credit(newcomer) > 0 and state.assignments[-1].era.start_epoch == 1


def test_last_epochs_of_a_run_earn_credit():
    simulation = start_mesh({"final_epoch": 6})
    assert simulation.run_until(lambda: simulation.monitor.latest_state.is_finished)
    simulation.advance_time(100)
    state = simulation.monitor.latest_state
    tasks = {
        (event.host_index, event.fields["epoch"])
        for event in simulation.monitor.records.events
        if event.name == "task_finished"
    }
    assert dict(enumerate(state.credits)) == Counter(index for index, _ in tasks)
    assert state.credits.count(6) >= 7
    assert {host.process.core.get_status().phase for host in simulation.hosts} == {"finished"}


def test_node_that_lacks_a_certified_block_in_a_spent_traffic_window_downloads_the_later_entries(monkeypatch):
    simulation = start_mesh()
    core = simulation.hosts[3].process.core
    budget, get_available_bytes = core.transport.budget, core.transport.budget.get_available_bytes

    def get_bytes_of_spent_window(account):
        return 0 if account is TrafficAccount.RESYNC and not budget.lag_epoch_count else get_available_bytes(account)

    monkeypatch.setattr(budget, "get_available_bytes", get_bytes_of_spent_window)
    drop_weight_chunks(monkeypatch, core)
    get_state(simulation, 12)
    assert core.ledger.tip_epoch <= 4 and core.ledger.state.epoch >= 9


def test_node_without_deltas_for_twelve_epochs_stays_registered_while_a_crashed_one_is_evicted(monkeypatch):
    simulation = start_mesh()
    core = simulation.hosts[3].process.core
    drop_weight_chunks(monkeypatch, core)
    simulation.stop_process(simulation.hosts[4])
    assert simulation.run_until(lambda: simulation.monitor.latest_state.epoch > core.ledger.tip_epoch + 12)
    monkeypatch.undo()
    registries = [get_state(simulation, epoch).registry for epoch in range(3, 31)]
    assert set.intersection(*map(set, registries)) == set(registries[-1]) == set(range(10)) - {4}
    assert core.ledger.tip_epoch >= 29


@pytest.mark.slow
def test_node_that_never_gets_deltas_is_evicted_after_the_lag_limit(monkeypatch):
    simulation = start_mesh()
    core = simulation.hosts[3].process.core
    drop_weight_chunks(monkeypatch, core)
    assert simulation.run_until(lambda: 3 not in simulation.monitor.latest_state.registry)
    epoch = simulation.monitor.latest_state.epoch
    miss_count = EVICTION_MISS_COUNT
    assert miss_count <= epoch - core.ledger.tip_epoch - MAX_PRESENCE_LAG_EPOCHS <= 2 * miss_count
    assert [violation.invariant for violation in simulation.monitor.records.violations] == ["honest_eviction"]
    simulation.monitor.records.violations.clear()
    assert all(3 not in get_state(simulation, epoch + offset).registry for offset in range(10))
