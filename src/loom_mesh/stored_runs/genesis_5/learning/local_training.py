"""One matrix during a task: its local steps, its error feedback and its part of the sketch.

A group keeps two sums of its whitened gradients, as coefficients in the shared bases. The *error* holds what it has not
sent yet. The *offset* holds what its base does not include yet, and moves the weights that it trains on. Both decay and
are cleared on a public schedule, so they depend only on the tasks of a short window; see window.py.
"""

import functools
import hashlib
import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.elementwise import (
    allocate_tensor,
    download_tensor,
    gather_elements,
    get_scratch_matrix,
    map_elements,
    measure_rms,
    round_to_codes,
    scale_values,
    scatter_elements,
    upload_tensor,
)
from loom_mesh.exact.formulas import Values, clip_values
from loom_mesh.exact.interface import Backend, FloatArray, Tensor
from loom_mesh.stored_runs.genesis_4.learning.variance_codes import get_power_table
from loom_mesh.stored_runs.genesis_5.learning import window
from loom_mesh.stored_runs.genesis_5.learning.checkpoint import LEVEL_COUNT
from loom_mesh.stored_runs.genesis_5.learning.factors import rotate_matrix
from loom_mesh.stored_runs.genesis_5.learning.hyperparameters import Hyperparameters, PrivateFormat, compute_power
from loom_mesh.stored_runs.genesis_5.learning.interface import Arrays, Task
from loom_mesh.stored_runs.genesis_5.learning.packed_tensors import store_indices
from loom_mesh.stored_runs.genesis_5.learning.schedule import MatrixSchedule, Selection, compute_damping
from loom_mesh.stored_runs.genesis_5.learning.tensor_store import TensorStore, load_tensor
from loom_mesh.stored_runs.genesis_5.learning.weights import MAX_CODE

MAX_GRADIENT_DEVIATIONS = 10.0  # Bound on a whitened coefficient, relative to the RMS of its matrix.
RMS_SAMPLE_SIZE = 2**19  # A larger matrix's RMS is measured on some of its rows, unless those are tokens.


class TaskContext(NamedTuple):
    """What all matrices of a task share."""

    backend: Backend
    base_tensors: Arrays
    task: Task
    store: TensorStore | None
    hyperparameters: Hyperparameters
    private_format: PrivateFormat
    step_count: int
    pipeline_depth: int

    def store_tensor(self, values: Tensor) -> Any:
        return self.store.store_tensor(values) if self.store else download_tensor(values)


class MatrixResult(NamedTuple):
    change_digest: bytes  # Of the task's own share of the selected coefficients.
    sketch: FloatArray
    residual_tensors: Arrays


def _accumulate_gradient(
    rotated: Values,
    row_scale: Values,
    column_scale: Values,
    limit: Values,
    max_code: Values,
    total: Values,
    decay: Values,
) -> tuple[Values]:
    gradient = clip_values(scale_values(rotated, row_scale, column_scale), limit)
    return (round_to_codes(total * decay + gradient, max_code),)


def _accumulate_both_sums(*operands: Values) -> tuple[Values, Values]:
    """`operands` are those of `_accumulate_gradient` for the offset, then the error, its decay and two phases."""
    gradient, offset, (codes, decay, cleared_phase, phase) = operands[:5], operands[5:7], operands[7:]
    error = [codes, decay * (phase != cleared_phase)]
    return _accumulate_gradient(*gradient, *offset) + _accumulate_gradient(*gradient, *error)


def _damp_offset(
    offset: Values, offset_share: Values, momentum: Values, lag: Values, row_factor: Values, column_factor: Values
) -> tuple[Values]:
    return ((offset * offset_share - momentum * lag) * compute_damping(row_factor, column_factor),)


def _move_weights(change: Values, row_scale: Values, codes: Values) -> tuple[Values]:
    return (round_to_codes(codes - change * row_scale, MAX_CODE),)


