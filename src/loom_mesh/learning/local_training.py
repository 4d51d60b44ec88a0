"""A task's local steps: Muon (momentum with equalized singular values) on the cores, from a fresh state."""

import math
from collections.abc import Iterable, Mapping

from loom_mesh.exact.formulas import OPERAND_BITS
from loom_mesh.exact.interface import Backend, FloatArray, IntegerArray, Tensor
from loom_mesh.learning.basis import Basis
from loom_mesh.learning.core_layout import Core, CoreLayout
from loom_mesh.learning.matrix_functions import orthogonalize_matrices
from loom_mesh.learning.model import Decoder

MOMENTUM = 0.5
NEWTON_SCHULZ_COUNT = 4


def add_core(
    backend: Backend, weight: Tensor, core: Core, coefficients: Tensor, bases: Mapping[str, Tensor], bits: int
) -> None:
    """Add the weight change that `coefficients` of `core` represent to `weight`, in place."""
    factor = backend.multiply_matrices(bases[core.output_basis], coefficients * core.scale, OPERAND_BITS, bits)
    block = weight[core.rows]
    block += backend.multiply_matrices(factor, bases[core.input_basis].T, bits, OPERAND_BITS)


def train_cores(
    decoder: Decoder,
    layout: CoreLayout,
    base_weights: Mapping[str, FloatArray],
    bases: Mapping[str, Basis],
    steps: Iterable[tuple[IntegerArray, float]],
) -> FloatArray:
    """Return the coefficient vector after `steps`, each a batch and the RMS of its change to the coefficients."""
    backend, weights = decoder.backend, decoder.upload_weights(base_weights)
    matrices = {key: basis.upload_matrix(backend) for key, basis in bases.items()}
    coefficients, momentum, change = (backend.create_zeros((layout.vector_length,)) for _ in range(3))

    def accumulate_gradient(name: str, gradient: Tensor) -> None:
        if cores := layout.cores.get(name):
            factor = backend.multiply_matrices(gradient, matrices[cores[0].input_basis])
            for core in cores:
                core_momentum = core.select_coefficients(momentum)
                core_momentum += backend.multiply_matrices(matrices[core.output_basis].T, factor[core.rows])

    for tokens, learning_rate in steps:
        momentum *= MOMENTUM
        decoder.stream_gradients(weights, tokens, accumulate_gradient)
        for source, target in zip(layout.select_stacks(momentum), layout.select_stacks(change), strict=True):
            direction = orthogonalize_matrices(backend, source, NEWTON_SCHULZ_COUNT, 0, OPERAND_BITS)
            target[:] = direction * (-learning_rate * math.sqrt(max(source.shape[1:])))
        coefficients += change
        for name, cores in layout.cores.items():
            for core in cores:
                add_core(backend, weights[name], core, core.select_coefficients(change), matrices, OPERAND_BITS)
    return backend.download_array(coefficients)
