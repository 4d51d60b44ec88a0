"""The shared low-rank bases, learned from the curvature of the loss at a checkpoint.

The curvature of a linear layer is approximated, as in K-FAC, by the covariance of its inputs and the covariance of its
output gradients, on a small batch that depends only on the epoch. For each covariance `C`, the basis spans
`C @ noise`: it nearly contains the dominant eigenvectors in every epoch and samples the others in proportion to their
eigenvalues. Its columns are scaled by `C**-0.25` within that span. All nodes derive the same bases, with no traffic.
"""

import functools
import math
from collections.abc import Callable, Mapping
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.formulas import OPERAND_BITS, ROUNDING_OFFSET, compute_step
from loom_mesh.exact.interface import Backend, FloatArray, IntegerArray, Tensor
from loom_mesh.exact.random_numbers import generate_uniform
from loom_mesh.learning.core_layout import CoreLayout
from loom_mesh.learning.matrix_functions import PRECISE_BITS, compute_inverse_root, compute_norm, orthogonalize_matrix
from loom_mesh.learning.model import Decoder

DAMPING = 0.1  # Added to the eigenvalues of each covariance, whose mean is 1.

Covariance: TypeAlias = Callable[[Tensor], Tensor]  # Multiplies a matrix by the covariance.


class Basis(NamedTuple):
    """A matrix [dimension, rank], stored at the precision at which products read it."""

    levels: NDArray[np.int8]
    step: float

    def upload_matrix(self, backend: Backend) -> Tensor:
        matrix = backend.upload_array(self.levels.astype(np.float32))
        matrix *= self.step
        return matrix


class Subspace(NamedTuple):
    bases: dict[str, Basis]
    # Per basis: least-squares map, weighted by the covariance, from the previous epoch's coordinates to these.
    transfers: dict[str, FloatArray]


def _multiply_chain(backend: Backend, *factors: Tensor) -> Tensor:
    """Return the product of `factors`, evaluated from the right."""
    return functools.reduce(
        lambda right, left: backend.multiply_matrices(left, right, PRECISE_BITS, PRECISE_BITS), reversed(factors)
    )


def _estimate_covariance(backend: Backend, samples: Tensor) -> Covariance:
    samples = samples * (math.sqrt(samples.shape[1]) / compute_norm(backend, samples))
    return lambda matrix: _multiply_chain(backend, samples.T, samples, matrix) + matrix * DAMPING


def _estimate_token_covariance(backend: Backend, tokens: IntegerArray, vocabulary_size: int) -> Covariance:
    frequencies = np.bincount(tokens.ravel(), minlength=vocabulary_size) * (vocabulary_size / tokens.size)
    diagonal = backend.upload_array((frequencies[:, None] + DAMPING).astype(np.float32))
    return lambda matrix: matrix * diagonal


def _compute_basis(
    backend: Backend, covariance: Covariance, noise: Tensor, previous: Basis | None
) -> tuple[Basis, FloatArray]:
    span = orthogonalize_matrix(backend, covariance(noise), 7, 1, PRECISE_BITS)
    weighted_span = covariance(span)
    projected = _multiply_chain(backend, span.T, weighted_span)
    inverse_root = compute_inverse_root(backend, projected, 4)
    scaling = compute_inverse_root(backend, _multiply_chain(backend, projected, inverse_root), 2)
    matrix = _multiply_chain(backend, span, scaling)
    step = float(compute_step(np.float32(float(abs(matrix).max())), OPERAND_BITS))
    levels = backend.download_array(matrix * (1 / step) + ROUNDING_OFFSET - ROUNDING_OFFSET).astype(np.int8, order="C")
    previous_matrix = matrix if previous is None else previous.upload_matrix(backend)
    transfer = _multiply_chain(backend, inverse_root, scaling.T, weighted_span.T, previous_matrix)
    return Basis(levels, step), backend.download_array(transfer)


def compute_subspace(
    decoder: Decoder,
    layout: CoreLayout,
    weights: Mapping[str, FloatArray],
    tokens: IntegerArray,
    seed: bytes,
    previous_bases: Mapping[str, Basis],
) -> Subspace:
    backend, subspace = decoder.backend, Subspace({}, {})

    @functools.cache
    def get_noise(shape: tuple[int, int]) -> Tensor:
        return backend.upload_array(generate_uniform(seed, str(shape), shape))

    def add_basis(key: str, covariance: Covariance) -> None:
        noise = get_noise(layout.basis_shapes[key])
        subspace.bases[key], subspace.transfers[key] = _compute_basis(
            backend, covariance, noise, previous_bases.get(key)
        )

    def observe_linear(name: str, inputs: Tensor, output_gradient: Tensor) -> None:
        add_basis(layout.cores[name][0].input_basis, _estimate_covariance(backend, inputs))
        for core in layout.cores[name]:
            add_basis(core.output_basis, _estimate_covariance(backend, output_gradient[:, core.rows]))

    def observe_gradient(name: str, gradient: Tensor) -> None:
        if name == "embedding":
            (core,) = layout.cores[name]
            add_basis(core.input_basis, _estimate_covariance(backend, gradient))
            add_basis(core.output_basis, _estimate_token_covariance(backend, tokens, len(gradient)))

    decoder.stream_gradients(decoder.upload_weights(weights), tokens, observe_gradient, observe_linear=observe_linear)
    return subspace


def transfer_coefficients(backend: Backend, layout: CoreLayout, subspace: Subspace, vector: FloatArray) -> FloatArray:
    """Return the coefficients in `subspace` that best approximate the previous epoch's coefficients `vector`."""
    result = np.zeros_like(vector)
    for cores in layout.cores.values():
        for core in cores:
            left, right = (
                backend.upload_array(subspace.transfers[key]) for key in (core.output_basis, core.input_basis)
            )
            product = _multiply_chain(backend, left, backend.upload_array(core.select_coefficients(vector)), right.T)
            core.select_coefficients(result)[:] = backend.download_array(product)
    return result
