import pytest
from msgspec.structs import replace

from loom_mesh.chain.planner import create_plan
from loom_mesh.testbed.simulator.campaign import BoundedFaultSimulation
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.random_scenarios import SCENARIO_FAMILIES, create_small_config


@pytest.mark.parametrize("family", SCENARIO_FAMILIES)
def test_family_draws_valid_plans_and_faults_that_end(family):
    for config in map(SCENARIO_FAMILIES[family], range(100)):
        assert create_plan(config.run, config.node_count).group_count >= 1
        faults = (config.scenario or config).faults
        assert faults and all(fault.duration_seconds is not None for fault in faults)


@pytest.mark.parametrize("duration_seconds", [20, 200])
def test_resumption_counts_from_the_end_of_the_last_fault(duration_seconds):
    fault = Fault(0, "crash", (0, 1), duration_seconds)
    simulation = BoundedFaultSimulation(create_small_config(node_count=4, faults=(fault,)))
    assert simulation.check_recovery() == simulation.monitor.chain[1].time - duration_seconds


def test_node_that_never_catches_up_fails_the_recovery_check():
    config = create_small_config(node_count=4, stall_seconds=60, faults=(Fault(0, "pause", (0,), 1),))
    simulation = BoundedFaultSimulation(config)
    simulation.faults.schedule_fault(Fault(100, "partition", (0,)))
    simulation.check_recovery()
    assert {violation.invariant for violation in simulation.monitor.records.violations} == {"recovery"}


def create_mixed_pause_config():
    """The drawn pause of 35 s stays just under the cap."""
    config = SCENARIO_FAMILIES["mixed"](8007)
    return replace(config, faults=(replace(config.faults[0], duration_seconds=42),))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("config", "epoch"),
    [
        (SCENARIO_FAMILIES["home"](8021), 20),
        (create_mixed_pause_config(), 7),
        (SCENARIO_FAMILIES["long_tasks"](8009), 5),
        (SCENARIO_FAMILIES["home_long_tasks"](200004), 40),
    ],
    ids=["home", "mixed", "long_tasks", "home_long_tasks"],
)
def test_family_stays_under_the_traffic_cap(config, epoch):
    simulation = BoundedFaultSimulation(config)
    violations = simulation.monitor.records.violations
    while not violations and (latest_epoch := simulation.monitor.latest_state.epoch) < epoch:
        assert simulation.run_to_epoch(latest_epoch + 1)
    assert config.training_seconds > 60 or simulation.scheduler.now <= config.stall_seconds
    assert violations == []


@pytest.fixture(scope="module")
def long_task_simulation():
    simulation = BoundedFaultSimulation(SCENARIO_FAMILIES["home_long_tasks"](200002))
    simulation.check_recovery()
    return simulation


@pytest.mark.slow
def test_long_tasks_behind_nat_do_not_stall_the_mesh(long_task_simulation):
    assert {violation.invariant for violation in long_task_simulation.monitor.records.violations} <= {"traffic"}


def test_long_tasks_behind_nat_keep_the_cap_and_merge_their_updates(long_task_simulation):
    monitor = long_task_simulation.monitor
    assert monitor.records.violations == monitor.judge_progress().failures == []


def test_long_tasks_behind_nat_use_half_of_the_usual_payload(long_task_simulation):
    era = long_task_simulation.monitor.latest_state.assignments[-1].era
    assert era.exchange.payload_bytes <= long_task_simulation.genesis.plan.exchange.payload_bytes / 2
