"""Chooses the payload and the task of a new run for the least time to a loss. See journal/time-to-loss.md.

The choice is stored in the genesis, so the estimates need not be equal on all machines.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.planner import SECONDS_PER_DAY, Plan, PlanError, create_epoch_settings, create_plan
from loom_mesh.chain.task_sizes import follow_epoch_duration
from loom_mesh.cli.forecast import Forecast, estimate_run
from loom_mesh.cli.resources import estimate_memory_needs

PAYLOAD_STEP, DURATION_STEP = 2 ** (1 / 3), 2**0.125
MAX_PAYLOAD_STEP_COUNT, MAX_DURATION_STEP_COUNT = 12, 32
MAX_SLOWDOWN = 1.03  # The noise of the learner's measurements.
MAX_HOST_MEMORY_BYTES = 13e9  # What a machine with 16 GB can spare.

TaskSizer = Callable[[RunConfig, Plan], RunConfig]


class Candidate(NamedTuple):
    config: RunConfig
    plan: Plan
    forecast: Forecast


def size_following_task(config: RunConfig, plan: Plan, tokens_per_second: float) -> RunConfig:
    """Return `config` with a task that follows the epoch, and a first size for nodes of `tokens_per_second`."""
    config = follow_epoch_duration(config, plan)
    token_count = tokens_per_second * (config.mesh.task_seconds or 0)
    sequence_count = max(1, int(token_count / config.model.sequence_length))
    return replace(config, training=replace(config.training, sequence_count=sequence_count))


def _list_payloads(config: RunConfig, node_count: int) -> Iterator[tuple[RunConfig, Plan]]:
    """Yield the default, then the larger payloads that fit a home machine, and under a daily limit the smaller ones."""
    mesh, default_plan = config.mesh, create_plan(config, node_count)
    yield config, default_plan
    if mesh.payload_bytes or mesh.max_payload_bytes:
        return
    for step in (PAYLOAD_STEP, 1 / PAYLOAD_STEP)[: 2 if mesh.daily_traffic_bytes else 1]:
        previous = default_plan
        for _ in range(MAX_PAYLOAD_STEP_COUNT):
            payload_bytes = max(1, int(step * previous.exchange.payload_bytes))
            candidate = replace(config, mesh=replace(mesh, max_payload_bytes=min(payload_bytes, 2**31 - 1)))
            try:
                plan = create_plan(candidate, node_count)
            except PlanError:  # The payload is too small for `mesh.group_count`.
                break
            needs = estimate_memory_needs(candidate, create_epoch_settings(candidate, plan.exchange))
            if step > 1 and needs.gpu_node_host_bytes > MAX_HOST_MEMORY_BYTES:
                break
            yield candidate, plan
            if plan.exchange.payload_bytes < payload_bytes:
                break
            previous = plan


def _list_durations(config: RunConfig, plan: Plan, tokens_per_second: float, size_task: TaskSizer) -> list[Candidate]:
    """A task that is longer than the network needs loses less of the epoch to fixed work, but learns less per token."""

    def evaluate_config(config: RunConfig) -> Candidate:
        sized = size_task(config, plan)
        return Candidate(sized, plan, estimate_run(sized, plan, tokens_per_second))

    mesh, default = config.mesh, evaluate_config(config)
    if mesh.task_seconds or mesh.min_task_seconds:
        return [default]
    seconds = [default.forecast.task_seconds * DURATION_STEP**index for index in range(MAX_DURATION_STEP_COUNT)]
    return [default] + [
        evaluate_config(replace(config, mesh=replace(mesh, min_task_seconds=round(item, 3))))
        for item in seconds
        if 0.001 < item < (mesh.max_task_seconds or SECONDS_PER_DAY)
    ]


def tune_run(config: RunConfig, node_count: int, tokens_per_second: float, size_task: TaskSizer) -> Candidate:
    """Set what `config` leaves open of `mesh.max_payload_bytes` and `mesh.min_task_seconds`, then apply `size_task`.

    The optimum is flat. Among the runs that are about as fast as the fastest, prefer the defaults, then less traffic.
    """
    payloads = _list_payloads(config, node_count)
    candidates = [item for pair in payloads for item in _list_durations(*pair, tokens_per_second, size_task)]
    max_seconds = MAX_SLOWDOWN * min(candidate.forecast.target_seconds for candidate in candidates)
    return min(
        (candidate for candidate in candidates if candidate.forecast.target_seconds <= max_seconds),
        key=lambda item: (item is not candidates[0], item.forecast.typical_bytes_per_day),
    )
