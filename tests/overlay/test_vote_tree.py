import itertools
import random
import statistics
from collections import Counter

import pytest

from loom_mesh.chain.absence import SUSPECT_MISS_COUNT
from loom_mesh.chain.broadcast_trees import CONSENSUS_SHAPE, OPERATION_SHAPE
from loom_mesh.chain.byte_table import ByteTable
from loom_mesh.chain.reachability import can_connect
from loom_mesh.chain.records import Kind, Profile, Topic
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.chain.tree_keys import REDRAW_EPOCH_COUNT
from loom_mesh.chain.vote_tree import MAX_CELL_SIZE, VoteTree
from loom_mesh.overlay.aggregation_tree import AggregationTree

PLANNED_RATE = 2000
PUBLIC_NODES = random.Random(0).sample(range(8192), 2300)


def build_tree(state):
    return VoteTree(state, state.registry, PLANNED_RATE)


def list_edges(tree):
    return {(child, node) for node in tree.roles for child in tree.list_children(node)}


@pytest.mark.parametrize(("node_count", "id_count"), [(41, 41), (64, 900), (512, 512), (4000, 4000), (4000, 6500)])
def test_every_voter_has_one_cell_and_no_node_has_many_children(create_tree_state, node_count, id_count):
    state = create_tree_state(sorted(random.Random(1).sample(range(id_count), node_count)), PUBLIC_NODES)
    tree = build_tree(state)
    assert sorted(node for cell in tree.levels[1] for node in cell.voters) == list(state.registry)
    assert all(len(item.aggregators) >= 4 for level in tree.levels for item in level)
    assert max(map(len, tree.roles.values())) == 1
    assert max(len(tree.list_children(node)) for node in tree.roles) <= MAX_CELL_SIZE
    assert all(can_connect(*(state.accounts[node].profile.reachability for node in edge)) for edge in list_edges(tree))


@pytest.mark.parametrize("stride", [CONSENSUS_SHAPE.stride, OPERATION_SHAPE.stride, 1 / 4000])
def test_every_range_spans_the_subtrees_of_the_broadcast_and_all_ages(create_tree_state, stride):
    tree = build_tree(create_tree_state(range(4000), PUBLIC_NODES))
    for item in (*tree.levels[2], *tree.levels[3]):
        assert 0.4 < statistics.fmean(node * stride % 1 < 0.5 for node in item.voters) < 0.6


