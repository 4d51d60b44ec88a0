"""Reads an operator's TOML file, and derives the task and the payload that it leaves open."""

from pathlib import Path
from typing import Annotated, Any, NamedTuple

from msgspec import Meta
from msgspec.structs import asdict, replace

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


class RunFile(RunConfig, frozen=True, forbid_unknown_fields=True):
    node_tokens_per_second: Annotated[float, Meta(gt=0, le=1e9)] | None = None


class RunSettings(NamedTuple):
    config: RunConfig
    tokens_per_second: float  # Of a typical node. The task is sized for it, and every forecast assumes it.


def estimate_tokens_per_second(model: ModelConfig) -> float:
    speed = CPU_CORE_SPEED if model.parameter_count <= MAX_CPU_PARAMETER_COUNT else GPU_SPEED
    return speed / max(model.parameter_count, MIN_EFFECTIVE_PARAMETER_COUNT)


def has_estimated_task_size(config: RunConfig) -> bool:
    """Return False if the run file has stated a speed or a task size. A genesis does not record which."""
    estimated_count = estimate_tokens_per_second(config.model) * (config.mesh.task_seconds or 0)
    return abs(estimated_count - config.training.get_task_token_count(config.model)) < config.model.sequence_length


def read_run_config(
    path: Path, *, member_count: int | None = None, node_count: int | None = None, group_count: int | None = None
) -> RunConfig:
    document = parse_toml(path)
    return convert_run_file(
        document, path, member_count=member_count, node_count=node_count, group_count=group_count
    ).config


def convert_run_file(
    document: dict[str, Any],
    path: Path,
    *,
    member_count: int | None = None,
    node_count: int | None = None,
    group_count: int | None = None,
) -> RunSettings:
    """`node_count` replaces `mesh.expected_node_count`, and `member_count` applies if neither is set.

    `group_count` replaces `mesh.group_count`. Without a `node_count`, it also selects a registry of full groups.
    """
    values = asdict(convert_document(document, RunFile, path))
    node_tokens_per_second = values.pop("node_tokens_per_second")
    config = RunConfig(**values)
    if group_count:
        mesh = asdict(config.mesh) | {"group_count": group_count}
        config = convert_document(values | {"mesh": mesh}, RunConfig, path)
        node_count = node_count or group_count * MAX_ATTESTER_COUNT
    if node_count:
        config = replace_node_count(config, node_count, path)
    planned_count = config.mesh.expected_node_count or member_count
    if planned_count is None:
        raise ValueError(f"{path} sets no mesh.expected_node_count; set it or pass --node-count")
    stated_names = sorted(document.get("training", {}).keys() & {"local_step_count", "sequence_count"})
    if stated_names and node_tokens_per_second:
        raise ValueError(f"{path}: {node_tokens_per_second=} conflicts with training.{stated_names[0]}; remove one")
    tokens_per_second = node_tokens_per_second or estimate_tokens_per_second(config.model)
    # Measurements correct the estimates, unless the file fixes the size or the speed.
    is_following = bool(config.mesh.max_task_seconds) or not (stated_names or node_tokens_per_second)

    def size_task(candidate: RunConfig, plan: Plan) -> RunConfig:
        sized = size_following_task(candidate, plan, tokens_per_second)
        mesh = sized.mesh if is_following else replace(candidate.mesh, min_task_seconds=config.mesh.min_task_seconds)
        return replace(sized, mesh=mesh, training=config.training if stated_names else sized.training)

    config = tune_run(config, planned_count, tokens_per_second, size_task).config
    return RunSettings(convert_document(asdict(config), RunConfig, path), tokens_per_second)


def replace_node_count(config: RunConfig, node_count: int, path: Path) -> RunConfig:
    mesh = asdict(config.mesh) | {"expected_node_count": node_count}
    return convert_document(asdict(config) | {"mesh": mesh}, RunConfig, path)
