"""Run settings of the learner. They are part of the genesis; `hyperparameters.py` derives everything else."""

import msgspec

from loom_mesh.stored_runs.genesis_4.learning.ranges import check_ranges

DEFAULT_SEQUENCE_COUNT = 32
_DEFAULT_SEQUENCES_PER_STEP = 4
_INCLUSIVE_RANGES = {
    "seed": (0, 2**32 - 1),
    "sequence_count": (0, 2**24),
    "local_step_count": (0, 2**20),
    "sequences_per_step": (0, 2**16),
    "learning_rate_scale": (1e-6, 100),
    "learning_rate_decay_epochs": (0.1, 1e9),
    "outer_learning_rate": (1e-6, 10),
    "warmup_epochs": (0, 2**32 - 1),
    "cooldown_end_epoch": (0, 2**32 - 1),
    "weight_decay": (0, 10),
    "residual_decay": (0, 1),
    "micro_batch_size": (0, 2**16),
}


class TrainingConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    seed: int = 0  # Selects the initial weights and the shared batches.
    # Sequences per task, including the shared batch. If 0, the next two settings give it.
    sequence_count: int = 0
    local_step_count: int = 0  # If 0, it follows from the task size.
    sequences_per_step: int = 0  # If 0, it follows from the task size.
    learning_rate_scale: float = 1.0  # Multiplies the derived rates of the local steps and of the shared step.
    # In a run without an end, the rates are divided by sqrt(1 + epoch / this value).
    learning_rate_decay_epochs: float = 32.0
    outer_learning_rate: float = 1.0  # Multiplies the rate of the shared step alone.
    warmup_epochs: int = 0  # The rates rise linearly for this many epochs. If 0, it follows from the run's length.
    # If positive, the rates fall linearly until this epoch, as they do until a final epoch, and then stay low.
    cooldown_end_epoch: int = 0
    weight_decay: float = 0.12  # Relative to the rate of the shared step.
    residual_decay: float = 1.0  # Upper bound on the share of the residual that an epoch keeps; 0: no error feedback.
    initial_attention_patterns: bool = True  # See initialization.py; false gives purely random weights.
    micro_batch_size: int = 0  # Sequences per forward pass. If 0, it follows from the model's width.

    def __post_init__(self) -> None:
        check_ranges(self, _INCLUSIVE_RANGES)

    def get_sequence_count(self) -> int:
        stated_count = self.local_step_count * (self.sequences_per_step or _DEFAULT_SEQUENCES_PER_STEP)
        return self.sequence_count or stated_count or max(DEFAULT_SEQUENCE_COUNT, self.sequences_per_step)
