"""Run settings of local training, compression and the outer step. They are part of the genesis."""

import math

import msgspec

from loom_mesh.learning.model_config import ModelConfig

RATE = 0.034
RATE_DROP = 0.45
RATE_EPOCHS = 20.0
WARMUP = 3.0

_INCLUSIVE_RANGES = {
    "seed": (0, 2**32 - 1),
    "local_step_count": (1, 2**20),
    "sequences_per_step": (1, 2**16),
    "learning_rate_scale": (1e-6, 100),
    "outer_learning_rate": (1e-6, 10),
    "residual_decay": (0, 1),
}


class TrainingConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    seed: int = 0  # Selects the initial weights and bases.
    local_step_count: int = 32
    sequences_per_step: int = 4
    learning_rate_scale: float = 1.0  # Multiplies the inner rate that is derived from the model and the task size.
    outer_learning_rate: float = 1.6
    residual_decay: float = 0.6  # Share of the residual that is carried into the next epoch; 0 disables error feedback.
    initial_attention_patterns: bool = True  # See initialization.py; false gives purely random weights.

    def __post_init__(self) -> None:
        for name, (minimum, maximum) in _INCLUSIVE_RANGES.items():
            value = getattr(self, name)
            if not minimum <= value <= maximum:
                raise ValueError(f"{name}={value} must be between {minimum} and {maximum}")

    def get_task_token_count(self, model: ModelConfig) -> int:
        return self.local_step_count * self.sequences_per_step * model.sequence_length

    def get_learning_rate(self, epoch: int, step_index: int) -> float:
        """Return the RMS change of the coefficients in one local step."""
        peak = (
            self.learning_rate_scale
            * RATE
            * math.sqrt(math.sqrt(min(self.sequences_per_step, 16) / 4))
            / math.sqrt(math.sqrt(max(self.local_step_count, 16)))
        )
        return peak * (1 - RATE_DROP * step_index / self.local_step_count) / math.sqrt(1 + epoch / RATE_EPOCHS)

    def get_outer_learning_rate(self, epoch: int) -> float:
        return self.outer_learning_rate * min(1, (epoch + 2) / (WARMUP + 2))
