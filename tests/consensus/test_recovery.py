"""A connected quorum finalizes within a few usual epochs after a fault has ended."""

import pytest

from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

MAX_DELAY_EPOCHS = 8


def start_mesh(node_count=4, seed=0, **settings):
    """Return a mesh with one public node, its hosts with that one first, and the seconds of a usual epoch."""
    config = create_small_config(
        node_count=node_count, seed=seed, outbound_only_fraction=1 - 1 / node_count, **settings
    )
    simulation = Simulation(config)
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(10))
    hosts = sorted(simulation.hosts, key=lambda host: host.link.is_outbound_only)
    return simulation, hosts, max(host.process.core.local.timing.epoch_seconds for host in hosts)


def wait_for_block(simulation, timeout_seconds):
    epoch = simulation.monitor.latest_state.epoch
    return simulation.run_until(lambda: simulation.monitor.latest_state.epoch > epoch, timeout_seconds)


@pytest.mark.parametrize("seed", range(3))
def test_restart_of_the_only_aggregator_during_a_pause_does_not_prolong_it(seed):
    simulation, (aggregator, voter, returning, stopped), epoch_seconds = start_mesh(seed=seed)
    simulation.stop_process(stopped)
    simulation.network.add_fault(partition := Fault(0, "partition", (returning.index,)))
    simulation.advance_time(epoch_seconds)
    assert simulation.run_until(lambda: voter.process.core.consensus.instance.has_timed_out)
    simulation.advance_time(4 * epoch_seconds)
    simulation.restart_process(aggregator, "intact")
    simulation.advance_time(2 * epoch_seconds)
    simulation.network.remove_fault(partition)
    assert wait_for_block(simulation, 2 * MAX_DELAY_EPOCHS * epoch_seconds)
