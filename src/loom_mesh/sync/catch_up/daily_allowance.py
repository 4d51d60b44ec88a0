"""Keeps what a node serves to unregistered peers within `mesh.daily_traffic_bytes`, which only paces the epochs."""

from collections.abc import Callable

from loom_mesh.chain.planner import SECONDS_PER_DAY
from loom_mesh.network.interface import Transport

MAX_DEBT_WINDOWS = 16  # Beyond them, the node's own roles exceed the limit, and no refusal mends that.


class DailyAllowance:
    """A token bucket over all of the node's traffic. It saves up at most the limit of one traffic window."""

    def __init__(self, daily_bytes: int, transport: Transport, get_time: Callable[[], float]) -> None:
        self._rate, self._window_bytes = daily_bytes / SECONDS_PER_DAY, transport.budget.get_limit_bytes()
        self._transport, self._get_time = transport, get_time
        self._time, self._total_bytes, self._balance = get_time(), self._count_total_bytes(), 0.0

    def update_balance(self) -> float:
        """Return the bytes that the limit has left, which is negative after an excess."""
        now, total_bytes = self._get_time(), self._count_total_bytes()
        balance = self._balance + self._rate * (now - self._time) - (total_bytes - self._total_bytes)
        self._balance = max(-MAX_DEBT_WINDOWS * self._window_bytes, min(self._window_bytes, balance))
        self._time, self._total_bytes = now, total_bytes
        return self._balance

    def _count_total_bytes(self) -> int:
        return self._transport.sent_bytes + self._transport.received_bytes
