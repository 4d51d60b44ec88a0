"""Requests the overdue inputs of a merge, or parts of the delta, and ends the wait for them at their deadline.

The outputs of one stage appear at about the same time, so the parts that have arrived date the others.
"""

import functools
import math
import statistics
from collections.abc import Callable

from loom_mesh.exchange.channel import Channel
from loom_mesh.exchange.deadlines import Deadlines
from loom_mesh.exchange.streams import Route
from loom_mesh.overlay.timers import Timers

PENDING_ARRIVAL_SHARE = 3 / 4
CUTOFF_SHARE = 0.35  # Of a stage's transfer time: until the leader has the first part of a sketch.


class InputSet:
    def __init__(
        self,
        channel: Channel,
        deadlines: Deadlines,
        outputs: range,
        get_route: Callable[[int], Route],
        request_output: Callable[[int], bool],
        on_due: Callable[[], None],
    ) -> None:
        """`on_due` is called once, when all `outputs` have arrived or the deadline has passed.

        Unlikely outputs get a shorter wait, and are requested only on evidence that they exist.
        `request_output` returns False if the traffic window has no room for the request.
        """
        self._channel, self._deadlines, self._outputs = channel, deadlines, outputs
        self._try_request, self._on_due = request_output, on_due
        self._missing = {output: get_route(output) for output in outputs}
        self._unlikely_outputs = deadlines.list_unlikely_outputs(outputs)
        self._timers = Timers(channel.outbox)
        self._source_times: list[float] = []  # When the sources of each arrived part should have had it.
        self._start_time = self._progress_time = self._half_time = math.inf
        self._evidence_time = -math.inf  # The latest sign that a missing output may be in transit.
        self._offered_streams: set[int] = set()
        self.is_due = self._has_deferred_request = False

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
        arrived_share = len(self._source_times) / max(1, len(self._outputs) - len(self._unlikely_outputs))
        if arrived_share >= 1 / 2:
            self._half_time = min(self._half_time, now)
            for other in self._missing.keys() - self._unlikely_outputs:
                if arrived_share >= PENDING_ARRIVAL_SHARE or not self._may_wait_for_parent(other):
                    self.expect_output(other, statistics.median_high(self._source_times))
        elif route.key.index == channel.local.state.epoch + 1:  # Several parents may have failed, and the block waits.
            for other in self._missing.keys() - self._unlikely_outputs:
                if not self._deadlines.is_pending(other):
                    self.expect_output(other, now)
        if self._missing.keys() <= self._unlikely_outputs and channel.is_partial_average(route.key.stream):
            for other in self._missing:  # If it exists and reaches only some mergers, their votes split.
                self.expect_output(other, -math.inf)
        self.start_deadline()

    def record_offer(self, stream: int) -> None:
        """A peer claims to hold the chunk of `stream`. If that is missing, it extends the early deadline once."""
        if stream not in self._offered_streams and any(route.key.stream == stream for route in self._missing.values()):
            self._offered_streams.add(stream)
            self._evidence_time = self._channel.outbox.time()
            self.update_estimates()

    def _request_output(self, output: int) -> None:
        self._has_deferred_request |= not self._try_request(output)

    def _may_wait_for_parent(self, output: int) -> bool:
        """Groups finish many seconds apart, so most queries for a missing sketch would precede it."""
        is_parent_working = self._channel.resolver.is_parent_working(self._missing[output].key)
        return is_parent_working and self._deadlines.is_pending(output)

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
            spread_seconds = (self._deadlines.estimate_stage_seconds(self._outputs) + self._channel.task_seconds) / 3
            for output in self._missing.keys() - self._unlikely_outputs:
                self.expect_output(output, now + spread_seconds)
        self._update_deadline()

    def resume_transfers(self) -> None:
        """A traffic window has started, so both ends can afford what they have deferred."""
        if self._has_deferred_request:
            self._evidence_time, self._has_deferred_request = self._channel.outbox.time(), False
            self.update_estimates()
        if self._start_time < math.inf:
            for output in self._missing.keys() - self._unlikely_outputs:  # The window may have had no room.
                self.expect_output(output, min(self._channel.outbox.time(), self._half_time))
        for route in self._missing.values():
            self._channel.resolver.reset_backoff(route.key.stream)

    def update_estimates(self) -> None:
        """Call after each block, and after the release of the sketches."""
        self._unlikely_outputs = self._deadlines.list_unlikely_outputs(self._outputs)
        if self._start_time < math.inf:
            self._update_deadline()

    def is_closing(self) -> bool:
        """Return whether the wait for a late minority ends before an output that appears now would arrive."""
        if self._start_time == math.inf or not self._deadlines.is_late_minority(self._outputs, self._missing):
            return False
        transfer_seconds = CUTOFF_SHARE * self._deadlines.estimate_transfer_seconds()
        return self.is_due or self._compute_deadline() < self._channel.outbox.time() + transfer_seconds

    def count_remaining_seconds(self) -> float:
        return 0 if self.is_due else max(0, self._compute_deadline() - self._channel.outbox.time())

    def _compute_deadline(self) -> float:
        if not self._missing:
            return self._progress_time
        if self._missing.keys() <= self._unlikely_outputs:
            deadline = self._deadlines.compute_unlikely_deadline(self._outputs, self._progress_time)
        else:
            deadline = self._deadlines.compute_deadline(
                self._outputs, self._missing, self._start_time, self._progress_time
            )
        evidence_time = math.inf if self._has_deferred_request else max(self._half_time, self._evidence_time)
        return min(deadline, self._deadlines.compute_early_deadline(self._outputs, self._missing, evidence_time))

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
