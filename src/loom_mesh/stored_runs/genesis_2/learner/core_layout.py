"""Positions of the cores in the coefficient vector.

In one epoch a block of rows of a weight, or its transpose, changes by `scale * left_basis @ core @ right_basis.T`. Only
the cores and the norm gains are trained and sent. The right basis spans a subspace of the model's width. So does the
left basis of an attention weight; the other left bases select hidden units or tokens.
"""

import itertools
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from loom_mesh.exact.interface import FloatArray, Tensor
from loom_mesh.stored_runs.genesis_2.learner.interface import SketchLayout
from loom_mesh.stored_runs.genesis_2.learner.ranks import (
    RANK_WARMUP_EPOCHS,
    count_coefficients,
    get_partition_count,
    select_core_shapes,
)
from loom_mesh.stored_runs.genesis_2.learner.weight_roles import WeightRole, get_weight_role
from loom_mesh.stored_runs.genesis_4.learning.model_config import ModelConfig

REFERENCE_DENSITY = 0.08
GAIN_COPY_COUNT = 4  # A norm gain needs more precision than a core's entry, so it is the mean of several coefficients.
GAIN_SCALE = 1.5  # As `WeightRole.scale`.
GAIN_PRECISION = 1.5  # As `WeightRole.precision`.
MIN_SLICE_BYTES = 16


class Core(NamedTuple):
    rows: slice  # The block of the weight.
    role: WeightRole
    left_basis: str
    right_basis: str
    shape: tuple[int, int]  # (left rank, right rank)
    offset: int
    scale: float

    def select_coefficients(self, vector: Tensor) -> Tensor:
        """Return this core as a view of the coefficient vector."""
        return vector[self.offset : self.offset + math.prod(self.shape)].reshape(self.shape)


class CoreLayout:
    """The coefficient vector of one epoch: copies of the norm gains, the cores, then padding.

    Only `cores` depends on `epoch`, whose default gives the final ranks. Coefficient `index` belongs to slice
    `index % slice_count`, so all slices have the same statistics.
    """

    def __init__(
        self, model: ModelConfig, layout: SketchLayout, epoch: int | None = None, *, is_union: bool = False
    ) -> None:
        if layout.group_count < 1 or layout.pipeline_depth not in (1, 2):
            raise ValueError(f"{layout} must have a positive group_count and a pipeline_depth of 1 or 2")
        if min(layout.sketch_slice_bytes, layout.delta_slice_bytes) < MIN_SLICE_BYTES:
            raise ValueError(f"{layout} must allow at least {MIN_SLICE_BYTES} bytes per slice")
        self.partition_count = get_partition_count(model, layout)
        final_shapes = select_core_shapes(model, layout, RANK_WARMUP_EPOCHS, is_union)
        shapes = select_core_shapes(model, layout, epoch or RANK_WARMUP_EPOCHS, is_union)
        weight_shapes = model.weight_shapes
        roles = {name: get_weight_role(model, name) for name in shapes}
        self.gain_names = [name for name, shape in weight_shapes.items() if len(shape) == 1]
        self._gain_shape = (GAIN_COPY_COUNT, len(self.gain_names), model.width)
        offset = math.prod(self._gain_shape)
        self.slice_count = layout.sketch_slice_count
        self.slice_length = -(-(offset + count_coefficients(model, final_shapes)) // self.slice_count)
        self.vector_length = self.slice_length * self.slice_count

        # Larger cores take smaller steps, so that the norm of the weight change does not grow with the byte limits.
        group_coefficient_count = count_coefficients(
            model, select_core_shapes(model, layout, epoch or RANK_WARMUP_EPOCHS, False)
        )
        density = max(group_coefficient_count / model.parameter_count, REFERENCE_DENSITY / 2)
        self.cores: dict[str, list[Core]] = {name: [] for name in shapes}
        self.dense_shapes: dict[str, tuple[int, int]] = {}  # (dimension, rank)
        self.selection_shapes: dict[str, tuple[int, int]] = {}  # An epoch's cores use the first entries.
        for name, role in roles.items():
            row_count = weight_shapes[name][0] // role.block_count
            for index in range(role.block_count):
                rows = slice(index * row_count, (index + 1) * row_count)
                left, right = f"{name}/left{index}", f"{name}/right"
                scale = role.scale / role.precision * math.sqrt(REFERENCE_DENSITY / density)
                self.cores[name].append(Core(rows, role, left, right, shapes[name], offset, scale))
                offset += math.prod(shapes[name])
                left_shapes = self.selection_shapes if role.has_selection else self.dense_shapes
                left_shapes[left] = (weight_shapes[name][1] if role.is_transposed else row_count, final_shapes[name][0])
                self.dense_shapes[right] = (model.width, final_shapes[name][1])
        all_cores = itertools.chain(*self.cores.values())
        self._role_groups = [list(group) for _, group in itertools.groupby(all_cores, lambda core: core.role)]
        self.stack_precisions = [GAIN_PRECISION, *(cores[0].role.precision for cores in self._role_groups)]

    def select_gains(self, vector: Tensor) -> Tensor:
        """Return the view [copy, norm, width] of the coefficient vector."""
        return vector[: math.prod(self._gain_shape)].reshape(self._gain_shape)

    def compute_gain_changes(self, vector: Tensor) -> dict[str, Tensor]:
        total: Tensor = sum(self.select_gains(vector))
        return dict(zip(self.gain_names, total * (GAIN_SCALE / GAIN_PRECISION / GAIN_COPY_COUNT), strict=True))

    def select_stacks(self, vector: Tensor) -> Iterator[Tensor]:
        """Yield views [matrix, row, column] that cover the coefficient vector, without its padding."""
        yield self.select_gains(vector)
        for cores in self._role_groups:
            shape = cores[0].shape
            yield vector[cores[0].offset : cores[-1].offset + math.prod(shape)].reshape(-1, *shape)

    def split_vector(self, vector: FloatArray) -> list[FloatArray]:
        return list(np.ascontiguousarray(vector.reshape(-1, self.slice_count).T))

    def join_slices(self, slices: list[FloatArray]) -> FloatArray:
        return np.stack(slices, 1).ravel()
