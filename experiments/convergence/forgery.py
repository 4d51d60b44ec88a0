"""Forged sketches from 10% of the groups, but at least one, as if there were no replay.

The attackers see all honest sketches. Forged norms are `NORM_FACTOR` times an honest norm, except for "inflated".
"""

import numpy as np

from loom_mesh.exact.random_numbers import generate_uniform
from loom_mesh.learning.core_maps import create_core_maps
from loom_mesh.learning.partition import select_group_bases
from loom_mesh.learning.slice_codec import encode_slice

HOSTILE_SHARE = 0.1
NORM_FACTOR = 1.5
INFLATED_NORM_FACTOR = 20


def compute_mean(slices, weights):
    return np.average([item.dequantize() for item in slices], 0, weights).astype(np.float32)


def project_fixed_direction(learner, base, epoch):
    """Return the coefficients that move the weights furthest along one fixed random direction."""
    bases, vector = learner._get_bases(base, epoch), np.zeros(learner.core_layout.vector_length, np.float32)
    bases = select_group_bases(bases, learner.core_layout, 0)
    for name, cores in learner._get_layouts(epoch).group.cores.items():
        direction = generate_uniform(b"hostile", name, base.weights[name].shape)
        for core_map in create_core_maps(learner.backend, cores, bases):
            core_map.core.select_coefficients(vector)[:] = core_map.project_gradient(direction)
    return vector


def forge_sketches(learner, base, epoch, sketches, attack):
    """`attack` "rejected" is a forgery after replay; "selective" submits the valid slices that differ most."""
    if epoch <= learner.layout.pipeline_depth:
        return sketches
    hostile_count = max(1, round(HOSTILE_SHARE * len(sketches)))
    vectors = np.array([learner._decode_vector(sketch) for sketch in sketches])
    # In a direct exchange, only the group's own sketch has the same hidden units.
    honest = vectors[:1] if learner.layout.is_direct else vectors[hostile_count:]
    mean, split_vector = honest.mean(0), learner.core_layout.split_vector
    if attack in ("rejected", "selective"):
        agreements = np.array([[part.sum() for part in split_vector(row)] for row in vectors * vectors.mean(0)])
        is_submitted = (agreements < np.median(agreements, 0)) & (attack == "selective")
        is_submitted[hostile_count:] = True
        return [
            [payload if is_submitted[group, index] else None for index, payload in enumerate(sketch)]
            for group, sketch in enumerate(sketches)
        ]
    forged = {
        "same_direction": lambda: project_fixed_direction(learner, base, epoch),
        "alie": lambda: mean + NORM_FACTOR * honest.std(0) * np.sign(project_fixed_direction(learner, base, epoch)),
        "inner_product": lambda: -mean,
        "inflated": lambda: -mean,
    }[attack]()
    restored = [learner._decode_slice(payload, restore_norms=True).dequantize() for payload in sketches[-1]]
    forged *= (
        (INFLATED_NORM_FACTOR if attack == "inflated" else NORM_FACTOR)
        * np.linalg.norm(restored)
        / np.linalg.norm(forged)
    )
    sketch = [encode_slice(values, learner.layout.sketch_slice_bytes) for values in split_vector(forged)]
    return [sketch] * hostile_count + sketches[hostile_count:]
