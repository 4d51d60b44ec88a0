"""Robust weighted average of quantized slices by centered clipping (Karimireddy et al., arXiv:2012.10333).

The first iteration clips norms around zero; each later one clips deviations from the previous estimate. The radius is
a multiple of the weighted median distance, so inputs with less than half of the weight cannot enlarge it beyond the
honest range. All sums are over integers, so the result does not depend on the order of the inputs.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from loom_mesh.stored_runs.genesis_2.learner.slice_codec import QuantizedSlice

_NORM_RADIUS_FACTOR = 1.5
_DEVIATION_RADIUS_FACTOR = 1.25
_CENTERED_ITERATION_COUNT = 4
_UNITS_PER_RMS = 4096  # Fixed-point resolution at the norm radius; int32 then suffices for 2**34 coefficients.


def _compute_norm(values: NDArray[np.integer]) -> float:
    return math.sqrt(int(np.einsum("i,i->", values, values, dtype=np.int64)))


def _compute_weighted_median(values: Sequence[float], weights: Sequence[int]) -> float:
    order = np.argsort(values)
    cumulative_weights = np.cumsum(np.array(weights)[order])
    return values[int(order[np.searchsorted(2 * cumulative_weights, cumulative_weights[-1])])]


def _scale_to_integers(values: NDArray[np.integer], factor: float) -> NDArray[np.int32]:
    scaled = values.astype(np.float32)
    scaled *= np.float32(factor)
    return np.rint(scaled, out=scaled).astype(np.int32)


def clip_slice(item: QuantizedSlice, max_rms: float) -> QuantizedSlice:
    max_step = max_rms * math.sqrt(len(item.levels)) / max(1, _compute_norm(item.levels))
    return item._replace(step=min(item.step, max_step))


def compute_robust_average(slices: Sequence[QuantizedSlice], weights: Sequence[int]) -> NDArray[np.float32]:
    """Average one or more `slices` with positive `weights`. A slice of zeros has weight but does not set a radius."""
    coefficient_count, total_weight = len(slices[0].levels), sum(weights)
    weights = [weight for item, weight in zip(slices, weights, strict=True) if item.levels.any()]
    slices = [item for item in slices if item.levels.any()]
    if not slices:
        return np.zeros(coefficient_count, np.float32)
    shares = [weight / sum(weights) for weight in weights]

    norms = [_compute_norm(item.levels) * item.step for item in slices]
    radius = _NORM_RADIUS_FACTOR * _compute_weighted_median(norms, weights)
    unit = radius / math.sqrt(coefficient_count) / _UNITS_PER_RMS
    vectors = [
        _scale_to_integers(item.levels, item.step * min(1.0, radius / norm) / unit)
        for item, norm in zip(slices, norms, strict=True)
    ]
    center = np.zeros(coefficient_count, np.int32)
    for vector, share in zip(vectors, shares, strict=True):
        center += _scale_to_integers(vector, share)

    # An input with most of the weight would set the radius and pull the estimate to itself.
    for _ in range(_CENTERED_ITERATION_COUNT if max(shares) < 0.5 else 0):
        distances = [_compute_norm(vector - center) for vector in vectors]
        radius = _DEVIATION_RADIUS_FACTOR * _compute_weighted_median(distances, weights)
        if max(distances) <= radius:
            break
        previous = center.copy()
        for vector, share, distance in zip(vectors, shares, distances, strict=True):
            center += _scale_to_integers(vector - previous, share * (radius / distance if distance > radius else 1.0))
    return center.astype(np.float32) * np.float32(unit * sum(weights) / total_weight)
