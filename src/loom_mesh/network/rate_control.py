"""The rate through one bottleneck: this node's uplink, or the path to one peer.

The rate holds the bottleneck's queue at a few milliseconds, so it yields to any flow that fills the queue. It yields
only down to a share of the capacity, which packet trains measure even beside that flow. Loss without delay is ignored
unless it is heavy. journal/congestion-control.md has the alternatives and measurements.
"""

import math
import statistics
from collections import deque
from typing import NamedTuple

TIMER_SLACK_SECONDS = 0.025  # A timer may fire this late without loss of throughput. Windows ticks every 15.6 ms.
_RUN_GAP_SECONDS = 0.05
_DELIVERY_SECONDS = 0.2  # The delivery rate is measured over at least this long.
_MIN_RESPONSE_SECONDS = 0.4  # The time in which the rate is meant to bring the queue to its target.
_MAX_RANDOM_LOSS = 0.15
_CHANCE_LOSS_COUNT = 4  # So many more losses can be chance.
_OVERLOAD_SHARE = 0.85  # Of the bytes sent, delivered in the same time.
_ISOLATED_OVERLOAD_SECONDS = 6.0  # A single overload may be a stall of the link, so the rate returns after it.
_MAX_DRAIN_SECONDS = 2.0
_CAPACITY_SHARE = 0.42
_MAX_LOSS_AT_SHARE = 0.08  # More means that too many flows claim that share.
_SLOW_GROWTH_SECONDS = 4.0  # About as long as CUBIC needs to regain its rate after a loss.


class Sample(NamedTuple):
    """One reported datagram."""

    send_time: float
    sent_bytes: int  # Through the bottleneck, up to this datagram.
    run_start_time: float  # Since then, the bottleneck has not been idle for lack of data.
    is_limited: bool  # The rate, and not the supply of data, limited the sender.
    queue_seconds: float = 0.0

    @property
    def exit_time(self) -> float:
        return self.send_time + self.queue_seconds


class Delivery(NamedTuple):
    """Sums over intervals between two reports of one peer. Unlike a queueing delay, they need no base delay."""

    byte_count: float = 0
    sent_count: float = 0
    received_count: float = 0
    send_seconds: float = 0
    arrival_seconds: float = 0
    error_seconds: float = 0  # What jitter can add to `arrival_seconds` or take from it.

    @property
    def loss(self) -> float:
        """A lower bound, because jitter can also move fragments past the end of an interval."""
        if not self.send_seconds:
            return 0.0
        return max(0.0, 1 - self.received_count / self.sent_count - self.error_seconds / self.send_seconds / 2)

    @property
    def max_rate(self) -> float:
        """An upper bound on the rate at which the bottleneck has delivered."""
        seconds = self.arrival_seconds - self.error_seconds
        share = 1 - self.loss if (self.loss - _MAX_RANDOM_LOSS) * self.sent_count > _CHANCE_LOSS_COUNT else 1
        return share * self.byte_count / seconds if seconds > 0 else math.inf

    @property
    def is_overloaded(self) -> bool:
        return self.max_rate * self.send_seconds < _OVERLOAD_SHARE * self.byte_count

    @property
    def is_filling(self) -> bool:
        return self.arrival_seconds > self.send_seconds + self.error_seconds

    @property
    def is_draining(self) -> bool:
        return 0 < self.arrival_seconds < 0.95 * self.send_seconds - self.error_seconds


