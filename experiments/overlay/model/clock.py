"""Virtual time."""

import heapq
from collections.abc import Callable
from typing import Any


class Event:
    def run(self) -> None:
        raise NotImplementedError


class Callback(Event):
    def __init__(self, function: Callable[..., object], arguments: tuple[Any, ...]) -> None:
        self._function, self._arguments = function, arguments

    def run(self) -> None:
        self._function(*self._arguments)


class Clock:
    """Events run in the order of their milliseconds, and within one in the order of their scheduling."""

    def __init__(self) -> None:
        self.now = 0.0
        self._ticks: list[int] = []
        self._events: dict[int, list[Event]] = {}

    def schedule_event(self, delay_seconds: float, event: Event) -> None:
        tick = int((self.now + delay_seconds) * 1000 + 0.5)
        events = self._events.get(tick)
        if events is None:
            self._events[tick] = [event]
            heapq.heappush(self._ticks, tick)
        else:
            events.append(event)

    def schedule(self, delay_seconds: float, function: Callable[..., object], *arguments: Any) -> None:
        self.schedule_event(delay_seconds, Callback(function, arguments))

    def run_until(self, end_time: float) -> None:
        while self._ticks and self._ticks[0] <= end_time * 1000:
            tick = heapq.heappop(self._ticks)
            self.now = tick / 1000
            for event in self._events.pop(tick):
                event.run()
        self.now = end_time
