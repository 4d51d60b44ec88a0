"""One matrix during a task: its local steps, its error feedback and its part of the sketch.

A group keeps two sums of its whitened gradients, as coefficients in the shared bases. The *offset* moves the weights
that it trains on, which makes up for the age of its base. The *error* holds what it has not sent yet. Both decay and
are cleared on a public schedule, so they depend only on the tasks of a short window; see window.py.
"""

import functools
import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from loom_mesh.exact.elementwise import (
    allocate_tensor,
    download_tensor,
    map_elements,
    measure_rms,
    round_to_codes,
    scale_values,
    upload_tensor,
)
from loom_mesh.exact.formulas import Values, clip_values, compute_sqrt
from loom_mesh.exact.interface import Backend, FloatArray, IntegerArray, Tensor
from loom_mesh.learning import window
from loom_mesh.learning.checkpoint import LEVEL_COUNT
from loom_mesh.learning.factors import Rotation
from loom_mesh.learning.hyperparameters import Hyperparameters, compute_power
from loom_mesh.learning.interface import Arrays, Task
from loom_mesh.learning.schedule import MatrixSchedule, Selection, compute_damping
from loom_mesh.learning.variance_codes import get_power_table
from loom_mesh.learning.weights import MAX_CODE

PRIVATE_DTYPE, MAX_PRIVATE_CODE = "int16", 32767.0
CODES_PER_TASK = 256.0  # The RMS of a sum of one task's independent gradients.


class TaskContext(NamedTuple):
    """What all matrices of a task share."""

    backend: Backend
    base_tensors: Arrays
    task: Task
    residual_tensors: Mapping[str, Tensor]  # Empty after a reset.
    hyperparameters: Hyperparameters
    step_count: int


class MatrixResult(NamedTuple):
    change: FloatArray  # The task's own share of the selected coefficients.
    sketch: FloatArray
    residual_tensors: dict[str, Tensor]


def _whiten_gradient(rotated: Values, row_scale: Values, column_scale: Values, limit: Values) -> Values:
    return clip_values(scale_values(rotated, row_scale, column_scale), limit)


def _accumulate_gradient(
    rotated: Values,
    row_scale: Values,
    column_scale: Values,
    limit: Values,
    offset: Values,
    offset_decay: Values,
    error: Values,
    error_decay: Values,
    cleared_phase: Values,
    phase: Values,
) -> tuple[Values, Values]:
    gradient = _whiten_gradient(rotated, row_scale, column_scale, limit)
    return (
        round_to_codes(offset * offset_decay + gradient, MAX_PRIVATE_CODE),
        round_to_codes(error * error_decay * (phase != cleared_phase) + gradient, MAX_PRIVATE_CODE),
    )


def _update_momentum(
    rotated: Values, row_scale: Values, column_scale: Values, limit: Values, momentum: Values, decay: Values
) -> tuple[Values]:
    return (
        round_to_codes(momentum * decay + _whiten_gradient(rotated, row_scale, column_scale, limit), MAX_PRIVATE_CODE),
    )


def _damp_offset(
    offset: Values, offset_share: Values, momentum: Values, lag: Values, row_factor: Values, column_factor: Values
) -> tuple[Values]:
    return ((offset * offset_share - momentum * lag) * compute_damping(row_factor, column_factor),)


def _move_weights(change: Values, row_scale: Values, codes: Values) -> tuple[Values]:
    return (round_to_codes(codes - change * row_scale, MAX_CODE),)


@functools.lru_cache(16)
def _compute_level_weights(decay: float, lead_weight: float, max_age: int) -> tuple[FloatArray, FloatArray]:
    """Return by level the weights of the error and of the newest gradient, which give their sum a variance of 1."""
    ages = [min(1 << level, max_age) for level in range(LEVEL_COUNT)]
    variances = np.array(
        [math.fsum(compute_power(decay, 2 * age) for age in range(1, end)) for end in ages], np.float32
    )
    leads = np.array([lead_weight * math.sqrt(age / 16) for age in ages], np.float32)
    scales: FloatArray = np.reciprocal(compute_sqrt(variances + (1 + leads) * (1 + leads)) * CODES_PER_TASK)
    return scales, leads * scales


def predict_deviations(schedule: MatrixSchedule, selection: Selection, level_exponent: float) -> FloatArray:
    """Return the relative RMS of a delta's coefficients. Messages hold their ratios to it, which are all similar."""
    roots, forecast = get_power_table(0.5), schedule.forecast
    deviations: FloatArray = roots[forecast.row_moments].take(selection.rows)
    deviations *= roots[forecast.column_moments].take(selection.columns)
    deviations *= get_power_table(0.5 * level_exponent)[forecast.level_moments].take(selection.levels)
    return deviations


