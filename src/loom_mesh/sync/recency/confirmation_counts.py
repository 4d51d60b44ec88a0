"""How many peers must confirm a node's ledger."""

from collections.abc import Iterable

from loom_mesh.chain.absence import EVICTION_MISS_COUNT
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.thresholds import compute_quorum

CONFIRMATION_COUNT = 3
# After a pause or a partition, the three fastest replies may all be lies, so it takes a third of the registry.
MAX_CONFIRMATION_COUNT = 12
FOUNDER_CONFIRMATION_COUNT = 5  # For a founder whose vote log shows that it has lost no disk.


def count_needed_peers(
    state: ChainState, node_id: int | None, confirmed_keys: Iterable[bytes], *, is_partitioned: bool, has_vote_log: bool
) -> tuple[int, int]:
    """Return how many peers must confirm the tip before `node_id` votes, and before it trains."""
    count = CONFIRMATION_COUNT
    if is_partitioned or not state.epoch:
        count = max(CONFIRMATION_COUNT, (len(state.registry) + 2) // 3)
        count = min(count, MAX_CONFIRMATION_COUNT if state.epoch else FOUNDER_CONFIRMATION_COUNT)
    relays = set(state.assignments[-1].relays[: 2 * count]) - {node_id}
    # The smallest registry cannot evict a relay that has stopped.
    live_count = sum(state.missed_heartbeats.get(relay, 0) < EVICTION_MISS_COUNT for relay in relays)
    peer_count = max(live_count, min(1, len(relays)))
    needed = min(count, compute_quorum(len(state.registry)) - 1, (peer_count + 1) // 2)
    if not has_vote_log:  # The mesh may have advanced with this node's lost votes.
        needed = max(needed, 1)
    if not state.epoch and state.assignments[0].has_task:  # The founders that it has not heard could be a quorum.
        return needed, max(needed, _count_needed_founders(state, node_id, confirmed_keys))
    # One of two relays must suffice to vote, since the other may be down. To train, it could be the hostile one.
    return needed, max(needed, min(max(peer_count, 1), 2) if state.epoch and len(state.registry) > 3 else 0)


def _count_needed_founders(state: ChainState, node_id: int | None, confirmed_keys: Iterable[bytes]) -> int:
    """Checkpoint 0 is current if the unheard founders are no quorum, or include no relay."""
    peers = {*state.assignments[-1].relays, *map(state.find_node_id, confirmed_keys)} - {node_id}
    return min(len(state.registry) - compute_quorum(len(state.registry)), len(peers))
