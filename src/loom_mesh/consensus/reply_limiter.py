"""Limits how often one peer gets the same reply. Any reply can be lost, so the limit is an interval and not a count."""

from collections.abc import Hashable
from typing import NamedTuple

from loom_mesh.network.backoff import Backoff
from loom_mesh.network.interface import Clock
from loom_mesh.overlay.timing import Timing

REPLY_BACKOFF = Backoff()
FIRST_INTERVAL_HOPS, MAX_INTERVAL_EPOCHS = 4, 4


class _Replies(NamedTuple):
    sent_count: int
    next_time: float


class ReplyLimiter:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._replies: dict[tuple[int, Hashable], _Replies] = {}

    def try_reply(self, reply: Hashable, node_id: int, timing: Timing) -> bool:
        """Record that `node_id` gets `reply` now, unless its previous copy is too recent."""
        now = self._clock.time()
        sent_count, next_time = self._replies.get((node_id, reply), _Replies(0, now))
        if now < next_time:
            return False
        first_seconds, max_seconds = (
            FIRST_INTERVAL_HOPS * timing.hop_seconds,
            MAX_INTERVAL_EPOCHS * timing.epoch_seconds,
        )
        interval_seconds = REPLY_BACKOFF.compute_delay(first_seconds, sent_count, max_seconds)
        self._replies[node_id, reply] = _Replies(sent_count + 1, now + interval_seconds)
        return True

    def handle_refusal(self, reply: Hashable, node_id: int) -> None:
        """The latest copy of `reply` has not left this node."""
        if replies := self._replies.get((node_id, reply)):
            self._replies[node_id, reply] = _Replies(replies.sent_count - 1, self._clock.time())
