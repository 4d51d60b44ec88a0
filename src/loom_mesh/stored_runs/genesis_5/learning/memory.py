"""Estimates of the learner's peak memory, and the budgets of a GPU node's `TensorStore`."""

import math
from typing import NamedTuple

import numpy as np

from loom_mesh.stored_runs.genesis_4.learning.matrices import list_matrices
from loom_mesh.stored_runs.genesis_4.learning.model_config import ModelConfig
from loom_mesh.stored_runs.genesis_4.learning.training_config import TrainingConfig
from loom_mesh.stored_runs.genesis_5.learning.checkpoint import CheckpointCodec
from loom_mesh.stored_runs.genesis_5.learning.hyperparameters import (
    count_local_steps,
    get_micro_batch_size,
    get_private_format,
)

_FRAGMENTATION_FACTOR = 1.1
_HEAP_FACTOR = 1.2  # glibc keeps freed pages. At 1.3B, 22.1 GB of arrays take 26.5 GB.
_CONCURRENT_JOB_COUNT = 3  # A task, an audit and the factors. With `recompute_activations` they take turns.
_CHECKPOINT_COUNT = 4  # A task's base, the finalized checkpoint, a proposed one, and that of an audit.
_BASIS_COPY_COUNT = 2.25  # The node's checkpoints share all bases but one slice. An audit has its own.
_RESIDUAL_COUNT = 3  # Those of the node and of an audit, and the result of the running task.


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
