"""Ranks of the cores, and their positions in the coefficient vector.

In one epoch a block of rows of a weight changes by `scale * output_basis @ core @ input_basis.T`. Only the cores are
trained and sent. The blocks of a fused weight share one input basis. Norm gains stay at 1, because the matrix that
follows each of them can express the same change.
"""

import bisect
import itertools
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from loom_mesh.exact.interface import FloatArray, Tensor
from loom_mesh.learning.interface import SketchLayout
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.slice_codec import BLOCK_SIZE, OVERHEAD_BYTES

REFERENCE_WIDTH = 128  # The width at which the constants were tuned; see journal/learning-tuning.md.
BITS_PER_COEFFICIENT = 2.5  # In the sketch and the delta together. Each of them gets at least 1.
MIN_SLICE_BYTES = 16
REFERENCE_DENSITY = 0.06


class WeightRole(NamedTuple):
    block_count: int
    density: float  # Relative number of coefficients per parameter.
    aspect_ratio: float  # Output rank divided by input rank.
    scale: float  # Relative learning rate and quantization step.
    initial_deviation: float
    width_exponent: int  # `scale` and `initial_deviation` are divided by sqrt(width / REFERENCE_WIDTH) to this power.


WEIGHT_ROLES = {
    "embedding": WeightRole(1, 2.0, 1.0, 5.0, 1.0, 0),
    "query_key_value": WeightRole(3, 1.7, 1.3, 0.6, 0.05, 1),
    "attention_output": WeightRole(1, 1.8, 1.3, 0.5, 0.02, 1),
    "gate_up": WeightRole(2, 0.8, 3.0, 1.0, 0.05, 1),
    "down": WeightRole(1, 1.1, 0.45, 0.6, 0.02, 1),
    "head": WeightRole(1, 5.0, 1.5, 0.5, 0.02, 2),
}


def get_weight_role(model: ModelConfig, name: str) -> WeightRole:
    """Return the role of the matrix `name`, adjusted to the model's width."""
    role = WEIGHT_ROLES[name.rpartition(".")[2]]
    factor = math.prod([math.sqrt(REFERENCE_WIDTH / model.width)] * role.width_exponent)
    return role._replace(scale=role.scale * factor, initial_deviation=role.initial_deviation * factor)


class Core(NamedTuple):
    rows: slice  # The block of the weight.
    output_basis: str
    input_basis: str
    shape: tuple[int, int]  # (output rank, input rank)
    offset: int
    scale: float

    def select_coefficients(self, vector: Tensor) -> Tensor:
        """Return this core as a view of the coefficient vector."""
        return vector[self.offset : self.offset + math.prod(self.shape)].reshape(self.shape)


def _allocate_cores(model: ModelConfig, density: float) -> tuple[dict[str, list[Core]], int]:
    """Return the cores of each weight and their total size."""
    cores: dict[str, list[Core]] = {}
    offset = 0
    shapes = {name: shape for name, shape in model.weight_shapes.items() if len(shape) == 2}
    for name in sorted(shapes, key=lambda name: name.rpartition(".")[2]):  # Cores of one shape are adjacent.
        role = get_weight_role(model, name)
        row_count, column_count = shapes[name][0] // role.block_count, shapes[name][1]
        size = density * role.density * row_count * column_count
        input_rank = max(1, min(column_count, round(max(math.sqrt(size / role.aspect_ratio), size / row_count))))
        output_rank = max(1, min(row_count, round(size / input_rank)))
        # Larger cores take smaller steps, so that the norm of the weight change does not grow with the byte limits.
        scale = role.scale * math.sqrt(REFERENCE_DENSITY / min(max(density, REFERENCE_DENSITY / 2), 1))
        for index in range(role.block_count):
            rows = slice(index * row_count, (index + 1) * row_count)
            core = Core(rows, f"{name}/output{index}", f"{name}/input", (output_rank, input_rank), offset, scale)
            cores.setdefault(name, []).append(core)
            offset += output_rank * input_rank
    return cores, offset


class CoreLayout:
    """Coefficient `index` belongs to slice `index % slice_count`, so all slices have the same statistics."""

    def __init__(self, model: ModelConfig, layout: SketchLayout) -> None:
        if layout.group_count < 1 or layout.pipeline_depth not in (1, 2):
            raise ValueError(f"{layout} must have a positive group_count and a pipeline_depth of 1 or 2")
        if min(layout.sketch_slice_bytes, layout.delta_slice_bytes) < MIN_SLICE_BYTES:
            raise ValueError(f"{layout} must allow at least {MIN_SLICE_BYTES} bytes per slice")
        bit_counts = [8 * (limit - OVERHEAD_BYTES) for limit in (layout.sketch_slice_bytes, layout.delta_slice_bytes)]
        slice_capacity = min(sum(bit_counts) / BITS_PER_COEFFICIENT, *bit_counts)
        resolution = 2**16
        numerator = bisect.bisect_right(
            range(1, 4 * resolution),
            slice_capacity * layout.sketch_slice_count,
            key=lambda value: _allocate_cores(model, value / resolution)[1],
        )
        self.cores, coefficient_count = _allocate_cores(model, numerator / resolution)
        self.slice_count = layout.sketch_slice_count
        self.slice_length = -(-coefficient_count // (self.slice_count * BLOCK_SIZE)) * BLOCK_SIZE
        self.vector_length = self.slice_length * self.slice_count  # Includes padding.
        self.basis_shapes: dict[str, tuple[int, int]] = {}
        for name, shape in model.weight_shapes.items():
            for core in self.cores.get(name, ()):
                self.basis_shapes[core.input_basis] = (shape[1], core.shape[1])
                self.basis_shapes[core.output_basis] = (core.rows.stop - core.rows.start, core.shape[0])

    def select_stacks(self, vector: Tensor) -> Iterator[Tensor]:
        """Yield views [core, output rank, input rank] that cover the coefficient vector, without its padding."""
        for shape, group in itertools.groupby(itertools.chain(*self.cores.values()), lambda core: core.shape):
            cores = list(group)
            yield vector[cores[0].offset : cores[-1].offset + math.prod(shape)].reshape(-1, *shape)

    def split_vector(self, vector: FloatArray) -> list[FloatArray]:
        return list(np.ascontiguousarray(vector.reshape(-1, self.slice_count).T))

    def join_slices(self, slices: list[FloatArray]) -> FloatArray:
        return np.stack(slices, 1).ravel()
