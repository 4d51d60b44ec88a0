"""Congestion control for the operations that can wait: declarations of a profile, and proofs of old credit.

Every node sees about the same operations, so all authors adapt one probability of sending. The relays' quotas then stay
unfilled, and the nodes hold the same operations as the next leader.
"""

from loom_mesh.chain.absence import SUSPECT_MISS_COUNT
from loom_mesh.chain.records import LateProof, Operation, Presence
from loom_mesh.chain.state import ChainState

TARGET_SHARE = 0.3  # Of a body, per epoch.
READINESS_SHARE = 0.7  # The target for declarations of readiness, which are rare and delay an upgrade or an adoption.
# Bounds on the expected senders per epoch if every node has such an operation. The upper one is three bodies.
MIN_SENDER_COUNT, BODY_BYTES_PER_SENDER = 4, 22
MAX_GROWTH, CONGESTION_FACTOR = 1.5, 0.5
CONGESTION_SHARE = 0.85  # Of a body, forwarded in one epoch.


def is_routine(state: ChainState, operation: Operation) -> bool:
    """A miss does not exempt a new profile, since one attendance can miss a third of the registry."""
    if not isinstance(operation, Presence):
        return isinstance(operation, LateProof) and not operation.partners
    if (
        operation.node_id not in state.registry
        or state.missed_heartbeats.get(operation.node_id, 0) >= SUSPECT_MISS_COUNT
    ):
        return False
    account = state.accounts[operation.node_id]
    is_same_node = (
        operation.nonce in (b"", account.nonce) and operation.profile.reachability == account.profile.reachability
    )
    return is_same_node and operation.profile != account.profile


def compute_routine_weight(state: ChainState, operation: Operation) -> float:
    """Return the factor with which the bytes of `operation` count against `TARGET_SHARE`."""
    if isinstance(operation, Presence) and is_routine(state, operation):
        new, old = operation.profile, state.accounts[operation.node_id].profile
        if new.protocol_version not in (0, old.protocol_version) or new.prepared_epoch not in (0, old.prepared_epoch):
            return TARGET_SHARE / READINESS_SHARE
    return is_routine(state, operation)


class RoutineRate:
    def __init__(self, body_bytes: int) -> None:
        self._body_bytes = body_bytes
        self._sender_count = self._max_sender_count = body_bytes / BODY_BYTES_PER_SENDER

    def get_probability(self, registry_size: int) -> float:
        return min(1, self._sender_count / registry_size)

    def record_epoch(self, routine_bytes: int, total_bytes: int, registry_size: int) -> None:
        """The bytes are those that this node has forwarded in one epoch."""
        factor = min(MAX_GROWTH, TARGET_SHARE * self._body_bytes / routine_bytes) if routine_bytes else MAX_GROWTH
        is_congested = total_bytes >= CONGESTION_SHARE * self._body_bytes
        factor = min(factor, CONGESTION_FACTOR) if routine_bytes and is_congested else factor
        count = factor * min(self._sender_count, registry_size)
        self._sender_count = max(MIN_SENDER_COUNT, min(self._max_sender_count, count))
