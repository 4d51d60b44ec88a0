"""Limits the repeated attempts towards all peers together, since overloaded public nodes would cause ever more."""

import math

from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.network.interface import Clock
from loom_mesh.network.limits import TransportLimits

_INTERVAL_BYTES, _BURST_COUNT = 6000, 3  # One retry in the time that the uplink needs for those bytes.
_MAX_INTERVAL_SECONDS = 60.0


class RetryLimiter:
    def __init__(self, clock: Clock, limits: TransportLimits, budget: TrafficBudget) -> None:
        self._clock, self._budget = clock, budget
        self._interval_seconds = _INTERVAL_BYTES / limits.uplink_bytes_per_second
        self._times = [-math.inf, -math.inf]  # Token buckets, by whether a message waits.
        self._counts = [0, 0]  # Each few retries lengthen the interval of their bucket.
        self._reset_position = -1, 0  # The budget's window and lag at the latest reset.

    def renew_allowance(self) -> None:
        """Call regularly. Each window resets the buckets. So does each epoch of a catch-up, which has one window."""
        if (position := (self._budget.window_index, self._budget.lag_epoch_count)) > self._reset_position:
            self._reset_position = position
            self.reset_buckets()

    def reset_buckets(self) -> None:
        self._times, self._counts = [-math.inf, -math.inf], [0, 0]

    def try_count_retry(self, is_awaited: bool = False) -> bool:
        now, account = self._clock.time(), TrafficAccount.DECISION if is_awaited else TrafficAccount.TRANSPORT
        retry_time = max(self._times[is_awaited], now - _BURST_COUNT * self._interval_seconds)
        if is_permitted := retry_time <= now and self._budget.can_open_path(account):
            self._budget.record_opening()
            interval_seconds = self._interval_seconds * (1 + self._counts[is_awaited] // _BURST_COUNT)
            self._times[is_awaited] = retry_time + min(interval_seconds, _MAX_INTERVAL_SECONDS)
            self._counts[is_awaited] += 1
        return is_permitted
