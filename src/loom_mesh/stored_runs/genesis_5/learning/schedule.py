"""The public schedule: which coefficients every group sends in an epoch, and their expected magnitudes.

A coefficient's level follows from its row and its column, and it is sent when its phase is a multiple of `2**level`.
So the schedule keeps no state per coefficient, no index travels, and the sketches of all groups add.
"""

import bisect
import functools
from typing import NamedTuple

import numpy as np
from numba import types
from numpy.typing import NDArray

from loom_mesh.exact.cpu.compiler import INDICES, compile_kernel
from loom_mesh.exact.formulas import Values
from loom_mesh.exact.interface import FloatArray, IntegerArray
from loom_mesh.stored_runs.genesis_4.learning.matrices import Matrix, list_matrices
from loom_mesh.stored_runs.genesis_4.learning.model_config import ModelConfig
from loom_mesh.stored_runs.genesis_4.learning.variance_codes import (
    CODES_PER_OCTAVE,
    UNIT_CODE,
    VarianceCodes,
    encode_variances,
    get_power_table,
)
from loom_mesh.stored_runs.genesis_5.learning.checkpoint import LEVEL_COUNT
from loom_mesh.stored_runs.genesis_5.learning.epoch_settings import EpochSettings
from loom_mesh.stored_runs.genesis_5.learning.hyperparameters import ROLES, compute_power, count_coefficients
from loom_mesh.stored_runs.genesis_5.learning.interface import Checkpoint

# A coefficient's frequency is proportional to these powers of its K-FAC variance and of its second moment.
FREQUENCY_EXPONENT, MOMENT_EXPONENT = 0.27, 0.3
FACTORS = types.Array(types.float32, 1, "C")
_PRIORITY_COUNT = 2048  # A priority is the logarithm of a frequency, as the sum of terms for a row and a column.
_ROW_STRIDE = 21  # Odd, so that the rows of a column take turns evenly.


class Forecast(NamedTuple):
    """What the base of an epoch predicts about one matrix. A checkpoint holds those of all epochs in the pipeline."""

    row_variances: VarianceCodes  # K-FAC's spectra, which whiten the gradients.
    column_variances: VarianceCodes
    row_moments: VarianceCodes  # Factors of the second moments of a delta.
    column_moments: VarianceCodes
    level_moments: VarianceCodes


class Selection(NamedTuple):
    """One entry per selected coefficient of a matrix."""

    indices: IntegerArray  # Into the flattened matrix.
    rows: IntegerArray
    columns: IntegerArray
    levels: IntegerArray


def read_forecast(checkpoint: Checkpoint, matrix: Matrix, epoch: int) -> Forecast:
    codes = checkpoint.tensors[f"{matrix.name}/forecasts"][epoch - checkpoint.epoch - 1]
    rows, lines = matrix.rows.length, sum(matrix.shape)
    return Forecast(
        codes[:rows],
        codes[rows:lines],
        codes[lines : lines + rows],
        codes[lines + rows : 2 * lines],
        codes[2 * lines :],
    )


def compute_damping(row_factor: Values, column_factor: Values) -> Values:
    return 1.0 / (row_factor * column_factor + 1.0)


@compile_kernel(INDICES, INDICES, INDICES, INDICES, types.Array(types.int64, 2, "C"))
def _write_selection(
    row_priorities: IntegerArray,
    column_priorities: IntegerArray,
    levels: IntegerArray,
    first_columns: IntegerArray,
    selection: NDArray[np.int64],
) -> int:
    """Fill the fields of a `Selection`, and return its length. Only columns at a row's shortest period are visited."""
    count, column_count, max_priority = 0, len(column_priorities), column_priorities.max()
    columns, max_count = selection[2], selection.shape[1] - 1
    for row in range(len(row_priorities)):
        row_levels, first_column, start = levels[row_priorities[row] :], first_columns[row], count
        stride = 1 << row_levels[max_priority]
        for column in range(first_column & (stride - 1), column_count, stride):  # Unsigned indices need no sign test.
            columns[np.uint64(count)] = column
            mask = (1 << row_levels[np.uint64(column_priorities[np.uint64(column)])]) - 1
            count += ((column - first_column) & mask == 0) & (count < max_count)
        for index in range(start, count):
            selection[0, index], selection[1, index] = row * column_count + columns[index], row
            selection[3, index] = row_levels[column_priorities[columns[index]]]
    return count


@compile_kernel(FACTORS, INDICES, FACTORS, INDICES)
def multiply_factors(
    row_factors: FloatArray, rows: IntegerArray, column_factors: FloatArray, columns: IntegerArray
) -> FloatArray:
    """Return entries of an outer product. NumPy would need three passes, and would wait for the GIL after each."""
    products = np.empty(len(rows), np.float32)
    for index in range(len(rows)):
        products[index] = row_factors[rows[index]] * column_factors[columns[index]]
    return products


@compile_kernel(INDICES, INDICES)
def _convolve_histograms(left: IntegerArray, right: IntegerArray) -> tuple[int, IntegerArray]:
    left_counts, right_counts = np.bincount(left - left.min()), np.bincount(right - right.min())
    counts = np.zeros(len(left_counts) + len(right_counts) - 1, np.int64)
    for left_index, left_count in enumerate(left_counts):
        for right_index, right_count in enumerate(right_counts):
            counts[left_index + right_index] += left_count * right_count
    return left.min() + right.min(), counts


