"""Measures an observer's progress against the usual duration of an epoch, since blocks carry no time."""

import math
import statistics
from collections import deque

from loom_mesh.api.status import STALL_EPOCH_COUNT
from loom_mesh.chain.pace import get_pace_seconds
from loom_mesh.chain.planner import Plan
from loom_mesh.chain.state import ChainState
from loom_mesh.observer import clock

POLL_INTERVAL_SECONDS = 1.0
MIN_VALIDITY_SECONDS = 15.0  # A confirmation outlasts two polls that time out.
MIN_EPOCH_SAMPLE_COUNT = 3
MAX_EPOCH_SAMPLE_COUNT = 16


class Progress:
    def __init__(self, plan: Plan, state: ChainState) -> None:
        self._plan, self._pace_seconds = plan, get_pace_seconds(state)
        self._epoch_durations: deque[float] = deque(maxlen=MAX_EPOCH_SAMPLE_COUNT)
        self._advance_time = self._lag_time = clock.get_time()
        self._lag_epochs = math.inf  # At `_lag_time`.
        self.has_persistent_lag = False  # It was neither caught up nor getting closer for the time of a confirmation.

    def record_advance(self, state: ChainState, is_live: bool) -> None:
        """`is_live` says that `state` is the latest one, and that its predecessor was so too."""
        now, self._pace_seconds = clock.get_time(), get_pace_seconds(state)
        if is_live:
            self._epoch_durations.append(now - self._advance_time)
        self._advance_time = now

    def record_lag(self, lag_epochs: int, is_caught_up: bool) -> None:
        if is_caught_up or clock.get_time() > self._lag_time + self.get_validity_seconds():
            self.has_persistent_lag = not is_caught_up and lag_epochs >= self._lag_epochs
            self._lag_time, self._lag_epochs = clock.get_time(), lag_epochs

    def measure_idle_seconds(self) -> float:
        return clock.get_time() - self._advance_time

    def estimate_epoch_seconds(self) -> float:
        if len(durations := self._epoch_durations.copy()) >= MIN_EPOCH_SAMPLE_COUNT:
            return max(statistics.median(durations), self._pace_seconds)
        return max(self._pace_seconds, self._plan.min_epoch_seconds, self._plan.nominal_epoch_seconds)

    def is_stalled(self) -> bool:
        """A poll shows an epoch up to one interval late, and the download gets another."""
        return (
            self.measure_idle_seconds() > STALL_EPOCH_COUNT * self.estimate_epoch_seconds() + 2 * POLL_INTERVAL_SECONDS
        )

    def get_validity_seconds(self) -> float:
        """Return the time for which a confirmation of the latest epoch holds."""
        return max(MIN_VALIDITY_SECONDS, STALL_EPOCH_COUNT * self.estimate_epoch_seconds())
