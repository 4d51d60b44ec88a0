"""Turns receivers' reports of arrival times into the rate of the uplink and a rate for each peer.

Queueing delay is a datagram's one-way delay less the least recent one to that peer, so clock offsets cancel. The delay
that the latest few peers have in common belongs to the uplink, and a peer's excess limits only that peer.
"""

import math
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.rate_control import TIMER_SLACK_SECONDS, Delivery, RateControl, Sample
from loom_mesh.network.wire import REPORT_COUNT_MODULUS, Report

REPORT_INTERVAL = 12  # In fragments to one peer. It is also the length of a packet train.
MIN_DATAGRAMS_PER_SECOND = 32  # Below this rate, reports are too rare to steer by, and none is requested.
_INITIAL_DATAGRAMS_PER_SECOND = 400
_TARGET_SECONDS, _TARGET_DATAGRAM_COUNT = (
    0.006,
    3,
)  # The queue to hold: the larger of these, or more under heavy jitter.
_FILTERED_JITTER_SECONDS = 0.007  # Less needs no longer queue.
_MAX_JITTER_SECONDS, _MIN_JITTER_SAMPLE_COUNT = 0.04, 24
_PEER_QUEUE_SECONDS = 0.03  # The excess delay from which a peer is limited.
_FILTER_SECONDS, _MAX_FILTER_SECONDS = 0.1, 0.5  # Delays are minima over this long. It grows to include more peers.
_FILTER_PEER_COUNT = 3
_BASE_WINDOW_SECONDS = 15.0  # The base delay is the least of two such windows, in each of which the queue is drained.
_TRAIN_INTERVAL_SECONDS = 0.4  # Ten times as long while the results agree.
_DELIVERY_SECONDS, _DELIVERY_FRAGMENT_COUNT = 0.15, 96  # A `Delivery` covers at least both.
_MAX_DELIVERY_SECONDS = 1.5
_MAX_QUEUE_SECONDS = 5.0  # More means that the peer's clock has jumped.
_MAX_PENDING_REPORTS = 256


class _Request(NamedTuple):
    uplink_sample: Sample
    peer_sample: Sample
    fragment_count: int
    ends_train: bool


@dataclass(slots=True, eq=False)
class PeerFlow:
    control: RateControl
    fragment_count: int = 0
    is_in_train: bool = False  # Its fragments leave without pacing until the next report request.
    requests: dict[int, _Request] = field(default_factory=dict)  # By fragment id.
    previous: tuple[_Request, Report] | None = None
    samples: deque[Sample] = field(default_factory=lambda: deque(maxlen=16))
    base_delays: tuple[float, float] = (math.inf, math.inf)  # Of the previous window and the current one.
    start_time: float = 0.0  # Of the delays below.
    previous_delay: float = math.inf
    base_window_index: int = -1
    intervals: deque["_Interval"] = field(default_factory=lambda: deque(maxlen=64))


class _Interval(NamedTuple):
    flow: PeerFlow
    send_time: float
    delivery: Delivery


def _add_deliveries(deliveries: Iterable[Delivery]) -> Delivery:
    return Delivery(*map(sum, zip(*deliveries, strict=True)))


