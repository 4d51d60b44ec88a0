"""Estimates of the memory and disk space that a run needs on each machine."""

from typing import NamedTuple

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.planner import Plan
from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.memory import estimate_memory
from loom_mesh.node.machine_limits import count_usable_cores, measure_available_memory_bytes
from loom_mesh.storage.archive import MAX_REQUESTED_SNAPSHOT_COUNT
from loom_mesh.storage.layout import StorageLayout

_DEFAULT_EPOCH_COUNT = 10_000  # Stands for the length of a run without `final_epoch`.
_INTERPRETER_BYTES = 300_000_000
# One more is the base of an audit, and a new snapshot is complete before an old one is deleted.
_EXTRA_SNAPSHOT_COUNT = MAX_REQUESTED_SNAPSHOT_COUNT + 2
_EVENT_LOG_BYTES = 32 << 20
_DISK_OVERHEAD_FACTOR = 1.2  # Indexes and partly filled database pages.


def get_epoch_count(config: RunConfig) -> int:
    return config.mesh.final_epoch or _DEFAULT_EPOCH_COUNT


class MemoryNeeds(NamedTuple):
    cpu_node_bytes: int
    gpu_node_host_bytes: int
    gpu_bytes: int


def estimate_memory_needs(config: RunConfig) -> MemoryNeeds:
    estimate = estimate_memory(config.model, config.training, config.mesh.pipeline_depth)
    host_bytes = _INTERPRETER_BYTES + estimate.host_bytes
    return MemoryNeeds(host_bytes + estimate.recomputing_task_bytes, host_bytes, estimate.recomputing_task_bytes)


def estimate_disk_bytes(config: RunConfig, plan: Plan, epoch_count: int) -> int:
    checkpoint_bytes = estimate_memory(config.model, config.training, config.mesh.pipeline_depth).checkpoint_bytes
    snapshot_bytes = (StorageLayout(config, plan).retained_snapshot_count + _EXTRA_SNAPSHOT_COUNT) * checkpoint_bytes
    state_bytes = 300 * plan.node_count // config.mesh.snapshot_interval_epochs
    epoch_bytes = plan.exchange.delta_bytes + plan.entry_bytes + state_bytes
    return _EVENT_LOG_BYTES + int(_DISK_OVERHEAD_FACTOR * (snapshot_bytes + epoch_count * epoch_bytes))


def select_worker_count(config: RunConfig, device: str, task_count: int) -> int:
    if select_backend(device).name == "cuda":
        return 1  # More workers would compete for the memory of one GPU.
    worker_bytes = estimate_memory_needs(config).cpu_node_bytes
    process_count = measure_available_memory_bytes() // worker_bytes - 1
    return max(1, min(count_usable_cores(), task_count, process_count))
