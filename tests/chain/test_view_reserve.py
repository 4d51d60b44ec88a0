"""The byte table, summed over the roles that each node really gets, up to the default block."""

from pathlib import Path

import pytest

from loom_mesh.chain.broadcast_trees import Stream, create_broadcast_trees
from loom_mesh.chain.byte_table import DIRECTORY_BYTES, ByteTable, Role
from loom_mesh.chain.records import Kind, Topic
from loom_mesh.chain.view_reserve import ROUND_TOPICS, NodeLoad, list_remaining_topics, sum_view_reserve
from loom_mesh.chain.vote_tree import create_vote_tree
from loom_mesh.cli.cluster import read_scenario
from loom_mesh.testbed.simulator.mesh import Mesh
from loom_mesh.testbed.simulator.timeline import convert_scenario

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
OTHER_PATH_COUNT = 25  # Besides those of its children in the vote tree. A relay has about 30.


@pytest.mark.parametrize(
    ("view", "lock_view", "has_timed_out", "topic_count"),
    [
        (0, -1, False, 6),
        (0, 0, False, 1),
        (1, 0, False, 5),
        (2, -1, True, 3),
        (2, 2, True, 3),
        (3, -1, True, 2),
        (3, 3, True, 1),
    ],
)
def test_remaining_topics_end_with_a_commit(view, lock_view, has_timed_out, topic_count):
    topics = list_remaining_topics(view, lock_view, has_timed_out)
    assert len(topics) == topic_count and topics[-1].kind == Kind.COMMIT


@pytest.mark.parametrize("name", ["benchmark-512", "benchmark-4000"])
def test_every_founder_has_room_for_its_reserve_and_the_bytes_that_no_other_node_can_carry(name):
    overrides = ["time_compression=1", 'data={source="synthetic",location=""}']
    mesh = Mesh(convert_scenario(read_scenario(SCENARIO_DIRECTORY / f"{name}.toml", overrides)), 0)
    plan, state = mesh.genesis.plan, mesh.monitor.latest_state
    tree = create_vote_tree(state, state.registry, plan.uplink_bytes_per_second)
    roots = create_broadcast_trees(state, plan.uplink_bytes_per_second).trees[Stream.CONSENSUS].roots
    common_bytes = sum(ByteTable(len(state.registry), plan.body_bytes).list_usual_bytes(Role(0, 0, 0)).values())
    common_bytes += state.assignments[-1].era.exchange.delta_inbound_bytes

    def sum_window(node):
        is_public = bool(state.profiles.is_public[node])
        load = NodeLoad(node, OTHER_PATH_COUNT + len(set(tree.list_children(node))), is_public, node in roots)
        topics = (Topic(Kind.HEARTBEAT, 0), ROUND_TOPICS[0]) if node in tree.roles else ()
        byte_count = common_bytes + is_public * DIRECTORY_BYTES
        byte_count += sum(sum(tree.count_topic_bytes(node, topic)) for topic in topics)
        return byte_count + sum(sum_view_reserve(tree, load, plan.body_bytes, ROUND_TOPICS))

    assert max(map(sum_window, state.registry)) < plan.usable_traffic_bytes
