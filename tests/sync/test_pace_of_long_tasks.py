from loom_mesh.chain.pace import get_pace_seconds
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def test_first_epochs_without_a_task_do_not_set_the_pace():
    settings = {"node_count": 24, "outbound_only_fraction": 0.85, "training_seconds": 100}
    simulation = Simulation(create_small_config({"pipeline_depth": 3}, **settings))
    assert not simulation.monitor.latest_state.assignments[0].has_task
    assert simulation.run_to_epoch(8)
    assert get_pace_seconds(simulation.monitor.latest_state) >= 50
