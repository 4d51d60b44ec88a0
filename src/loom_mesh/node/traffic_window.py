"""Decides when the traffic budget gets a new allowance: with each finalized epoch, and slowly during a pause."""

import math

from loom_mesh.chain.planner import Plan
from loom_mesh.network.budget import TrafficBudget
from loom_mesh.network.interface import Clock

MIN_PAUSE_EPOCHS = 12  # A shorter stall may be a slow epoch, which earns nothing.
MIN_PAUSE_PERIODS = 2
EPOCHS_PER_PERIOD = 2
RENEWAL_SHARE = 0.5  # Of the cap, per period or missed epoch. P5 allows the whole cap for each.


class TrafficWindow:
    def __init__(self, clock: Clock, budget: TrafficBudget, plan: Plan, epoch: int) -> None:
        self._clock, self._budget, self._plan = clock, budget, plan
        self._refill_time = clock.time()
        self._epoch, self._start_time, self._granted_count = epoch, clock.time(), 0.0

    def start_window(self, epoch: int) -> None:
        """The mesh has just finalized `epoch`."""
        if epoch > self._epoch:
            self._epoch, self._start_time, self._granted_count = epoch, self._clock.time(), 0.0
            self._budget.start_window()

    def renew_allowance(self, epoch_seconds: float, certified_epoch: int) -> None:
        """Call regularly while the node is behind, or once a round of views has passed without a block."""
        period_seconds = max(self._plan.nominal_epoch_seconds, EPOCHS_PER_PERIOD * epoch_seconds)
        first_time = self._start_time + max(MIN_PAUSE_EPOCHS * epoch_seconds, MIN_PAUSE_PERIODS * period_seconds)
        now = self._clock.time()
        if now - self._start_time > MIN_PAUSE_PERIODS * self._plan.nominal_epoch_seconds:
            self._budget.refill_upkeep(RENEWAL_SHARE * (now - self._refill_time) / self._plan.nominal_epoch_seconds)
        self._refill_time = now
        missed_epoch_count = min(certified_epoch - self._epoch, (now - self._start_time) / epoch_seconds)
        count = max(missed_epoch_count, min(self._granted_count + 1, math.ceil((now - first_time) / period_seconds)))
        if count > self._granted_count:
            self._budget.extend_window(RENEWAL_SHARE * (count - self._granted_count))
            self._granted_count = count
