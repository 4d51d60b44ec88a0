"""Named timers."""

from collections.abc import Callable, Hashable

from loom_mesh.network.interface import Clock, Timer


class Timers:
    """Named timers that end together."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._timers: dict[Hashable, tuple[float, Timer]] = {}
        self.is_closed = False

    def schedule(self, name: Hashable, delay: float, callback: Callable[[], object]) -> None:
        """Start the timer `name`, unless it is already due earlier."""
        deadline = self._clock.time() + delay
        if self.is_closed or (name in self._timers and self._timers[name][0] <= deadline):
            return
        self.cancel(name)

        def handle_expiry() -> None:
            del self._timers[name]
            callback()

        self._timers[name] = deadline, self._clock.call_later(delay, handle_expiry)

    def is_scheduled(self, name: Hashable) -> bool:
        return name in self._timers

    def cancel(self, name: Hashable) -> None:
        if name in self._timers:
            self._timers.pop(name)[1].cancel()

    def close(self) -> None:
        self.is_closed = True
        for name in list(self._timers):
            self.cancel(name)
