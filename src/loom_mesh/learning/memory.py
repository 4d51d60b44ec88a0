"""Estimates of the learner's peak memory. docs/gpu.md compares them with measurements."""

import math
from typing import NamedTuple

from loom_mesh.learning.core_layout import CoreLayout
from loom_mesh.learning.interface import SketchLayout
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.packed_arrays import MIN_PACKED_SIZE
from loom_mesh.learning.training_config import TrainingConfig

_FRAGMENTATION_FACTOR = 1.2
_CONCURRENT_JOB_COUNT = 3  # A task, an audit and the bases. With `recompute_activations` they run one at a time.
_EXTRA_CHECKPOINT_COUNT = 3  # Beyond the bases of the pipeline: a proposed one, and two in an audit.
_HOST_VECTOR_COUNT = 8  # The residuals of a task and an audit, and the temporaries of one sketch and one delta.


class MemoryEstimate(NamedTuple):
    checkpoint_bytes: int  # One serialized checkpoint.
    host_bytes: int  # The checkpoints and coefficient vectors that a node holds during an audit.
    task_bytes: int  # One task on the training device.
    recomputing_task_bytes: int  # The same with `recompute_activations`.

    def needs_recomputation(self, free_device_bytes: int) -> bool:
        return _CONCURRENT_JOB_COUNT * self.task_bytes > free_device_bytes


def estimate_memory(model: ModelConfig, training: TrainingConfig, layout: SketchLayout) -> MemoryEstimate:
    cores = CoreLayout(model, layout, is_union=True)
    # Deriving the bases takes about as much memory as a step of 4 * width tokens.
    token_count = max(training.sequences_per_step * model.sequence_length, 4 * model.width)
    basis_size = sum(map(math.prod, cores.dense_shapes.values()))
    resident_bytes = 4 * (model.parameter_count + basis_size + 3 * cores.vector_length)
    # A layer keeps two float32 inputs, the float32 gate and up projections, and int8 copies of all other operands.
    layer_bytes = token_count * (17 * model.width + 9 * model.hidden_width)
    # The logits and their gradient's int8 limbs, or the int64 sums of the embedding gradient.
    head_bytes = model.vocabulary_size * max(10 * token_count + 5 * model.width, 12 * model.width)
    shared_bytes = resident_bytes + max(head_bytes, 3 * layer_bytes)
    kept_bytes = model.layer_count * layer_bytes + model.parameter_count
    input_bytes = model.layer_count * token_count * 4 * model.width
    checkpoint_bytes = 4 * (model.parameter_count + cores.vector_length) + basis_size
    saved_bytes = sum(2 * size for size in map(math.prod, model.weight_shapes.values()) if size >= MIN_PACKED_SIZE)
    transfer_bytes = sum(4 * rank * rank for _, rank in cores.dense_shapes.values())
    return MemoryEstimate(
        checkpoint_bytes,
        (layout.pipeline_depth + _EXTRA_CHECKPOINT_COUNT) * (checkpoint_bytes - saved_bytes + transfer_bytes)
        + _HOST_VECTOR_COUNT * 4 * cores.vector_length,
        int(_FRAGMENTATION_FACTOR * (shared_bytes + kept_bytes)),
        int(_FRAGMENTATION_FACTOR * (shared_bytes + input_bytes)),
    )
