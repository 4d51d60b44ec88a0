"""Run settings of local training, error feedback and the outer step. They are part of the genesis."""

import msgspec

from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.ranges import check_ranges

_INCLUSIVE_RANGES = {
    "seed": (0, 2**32 - 1),
    "local_step_count": (1, 2**20),
    "sequences_per_step": (1, 2**16),
    "learning_rate_scale": (1e-6, 100),
    "learning_rate_decay_epochs": (0.1, 1e9),
    "outer_learning_rate": (1e-6, 10),
    "cooldown_end_epoch": (0, 2**32 - 1),
    "residual_decay": (0, 1),
    "micro_batch_size": (0, 2**16),
}


class TrainingConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    seed: int = 0  # Selects the initial weights and the random part of the bases.
    local_step_count: int = 32
    sequences_per_step: int = 4
    learning_rate_scale: float = 1.0  # Multiplies the inner rate that is derived from the model and the task size.
    learning_rate_decay_epochs: float = 1.5  # The inner rate is divided by sqrt(1 + epoch / this value).
    outer_learning_rate: float = 1.0  # Multiplies the outer rate that is derived from the pipeline and the task size.
    # If positive, the inner rate falls further over the last third of this many epochs, and stays low. That lowers the
    # loss at that epoch by about 0.01 but slows later progress, so set it only for a run with a known end. See
    # journal/learning-direct-exchange.md.
    cooldown_end_epoch: int = 0
    residual_decay: float = 0.5  # Share of the residual that is carried into the next epoch; 0 disables error feedback.
    initial_attention_patterns: bool = True  # See initialization.py; false gives purely random weights.
    # If positive, a step runs this many sequences at a time and adds their gradients. With 8, the 1M model's
    # activations stay in a CPU's cache, and a step of 32 sequences is about 15% faster. It is off because default steps
    # are smaller, and a GPU needs large batches. See journal/learning-one-group.md.
    micro_batch_size: int = 0
    # Equalize the norms of the momentum's rows before Muon orthogonalizes it. One group then trains the 1M model
    # 5 to 10% faster in runs of up to 14 epochs. It is off because the 10M model's loss was 0.01 higher; turn it on for
    # small models. See journal/learning-one-group.md.
    balance_rows: bool = False

    def __post_init__(self) -> None:
        check_ranges(self, _INCLUSIVE_RANGES)

    def get_task_token_count(self, model: ModelConfig) -> int:
        return self.local_step_count * self.sequences_per_step * model.sequence_length
