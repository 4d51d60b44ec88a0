"""The shape of the decoder. It is part of the genesis, so this module imports no numerical library."""

import functools
import itertools
import math
from collections.abc import Mapping
from typing import Any, NamedTuple

import msgspec

from loom_mesh.learning.ranges import check_ranges

# 2**17 is the longest reduction of 8-bit products that fits an int32 accumulator.
MAX_VOCABULARY_SIZE = 2**17
_INCLUSIVE_RANGES = {
    "vocabulary_size": (2, MAX_VOCABULARY_SIZE),
    "width": (2, 2**15),
    "hidden_width": (1, 2**16),
    "layer_count": (1, 2**10),
    "head_count": (1, 2**10),
    "sequence_length": (1, 2**16),
    "key_value_head_count": (0, 2**10),
    "rotary_base": (1, 1e12),
    "norm_epsilon": (1e-20, 1),
    "input_bits": (8, 15),
}


class WeightPart(NamedTuple):
    """One tensor of a Hugging Face Llama model. A weight is its parts, stacked along the first axis."""

    llama_name: str
    rows: slice
    shape: tuple[int, ...]


@functools.cache
def _stack_parts(prefix: str, column_count: int | None, **row_counts: int) -> tuple[WeightPart, ...]:
    """`column_count` is None for a vector."""
    return tuple(
        WeightPart(
            f"{prefix}{name}.weight", slice(stop - count, stop), (count, column_count) if column_count else (count,)
        )
        for (name, count), stop in zip(row_counts.items(), itertools.accumulate(row_counts.values()), strict=True)
    )


class ModelConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A Llama decoder without biases. The default has 1,016,960 parameters."""

    vocabulary_size: int = 256
    width: int = 128
    hidden_width: int = 448
    layer_count: int = 4
    head_count: int = 4
    sequence_length: int = 128
    key_value_head_count: int = 0  # 0 means `head_count`; a divisor of it selects grouped-query attention.
    tie_embeddings: bool = False  # The output layer uses the weight "embedding", and there is no weight "head".
    rotary_base: float = 10_000.0
    norm_epsilon: float = 1e-5
    # Precision of the inputs of linear layers in the forward pass. More than 8 bits doubles those products; use 15 for
    # a model that was pretrained in floating point, whose loss is about 5% higher at 8. See journal/model-import.md.
    input_bits: int = 8

    def __post_init__(self) -> None:
        check_ranges(self, _INCLUSIVE_RANGES)
        if self.width % (2 * self.head_count):
            raise ValueError(f"width={self.width} must be a multiple of twice head_count={self.head_count}")
        if self.key_value_head_count and self.head_count % self.key_value_head_count:
            raise ValueError(
                f"key_value_head_count={self.key_value_head_count} must divide head_count={self.head_count}"
            )

    @property
    def head_width(self) -> int:
        return self.width // self.head_count

    @property
    def key_value_width(self) -> int:
        return (self.key_value_head_count or self.head_count) * self.head_width

    @property
    def weight_parts(self) -> dict[str, tuple[WeightPart, ...]]:
        """The weights in canonical order. Linear weights are [output, input]."""
        width, hidden_width, key_value_width = self.width, self.hidden_width, self.key_value_width
        parts = {"embedding": _stack_parts("model.", width, embed_tokens=self.vocabulary_size)}
        for layer in range(self.layer_count):
            prefix = f"model.layers.{layer}."
            layer_parts = {
                "attention_norm": _stack_parts(prefix, None, input_layernorm=width),
                "query_key_value": _stack_parts(
                    prefix + "self_attn.", width, q_proj=width, k_proj=key_value_width, v_proj=key_value_width
                ),
                "attention_output": _stack_parts(prefix + "self_attn.", width, o_proj=width),
                "mlp_norm": _stack_parts(prefix, None, post_attention_layernorm=width),
                "gate_up": _stack_parts(prefix + "mlp.", width, gate_proj=hidden_width, up_proj=hidden_width),
                "down": _stack_parts(prefix + "mlp.", hidden_width, down_proj=width),
            }
            parts |= {f"layers.{layer}.{name}": value for name, value in layer_parts.items()}
        parts["final_norm"] = _stack_parts("model.", None, norm=width)
        if not self.tie_embeddings:
            parts["head"] = _stack_parts("", width, lm_head=self.vocabulary_size)
        return parts

    @property
    def weight_shapes(self) -> dict[str, tuple[int, ...]]:
        return {name: (parts[-1].rows.stop, *parts[-1].shape[1:]) for name, parts in self.weight_parts.items()}

    @property
    def parameter_count(self) -> int:
        return sum(map(math.prod, self.weight_shapes.values()))


def split_llama_tensors(config: ModelConfig, weights: Mapping[str, Any]) -> dict[str, Any]:
    """Return views of `weights` under the tensor names of a Hugging Face Llama model."""
    check_weight_shapes(config.weight_shapes, weights)
    return {part.llama_name: weights[name][part.rows] for name, parts in config.weight_parts.items() for part in parts}


def check_weight_shapes(expected_shapes: Mapping[str, tuple[int, ...]], weights: Mapping[str, Any]) -> None:
    for name, expected_shape in expected_shapes.items():
        shape = tuple(weights[name].shape) if name in weights else None
        if shape != expected_shape:
            raise ValueError(f"weight {name!r} has {shape=}; expected {expected_shape}")


MODEL_PRESETS = {
    "tiny": ModelConfig(width=32, hidden_width=64, layer_count=2, head_count=2, sequence_length=32),
    "1m": ModelConfig(),
    "10m": ModelConfig(width=320, hidden_width=896, layer_count=8, head_count=5, sequence_length=256),
    "100m": ModelConfig(
        vocabulary_size=8192, width=768, hidden_width=2176, layer_count=12, head_count=12, sequence_length=1024
    ),
    "1.3b": ModelConfig(
        vocabulary_size=32768, width=2048, hidden_width=5248, layer_count=24, head_count=16, sequence_length=2048
    ),
}
