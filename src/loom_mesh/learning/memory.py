"""Estimates of the learner's peak memory, and the budgets of a GPU node's `TensorStore`."""

import math
from typing import NamedTuple

import numpy as np

from loom_mesh.learning.checkpoint import CheckpointCodec
from loom_mesh.learning.hyperparameters import count_local_steps, get_micro_batch_size, get_private_format
from loom_mesh.learning.matrices import list_matrices
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.training_config import TrainingConfig

_FRAGMENTATION_FACTOR = 1.1
_HEAP_FACTOR = 1.2  # glibc keeps freed pages. At 1.3B, 22.1 GB of arrays take 26.5 GB.
_CONCURRENT_JOB_COUNT = 3  # A task, an audit and the factors. With `recompute_activations` they take turns.
_CHECKPOINT_COUNT = 4  # A task's base, the finalized checkpoint, a proposed one, and that of an audit.
_BASIS_COPY_COUNT = 2.25  # The node's checkpoints share all bases but one slice. An audit has its own.
_RESIDUAL_COUNT = 3  # Those of the node and of an audit, and the result of the running task.
_STORED_BASIS_SHARE = 1.25 / 2  # The checkpoints of one chain share all bases but one slice, and packing halves them.
_SPARSE_ENTRY_BYTES = 6  # An index and a value, in a deferred step or among a residual's sent coefficients.
_WORKING_BYTES_PER_COEFFICIENT = 32  # Selections, sketches and averages of a task and of a concurrent delta.
_WORKING_BYTES_PER_ENTRY = 8  # Of the largest matrix, for its copies on the way to a hash or a file.
_USABLE_SHARE = 0.95  # Of the memory that is free at the start. The rest is left to other programs.
_EXTENT_FACTOR = 1.05  # Free extents that are too short.


class MemoryEstimate(NamedTuple):
    checkpoint_bytes: int  # One serialized checkpoint.
    host_bytes: int  # The checkpoints and residuals that a CPU node holds during an audit.
    task_bytes: int  # One task on the training device.
    recomputing_task_bytes: int  # The same with `recompute_activations`.

    @property
    def resident_host_bytes(self) -> int:
        """The resident set size that `host_bytes` cause."""
        return int(_HEAP_FACTOR * self.host_bytes)

    def needs_recomputation(self, free_device_bytes: int) -> bool:
        return _CONCURRENT_JOB_COUNT * self.task_bytes > free_device_bytes

    def count_spare_bytes(self, free_device_bytes: int) -> int:
        """Return what the jobs leave of `free_device_bytes`."""
        if self.needs_recomputation(free_device_bytes):
            return free_device_bytes - self.recomputing_task_bytes
        return free_device_bytes - _CONCURRENT_JOB_COUNT * self.task_bytes


class StoreBudgets(NamedTuple):
    device_bytes: int
    host_bytes: int
    defers_steps: bool


class StoreEstimate(NamedTuple):
    """What a GPU node holds besides a task. If only `node_bytes` fit in memory, an audit overflows to a file."""

    node_bytes: int  # The node's checkpoints, with deferred steps, and its residual.
    audit_bytes: int  # The same for an audit.
    undeferred_bytes: int  # What both add if they do not defer steps.
    working_bytes: int  # Temporaries on the host, outside the store.

    def select_budgets(self, spare_device_bytes: int, available_host_bytes: int) -> StoreBudgets:
        max_bytes = self.node_bytes + self.audit_bytes + self.undeferred_bytes
        device_bytes = min(self.node_bytes + self.undeferred_bytes, max(0, int(_USABLE_SHARE * spare_device_bytes)))
        host_bytes = min(2 * max_bytes, max(0, int(_USABLE_SHARE * available_host_bytes) - self.working_bytes))
        return StoreBudgets(device_bytes, host_bytes, defers_steps=device_bytes + host_bytes < max_bytes)


def estimate_store(model: ModelConfig, pipeline_depth: int, coefficient_count: int) -> StoreEstimate:
    """`coefficient_count` is that of a sketch."""
    weight_bytes, sparse_bytes = 2 * model.parameter_count, _SPARSE_ENTRY_BYTES * coefficient_count
    basis_bytes = _STORED_BASIS_SHARE * (CheckpointCodec(model, pipeline_depth).byte_count - weight_bytes)
    chain_bytes = weight_bytes + basis_bytes + _count_residual_bytes(model) + (pipeline_depth - 1) * sparse_bytes
    return StoreEstimate(
        int(_EXTENT_FACTOR * (chain_bytes + pipeline_depth * sparse_bytes)),
        int(_EXTENT_FACTOR * (chain_bytes + sparse_bytes)),
        (pipeline_depth + 1) * max(0, weight_bytes - sparse_bytes),
        _WORKING_BYTES_PER_COEFFICIENT * coefficient_count
        + _WORKING_BYTES_PER_ENTRY * math.prod(list_matrices(model)[0].shape),
    )


def _count_residual_bytes(model: ModelConfig) -> int:
    return 2 * np.dtype(get_private_format(model).dtype).itemsize * model.parameter_count


def estimate_memory(model: ModelConfig, training: TrainingConfig, pipeline_depth: int) -> MemoryEstimate:
    token_count = get_micro_batch_size(model, training) * model.sequence_length
    residual_bytes = _count_residual_bytes(model)
    # The weights' codes, the gradient sums, and the temporaries of one matrix. The last step frees both as it goes.
    sum_bytes = 2 if get_private_format(model).dtype == "int8" else 4
    resident_bytes = (2 + sum_bytes) * model.parameter_count + 12 * math.prod(list_matrices(model)[0].shape)
    if count_local_steps(model, training, training.get_sequence_count()) > 1:
        resident_bytes += 3 * residual_bytes // 2  # With the momentum.
    # A layer keeps two float32 inputs, the float32 gate and up projections, and int8 copies of all other operands.
    layer_bytes = token_count * (17 * model.width + 9 * model.hidden_width)
    # The logits and their gradient's int8 limbs, or the int64 sums of the embedding gradient.
    head_bytes = model.vocabulary_size * max(10 * token_count + 5 * model.width, 12 * model.width)
    shared_bytes = resident_bytes + max(head_bytes, 3 * layer_bytes)
    kept_bytes = model.layer_count * layer_bytes + model.parameter_count
    input_bytes = model.layer_count * token_count * 4 * model.width
    checkpoint_bytes = CheckpointCodec(model, pipeline_depth).byte_count
    weight_bytes = 2 * model.parameter_count
    return MemoryEstimate(
        checkpoint_bytes,
        _CHECKPOINT_COUNT * weight_bytes
        + int(_BASIS_COPY_COUNT * (checkpoint_bytes - weight_bytes))
        + _RESIDUAL_COUNT * residual_bytes,
        int(_FRAGMENTATION_FACTOR * (shared_bytes + kept_bytes)),
        int(_FRAGMENTATION_FACTOR * (shared_bytes + input_bytes)),
    )
