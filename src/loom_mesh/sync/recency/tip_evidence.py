"""Evidence that the mesh has not advanced past this node's tip, for times in which no block is finalized.

A quorum intersects every set of more than `len(registry) - quorum` members. While that many recently had no later
epoch, the tip is the latest one, even if this node is in a minority partition.
"""

import math
import random
from collections.abc import Container, Sequence

from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.sync.peers import insert_bounded

LIFETIME_EPOCHS = 4
MIN_LIFETIME_SECONDS = 2.0
MAX_UNANSWERED_COUNT = 2  # After so many polls, a witness is replaced.
NEW_PATH_ROUND_COUNT = 4  # Only one of so many rounds polls a member whose path costs the public nodes a lookup.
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
        self._unanswered_counts: dict[bytes, int] = {}  # By transport key, the polls since then.
        self._round_count = 0

    def select_polled_keys(
        self,
        member_keys: Sequence[bytes],
        connected_keys: Container[bytes],
        needed_count: int,
        min_poll_time: float,
        generator: random.Random,
    ) -> list[bytes]:
        """Return the members to poll in one round, so that `needed_count` have confirmed since `min_poll_time`.

        Too few witnesses prove nothing, so their replies are renewed only once enough are known.
        """
        counts, recent_keys = self._unanswered_counts, self.list_keys(min_poll_time)
        known_keys = [key for key in self.list_keys() if counts.get(key, 0) < MAX_UNANSWERED_COUNT]
        keys = []
        if len(known_keys) >= needed_count:
            keys = [key for key in known_keys if key not in recent_keys][: needed_count - len(recent_keys)]
        if sum(key not in counts for key in known_keys) < needed_count:
            self._round_count += 1
            others = [key for key in generator.sample(member_keys, len(member_keys)) if key not in known_keys]
            if self._round_count % NEW_PATH_ROUND_COUNT:
                others = [key for key in others if key in connected_keys]
            keys += sorted(others, key=lambda key: counts.get(key, 0))[:1]
        for key in keys:
            insert_bounded(counts, key, counts.get(key, 0) + 1, 4 * MAX_WITNESS_COUNT)
        return keys

    def record_reply(self, transport_key: bytes, poll_time: float, is_confirming: bool) -> None:
        self._poll_times.pop(transport_key, None)
        if is_confirming:
            self._unanswered_counts.pop(transport_key, None)
            insert_bounded(self._poll_times, transport_key, poll_time, 2 * MAX_WITNESS_COUNT)

    def list_keys(self, min_poll_time: float = -math.inf) -> list[bytes]:
        """Return the witnesses since `min_poll_time`, the most recent first."""
        return [key for key, time in reversed(self._poll_times.items()) if time >= min_poll_time]
