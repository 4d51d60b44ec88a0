"""The measured durations from which every timeout derives. Only the local clock is used."""

import math
import statistics
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from loom_mesh.chain.planner import Plan
from loom_mesh.network.backoff import Backoff

SAMPLE_COUNT = 7
MIN_SAMPLE_COUNT = 3
PROPAGATION_SECONDS = 0.1  # Assumed until it is measured.
MAX_PROPAGATION_SECONDS = 0.4
MIN_HOP_SECONDS = 0.02  # An event loop can be late by this much.
HOP_BYTES = 800  # A short message and the rest of a datagram ahead of it, besides a signer bitmap.
HOP_RANGE = 3  # A measured hop stays within this factor of the planned transmission time.
ROOFLINE_FACTOR = 2  # Until epochs are measured, they are assumed to take this multiple of the least possible time.
CEILING_FACTOR = 4
FLOOR_FACTOR = 1.4
MAX_FAILED_EPOCH_FACTOR = 1.2  # Above 1, so that the estimate still follows a mesh whose first views always fail.
MAX_ADOPTED_SECONDS = 1800  # False estimates could otherwise postpone the polls that correct them without bound.
MIN_EPOCH_SHARE = 0.65  # Of `min_epoch_seconds`: the fastest pace at which the next few epochs may be finalized.
MAX_RETRY_EPOCHS = 2
EPOCH_BACKOFF = Backoff()
MIN_SPREAD_PHASES = 1.5  # The delta's trees deepen with the mesh, as the certificates' tree does.
MIN_SPREAD_EPOCH_SHARE = 1 / 8  # Paths close during a long task, and the waits for slow groups differ with its length.


def count_phase_hops(node_count: int) -> float:
    """Return the hops from a vote up an aggregation tree, and from its certificate down the broadcast tree."""
    return max(2.0, math.log2(node_count) - 2)


class PhaseSeconds(NamedTuple):
    prepare: float  # From this node's complete delta to the prepare certificate.
    commit: float  # From there to the commit certificate.


@dataclass(frozen=True)
class Timing:
    epoch_seconds: float  # The usual interval between two finalizations.
    task_seconds: float  # A training task on this machine.
    hop_seconds: float  # A short message on a loaded link, from its sender's queue to its receiver.
    uplink_bytes_per_second: float
    spread_seconds: float = 0.0  # How much later than this node a quorum may hold and apply the same delta.
    min_epoch_seconds: float = 0.0  # An estimate that neither this machine, nor one peer, nor an outage can inflate.
    is_measured: bool = False  # The epoch durations rest on this node's own samples.
    apply_seconds: float = 0.0  # The usual time for a delta on this machine.
    taskless_epoch_seconds: float = 0.0  # `min_epoch_seconds` without its lower bound, this machine's task.

    def estimate_transfer_seconds(self, byte_count: int) -> float:
        return self.hop_seconds + byte_count / self.uplink_bytes_per_second

    def estimate_phase_seconds(self, node_count: int) -> float:
        """Return the time from simultaneous votes of `node_count` nodes until they hold the certificate."""
        return self.hop_seconds * count_phase_hops(node_count)

    def estimate_overdue_seconds(self, node_count: int) -> float:
        """Return the time after which the certificate of simultaneous votes is overdue."""
        return self.estimate_phase_seconds(node_count) + 2 * self.hop_seconds

    def compute_backoff_seconds(self, first_seconds: float, attempt: int) -> float:
        """Retries slow down to less than one per epoch, so a pause costs fewer bytes than the epochs that it lasts."""
        max_seconds = max(first_seconds, MAX_RETRY_EPOCHS * self.epoch_seconds)
        return EPOCH_BACKOFF.compute_delay(first_seconds, attempt, max_seconds)


