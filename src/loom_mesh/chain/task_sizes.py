"""Sizes each group's task, so that its members train for a whole epoch and all groups attest at about the same time.

    size = task duration * declared speed of the group's pacing member * the group's correction

The duration is `task_seconds`, or follows the leaders' `TaskDeclaration`s under `max_task_seconds`. One block
changes it by a few percent at most, so honest leaders undo a false declaration. The correction falls when the group is
omitted or attests its own `Lateness`, and recovers slowly. See journal/task-sizes.md.
"""

import itertools
import math
import statistics
from collections.abc import Collection, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.epoch_records import Assignment, Era
from loom_mesh.chain.node_ids import create_id_array
from loom_mesh.chain.planner import Plan
from loom_mesh.chain.records import BlockContent, Certificate, Kind, Lateness, TaskDeclaration, Topic
from loom_mesh.chain.signing import Verifier
from loom_mesh.chain.state import ChainState, TaskFeedback
from loom_mesh.chain.thresholds import MAX_ATTESTER_COUNT

# Of a group, the share that keeps up besides the threshold. A slower member loses the private state, so it cannot
# replace one that crashes or withholds its signature.
RESERVE_SHARE = 1 / 8
SLOW_SPEED_SHARE = 0.95  # Of the pacing member's speed. Equal machines measure slightly different ones.
MAX_TASK_SIZE_RATIO = 8  # Of the largest task to the median or configured one, and of the configured to the median.
MAX_TASK_SIZE = 2**20  # As for a steered `sequence_count`.
MAX_DURATION_STEP = 1.05
MIN_MILLISECONDS = 20  # From there, a step survives the rounding.
MIN_PERCENT, LATE_PERCENT, OMITTED_PERCENT = 50, -8, -4  # The lowest correction, and its steps.
RECOVERY_EPOCHS = 5  # Per percent. A group that has lost members stays slow, and each new lateness delays the mesh.
LATENESS_SAMPLE_COUNT = 3

APPLY_SECONDS_PER_PARAMETER = 2 / 1.3e9  # Of a delta, on 8 cores. A task's sketch takes about as long.
MIN_TASK_APPLY_RATIO = 6  # Three times a node's fixed work per epoch.
EPOCH_ROOFLINE_RATIO = 2  # Uneven links, repairs and consensus take as long as the payload.
CEILING_RATIO, CEILING_LATENCY_SECONDS = 3, 10


def estimate_min_task_seconds(config: RunConfig) -> float:
    apply_seconds = APPLY_SECONDS_PER_PARAMETER * config.model.parameter_count
    return max(MIN_TASK_APPLY_RATIO * apply_seconds, config.mesh.min_task_seconds or 0)


def follow_epoch_duration(config: RunConfig, plan: Plan) -> RunConfig:
    """Return `config` with a first guess of the task duration and its ceiling, unless it sets `mesh.task_seconds`."""
    if (mesh := config.mesh).task_seconds:
        return config
    min_seconds = estimate_min_task_seconds(config)
    seconds = max(EPOCH_ROOFLINE_RATIO * plan.roofline_epoch_seconds, plan.min_epoch_seconds, min_seconds)
    seconds = max(MIN_MILLISECONDS, round(1000 * seconds)) / 1000
    max_seconds = mesh.max_task_seconds or min(CEILING_RATIO * seconds + CEILING_LATENCY_SECONDS, 86_400)
    return replace(config, mesh=replace(mesh, task_seconds=min(seconds, max_seconds), max_task_seconds=max_seconds))


def get_task_seconds(state: ChainState) -> float:
    """Return the planned duration of the next assigned tasks, or 0 if their size is fixed."""
    controls, milliseconds = state.controls, state.task_feedback.milliseconds
    return milliseconds / 1000 if controls.max_task_seconds and milliseconds else controls.task_seconds


