"""Measures how long a task should last, and whether this node's group is too slow. See `chain.task_sizes`.

The time from a group's attestation to the block excludes the group's training, so a longer task does not lengthen it.
But it includes the wait for a slower group, and so sustains any duration. The declaration is therefore a little lower
beyond what the vote phases and the transfers explain, which shortens the tasks until the network limits the epoch.
"""

import math
import statistics
from collections import deque
from collections.abc import Sequence

import numpy as np

from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.records import MAX_PACE_MILLISECONDS, TaskDeclaration
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.task_sizes import LATENESS_SAMPLE_COUNT, MIN_TASK_APPLY_RATIO
from loom_mesh.overlay.local_state import LocalState

SAMPLE_COUNT = 6
MIN_SAMPLE_COUNT = 3
# The more groups there are, the less a longer task gains. So these fall with each doubling beyond the first count.
FEW_GROUP_COUNT, MANY_GROUP_COUNT = 8, 64
NEEDED_TIME_MARGINS = 1.15, 0.0  # The slowest of many groups lengthens any epoch that the mean task fills.
MEASURED_SHARES = 0.97, 0.85
SAMPLE_QUANTILES = 0.8, 0.5
MAX_NEEDED_TIME_FACTORS = 1.5, 1.0  # Beyond them, a late group or congestion is the likelier cause.
MIN_MEASURED_SHARE = 0.8  # Bounds the idle time there, in case the links are much slower than planned.
MAX_OMITTED_SHARE = 1 / 8  # Of the groups, in a healthy epoch.
# In planned task durations: the group's time per task, and that from the base to the attestation.
MAX_TASK_DURATION, MAX_ATTESTATION_DELAY = 1.02, 1.25
ATTESTATION_HOPS = 4  # From the last vote until the members hold the attestation.


def _estimate_needed_seconds(local: LocalState) -> float:
    """Return the duration of an epoch that waits for no group. An exchange and its vote phases take about two."""
    vote_seconds = 2 * local.timing.estimate_phase_seconds(len(local.state.registry))
    seconds = 2 * (vote_seconds + local.plan.roofline_epoch_seconds) / min(2, max(1, local.config.pipeline_depth - 1))
    return max(seconds, local.plan.min_epoch_seconds)


def _select_duration(local: LocalState, samples: Sequence[float]) -> float:
    doublings = math.log2(local.state.assignments[-1].era.group_count)
    margin, share, quantile, max_factor = (
        float(np.interp(doublings, np.log2([FEW_GROUP_COUNT, MANY_GROUP_COUNT]), pair))
        for pair in (NEEDED_TIME_MARGINS, MEASURED_SHARES, SAMPLE_QUANTILES, MAX_NEEDED_TIME_FACTORS)
    )
    measured_seconds, needed_seconds = float(np.quantile(samples, quantile)), _estimate_needed_seconds(local)
    return min(
        measured_seconds,
        max(margin * needed_seconds, share * min(measured_seconds, statistics.fmean(samples))),
        max(max_factor * needed_seconds, MIN_MEASURED_SHARE * statistics.median(samples)),
    )


class TaskMeter:
    def __init__(self, pipeline_depth: int) -> None:
        self._depth = pipeline_depth
        self._attestation_times: dict[int, float] = {}
        self._finalization_times: dict[int, float] = {}
        self._healthy_count = 0  # Of the latest consecutive blocks.
        self._network_seconds: deque[float] = deque(maxlen=SAMPLE_COUNT)  # Per epoch.
        self._task_durations: deque[float] = deque(maxlen=LATENESS_SAMPLE_COUNT)

    def record_attestation(self, assignment: Assignment, time: float, hop_seconds: float) -> bool:
        """Return whether this node's group takes longer than planned, by more than the pipeline hides."""
        self._attestation_times[assignment.epoch] = time
        base_time, task_seconds = self._finalization_times.get(assignment.base_epoch), assignment.task_seconds
        # The first tasks of a run or an era also wait for new paths and for the evidence of their bases.
        if base_time is None or not task_seconds or min(assignment.residual_start_epochs) > assignment.base_epoch:
            self._task_durations.clear()
            return False
        if assignment.epoch - 1 not in self._attestation_times:  # The earlier samples may precede a reset.
            self._task_durations.clear()
        base_time += ATTESTATION_HOPS * hop_seconds
        start_time = max(base_time, self._attestation_times.get(assignment.epoch - 1, base_time))
        self._task_durations.append((time - start_time) / task_seconds)
        return (
            len(self._task_durations) == LATENESS_SAMPLE_COUNT
            and statistics.median(self._task_durations) > MAX_TASK_DURATION
            and time - base_time > MAX_ATTESTATION_DELAY * task_seconds
        )

    def record_finalization(self, state: ChainState, time: float, has_failed_view: bool) -> None:
        epoch, times = state.epoch, self._finalization_times
        commitments = state.recent[-1].commitments if state.recent else (None,)
        is_healthy = not has_failed_view and commitments.count(None) <= MAX_OMITTED_SHARE * len(commitments)
        self._healthy_count = self._healthy_count + 1 if is_healthy and epoch - 1 in times else 0
        if self._healthy_count >= self._depth and epoch in self._attestation_times:
            overlap_count = max(1, self._depth - 1)  # A sketch leaves about this many blocks before its own.
            start_time = max(self._attestation_times[epoch], times[epoch - overlap_count])
            self._network_seconds.append((time - start_time) / overlap_count)
        self._attestation_times = {key: item for key, item in self._attestation_times.items() if key >= epoch}
        self._finalization_times = {key: item for key, item in times.items() if key > epoch - self._depth}
        self._finalization_times[epoch] = time

    def create_declarations(self, local: LocalState) -> tuple[TaskDeclaration, ...]:
        if len(self._network_seconds) < MIN_SAMPLE_COUNT or not local.state.controls.max_task_seconds:
            return ()
        seconds = _select_duration(local, self._network_seconds)
        seconds = max(seconds, MIN_TASK_APPLY_RATIO * local.timing.apply_seconds, local.config.min_task_seconds or 0)
        return (TaskDeclaration(min(math.ceil(1000 * seconds), MAX_PACE_MILLISECONDS)),)
