"""Decides when the traffic budget gets a new allowance: with each finalized epoch, and by timer in a stall."""

import math
from collections import deque

from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.network.interface import Clock
from loom_mesh.overlay.progress import Progress, ProgressMonitor

QUORUM_WAIT_PERIODS = 4
ROUND_WAIT_PERIODS = 1.5  # From a timeout certificate. See journal/bugs/full-aggregator-accepted-votes.md.
MAX_DISPENSABLE_PERIODS = 12  # Hostile aggregators could complete only the timeouts.
# In periods: a slow window, and the wait for a delta after several such windows or without them.
SLOW_WINDOW_PERIODS, RELAPSE_DELTA_PERIODS, OVERDUE_DELTA_PERIODS = 0.6, 0.45, 1.0
RECENT_WINDOW_COUNT, MIN_SLOW_WINDOW_COUNT = 6, 2
RESTART_WINDOW_COUNT = 2  # A new process may first finalize the block that it had missed.
STALL_PERIODS = 1.8  # Beyond a usual epoch. By then, so many aggregators are full that no certificate forms.


class TrafficWindow:
    def __init__(
        self, clock: Clock, budget: TrafficBudget, progress: ProgressMonitor, period_seconds: float, epoch: int
    ) -> None:
        """P5 allows one more cap for each `period_seconds` of a pause."""
        self._clock, self._budget, self._progress, self._period_seconds = clock, budget, progress, period_seconds
        budget.epoch, self._upkeep_time, self._quorum_time = epoch, -math.inf, -math.inf
        self._start_time, self._wait_time, self._missed_epoch_count = clock.time(), math.inf, 0
        self._round_time = -math.inf  # Of the window's latest timeout certificate.
        self._window_seconds: deque[float] = deque(maxlen=RECENT_WINDOW_COUNT)

    def start_window(self, epoch: int) -> None:
        """The mesh has just finalized `epoch`."""
        if epoch > self._budget.epoch:
            is_recovering = self._budget.follows_stall and self._budget.is_overdue
            self._budget.follows_stall = is_recovering or self._is_stalled()
            self._window_seconds.append((self._clock.time() - self._start_time) / (epoch - self._budget.epoch))
            self._start_time, self._wait_time, self._missed_epoch_count = self._clock.time(), math.inf, 0
            self._round_time = -math.inf
            self._budget.start_window(epoch)

    def record_round(self) -> None:
        """Some aggregator has just collected a quorum, so the next round may not need this node either."""
        self._round_time = self._clock.time()

    def update_overdue(self) -> None:
        """Each window starts on time, even if the tip has not advanced yet."""
        self._budget.is_overdue = self._progress.is_epoch_slow

    def compute_delta_wait_seconds(self) -> float:
        """Return how long a full node lacks the delta before its parts outrank the cap.

        After slow epochs, the relays of the delta fill together, and without it the window lasts four times as long.
        """
        period_seconds = max(self._period_seconds, 2 * self._progress.timing.min_epoch_seconds)
        slow_count = sum(seconds > SLOW_WINDOW_PERIODS * period_seconds for seconds in self._window_seconds)
        return period_seconds * (
            RELAPSE_DELTA_PERIODS if slow_count >= MIN_SLOW_WINDOW_COUNT else OVERDUE_DELTA_PERIODS
        )

    def _is_stalled(self) -> bool:
        max_seconds = self._progress.timing.epoch_seconds + STALL_PERIODS * self._period_seconds
        return self._clock.time() > self._start_time + max_seconds

    def handle_tick(
        self,
        is_stalled: bool,
        has_quorum: bool,
        certified_epoch: int,
        round_seconds: float,
        is_dispensable: bool = False,
    ) -> None:
        """`is_stalled`: the leaders' views have failed, or the ledger is overdue while this node cannot vote.

        `has_quorum`: the views of a new round are still running, so P5 allows no renewal. Their votes are
        accepted first. A renewal still follows, since the views may fail for lack of a block's data.

        `round_seconds`: by then, the other nodes have finalized the default block unless they need this one.

        `is_dispensable`: many other nodes can aggregate the running round, and its default block needs no data.
        """
        budget, now, epoch_seconds = self._budget, self._clock.time(), self._progress.timing.epoch_seconds
        closed_account = budget.find_closed_account() or TrafficAccount.EXCHANGE
        is_full = closed_account <= TrafficAccount.RETRY
        if now >= max(self._upkeep_time, -math.inf if is_full else self._start_time) + self._period_seconds:
            self._upkeep_time = now
            budget.refill_upkeep()
        missed_epoch_count = min(certified_epoch - budget.epoch - 1, int((now - self._start_time) / epoch_seconds))
        while self._missed_epoch_count < missed_epoch_count:
            self._missed_epoch_count += 1
            budget.renew_window()
        self._quorum_time = now if has_quorum else self._quorum_time
        has_quorum = now < self._quorum_time + self._period_seconds  # The timeouts that end a round take time too.
        is_paused = self._progress.get_state() is Progress.PAUSED
        budget.has_failed_rounds |= is_paused and has_quorum
        if is_stalled and (is_full or (is_paused and not has_quorum)):
            self._wait_time = min(self._wait_time, now)  # The default block may still end the epoch within the cap.
        period_seconds = self._period_seconds if is_full else max(self._period_seconds, epoch_seconds)
        if not budget.is_extended():
            period_seconds = max(period_seconds, round_seconds)
        round_wait_time = self._round_time + ROUND_WAIT_PERIODS * self._period_seconds
        voting_time = max(self._wait_time + period_seconds, round_wait_time)
        # A restart fills its window, while the pause has renewed those of the other aggregators.
        aggregation_time = voting_time + (round_seconds if budget.window_index < RESTART_WINDOW_COUNT else 0)
        if is_dispensable and has_quorum and now < self._wait_time + MAX_DISPENSABLE_PERIODS * period_seconds:
            return
        if now >= self._wait_time + period_seconds * (QUORUM_WAIT_PERIODS if has_quorum else 1):
            self._wait_time = now if is_paused else math.inf
            budget.renew_window()
        elif now >= aggregation_time:
            budget.lift_levels(TrafficAccount.CONSENSUS)
        elif now >= voting_time:
            budget.lift_levels(TrafficAccount.FINALITY)
