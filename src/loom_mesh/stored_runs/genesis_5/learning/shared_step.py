"""The optimizer that all nodes share: it turns a delta's coefficients of one matrix into a step of its weights.

Each coefficient is divided by its running RMS, which is a product of factors for its row, its column and its level. The
quotient is clipped, so the size of a step is bounded whatever the delta holds.
"""

import functools
import math
from typing import NamedTuple

import numpy as np
from numba import types

from loom_mesh.exact.cpu.compiler import INDICES, compile_kernel
from loom_mesh.exact.elementwise import get_scratch_matrix, map_elements, round_to_codes, scatter_elements
from loom_mesh.exact.formulas import Values, clear_mantissa
from loom_mesh.exact.interface import Backend, FloatArray, IntegerArray, Tensor
from loom_mesh.exact.random_numbers import generate_uniform
from loom_mesh.stored_runs.genesis_4.learning.matrices import Matrix
from loom_mesh.stored_runs.genesis_4.learning.variance_codes import VarianceCodes, encode_variances
from loom_mesh.stored_runs.genesis_5.learning.checkpoint import LEVEL_COUNT
from loom_mesh.stored_runs.genesis_5.learning.factors import EIGENVALUE_FLOOR, rotate_matrix
from loom_mesh.stored_runs.genesis_5.learning.hyperparameters import Hyperparameters, compute_power
from loom_mesh.stored_runs.genesis_5.learning.interface import Arrays, Checkpoint
from loom_mesh.stored_runs.genesis_5.learning.schedule import (
    FACTORS,
    MatrixSchedule,
    Selection,
    compute_damping,
    multiply_factors,
)
from loom_mesh.stored_runs.genesis_5.learning.tensor_store import load_tensor
from loom_mesh.stored_runs.genesis_5.learning.weights import MAX_CODE

MAX_DEVIATIONS = 3.0  # Bound on a coefficient in a step, relative to its running RMS.
LINE_PRIOR_COUNT, LEVEL_PRIOR_COUNT = 3, 8  # A factor is shrunk to its prior as if by this many samples.
MOMENT_DECAY = 0.955
GRID_SHARE = 0.25  # Bounds the spacing of the weights, relative to a step's RMS. Coarser weights compress better.
MIN_STATISTIC = 2.0**-30  # Keeps sums that only decay positive.


class MatrixDelta(NamedTuple):
    schedule: MatrixSchedule
    selection: Selection
    values: FloatArray
    confidences: FloatArray  # For each value, the square root of the share of the groups that it averages.


def create_moments(matrix: Matrix) -> FloatArray:
    """Return decaying sums of squares and sample counts, for each row, then each column, then each level."""
    return np.full((2, sum(matrix.shape) + LEVEL_COUNT), MIN_STATISTIC, np.float32)


def _estimate_line_moments(statistics: FloatArray) -> FloatArray:
    sums, counts = statistics[:, :-LEVEL_COUNT] + LINE_PRIOR_COUNT
    moments: FloatArray = sums / counts
    return moments


def _estimate_level_moments(statistics: FloatArray) -> FloatArray:
    sums, counts = statistics[:, -LEVEL_COUNT:]
    mean = sums.cumsum()[-1] / counts.cumsum()[-1]
    moments: FloatArray = (sums + mean * LEVEL_PRIOR_COUNT) / (counts + LEVEL_PRIOR_COUNT)
    return moments


def create_forecast(tensors: Arrays, matrix: Matrix) -> VarianceCodes:
    """Return the concatenated fields of the `Forecast` for the tasks whose base has `tensors`."""
    spectra = [tensors[f"{axis.name}/spectrum"] + EIGENVALUE_FLOOR for axis in (matrix.rows, matrix.columns)]
    statistics = tensors[f"{matrix.name}/moments"]
    level_moments = _estimate_level_moments(statistics)
    return encode_variances(np.concatenate([*spectra, _estimate_line_moments(statistics), level_moments]))


@compile_kernel(types.Array(types.float32, 2, "A"), INDICES, FACTORS)
def _add_samples(statistics: FloatArray, keys: IntegerArray, values: FloatArray) -> None:
    """Add the squares and the count of `values` by key. It adds in order, so the bits are portable."""
    totals = np.zeros(statistics.shape)
    for index, key in enumerate(keys):
        totals[0, key] += values[index] * values[index]
        totals[1, key] += 1
    for position in np.ndindex(totals.shape):
        statistics[position] += totals[position]


