from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import run_simulation


def test_exchange_of_a_finalized_epoch_ignores_later_blocks_with_fewer_groups():
    """A late message makes such an exchange compute its deadline."""
    simulation = run_simulation(create_small_config(node_count=6, epoch_count=4))
    exchange = simulation.hosts[0].process.core.exchange.epochs[5]
    assert exchange.assignment.era.group_count == 2
    for host in simulation.hosts[4:]:
        simulation.request_leave(host)
    core = simulation.hosts[0].process.core
    assert simulation.run_until(lambda: len(core.tip.state.recent[-1].commitments) == 1)
    exchange.deadlines.attested_mask, exchange.deadlines.announced_outputs = 0b01, set()
    assert exchange.deadlines.estimate_idle_seconds() > 0
