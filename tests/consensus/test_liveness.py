import pytest
from msgspec.structs import replace

from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.testbed.simulator.campaign import run_seed
from loom_mesh.testbed.simulator.config import Fault, SimulationConfig
from loom_mesh.testbed.simulator.random_scenarios import SCENARIO_FAMILIES, create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

FAILING_VIEW_SEEDS = [("staggered", 19), ("outage", 15), ("outage", 22), ("outage", 23)]


@pytest.mark.parametrize("node_count", [4, 10, 30])
def test_finalization_pauses_below_a_quorum_and_resumes_with_exactly_one(node_count):
    simulation = Simulation(create_small_config(node_count=node_count))
    simulation.run_to_epoch(2)
    stopped_hosts = simulation.hosts[compute_quorum(node_count) - 1 :]
    for host in stopped_hosts:
        simulation.stop_process(host)
    simulation.advance_time(100)
    assert simulation.monitor.latest_state.epoch == 2
    simulation.start_process(stopped_hosts[0])
    simulation.run_to_epoch(4)
    assert simulation.monitor.records.violations == []


@pytest.mark.parametrize(
    ("action", "node_count"), [("crash", 10), ("pause", 10), ("full_disk", 10), ("partition", 5), ("drop_outbound", 5)]
)
def test_outage_without_a_quorum_costs_only_time(action, node_count):
    fault = Fault(20, action, tuple(range(node_count)), duration_seconds=60)
    simulation = Simulation(create_small_config(node_count=10, faults=(fault,)))
    simulation.advance_time(22)
    epoch = simulation.monitor.latest_state.epoch
    allowed_epochs = {epoch}
    if action == "drop_outbound":  # One side still receives a quorum's commit votes for a block that it has voted for.
        events = simulation.monitor.records.events
        allowed_epochs.add(
            max(
                event.fields["epoch"]
                for event in events
                if event.name == "applied" and event.time < 20 and event.fields["epoch"] <= epoch + 1
            )
        )
    simulation.advance_time(57)
    epoch = simulation.monitor.latest_state.epoch
    assert epoch > 0 and epoch in allowed_epochs
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(epoch + 3))
    assert simulation.monitor.records.violations == []


def test_crashed_leader_is_replaced():
    simulation = Simulation(create_small_config(node_count=10))
    simulation.run_to_epoch(2)
    assignment = simulation.monitor.latest_state.assignments[-1]
    simulation.stop_process(simulation.hosts[assignment.leader])
    assert simulation.run_to_epoch(assignment.epoch)
    assert simulation.monitor.chain[assignment.epoch].entry.block.view > 0


@pytest.mark.parametrize("node_count", [1, 2, 3])
def test_smallest_meshes_finalize(node_count):
    assert Simulation(create_small_config(node_count=node_count)).run_to_epoch(3)


@pytest.mark.slow
@pytest.mark.parametrize(
    "seed", [*range(12), 551, 833, 1503, 1302, 2449]
)  # The last three delay datagrams by up to 10 s.
def test_random_faults_with_f_hostile_nodes(seed):
    assert run_seed("consensus", seed).violations == []


@pytest.mark.parametrize(("action", "node_count"), [("crash", 16), ("drop_outbound", 8), ("partition", 8)])
def test_finalization_resumes_within_three_epoch_durations(action, node_count):
    fault = Fault(70, action, tuple(range(node_count)), duration_seconds=100)
    simulation = Simulation(SimulationConfig(node_count=16, faults=(fault,)))
    simulation.advance_time(170)
    chain, epoch = simulation.monitor.chain, simulation.monitor.latest_state.epoch
    assert simulation.run_to_epoch(epoch + 1)
    assert chain[epoch + 1].time - 170 < 3 * (chain[3].time - chain[1].time) / 2


@pytest.mark.slow
@pytest.mark.parametrize(("family", "seed"), FAILING_VIEW_SEEDS)
def test_failing_views_with_a_full_size_payload_stay_under_the_traffic_cap(family, seed):
    assert run_seed(family, seed).violations == []


@pytest.mark.slow
@pytest.mark.parametrize(("family", "seed"), FAILING_VIEW_SEEDS)
def test_failing_views_with_a_payload_of_12_kb_stay_under_the_traffic_cap(monkeypatch, family, seed):
    """It was the default of release 0.2.0, and `payload_bytes` still allows it."""
    config = SCENARIO_FAMILIES[family](seed)
    run = replace(config.run, mesh=replace(config.run.mesh, payload_bytes=11_911))
    monkeypatch.setitem(SCENARIO_FAMILIES, family, lambda _: replace(config, run=run))
    assert run_seed(family, seed).violations == []


@pytest.mark.slow
@pytest.mark.parametrize(("family", "seed"), [("outage", 8007), ("staggered", 8001)], ids=["outage", "staggered"])
def test_epoch_of_a_minute_stays_under_the_traffic_cap(family, seed):
    assert run_seed(family, seed).violations == []


def test_one_of_two_relays_cannot_confirm_an_old_base_alone():
    assert run_seed("consensus", 101268).violations == []


def test_joiner_that_waits_for_the_end_of_a_pause_does_not_block_the_missing_voter():
    assert {violation.invariant for violation in run_seed("consensus", 200912).violations} <= {"traffic"}
