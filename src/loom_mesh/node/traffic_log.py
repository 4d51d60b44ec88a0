"""Itemizes traffic windows by message type, for the event log. benchmarks/traffic_table.py reads these events."""

from collections import Counter
from typing import Literal

from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.network.messages import Message
from loom_mesh.overlay.effects import Outbox

LOGGED_SHARE, LOGGED_WINDOW_INTERVAL = 0.85, 8  # The log holds the windows above this share, and a sample.


class TrafficLog:
    def __init__(self, outbox: Outbox, budget: TrafficBudget) -> None:
        self._outbox, self._budget = outbox, budget
        self._message_bytes: Counter[tuple[str, type, TrafficAccount]] = Counter()

    def record_message(
        self, direction: Literal["sent", "received"], message: Message, account: TrafficAccount, byte_count: int
    ) -> None:
        self._message_bytes[direction, type(message), account] += byte_count

    def end_window(self, epoch: int) -> None:
        """`sent` and `received` are totals. What the items of `messages` leave of them is the transport's own."""
        budget, items, self._message_bytes = self._budget, self._message_bytes, Counter()
        if epoch % LOGGED_WINDOW_INTERVAL and budget.count_window_bytes() <= LOGGED_SHARE * budget.get_limit_bytes():
            return
        messages = {
            f"{side} {kind.__name__} {account.name}": count for (side, kind, account), count in items.most_common()
        }
        self._outbox.record_event("traffic_window", epoch=epoch, **budget.get_totals()._asdict(), messages=messages)
