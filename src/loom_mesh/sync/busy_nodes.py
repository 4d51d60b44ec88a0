"""The nodes that serve no downloads, because their roles need the bytes if a view fails."""

from collections.abc import Set

from loom_mesh.chain.state import ChainState
from loom_mesh.chain.vote_tree import get_aggregators

MIN_IDLE_PUBLIC_COUNT = 16  # Peers behind symmetric NATs have no other servers, and hostile ones may withhold.


def find_busy_nodes(state: ChainState, planned_bytes_per_second: float) -> Set[int]:
    """Return no node in a mesh that has too few other servers."""
    public_nodes = state.roster.public_nodes
    if len(public_nodes) <= MIN_IDLE_PUBLIC_COUNT:
        return frozenset()
    nodes = get_aggregators(state, planned_bytes_per_second)
    return nodes if len(set(public_nodes).difference(nodes)) >= MIN_IDLE_PUBLIC_COUNT else frozenset()
