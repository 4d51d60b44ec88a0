"""Each invariant is reported when a node is deliberately broken."""

import dataclasses

import pytest

from loom_mesh.chain import registry, transition
from loom_mesh.chain.absence import AbsenceEditor
from loom_mesh.chain.records import Aggregate, Kind, Topic
from loom_mesh.consensus import hotstuff
from loom_mesh.network.messages import Contribution
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.proxy import create_proxy
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.shards import open_simulation
from loom_mesh.testbed.simulator.simulation import Simulation, run_simulation


def list_invariants(simulation):
    return {violation.invariant for violation in simulation.monitor.records.violations}


@pytest.fixture
def simulation():
    simulation = run_simulation(create_small_config(node_count=4, epoch_count=4))
    assert not list_invariants(simulation)
    return simulation


def test_quorum_of_one_half_forks(monkeypatch):
    for module in (transition, hotstuff):
        monkeypatch.setattr(module, "compute_quorum", lambda node_count: node_count // 2)
    simulation = Simulation(create_small_config(node_count=4, faults=(Fault(5, "partition", (0, 1)),)))
    assert simulation.run_until(lambda: "fork" in list_invariants(simulation))


@pytest.mark.parametrize(("second_view", "expected"), [(0, {"double_vote", "fork"}), (1, {"fork"})])
def test_conflicting_commit_votes_are_reported_without_a_certificate(simulation, second_view, expected):
    for view, digest in [(0, b"first"), (second_view, b"second")]:
        for host in simulation.hosts[:3]:
            vote = Contribution(Topic(Kind.COMMIT, 5, view), digest, 0, host.index, Aggregate(b"\1", bytes(48)))
            simulation.monitor.record_datagram(host, "vote", vote, 0)
    assert list_invariants(simulation) == expected


@pytest.mark.parametrize("seed", range(4))
def test_hostile_majority_of_a_group_merges_forgeries_and_bans_its_honest_member(seed):
    """The other group stays honest: peers ignore a banned node, so the victim may never finalize its own ban."""
    simulation = Simulation(create_small_config(node_count=6, seed=seed))
    victim, *forgers = simulation.monitor.latest_state.assignments[0].era.groups[0]
    for index in forgers:
        simulation.replace_adversary(simulation.hosts[index], AdversaryConfig(("forge",)))
    assert simulation.run_until(lambda: {"invalid_merge", "honest_ban"} <= list_invariants(simulation))
    assert victim in simulation.monitor.latest_state.banned


@pytest.mark.parametrize(("behaviors", "expected"), [((), set()), (("stale_update",), {"invalid_credit"})])
def test_credit_is_reported_if_its_update_is_forged(behaviors, expected):
    simulation = Simulation(create_small_config(node_count=6))
    members = simulation.monitor.latest_state.assignments[0].era.groups[0]
    for index in members:
        simulation.replace_adversary(simulation.hosts[index], AdversaryConfig(behaviors))
    assert simulation.run_until(lambda: simulation.get_credit(simulation.hosts[members[0]]) > 4)
    assert list_invariants(simulation) & {"invalid_credit"} == expected


@pytest.mark.parametrize(
    "alter_inputs",
    [lambda task, residual: (dataclasses.replace(task, batch_seed=b""), residual), lambda task, residual: (task, None)],
    ids=["batch", "residual"],
)
def test_update_from_other_inputs_is_an_invalid_merge(simulation, monkeypatch, alter_inputs):
    compute_update = simulation.learner.compute_update

    def compute_altered_update(base, task, residual):
        return compute_update(base, *alter_inputs(task, residual))

    monkeypatch.setattr(simulation, "learner", create_proxy(simulation.learner, compute_update=compute_altered_update))
    for host in simulation.hosts:
        simulation.restart_process(host, "intact")
    assert simulation.run_until(lambda: "invalid_merge" in list_invariants(simulation))


def test_eviction_of_a_live_node_is_reported(simulation, monkeypatch):
    assert simulation.run_to_epoch(14)
    monkeypatch.setattr(AbsenceEditor, "list_absent_nodes", lambda *_: [0])
    monkeypatch.setattr(registry, "MIN_REGISTRY_SIZE", 3)
    assert simulation.run_to_epoch(17)
    assert list_invariants(simulation) == {"honest_eviction"}


def test_unannounced_loss_of_records_is_a_rollback(simulation):
    host = simulation.hosts[0]
    simulation.stop_process(host)
    host.disk.records.clear()
    simulation.start_process(host)
    assert list_invariants(simulation) == {"rollback"}


def test_finalizing_without_storing_slices_breaks_durability(simulation):
    for host in simulation.hosts:
        host.disk.write_batch = lambda records, blobs=(), disk=host.disk: disk.records.update(records)
    assert simulation.run_until(lambda: "durability" in list_invariants(simulation))


@pytest.mark.parametrize(("base_epoch", "expected"), [(2, set()), (1, {"stale_base"})])
def test_base_may_lag_by_two_epochs(simulation, base_epoch, expected):
    simulation.monitor.record_event(simulation.hosts[0], "task_started", {"epoch": 3, "base_epoch": base_epoch})
    assert list_invariants(simulation) == expected


def test_traffic_above_the_cap_is_reported(simulation):
    simulation.hosts[0].link.sent_bytes += simulation.genesis.plan.traffic_cap_bytes
    simulation.run_to_epoch(6)
    assert list_invariants(simulation) == {"traffic"}
    assert simulation.monitor.records.worst_window.window.node == "node0"


def test_traffic_in_a_window_that_is_open_at_the_end_is_reported():
    with open_simulation(create_small_config(node_count=4)) as simulation:
        simulation.run_to_epoch(2)
        simulation.hosts[0].link.sent_bytes += simulation.genesis.plan.traffic_cap_bytes
    assert list_invariants(simulation) == {"traffic"}


def test_worst_window_is_itemized_by_message_type(simulation):
    itemized = simulation.monitor.records.worst_window
    assert sum(itemized.sent_bytes_by_type.values()) == itemized.window.sent_bytes > 0
    assert sum(itemized.received_bytes_by_type.values()) == itemized.window.received_bytes > 0


@pytest.mark.parametrize(
    ("action", "expected"),
    [("delay", {"traffic"}), ("partition", set()), ("drop_outbound", set()), ("crash", set()), ("pause", set())],
)
def test_allowance_renews_in_a_pause_but_not_in_a_slow_epoch(action, expected):
    simulation = Simulation(create_small_config(node_count=4, faults=(Fault(0, action, (2, 3), delay_seconds=1e9),)))
    plan, host = simulation.genesis.plan, simulation.hosts[0]
    simulation.advance_time(1.5 * plan.nominal_epoch_seconds)
    host.link.received_bytes += plan.traffic_cap_bytes
    simulation.stop_process(host)
    assert (simulation.monitor.latest_state.epoch, list_invariants(simulation)) == (0, expected)


@pytest.mark.parametrize(("behavior", "expected"), [("withhold_votes", 1), ("withhold", 1), ("censor", 0)])
def test_hostile_nodes_make_a_pause_only_by_withholding_needed_votes(behavior, expected):
    adversary = AdversaryConfig((behavior,))
    simulation = Simulation(create_small_config(node_count=4, hostile_fraction=0.5, adversary=adversary))
    simulation.advance_time(1.5 * simulation.genesis.plan.nominal_epoch_seconds)
    assert simulation.monitor.pauses.count_renewals("node0", 0, simulation.scheduler.now) == expected