@functools.lru_cache(16)
def _compute_level_weights(decay: float, lead_weight: float, max_age: int) -> tuple[FloatArray, FloatArray]:
    """Return by level the extra weight of the newest gradient, and the RMS of the sum, in units of one task's."""
    ages = [min(1 << level, max_age) for level in range(LEVEL_COUNT)]
    leads = [lead_weight * math.sqrt(age / 16) for age in ages]
    variances = [
        math.fsum([(1 + lead) * (1 + lead), *(compute_power(decay, 2 * index) for index in range(1, age))])
        for age, lead in zip(ages, leads, strict=True)
    ]
    return np.array(leads, np.float32), np.sqrt(np.array(variances, np.float32))


class MatrixTrainer:
    """The residual stays in its store. Only the sums that a task has updated are in the backend's memory."""

    def __init__(self, context: TaskContext, schedule: MatrixSchedule, rate: float, residual_tensors: Arrays) -> None:
        """`rate` is the RMS of the change of the weights that one task's gradients cause.

        `residual_tensors` is empty after a reset.
        """
        task, hyperparameters, name = context.task, context.hyperparameters, schedule.matrix.name
        self._context, self._schedule, self._name, self._rate = context, schedule, name, rate
        self._first_offset: Tensor = residual_tensors.get(f"{name}/offset")  # None stands for zeros.
        self._offset: Tensor = self._first_offset
        self._error: Tensor = residual_tensors.get(f"{name}/error")
        self._sent_names = [
            (f"{name}/sent_indices/{age}", f"{name}/sent/{age}") for age in range(1, context.pipeline_depth)
        ]
        self._sent = [
            (residual_tensors[indices], residual_tensors[values])
            for indices, values in self._sent_names
            if indices in residual_tensors
        ]
        self._momentum, self._momentum_decay = self._offset, 0.0
        # The first gradient also decays and clears both sums, which saves a pass over them.
        self._first_offset_decay = hyperparameters.offset_decay * bool(window.get_offset_age(task.epoch))
        self._offset_decay, self._error_decay = self._first_offset_decay, hyperparameters.residual_decay
        self._cleared_phases = schedule.get_first_columns(task.epoch - 1)[:, None] % window.RESIDUAL_WINDOW_EPOCHS
        self._damping = schedule.compute_damping_factors(hyperparameters.local_damping_variance)

    def compute_codes(self) -> Tensor:
        """Return the codes of the weights for the next step: the base's, moved by the offset with Nesterov momentum."""
        backend, tensors, (rows, columns, rms) = self._context.backend, self._context.base_tensors, self._damping
        codes = load_tensor(backend, tensors[f"{self._name}/codes"])  # Deferred steps overwrite the scratch matrix.
        lag = self._momentum_decay * self._momentum_decay
        offset = self._load_sum(self._offset)
        momentum = offset if self._momentum is self._offset else self._load_sum(self._momentum)
        operands = offset, self._offset_decay, momentum, lag, rows[:, None], columns[None]
        coefficients = get_scratch_matrix(backend, "coefficients", self._schedule.matrix.shape)
        map_elements(backend, _damp_offset, operands, coefficients)
        change = rotate_matrix(backend, tensors, self._schedule.matrix, coefficients, is_inverse=True)
        del offset, momentum, operands, coefficients
        row_scales = self._rate / (self._context.private_format.task_rms * rms) / tensors[f"{self._name}/units"]
        return map_elements(backend, _move_weights, (change, row_scales, codes), "int16")[0]

    def add_gradient(self, gradient: Tensor, is_last: bool) -> None:
        context, backend, forecast = self._context, self._context.backend, self._schedule.forecast
        dtype, max_code, task_rms = context.private_format
        rotated = rotate_matrix(backend, context.base_tensors, self._schedule.matrix, gradient)
        whitening, step_rms = get_power_table(-0.5), task_rms / math.sqrt(context.step_count)
        rows, columns = whitening[forecast.row_variances][:, None], whitening[forecast.column_variances][None]
        stride = 1 if self._schedule.matrix.rows.is_vocabulary else max(1, math.prod(rotated.shape) // RMS_SAMPLE_SIZE)
        sample = np.arange(0, len(rows), stride) if stride > 1 else slice(None)
        rows *= step_rms / measure_rms(backend, rotated[sample], rows[sample], columns)
        whitened = rotated, rows, columns, step_rms * MAX_GRADIENT_DEVIATIONS, max_code
        phases = np.arange(rotated.shape[1], dtype=np.int32)[None] % window.RESIDUAL_WINDOW_EPOCHS
        offset, error = self._load_sum(self._offset), self._load_sum(self._error)
        if is_last and self._offset is self._first_offset:  # `finish_task` reads it too.
            self._first_offset = offset
        sums = offset, self._offset_decay, error, self._error_decay, self._cleared_phases, phases
        self._offset, self._error = map_elements(backend, _accumulate_both_sums, whitened + sums, dtype, dtype)
        self._offset_decay = self._error_decay = 1.0
        self._cleared_phases.fill(-1)
        if is_last or not context.hyperparameters.momentum:
            self._momentum = self._offset
        else:
            operands = *whitened, self._load_sum(self._momentum), self._momentum_decay
            (self._momentum,) = map_elements(backend, _accumulate_gradient, operands, dtype)
            self._momentum_decay = context.hyperparameters.momentum

    def finish_task(self) -> MatrixResult:
        """Take the selected coefficients out of both sums, whether or not the sketch will be merged."""
        context, hyperparameters, epoch = self._context, self._context.hyperparameters, self._context.task.epoch
        selection = self._schedule.select_coefficients(epoch)
        offset, error, indices = self._offset, self._error, upload_tensor(context.backend, selection.indices)
        offsets, errors, first_offsets = (
            gather_elements(codes, indices).astype(np.float32)
            for codes in (offset, error, self._load_sum(self._first_offset))
        )
        change = offsets - first_offsets * self._first_offset_decay
        scatter_elements(error, indices, 0)
        tensors = self._track_sent_offsets(offset, selection, offsets)
        tensors |= {
            f"{self._name}/offset": context.store_tensor(offset),
            f"{self._name}/error": context.store_tensor(error),
        }

        max_age = min(epoch, window.RESIDUAL_WINDOW_EPOCHS)
        leads, deviations = _compute_level_weights(hyperparameters.residual_decay, hyperparameters.lead_weight, max_age)
        sketch: FloatArray = change * leads.take(selection.levels)
        sketch += errors + (offsets - errors) * hyperparameters.offset_share
        sketch /= self._schedule.predict_deviations(selection, deviations * context.private_format.task_rms)
        digest = hashlib.sha256((change + 0.0).astype("<f4").data).digest()
        return MatrixResult(digest, sketch, tensors)

    def _load_sum(self, codes: Any) -> Tensor:
        backend = self._context.backend
        if codes is None:
            codes = allocate_tensor(backend, self._schedule.matrix.shape, self._context.private_format.dtype)
            codes[...] = 0
        return load_tensor(backend, codes)

    def _track_sent_offsets(self, offset: Tensor, selection: Selection, offsets: FloatArray) -> dict[str, Any]:
        """Return what is in flight, by age. It leaves `offset` when the next base includes its epoch.

        `offsets` are the selected entries of `offset`, and lose what is in flight, so that nothing is sent twice.
        """
        context, hyperparameters = self._context, self._context.hyperparameters
        in_flight: list[tuple[Any, NDArray[Any]]] = [
            (indices, np.asarray(values) * hyperparameters.offset_decay)
            for indices, values in self._sent
            if self._first_offset_decay
        ]
        frequent = np.flatnonzero(selection.levels < (context.pipeline_depth - 1).bit_length())
        frequent_indices = selection.indices[frequent]
        for stored_indices, values in in_flight:
            if len(frequent) and len(indices := np.asarray(stored_indices)):
                positions = indices.searchsorted(frequent_indices) % len(indices)
                offsets[frequent] -= values[positions] * (indices[positions] == frequent_indices)
        in_flight.insert(0, (store_indices(context.store, selection.indices), offsets * hyperparameters.removed_share))
        if len(in_flight) == context.pipeline_depth:
            stored_indices, values = in_flight.pop()
            indices, (dtype, max_code, _) = load_tensor(context.backend, stored_indices), context.private_format
            codes = round_to_codes(gather_elements(offset, indices) - values, max_code).astype(dtype)
            scatter_elements(offset, indices, upload_tensor(context.backend, codes))
        return {
            name: array
            for names, (indices, values) in zip(self._sent_names, in_flight, strict=False)
            for name, array in zip(names, (indices, context.store_tensor(values)), strict=True)
        }
