from msgspec.structs import replace

from loom_mesh.chain.pace import append_declaration, get_pace_seconds
from loom_mesh.chain.records import MAX_PACE_MILLISECONDS, ChangeTraining, PaceDeclaration, Steering
from loom_mesh.chain.state import RECENT_EPOCH_COUNT
from loom_mesh.chain.steering import build_steering_message
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def test_first_epochs_without_a_task_do_not_set_the_pace():
    settings = {"node_count": 24, "outbound_only_fraction": 0.85, "training_seconds": 100}
    simulation = Simulation(create_small_config({"pipeline_depth": 3}, **settings))
    assert not simulation.monitor.latest_state.assignments[0].has_task
    assert simulation.run_to_epoch(8)
    assert get_pace_seconds(simulation.monitor.latest_state) >= 50


def test_pace_follows_a_much_larger_task_within_eight_epochs():
    simulation = Simulation(create_small_config({"pipeline_depth": 3}, node_count=6, training_seconds=2))
    assert simulation.run_to_epoch(10)
    sequence_count = 50 * simulation.genesis.config.training.get_sequence_count()
    steering = Steering(1, 0, ChangeTraining(sequence_count))
    signature = simulation._admission_key.sign_message(build_steering_message(simulation.genesis.run_id, steering))
    simulation.hosts[0].process.core.membership.submit_operations([replace(steering, signatures=((0, signature),))])
    monitor = simulation.monitor
    assert simulation.run_until(lambda: monitor.latest_state.assignments[0].settings.sequence_count == sequence_count)
    first_epoch = monitor.latest_state.epoch
    assert simulation.run_to_epoch(first_epoch + 8)
    assert get_pace_seconds(monitor.latest_state) >= 45
    assert simulation.run_to_epoch(first_epoch + RECENT_EPOCH_COUNT + 1)
    declarations = append_declaration(monitor.latest_state, PaceDeclaration(MAX_PACE_MILLISECONDS))
    assert declarations[-1] == 2 * round(1000 * get_pace_seconds(monitor.latest_state))
    assert monitor.records.violations == []
