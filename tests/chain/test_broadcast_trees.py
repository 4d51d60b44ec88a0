import itertools
from types import SimpleNamespace

import numpy as np
import pytest

from loom_mesh.chain.broadcast_trees import (
    CONSENSUS_SHAPE,
    OPERATION_SHAPE,
    SWITCH_EPOCHS,
    BroadcastTrees,
    Stream,
    list_merge_rounds,
)
from loom_mesh.chain.reachability import OUTBOUND_ONLY, PUBLIC, PUNCHABLE, combine_levels
from loom_mesh.chain.topology import Topology

NODE_COUNT = 4000
GENERATOR = np.random.default_rng(0)
CLASSES = GENERATOR.choice([PUBLIC, PUNCHABLE, OUTBOUND_ONLY], NODE_COUNT, p=[0.28, 0.576, 0.144])
SHARES, KEYS = GENERATOR.lognormal(-0.125, 0.5, NODE_COUNT), GENERATOR.integers(2**63, size=NODE_COUNT).tolist()
AGGREGATORS = range(0, NODE_COUNT, 6)


def create_trees(registry=range(NODE_COUNT), classes=CLASSES, shares=SHARES, absent_nodes=()):
    return BroadcastTrees(registry, classes, shares, KEYS, AGGREGATORS, absent_nodes)


def list_edges(trees, stream, registry=range(NODE_COUNT)):
    return {(node, source) for node in registry for source in trees.trees[stream].list_sources(node)}


@pytest.mark.parametrize("node_count", [1, 2, 4, 5, 40, NODE_COUNT])
def test_trees_span_the_registry_within_their_fan_out(node_count):
    trees = create_trees(range(node_count))
    for tree, shape in zip(trees.trees, (CONSENSUS_SHAPE, OPERATION_SHAPE), strict=True):
        nodes = list(tree.roots)
        for node in nodes:
            nodes += tree.list_children(node)
        assert sorted(nodes) == list(range(node_count)) and tree.child_counts.max() <= len(shape.shares)
        assert not tree.has_node(node_count) and not tree.list_sources(None)


def test_every_edge_can_connect_among_two_address_families():
    other_classes = [combine_levels(0, PUNCHABLE), combine_levels(PUNCHABLE, PUNCHABLE), *CLASSES[:8]]
    trees = create_trees(classes=np.resize(other_classes, NODE_COUNT))
    assert all(trees.trees[stream].can_connect(*edge) for stream in Stream for edge in list_edges(trees, stream))


def test_fast_nodes_relay_certificates_and_other_nodes_relay_operations():
    consensus, operations = (tree.child_counts for tree in create_trees().trees)
    assert np.average(SHARES, weights=consensus) > 1.25 * SHARES.mean()
    assert np.sum((consensus >= 3) & (operations >= 3)) < 0.01 * NODE_COUNT
    assert consensus[AGGREGATORS].mean() < 0.25 and operations[AGGREGATORS].mean() < 0.5


def test_last_copies_of_a_certificate_leave_together():
    times = list(map(create_trees().trees[Stream.CONSENSUS].get_arrival_time, range(NODE_COUNT)))
    assert np.quantile(times, 0.9) < 1.35 * np.median(times)


@pytest.mark.parametrize("stream", Stream)
def test_absent_and_slow_public_nodes_supply_no_symmetric_nat(stream):
    absent_nodes, leaves = np.flatnonzero(CLASSES == PUBLIC)[::10], np.flatnonzero(CLASSES == OUTBOUND_ONLY)
    parents = [parent for _, parent in list_edges(create_trees(absent_nodes=absent_nodes), stream, leaves)]
    assert set(parents).isdisjoint(absent_nodes) and SHARES[parents].min() > 0.25


@pytest.mark.parametrize("public_count", [1, 3])
def test_few_public_nodes_supply_all_symmetric_nats_beyond_their_fan_out(public_count):
    classes = np.where(np.arange(NODE_COUNT) < public_count, PUBLIC, OUTBOUND_ONLY)
    for tree in create_trees(range(60), classes).trees:
        assert tree.child_counts.sum() == 60 - public_count and tree.child_counts.max() <= 1.3 * 60 / public_count


def test_false_rates_gain_no_share_of_the_operations():
    liars = np.flatnonzero(CLASSES == PUNCHABLE)[::6]
    shares = SHARES.copy()
    shares[liars] = 1000
    assert create_trees(shares=shares).trees[Stream.OPERATIONS].child_counts[liars].mean() < 1


@pytest.mark.parametrize("stream", Stream)
def test_churn_changes_few_edges(stream):
    registry = [node for node in range(NODE_COUNT) if node % 100 != 7]
    edges = list_edges(create_trees(registry), stream, registry)
    assert len(edges - list_edges(create_trees(), stream)) < 8 * (NODE_COUNT - len(registry))


def test_absent_nodes_relay_nothing():
    roots = [root for tree in create_trees().trees for root in tree.roots]
    assert not any(tree.child_counts[roots].any() for tree in create_trees(absent_nodes=roots).trees)


def test_mergers_relay_fewer_operations():
    rounds = np.random.default_rng(1).choice(3, NODE_COUNT, p=[8 / 16, 7 / 16, 1 / 16])
    trees = BroadcastTrees(range(NODE_COUNT), CLASSES, SHARES, KEYS, AGGREGATORS, (), rounds)
    shares = [np.mean(trees.trees[Stream.OPERATIONS].child_counts[rounds == index] >= 2) for index in range(3)]
    assert shares[1] < 0.8 * shares[0] and shares[2] < 0.4 * shares[0]
    assert list_edges(trees, Stream.CONSENSUS) == list_edges(create_trees(), Stream.CONSENSUS)


def test_mergers_of_an_announced_era_replace_the_current_ones_gradually():
    topology = Topology(group_count=64, slice_count=4, row_count=7)

    def create_era(start_epoch):
        groups = np.array_split(np.random.default_rng(start_epoch).permutation(NODE_COUNT), topology.group_count)
        return SimpleNamespace(start_epoch=start_epoch, groups=groups, exchange=SimpleNamespace(topology=topology))

    def list_rounds(epoch):
        era, next_era = (create_era(1), create_era(129)) if epoch < 129 else (create_era(129), None)
        assignment = SimpleNamespace(epoch=epoch, era=era, mergers=topology.list_initial_mergers())
        state = SimpleNamespace(assignments=[assignment], next_era=next_era, accounts=range(NODE_COUNT))
        return list_merge_rounds(state)

    steps = list(map(list_rounds, range(129 - SWITCH_EPOCHS, 130)))
    for rounds, start_epoch in ((steps[0], 1), (steps[-1], 129)):
        assert [set(rounds[members]) for members in create_era(start_epoch).groups] == [{1}] * 28 + [{2}] * 4 + [
            {0}
        ] * 32
    assert max(np.sum(first != second) for first, second in itertools.pairwise(steps)) < NODE_COUNT / SWITCH_EPOCHS
