"""Ordinary events after which a mesh still pauses or recovers slowly."""

import pytest

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import run_simulation


def expect_failure(request, reason):
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


def test_two_of_four_nodes_continue_after_the_others_have_left_cleanly(request):
    simulation = run_simulation(create_small_config(node_count=4, stall_seconds=400))
    for host in simulation.hosts[:2]:
        simulation.request_leave(host)
        assert simulation.run_until(lambda host=host: not host.process or host.process.core.membership.has_left, 2000)
        simulation.stop_process(host)
    expect_failure(request, "a registry of four keeps its leavers")
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 3)


def test_departure_at_the_moment_of_two_crashes_keeps_the_quorum(request):
    simulation = run_simulation(create_small_config(node_count=7, epoch_count=8, stall_seconds=400))
    simulation.request_leave(leaver := simulation.hosts[2])
    assert simulation.run_until(lambda: leaver.process.core.membership.is_leaving)
    for host in simulation.hosts[:2]:
        simulation.stop_process(host)
    expect_failure(request, "the chain applies the departure before it has recorded a miss")
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 16)


def test_churn_in_quick_succession_does_not_halt_a_mesh_with_waiting_newcomers(request):
    simulation = run_simulation(create_small_config(node_count=7, epoch_count=3, stall_seconds=400))
    for host in simulation.hosts[:3]:
        assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 1)
        simulation.stop_process(host)
        simulation.admit_host()
    expect_failure(request, "crashes outrun evictions and joins")
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 3)


@pytest.mark.parametrize("usual_epoch_count", [3, 8])
def test_merging_resumes_after_a_restart_of_all_nodes(request, usual_epoch_count):
    run = RunConfig(mesh=MeshConfig(group_count=1))
    simulation = run_simulation(SimulationConfig(node_count=10, epoch_count=8, run=run, outbound_only_fraction=0.8))
    chain = simulation.monitor.chain
    for host in simulation.hosts:
        simulation.restart_process(host, "intact")
    simulation.advance_time(usual_epoch_count * (chain[8].time - chain[2].time) / 6)
    if usual_epoch_count == 3:
        expect_failure(request, "the three assigned epochs need residuals that no node stores")
    assert any(item.entry.manifest for epoch, item in chain.items() if epoch > 9)
