"""Evidence that the mesh has not advanced past this node's tip, for times in which no block is finalized.

A quorum intersects every set of more than `len(registry) - quorum` members. While that many recently had no later
epoch, the tip is the latest one, even if this node is in a minority partition.
"""

import math

from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.sync.peers import insert_bounded

LIFETIME_EPOCHS = 4
MIN_LIFETIME_SECONDS = 2.0
MAX_WITNESS_COUNT = 12  # A larger mesh cannot afford the polls, so its nodes have no evidence during a pause.


def get_lifetime_seconds(local: LocalState) -> float:
    return max(MIN_LIFETIME_SECONDS, LIFETIME_EPOCHS * local.timing.epoch_seconds)


def count_needed_witnesses(local: LocalState, has_vote_log: bool) -> int:
    """Return how many peers must confirm the tip. A node that has lost its vote log cannot vouch for itself."""
    registry = local.state.registry
    return len(registry) - compute_quorum(len(registry)) + 1 - (has_vote_log and local.node_id in registry)


class TipWitnesses:
    def __init__(self) -> None:
        self._poll_times: dict[bytes, float] = {}  # By transport key, when its latest confirming poll was sent.

    def record_reply(self, transport_key: bytes, poll_time: float, is_confirming: bool) -> None:
        self._poll_times.pop(transport_key, None)
        if is_confirming:
            insert_bounded(self._poll_times, transport_key, poll_time, 2 * MAX_WITNESS_COUNT)

    def list_keys(self, min_poll_time: float = -math.inf) -> list[bytes]:
        """Return the witnesses since `min_poll_time`, the most recent first."""
        return [key for key, time in reversed(self._poll_times.items()) if time >= min_poll_time]
