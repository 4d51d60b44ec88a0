import pytest

from loom_mesh.chain.byte_table import ByteTable, Role
from loom_mesh.chain.records import Kind, Topic
from loom_mesh.chain.vote_tree import create_vote_tree
from loom_mesh.testbed.simulator.config import HOME_LINK_SETTINGS, SimulationConfig
from loom_mesh.testbed.simulator.simulation import Simulation


@pytest.mark.parametrize("node_count", [64, 300])
def test_busiest_role_covers_every_aggregator_of_the_vote_tree(node_count):
    simulation = Simulation(SimulationConfig(node_count=node_count, **HOME_LINK_SETTINGS))
    state, plan = simulation.monitor.latest_state, simulation.genesis.plan
    tree = create_vote_tree(state, state.registry, plan.uplink_bytes_per_second)
    topics = [Topic(Kind.PREPARE, 1, view) for view in range(2)]
    role_bytes = sorted(sum(sum(tree.count_topic_bytes(node, topic)) for topic in topics) for node in state.registry)
    assert (
        role_bytes[-1]
        <= ByteTable(node_count, plan.body_bytes).get_busiest_role().aggregation_bytes
        < 2 * role_bytes[-1]
    )


def test_role_with_more_duties_has_more_usual_bytes_and_a_larger_reserve():
    table = ByteTable(node_count=4000, body_bytes=2900)
    roles = [Role(0, 0), Role(0, 4), table.get_busiest_role()]
    for byte_counts in (
        [sum(table.list_usual_bytes(role).values()) for role in roles],
        list(map(table.count_reserve_bytes, roles)),
    ):
        assert byte_counts[0] < byte_counts[1] < byte_counts[2]
