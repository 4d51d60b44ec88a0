"""Forged sketches from 10% of the groups, as if there were no replay, and the averages to compare under them.

The attackers see all honest sketches. Forged norms are `NORM_FACTOR` times an honest norm.
"""

import numpy as np

from loom_mesh.exact.random_numbers import generate_uniform
from loom_mesh.learning.averaging import compute_robust_average
from loom_mesh.learning.core_maps import create_core_maps
from loom_mesh.learning.slice_codec import encode_slice

HOSTILE_SHARE = 0.1
NORM_FACTOR = 1.5


def compute_mean(slices, weights):
    return np.average([item.dequantize() for item in slices], 0, weights).astype(np.float32)


def compute_trimmed_mean(slices, weights):
    trim_count = round(HOSTILE_SHARE * len(slices))
    return np.sort([item.dequantize() for item in slices], 0)[trim_count : len(slices) - trim_count].mean(0)


AVERAGES = {"mean": compute_mean, "trimmed_mean": compute_trimmed_mean, "centered_clipping": compute_robust_average}


def project_fixed_direction(learner, base, epoch):
    """Return the coefficients that move the weights furthest along one fixed random direction."""
    bases, vector = learner._get_bases(base, epoch), np.zeros(learner.core_layout.vector_length, np.float32)
    for name, cores in learner._get_layouts(epoch).group.cores.items():
        direction = generate_uniform(b"hostile", name, base.weights[name].shape)
        for core_map in create_core_maps(learner.backend, cores, bases):
            core_map.core.select_coefficients(vector)[:] = core_map.project_gradient(direction)
    return vector


def forge_sketches(learner, base, epoch, sketches, attack):
    """`attack` "rejected" is a forgery after replay; "selective" submits the valid slices that differ most."""
    if epoch <= learner.layout.pipeline_depth:
        return sketches
    hostile_count = round(HOSTILE_SHARE * len(sketches))
    vectors = np.array([learner._decode_vector(sketch) for sketch in sketches])
    honest = vectors[hostile_count:]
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
    }[attack]()
    restored = [learner._decode_slice(payload, restore_norms=True).dequantize() for payload in sketches[-1]]
    forged *= NORM_FACTOR * np.linalg.norm(restored) / np.linalg.norm(forged)
    sketch = [encode_slice(values, learner.layout.sketch_slice_bytes) for values in split_vector(forged)]
    return [sketch] * hostile_count + sketches[hostile_count:]