class CongestionController:
    def __init__(self, limits: TransportLimits) -> None:
        self._datagram_bytes, expected_rate = limits.datagram_bytes, limits.uplink_bytes_per_second
        self._min_rate = min(expected_rate, MIN_DATAGRAMS_PER_SECOND * limits.datagram_bytes)
        self.is_enabled = self._min_rate < expected_rate
        self._max_rate = limits.max_uplink_factor * expected_rate
        initial_rate = min(expected_rate, _INITIAL_DATAGRAMS_PER_SECOND * limits.datagram_bytes)
        self.uplink = RateControl(max(initial_rate, self._min_rate), self._min_rate, self._max_rate)
        self.mean_rate = expected_rate
        self._samples: deque[tuple[Sample, PeerFlow]] = deque(maxlen=128)
        self._intervals: deque[_Interval] = deque(maxlen=64)
        self._jitter_seconds, self._jitter_count = 0.0, 0
        self._train_time = self._drain_time = -math.inf

    def create_flow(self) -> PeerFlow:
        return PeerFlow(RateControl(self._max_rate, self._min_rate, self._max_rate))

    def record_fragment(self, flow: PeerFlow, fragment_id: int, remaining_count: int, now: float) -> bool:
        """Call for the first transmission of a fragment. Return whether it should request a report."""
        flow.fragment_count += 1
        if flow.fragment_count % REPORT_INTERVAL != 1:
            return False
        samples = self.uplink.create_sample(now), flow.control.create_sample(now)
        flow.requests[fragment_id] = _Request(*samples, flow.fragment_count, flow.is_in_train)
        if len(flow.requests) > _MAX_PENDING_REPORTS:
            del flow.requests[next(iter(flow.requests))]
        queue_seconds = max(self.uplink.get_queue_seconds(now), flow.control.get_queue_seconds(now))
        train_seconds = _TRAIN_INTERVAL_SECONDS * (10 if self.uplink.is_capacity_stable else 1)
        is_due = now >= self._train_time + train_seconds and remaining_count >= REPORT_INTERVAL
        flow.is_in_train = is_due and queue_seconds > 1.5 * self._get_target_seconds(flow.control)
        if flow.is_in_train:
            self._train_time = now
        elif now >= max(self._drain_time, samples[0].run_start_time) + _BASE_WINDOW_SECONDS:
            self._drain_time, self.uplink.idle_time = now, max(now, self.uplink.idle_time) + 1.2 * TIMER_SLACK_SECONDS
        return True

    def record_report(self, flow: PeerFlow, report: Report, now: float) -> None:
        request = flow.requests.pop(report.fragment_id, None)
        if request is None or (flow.previous and flow.previous[0].fragment_count > request.fragment_count):
            return
        delay = report.arrival_time - request.peer_sample.send_time
        excess_seconds = delay - self._update_base_delay(flow, delay, now)
        queue_seconds = max(0.0, excess_seconds)
        report = report._replace(arrival_time=report.arrival_time + queue_seconds - excess_seconds)
        if flow.previous:
            self._compare_reports(flow, *flow.previous, request, report)
        flow.previous = request, report
        # A new peer's base delay includes the uplink's queue, which is probably at its target.
        is_new = self.uplink.busy_rate and now < flow.start_time + _MAX_FILTER_SECONDS
        hidden_seconds = self._get_target_seconds(self.uplink) if is_new else 0.0
        uplink_sample = request.uplink_sample._replace(queue_seconds=queue_seconds + hidden_seconds)
        delivery = self._sum_intervals(flow.intervals, flow.control, uplink_sample.send_time)
        if uplink_delivery := self._update_uplink(flow, uplink_sample, now):
            if self.uplink.is_draining:  # The uplink's filter lags, so its latest peers were limited by mistake.
                for other, other_flow in self._samples:
                    if other.send_time > now - _MAX_DELIVERY_SECONDS:
                        other_flow.control.remove_limit()
                return
            delivery = (
                delivery if delivery.max_rate < 0.7 * min(uplink_delivery.max_rate, self.uplink.rate) else Delivery()
            )
            queue_seconds = max(0.0, queue_seconds - self.uplink.get_queue_seconds(now) - _PEER_QUEUE_SECONDS)
        flow.samples.append(sample := request.peer_sample._replace(queue_seconds=queue_seconds))
        recent = (other for other in reversed(flow.samples) if other.exit_time > sample.exit_time - _FILTER_SECONDS)
        sample = min(recent, key=lambda other: other.queue_seconds)
        flow.control.update_rate(sample, delivery, self._get_target_seconds(flow.control), now)

    def _get_target_seconds(self, control: RateControl) -> float:
        jitter_seconds = self._jitter_seconds if len(self._samples) >= _MIN_JITTER_SAMPLE_COUNT else _MAX_JITTER_SECONDS
        datagram_seconds = self._datagram_bytes / max(control.capacity, min(control.rate, self.uplink.rate))
        return max(
            _TARGET_SECONDS, _TARGET_DATAGRAM_COUNT * datagram_seconds, 3 * (jitter_seconds - _FILTERED_JITTER_SECONDS)
        )

    def _update_base_delay(self, flow: PeerFlow, delay: float, now: float) -> float:
        window_index, (previous, current) = int(now / _BASE_WINDOW_SECONDS), flow.base_delays
        is_stale = window_index > flow.base_window_index + 1 or abs(delay - flow.previous_delay) > _MAX_QUEUE_SECONDS
        if is_stale:
            previous = current = flow.previous_delay = math.inf
            flow.start_time = now
        elif window_index > flow.base_window_index:
            previous, current = current, math.inf
        # A single low delay does not count: some links pass only the first datagram of a burst that quickly.
        flow.base_delays = previous, min(current, max(delay, flow.previous_delay))
        flow.base_window_index, flow.previous_delay = window_index, delay
        return delay if is_stale else min(flow.base_delays)

    def _compare_reports(
        self, flow: PeerFlow, first: _Request, first_report: Report, last: _Request, last_report: Report
    ) -> None:
        sent_count = last.fragment_count - first.fragment_count
        received_count = (last_report.received_count - first_report.received_count) % REPORT_COUNT_MODULUS
        received_share = min(received_count / sent_count, 2.0)  # Reordering moves fragments between intervals.
        send_seconds = last.peer_sample.send_time - first.peer_sample.send_time
        arrival_seconds = last_report.arrival_time - first_report.arrival_time
        peer_bytes = last.peer_sample.sent_bytes - first.peer_sample.sent_bytes
        uplink_bytes = last.uplink_sample.sent_bytes - first.uplink_sample.sent_bytes
        if last.ends_train and sent_count == REPORT_INTERVAL and arrival_seconds > send_seconds:
            for control in (self.uplink, flow.control):
                control.record_capacity(received_share * peer_bytes / arrival_seconds)
        if last.peer_sample.run_start_time != first.peer_sample.run_start_time or first.ends_train or last.ends_train:
            return
        delivery = Delivery(peer_bytes, sent_count, received_share * sent_count, send_seconds, arrival_seconds)
        flow.intervals.append(_Interval(flow, last.peer_sample.send_time, delivery))
        if uplink_bytes <= 4 * peer_bytes:  # Longer intervals describe the past.
            self._intervals.append(
                _Interval(flow, last.peer_sample.send_time, delivery._replace(byte_count=uplink_bytes))
            )
        if len(flow.intervals) > 1 and flow.intervals[-2].send_time == first.peer_sample.send_time:
            # The second difference of the delay is zero for a queue that grows or drains steadily.
            previous = flow.intervals[-2].delivery
            change_seconds = arrival_seconds - send_seconds - previous.arrival_seconds + previous.send_seconds
            self._jitter_count = min(self._jitter_count + 1, 64)
            jitter_seconds = min(abs(change_seconds), _MAX_JITTER_SECONDS)
            self._jitter_seconds += (jitter_seconds - self._jitter_seconds) / self._jitter_count

    def _sum_intervals(self, intervals: deque[_Interval], control: RateControl, send_time: float) -> Delivery:
        """Sum the latest intervals. The uplink's sum omits the slowest peer, whose own link may be the cause."""
        by_flow: dict[PeerFlow, list[Delivery]] = {}
        fragment_count, error = 0.0, Delivery(error_seconds=0.001 + 2 * self._jitter_seconds)
        for interval in reversed(intervals):
            is_enough = fragment_count >= _DELIVERY_FRAGMENT_COUNT and len(by_flow) > 2 * (control is self.uplink)
            window_seconds = _DELIVERY_SECONDS if is_enough else _MAX_DELIVERY_SECONDS
            if interval.send_time < max(control.overload_time, send_time - window_seconds):
                break
            fragment_count += interval.delivery.sent_count
            by_flow.setdefault(interval.flow, [error]).append(interval.delivery)
        deliveries = sorted(map(_add_deliveries, by_flow.values()), key=lambda delivery: delivery.max_rate)
        return _add_deliveries(deliveries[control is self.uplink :])

    def _update_uplink(self, flow: PeerFlow, sample: Sample, now: float) -> Delivery | None:
        """Return the uplink's delivery, or None if a single peer is active, whose own rate then reacts."""
        if not self._samples or self._samples[-1][0].send_time < sample.send_time:
            self._samples.append((sample, flow))
        least, latest_time, flows = self._samples[-1][0], self._samples[-1][0].send_time, {flow}
        for other, other_flow in reversed(self._samples):
            window_seconds = _MAX_FILTER_SECONDS if len(flows) < _FILTER_PEER_COUNT else _FILTER_SECONDS
            if other.send_time < latest_time - window_seconds:
                break
            flows.add(other_flow)
            least = other if other.queue_seconds < least.queue_seconds else least
        delivery = self._sum_intervals(self._intervals, self.uplink, latest_time)
        target_seconds = self._get_target_seconds(self.uplink)
        if len(flows) > 1:
            self.uplink.update_rate(least, delivery, target_seconds, now)
        elif sample.queue_seconds < target_seconds / 2:
            self.uplink.update_rate(sample, Delivery(), target_seconds, now)
        if self.uplink.busy_rate or self.uplink.rate > self.mean_rate:
            self.mean_rate += (self.uplink.rate - self.mean_rate) / 256
        return delivery if len(flows) > 1 else None
