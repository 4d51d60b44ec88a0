"""Timers, and the one measured quantity from which every timeout derives. Only the local monotonic clock is used."""

import math
import statistics
from collections import deque
from collections.abc import Callable

from loom_mesh.chain.planner import Plan
from loom_mesh.network.interface import Clock
from loom_mesh.overlay.timers import Timers as Timers

EPOCHS_PER_LATENCY = 2
SAMPLE_COUNT = 7
MIN_SAMPLE_COUNT = 3
MIN_LATENCY_SECONDS = 0.5
MAX_ADOPTED_SECONDS = 3600  # False estimates could otherwise postpone the polls that correct them without bound.
MAX_PROPAGATION_SECONDS = 3  # Summed over all hops of an epoch; the plan counts only transmission time.
MIN_TRANSFER_CEILING_SECONDS = 32  # On fast links, it leaves room for propagation and for busy event loops.
HEALTHY_CEILING_SHARE = 0.6  # Without faults, the latency is at most about this share of the ceiling on its samples.
LONG_EPOCH_SECONDS = 60  # The planned churn removes 0.5% of the nodes in such an epoch.
MAX_ESTIMATE_RATIO = 1.5  # Between the estimates of two nodes.
SUBMISSION_DELAY = 0.15  # Share of the epoch latency.
MAX_SUBMISSION_DELAY = 0.6  # Share of the transfer latency.
MAX_PROPOSAL_LATENCY = 8  # In transfer latencies. It leaves room for the slower nodes to apply a delta.
HOPS_PER_LATENCY = 64  # With up to 64 nodes.
HOPS_PER_DOUBLING = 6
INCOMPLETE_GROWTH = 1.2
MAX_RETRIES_PER_WINDOW = 8
MAX_GROWTH_EXPONENT = 8


def compute_deadline_factor(degraded_epoch_count: int) -> float:
    """Incomplete blocks give no latency sample, so deadlines grow while they last."""
    return INCOMPLETE_GROWTH ** min(degraded_epoch_count, MAX_GROWTH_EXPONENT)


def compute_backoff_seconds(plan: Plan, stalled_seconds: float) -> float:
    """Return the shortest interval between retries. With short epochs, they would outrun the allowance of a pause."""
    return min(stalled_seconds / 2, plan.nominal_epoch_seconds / MAX_RETRIES_PER_WINDOW)


