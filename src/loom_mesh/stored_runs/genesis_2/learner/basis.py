"""The shared low-rank bases, learned from the curvature of the loss at a checkpoint.

The curvature of a linear layer is approximated, as in K-FAC, by the covariance of its inputs and the covariance of its
output gradients, on a small batch that depends only on the epoch. For each covariance `C`, a dense basis spans random
directions with covariance `C + exploration**2`: it nearly contains the dominant eigenvectors in every epoch and covers
the others over time. Its columns are scaled by `C**-0.25` within that span. For hidden units and tokens, only
the diagonal of `C` is used, so the basis is a scaled selection of them. Every node derives the same bases.
"""

import functools
import math
from collections.abc import Callable, Mapping
from typing import NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.formulas import MIN_MAGNITUDE, OPERAND_BITS, ROUNDING_OFFSET
from loom_mesh.exact.interface import Backend, FloatArray, IntegerArray, Tensor
from loom_mesh.exact.random_numbers import generate_uniform
from loom_mesh.stored_runs.genesis_2.learner.core_layout import Core, CoreLayout
from loom_mesh.stored_runs.genesis_2.learner.matrix_functions import (
    PRECISE_BITS,
    compute_inverse_root,
    compute_norms,
    orthogonalize_matrices,
    sum_scaled_squares,
)
from loom_mesh.stored_runs.genesis_2.learner.overflow_backend import compute_step, sum_axis
from loom_mesh.stored_runs.genesis_2.learner.weight_roles import REFERENCE_WIDTH
from loom_mesh.stored_runs.genesis_4.learning.model import Decoder

DAMPING = 0.2  # Added to the eigenvalues of each covariance, whose mean is 1.
# Weight of isotropic noise in the sampled directions. It starts at 0, because early progress is in dominant directions.
EXPLORATION = 4.0
EXPLORATION_WARMUP_EPOCHS = 32
SELECTION_BIAS = 0.1  # Larger values favor units and tokens with a high variance.
BASIS_BITS = 5  # Checkpoints hold the bases, so fewer bits make them more compressible.
MAX_TRANSFER_GAIN = 1.5  # A projection rarely lengthens a vector. The bound stops rounding errors from compounding.


class DenseBasis(NamedTuple):
    """A matrix [dimension, rank] of `BASIS_BITS`-bit multiples of `step`."""

    levels: NDArray[np.int8]
    step: float

    def upload_matrix(self, backend: Backend, rank: int | None = None) -> Tensor:
        matrix = backend.upload_array(cast(FloatArray, self.levels[:, :rank]))
        matrix *= self.step
        return matrix


class Selection(NamedTuple):
    """A basis whose columns are scaled unit vectors."""

    indices: NDArray[np.int32]
    scales: FloatArray


class Bases(NamedTuple):
    dense: dict[str, DenseBasis]
    selections: dict[str, Selection]


class Transfers(NamedTuple):
    """Per basis: least-squares map, weighted by the covariance, from the previous epoch's coordinates to these."""

    dense: dict[str, FloatArray]
    selections: dict[str, Selection]


class Subspace(NamedTuple):
    bases: Bases
    transfers: Transfers


def _multiply_chain(backend: Backend, *factors: Tensor, bits: int = PRECISE_BITS) -> Tensor:
    """Return the product of `factors`, evaluated from the right."""
    return functools.reduce(lambda right, left: backend.multiply_matrices(left, right, bits, bits), reversed(factors))


class _CovarianceRoot(NamedTuple):
    """A linear map `S` such that `S.T @ S` is a covariance with a mean eigenvalue of 1."""

    multiply_matrix: Callable[[Tensor], Tensor]
    multiply_transposed: Callable[[Tensor], Tensor]


def _create_sample_root(backend: Backend, samples: Tensor) -> _CovarianceRoot:
    scale = math.sqrt(samples.shape[1]) / compute_norms(backend, samples).item()
    return _CovarianceRoot(
        lambda matrix: backend.multiply_matrices(samples, matrix) * scale,
        lambda matrix: backend.multiply_matrices(samples.T, matrix) * scale,
    )


