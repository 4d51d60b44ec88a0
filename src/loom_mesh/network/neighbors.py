"""Opens the paths to the declared peers gradually, and keeps them open.

Each opening behind NAT costs a public node a lookup, and public nodes are few. So openings are paced, upcoming ones are
spread over the time until they are needed, and one end of each edge waits for the other.
"""

import math
import random
from collections.abc import Iterable, Mapping

from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.keepalives import Keepalives
from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.paths import PathManager

_OPENING_INTERVAL_BYTES, _OPENING_BURST_COUNT = 3000, 4  # One opening in the time that the uplink needs for those.
_LEAD_SHARE = 0.75  # Of the time until an upcoming peer is needed. The rest is left for retries.


class Neighbors:
    def __init__(self, paths: PathManager, keepalives: Keepalives, limits: TransportLimits) -> None:
        self._paths, self._keepalives, self._own_key = paths, keepalives, paths.book.key.transport_key
        self._interval_seconds = _OPENING_INTERVAL_BYTES / limits.uplink_bytes_per_second
        self._random = random.Random(paths.book.key.transport_secret + b"neighbors")
        self._current_times: dict[bytes, float] = {}  # By transport key, the earliest time of the opening.
        self._upcoming_times: dict[bytes, float] = {}
        self._opening_time = -math.inf  # A token bucket.

    def set_peers(self, current_keys: Iterable[bytes], upcoming_seconds: Mapping[bytes, float]) -> None:
        """A peer keeps its opening time for as long as it is declared."""
        now, current_times, upcoming_times = self._paths.clock.time(), self._current_times, self._upcoming_times
        self._current_times = {
            key: current_times[key] if key in current_times else now + self._compute_delay(key)
            for key in current_keys
            if key != self._own_key
        }
        self._upcoming_times = {
            key: upcoming_times[key] if key in upcoming_times else now + self._random.uniform(0, _LEAD_SHARE * seconds)
            for key, seconds in upcoming_seconds.items()
            if key != self._own_key and key not in self._current_times
        }

    def maintain_paths(self) -> None:
        """Call regularly."""
        paths, budget, now = self._paths, self._paths.sender.budget, self._paths.clock.time()
        for times in (self._current_times, self._upcoming_times):
            for key, opening_time in times.items():
                if (session := paths.sessions.open_session(key)) is None:
                    continue
                if paths.is_open(session):
                    self._keepalives.keep_open(session)
                elif now >= opening_time and paths.may_attempt(session):
                    if times is self._current_times:
                        is_funded = budget.can_open_path(TrafficAccount.TRANSPORT)
                    else:  # A node that waited for spare bytes might open all of these in the era's first window.
                        is_funded = not budget.is_overdue and budget.get_available_bytes(TrafficAccount.BLOCK_DATA) > 0
                    if is_funded and (session.path.attempt_count or self._try_count_opening()):
                        if not session.path.attempt_count:
                            budget.record_opening()
                        paths.attempt_connection(session)

    def _compute_delay(self, peer_key: bytes) -> float:
        """A node behind NAT reaches a public one without an introduction. Among equals, the keys decide."""
        is_public_node = self._paths.book.get_peer_table().is_public_node
        if is_public_node(self._own_key) != is_public_node(peer_key):
            is_first = is_public_node(peer_key)
        else:
            is_first = (self._own_key < peer_key) == bool((self._own_key[-1] ^ peer_key[-1]) & 1)
        return 0.0 if is_first else self._paths.timeout_seconds

    def _try_count_opening(self) -> bool:
        now = self._paths.clock.time()
        opening_time = max(self._opening_time, now - (_OPENING_BURST_COUNT - 1) * self._interval_seconds)
        if is_permitted := opening_time <= now:
            self._opening_time = opening_time + self._interval_seconds
        return is_permitted
