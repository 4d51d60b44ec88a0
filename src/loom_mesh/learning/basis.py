"""The shared low-rank bases, learned from the curvature of the loss at a checkpoint.

The curvature of a linear layer is approximated, as in K-FAC, by the covariance of its inputs and the covariance of its
output gradients, on a small batch that depends only on the epoch. For each covariance `C`, the basis spans random
directions with covariance `C + exploration**2`: it nearly contains the dominant eigenvectors in every epoch and covers
the others over time. Its columns are scaled by `C**-0.25` within that span. Every node derives the same bases.
"""

import functools
import math
from collections.abc import Callable, Mapping
from typing import NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.formulas import OPERAND_BITS, ROUNDING_OFFSET, compute_step
from loom_mesh.exact.interface import Backend, FloatArray, IntegerArray, Tensor
from loom_mesh.exact.random_numbers import generate_uniform
from loom_mesh.exact.reductions import sum_axis
from loom_mesh.learning.core_layout import REFERENCE_WIDTH, CoreLayout
from loom_mesh.learning.matrix_functions import (
    PRECISE_BITS,
    compute_inverse_root,
    compute_norms,
    orthogonalize_matrices,
)
from loom_mesh.learning.model import Decoder

DAMPING = 0.1  # Added to the eigenvalues of each covariance, whose mean is 1.
# Weight of isotropic noise in the sampled directions. It starts at 0, because early progress is in dominant directions.
EXPLORATION = 4.0
EXPLORATION_WARMUP_EPOCHS = 32
BASIS_BITS = 5  # Checkpoints hold the bases, so fewer bits make them more compressible.
MAX_TRANSFER_GAIN = 1.5  # A projection rarely lengthens a vector. The bound stops rounding errors from compounding.


class Basis(NamedTuple):
    """A matrix [dimension, rank] of `BASIS_BITS`-bit multiples of `step`."""

    levels: NDArray[np.int8]
    step: float

    def upload_matrix(self, backend: Backend) -> Tensor:
        matrix = backend.upload_array(cast(FloatArray, self.levels))
        matrix *= self.step
        return matrix


class Subspace(NamedTuple):
    bases: dict[str, Basis]
    # Per basis: least-squares map, weighted by the covariance, from the previous epoch's coordinates to these.
    transfers: dict[str, FloatArray]


def _multiply_chain(backend: Backend, *factors: Tensor, bits: int = PRECISE_BITS) -> Tensor:
    """Return the product of `factors`, evaluated from the right."""
    return functools.reduce(lambda right, left: backend.multiply_matrices(left, right, bits, bits), reversed(factors))


class _CovarianceRoot(NamedTuple):
    """A linear map `S` with `row_count` rows, such that `S.T @ S` is a covariance with a mean eigenvalue of 1."""

    row_count: int
    multiply_matrix: Callable[[Tensor], Tensor]
    multiply_transposed: Callable[[Tensor], Tensor]


def _create_sample_root(backend: Backend, samples: Tensor) -> _CovarianceRoot:
    scale = math.sqrt(samples.shape[1]) / compute_norms(backend, samples).item()
    return _CovarianceRoot(
        len(samples),
        lambda matrix: backend.multiply_matrices(samples, matrix) * scale,
        lambda matrix: backend.multiply_matrices(samples.T, matrix) * scale,
    )


def _create_token_root(backend: Backend, tokens: IntegerArray, vocabulary_size: int) -> _CovarianceRoot:
    frequencies = np.bincount(tokens.ravel(), minlength=vocabulary_size) * (vocabulary_size / tokens.size)
    diagonal = backend.upload_array(np.sqrt(frequencies[:, None] + DAMPING).astype(np.float32))
    return _CovarianceRoot(vocabulary_size, diagonal.__mul__, diagonal.__mul__)


