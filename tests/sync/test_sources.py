"""Whom a node of a mesh of 200 asks, and who serves."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from loom_mesh.chain.reachability import OUTBOUND_ONLY, PUBLIC, PUNCHABLE
from loom_mesh.chain.vote_tree import create_vote_tree
from loom_mesh.sync.downloads import MAX_SOURCE_COUNT
from loom_mesh.sync.server_roles import find_busy_nodes
from loom_mesh.sync.sources import SourceSelector
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

PLANNED_BYTES_PER_SECOND = 2000


@pytest.fixture(scope="module")
def state():
    """The punchable nodes are fewer than twice the public ones."""
    initial = Simulation(create_small_config(node_count=200)).rules.create_initial_state()
    classes = [PUBLIC] * 60 + [OUTBOUND_ONLY] * 30 + [PUNCHABLE] * 110
    accounts = (
        replace(account, profile=replace(account.profile, reachability=item))
        for account, item in zip(initial.accounts, classes, strict=True)
    )
    return replace(initial, accounts=tuple(accounts), block_hash=bytes(32))


def create_selector(reachability):
    transport = SimpleNamespace(
        get_reachability=lambda: reachability, has_relay=lambda key: False, list_contacts=lambda: []
    )
    return SourceSelector(transport, bytes(32), PLANNED_BYTES_PER_SECOND)


def list_classes(state, keys):
    return [state.peer_table.entries[key].reachability for key in keys[:MAX_SOURCE_COUNT]]


@pytest.mark.parametrize(
    ("reachability", "expected_first", "expected_classes"),
    [(PUNCHABLE, PUNCHABLE, {PUNCHABLE}), (PUBLIC, OUTBOUND_ONLY, {OUTBOUND_ONLY, PUNCHABLE})],
)
def test_download_leaves_public_nodes_to_those_that_need_them(state, reachability, expected_first, expected_classes):
    classes = list_classes(state, create_selector(reachability).list_sources(state, is_stale=False, is_bulk=True))
    assert set(classes) == expected_classes
    assert set(classes[:30]) == {expected_first}


def test_old_ledger_comes_from_public_and_other_nodes_alike(state):
    classes = list_classes(state, create_selector(PUNCHABLE).list_ledger_sources(state, is_stale=False))
    assert classes.count(PUBLIC) == classes.count(PUNCHABLE)


def test_state_comes_mostly_from_nodes_that_symmetric_nats_cannot_reach(state):
    classes = list_classes(state, create_selector(PUNCHABLE).list_ledger_sources(state, is_stale=True))
    assert 3 * classes.count(PUBLIC) == classes.count(PUNCHABLE)


def test_node_that_lags_slightly_asks_its_neighbors_first(state):
    selector = create_selector(PUNCHABLE)
    selector.neighbors = [account.identity.transport_key for account in state.accounts[-3:]]
    assert selector.list_sources(state, is_stale=False, is_bulk=False)[:3] == selector.neighbors


def test_only_the_upper_vote_aggregators_serve_no_downloads(state):
    tree = create_vote_tree(state, state.registry, PLANNED_BYTES_PER_SECOND)
    assert find_busy_nodes(state, PLANNED_BYTES_PER_SECOND) == set(tree.root.aggregators) < tree.roles.keys()
