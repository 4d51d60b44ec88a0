"""Sizes each group's task, so that its members train for a whole epoch and all groups attest at about the same time.

    size = task duration * declared speed of the group's pacing member * the group's correction

The duration is `task_seconds`, or follows the leaders' `TaskDeclaration`s under `max_task_seconds`. The correction
falls when the group is omitted or late. One block changes either by a few percent at most, and honest leaders undo a
false declaration. See journal/task-sizes.md.
"""

import math
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.planner import Plan
from loom_mesh.chain.records import BlockContent, TaskDeclaration
from loom_mesh.chain.state import ChainState, Era, TaskFeedback

# Of a group, the share that keeps up besides the threshold. A slower member loses the private state, so it cannot
# replace one that crashes or withholds its signature.
RESERVE_SHARE = 1 / 8
MAX_TASK_SIZE_RATIO = 8  # Between a task size that follows the members' speeds and the configured one.
MAX_DURATION_STEP = 1.05
MIN_MILLISECONDS = 20  # From there, a step survives the rounding.
MIN_PERCENT, LATE_PERCENT, OMITTED_PERCENT, ON_TIME_PERCENT = 50, -6, -2, 3  # The lowest correction, and its steps.

APPLY_SECONDS_PER_PARAMETER = 2 / 1.3e9  # Of a delta, on 8 cores. A task's sketch takes about as long.
MIN_TASK_APPLY_RATIO = 6  # Three times a node's fixed work per epoch.
EPOCH_ROOFLINE_RATIO = 2  # Uneven links, repairs and consensus take as long as the payload.
CEILING_RATIO, CEILING_LATENCY_SECONDS = 3, 10


def estimate_min_task_seconds(config: RunConfig) -> float:
    return MIN_TASK_APPLY_RATIO * APPLY_SECONDS_PER_PARAMETER * config.model.parameter_count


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


def limit_task_size(capacity: float, configured_count: float) -> int:
    """Return the sequence count of a task for nodes that compute `capacity` sequences in its time."""
    limited = min(max(capacity, configured_count / MAX_TASK_SIZE_RATIO), configured_count * MAX_TASK_SIZE_RATIO)
    return max(1, round(limited))


def count_pacing_members(threshold: int, member_count: int) -> int:
    """Return how many of a group's fastest members should finish each task in time."""
    return max(threshold + math.ceil(RESERVE_SHARE * member_count), member_count // 2 + 1)


def list_task_sizes(state: ChainState, era: Era, start_epochs: Sequence[int], config: RunConfig) -> tuple[int, ...]:
    """Return the sequence count by group. `start_epochs` are those of the groups' residuals.

    A node that has declared no speed is assumed to suit the configured size.
    """
    controls, feedback, seconds = state.controls, state.task_feedback, get_task_seconds(state)
    if not seconds:
        return (controls.sequence_count,) * era.group_count
    configured_count, registry = controls.sequence_count * seconds / controls.task_seconds, set(state.registry)
    percents = feedback.percents if feedback.era_start_epoch == era.start_epoch else {}

    def compute_capacity(node_id: int) -> float:
        speed = state.accounts[node_id].profile.tokens_per_second
        return speed * seconds / config.model.sequence_length if speed else configured_count

    # Hostile nodes can hold the deciding rank of a depleted group, but not the lower quartile of the registry.
    lower_quartile = sorted(map(compute_capacity, registry))[len(registry) // 4]

    def select_size(group: int) -> int:
        # A departure lets no slower member keep up before the next reset, so it changes no rank until then.
        members = [
            node_id
            for node_id in era.get_attesters(group)
            if node_id in registry or state.removal_epochs.get(node_id, 0) > start_epochs[group]
        ]
        fastest = sorted(map(compute_capacity, members), reverse=True)
        capacity = min(fastest[: count_pacing_members(era.threshold, len(members))], default=0)
        return limit_task_size(max(capacity, lower_quartile / 2) * percents.get(group, 100) / 100, configured_count)

    return tuple(map(select_size, range(era.group_count)))


def advance_task_feedback(state: ChainState, content: BlockContent, merged_groups: Collection[int]) -> TaskFeedback:
    """`state.assignments[0]` is that of the block. Only the leader of view 0 can declare, and only for its group."""
    assignment, feedback, era = state.assignments[0], state.task_feedback, state.assignments[-1].era
    if not (seconds := get_task_seconds(state)) or not merged_groups:
        return feedback
    milliseconds, steps = feedback.milliseconds, {}
    declaration = next((item for item in content.body if isinstance(item, TaskDeclaration)), None)
    if declaration and content.block.view == 0:
        if state.controls.max_task_seconds:
            seconds = min(
                max(declaration.milliseconds / 1000, seconds / MAX_DURATION_STEP), seconds * MAX_DURATION_STEP
            )
            milliseconds = max(MIN_MILLISECONDS, round(1000 * min(seconds, state.controls.max_task_seconds)))
        if (group := assignment.find_group(assignment.leader)) is not None:
            steps[group] = LATE_PERCENT if declaration.is_late else ON_TIME_PERCENT
    for group, start_epoch in enumerate(state.assignments[-1].residual_start_epochs):
        if group not in merged_groups and start_epoch <= assignment.epoch:  # A pending reset explains an omission.
            steps[group] = min(OMITTED_PERCENT, steps.get(group, 0))
    percents = dict(feedback.percents) if feedback.era_start_epoch == era.start_epoch else {}
    if assignment.era.start_epoch == era.start_epoch:
        percents |= {group: max(MIN_PERCENT, percents.get(group, 100) + step) for group, step in steps.items()}
    return TaskFeedback(milliseconds, era.start_epoch, {group: item for group, item in percents.items() if item < 100})
