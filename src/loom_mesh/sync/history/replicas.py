"""Which nodes hold an old segment.

Each node's own seed decides that, so none can displace another. The seed is its admission id, which it cannot choose.
"""

from typing import NamedTuple

from loom_mesh.chain.admission_ids import derive_admission_id
from loom_mesh.chain.beacon import draw_integer
from loom_mesh.chain.records import hash_public_key
from loom_mesh.chain.state import Account, ChainState
from loom_mesh.storage.layout import EXTRA_HOLDER_SHARE, REPLICA_COUNT, StorageLayout

MIN_HOLDER_COUNT = REPLICA_COUNT // 3 + 1  # A departure leaves this many, or a majority of a smaller mesh.
ENTRY_HOLDER_SHARE = 0.6  # Of the registry, whatever its size.
_RANK_LIMIT = 2**32


def find_seed(state: ChainState, transport_key: bytes, default: bytes = b"") -> bytes:
    node_id = state.find_node_id(transport_key)
    return (default or transport_key) if node_id is None else state.accounts[node_id].admission_id


class Holder(NamedTuple):
    """This node. It must know its share before it has an account."""

    run_id: bytes
    public_key: bytes
    transport_key: bytes
    admission: bytes  # Of its ticket, if it has one.

    def find_seed(self, state: ChainState) -> bytes:
        key_hash = hash_public_key(self.public_key)
        future_id = derive_admission_id(self.run_id, key_hash, state.find_expired_account(key_hash), self.admission)
        return find_seed(state, self.transport_key, future_id)


def compute_rank(seed: bytes, epoch: int) -> float:
    """Return a uniform value in [0, 1)."""
    return draw_integer(_RANK_LIMIT, "replica", seed, epoch) / _RANK_LIMIT


def is_replica(state: ChainState, seed: bytes, segment_start: int) -> bool:
    """A segment has `REPLICA_COUNT` replicas on average. In a smaller registry, every node is one."""
    return compute_rank(seed, segment_start) * len(state.registry) < REPLICA_COUNT


def _compute_extra_rank(layout: StorageLayout, seed: bytes, segment_start: int) -> float:
    """Consecutive draws alternate, so that no node gets much more than its share of the disk space."""
    return (compute_rank(seed, 0) + EXTRA_HOLDER_SHARE * (segment_start // layout.draw_epochs)) % 1


def compute_holder_quantile(layout: StorageLayout, seed: bytes, segment_start: int, is_delta: bool) -> float:
    """Return the position of an extra holder among those of the entries or the deltas, from 0 to 1."""
    return _compute_extra_rank(layout, seed, segment_start) / (EXTRA_HOLDER_SHARE if is_delta else ENTRY_HOLDER_SHARE)


def is_entry_holder(layout: StorageLayout, seed: bytes, segment_start: int) -> bool:
    """Entries are small, so over a third of the registry holds them even where that exceeds the replicas."""
    return _compute_extra_rank(layout, seed, segment_start) < ENTRY_HOLDER_SHARE


def is_delta_holder(layout: StorageLayout, state: ChainState, seed: bytes, segment_start: int) -> bool:
    """Besides the replicas, most entry holders of a large registry hold the deltas."""
    return is_replica(state, seed, segment_start) or (
        layout.has_extra_holders(len(state.registry))
        and _compute_extra_rank(layout, seed, segment_start) < EXTRA_HOLDER_SHARE
    )


def sort_holders(state: ChainState, layout: StorageLayout, epoch: int, transport_keys: list[bytes]) -> list[bytes]:
    """Put first the peers that are most likely to hold `epoch`: its replicas and its voters."""
    start = max(0, layout.find_segment_start(epoch))

    def get_order(account: Account) -> tuple[bool, bool]:
        seed = find_seed(state, account.identity.transport_key)
        is_holder = account.presence_epoch < epoch or is_replica(state, seed, start)
        return not is_holder, account.profile.lacks_history

    node_ids = (node_id for node_id in map(state.find_node_id, transport_keys) if node_id is not None)
    accounts = sorted(map(state.accounts.__getitem__, node_ids), key=get_order)
    return [account.identity.transport_key for account in accounts]