@functools.lru_cache(16)
def _compute_level_sizes(max_period: int, exponent: float) -> FloatArray:
    return np.array(
        [compute_power(min(1 << level, max_period) + 3, exponent) for level in range(LEVEL_COUNT)], np.float32
    )


def _step_weights(
    change: Values,
    row_scale: Values,
    codes: Values,
    decay: Values,
    spacing: Values,
    row_noise: Values,
    column_noise: Values,
) -> tuple[Values]:
    """Round stochastically to multiples of `spacing`, so that steps below it still move the weights on average."""
    noise = row_noise + column_noise
    noise = noise - round_to_codes(noise, 2.0)
    target = (codes - (change * row_scale + codes * decay)) * (1.0 / spacing)
    return (round_to_codes(target + noise, (MAX_CODE + 1.0) / spacing - 1.0) * spacing,)


class WeightStep(NamedTuple):
    """The change of one matrix's codes by one delta."""

    matrix: Matrix
    bases: Arrays
    indices: Tensor  # Of the selected coefficients.
    values: Tensor
    row_scales: Values
    decay: float
    spacings: FloatArray
    noise: FloatArray  # For each row, then each column.

    def apply_to_codes(self, backend: Backend, codes: Tensor) -> Tensor:
        coefficients = get_scratch_matrix(backend, "coefficients", self.matrix.shape)
        coefficients[...] = 0
        scatter_elements(coefficients, load_tensor(backend, self.indices), load_tensor(backend, self.values))
        change = rotate_matrix(backend, self.bases, self.matrix, coefficients, is_inverse=True)
        del coefficients
        row_count = self.matrix.rows.length
        operands = change, self.row_scales, codes, self.decay, self.spacings
        noise = self.noise[:row_count, None], self.noise[None, row_count:]
        return map_elements(backend, _step_weights, operands + noise, "int16")[0]


def compute_step(
    parent: Checkpoint,
    delta: MatrixDelta,
    hyperparameters: Hyperparameters,
    rate: float,
    decay: float,
) -> tuple[WeightStep, FloatArray]:
    """Return the matrix's step and new moments. `rate` is the RMS of a full step, and `decay` the weights' decay."""
    (schedule, selection, values, confidences), matrix = delta, delta.schedule.matrix
    sizes = _compute_level_sizes(min(parent.epoch + 1, 1 << LEVEL_COUNT), hyperparameters.period_exponent)
    square_sum = math.fsum(np.bincount(selection.levels, None, LEVEL_COUNT) * (sizes * sizes))
    if not confidences.all():
        present = np.flatnonzero(confidences)
        selection, values, confidences = (
            Selection(*(item[present] for item in selection)),
            values[present],
            confidences[present],
        )
    indices, rows, columns, levels = selection
    row_count = matrix.rows.length

    values = values * confidences * schedule.predict_deviations(selection)
    statistics = np.maximum(parent.tensors[f"{matrix.name}/moments"] * MOMENT_DECAY, MIN_STATISTIC)
    _add_samples(statistics[:, -LEVEL_COUNT:], levels, values)
    values /= np.sqrt(_estimate_level_moments(statistics)).take(levels)
    _add_samples(statistics[:, :row_count], rows, values)
    _add_samples(statistics[:, row_count:-LEVEL_COUNT], columns, values)
    deviations = np.sqrt(_estimate_line_moments(statistics))
    values /= multiply_factors(deviations, rows, deviations[row_count:], columns)

    row_factors, column_factors, damping_rms = schedule.compute_damping_factors(hyperparameters.damping_variance)
    values = values.clip(-MAX_DEVIATIONS, MAX_DEVIATIONS) * confidences * sizes.take(levels)
    values *= compute_damping(multiply_factors(row_factors, rows, column_factors, columns), 1.0)

    code_rates = rate / parent.tensors[f"{matrix.name}/units"]
    row_scales = code_rates * (math.sqrt(math.prod(matrix.shape) / max(1, square_sum)) / damping_rms)
    spacings = clear_mantissa(code_rates * GRID_SHARE).clip(1, 256)
    noise = generate_uniform(parent.epoch, matrix.name, (sum(matrix.shape),))
    basis_names = (f"{axis.name}/basis" for axis in (matrix.rows, matrix.columns) if axis.has_basis)
    bases = {name: parent.tensors[name] for name in basis_names}
    return WeightStep(matrix, bases, indices, values, row_scales, decay, spacings, noise), statistics
