"""Which nodes serve downloads. A large mesh has so many that each needs to give only its spare bytes.

See journal/steady-churn.md and journal/download-supply.md.
"""

from collections.abc import Set

from loom_mesh.chain.broadcast_trees import Stream, create_broadcast_trees
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.vote_tree import create_vote_tree
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.sync.downloads import MAX_SOURCE_COUNT

MIN_IDLE_PUBLIC_COUNT = 16  # Peers behind symmetric NATs have no other servers, and hostile ones may withhold.


def has_many_servers(state: ChainState) -> bool:
    """Return whether every download can outrun the chain without a guaranteed share of any server."""
    return len(state.registry) > MAX_SOURCE_COUNT and len(state.roster.public_nodes) > MIN_IDLE_PUBLIC_COUNT


def count_relayed_operation_bytes(local: LocalState) -> int:
    """Return what this node sends of a full body."""
    trees = create_broadcast_trees(local.state, local.plan.uplink_bytes_per_second)
    return trees.count_children(local.node_id, Stream.OPERATIONS) * local.plan.body_bytes


def find_busy_nodes(state: ChainState, planned_bytes_per_second: float) -> Set[int]:
    """Return the vote aggregators that serve only voters, since failed views need their bytes."""
    public_nodes = state.roster.public_nodes
    if len(public_nodes) <= MIN_IDLE_PUBLIC_COUNT:
        return frozenset()
    tree = create_vote_tree(state, state.registry, planned_bytes_per_second)
    levels = tree.levels[2:] if has_many_servers(state) else tree.levels  # Cells have a quarter of the spare bytes.
    nodes = {node for level in levels for item in level for node in item.aggregators}
    return nodes if len(set(public_nodes).difference(nodes)) >= MIN_IDLE_PUBLIC_COUNT else frozenset()
