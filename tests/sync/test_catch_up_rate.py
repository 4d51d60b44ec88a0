"""Downloads must outrun the chain, whether its epochs are long or short in relation to the links."""

import pytest

from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def count_epochs_until_registered(simulation, max_epoch_count):
    first_epoch = simulation.monitor.latest_state.epoch
    for epoch_count in range(max_epoch_count):
        assert simulation.run_to_epoch(first_epoch + epoch_count)
        if not simulation.list_lagging_hosts(first_epoch):
            return epoch_count
    return max_epoch_count


@pytest.mark.parametrize("seed", range(3))
def test_newcomer_is_served_in_epochs_that_are_longer_than_the_nominal_one(seed):
    config = create_small_config({"uplink_bits_per_second": 1e7}, seed=seed, node_count=6, training_seconds=2)
    simulation = Simulation(config)
    assert simulation.genesis.plan.nominal_epoch_seconds < config.training_seconds / 10
    assert simulation.run_to_epoch(20)
    simulation.admit_host()
    assert count_epochs_until_registered(simulation, 60) < 20


def test_sole_founder_slows_down_until_its_newcomers_are_registered():
    simulation = Simulation(create_small_config(node_count=1))
    assert simulation.run_to_epoch(30)
    for _ in range(2):
        simulation.admit_host()
    assert count_epochs_until_registered(simulation, 100) < 80