def _count_sums(left: NDArray[np.integer], right: NDArray[np.integer]) -> tuple[slice, IntegerArray]:
    """Return the range of the sums of all pairs, and how often each occurs."""
    start, counts = _convolve_histograms(np.asarray(left, np.int64), np.asarray(right, np.int64))
    return slice(start, start + len(counts)), counts


class MatrixSchedule(NamedTuple):
    matrix: Matrix
    forecast: Forecast
    row_priorities: IntegerArray
    column_priorities: IntegerArray
    levels: IntegerArray  # By priority.
    mean_count: int  # Of a selection.

    def get_first_columns(self, epoch: int) -> IntegerArray:
        """Return for each row a column whose phase is 0. The phase grows with the column."""
        return np.arange(epoch, epoch + _ROW_STRIDE * self.matrix.rows.length, _ROW_STRIDE, dtype=np.int64)

    def select_coefficients(self, epoch: int) -> Selection:
        fields = np.empty((len(Selection._fields), 5 * self.mean_count // 4 + sum(self.matrix.shape)), np.int64)
        count = _write_selection(
            self.row_priorities, self.column_priorities, self.levels, self.get_first_columns(epoch), fields
        )
        return Selection(*fields[:, :count])

    def predict_deviations(self, selection: Selection, level_scales: FloatArray | float = 1.0) -> FloatArray:
        """Return the RMS of each coefficient of a delta. Messages hold their ratios to it, which are all similar."""
        roots, forecast = get_power_table(0.5), self.forecast
        deviations = multiply_factors(
            roots[forecast.row_moments], selection.rows, roots[forecast.column_moments], selection.columns
        )
        deviations *= (roots[forecast.level_moments] * level_scales).take(selection.levels)
        return deviations

    def compute_damping_factors(self, damping_variance: float) -> tuple[FloatArray, FloatArray, float]:
        """Return the operands of `compute_damping` by row and by column, and the RMS of its results."""
        rows, columns = self.forecast.row_variances, self.forecast.column_variances
        if self.matrix.rows.is_vocabulary:  # Frequencies span so many decades that frequent tokens would hardly move.
            rows = rows // 2 + UNIT_CODE // 2
        scale, (sums, counts) = compute_power(damping_variance, -0.5), _count_sums(rows, columns)
        damping = compute_damping(get_power_table(0.5, 2)[sums], scale)
        rms = np.sqrt((counts * (damping * damping)).cumsum()[-1] / (len(rows) * len(columns)))
        return get_power_table(0.5)[rows] * scale, get_power_table(0.5)[columns], float(rms)


@functools.cache
def _get_level_table() -> tuple[IntegerArray, IntegerArray]:
    """Return the levels and the relative frequencies. A window of _PRIORITY_COUNT entries maps priorities to them."""
    octaves = np.arange(_PRIORITY_COUNT + 1024, -_PRIORITY_COUNT, -1) * (FREQUENCY_EXPONENT / CODES_PER_OCTAVE)
    levels = octaves.astype(np.int64).clip(0, LEVEL_COUNT - 1)
    return levels, 1 << (LEVEL_COUNT - levels)


@functools.cache
def _get_priority_table(density: float) -> IntegerArray:
    """Return what a row or a column adds to the code of its variance, by the code of its moment."""
    moments = np.arange(-UNIT_CODE, UNIT_CODE).clip(-4 * CODES_PER_OCTAVE, 4 * CODES_PER_OCTAVE)
    logarithms = moments * MOMENT_EXPONENT + (int(encode_variances(density)) - UNIT_CODE)
    return np.asarray(logarithms / FREQUENCY_EXPONENT + 256, np.int64)


def create_schedules(
    model: ModelConfig, checkpoint: Checkpoint, settings: EpochSettings, epoch: int
) -> list[MatrixSchedule]:
    """Return each matrix's schedule for `epoch`, with the lowest levels at which a sketch has its length on average."""
    (levels, frequencies), parts, total = _get_level_table(), [], np.zeros(_PRIORITY_COUNT, np.int64)
    for matrix in list_matrices(model):
        forecast = read_forecast(checkpoint, matrix, epoch)
        rows = forecast.row_variances + _get_priority_table(ROLES[matrix.role].density)[forecast.row_moments]
        columns = forecast.column_variances + _get_priority_table(1)[forecast.column_moments]
        sums, counts = _count_sums(rows, columns)
        total[sums] += counts
        parts.append(((matrix, forecast, rows, columns), sums, counts))
    shift = bisect.bisect_right(
        range(1, len(levels) - _PRIORITY_COUNT),
        count_coefficients(settings) << LEVEL_COUNT,
        key=lambda shift: int(total @ frequencies[shift : shift + _PRIORITY_COUNT]),
    )
    return [
        MatrixSchedule(*fields, levels[shift:], int(counts @ frequencies[shift:][sums]) >> LEVEL_COUNT)
        for fields, sums, counts in parts
    ]
