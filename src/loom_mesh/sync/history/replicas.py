"""Which nodes hold an old segment. Each node's own key decides that, so no choice of keys can displace another node."""

from loom_mesh.chain.beacon import draw_integer
from loom_mesh.chain.state import Account, ChainState
from loom_mesh.storage.layout import EXTRA_HOLDER_SHARE, REPLICA_COUNT, StorageLayout

MIN_HOLDER_COUNT = REPLICA_COUNT // 3 + 1  # A departure leaves this many, or a majority of a smaller mesh.
ENTRY_HOLDER_SHARE = 0.6  # Of the registry, whatever its size.
_RANK_LIMIT = 2**32


def compute_rank(transport_key: bytes, epoch: int) -> float:
    """Return a uniform value in [0, 1)."""
    return draw_integer(_RANK_LIMIT, "replica", transport_key, epoch) / _RANK_LIMIT


def is_replica(state: ChainState, transport_key: bytes, segment_start: int) -> bool:
    """A segment has `REPLICA_COUNT` replicas on average. In a smaller registry, every node is one."""
    return compute_rank(transport_key, segment_start) * len(state.registry) < REPLICA_COUNT


def _compute_extra_rank(layout: StorageLayout, transport_key: bytes, segment_start: int) -> float:
    """Consecutive draws alternate, so that no node gets much more than its share of the disk space."""
    return (compute_rank(transport_key, 0) + EXTRA_HOLDER_SHARE * (segment_start // layout.draw_epochs)) % 1


def is_entry_holder(layout: StorageLayout, transport_key: bytes, segment_start: int) -> bool:
    """Entries are small, so over a third of the registry holds them even where that exceeds the replicas."""
    return _compute_extra_rank(layout, transport_key, segment_start) < ENTRY_HOLDER_SHARE


def is_delta_holder(layout: StorageLayout, state: ChainState, transport_key: bytes, segment_start: int) -> bool:
    """Besides the replicas, most entry holders of a large registry hold the deltas."""
    return is_replica(state, transport_key, segment_start) or (
        layout.has_extra_holders(len(state.registry))
        and _compute_extra_rank(layout, transport_key, segment_start) < EXTRA_HOLDER_SHARE
    )


def sort_holders(state: ChainState, layout: StorageLayout, epoch: int, transport_keys: list[bytes]) -> list[bytes]:
    """Put first the peers that are most likely to hold `epoch`: its replicas and its voters."""
    start = max(0, layout.find_segment_start(epoch))

    def get_order(account: Account) -> tuple[bool, bool]:
        is_holder = account.presence_epoch < epoch or is_replica(state, account.identity.transport_key, start)
        return not is_holder, account.profile.lacks_history

    node_ids = (node_id for node_id in map(state.find_node_id, transport_keys) if node_id is not None)
    accounts = sorted(map(state.accounts.__getitem__, node_ids), key=get_order)
    return [account.identity.transport_key for account in accounts]
