"""The send rate of one long message. It falls on dense loss, as when several senders overload one downlink."""

from collections.abc import Sequence
from dataclasses import dataclass

_LOSSES_PER_SAMPLE = 16
_MAX_RANDOM_LOSS = 0.15  # Sparser loss is only repaired.
_BACKOFF_FACTOR = 0.85  # On the delivered rate, so that the bottleneck's queue drains.
_MIN_RATE_SHARE = 0.125  # Bounds the time for which a receiver that lies about its losses occupies the uplink.
_DOUBLING_SECONDS = 4.0


@dataclass(slots=True)
class RateController:
    _share: float = 1.0  # At `_backoff_time`.
    _backoff_time: float = 0.0
    _next_index: int = 0  # Losses below it were counted already, or were sent before the last backoff.
    _first_lost_index: int = 0
    _lost_count: int = 0

    def get_rate_share(self, now: float) -> float:
        """Return the share of the uplink rate at which the message may be sent."""
        return min(1.0, self._share * (1 + max(0.0, now - self._backoff_time) / _DOUBLING_SECONDS))

    def record_losses(self, indices: Sequence[int], sent_count: int, now: float) -> None:
        """`indices` ascend, and `sent_count` fragments have left so far."""
        for index in indices:
            if index < self._next_index:
                continue
            if not self._lost_count:
                self._first_lost_index = index
            self._next_index, self._lost_count = index + 1, (self._lost_count + 1) % _LOSSES_PER_SAMPLE
            loss = _LOSSES_PER_SAMPLE / (index + 1 - self._first_lost_index)
            if not self._lost_count and loss > _MAX_RANDOM_LOSS:
                self._share = max(_MIN_RATE_SHARE, _BACKOFF_FACTOR * (1 - loss) * self.get_rate_share(now))
                self._backoff_time, self._next_index = now, sent_count
