"""Decides when missing inputs of a merge, or missing parts of the delta, are requested and when the wait ends.

The outputs of one stage appear at about the same time, so the parts that have arrived date the others. A deadline
depends only on events and durations that all members of a group observe alike. See journal/exchange-deadlines.md.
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
        estimate_transfer_seconds: Callable[[], float],
        estimate_task_seconds: Callable[[], float],
        get_stage_start_time: Callable[[], float],
        request_output: Callable[[int], None],
        on_due: Callable[[], None],
    ) -> None:
        """`routes` is by output. `on_due` is called once, when all have arrived or the deadline has passed.

        Unlikely outputs get a shorter wait, and are requested only on evidence that they exist. The wait for tasks
        counts from `get_stage_start_time` at the latest.
        """
        self._channel, self._missing, self._outputs = channel, dict(routes), routes.keys()
        self._list_unlikely_outputs, self._unlikely_outputs = list_unlikely_outputs, list_unlikely_outputs()
        self._estimate_transfer_seconds, self._estimate_task_seconds = estimate_transfer_seconds, estimate_task_seconds
        self._get_stage_start_time, self._request_output, self._on_due = get_stage_start_time, request_output, on_due
        self._epoch = next(iter(routes.values())).key.index
        self._timers = Timers(channel.outbox)
        self._source_times: list[float] = []  # When the sources of each arrived part should have had it.
        self._start_time = self._progress_time = self._half_time = math.inf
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
        """An output of the inputs' stage has just appeared."""
        self._progress_time = now = self._channel.outbox.time()
        if now < self._start_time:
            self._start_time = now
            for output in self._missing.keys() - self._unlikely_outputs:
                self.expect_output(output, now + (self._estimate_transfer_seconds() + self._channel.task_seconds) / 3)
        self._update_deadline()

    def resume_transfers(self) -> None:
        """The previous epoch is final, so senders can afford what they have deferred."""
        self._unlikely_outputs = self._list_unlikely_outputs()
        if self._start_time < math.inf:
            for output in self._missing.keys() - self._unlikely_outputs:  # The window may have had no room.
                self.expect_output(output, min(self._channel.outbox.time(), self._half_time))
            self._update_deadline()
        for route in self._missing.values():
            self._channel.resolver.reset_backoff(route.key.stream)

    def _compute_deadline(self) -> float:
        channel, task_seconds = self._channel, self._estimate_task_seconds()
        transfer_seconds = self._estimate_transfer_seconds()
        if not self._missing:
            return self._progress_time
        if self._missing.keys() <= self._unlikely_outputs:
            return self._progress_time + max(task_seconds, UNLIKELY_WAIT_SHARE * transfer_seconds)
        if self._epoch > channel.local.state.epoch + 1:  # Senders may have deferred the input.
            return math.inf
        return max(
            max(min(self._start_time, self._get_stage_start_time()), channel.finalization_time) + task_seconds,
            max(self._progress_time, channel.finalization_time) + transfer_seconds,
        )

    def _update_deadline(self) -> None:
        self._timers.cancel("deadline")
        if math.isfinite(deadline := self._compute_deadline()) and not self.is_due:
            self._timers.schedule("deadline", max(0, deadline - self._channel.outbox.time()), self._handle_deadline)

    def _handle_deadline(self) -> None:
        """The estimates may have grown meanwhile."""
        if self._compute_deadline() > self._channel.outbox.time() + self._channel.local.timing.hop_seconds:
            self._update_deadline()
        else:
            self.end_wait()

    def end_wait(self) -> None:
        if not self.is_due:
            self.is_due = True
            self._on_due()
