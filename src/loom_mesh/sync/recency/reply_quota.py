"""Limits the replies to polls, per epoch duration."""

from collections import Counter

from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.timers import Timers

MAX_REPLIES_PER_PEER = 8
MAX_UNKNOWN_PEER_REPLIES = 48  # To all peers without an account or a ticket together.


class ReplyQuota:
    def __init__(self, outbox: Outbox) -> None:
        self._timers = Timers(outbox)
        self._counts: Counter[bytes] = Counter()

    def try_count_reply(self, transport_key: bytes, is_admitted: bool, epoch_seconds: float) -> bool:
        counts = self._counts
        if counts[transport_key] >= MAX_REPLIES_PER_PEER:
            return False
        if not is_admitted and counts[b""] >= MAX_UNKNOWN_PEER_REPLIES:
            return False
        counts.update({transport_key: 1, b"": not is_admitted})
        self._timers.schedule("renewal", epoch_seconds, counts.clear)
        return True