def _select_root_bits(width: int, rank: int) -> int:
    """The condition of a covariance grows with the width, so wider models get the widest exact product."""
    return PRECISE_BITS if width <= REFERENCE_WIDTH else min(22, (55 - (rank - 1).bit_length()) // 2)


def _compute_basis(
    backend: Backend, root: _CovarianceRoot, directions: Tensor, previous: Basis | None, bits: int
) -> tuple[Basis, FloatArray]:
    span = orthogonalize_matrices(backend, directions, 4, 1, OPERAND_BITS)
    mapped_span = root.multiply_matrix(span)

    def project_covariance(matrix: Tensor, mapped_matrix: Tensor) -> Tensor:
        product = backend.multiply_matrices(mapped_span.T, mapped_matrix)
        return product + backend.multiply_matrices(span.T, matrix) * DAMPING

    covariance = project_covariance(span, mapped_span)
    inverse_root = compute_inverse_root(backend, covariance, 3, bits)
    scaling = compute_inverse_root(backend, _multiply_chain(backend, covariance, inverse_root, bits=bits), 2, bits)
    matrix = backend.multiply_matrices(span, scaling, OPERAND_BITS, PRECISE_BITS)
    step = float(compute_step(np.float32(float(abs(matrix).max())), BASIS_BITS))
    levels = backend.download_array(matrix * (1 / step) + ROUNDING_OFFSET - ROUNDING_OFFSET).astype(np.int8, order="C")
    previous_matrix = matrix if previous is None else previous.upload_matrix(backend)
    cross_covariance = project_covariance(previous_matrix, root.multiply_matrix(previous_matrix))
    transfer = _multiply_chain(backend, inverse_root, scaling.T, cross_covariance, bits=bits)
    return Basis(levels, step), backend.download_array(transfer)


def compute_subspace(
    decoder: Decoder,
    layout: CoreLayout,
    weights: Mapping[str, FloatArray],
    tokens: IntegerArray,
    seed: int,
    epoch: int,
    previous_bases: Mapping[str, Basis],
) -> Subspace:
    backend, subspace = decoder.backend, Subspace({}, {})
    exploration = EXPLORATION * min(1, (epoch + 1) / EXPLORATION_WARMUP_EPOCHS)

    @functools.cache
    def get_noise(stream: str, *shape: int) -> Tensor:
        return backend.upload_array(generate_uniform(seed, f"{stream}/{epoch}/{shape}", shape))

    def add_basis(key: str, root: _CovarianceRoot) -> None:
        dimension, rank = layout.basis_shapes[key]
        directions = root.multiply_transposed(get_noise("mixture", root.row_count, rank))
        directions += get_noise("isotropic", dimension, rank) * exploration
        subspace.bases[key], subspace.transfers[key] = _compute_basis(
            backend, root, directions, previous_bases.get(key), _select_root_bits(decoder.config.width, rank)
        )

    def observe_linear(name: str, inputs: Tensor, output_gradient: Tensor) -> None:
        add_basis(layout.cores[name][0].input_basis, _create_sample_root(backend, inputs))
        for core in layout.cores[name]:
            add_basis(core.output_basis, _create_sample_root(backend, output_gradient[:, core.rows]))

    def observe_gradient(name: str, gradient: Tensor) -> None:
        if name == "embedding":
            (core,) = layout.cores[name]
            add_basis(core.input_basis, _create_sample_root(backend, gradient))
            add_basis(core.output_basis, _create_token_root(backend, tokens, len(gradient)))

    decoder.stream_gradients(decoder.upload_weights(weights), tokens, observe_gradient, observe_linear=observe_linear)
    return subspace


def transfer_coefficients(
    backend: Backend, layout: CoreLayout, transfers: Mapping[str, FloatArray], vector: FloatArray
) -> FloatArray:
    """Return the coefficients that best approximate the previous epoch's coefficients `vector`."""
    result = np.zeros_like(vector)
    for cores in layout.cores.values():
        for core in cores:
            left, right = (backend.upload_array(transfers[key]) for key in (core.output_basis, core.input_basis))
            product = _multiply_chain(backend, left, backend.upload_array(core.select_coefficients(vector)), right.T)
            core.select_coefficients(result)[:] = backend.download_array(product)
    stride = 1 + len(vector) // 2**20
    before, after = (math.sqrt(sum_axis(np.square(values[::stride]), 0).item()) for values in (vector, result))
    if after > MAX_TRANSFER_GAIN * before:
        result *= MAX_TRANSFER_GAIN * before / after
    return result
