"""Decides whether finalization is late. It measures the time since the latest block in usual epochs and hops."""

from loom_mesh.network.interface import Clock
from loom_mesh.overlay.timing import Timing

OVERDUE_EPOCHS = 2


class ProgressMonitor:
    """The node records its progress here, and the state machines only read it."""

    def __init__(self, clock: Clock, timing: Timing) -> None:
        self._clock, self.timing = clock, timing
        self.finalization_time = clock.time()  # When the tip last advanced, or the process started.

    def record_finalization(self) -> None:
        self.finalization_time = self._clock.time()

    def count_idle_seconds(self) -> float:
        return self._clock.time() - self.finalization_time

    def is_overdue(self) -> bool:
        return self.count_idle_seconds() > OVERDUE_EPOCHS * self.timing.epoch_seconds
