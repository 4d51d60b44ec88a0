"""Polar factors and inverse square roots by Newton-Schulz iteration, from exact products on the backend's device.

An iteration maps each singular value `s` to `a * s + b * s**3 + c * s**5`. Growth iterations (the coefficients of the
Muon optimizer) multiply small values by 3.4 and leave the others between 0.68 and 1.21. Final iterations converge to 1.
"""

import math

import numpy as np

from loom_mesh.exact.interface import Backend, FloatArray, Tensor
from loom_mesh.stored_runs.genesis_2.learner.overflow_backend import sum_axis

PRECISE_BITS = 15
_GROWTH = (3.4445, -4.775, 2.0315)
_FINAL = (1.875, -1.25, 0.375)
_RIDGE = 3e-4  # Relative to the Frobenius norm. It exceeds the rounding errors, so no eigenvalue is negative.
_MIN_NORM = 1e-12
_ROW_DAMPING = 0.05  # Relative to the mean squared norm of the rows.
_NORM_SCALE = 2.0**30  # Keeps the squares of small gradients above the smallest quantization step of a product.


def sum_scaled_squares(backend: Backend, matrices: Tensor) -> FloatArray:
    """Return the squared norms [..., row, 1] of the rows of `matrices`, times a constant."""
    ones = backend.create_zeros((*matrices.shape[:-2], matrices.shape[-1], 1)) + 1.0
    squares = matrices * (_NORM_SCALE * _NORM_SCALE)
    squares *= matrices
    return backend.download_array(backend.multiply_matrices(squares, ones, PRECISE_BITS))


def compute_norms(backend: Backend, matrices: Tensor) -> FloatArray:
    """Return the Frobenius norms [..., 1, 1] of a matrix or a stack, with a small positive number in place of zero."""
    row_sums = sum_scaled_squares(backend, matrices)
    return (np.sqrt(sum_axis(row_sums, -2)) / np.float32(_NORM_SCALE)).clip(_MIN_NORM)


def compute_row_divisors(backend: Backend, matrices: Tensor) -> FloatArray:
    """Return divisors [..., row, 1] that give all but the smallest rows similar norms, and each matrix a norm of 1."""
    squares = sum_scaled_squares(backend, matrices) / np.float32(_NORM_SCALE * _NORM_SCALE)
    damped = (squares + sum_axis(squares, -2) * np.float32(_ROW_DAMPING / squares.shape[-2])).clip(
        _MIN_NORM * _MIN_NORM
    )
    return np.asarray(np.sqrt(damped * sum_axis(squares / damped, -2)).clip(_MIN_NORM))


def orthogonalize_matrices(
    backend: Backend, values: Tensor, growth_count: int, final_count: int, bits: int, *, balance_rows: bool = False
) -> Tensor:
    """Move the singular values of a matrix or a stack close to 1, if above about `3.4**-growth_count` of the norm.

    `balance_rows` first equalizes the norms of the rows, or of the columns if there are more of those.
    """
    if values.shape[-2] < values.shape[-1]:
        return orthogonalize_matrices(backend, values.mT, growth_count, final_count, bits, balance_rows=balance_rows).mT
    divisors = compute_row_divisors(backend, values) if balance_rows else compute_norms(backend, values)
    values = values * backend.upload_array(np.float32(1) / divisors)
    for linear, cubic, quintic in [_GROWTH] * growth_count + [_FINAL] * final_count:
        gram = backend.multiply_matrices(values.mT, values, bits, bits)
        polynomial = backend.multiply_matrices(gram, gram, bits, bits) * quintic + gram * cubic
        values = backend.multiply_matrices(values, polynomial, bits, bits) + values * linear
    return values


def compute_inverse_root(backend: Backend, matrix: Tensor, growth_count: int, bits: int = PRECISE_BITS) -> Tensor:
    """Return about `matrix**-0.5` for a positive semidefinite `matrix` with a condition below `12**growth_count`."""

    def multiply_matrices(left: Tensor, right: Tensor) -> Tensor:
        return backend.multiply_matrices(left, right, bits, bits)

    norm = compute_norms(backend, matrix).item()
    identity = backend.create_zeros(tuple(matrix.shape))
    identity.reshape(-1)[:: len(matrix) + 1] = 1.0
    remainder, root = matrix * (1 / norm) + identity * _RIDGE, identity * (1 / math.sqrt(norm))
    schedule = [_GROWTH] * growth_count + [_FINAL] * 2
    for index, (linear, cubic, quintic) in enumerate(schedule, 1):
        polynomial = multiply_matrices(remainder, remainder) * quintic + remainder * cubic + identity * linear
        root = multiply_matrices(root, polynomial)
        if index < len(schedule):
            remainder = multiply_matrices(polynomial.T, multiply_matrices(remainder, polynomial))
    return root
