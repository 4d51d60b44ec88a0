"""Tracks the eigenvectors and eigenvalues of K-FAC's factors from shared batches, without storing a covariance.

In its own basis, a factor is the diagonal matrix of its spectrum. A sample adds small off-diagonal entries, and one
simultaneous Jacobi rotation removes them again. Pairs with almost equal eigenvalues are not rotated: that would gain
nothing, and residuals are not rotated with the basis. See journal/learner-bases.md.
"""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.elementwise import (
    download_tensor,
    get_scratch_matrix,
    map_elements,
    measure_rms,
    round_to_codes,
    scale_values,
)
from loom_mesh.exact.formulas import MIN_MAGNITUDE, Values
from loom_mesh.exact.interface import Backend, FloatArray, IntegerArray, Tensor
from loom_mesh.exact.reductions import sum_axis
from loom_mesh.exact.streams import reserve_workspace
from loom_mesh.stored_runs.genesis_4.learning.matrices import Axis, Matrix, list_axes, split_weights
from loom_mesh.stored_runs.genesis_4.learning.model_config import ModelConfig
from loom_mesh.stored_runs.genesis_5.learning.hyperparameters import EARLY_STEP_COUNT
from loom_mesh.stored_runs.genesis_5.learning.interface import Arrays
from loom_mesh.stored_runs.genesis_5.learning.jobs import MAX_PENDING_CALL_COUNT, MapJobs, PendingJobs
from loom_mesh.stored_runs.genesis_5.learning.model import Decoder
from loom_mesh.stored_runs.genesis_5.learning.tensor_store import StoreTensor, load_tensor
from loom_mesh.stored_runs.genesis_5.learning.weights import WeightView, expand_codes

BASIS_SCALE = 2.0**12  # A basis is stored as integer multiples of its reciprocal.
WIDE_BITS = 15
MIN_SAMPLE_WEIGHT = 0.03  # In a spectrum.
MIN_ROTATION_WEIGHT = 0.01  # Of a sample in a basis.
WIDTH_PER_BASIS_SLICE = 512  # A model that is k times as wide rotates only every k-th basis with each sample.
MIN_RELATIVE_GAP = 0.25  # Eigenvalues that differ by less than this share of their sum count as equal.
MAX_ANGLE = 0.8  # In radians. One Newton-Schulz step can restore orthogonality after such a rotation.
EIGENVALUE_FLOOR = 0.02  # All eigenvalues are relative to their mean.
FIRST_ROTATION_COUNT = 16  # The first sample must take a basis all the way from the identity.
_SPECTRUM_BLOCK_LENGTH = 8192  # Bounds the temporaries of a vocabulary's spectrum.
_GPU_PENDING_CALL_COUNT = 3  # Each keeps a layer's inputs and output gradient alive.


def create_factor(axis: Axis) -> dict[str, NDArray[Any]]:
    tensors: dict[str, NDArray[Any]] = {f"{axis.name}/spectrum": np.ones(axis.length, np.float32)}
    if axis.has_basis:
        tensors[f"{axis.name}/basis"] = np.diag(np.full(axis.length, BASIS_SCALE, np.int16))
    return tensors


