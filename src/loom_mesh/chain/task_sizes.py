"""Sizes each group's task for its members' declared speeds, so that all groups attest at about the same time.

See journal/task-sizes.md.
"""

import math

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.state import ChainState, Era

FINISHER_FACTOR = 1.15  # Members that finish in time, over the threshold. Some of them are hostile or have crashed.
MAX_TASK_SIZE_RATIO = 8  # Between a task size that follows the members' speeds and the configured one.


def limit_task_size(capacity: float, configured_count: int) -> int:
    """Return the sequence count of a task for nodes that compute `capacity` sequences in its time."""
    return round(min(max(1, capacity, configured_count / MAX_TASK_SIZE_RATIO), configured_count * MAX_TASK_SIZE_RATIO))


def list_task_sizes(state: ChainState, era: Era, config: RunConfig) -> tuple[int, ...]:
    """Return the sequence count by group. A node that has declared no speed is assumed to suit the configured size."""
    controls = state.controls
    if not controls.task_seconds:
        return (controls.sequence_count,) * era.group_count

    def compute_capacity(node_id: int) -> float:
        speed = state.accounts[node_id].profile.tokens_per_second
        return speed * controls.task_seconds / config.model.sequence_length if speed else controls.sequence_count

    capacities = {node_id: compute_capacity(node_id) for node_id in state.registry}
    # Hostile nodes can hold the deciding rank of a depleted group, but not the lower quartile of the registry.
    lower_quartile = sorted(capacities.values())[len(capacities) // 4]
    finisher_count = math.ceil(FINISHER_FACTOR * era.threshold)

    def select_size(group: int) -> int:
        fastest = sorted(filter(None, map(capacities.get, era.get_attesters(group))), reverse=True)
        capacity = min(fastest[: max(finisher_count, len(fastest) // 2 + 1)], default=0)
        return limit_task_size(max(capacity, lower_quartile / 2), controls.sequence_count)

    return tuple(map(select_size, range(era.group_count)))
