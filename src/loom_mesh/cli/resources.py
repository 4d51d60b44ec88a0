"""Estimates of the memory and disk space that a run needs on each machine."""

from typing import NamedTuple

import psutil

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.planner import Plan, create_epoch_settings
from loom_mesh.cli.formatting import format_bytes
from loom_mesh.exact.backends import select_backend
from loom_mesh.exact.machine_limits import count_usable_cores, measure_available_memory_bytes
from loom_mesh.learning.data.mirror_cache import SLOT_COUNT
from loom_mesh.learning.data.shard_format import BLOCK_BYTES
from loom_mesh.learning.data.urls import is_url
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.hyperparameters import count_coefficients
from loom_mesh.learning.memory import estimate_memory, estimate_store
from loom_mesh.storage.archive import MAX_REQUESTED_SNAPSHOT_COUNT
from loom_mesh.storage.disk import MAX_INLINE_BLOB_BYTES
from loom_mesh.storage.layout import EXTRA_HOLDER_SHARE, REPLICA_COUNT, StorageLayout

_DEFAULT_EPOCH_COUNT = 10_000  # Stands for the length of a run without `final_epoch`.
_INTERPRETER_BYTES = 300_000_000
MEMORY_REMEDY = "close other programs, or use a machine or --device with more memory"
_CUDA_RUNTIME_BYTES = 1_500_000_000  # The interpreter with PyTorch, Triton and the driver.
# One more is the base of an audit, and a new snapshot is complete before an old one is deleted.
_EXTRA_SNAPSHOT_COUNT = MAX_REQUESTED_SNAPSHOT_COUNT + 2
# A longer run also keeps that of epoch 0, the bases of a pending audit and of the residuals, and two adopted ones.
_OLD_SNAPSHOT_COUNT = 5
_STATE_BYTES_PER_NODE = 400
_TYPICAL_BODY_BYTES = 4096
_EVENT_LOG_BYTES = 32 << 20
_DISK_OVERHEAD_FACTOR = 1.2  # Indexes and partly filled database pages.


def get_epoch_count(config: RunConfig) -> int:
    return config.mesh.final_epoch or _DEFAULT_EPOCH_COUNT


class MemoryNeeds(NamedTuple):
    cpu_node_bytes: int
    gpu_node_host_bytes: int
    gpu_bytes: int
    gpu_node_audit_bytes: int  # During an audit, in further memory of either kind, or else on the disk.


def estimate_memory_needs(config: RunConfig, settings: EpochSettings) -> MemoryNeeds:
    estimate = estimate_memory(config.model, config.training, config.mesh.pipeline_depth)
    store = estimate_store(config.model, config.mesh.pipeline_depth, count_coefficients(settings))
    return MemoryNeeds(
        _INTERPRETER_BYTES + _estimate_cpu_learner_bytes(config),
        _CUDA_RUNTIME_BYTES + store.node_bytes + store.working_bytes,
        estimate.recomputing_task_bytes,
        store.audit_bytes,
    )


class MemoryCheck(NamedTuple):
    is_sufficient: bool
    text: str


def check_memory(genesis: Genesis, device: str) -> MemoryCheck:
    """Compare the needs of a node on the backend named `device` with the memory that is free now."""
    needs = estimate_memory_needs(genesis.config, create_epoch_settings(genesis.config, genesis.plan.exchange))
    host_bytes, remark = measure_available_memory_bytes(), ""
    pools = [("host", host_bytes, needs.cpu_node_bytes)]
    if device == "cuda":
        from loom_mesh.exact.cuda.backend import measure_free_bytes

        host_bytes += psutil.Process().memory_info().rss  # The needs include the runtime that is loaded already.
        pools = [("host", host_bytes, needs.gpu_node_host_bytes), ("GPU", measure_free_bytes(), needs.gpu_bytes)]
        overflow_bytes = needs.gpu_node_audit_bytes - sum(available - required for _, available, required in pools)
        if 0 < overflow_bytes <= needs.gpu_node_audit_bytes:
            remark = f"; an audit keeps about {format_bytes(overflow_bytes)} on the disk"
    text = "; ".join(
        f"{format_bytes(available)} available on the {name}, about {format_bytes(required)} needed"
        for name, available, required in pools
    )
    return MemoryCheck(all(available >= required for _, available, required in pools), text + remark)


def _estimate_cpu_learner_bytes(config: RunConfig) -> int:
    estimate = estimate_memory(config.model, config.training, config.mesh.pipeline_depth)
    return estimate.resident_host_bytes + estimate.recomputing_task_bytes


def estimate_disk_bytes(config: RunConfig, plan: Plan, epoch_count: int) -> int:
    """For a node that takes part in all `epoch_count` epochs."""
    layout = StorageLayout(config, plan)
    checkpoint_bytes = estimate_memory(config.model, config.training, config.mesh.pipeline_depth).checkpoint_bytes
    old_count = min(_OLD_SNAPSHOT_COUNT, epoch_count // config.mesh.snapshot_interval_epochs)
    snapshot_bytes = (layout.retained_snapshot_count + _EXTRA_SNAPSHOT_COUNT + old_count) * checkpoint_bytes
    entry_bytes = plan.entry_bytes - plan.body_bytes + min(plan.body_bytes, _TYPICAL_BODY_BYTES)
    ledger_bytes = epoch_count * (entry_bytes + _STATE_BYTES_PER_NODE * plan.node_count // layout.segment_epochs)
    old_count = layout.find_retention_start(epoch_count)
    max_extra_count = min(old_count, EXTRA_HOLDER_SHARE * (old_count + layout.draw_epochs))
    extra_count = max_extra_count * layout.has_extra_holders(plan.node_count)
    delta_count = epoch_count - (old_count - extra_count) * max(0, 1 - REPLICA_COUNT / plan.node_count)
    overhead_factor = 1 if plan.delta_part_bytes > MAX_INLINE_BLOB_BYTES else _DISK_OVERHEAD_FACTOR
    delta_bytes = overhead_factor * delta_count * layout.delta_bytes
    has_mirror = is_url(config.data.location) or bool(config.data.mirrors)
    weights_bytes = 4 * config.model.parameter_count if config.initial_weights_hash else 0
    cache_bytes = has_mirror * (SLOT_COUNT * BLOCK_BYTES + weights_bytes)
    return _EVENT_LOG_BYTES + cache_bytes + snapshot_bytes + int(_DISK_OVERHEAD_FACTOR * ledger_bytes + delta_bytes)


def select_worker_count(config: RunConfig, device: str, task_count: int) -> int:
    return count_workers(_estimate_cpu_learner_bytes(config), device, task_count)


def count_workers(learner_bytes: int, device: str, task_count: int) -> int:
    if select_backend(device).name == "cuda":
        return 1  # More workers would compete for the memory of one GPU.
    process_count = measure_available_memory_bytes() // (_INTERPRETER_BYTES + learner_bytes) - 1
    return max(1, min(count_usable_cores(), task_count, process_count))
