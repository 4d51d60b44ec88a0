"""Decides when the traffic budget gets a new allowance: with each finalized epoch, and slowly during a pause."""

import math

from loom_mesh.chain.planner import Plan
from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.network.interface import Clock

MIN_PAUSE_EPOCHS = 12  # A shorter stall may be a slow epoch, which earns nothing.
MIN_TIMEOUT_PERIODS = 3  # In nominal epochs. A node that timed out so long ago, and one usual epoch ago, is in a pause.
MIN_RESTART_EPOCHS = 1.5
RENEWAL_SHARE = 0.5  # Of the cap, per period or missed epoch. P5 allows the whole cap for each.


class TrafficWindow:
    def __init__(self, clock: Clock, budget: TrafficBudget, plan: Plan, epoch: int) -> None:
        self._clock, self._budget, self._plan = clock, budget, plan
        self._restart_time = -math.inf
        budget.epoch, self._upkeep_time, self._timeout_time = epoch, -math.inf, math.inf
        self._start_time, self._renewal_time, self._missed_epoch_count = clock.time(), math.inf, 0.0

    def start_window(self, epoch: int) -> None:
        """The mesh has just finalized `epoch`."""
        if epoch > self._budget.epoch:
            self._start_time, self._renewal_time, self._missed_epoch_count = self._clock.time(), math.inf, 0.0
            self._timeout_time = math.inf
            self._budget.start_window(epoch)

    def record_timeout(self) -> None:
        """A round of views has passed without a block."""
        self._timeout_time = min(self._timeout_time, self._clock.time())

    def refill_upkeep(self, is_stalled: bool) -> None:
        """Call regularly. An account's ceiling never stops the upkeep, and a full window only until `is_stalled`."""
        now, period_seconds = self._clock.time(), self._plan.nominal_epoch_seconds
        is_full = (self._budget.find_closed_account() or TrafficAccount.SYNC) < TrafficAccount.SYNC
        if now >= self._upkeep_time and (is_stalled if is_full else now >= self._start_time + period_seconds):
            self._upkeep_time = now + period_seconds
            self._budget.refill_upkeep()

    def restart_overlong_window(self, epoch_seconds: float, max_wait_seconds: float) -> None:
        """Call regularly. After `max_wait_seconds`, upkeep has taken the exchange's room."""
        now = self._clock.time()
        seconds = max(max_wait_seconds, MIN_RESTART_EPOCHS * epoch_seconds * (now < self._timeout_time))
        if now >= max(self._start_time, self._restart_time) + seconds and not self._budget.is_extended():
            self._restart_time = now
            self._budget.restart_window()

    def renew_allowance(self, epoch_seconds: float, certified_epoch: int) -> None:
        """Call regularly while the node is behind, or once a round of views has passed without a block."""
        budget, now = self._budget, self._clock.time()
        missed_epoch_count = min(certified_epoch - budget.epoch - 1, (now - self._start_time) / epoch_seconds)
        if missed_epoch_count > self._missed_epoch_count:
            budget.extend_window(RENEWAL_SHARE * (missed_epoch_count - self._missed_epoch_count))
            self._missed_epoch_count = missed_epoch_count
        timeout_seconds = max(epoch_seconds, MIN_TIMEOUT_PERIODS * self._plan.nominal_epoch_seconds)
        if now >= min(self._start_time + MIN_PAUSE_EPOCHS * epoch_seconds, self._timeout_time + timeout_seconds):
            period_seconds = max(self._plan.nominal_epoch_seconds, epoch_seconds)
            self._renewal_time = min(self._renewal_time, now + period_seconds)
        if now >= self._renewal_time:
            self._renewal_time = math.inf
            budget.renew_window(RENEWAL_SHARE)
