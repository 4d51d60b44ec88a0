"""Virtual time: one event queue for the whole mesh, and a clock per process that can be paused or stopped."""

import heapq
import itertools
from collections.abc import Callable


class VirtualTimer:
    __slots__ = ("callback", "clock")

    def __init__(self, clock: "ProcessClock", callback: Callable[[], object]) -> None:
        self.clock = clock
        self.callback: Callable[[], object] | None = callback

    def cancel(self) -> None:
        self.callback = None


class Scheduler:
    """Timers that are due at the same time fire in the order of their creation."""

    def __init__(self) -> None:
        self.now = 0.0
        self.running_clock: ProcessClock | None = None  # That of the current callback.
        self.work_seconds = 0.0  # The modelled CPU time of the current callback. Its process is busy for that long.
        self._timers: list[tuple[float, int, VirtualTimer]] = []
        self._sequence = itertools.count()

    def add_timer(self, delay: float, timer: VirtualTimer) -> None:
        heapq.heappush(self._timers, (self.now + max(delay, 0.0), next(self._sequence), timer))

    def advance_time(self, seconds: float) -> None:
        timers, end_time = self._timers, self.now + seconds
        while timers and timers[0][0] <= end_time:
            self.now, _, timer = heapq.heappop(timers)
            if timer.callback is None or timer.clock.is_stopped:
                continue
            if timer.clock.suspended_timers is not None:
                timer.clock.suspended_timers.append(timer)
            elif timer.clock.resume_time > self.now:
                heapq.heappush(timers, (timer.clock.resume_time, next(self._sequence), timer))
            else:
                self.running_clock, self.work_seconds = timer.clock, 0.0
                timer.callback()
                if self.work_seconds and timer.clock.has_limited_cpu:
                    timer.clock.resume_time = max(timer.clock.resume_time, self.now + self.work_seconds)
                    timer.clock.busy_seconds += self.work_seconds
        self.now, self.running_clock = end_time, None


class ProcessClock:
    """The `Clock` of one process. Its origin is arbitrary, like that of a monotonic clock."""

    def __init__(self, scheduler: Scheduler, offset_seconds: float = 0.0) -> None:
        self._scheduler, self._offset_seconds = scheduler, offset_seconds
        self.is_stopped = False
        self.has_limited_cpu = False
        self.busy_seconds = 0.0
        self.resume_time = 0.0  # Until this scheduler time, the process is paused.
        self.suspended_timers: list[VirtualTimer] | None = None  # The due ones, during a pause without a known end.

    def set_paused(self, is_paused: bool) -> None:
        timers, self.suspended_timers = self.suspended_timers or [], [] if is_paused else None
        for timer in timers:
            self._scheduler.add_timer(0, timer)

    def time(self) -> float:
        return self._scheduler.now + self._offset_seconds

    def call_later(self, delay: float, callback: Callable[[], object], /) -> VirtualTimer:
        timer = VirtualTimer(self, callback)
        self._scheduler.add_timer(delay, timer)
        return timer