def _select_root_bits(width: int, rank: int) -> int:
    """The condition of a covariance grows with the width, so wider models get the widest exact product."""
    return PRECISE_BITS if width <= REFERENCE_WIDTH else min(22, (55 - (rank - 1).bit_length()) // 2)


def _compute_basis(
    backend: Backend, root: _CovarianceRoot, directions: Tensor, previous: DenseBasis | None, bits: int
) -> tuple[DenseBasis, FloatArray]:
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
    return DenseBasis(levels, step), backend.download_array(transfer)


def _compute_selection(variances: FloatArray, noise: FloatArray, rank: int, partition_count: int) -> Selection:
    """Sample `rank` indices without replacement, roughly in proportion to `variances`."""
    variances = variances * np.float32(len(variances) / max(sum_axis(variances, 0).item(), MIN_MAGNITUDE))
    priorities = (np.abs(noise) + np.float32(SELECTION_BIAS)) / (variances + np.float32(DAMPING))
    partitions = priorities[: len(priorities) // partition_count * partition_count].reshape(-1, partition_count)
    order = np.argsort(partitions, 0, kind="stable") * partition_count + np.arange(partition_count)
    indices = order.ravel()[:rank].astype(np.int32)
    return Selection(indices, 1 / np.sqrt(np.sqrt(variances[indices] + np.float32(DAMPING))))


def _compute_selection_transfer(previous: Selection, current: Selection, dimension: int) -> Selection:
    """Return, for each entry of `current`, its position in `previous` and the ratio of its scales, or a ratio of 0."""
    positions, scales = np.zeros(dimension, np.int32), np.zeros(dimension, np.float32)
    positions[previous.indices], scales[previous.indices] = np.arange(len(previous.indices)), previous.scales
    return Selection(positions[current.indices], scales[current.indices] / current.scales)


def compute_subspace(
    decoder: Decoder,
    layout: CoreLayout,
    weights: Mapping[str, FloatArray],
    tokens: IntegerArray,
    seed: int,
    epoch: int,
    previous_bases: Bases,
) -> Subspace:
    backend, bases, transfers = decoder.backend, Bases({}, {}), Transfers({}, {})
    exploration = EXPLORATION * min(1, (epoch + 1) / EXPLORATION_WARMUP_EPOCHS)

    @functools.cache
    def get_noise(stream: str, *shape: int) -> Tensor:
        return backend.upload_array(generate_uniform(seed, f"{stream}/{epoch}/{shape}", shape))

    def add_dense_basis(key: str, rank: int, samples: Tensor) -> None:
        (dimension, stored_rank), root = layout.dense_shapes[key], _create_sample_root(backend, samples)
        directions = root.multiply_transposed(get_noise("mixture", len(samples), rank))
        directions += get_noise("isotropic", dimension, rank) * exploration
        basis, transfers.dense[key] = _compute_basis(
            backend, root, directions, previous_bases.dense.get(key), _select_root_bits(decoder.config.width, rank)
        )
        bases.dense[key] = basis._replace(levels=np.pad(basis.levels, ((0, 0), (0, stored_rank - rank))))

    def add_selection(core: Core, variances: FloatArray) -> None:
        key, partition_count = core.left_basis, layout.partition_count if core.role.is_partitioned else 1
        dimension, rank = layout.selection_shapes[key]
        selection = _compute_selection(
            variances, generate_uniform(seed, f"selection/{epoch}", (dimension,)), rank, partition_count
        )
        bases.selections[key], previous = selection, previous_bases.selections.get(key, selection)
        transfers.selections[key] = _compute_selection_transfer(previous, selection, dimension)

    def observe_linear(name: str, inputs: Tensor, output_gradient: Tensor) -> None:
        cores = layout.cores[name]
        add_dense_basis(
            cores[0].right_basis, cores[0].shape[1], output_gradient if cores[0].role.is_transposed else inputs
        )
        for core in cores:
            samples = inputs if core.role.is_transposed else output_gradient[:, core.rows]
            if not core.role.has_selection:
                add_dense_basis(core.left_basis, core.shape[0], samples)
            else:
                add_selection(core, sum_scaled_squares(backend, samples.T).ravel())

    def observe_gradient(name: str, gradient: Tensor) -> None:
        if name == "embedding":
            (core,) = layout.cores[name]
            add_dense_basis(core.right_basis, core.shape[1], gradient)
            add_selection(core, np.bincount(tokens.ravel(), minlength=len(gradient)).astype(np.float32))

    decoder.stream_gradients(decoder.upload_weights(weights), tokens, observe_gradient, observe_linear=observe_linear)
    return Subspace(bases, transfers)


def transfer_coefficients(
    backend: Backend, previous_layout: CoreLayout, layout: CoreLayout, transfers: Transfers, vector: FloatArray
) -> FloatArray:
    """Return the coefficients that best approximate the previous epoch's coefficients `vector`."""
    result = np.zeros_like(vector)
    layout.select_gains(result)[:] = layout.select_gains(vector)
    for name, cores in layout.cores.items():
        right = backend.upload_array(
            transfers.dense[cores[0].right_basis][:, : previous_layout.cores[name][0].shape[1]]
        )
        for previous_core, core in zip(previous_layout.cores[name], cores, strict=True):
            coefficients = previous_core.select_coefficients(vector)
            if not core.role.has_selection:
                factors = [transfers.dense[core.left_basis][:, : len(coefficients)], coefficients]
            else:
                positions, ratios = (values[: core.shape[0]] for values in transfers.selections[core.left_basis])
                factors = [
                    coefficients.take(positions, 0, mode="clip") * (ratios * (positions < len(coefficients)))[:, None]
                ]
            product = _multiply_chain(backend, *map(backend.upload_array, factors), right.T)
            core.select_coefficients(result)[:] = backend.download_array(product)
    stride = 1 + len(vector) // 2**20
    before, after = (math.sqrt(sum_axis(np.square(values[::stride]), 0).item()) for values in (vector, result))
    if after > MAX_TRANSFER_GAIN * before:
        result *= MAX_TRANSFER_GAIN * before / after
    return result
