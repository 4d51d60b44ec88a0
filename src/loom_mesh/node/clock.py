"""The core's clock. P4 needs it to advance while the machine sleeps, which some systems' monotonic clocks do not."""

import asyncio
import time
from collections.abc import Callable

from loom_mesh.network.interface import Timer

MIN_JUMP_SECONDS = 0.5  # Smaller differences between two readings come from slewing and scheduling.


class SuspendAwareTime:
    """The monotonic clock plus every forward jump of the wall clock. A jump thus expires the evidence for a base."""

    def __init__(self, get_monotonic_time: Callable[[], float]) -> None:
        self._get_monotonic_time, self._jump_seconds = get_monotonic_time, 0.0
        self._wall_offset_seconds = time.time() - get_monotonic_time()

    def time(self) -> float:
        wall_time, now = time.time(), self._get_monotonic_time()
        if wall_time - now - self._wall_offset_seconds > MIN_JUMP_SECONDS:
            self._jump_seconds += wall_time - now - self._wall_offset_seconds
        self._wall_offset_seconds = wall_time - now
        return now + self._jump_seconds


class SuspendAwareClock(SuspendAwareTime):
    """Timers still follow the event loop, so after a suspension the core sees them fire late, as after SIGSTOP."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        super().__init__(lambda: loop.time())
        self._loop = loop

    def call_later(self, delay: float, callback: Callable[[], object], /) -> Timer:
        return self._loop.call_later(delay, callback)