def test_few_edges_change_in_any_epoch_and_most_within_a_redraw_period(create_tree_state):
    def list_epoch_edges(epoch):
        seeds = tuple(bytes([epoch // REDRAW_EPOCH_COUNT + offset]) for offset in range(2))
        return list_edges(build_tree(create_tree_state(range(1024), PUBLIC_NODES, epoch=epoch, tree_seeds=seeds)))

    edges = [list_epoch_edges(epoch) for epoch in range(REDRAW_EPOCH_COUNT - 20, REDRAW_EPOCH_COUNT + 20)]
    assert max(len(new - old) for old, new in itertools.pairwise(edges)) < 0.1 * len(edges[0])
    assert len(edges[0] & list_epoch_edges(2 * REDRAW_EPOCH_COUNT)) < 0.25 * len(edges[0])


def test_churn_of_one_percent_changes_few_edges(create_tree_state):
    registry = sorted(random.Random(2).sample(range(4020), 3980))
    old, new = (list_edges(build_tree(create_tree_state(nodes, PUBLIC_NODES))) for nodes in (range(4000), registry))
    assert len(new - old) < 0.05 * len(old)


def test_absent_and_slow_nodes_do_not_aggregate(create_tree_state):
    absent_nodes, slow_nodes = range(0, 512, 7), range(1, 512, 7)
    state = create_tree_state(
        range(512), PUBLIC_NODES, missed_heartbeats=dict.fromkeys(absent_nodes, SUSPECT_MISS_COUNT)
    )
    for node in slow_nodes:
        state.accounts[node].profile = Profile(state.accounts[node].profile.reachability, PLANNED_RATE // 4)
    assert build_tree(state).roles.keys().isdisjoint([*absent_nodes, *slow_nodes])


def test_public_and_the_fastest_nodes_are_spared_except_for_two_fast_roots_per_set(create_tree_state):
    state, fastest_nodes = create_tree_state(range(2048), PUBLIC_NODES), set(range(0, 2048, 4))
    for node in fastest_nodes:
        state.accounts[node].profile = Profile(state.accounts[node].profile.reachability, 2 * PLANNED_RATE)
    tree = build_tree(state)
    assert [node in fastest_nodes for node in tree.root.aggregators] == [True, True, False] * 2
    ranges = [item for level in tree.levels[:-1] for item in level if not item.needs_public]
    aggregators = {node for item in ranges for node in item.aggregators}
    assert aggregators.isdisjoint(PUBLIC_NODES) and len(aggregators & fastest_nodes) < 0.01 * len(aggregators)


def test_no_relay_is_the_first_drawn_candidate_of_two_ranges(create_tree_state):
    tree = build_tree(create_tree_state(range(4000), PUBLIC_NODES))
    routes = AggregationTree(tree, [node for node in PUBLIC_NODES if node < 4000], Topic(Kind.COMMIT, 1))
    ranges = [item for level in tree.levels for item in level]
    counts = Counter(routes.list_candidates(item)[len(item.aggregators)] for item in ranges)
    assert max(counts.values()) == 1


@pytest.mark.parametrize(("pace_seconds", "is_public_only"), [(25, False), (180, True)])
def test_only_public_nodes_aggregate_in_long_epochs(create_tree_state, pace_seconds, is_public_only):
    state = create_tree_state(range(512), PUBLIC_NODES, pace_declarations=(1000 * pace_seconds,))
    assert (build_tree(state).roles.keys() <= set(PUBLIC_NODES)) == is_public_only


def test_funded_views_use_the_tree_and_later_ones_different_relays(create_tree_state):
    tree, relays = (
        build_tree(create_tree_state(range(512), PUBLIC_NODES)),
        [node for node in PUBLIC_NODES if node < 512],
    )
    roots = [
        frozenset(AggregationTree(tree, relays, Topic(Kind.PREPARE, 1, view)).list_candidates(tree.root)[:3])
        for view in range(VIEWS_PER_ROUND + 5)
    ]
    assert frozenset.union(*roots[: VIEWS_PER_ROUND + 1]) == set(tree.root.aggregators)
    assert len(set(roots[VIEWS_PER_ROUND + 1 :])) == 4 and frozenset.union(*roots[VIEWS_PER_ROUND + 1 :]) <= set(relays)


@pytest.mark.parametrize("node_count", [64, 300, 512, 4000])
def test_busiest_role_of_the_byte_table_covers_every_aggregator(create_tree_state, node_count):
    tree = build_tree(create_tree_state(range(node_count), PUBLIC_NODES))
    topics = [Topic(Kind.PREPARE, 1, view) for view in range(2)]
    max_bytes = max(sum(sum(tree.count_topic_bytes(node, topic)) for topic in topics) for node in tree.roles)
    assert max_bytes <= ByteTable(node_count, body_bytes=0).get_busiest_role().aggregation_bytes < 2 * max_bytes


@pytest.mark.parametrize(("node_count", "max_count"), [(1296, 6), (4000, 10)])
def test_cells_of_a_deep_tree_have_more_milestones_in_the_first_view(create_tree_state, node_count, max_count):
    cells = build_tree(create_tree_state(range(node_count), PUBLIC_NODES)).levels[1]
    assert [max(cell.count_milestones(view) for cell in cells) for view in range(2)] == [max_count, 3]


def test_roots_of_a_deep_tree_come_from_three_classes_of_uplinks(create_tree_state):
    state = create_tree_state(range(2048), PUBLIC_NODES)
    rates = dict.fromkeys(range(0, 2048, 4), 2 * PLANNED_RATE) | dict.fromkeys(range(0, 2048, 256), 3 * PLANNED_RATE)
    for node, rate in rates.items():
        state.accounts[node].profile = Profile(state.accounts[node].profile.reachability, rate)
    root_rates = [rates.get(node) for node in build_tree(state).root.aggregators]
    assert root_rates == [3 * PLANNED_RATE, 2 * PLANNED_RATE, None] * 2
