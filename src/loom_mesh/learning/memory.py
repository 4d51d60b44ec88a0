"""Estimates of the learner's peak memory."""

import math
from typing import NamedTuple

from loom_mesh.learning.checkpoint import CheckpointCodec
from loom_mesh.learning.hyperparameters import get_micro_batch_size
from loom_mesh.learning.matrices import list_matrices
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.training_config import TrainingConfig

_FRAGMENTATION_FACTOR = 1.1
_CONCURRENT_JOB_COUNT = 3  # A task, an audit and the factors. With `recompute_activations` they run one at a time.
_EXTRA_CHECKPOINT_COUNT = 2  # Beyond the bases of the pipeline: a proposed one, and that of an audit.


class MemoryEstimate(NamedTuple):
    checkpoint_bytes: int  # One serialized checkpoint.
    host_bytes: int  # The checkpoints that a node holds during an audit.
    task_bytes: int  # One task on the training device.
    recomputing_task_bytes: int  # The same with `recompute_activations`.

    def needs_recomputation(self, free_device_bytes: int) -> bool:
        return _CONCURRENT_JOB_COUNT * self.task_bytes > free_device_bytes


def estimate_memory(model: ModelConfig, training: TrainingConfig, pipeline_depth: int) -> MemoryEstimate:
    token_count = get_micro_batch_size(model, training) * model.sequence_length
    # The weights' codes, the gradient sums, the offset and the error, and the temporaries of one matrix.
    resident_bytes = 10 * model.parameter_count + 12 * max(math.prod(item.shape) for item in list_matrices(model))
    # A layer keeps two float32 inputs, the float32 gate and up projections, and int8 copies of all other operands.
    layer_bytes = token_count * (17 * model.width + 9 * model.hidden_width)
    # The logits and their gradient's int8 limbs, or the int64 sums of the embedding gradient.
    head_bytes = model.vocabulary_size * max(10 * token_count + 5 * model.width, 12 * model.width)
    shared_bytes = resident_bytes + max(head_bytes, 3 * layer_bytes)
    kept_bytes = model.layer_count * layer_bytes + model.parameter_count
    input_bytes = model.layer_count * token_count * 4 * model.width
    checkpoint_bytes = CheckpointCodec(model, pipeline_depth).byte_count
    return MemoryEstimate(
        checkpoint_bytes,
        (pipeline_depth + _EXTRA_CHECKPOINT_COUNT) * checkpoint_bytes,
        int(_FRAGMENTATION_FACTOR * (shared_bytes + kept_bytes)),
        int(_FRAGMENTATION_FACTOR * (shared_bytes + input_bytes)),
    )
