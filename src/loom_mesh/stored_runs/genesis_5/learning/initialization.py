"""Initial weights: random, plus attention patterns that would otherwise take many epochs of sketches to learn.

The patterns do not depend on the data. Heads attend to one of the previous few positions, except in layer 1, where they
attend to positions that follow an earlier occurrence of the current context, and predict the token there (induction
heads). For these, layer 0 copies the first embedding channels of the previous tokens into reserved channels.
See journal/learning-tuning.md.
"""

import math
from collections.abc import Iterator

import numpy as np

from loom_mesh.exact.formulas import ROUNDING_OFFSET, clear_mantissa
from loom_mesh.exact.interface import FloatArray
from loom_mesh.exact.rotary import build_rotary_tables
from loom_mesh.stored_runs.genesis_4.learning.model_config import ModelConfig
from loom_mesh.stored_runs.genesis_4.learning.training_config import TrainingConfig
from loom_mesh.stored_runs.genesis_5.learning.model import INITIAL_WEIGHT_BOUND, initialize_weights

POSITION_LOGIT = 21.0  # Attention logit at a head's preferred offset.
MATCH_LOGIT = 10.0  # Attention logit of a position whose context matches.
COPY_LOGIT = 8.0  # Output logit of a token on which all induction heads agree.
COPY_GAIN = 1.6  # Gain of all induction heads together, from a token's channels to the prediction channels.
CONSTANT_VALUE = 1.5  # Of the last eighth of the embedding channels, which replace the bias that the model lacks.
MAX_OFFSET = 4
MIN_HEAD_WIDTH = 8
MIN_ROUNDED_SIZE = 2**21  # Matrices of this size start on a grid, so that they compress well.
LEVELS_PER_DEVIATION = 64
REFERENCE_WIDTH = 128
# The standard deviation at REFERENCE_WIDTH, and the power of sqrt(REFERENCE_WIDTH / width) that scales it.
_DEVIATIONS = {
    "embedding": (1.0, 0),
    "query_key_value": (0.05, 1),
    "attention_output": (0.02, 1),
    "gate_up": (0.05, 1),
    "down": (0.02, 1),
    "head": (0.02, 2),
}


def compute_initial_deviation(model: ModelConfig, name: str) -> float:
    deviation, width_exponent = _DEVIATIONS[name.rpartition(".")[2]]
    return deviation * math.prod([math.sqrt(REFERENCE_WIDTH / model.width)] * width_exponent)


def _add_offset_attention(query: FloatArray, key: FloatArray, offset: int, rotary_base: float) -> None:
    """Make one head's fast rotary channels, in `query` and `key` [head_width, width], prefer `offset` tokens back."""
    head_width, constant_count = len(query), query.shape[1] // 8
    pairs = np.arange(3 * head_width // 16)
    gain = math.sqrt(POSITION_LOGIT * math.sqrt(head_width) / len(pairs)) / (constant_count * CONSTANT_VALUE)
    cosine, sine = build_rotary_tables(offset + 1, head_width, rotary_base)[2:, offset, pairs, None]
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


def _add_attention_patterns(model: ModelConfig, weights: dict[str, FloatArray], layer: int | None) -> None:
    """`weights` are those of `layer`, or those outside the layers."""
    features = np.arange(model.head_width // 4 * 2)
    copied_token_count = min(MAX_OFFSET, model.head_count) - 1
    predictions = features + len(features) * (copied_token_count + 1)
    if layer is None:
        weights["embedding"][:, -(model.width // 8) :] = CONSTANT_VALUE
        weights["embedding"][:, len(features) : predictions[-1] + 1] = 0
        weights["head"][:, predictions] = weights["embedding"][:, features] * (COPY_LOGIT / COPY_GAIN / len(features))
        return
    name, output = f"layers.{layer}.query_key_value", weights[f"layers.{layer}.attention_output"]
    queries, keys, values = (
        weights[name][part.rows].reshape(-1, model.head_width, model.width) for part in model.weight_parts[name]
    )
    for head, query in enumerate(queries):
        key_head = head * len(keys) // len(queries)
        key, value = keys[key_head], values[key_head]
        if layer == 1:
            _add_match_attention(query, key, len(features), copied_token_count - key_head % copied_token_count)
            value[features] = np.eye(len(features), model.width)
            output[predictions, features + head * model.head_width] = COPY_GAIN / model.head_count
        else:
            _add_offset_attention(query, key, head % MAX_OFFSET + 1, model.rotary_base)
        if layer == 0 and head < copied_token_count:
            value[features] = np.eye(len(features), model.width)
            output[features + len(features) * (head + 1), features + head * model.head_width] = 1


def _create_layer_weights(model: ModelConfig, training: TrainingConfig, layer: int | None) -> dict[str, FloatArray]:
    prefix = "" if layer is None else f"layers.{layer}"
    names = [name for name in model.weight_shapes if name.rpartition(".")[0] == prefix]
    weights = initialize_weights(model, training.seed, names)
    # The tuned deviations and the patterns need an embedding that is far larger than the output layer.
    is_untied = not model.tie_embeddings
    for name, weight in weights.items():
        if weight.ndim == 2 and is_untied:
            weight *= compute_initial_deviation(model, name) * math.sqrt(3) / INITIAL_WEIGHT_BOUND
    if (
        training.initial_attention_patterns
        and is_untied
        and model.head_width >= MIN_HEAD_WIDTH
        and model.head_count > 1
    ):
        _add_attention_patterns(model, weights, layer)
    for name, weight in weights.items():
        if weight.size >= MIN_ROUNDED_SIZE:
            spacing = clear_mantissa(np.float32(compute_initial_deviation(model, name) / LEVELS_PER_DEVIATION))
            weight += spacing * ROUNDING_OFFSET
            weight -= spacing * ROUNDING_OFFSET
    return weights


def iterate_initial_weights(model: ModelConfig, training: TrainingConfig) -> Iterator[tuple[str, FloatArray]]:
    """Create one layer at a time, so that a large model never exists in float32."""
    for layer in (None, *range(model.layer_count)):
        yield from _create_layer_weights(model, training, layer).items()
