"""The shape of the decoder. It is part of the genesis, so this module imports no numerical library."""

import math

import msgspec

from loom_mesh.learning.ranges import check_ranges

# 2**17 is the longest reduction of 8-bit products that fits an int32 accumulator.
_INCLUSIVE_RANGES = {
    "vocabulary_size": (2, 2**17),
    "width": (2, 2**15),
    "hidden_width": (1, 2**16),
    "layer_count": (1, 2**10),
    "head_count": (1, 2**10),
    "sequence_length": (1, 2**16),
}


class ModelConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A Llama decoder without biases, tied embeddings or grouped queries. The default has 1,016,960 parameters."""

    vocabulary_size: int = 256
    width: int = 128
    hidden_width: int = 448
    layer_count: int = 4
    head_count: int = 4
    sequence_length: int = 128

    def __post_init__(self) -> None:
        check_ranges(self, _INCLUSIVE_RANGES)
        if self.width % (2 * self.head_count):
            raise ValueError(f"width={self.width} must be a multiple of twice head_count={self.head_count}")

    @property
    def head_width(self) -> int:
        return self.width // self.head_count

    @property
    def weight_shapes(self) -> dict[str, tuple[int, ...]]:
        """Shapes in canonical order. Linear weights are [output, input]; fused ones are stacked along the output."""
        layer_shapes = {
            "attention_norm": (self.width,),
            "query_key_value": (3 * self.width, self.width),
            "attention_output": (self.width, self.width),
            "mlp_norm": (self.width,),
            "gate_up": (2 * self.hidden_width, self.width),
            "down": (self.width, self.hidden_width),
        }
        shapes: dict[str, tuple[int, ...]] = {"embedding": (self.vocabulary_size, self.width)}
        for layer in range(self.layer_count):
            shapes |= {f"layers.{layer}.{name}": shape for name, shape in layer_shapes.items()}
        return shapes | {"final_norm": (self.width,), "head": (self.vocabulary_size, self.width)}

    @property
    def parameter_count(self) -> int:
        return sum(map(math.prod, self.weight_shapes.values()))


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