def limit_task_sizes(capacities: Sequence[float], configured_count: float, is_duration_fixed: bool) -> tuple[int, ...]:
    """Return the sequence counts of the tasks for groups that compute `capacities` sequences in their time.

    A declared speed includes a task's fixed work, so the sizes would fall to 1 if that exceeds an automatic duration.
    All tasks then grow by the same factor, and so still end together.
    """
    median = statistics.median_low(capacities)
    scale = 1 if is_duration_fixed else max(1, configured_count / MAX_TASK_SIZE_RATIO / median)
    max_count = min(MAX_TASK_SIZE, MAX_TASK_SIZE_RATIO * max(configured_count, median))
    return tuple(max(1, round(min(capacity * scale, max_count))) for capacity in capacities)


def count_pacing_members(threshold: int, member_count: int) -> int:
    """Return how many of a group's fastest members should finish each task in time."""
    return max(threshold + math.ceil(RESERVE_SHARE * member_count), member_count // 2 + 1)


def list_slow_members(state: ChainState, era: Era) -> list[int]:
    """Return the indices in `era.links` of the members that have declared a lower speed than their group's pace."""
    is_slow: list[bool] = []
    for members in era.groups:
        speeds = [state.accounts[node_id].profile.tokens_per_second or math.inf for node_id in members]
        fastest = sorted(speeds[:MAX_ATTESTER_COUNT], reverse=True)
        pace = min(fastest[: count_pacing_members(era.threshold, len(fastest))], default=math.inf)
        is_slow += (speed < SLOW_SPEED_SHARE * pace < math.inf for speed in speeds)
    return list(itertools.compress(itertools.count(), is_slow))


class _Speeds:
    """The declared speeds of one state, in tokens per second. A node without one suits the configured size."""

    def __init__(self, state: ChainState, config: RunConfig) -> None:
        controls, declared = state.controls, state.profiles.tokens_per_second
        registry = create_id_array(state.registry)
        configured = controls.sequence_count * config.model.sequence_length / controls.task_seconds
        self._speeds = np.where(declared > 0, declared, configured)
        # Hostile nodes can hold the deciding rank of a depleted group, but not the lower quartile of the registry.
        self._min_pace = float(np.sort(self._speeds[registry])[len(registry) // 4]) / 2
        self._removal_epochs = np.zeros(len(declared))
        self._removal_epochs[list(state.removal_epochs)] = list(state.removal_epochs.values())
        self._removal_epochs[registry] = math.inf

    def find_pace(self, era: Era, group: int, start_epoch: int) -> float:
        """A departure lets no slower member keep up before the next reset, so it changes no rank until then."""
        members = create_id_array(era.get_attesters(group))
        speeds = np.sort(self._speeds[members[self._removal_epochs[members] > start_epoch]])
        slower_count = max(0, len(speeds) - count_pacing_members(era.threshold, len(speeds)))
        return max(float(speeds[slower_count]), self._min_pace) if len(speeds) else self._min_pace


def list_task_sizes(state: ChainState, era: Era, start_epochs: Sequence[int], config: RunConfig) -> tuple[int, ...]:
    """Return the sequence count by group. `start_epochs` are those of the groups' residuals."""
    controls, seconds = state.controls, get_task_seconds(state)
    if not seconds:
        return (controls.sequence_count,) * era.group_count
    configured_count, speeds = controls.sequence_count * seconds / controls.task_seconds, _Speeds(state, config)
    percents = _get_era_feedback(state, era).percents

    def compute_capacity(group: int) -> float:
        pace, share = speeds.find_pace(era, group, start_epochs[group]), percents.get(group, 100) / 100
        return pace * seconds / config.model.sequence_length * share

    capacities = list(map(compute_capacity, range(era.group_count)))
    return limit_task_sizes(capacities, configured_count, is_duration_fixed=not controls.max_task_seconds)


def rebase_corrections(
    state: ChainState, previous: Assignment, start_epochs: Sequence[int], config: RunConfig
) -> TaskFeedback:
    """A reset ranks a group's members anew. If that lowers its pace, the correction has already had that effect."""
    era, feedback, old_epochs = previous.era, state.task_feedback, previous.residual_start_epochs
    groups = [group for group in _get_era_feedback(state, era).percents if start_epochs[group] > old_epochs[group]]
    if not (groups and get_task_seconds(state)):
        return feedback
    speeds = _Speeds(state, config)

    def compute_step(group: int) -> int:
        old_pace, pace = (speeds.find_pace(era, group, epochs[group]) for epochs in (old_epochs, start_epochs))
        return max(0, int(feedback.percents[group] * (old_pace / pace - 1)))

    return _correct_percents(feedback, {group: compute_step(group) for group in groups})


def _get_era_feedback(state: ChainState, era: Era) -> TaskFeedback:
    """A new era has no corrections."""
    feedback = state.task_feedback
    return (
        feedback
        if feedback.era_start_epoch == era.start_epoch
        else TaskFeedback(feedback.milliseconds, era.start_epoch)
    )


def _correct_percents(feedback: TaskFeedback, steps: Mapping[int, int]) -> TaskFeedback:
    percents = feedback.percents | {group: feedback.percents.get(group, 100) + step for group, step in steps.items()}
    return replace(feedback, percents={group: max(MIN_PERCENT, item) for group, item in percents.items() if item < 100})


def get_lateness_topic(assignment: Assignment, group: int) -> Topic:
    return Topic(Kind.LATENESS, assignment.epoch, 0, group)


def is_lateness_due(state: ChainState, assignment: Assignment, group: int) -> bool:
    """Return whether the group's tasks up to that of `assignment` have had the size that its last lateness gave.

    A later reset ends the group's backlog, and may give it another pace.
    """
    latest = state.assignments[-1]
    era = latest.era
    return (
        assignment.task_seconds > 0
        and assignment.era.start_epoch == era.start_epoch
        and assignment.epoch >= latest.residual_start_epochs[group]
        and assignment.epoch >= _get_era_feedback(state, era).lateness_epochs.get(group, 0)
    )


def apply_lateness(verifier: Verifier, state: ChainState, lateness: Lateness) -> TaskFeedback | None:
    """Return None if `lateness` is invalid or outdated."""
    assignment, group = state.find_assignment(lateness.epoch), lateness.group
    if not (assignment and group < assignment.era.group_count and is_lateness_due(state, assignment, group)):
        return None
    certificate = Certificate(get_lateness_topic(assignment, group), assignment.task_id, lateness.aggregate)
    if not verifier.verify_certificate(certificate, assignment.era.get_attesters(group), assignment.era.threshold):
        return None
    feedback = _correct_percents(_get_era_feedback(state, assignment.era), {group: LATE_PERCENT})
    due_epoch = state.assignments[-1].epoch + LATENESS_SAMPLE_COUNT // 2 + 1  # Most samples then have the new size.
    return replace(feedback, lateness_epochs=feedback.lateness_epochs | {group: due_epoch})


def advance_task_feedback(state: ChainState, content: BlockContent, merged_groups: Collection[int]) -> TaskFeedback:
    """`state.assignments[0]` is that of the block. Only the leader of view 0 can declare a duration."""
    if not (seconds := get_task_seconds(state)) or not merged_groups:
        return state.task_feedback
    assignment, latest, max_seconds = state.assignments[0], state.assignments[-1], state.controls.max_task_seconds
    feedback = _get_era_feedback(state, latest.era)
    declaration = next((item for item in content.body if isinstance(item, TaskDeclaration)), None)
    if declaration and content.block.view == 0 and max_seconds:
        declared_seconds = max(declaration.milliseconds / 1000, seconds / MAX_DURATION_STEP)
        seconds = min(declared_seconds, seconds * MAX_DURATION_STEP, max_seconds)
        feedback = replace(feedback, milliseconds=max(MIN_MILLISECONDS, round(1000 * seconds)))
    steps = dict.fromkeys(feedback.percents, int(assignment.epoch % RECOVERY_EPOCHS == 0))
    for group, start_epoch in enumerate(latest.residual_start_epochs):
        if group not in merged_groups and start_epoch <= assignment.epoch:  # A pending reset explains an omission.
            steps[group] = OMITTED_PERCENT
    return _correct_percents(feedback, steps)
