"""A task's local steps: Muon (momentum with equalized singular values) on the coefficients, from a fresh state."""

import math
from collections.abc import Iterable, Mapping

from loom_mesh.exact.formulas import OPERAND_BITS
from loom_mesh.exact.interface import FloatArray, IntegerArray, Tensor
from loom_mesh.stored_runs.genesis_2.learner.basis import Bases
from loom_mesh.stored_runs.genesis_2.learner.core_layout import CoreLayout
from loom_mesh.stored_runs.genesis_2.learner.core_maps import create_core_maps
from loom_mesh.stored_runs.genesis_2.learner.interface import TrainingConfig
from loom_mesh.stored_runs.genesis_2.learner.matrix_functions import orthogonalize_matrices
from loom_mesh.stored_runs.genesis_4.learning.model import Decoder

MOMENTUM = 0.6
NEWTON_SCHULZ_COUNT = 3
BALANCED_NEWTON_SCHULZ_COUNT = 2  # With `TrainingConfig.balance_rows`.


def train_cores(
    decoder: Decoder,
    layout: CoreLayout,
    base_weights: Mapping[str, FloatArray],
    bases: Bases,
    steps: Iterable[tuple[IntegerArray, float]],
    training: TrainingConfig,
) -> FloatArray:
    """Return the coefficient vector after `steps`, each a batch and the RMS of its change to the coefficients."""
    backend, weights = decoder.backend, decoder.upload_weights(base_weights)
    maps = {name: create_core_maps(backend, cores, bases) for name, cores in layout.cores.items()}
    coefficients, momentum, change = (backend.create_zeros((layout.vector_length,)) for _ in range(3))
    stacks = [list(layout.select_stacks(vector)) for vector in (momentum, change, coefficients)]
    gain_momenta = {name: layout.select_gains(momentum)[:, index] for index, name in enumerate(layout.gain_names)}

    def accumulate_gradient(name: str, gradient: Tensor) -> None:
        if name in gain_momenta:
            gain_momenta[name] += gradient
        for core_map in maps.get(name, ()):
            core_momentum = core_map.core.select_coefficients(momentum)
            core_momentum += core_map.project_gradient(gradient)

    micro_batch_size, balance_rows = training.micro_batch_size or None, training.balance_rows
    iteration_count = BALANCED_NEWTON_SCHULZ_COUNT if balance_rows else NEWTON_SCHULZ_COUNT
    for tokens, learning_rate in steps:
        decoder.stream_gradients(weights, tokens, accumulate_gradient, micro_batch_size=micro_batch_size)
        for precision, source, target, total in zip(layout.stack_precisions, *stacks, strict=True):
            target[:] = orthogonalize_matrices(
                backend, source, iteration_count, 0, OPERAND_BITS, balance_rows=balance_rows
            )
            target *= -learning_rate * precision * math.sqrt(max(source.shape[1:]))
            total += target
            source *= MOMENTUM
        for name, gain_change in layout.compute_gain_changes(change).items():
            weights[name] += gain_change
        for name, core_maps in maps.items():
            for core_map in core_maps:
                core_map.add_change(core_map.core.select_coefficients(change), weights[name])
    return backend.download_array(coefficients)
