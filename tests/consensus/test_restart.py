import pytest

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.simulation import Simulation


@pytest.mark.parametrize("seed", range(3))
def test_one_group_resumes_within_three_epochs_without_its_first_two_leaders(seed):
    simulation = Simulation(SimulationConfig(seed=seed, node_count=31, run=RunConfig(mesh=MeshConfig(group_count=1))))
    assert simulation.run_to_epoch(6) and simulation.run_until(lambda: not simulation.list_lagging_hosts(6))
    chain, assignment = simulation.monitor.chain, simulation.monitor.latest_state.assignments[0]
    for host in simulation.hosts:
        simulation.stop_process(host)
    simulation.advance_time(5)
    for host in simulation.hosts:
        if host.index not in map(assignment.get_leader, (0, 1)):
            simulation.start_process(host)
    assert simulation.run_until(lambda: 7 in chain, timeout_seconds=chain[6].time - chain[3].time)
    assert simulation.monitor.records.violations == []
