"""Moves the hidden units that a task trains to the front, so that the CPU backend can skip the others' gradients.

Exact sums do not depend on their order, so this changes no bit of the task's result.
"""

import numpy as np

from loom_mesh.exact.interface import FusedOperations, Tensor
from loom_mesh.learning.basis import Bases
from loom_mesh.learning.core_layout import CoreLayout
from loom_mesh.learning.model import Decoder


def reorder_hidden_units(
    decoder: Decoder, layout: CoreLayout, bases: Bases, weights: dict[str, Tensor]
) -> tuple[Bases, int]:
    """Replace entries of `weights`. Return the bases for the new order, and the layers' largest trained count."""
    model, selections, unit_count = decoder.config, dict(bases.selections), 1
    if not isinstance(decoder.backend, FusedOperations):
        return bases, model.hidden_width
    for layer in range(model.layer_count):
        gate_up, down = f"layers.{layer}.gate_up", f"layers.{layer}.down"
        cores, is_frozen = layout.cores[gate_up] + layout.cores[down], np.ones(model.hidden_width, np.bool_)
        for core in cores:
            is_frozen[selections[core.left_basis].indices[: core.shape[0]]] = False
        order = np.argsort(is_frozen, kind="stable")
        weights[gate_up] = decoder.backend.upload_array(weights[gate_up][np.append(order, order + len(order))])
        weights[down] = decoder.backend.upload_array(weights[down][:, order])
        positions = np.argsort(order).astype(np.int32)
        for core in cores:
            selection = bases.selections[core.left_basis]
            selections[core.left_basis] = selection._replace(indices=positions[selection.indices])
        unit_count = max(unit_count, model.hidden_width - int(is_frozen.sum()))
    return bases._replace(selections=selections), unit_count