class LatencyEstimator:
    """Estimates the duration of two epochs. At pipeline depth 2, that is the time from a base to its result."""

    def __init__(self, plan: Plan) -> None:
        self._hop_count = HOPS_PER_LATENCY + HOPS_PER_DOUBLING * max(0, math.log2(plan.node_count / 64))
        # With one group no slice travels in a healthy epoch, but timeouts must still allow for one.
        transfer_bytes = plan.exchange.delta_bytes // plan.group_count
        self._min_seconds = max(MIN_LATENCY_SECONDS, 2 * transfer_bytes / plan.uplink_bytes_per_second)
        self._samples: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self.expected_seconds = 2.4 * plan.roofline_epoch_seconds * self._hop_count / HOPS_PER_LATENCY
        self._adopted_seconds = self.task_seconds = 0.0
        self._planned_seconds, self._max_seconds = self.latency_seconds, math.inf

    @property
    def latency_seconds(self) -> float:
        """The estimate from which timeouts derive."""
        return max(self._min_seconds, self.expected_seconds)

    @property
    def epoch_seconds(self) -> float:
        return self.latency_seconds / EPOCHS_PER_LATENCY

    @property
    def hop_seconds(self) -> float:
        """About the time that a short message needs to cross a busy link."""
        return self.latency_seconds / self._hop_count

    @property
    def transfer_latency_seconds(self) -> float:
        """The latency without the time of long tasks, which do not slow a transfer down."""
        return min(self.latency_seconds, max(2 * self._planned_seconds, MIN_TRANSFER_CEILING_SECONDS))

    @property
    def transfer_hop_seconds(self) -> float:
        return self.transfer_latency_seconds / self._hop_count

    @property
    def proposal_latency_seconds(self) -> float:
        """The latency from which view timeouts derive. Once the delta exists, its epoch waits for no task."""
        return min(self.latency_seconds, MAX_PROPOSAL_LATENCY * self.transfer_latency_seconds)

    @property
    def proposal_hop_seconds(self) -> float:
        return self.proposal_latency_seconds / self._hop_count

    @property
    def vote_latency_seconds(self) -> float:
        """For votes that wait for no transfer. Near a bare quorum, their own retries inflate the samples."""
        return min(self.expected_seconds, HEALTHY_CEILING_SHARE * self._max_seconds)

    @property
    def is_compute_bound(self) -> bool:
        return self.latency_seconds > self.transfer_latency_seconds

    @property
    def has_long_epochs(self) -> bool:
        """Membership changes must then take few epochs. Nodes need not agree on it."""
        return self.epoch_seconds > LONG_EPOCH_SECONDS

    @property
    def peers_have_long_epochs(self) -> bool:
        """Return whether `has_long_epochs` also holds at nodes whose estimate is somewhat lower."""
        return self.epoch_seconds > MAX_ESTIMATE_RATIO * LONG_EPOCH_SECONDS

    @property
    def submission_seconds(self) -> float:
        """From a finalization until its heartbeats have arrived, and any new body, which shows what needs no repeat."""
        return min(SUBMISSION_DELAY * self.latency_seconds, MAX_SUBMISSION_DELAY * self.transfer_latency_seconds)

    def record_training(self, seconds: float, is_chain_incomplete: bool = False) -> None:
        """Without recent samples, this node's own training time bounds the estimate from below."""
        # In a degraded mesh, samples consist of timeouts. Without a ceiling, those would lengthen each other.
        self.task_seconds = seconds
        self._max_seconds = 1.5 * self._planned_seconds + 4 * seconds + MAX_PROPAGATION_SECONDS
        if len(self._samples) < MIN_SAMPLE_COUNT or is_chain_incomplete:
            self.expected_seconds = max(self.expected_seconds, 2.5 * seconds)

    def adopt_estimate(self, lowest_seconds: float, highest_seconds: float) -> None:
        """A node that starts in a mesh with long tasks would otherwise retry many times in each of its first epochs."""
        if len(self._samples) < MIN_SAMPLE_COUNT:
            if (seconds := min(lowest_seconds, MAX_ADOPTED_SECONDS)) > self.expected_seconds:
                self.expected_seconds = self._adopted_seconds = seconds
            elif self.expected_seconds == self._adopted_seconds > 2 * highest_seconds:  # Later peers all contradict it.
                self.expected_seconds = self._adopted_seconds = max(highest_seconds, self._planned_seconds)

    def record_latency(self, seconds: float) -> None:
        # The epochs in flight during a pause measure the pause, so one sample can at most triple the estimate.
        self._samples.append(min(seconds, 3 * self.latency_seconds, self._max_seconds))
        floor = self.expected_seconds if len(self._samples) < MIN_SAMPLE_COUNT else 0
        self.expected_seconds = max(floor, statistics.median_low(self._samples))


class RoundTripEstimator:
    """Tracks the round trips of polls. A transfer that is repeated sooner than one of them arrives several times."""

    def __init__(self, plan: Plan, clock: Clock, get_jitter_seconds: Callable[[], float]) -> None:
        self._get_jitter_seconds = get_jitter_seconds
        self._clock, self._max_seconds = clock, plan.nominal_epoch_seconds / 2
        self._samples: deque[tuple[float, float]] = deque(maxlen=SAMPLE_COUNT)  # Expiry time and seconds.

    def record_round_trip(self, seconds: float) -> None:
        self._samples.append((self._clock.time() + self._max_seconds, seconds))

    def get_min_timeout(self) -> float:
        """Nodes poll only while finalization is overdue, so this is usually zero."""
        samples = [seconds for expiry_time, seconds in self._samples if expiry_time > self._clock.time()]
        seconds = statistics.median_low(samples) if len(samples) >= MIN_SAMPLE_COUNT else 0
        return min(2 * max(seconds, self._get_jitter_seconds()), self._max_seconds)
