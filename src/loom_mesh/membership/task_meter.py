"""Measures what this node declares as a leader: how long a task should last, and whether its group is too slow.

The time from a group's attestation to the block excludes the group's training, so a longer task does not lengthen it.
It includes the wait for a slower group, whose own leaders report that. See `chain.task_sizes`.
"""

import math
import statistics
from collections import deque
from typing import NamedTuple

from loom_mesh.chain.records import MAX_PACE_MILLISECONDS, TaskDeclaration
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.task_sizes import MIN_TASK_APPLY_RATIO
from loom_mesh.overlay.local_state import LocalState

SAMPLE_COUNT = 6
MIN_SAMPLE_COUNT = 3
MAX_OMITTED_SHARE = 1 / 8  # Of the groups, in a healthy epoch.
MAX_TASK_DURATION, MAX_LATENESS = 1.02, 1 / 3  # In planned task durations.


class _Sample(NamedTuple):
    """The last two fields are in planned task durations."""

    network_seconds: float  # Per epoch.
    task_duration: float  # Of the group, from its previous attestation or its base.
    lateness: float  # Of the group's attestation, against a task that starts when its base is final.


class TaskMeter:
    def __init__(self, pipeline_depth: int) -> None:
        self._depth = pipeline_depth
        self._attestation_times: dict[int, float] = {}
        self._finalization_times: dict[int, float] = {}  # Of consecutive healthy epochs.
        self._samples: deque[_Sample] = deque(maxlen=SAMPLE_COUNT)

    def record_attestation(self, epoch: int, time: float) -> None:
        """This node's group has attested its task."""
        self._attestation_times[epoch] = time

    def record_finalization(self, state: ChainState, time: float, has_failed_view: bool) -> None:
        epoch, times = state.epoch, self._finalization_times
        previous_time, attestation_time = (self._attestation_times.get(key, math.inf) for key in (epoch - 1, epoch))
        self._attestation_times = {key: item for key, item in self._attestation_times.items() if key >= epoch}
        if not state.recent:
            return
        assignment, commitments = state.recent[-1].assignment, state.recent[-1].commitments
        if has_failed_view or commitments.count(None) > MAX_OMITTED_SHARE * len(commitments) or epoch - 1 not in times:
            times.clear()
        times[epoch], base_time = time, times.pop(epoch - self._depth, None)
        if base_time is None or attestation_time > time or not (task_seconds := assignment.task_seconds):
            return
        overlap_count = max(1, self._depth - 1)  # A sketch leaves at most this many blocks before its own.
        start_time = max(attestation_time, times.get(epoch - overlap_count, base_time))
        self._samples.append(
            _Sample(
                network_seconds=(time - start_time) / overlap_count,
                task_duration=(attestation_time - max(previous_time, base_time)) / task_seconds,
                lateness=(attestation_time - base_time) / task_seconds - 1,
            )
        )

    def create_declarations(self, local: LocalState) -> tuple[TaskDeclaration, ...]:
        """A group is late if its tasks take longer than planned, and the pipeline no longer hides that."""
        if len(self._samples) < MIN_SAMPLE_COUNT or not local.state.controls.task_seconds:
            return ()
        network_seconds, task_duration, lateness = map(statistics.median, zip(*self._samples, strict=True))
        milliseconds = math.ceil(1000 * max(network_seconds, MIN_TASK_APPLY_RATIO * local.timing.apply_seconds))
        is_late = task_duration > MAX_TASK_DURATION and lateness > MAX_LATENESS
        return (TaskDeclaration(min(milliseconds, MAX_PACE_MILLISECONDS), is_late),)
