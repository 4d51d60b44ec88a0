"""Reads an operator's TOML file, and derives the task and the payload that it leaves open."""

from pathlib import Path
from typing import Any

from msgspec import to_builtins
from msgspec.structs import replace

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.planner import Plan
from loom_mesh.chain.thresholds import MAX_ATTESTER_COUNT
from loom_mesh.cli.files import convert_document, parse_toml
from loom_mesh.cli.speedup_model import MAX_CPU_PARAMETER_COUNT
from loom_mesh.cli.tuning import size_following_task, tune_run
from loom_mesh.learning.model_config import ModelConfig

# Training speeds in parameters times tokens per second. They are those of a busy core with VNNI and of a slow GPU,
# because a node that is slower than its group earns no credit.
CPU_CORE_SPEED = 2e10
GPU_SPEED = 4e12
MIN_EFFECTIVE_PARAMETER_COUNT = 1_000_000  # Fixed costs dominate a step of a smaller model.


def estimate_tokens_per_second(model: ModelConfig) -> float:
    speed = CPU_CORE_SPEED if model.parameter_count <= MAX_CPU_PARAMETER_COUNT else GPU_SPEED
    return speed / max(model.parameter_count, MIN_EFFECTIVE_PARAMETER_COUNT)


def get_planned_speed(config: RunConfig) -> float:
    """Return the tokens per second of a typical node, which the task size and every forecast assume."""
    return config.node_tokens_per_second or estimate_tokens_per_second(config.model)


def read_run_config(
    path: Path, *, member_count: int | None = None, node_count: int | None = None, group_count: int | None = None
) -> RunConfig:
    document = parse_toml(path)
    return convert_run_file(document, path, member_count=member_count, node_count=node_count, group_count=group_count)


def convert_run_file(
    document: dict[str, Any],
    path: Path,
    *,
    member_count: int | None = None,
    node_count: int | None = None,
    group_count: int | None = None,
) -> RunConfig:
    """`node_count` replaces `mesh.expected_node_count`, and `member_count` applies if neither is set.

    `group_count` replaces `mesh.group_count`. Without a `node_count`, it also selects a registry of full groups.
    """
    config = convert_document(document, RunConfig, path)
    node_tokens_per_second = config.node_tokens_per_second
    if group_count:
        config = _validate_config(config, path, group_count=group_count)
        node_count = node_count or group_count * MAX_ATTESTER_COUNT
    if node_count:
        config = replace_node_count(config, node_count, path)
    planned_count = config.mesh.expected_node_count or member_count
    if planned_count is None:
        raise ValueError(f"{path} sets no mesh.expected_node_count; set it or pass --node-count")
    stated_names = sorted(document.get("training", {}).keys() & {"local_step_count", "sequence_count"})
    if stated_names and node_tokens_per_second:
        raise ValueError(f"{path}: {node_tokens_per_second=} conflicts with training.{stated_names[0]}; remove one")
    tokens_per_second = get_planned_speed(config)
    # Measurements correct the estimates, unless the file fixes the size or the speed.
    is_following = bool(config.mesh.max_task_seconds) or not (stated_names or node_tokens_per_second)

    def size_task(candidate: RunConfig, plan: Plan) -> RunConfig:
        sized = size_following_task(candidate, plan, tokens_per_second)
        mesh = sized.mesh if is_following else replace(candidate.mesh, min_task_seconds=config.mesh.min_task_seconds)
        return replace(sized, mesh=mesh, training=config.training if stated_names else sized.training)

    return _validate_config(tune_run(config, planned_count, tokens_per_second, size_task).config, path)


def replace_node_count(config: RunConfig, node_count: int, path: Path) -> RunConfig:
    return _validate_config(config, path, expected_node_count=node_count)


def _validate_config(config: RunConfig, path: Path, **mesh_changes: int) -> RunConfig:
    document = to_builtins(config)
    return convert_document(document | {"mesh": document["mesh"] | mesh_changes}, RunConfig, path)
