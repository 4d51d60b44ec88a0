"""Decides when missing inputs of a merge, or missing parts of the delta, are requested and when the wait ends.

The outputs of one stage appear at about the same time, so the parts that have arrived date the others.
"""

import functools
import math
import statistics
from collections.abc import Callable, Set

from loom_mesh.exchange.channel import Channel, Route
from loom_mesh.overlay.timers import Timers

UNLIKELY_WAIT_SHARE = 0.4


class InputSet:
    def __init__(
        self,
        channel: Channel,
        routes: dict[int, Route],
        list_unlikely_outputs: Callable[[], Set[int]],
        estimate_wait_seconds: Callable[[], float],
        request_output: Callable[[int], None],
        on_due: Callable[[], None],
    ) -> None:
        """`routes` is by output. `on_due` is called once, when all have arrived or the deadline has passed.

        Unlikely outputs get a shorter wait, and are requested only on evidence that they exist.
        """
        self._channel, self._missing, self._outputs = channel, dict(routes), routes.keys()
        self._list_unlikely_outputs, self._unlikely_outputs = list_unlikely_outputs, list_unlikely_outputs()
        self._estimate_wait_seconds, self._request_output, self._on_due = estimate_wait_seconds, request_output, on_due
        self._timers = Timers(channel.outbox)
        self._source_times: list[float] = []  # When the sources of each arrived part should have had it.
        self._first_time = self._half_time = math.inf
        self.is_due = False

    def close(self) -> None:
        self._timers.close()
        for route in self._missing.values():
            self._channel.resolver.cancel_fetch(route.key)

    def count_missing_bytes(self) -> int:
        return sum(route.max_bytes for route in self._missing.values())

    def record_arrival(self, output: int) -> None:
        if (route := self._missing.pop(output, None)) is None:
            return
        channel, now = self._channel, self._channel.outbox.time()
        self._timers.cancel(output)
        channel.arrivals[route.key.stream] = max(channel.arrivals.get(route.key.stream, (0, 0)), (route.key.index, now))
        self._source_times.append(now - channel.estimate_arrival_seconds(route))
        if 2 * len(self._source_times) >= len(self._outputs - self._unlikely_outputs):
            self._half_time = min(self._half_time, now)
            for other in self._missing.keys() - self._unlikely_outputs:
                self.expect_output(other, statistics.median_high(self._source_times))
        self.start_deadline()

    def expect_output(self, output: int, source_time: float) -> None:
        """Request `output` unless it arrives on schedule from sources that had it at `source_time`."""
        if route := self._missing.get(output):
            delay = source_time + self._channel.estimate_overdue_seconds(route) - self._channel.outbox.time()
            handler = self._handle_overdue_output if math.isfinite(delay) else self._request_output
            self._timers.schedule(output, max(0, delay), functools.partial(handler, output))

    def _handle_overdue_output(self, output: int) -> None:
        if (
            delay := self._channel.estimate_queueing_seconds(self._missing[output])
        ) > self._channel.local.timing.hop_seconds:
            self._timers.schedule(output, delay, functools.partial(self._handle_overdue_output, output))
        else:
            self._request_output(output)

    def start_deadline(self) -> None:
        """An output of the inputs' stage exists."""
        channel, now, wait_seconds = self._channel, self._channel.outbox.time(), self._estimate_wait_seconds()
        if now < self._first_time:
            self._first_time = now
            for output in self._missing.keys() - self._unlikely_outputs:
                self.expect_output(output, now + wait_seconds / 3)
        if self._missing.keys() <= self._unlikely_outputs:
            wait_seconds *= UNLIKELY_WAIT_SHARE
        deadline = min(self._half_time + wait_seconds, self._first_time + 2 * wait_seconds) if self._missing else now
        period_seconds = max(channel.period_seconds, channel.local.timing.task_seconds)
        for key in (route.key for route in self._missing.values() if route.key.stream in channel.arrivals):
            # A role that has delivered so far keeps its own pace, even if the others run ahead in the pipeline.
            epoch, arrival_time = channel.arrivals[key.stream]
            if key.index - epoch <= channel.local.config.pipeline_depth:
                deadline = max(deadline, arrival_time + (key.index - epoch) * period_seconds + wait_seconds)
        self._timers.cancel("deadline")
        self._timers.schedule("deadline", max(0, deadline - now), self._handle_deadline)

    def resume_transfers(self) -> None:
        """The previous epoch is final, so senders can afford what they have deferred."""
        self._unlikely_outputs = self._list_unlikely_outputs()
        if self._first_time < math.inf:
            now, likely_outputs = self._channel.outbox.time(), self._missing.keys() - self._unlikely_outputs
            for output in likely_outputs:  # A request may have been skipped for lack of room in the window.
                self.expect_output(output, min(now, self._half_time))
            if likely_outputs:
                self._first_time, self._half_time = now, max(self._half_time, now)
            self.start_deadline()
        for route in self._missing.values():
            self._channel.resolver.reset_backoff(route.key.stream)

    def _handle_deadline(self) -> None:
        """A likely input is awaited until the previous epoch is final, since it may only be deferred or slow."""
        epochs = [route.key.index for output, route in self._missing.items() if output not in self._unlikely_outputs]
        if not epochs or epochs[0] <= self._channel.local.state.epoch + 1:
            self.end_wait()

    def end_wait(self) -> None:
        if not self.is_due:
            self.is_due = True
            for route in self._missing.values():
                self._channel.arrivals.pop(route.key.stream, None)
            self._on_due()
