"""Polar factors and inverse square roots by Newton-Schulz iteration, from exact products on the backend's device.

An iteration maps each singular value `s` to `a * s + b * s**3 + c * s**5`. Growth iterations (the coefficients of the
Muon optimizer) multiply small values by 3.4 and leave the others between 0.68 and 1.21. Final iterations converge to 1.
"""

import math

from loom_mesh.exact.interface import Backend, Tensor
from loom_mesh.exact.reductions import sum_axis

PRECISE_BITS = 15
_ROOT_BITS = 20  # Products are exact up to a rank of 2**15.
_GROWTH = (3.4445, -4.775, 2.0315)
_FINAL = (1.875, -1.25, 0.375)
_RIDGE = 1e-4  # Relative to the Frobenius norm. It exceeds the rounding errors, so no eigenvalue is negative.
_MIN_NORM = 1e-15


def compute_norm(backend: Backend, matrix: Tensor) -> float:
    """Return the Frobenius norm, or a small positive number if it is zero."""
    row_sums = backend.multiply_matrices(matrix * matrix, backend.create_zeros((matrix.shape[1], 1)) + 1.0, 22)
    return max(_MIN_NORM, math.sqrt(sum_axis(backend.download_array(row_sums), 0).item()))


def orthogonalize_matrix(backend: Backend, matrix: Tensor, growth_count: int, final_count: int, bits: int) -> Tensor:
    """Return `matrix` with each singular value above about `3.4**-growth_count` of its norm moved close to 1."""
    if matrix.shape[0] < matrix.shape[1]:
        return orthogonalize_matrix(backend, matrix.T, growth_count, final_count, bits).T
    matrix = matrix * (1 / compute_norm(backend, matrix))
    for linear, cubic, quintic in [_GROWTH] * growth_count + [_FINAL] * final_count:
        gram = backend.multiply_matrices(matrix.T, matrix, bits, bits)
        polynomial = backend.multiply_matrices(gram, gram, bits, bits) * quintic + gram * cubic
        matrix = backend.multiply_matrices(matrix, polynomial, bits, bits) + matrix * linear
    return matrix


def compute_inverse_root(backend: Backend, matrix: Tensor, growth_count: int) -> Tensor:
    """Return about `matrix**-0.5` for a positive semidefinite `matrix` with a condition below `12**growth_count`."""

    def multiply_matrices(left: Tensor, right: Tensor) -> Tensor:
        return backend.multiply_matrices(left, right, _ROOT_BITS, _ROOT_BITS)

    norm = compute_norm(backend, matrix)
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
