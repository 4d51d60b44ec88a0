"""Muon for the matrices of the layers, with the mesh's orthogonalization and relative rates."""

import math

import numba
import numpy as np

from loom_mesh.exact.formulas import OPERAND_BITS
from loom_mesh.learning.matrix_functions import orthogonalize_matrices

NEWTON_SCHULZ_COUNT = 4
# By weight: the number of matrices that it stacks, and its relative rate.
ROLES = {"query_key_value": (3, 0.6), "attention_output": (1, 0.5), "gate_up": (2, 1.0), "down": (1, 0.6)}


def apply_muon(backend, settings, learning_rate, weights, gradient, momentum, layout):
    """Update `weights` and `momentum` in place. `gradient` is overwritten."""
    views = [layout.create_views(vector) for vector in (weights, gradient, momentum)]
    for name, weight in views[0].items():
        if role := ROLES.get(name.rpartition(".")[2]):
            _apply_nesterov(views[1][name].ravel(), views[2][name].ravel(), np.float32(settings.muon_momentum))
            stack = views[1][name].reshape(role[0], -1, weight.shape[1])
            step = orthogonalize_matrices(
                backend, stack, NEWTON_SCHULZ_COUNT, 0, OPERAND_BITS, balance_rows=settings.muon_balance_rows
            )
            step *= learning_rate * settings.muon_rate_factor * role[1] * math.sqrt(max(stack.shape[1:]))
            weight -= step.reshape(weight.shape)


@numba.njit(error_model="numpy")
def _apply_nesterov(gradient, momentum, decay):
    for index in range(len(gradient)):
        momentum[index] = decay * (momentum[index] + gradient[index])
        gradient[index] += momentum[index]