class RateControl:
    """Rates are in bytes per second. The token bucket is kept as the time at which the link becomes idle."""

    def __init__(self, rate: float, min_rate: float, max_rate: float) -> None:
        self.rate, self._min_rate, self._max_rate = rate, min_rate, max_rate
        self.idle_time = self.overload_time = -math.inf
        self.busy_rate = 0.0  # The latest delivery rate with a queue.
        self.capacity, self.is_capacity_stable = 0.0, False
        self._sent_bytes = 0
        self._run_start_time = self._limit_start_time = self._drain_time = -math.inf
        self._samples: deque[Sample] = deque(maxlen=256)
        self._capacities: deque[float] = deque(maxlen=7)
        self._capacity_share = _CAPACITY_SHARE
        self._empty_seconds = 2 * _SLOW_GROWTH_SECONDS  # Sent at the full rate since there was a queue.

    def record_sent(self, byte_count: int, now: float) -> None:
        if now > self.idle_time + TIMER_SLACK_SECONDS:
            gap_seconds, self._limit_start_time = now - self.idle_time, now
            if gap_seconds > _RUN_GAP_SECONDS + self.get_queue_seconds(now):
                self._run_start_time = now
            self.idle_time = now if gap_seconds > _RUN_GAP_SECONDS else now - TIMER_SLACK_SECONDS
        self.idle_time += byte_count / self.rate
        self._sent_bytes += byte_count

    def create_sample(self, now: float) -> Sample:
        is_limited = self.idle_time > self._limit_start_time + _DELIVERY_SECONDS / 2
        return Sample(now, self._sent_bytes, self._run_start_time, is_limited)

    def get_queue_seconds(self, now: float) -> float:
        return self._samples[-1].queue_seconds if self._samples and now < self._samples[-1].exit_time + 1 else 0.0

    @property
    def is_draining(self) -> bool:
        return self._drain_time > -math.inf

    def remove_limit(self) -> None:
        self.rate, self.busy_rate, self._drain_time = self._max_rate, 0.0, -math.inf
        self._samples.clear()

    def record_capacity(self, capacity: float) -> None:
        self._capacities.append(min(capacity, self._max_rate))
        self.capacity = statistics.median_low(self._capacities)
        self.is_capacity_stable = len(self._capacities) > 2 and math.isclose(capacity, self.capacity, rel_tol=0.25)
        self.rate = max(self.rate, self._capacity_share * self.capacity)

    def update_rate(self, sample: Sample, delivery: Delivery, target_seconds: float, now: float) -> None:
        samples = self._samples
        if sample.send_time <= (samples[-1].send_time if samples else self.overload_time):
            return
        if samples and sample.run_start_time != samples[-1].run_start_time:
            samples.clear()
        step_seconds = min(sample.send_time - samples[-1].send_time, 0.5) if samples else 0.0
        samples.append(sample)
        while len(samples) > 2 and samples[1].exit_time <= sample.exit_time - _DELIVERY_SECONDS:
            samples.popleft()
        duration_seconds = sample.exit_time - samples[0].exit_time
        response_seconds = max(_MIN_RESPONSE_SECONDS, 2 * (now - sample.send_time))
        if sample.send_time < self._drain_time + delivery.is_draining * _MAX_DRAIN_SECONDS:
            return
        if self.is_draining:
            self.rate, self._drain_time, duration_seconds = self.busy_rate, -math.inf, 0.0
            samples.clear()
            self.overload_time = now
        if delivery.is_overloaded:
            # Base delays that were measured during the overload hide the queue, so drain it until delays stop falling.
            self.rate, self._empty_seconds = delivery.max_rate / 2, 0.0
            if not self.busy_rate or now < self.overload_time + _ISOLATED_OVERLOAD_SECONDS:
                self.busy_rate = delivery.max_rate
            self._capacities.clear()
            self.overload_time = now
            self.capacity, self.is_capacity_stable = 0.0, False
            self._drain_time = now + min(delivery.arrival_seconds, _MAX_DRAIN_SECONDS)
        elif sample.queue_seconds < target_seconds / 2 and not delivery.is_filling:
            self.rate = max(self.rate, self.busy_rate)
            if sample.is_limited:
                # Fast growth would take what a TCP flow frees at each loss, and overflow a short buffer.
                self._empty_seconds += step_seconds
                growth = min(0.03 + 0.5 * (self._empty_seconds / _SLOW_GROWTH_SECONDS) ** 4, 1 / response_seconds)
                self.rate *= 1 + growth * step_seconds
        elif duration_seconds >= _DELIVERY_SECONDS:
            self.busy_rate = min((sample.sent_bytes - samples[0].sent_bytes) / duration_seconds, delivery.max_rate)
            if samples[0].queue_seconds < target_seconds / 2:  # The bottleneck may have been idle since.
                self.busy_rate = max(self.busy_rate, _OVERLOAD_SHARE * self.rate)
            gain = 1 + (target_seconds - sample.queue_seconds) / response_seconds
            self.rate = self.busy_rate * max(0.5, gain if gain > 1 else 2 * (gain - delivery.loss) - 1)
            self._empty_seconds = 0.0
        share_growth = -0.5 if delivery.loss > _MAX_LOSS_AT_SHARE else 0.2
        self._capacity_share = min(max(self._capacity_share * (1 + share_growth * step_seconds), 0.05), _CAPACITY_SHARE)
        self.rate = min(max(self.rate, self._capacity_share * self.capacity, self._min_rate), self._max_rate)
