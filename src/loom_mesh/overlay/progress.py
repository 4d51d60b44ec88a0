"""Decides whether finalization is late. It measures the time since the latest block in usual epochs and hops."""

from enum import Enum, auto

from loom_mesh.network.interface import Clock
from loom_mesh.overlay.timing import Timing

OVERDUE_EPOCHS = 2
PAUSE_EPOCHS, PAUSE_HOPS = 5, 128  # Their sum outlasts a few failed views, even in a mesh with short epochs.
TIMER_SLACK_SECONDS = 0.001  # A timer of `overdue_seconds` finds the ledger overdue despite rounding.


class Progress(Enum):
    ON_TIME = auto()
    BEHIND = auto()  # The ledger grows, but the tip lags by several epochs, or is overdue.
    OVERDUE = auto()  # The ledger's next block is late.
    PAUSED = auto()  # No block is expected until nodes return or a partition heals.


class ProgressMonitor:
    """The ledger and the node record their progress here. The other state machines only read it."""

    def __init__(self, clock: Clock, timing: Timing, epoch: int) -> None:
        self._clock, self.timing = clock, timing
        self._ledger_epoch = self._tip_epoch = epoch
        self._ledger_time = self.finalization_time = clock.time()  # When each last advanced, or the process started.
        self.has_failed_view = False  # In the open epoch.
        self.is_epoch_slow = False  # At the latest `record_view`, it had a failed view or had outlasted a usual one.

    def record_entry(self, epoch: int) -> None:
        self._ledger_epoch, self._ledger_time = epoch, self._clock.time()

    def record_finalization(self, epoch: int) -> None:
        self._tip_epoch, self.finalization_time, self.has_failed_view = epoch, self._clock.time(), False

    def record_view(self, view: int, is_caught_up: bool) -> None:
        """Call regularly. Neither flag holds in a catch-up or a pause, which need whatever peers they can find."""
        is_following = is_caught_up and self.get_state() is not Progress.PAUSED
        self.has_failed_view = is_following and view > 0
        self.is_epoch_slow = is_following and (view > 0 or self.count_idle_seconds() > self.timing.epoch_seconds)

    def get_state(self) -> Progress:
        if (ledger_idle_seconds := self._clock.time() - self._ledger_time) > self.pause_seconds:
            return Progress.PAUSED
        if ledger_idle_seconds >= self.overdue_seconds - TIMER_SLACK_SECONDS:
            return Progress.OVERDUE
        is_behind = self._ledger_epoch > self._tip_epoch + 1 or self.is_tip_overdue()
        return Progress.BEHIND if is_behind else Progress.ON_TIME

    @property
    def overdue_seconds(self) -> float:
        return OVERDUE_EPOCHS * self.timing.epoch_seconds

    @property
    def pause_seconds(self) -> float:
        return PAUSE_EPOCHS * self.timing.epoch_seconds + PAUSE_HOPS * self.timing.hop_seconds

    def is_ledger_overdue(self) -> bool:
        return self.get_state() in (Progress.OVERDUE, Progress.PAUSED)

    def is_tip_overdue(self, grace_seconds: float = 0.0) -> bool:
        """`grace_seconds` delays a reaction that would cost too much in an epoch that is merely slow."""
        return self.count_idle_seconds() > self.overdue_seconds + grace_seconds

    def count_idle_seconds(self) -> float:
        """Return the time since the tip advanced."""
        return self._clock.time() - self.finalization_time
