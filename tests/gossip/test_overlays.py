import itertools

import pytest

from loom_mesh.chain.records import Kind, Topic
from loom_mesh.gossip.aggregation_tree import AggregationTree
from loom_mesh.gossip.flood_graph import FloodGraph

TOPIC = Topic(Kind.PREPARE, 1)


def find_reached_nodes(targets, origin, silent_node=None):
    reached, frontier = {origin}, {origin}
    while frontier:
        frontier = {target for node in frontier - {silent_node} for target in targets[node]} - reached
        reached |= frontier
    return reached


@pytest.mark.parametrize("leaf_count", [0, 5])
def test_de_bruijn_graph_reaches_every_member_although_any_one_relay_is_silent(leaf_count):
    for relay_count in range(2, 34):
        members, relays = range(relay_count + leaf_count), range(relay_count)
        graphs = [FloodGraph(members, relays, node) for node in members]
        targets = [graph.de_bruijn_targets + graph.leaves for graph in graphs]
        for origin, silent_node in itertools.permutations(relays, 2):
            assert find_reached_nodes(targets, origin, silent_node) == set(members), (relay_count, origin, silent_node)


@pytest.mark.parametrize("relay_count", [1, 2, 7])
def test_leaf_knows_the_relays_that_send_to_it(relay_count):
    members, relays = range(12), range(relay_count)
    graphs = [FloodGraph(members, relays, node) for node in members]
    for leaf in members[relay_count:]:
        assert set(graphs[leaf].leaf_sources) == {relay for relay in relays if leaf in graphs[relay].leaves}
        assert sum(leaf in graph.pushed_leaves for graph in graphs) == 1


@pytest.mark.parametrize("committee_size", [1, 72, 73, 128, 129, 353, 1025, 10_000])
def test_child_ranges_partition_their_parent(committee_size):
    tree = AggregationTree(committee_size, range(committee_size), TOPIC)
    assert tree.get_range(tree.root_level, 0) == range(committee_size)
    for level in range(tree.root_level):
        members = [[] for _ in range(tree.count_ranges(level + 1))]
        for index in range(tree.count_ranges(level)):
            members[tree.get_parent_index(level, index)] += tree.get_range(level, index)
        assert members == [list(tree.get_range(level + 1, index)) for index in range(len(members))]


@pytest.mark.parametrize("committee_size", [4, 64, 4000])
def test_every_addressed_aggregator_accepts_its_role(committee_size):
    tree = AggregationTree(committee_size, range(committee_size), TOPIC)
    for level, attempt in itertools.product(range(1, tree.root_level + 1), range(20)):
        aggregators = tree.list_aggregators(level, 0, attempt)
        assert aggregators and all(tree.is_aggregator(node, level, 0) for node in aggregators)


def test_a_range_has_two_distinct_aggregators_and_more_on_retries():
    for committee_size, candidate_count in itertools.product([20, 32, 64, 200], range(8, 65)):
        tree = AggregationTree(committee_size, range(candidate_count), TOPIC)
        for level in range(1, tree.root_level + 1):
            attempts = [set(tree.list_aggregators(level, 0, attempt)) for attempt in range(20)]
            assert len(attempts[0]) >= 2 and len(set.union(*attempts)) >= 8, (committee_size, candidate_count)


@pytest.mark.parametrize("node_count", [32, 64, 512, 4000, 10_000])
def test_no_node_aggregates_two_votes_of_the_first_three_views(node_count):
    phases = list(itertools.product(range(3), (Kind.PREPARE, Kind.COMMIT, Kind.TIMEOUT)))[:-1]
    aggregators = [
        node
        for tree in (AggregationTree(node_count, range(node_count), Topic(kind, 1, view)) for view, kind in phases)
        for level in range(1, tree.root_level + 1)
        for index in range(tree.count_ranges(level))
        for node in tree.list_aggregators(level, index, 0)
    ]
    assert len(aggregators) == len(set(aggregators))
