"""The core's clock. P4 needs it to advance while the machine is suspended, which the event loop's clock does not."""

import asyncio
import sys
import time
from collections.abc import Callable

from loom_mesh.network.interface import Timer


class SuspendAwareClock:
    """Timers still follow the event loop, so after a suspension the core sees them fire late, as after SIGSTOP."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop

    def time(self) -> float:
        if sys.platform == "linux":
            return time.clock_gettime(time.CLOCK_BOOTTIME)
        elif sys.platform == "darwin":
            return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
        else:
            return time.monotonic()  # On Windows it includes suspension.

    def call_later(self, delay: float, callback: Callable[[], object], /) -> Timer:
        return self._loop.call_later(delay, callback)