class MatrixTrainer:
    def __init__(self, context: TaskContext, schedule: MatrixSchedule, rate: float) -> None:
        """`rate` is the RMS of the change of the weights that one task's gradients cause."""
        self._context, self._backend, self._schedule, self._rate = context, context.backend, schedule, rate
        self._name, self._hyperparameters = schedule.matrix.name, context.hyperparameters
        self._offset: Tensor = context.residual_tensors.get(f"{self._name}/offset")
        self._error: Tensor = context.residual_tensors.get(f"{self._name}/error")
        has_offset = self._offset is not None and window.get_offset_age(context.task.epoch, context.task.group) > 0
        if self._offset is None:
            self._offset = self._error = allocate_tensor(self._backend, schedule.matrix.shape, PRIVATE_DTYPE)
            self._offset[:] = 0
        # Both apply with the first gradient, which saves a pass.
        self._offset_decay, self._error_decay = (
            self._hyperparameters.offset_decay * has_offset,
            self._hyperparameters.residual_decay,
        )
        self._cleared_phases = (schedule.get_first_columns(context.task.epoch - 1) % window.RESIDUAL_WINDOW_EPOCHS)[
            :, None
        ]
        self._momentum, self._momentum_decay = self._offset, 0.0
        self._selection = schedule.select_coefficients(context.task.epoch)
        self._start = self._gather_codes(self._offset, self._selection.indices) * self._offset_decay
        self._damping = schedule.compute_damping_factors(
            self._hyperparameters.local_damping_variance, self._hyperparameters.vocabulary_exponent
        )

    def compute_codes(self) -> Tensor:
        """Return the codes of the weights for the next step: the base's, moved by the offset with Nesterov momentum."""
        tensors, (row_factors, column_factors, rms) = self._context.base_tensors, self._damping
        codes = tensors[f"{self._name}/codes"]
        if not self._rate:
            return codes
        lag = self._momentum_decay * self._momentum_decay
        operands = self._offset, self._offset_decay, self._momentum, lag, row_factors[:, None], column_factors[None]
        (coefficients,) = map_elements(self._backend, _damp_offset, operands, "float32")
        change = self._create_rotation().rotate_matrix(coefficients, is_inverse=True)
        row_scales = self._rate / (CODES_PER_TASK * rms) / tensors[f"{self._name}/units"]
        return map_elements(self._backend, _move_weights, (change, row_scales, codes), "int16")[0]

    def add_gradient(self, gradient: Tensor, is_last: bool) -> None:
        backend, forecast, whitening = self._backend, self._schedule.forecast, get_power_table(-0.5)
        rotated = self._create_rotation().rotate_matrix(gradient)
        row_scales, column_scales = (
            whitening[forecast.row_variances][:, None],
            whitening[forecast.column_variances][None],
        )
        step_rms = CODES_PER_TASK / math.sqrt(self._context.step_count)
        row_scales *= step_rms / measure_rms(backend, rotated, row_scales, column_scales)
        whitened = rotated, row_scales, column_scales, step_rms * self._hyperparameters.max_gradient
        phases = np.arange(rotated.shape[1], dtype=np.int32)[None] % window.RESIDUAL_WINDOW_EPOCHS
        sums = self._offset, self._offset_decay, self._error, self._error_decay, self._cleared_phases, phases
        self._offset, self._error = map_elements(
            backend, _accumulate_gradient, whitened + sums, PRIVATE_DTYPE, PRIVATE_DTYPE
        )
        if not is_last:
            operands = *whitened, self._momentum, self._momentum_decay
            (self._momentum,) = map_elements(backend, _update_momentum, operands, PRIVATE_DTYPE)
            self._offset_decay, self._error_decay, self._momentum_decay = 1.0, 1.0, self._hyperparameters.momentum
            self._cleared_phases.fill(-1)

    def finish_task(self) -> MatrixResult:
        """Take the selected coefficients out of the error, whether or not the sketch will be merged."""
        context, hyperparameters, selection = self._context, self._hyperparameters, self._selection
        max_age = min(context.task.epoch, window.RESIDUAL_WINDOW_EPOCHS)
        scales, leads = _compute_level_weights(hyperparameters.residual_decay, hyperparameters.lead_weight, max_age)
        change = self._gather_codes(self._offset, selection.indices) - self._start
        sketch = self._gather_codes(self._error, selection.indices) * scales.take(selection.levels)
        sketch += change * leads.take(selection.levels)
        sketch /= predict_deviations(self._schedule, selection, hyperparameters.level_exponent)
        self._error.reshape(-1)[selection.indices] = 0
        if hyperparameters.retained_share != 1:
            next_base_epoch = context.task.epoch + 1 - len(context.base_tensors[f"{self._name}/forecasts"])
            indices = self._schedule.select_coefficients(next_base_epoch).indices
            retained = np.rint(self._gather_codes(self._offset, indices) * hyperparameters.retained_share)
            self._offset.reshape(-1)[indices] = upload_tensor(self._backend, retained.astype(PRIVATE_DTYPE))
        tensors = {f"{self._name}/offset": self._offset, f"{self._name}/error": self._error}
        return MatrixResult(change, sketch, tensors)

    def _create_rotation(self) -> Rotation:
        return Rotation(
            self._backend, self._context.base_tensors, self._schedule.matrix, self._hyperparameters.rotation_bits
        )

    def _gather_codes(self, codes: Tensor, indices: IntegerArray) -> FloatArray:
        return download_tensor(codes.reshape(-1)[indices]).astype(np.float32)
