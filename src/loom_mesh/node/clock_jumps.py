"""Detects that the process did not run for a while: it was suspended, or restored from a snapshot of its memory."""

from collections.abc import Callable

from loom_mesh.network.interface import Clock

MIN_JUMP_SECONDS = 10.0  # A loaded machine delays events by less, and saving and restoring one takes longer.


class ClockJumpDetector:
    def __init__(self, clock: Clock, on_jump: Callable[[float], None]) -> None:
        """`on_jump` receives the seconds between two consecutive readings of `clock`."""
        self._clock, self._on_jump = clock, on_jump
        self._latest_time: float | None = None  # Until `start`.
        self.jump_seconds = 0.0  # The sum of the jumps since the caller reset it.

    def start(self) -> None:
        self._latest_time = self._clock.time()
        self._handle_tick()

    def check_clock(self) -> None:
        """Call before each event, since a message can precede the overdue timers."""
        if self._latest_time is not None:
            previous_time, self._latest_time = self._latest_time, self._clock.time()
            if (seconds := self._latest_time - previous_time) > MIN_JUMP_SECONDS:
                self.jump_seconds += seconds
                self._on_jump(seconds)

    def _handle_tick(self) -> None:
        """Its event keeps the readings of an idle process close together."""
        self._clock.call_later(MIN_JUMP_SECONDS / 4, self._handle_tick)
