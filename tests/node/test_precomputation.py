"""A node derives the next epoch's trees before it finalizes."""

from loom_mesh.chain import broadcast_trees
from loom_mesh.node import precomputation
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.simulation import Simulation


def test_the_trees_of_a_state_exist_before_the_first_node_finalizes_it(monkeypatch):
    monkeypatch.setattr(precomputation, "MIN_REGISTRY_SIZE", 1)
    broadcast_trees._create_cached_trees.cache_clear()
    simulation, build_times = Simulation(SimulationConfig(node_count=16)), {}
    draw_tree_keys = broadcast_trees.draw_tree_keys

    def record_build(state, *purpose):
        build_times.setdefault(state.epoch, simulation.scheduler.now)
        return draw_tree_keys(state, *purpose)

    monkeypatch.setattr(broadcast_trees, "draw_tree_keys", record_build)
    assert simulation.run_to_epoch(4)
    assert all(build_times[epoch] < item.time for epoch, item in simulation.monitor.chain.items())
