import pytest
from msgspec.structs import replace

from loom_mesh.chain.records import ChangeTraining, Steering
from loom_mesh.chain.steering import build_steering_message
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import run_simulation


@pytest.mark.parametrize("seed", range(2))
def test_paused_run_fails_few_views(seed):
    simulation = run_simulation(create_small_config(seed=seed, node_count=8, epoch_count=3))
    steering = Steering(1, 0, ChangeTraining(is_paused=True))
    signature = simulation._admission_key.sign_message(build_steering_message(simulation.genesis.run_id, steering))
    simulation.hosts[0].process.core.membership.submit_operations([replace(steering, signatures=((0, signature),))])
    assert simulation.run_to_epoch(28)
    blocks = [item for item in simulation.monitor.chain.values() if not item.state.recent[-1].assignment.has_task]
    assert len(blocks) >= 16
    assert sum(item.entry.certificate.topic.index for item in blocks) <= 5
