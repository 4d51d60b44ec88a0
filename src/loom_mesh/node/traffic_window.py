"""Decides when the traffic budget gets a new allowance: with each finalized epoch, and slowly during a pause."""

import math

from loom_mesh.chain.planner import Plan
from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.network.interface import Clock

MIN_PAUSE_EPOCHS = 12  # A shorter stall may be a slow epoch, which earns nothing.
RENEWAL_SHARE = 0.5  # Of the cap, per period or missed epoch. P5 allows the whole cap for each.
UPKEEP_SHARE = 0.05  # Per period in a full window, for the polls and paths without which the node would stay cut off.


class TrafficWindow:
    def __init__(self, clock: Clock, budget: TrafficBudget, plan: Plan, epoch: int) -> None:
        self._clock, self._budget, self._plan = clock, budget, plan
        budget.epoch = epoch
        self._start_time, self._renewal_time, self._missed_epoch_count = clock.time(), math.inf, 0.0

    def start_window(self, epoch: int) -> None:
        """The mesh has just finalized `epoch`."""
        if epoch > self._budget.epoch:
            self._start_time, self._renewal_time, self._missed_epoch_count = self._clock.time(), math.inf, 0.0
            self._budget.start_window(epoch)

    def renew_allowance(self, epoch_seconds: float, certified_epoch: int) -> None:
        """Call regularly while the node is behind, or once a round of views has passed without a block."""
        budget, now = self._budget, self._clock.time()
        missed_epoch_count = min(certified_epoch - budget.epoch - 1, (now - self._start_time) / epoch_seconds)
        if missed_epoch_count > self._missed_epoch_count:
            budget.extend_window(RENEWAL_SHARE * (missed_epoch_count - self._missed_epoch_count))
            self._missed_epoch_count = missed_epoch_count
        period_seconds = max(self._plan.nominal_epoch_seconds, epoch_seconds)
        is_exhausted = (budget.find_closed_account() or TrafficAccount.SYNC) < TrafficAccount.SYNC
        is_paused = now - self._start_time >= MIN_PAUSE_EPOCHS * epoch_seconds
        if is_exhausted or is_paused:
            self._renewal_time = min(self._renewal_time, now + period_seconds)
        if now >= self._renewal_time:
            self._renewal_time = math.inf
            budget.renew_window(RENEWAL_SHARE if is_paused else UPKEEP_SHARE)