class TimingEstimator:
    """Medians of recent samples. In a degraded mesh the samples consist of timeouts, so each has a ceiling."""

    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._hop_samples: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._spread_samples: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._epoch_samples: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._apply_samples: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._peer_epoch_seconds: Sequence[float] = (0.0,)
        self._task_seconds, self._node_count = 0.0, plan.node_count
        self._transmission_seconds = (HOP_BYTES + plan.node_count / 8) / plan.uplink_bytes_per_second

    def record_phase(self, seconds: PhaseSeconds, node_count: int) -> None:
        self._node_count = node_count
        ceiling = HOP_RANGE * self._transmission_seconds + MAX_PROPAGATION_SECONDS
        self._hop_samples.append(min(seconds.commit / count_phase_hops(node_count), ceiling))
        self._spread_samples.append(seconds.prepare - seconds.commit)

    def record_epoch(self, seconds: float, has_failed_view: bool = False) -> None:
        """An epoch with a failed view consists of timeouts, which would otherwise lengthen the next ones."""
        if has_failed_view and len(self._epoch_samples) >= MIN_SAMPLE_COUNT:
            seconds = min(seconds, MAX_FAILED_EPOCH_FACTOR * self.estimate_timing().epoch_seconds)
        self._epoch_samples.append(seconds)

    def record_task(self, seconds: float) -> None:
        self._task_seconds = seconds

    def record_apply(self, seconds: float) -> None:
        self._apply_samples.append(seconds)

    def record_peer_estimates(self, epoch_seconds: Sequence[float]) -> None:
        """They stand in for this node's own samples after a start."""
        self._peer_epoch_seconds = [min(seconds, MAX_ADOPTED_SECONDS) for seconds in epoch_seconds]

    def estimate_timing(self) -> Timing:
        hop_seconds = self._estimate_hop_seconds()
        samples, network_seconds = sorted(self._epoch_samples), self._estimate_network_seconds(hop_seconds)
        peer_seconds = statistics.median_low(self._peer_epoch_seconds)
        work_seconds = self._task_seconds or min(self._peer_epoch_seconds)
        ceiling = CEILING_FACTOR * (network_seconds + work_seconds)
        if len(samples) < MIN_SAMPLE_COUNT:
            prior_seconds = max(ROOFLINE_FACTOR * network_seconds, work_seconds, min(self._peer_epoch_seconds))
            epoch_seconds = max(prior_seconds, min([*samples, ceiling]) if samples else 0)
            # Peers report their usual epoch, which this node's own download has just lengthened.
            min_seconds = max(network_seconds, peer_seconds / 2)
        else:
            # Pipelined epochs alternate between short and long. The longest sample may be a pause.
            epoch_seconds = max(network_seconds, min(statistics.fmean(samples[:-1]), ceiling))
            min_seconds = statistics.fmean(samples[:-2])
        if len(self._spread_samples) < MIN_SAMPLE_COUNT:
            spread_seconds = ROOFLINE_FACTOR * self._plan.roofline_epoch_seconds
        else:
            spread_seconds = max(
                self._plan.roofline_epoch_seconds / 2,
                MIN_SPREAD_PHASES * count_phase_hops(self._node_count) * hop_seconds,
                min(sorted(self._spread_samples)[2 * (len(self._spread_samples) - 1) // 3], epoch_seconds),
            )
        spread_seconds = max(spread_seconds, MIN_SPREAD_EPOCH_SHARE * min(epoch_seconds, work_seconds))
        # After a few empty blocks, the evidence for a base would otherwise expire before the running task has ended.
        task_seconds = min(self._task_seconds, peer_seconds)
        # A measured hop includes the wait for voters with a slower pace, so it must not raise this node's pace.
        min_hop_seconds = min(hop_seconds, self._transmission_seconds + PROPAGATION_SECONDS)
        floor_seconds = FLOOR_FACTOR * self._estimate_network_seconds(min_hop_seconds)
        taskless_seconds = max(min(min_seconds, epoch_seconds), floor_seconds)
        min_seconds = max(taskless_seconds, task_seconds)
        if len(samples) < MIN_SAMPLE_COUNT and peer_seconds:
            min_seconds = min(min_seconds, peer_seconds)  # The assumed latency can exceed the real one.
        return Timing(
            epoch_seconds=max(epoch_seconds, task_seconds),
            task_seconds=self._task_seconds,
            hop_seconds=hop_seconds,
            uplink_bytes_per_second=self._plan.uplink_bytes_per_second,
            spread_seconds=spread_seconds + statistics.median(self._apply_samples or [0]),
            min_epoch_seconds=min_seconds,
            is_measured=len(samples) >= MIN_SAMPLE_COUNT,
            apply_seconds=statistics.median(self._apply_samples or [0]),
            taskless_epoch_seconds=taskless_seconds,
        )

    def _estimate_hop_seconds(self) -> float:
        if len(self._hop_samples) < MIN_SAMPLE_COUNT:
            # A node that follows a faster mesh would otherwise poll and retry too rarely ever to reach its tip.
            hop_count = ROOFLINE_FACTOR * 2 * count_phase_hops(self._node_count)
            peer_hop_seconds = statistics.median_high(self._peer_epoch_seconds) / hop_count or PROPAGATION_SECONDS
            return self._transmission_seconds + min(PROPAGATION_SECONDS, max(MIN_HOP_SECONDS, peer_hop_seconds))
        return max(
            sorted(self._hop_samples)[len(self._hop_samples) // 3],
            self._transmission_seconds / HOP_RANGE + MIN_HOP_SECONDS,
        )

    def _estimate_network_seconds(self, hop_seconds: float) -> float:
        """Return the least duration of an epoch without tasks."""
        consensus_seconds = 2 * count_phase_hops(self._node_count) * hop_seconds
        return max(
            self._plan.roofline_epoch_seconds,
            self._plan.min_epoch_seconds,
            consensus_seconds + min(self._apply_samples, default=0),
        )
