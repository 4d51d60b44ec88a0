"""Run settings of local training, error feedback and the outer step. They are part of the genesis."""

import math

import msgspec

from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.ranges import check_ranges

# Tuned values; see journal/learning-tuning.md.
BASE_LEARNING_RATE = 0.05
FINAL_STEP_RATE_SHARE = 0.55

_INCLUSIVE_RANGES = {
    "seed": (0, 2**32 - 1),
    "local_step_count": (1, 2**20),
    "sequences_per_step": (1, 2**16),
    "learning_rate_scale": (1e-6, 100),
    "learning_rate_decay_epochs": (0.1, 1e9),
    "outer_learning_rate": (1e-6, 10),
    "residual_decay": (0, 1),
}


class TrainingConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    seed: int = 0  # Selects the initial weights and the random part of the bases.
    local_step_count: int = 32
    sequences_per_step: int = 4
    learning_rate_scale: float = 1.0  # Multiplies the inner rate that is derived from the model and the task size.
    learning_rate_decay_epochs: float = 2.0  # The inner rate is divided by sqrt(1 + epoch / this value).
    outer_learning_rate: float = 0.8  # At a pipeline depth of 2, use 0.5 for tasks above 200k tokens.
    residual_decay: float = 0.4  # Share of the residual that is carried into the next epoch; 0 disables error feedback.
    initial_attention_patterns: bool = True  # See initialization.py; false gives purely random weights.

    def __post_init__(self) -> None:
        check_ranges(self, _INCLUSIVE_RANGES)

    def get_task_token_count(self, model: ModelConfig) -> int:
        return self.local_step_count * self.sequences_per_step * model.sequence_length

    def get_learning_rate(self, epoch: int, step_index: int) -> float:
        """Return the RMS change of the coefficients in one local step. Unlike pow, sqrt is the same everywhere."""
        task_factor = math.sqrt(math.sqrt(min(self.sequences_per_step, 16) / 4 / max(self.local_step_count, 16)))
        step_factor = 1 - (1 - FINAL_STEP_RATE_SHARE) * step_index / self.local_step_count
        epoch_factor = 1 / math.sqrt(1 + epoch / self.learning_rate_decay_epochs)
        return BASE_LEARNING_RATE * self.learning_rate_scale * task_factor * step_factor * epoch_factor

    def get_outer_learning_rate(self, epoch: int, pipeline_depth: int) -> float:
        """The first pipelined deltas are scaled down, because they mostly repeat each other."""
        return self.outer_learning_rate * (min(1, (epoch + 2) / 5) if pipeline_depth > 1 else 1)
