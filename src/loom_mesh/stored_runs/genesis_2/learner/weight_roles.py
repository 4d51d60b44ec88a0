"""Tuned settings of each kind of weight matrix."""

import math
from typing import NamedTuple

from loom_mesh.stored_runs.genesis_4.learning.model_config import ModelConfig

REFERENCE_WIDTH = 128  # The width at which the constants were tuned; see journal/learning-tuning.md.


class WeightRole(NamedTuple):
    block_count: int
    density: float  # Relative number of coefficients per parameter.
    aspect_ratio: float  # Left rank divided by right rank.
    scale: float  # Relative learning rate.
    precision: float  # Relative RMS of the coefficients. Doubling it gives each of them one more bit.
    initial_deviation: float
    width_exponent: int  # `scale` and `initial_deviation` are divided by sqrt(width / REFERENCE_WIDTH) to this power.
    has_selection: bool = False  # Whether the left basis selects hidden units or tokens.
    is_partitioned: bool = False  # Whether each group of a direct exchange trains its own part of the selection.
    is_transposed: bool = False  # Whether the left basis belongs to the weight's input.


WEIGHT_ROLES = {
    "embedding": WeightRole(1, 1.5, 3.0, 4.0, 1.2, 1.0, 0, has_selection=True),
    "query_key_value": WeightRole(3, 0.8, 1.3, 0.85, 1.0, 0.05, 1),
    "attention_output": WeightRole(1, 0.8, 1.3, 0.7, 1.0, 0.02, 1),
    "gate_up": WeightRole(2, 1.0, 4.0, 1.0, 1.0, 0.05, 1, has_selection=True, is_partitioned=True),
    "down": WeightRole(1, 1.0, 4.0, 0.6, 1.0, 0.02, 1, has_selection=True, is_partitioned=True, is_transposed=True),
    "head": WeightRole(1, 5.0, 2.5, 0.65, 1.3, 0.02, 2, has_selection=True),
}


def get_weight_role(model: ModelConfig, name: str) -> WeightRole:
    """Return the role of the matrix `name`, adjusted to the model's width."""
    role = WEIGHT_ROLES[name.rpartition(".")[2]]
    factor = math.prod([math.sqrt(REFERENCE_WIDTH / model.width)] * role.width_exponent)
    return role._replace(scale=role.scale * factor, initial_deviation=role.initial_deviation * factor)
