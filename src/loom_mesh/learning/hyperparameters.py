"""Derives rates, decays and densities from the model and the settings. See journal/learner-tuning.md."""

import decimal
import functools
import math
from dataclasses import dataclass
from typing import NamedTuple

from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.training_config import TrainingConfig

REFERENCE_WIDTH = 128
SHARED_BATCH_INTERVAL = 4
EARLY_STEP_COUNT = 12  # Each of the first steps has a shared batch, because the factors change fast.


class Role(NamedTuple):
    """Relative settings of one kind of matrix."""

    rate: float
    local_rate: float
    density: float
    width_exponent: float = -0.5  # Both rates are proportional to this power of the model's width.
    weight_decay: float = 1.0


ROLES = {
    "embedding": Role(8, 7, 2.2, 0, weight_decay=0),
    "query_key_value": Role(0.8, 0.8, 1.7),
    "attention_output": Role(0.45, 0.45, 1.7),
    "gate_up": Role(1, 1, 1),
    "down": Role(0.45, 0.5, 1),
    "head": Role(1, 0.7, 2.8, -1),
    "tied": Role(0.7, 0.5, 2.8, -1),
    "gain": Role(0.5, 0, 6, 0, weight_decay=0),
}


@dataclass(frozen=True)
class Hyperparameters:
    coefficient_count: int  # Per sketch, on average.
    rate: float  # RMS of the shared step, before the schedule and the role.
    local_rate: float  # RMS of the change of a task's offset, before the schedule and the role.
    local_step_count: int
    residual_decay: float
    weight_decay: float
    offset_decay: float = 0.93
    retained_share: float = 1.0  # Of an offset's coefficient, once the base includes its shared step.
    momentum: float = 0.7
    lead_weight: float = 0.6  # Extra weight of the newest gradient in a coefficient that accumulated for 16 epochs.
    damping_variance: float = 0.25  # Relative variance above which the shared step approaches Newton's scaling.
    local_damping_variance: float = 0.25
    period_exponent: float = 0.3  # A coefficient's step is proportional to this power of its period.
    frequency_exponent: float = 0.33  # A coefficient's frequency is proportional to this power of its variance.
    local_schedule_exponent: float = 0.6
    level_exponent: float = 0.5
    vocabulary_exponent: float = 1.0
    moment_decay: float = 0.975
    max_gradient: float = 30.0
    rotation_bits: int = 8
    final_share: float = 0.1
    warmup_share: float = 0.01
    grid_share: float = 0.0


@functools.lru_cache(4096)
def compute_power(base: float, exponent: float) -> float:
    """Return `base ** exponent` with equal bits on every platform, which the C library does not promise."""
    return float(decimal.Context(prec=12).power(decimal.Decimal(f"{base:.9e}"), decimal.Decimal(f"{exponent:.9e}")))


def count_shared_sequences(model: ModelConfig, training: TrainingConfig) -> int:
    return max(1, min(round(training.get_sequence_count() / 13), 12 * model.width // model.sequence_length))


def has_shared_batch(step_index: int) -> bool:
    return step_index < EARLY_STEP_COUNT or step_index % SHARED_BATCH_INTERVAL == 0


def get_micro_batch_size(model: ModelConfig, training: TrainingConfig) -> int:
    """A narrow model's activations then stay in a CPU's cache, and a wide one's fit a GPU's memory."""
    return training.micro_batch_size or max(1, min(4096, max(1024, 8 * model.width)) // model.sequence_length)


def count_coefficients(settings: EpochSettings) -> int:
    """More groups average out more quantization noise, so each coefficient needs fewer bits."""
    delta_bytes = settings.delta_slice_bytes or settings.sketch_slice_bytes
    bit_count = 8 * settings.slice_count * (settings.sketch_slice_bytes + delta_bytes)
    return max(1, int(bit_count / (2.5 + 3 / math.sqrt(max(4, settings.group_count)))))


def get_width_scale(model: ModelConfig, role: str) -> float:
    return compute_power(model.width / REFERENCE_WIDTH, ROLES[role].width_exponent)


def _get_end_epoch(training: TrainingConfig, settings: EpochSettings) -> int | None:
    return training.cooldown_end_epoch or settings.final_epoch


@functools.lru_cache(16)
def derive_hyperparameters(model: ModelConfig, training: TrainingConfig, settings: EpochSettings) -> Hyperparameters:
    """The ratios are 1 for 64 groups, tasks of 3,584 tokens, 560 epochs and a density of 3%."""
    coefficient_count = min(count_coefficients(settings), model.parameter_count)
    groups, tokens = settings.group_count / 64, settings.sequence_count * model.sequence_length / 3584
    epochs, density = (
        (_get_end_epoch(training, settings) or 560) / 560,
        coefficient_count / model.parameter_count / 0.03,
    )
    step_count = round(math.sqrt(settings.sequence_count / 3))
    if training.sequences_per_step:
        step_count = settings.sequence_count // training.sequences_per_step
    scale = training.learning_rate_scale * settings.learning_rate_scale
    rate = 0.0155 * compute_power(groups * tokens, 0.1) * compute_power(density, 0.4)
    residual_decay = 1 - min(0.5, 0.025 * compute_power(groups * tokens, 0.6) * density)
    return Hyperparameters(
        coefficient_count=coefficient_count,
        rate=scale * training.outer_learning_rate * rate * min(1.3, compute_power(epochs, -0.25)),
        local_rate=scale * 0.0058 * compute_power(groups, 0.15),
        local_step_count=max(1, training.local_step_count or step_count),
        residual_decay=min(training.residual_decay, residual_decay),
        weight_decay=training.weight_decay,
    )


def compute_rate_share(
    training: TrainingConfig, settings: EpochSettings, hyperparameters: Hyperparameters, epoch: int
) -> float:
    """Warm up, and decay linearly to a floor and then fast to zero. Without an end, decay as 1 / sqrt(epoch)."""
    end_epoch = _get_end_epoch(training, settings)
    warmup = min(1, epoch / (training.warmup_epochs or max(3, hyperparameters.warmup_share * (end_epoch or 0))))
    if not end_epoch:
        return warmup / math.sqrt(1 + epoch / training.learning_rate_decay_epochs)
    remaining_share = max(0.5, end_epoch + 0.5 - epoch) / end_epoch
    floor = min(0.5, hyperparameters.final_share * compute_power(end_epoch / 560, -0.6))
    return warmup * (floor + (1 - floor) * min(1, remaining_share / 0.9)) * min(1, remaining_share / 0.04)
