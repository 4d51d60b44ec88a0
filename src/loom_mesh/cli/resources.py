"""Estimates of the memory and disk space that a run needs on each machine. journal/commands.md has the calibration."""

import os

import psutil

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.planner import BYTES_PER_PARAMETER, Plan
from loom_mesh.cli.formatting import format_bytes
from loom_mesh.storage.archive import RETAINED_SNAPSHOT_COUNT

_DEFAULT_EPOCH_COUNT = 10_000  # Stands for the length of a run without `final_epoch`.
_INTERPRETER_BYTES = 300_000_000
_MODEL_COPY_COUNT = 6
_EVENT_LOG_BYTES = 32 << 20


def get_epoch_count(config: RunConfig) -> int:
    return config.mesh.final_epoch or _DEFAULT_EPOCH_COUNT


def get_model_bytes(config: RunConfig) -> int:
    return BYTES_PER_PARAMETER * config.model.parameter_count


def estimate_host_memory_bytes(config: RunConfig) -> int:
    """Checkpoints and residuals. Training on the CPU adds `estimate_training_memory_bytes`."""
    return _INTERPRETER_BYTES + _MODEL_COPY_COUNT * get_model_bytes(config)


def estimate_training_memory_bytes(config: RunConfig) -> int:
    return 4 * get_model_bytes(config)


def describe_memory(config: RunConfig) -> str:
    host_bytes, training_bytes = estimate_host_memory_bytes(config), estimate_training_memory_bytes(config)
    return f"about {format_bytes(host_bytes)}, and {format_bytes(training_bytes)} on the training device"


def estimate_disk_bytes(config: RunConfig, plan: Plan, epoch_count: int) -> int:
    # A new snapshot is complete before the oldest one is deleted.
    snapshot_bytes = (RETAINED_SNAPSHOT_COUNT + 1) * get_model_bytes(config)
    entry_bytes = 400 + plan.body_bytes + 110 * plan.group_count + plan.node_count // 8
    state_bytes = 300 * plan.node_count // config.mesh.snapshot_interval_epochs
    epoch_bytes = plan.group_count * plan.delta_slice_bytes + entry_bytes + state_bytes
    return _EVENT_LOG_BYTES + int(1.2 * (snapshot_bytes + epoch_count * epoch_bytes))


def count_usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def select_worker_count(config: RunConfig, task_count: int) -> int:
    worker_bytes = estimate_host_memory_bytes(config) + estimate_training_memory_bytes(config)
    return max(1, min(count_usable_cores(), task_count, psutil.virtual_memory().available // worker_bytes - 1))
