"""Initial weights: random, plus attention patterns that would otherwise take many epochs of sketches to learn.

The patterns do not depend on the data. Heads attend to one of the previous few positions, except in layer 1, where they
attend to positions that follow an earlier occurrence of the current context, and predict the token there (induction
heads). For these, layer 0 copies the first embedding channels of the previous tokens into reserved channels.
See journal/learning-tuning.md.
"""

import math

import numpy as np

from loom_mesh.exact.formulas import ROUNDING_OFFSET, clear_mantissa
from loom_mesh.exact.interface import FloatArray
from loom_mesh.exact.rotary import build_rotary_tables
from loom_mesh.stored_runs.genesis_2.learner.interface import TrainingConfig
from loom_mesh.stored_runs.genesis_2.learner.weight_roles import get_weight_role
from loom_mesh.stored_runs.genesis_4.learning.model import INITIAL_WEIGHT_BOUND, initialize_weights
from loom_mesh.stored_runs.genesis_4.learning.model_config import ModelConfig

POSITION_LOGIT = 21.0  # Attention logit at a head's preferred offset.
MATCH_LOGIT = 10.0  # Attention logit of a position whose context matches.
COPY_LOGIT = 8.0  # Output logit of a token on which all induction heads agree.
COPY_GAIN = 1.6  # Gain of all induction heads together, from a token's channels to the prediction channels.
CONSTANT_VALUE = 1.5  # Of the last eighth of the embedding channels, which replace the bias that the model lacks.
MAX_OFFSET = 4
MIN_HEAD_WIDTH = 8
MIN_GRID_SIZE = 2**21  # Matrices of this size start on a grid.
LEVELS_PER_DEVIATION = 64


def _add_offset_attention(query: FloatArray, key: FloatArray, offset: int) -> None:
    """Make one head's fast rotary channels, in `query` and `key` [head_width, width], prefer `offset` tokens back."""
    head_width, constant_count = len(query), query.shape[1] // 8
    pairs = np.arange(3 * head_width // 16)
    gain = math.sqrt(POSITION_LOGIT * math.sqrt(head_width) / len(pairs)) / (constant_count * CONSTANT_VALUE)
    cosine, sine = build_rotary_tables(offset + 1, head_width)[2:, offset, pairs, None]
    key[pairs, -constant_count:], key[pairs + head_width // 2, -constant_count:] = gain, 0
    query[pairs, -constant_count:], query[pairs + head_width // 2, -constant_count:] = cosine * gain, sine * -gain


def _add_match_attention(query: FloatArray, key: FloatArray, feature_count: int, context_length: int) -> None:
    """Make one head's slow rotary channels compare the last `context_length` tokens with those before each key."""
    half = len(query) // 2
    channels = np.flatnonzero(np.arange(2 * half) % half >= half - feature_count // 2)
    columns = np.arange(feature_count) + feature_count * (np.arange(feature_count) % context_length)
    gain = math.sqrt(MATCH_LOGIT * math.sqrt(2 * half) / feature_count)
    query[channels] = key[channels] = 0
    query[channels, columns] = key[channels, columns + feature_count] = gain


def _add_attention_patterns(model: ModelConfig, weights: dict[str, FloatArray]) -> None:
    features = np.arange(model.head_width // 4 * 2)
    copied_token_count = min(MAX_OFFSET, model.head_count) - 1
    weights["embedding"][:, -(model.width // 8) :] = CONSTANT_VALUE
    predictions = features + len(features) * (copied_token_count + 1)
    weights["embedding"][:, len(features) : predictions[-1] + 1] = 0
    weights["head"][:, predictions] = weights["embedding"][:, features] * (COPY_LOGIT / COPY_GAIN / len(features))
    for layer in range(model.layer_count):
        projections = weights[f"layers.{layer}.query_key_value"].reshape(3, model.head_count, -1, model.width)
        output = weights[f"layers.{layer}.attention_output"]
        for head, (query, key, value) in enumerate(projections.swapaxes(0, 1)):
            if layer == 1:
                _add_match_attention(query, key, len(features), copied_token_count - head % copied_token_count)
                value[features] = np.eye(len(features), model.width)
                output[predictions, features + head * model.head_width] = COPY_GAIN / model.head_count
            else:
                _add_offset_attention(query, key, head % MAX_OFFSET + 1)
            if layer == 0 and head < copied_token_count:
                value[features] = np.eye(len(features), model.width)
                output[features + len(features) * (head + 1), features + head * model.head_width] = 1


def create_initial_weights(model: ModelConfig, training: TrainingConfig) -> dict[str, FloatArray]:
    weights = initialize_weights(model, training.seed)
    for name, weight in weights.items():
        if weight.ndim == 2:
            weight *= get_weight_role(model, name).initial_deviation * math.sqrt(3) / INITIAL_WEIGHT_BOUND
    if training.initial_attention_patterns and model.head_width >= MIN_HEAD_WIDTH and model.head_count > 1:
        _add_attention_patterns(model, weights)
    for name, weight in weights.items():
        if weight.size >= MIN_GRID_SIZE:
            spacing = clear_mantissa(np.float32(get_weight_role(model, name).initial_deviation / LEVELS_PER_DEVIATION))
            weight += spacing * ROUNDING_OFFSET
            weight -= spacing * ROUNDING_OFFSET
    return weights