def get_basis_spacing(length: int) -> int:
    """Return the power of two that divides a basis's codes. It is about 4% of an entry, so that they compress."""
    return max(1, 256 >> length.bit_length() // 2)


def _load_basis(backend: Backend, codes: Tensor) -> Tensor:
    """The thread's next call overwrites the result."""
    basis = get_scratch_matrix(backend, "basis", codes.shape)
    return map_elements(backend, expand_codes, (load_tensor(backend, codes, is_reused=True), 1 / BASIS_SCALE), basis)[0]


def rotate_matrix(
    backend: Backend, tensors: Arrays, matrix: Matrix, values: Tensor, *, is_inverse: bool = False
) -> Tensor:
    """Convert `values` from the model's coordinates to coefficients in the bases of the axes of `matrix`, or back."""
    if matrix.rows.has_basis:
        basis = _load_basis(backend, tensors[f"{matrix.rows.name}/basis"])
        values = backend.multiply_matrices(basis if is_inverse else basis.T, values)
    if matrix.columns.has_basis:
        basis = _load_basis(backend, tensors[f"{matrix.columns.name}/basis"])
        values = backend.multiply_matrices(values, basis.T if is_inverse else basis)
    return values


def _normalize_sample(values: Values, scale: Values) -> tuple[Values]:
    return (scale_values(values, scale, 1.0),)


def _mix_sample(sample: Values, row: Values, column: Values, eigenvalue: Values, weight: Values) -> tuple[Values]:
    is_off_diagonal = row != column
    return (sample * weight * is_off_diagonal + (eigenvalue - eigenvalue * is_off_diagonal),)


def _compute_angles(covariance: Values, row_eigenvalue: Values, column_eigenvalue: Values) -> tuple[Values]:
    gap = column_eigenvalue - row_eigenvalue
    min_gap = (row_eigenvalue + column_eigenvalue + 2 * EIGENVALUE_FLOOR) * MIN_RELATIVE_GAP
    return (covariance * gap / (gap * gap + min_gap * min_gap + covariance * covariance),)


def _encode_basis(basis: Values, correction: Values, spacing: Values) -> tuple[Values]:
    scale = BASIS_SCALE / spacing
    return (round_to_codes((basis - correction * 0.5) * scale, scale) * spacing,)


class _FactorUpdate:
    def __init__(
        self, backend: Backend, model: ModelConfig, tensors: Arrays, sample_index: int, store_tensor: StoreTensor
    ) -> None:
        self._backend, self._tensors, self._store_tensor = backend, tensors, store_tensor
        weight, is_early = 1.5 / (sample_index + 1.5), sample_index < EARLY_STEP_COUNT
        self._spectrum_weight, self._rotation_weight = max(MIN_SAMPLE_WEIGHT, weight), max(MIN_ROTATION_WEIGHT, weight)
        self._rotation_count = max(1 + is_early, FIRST_ROTATION_COUNT // (3 * sample_index + 1))
        stride = 1 if is_early else max(1, model.width // WIDTH_PER_BASIS_SLICE)
        self._rotated_axes = set([axis for axis in list_axes(model) if axis.has_basis][sample_index % stride :: stride])
        self.results: dict[str, NDArray[Any]] = {}

    def update_spectrum(self, axis: Axis, variances: FloatArray) -> float:
        """Mix `variances` into the spectrum, and return the factor that scales their mean to 1."""
        scale = axis.length / max(sum_axis(variances, 0).item(), MIN_MAGNITUDE)
        spectrum = self._tensors[f"{axis.name}/spectrum"]
        self._set_spectrum(axis, spectrum + (variances * scale - spectrum) * self._spectrum_weight)
        return float(scale)

    def update_factor(self, axis: Axis, samples: Tensor) -> None:
        """Each row of `samples` is one vector along `axis`, and their RMS is about 1."""
        backend, multiply = self._backend, self._backend.multiply_matrices
        if axis.has_basis:
            basis = _load_basis(backend, self._tensors[f"{axis.name}/basis"])
            samples = multiply(samples, basis)
        if axis not in self._rotated_axes:
            ones = backend.upload_array(np.ones((1, len(samples)), np.float32))
            starts = range(0, axis.length, _SPECTRUM_BLOCK_LENGTH)
            blocks = (samples[:, start : start + _SPECTRUM_BLOCK_LENGTH] for start in starts)
            sums = [backend.download_array(multiply(ones, block * block, 2, WIDE_BITS))[0] for block in blocks]
            self.update_spectrum(axis, np.concatenate(sums))
            return
        covariance = multiply(samples.T, samples)
        weight = self._rotation_weight * self.update_spectrum(axis, self._read_diagonal(covariance))
        covariance = self._replace_diagonal(covariance, weight, self.results[f"{axis.name}/spectrum"])
        for _ in range(self._rotation_count):
            change = self._compute_rotation(covariance, self.results[f"{axis.name}/spectrum"])
            basis += multiply(basis, change)
            if self._rotation_count > 1:  # The angles are large, so the spectrum changes with them.
                covariance += multiply(covariance, change, WIDE_BITS, WIDE_BITS)
                covariance += multiply(change.T, covariance, WIDE_BITS, WIDE_BITS)
                self._set_spectrum(axis, self._read_diagonal(covariance))
                basis = _load_basis(backend, self._orthogonalize_basis(basis))
        self.results[f"{axis.name}/basis"] = self._store_tensor(self._orthogonalize_basis(basis))

    def _compute_rotation(self, covariance: Tensor, spectrum: FloatArray) -> Tensor:
        """Return a rotation minus the identity: two terms of the exponential of the angles, whose norm is bounded."""
        backend = self._backend
        (angles,) = map_elements(backend, _compute_angles, (covariance, spectrum[:, None], spectrum[None]), "float32")
        square = backend.multiply_matrices(angles, angles)
        scale = min(1, MAX_ANGLE / math.sqrt(measure_rms(backend, square) * len(square)))
        return angles * scale + square * (scale * scale / 2)

    def _orthogonalize_basis(self, basis: Tensor) -> Tensor:
        """Return the codes of `basis` after one Newton-Schulz step."""
        gram = self._backend.multiply_matrices(basis.T, basis, WIDE_BITS, WIDE_BITS)
        correction = self._backend.multiply_matrices(
            basis, self._replace_diagonal(gram, 1.0, self._read_diagonal(gram) - 1)
        )
        spacing = float(get_basis_spacing(len(basis)))
        return map_elements(self._backend, _encode_basis, (basis, correction, spacing), "int16")[0]

    def _replace_diagonal(self, values: Tensor, weight: float, diagonal: FloatArray) -> Tensor:
        indices = np.arange(len(values), dtype=np.float32)
        operands = values, indices[:, None], indices[None], diagonal[None], weight
        return map_elements(self._backend, _mix_sample, operands, "float32")[0]

    def _read_diagonal(self, values: Tensor) -> FloatArray:
        return np.array(self._backend.download_array(values.diagonal()))

    def _set_spectrum(self, axis: Axis, spectrum: FloatArray) -> None:
        spectrum = np.maximum(spectrum, 2.0**-20)
        self.results[f"{axis.name}/spectrum"] = spectrum * (axis.length / sum_axis(spectrum, 0))


def compute_factors(
    decoder: Decoder,
    tensors: Arrays,
    tokens: IntegerArray,
    sample_index: int,
    map_jobs: MapJobs,
    store_tensor: StoreTensor = download_tensor,
) -> Arrays:
    """Return the spectra and bases of `tensors` after `tokens`, the shared batch number `sample_index`."""
    backend, matrices = decoder.backend, split_weights(decoder.config)
    max_call_count = _GPU_PENDING_CALL_COUNT if backend.name == "cuda" else MAX_PENDING_CALL_COUNT
    pending_jobs = PendingJobs(backend, map_jobs, max_call_count)
    update = _FactorUpdate(backend, decoder.config, tensors, sample_index, store_tensor)

    def update_factors(axes: Sequence[Axis], samples: Tensor) -> None:
        """The columns of `samples` belong to each of `axes` in turn."""
        with reserve_workspace(backend, (len(samples) + 4 * decoder.config.width, samples.shape[1])):
            scale = 1 / measure_rms(backend, samples)
            (samples,) = map_elements(backend, _normalize_sample, (samples, scale), "float32")
            for axis in axes:
                update.update_factor(axis, samples[:, : axis.length])
                samples = samples[:, axis.length :]
            del samples

    def observe_linear(name: str, inputs: Tensor, gradient: Tensor) -> None:
        parts = matrices.get(name) or matrices["embedding"]
        axes = [parts[0].columns], [matrix.rows for matrix in parts]
        pending_jobs.start_jobs(update_factors, axes, (inputs, gradient))
        if parts[0].rows.is_vocabulary:  # The gradient of the logits is the largest tensor of the pass.
            pending_jobs.wait_for_jobs()

    def observe_gradient(name: str, gradient: Tensor) -> None:
        if (matrix := matrices[name][0]).role == "embedding":
            counts = np.bincount(tokens[:, :-1].ravel(), minlength=matrix.rows.length)
            update.update_spectrum(matrix.rows, counts.astype(np.float32))
            update_factors([matrix.columns], gradient[np.flatnonzero(counts)])

    weights = WeightView(decoder.config, backend, tensors)
    decoder.stream_gradients(weights, tokens, observe_gradient, observe_linear=observe_linear)
    pending_jobs.wait_for_jobs()
    return update.results
