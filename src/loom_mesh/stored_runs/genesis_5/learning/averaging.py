"""The robust average of one slice. It keeps no state, so any node can recompute a merge from its inputs alone.

Honest slices have similar norms, and each pair of them has about the same small correlation. So the average clips norms
and values against the median, and drops a slice that opposes the others or that resembles another one too much. It
always keeps a majority. See journal/learner-robust-averaging.md.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.interface import FloatArray
from loom_mesh.stored_runs.genesis_5.learning.slice_codec import QuantizedSlice

MAX_NORM_RATIO = 1.2  # Bound on a slice's RMS, relative to the median RMS.
MAX_DEVIATIONS = 4.0  # Bound on one value, relative to the median RMS.
MAX_STANDARD_ERRORS = 5.0  # Bound on the distance of a correlation from the median correlation.
MAX_KEPT_NORM_RATIO = 4.0  # A slice with a larger relative RMS is dropped, not clipped.
CLIQUE_SHARE = 0.8  # Of a colluding pair's correlation, at which a third slice counts as colluding with them.
MIN_FILTERED_COUNT = 3  # Fewer slices have no majority.
_BLOCK_LENGTH = 1024  # Sums of this many products of 8-bit integers are exact in float32.


def _compute_gram_matrix(integers: NDArray[np.int8]) -> NDArray[np.float64]:
    blocks = integers.reshape(len(integers), -1, _BLOCK_LENGTH).swapaxes(0, 1).astype(np.float32)
    gram: NDArray[np.float64] = (blocks @ blocks.mT).sum(0, np.float64)
    return gram


def _compute_median(values: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the lower median along the last axis."""
    return np.sort(values)[..., (values.shape[-1] - 1) // 2]


def _select_inliers(gram: NDArray[np.float64], length: int, is_inflated: NDArray[np.bool_]) -> NDArray[np.bool_]:
    count, norms = len(gram), np.sqrt(gram.diagonal().clip(1))
    cosines, is_pair = gram / norms / norms[:, None], ~np.eye(count, dtype=bool)
    others = cosines[is_pair].reshape(count, -1)
    typical = _compute_median(others.ravel())
    # Heavy tails widen the spread. Its lower quartile holds up when almost half of the pairs include an attacker.
    error = max(1 / math.sqrt(length), 3 * float(np.sort(np.abs(others - typical), None)[others.size // 4]))
    limit = MAX_STANDARD_ERRORS * error
    is_inlier: NDArray[np.bool_] = np.ones(count, bool)
    remaining = ~is_inflated & (_compute_median(others) * math.sqrt(count / 2) >= -limit)
    # A forgery can resemble every honest slice. So only the closest pair goes at a time, with slices as close to both.
    while remaining.sum() > count // 2:
        is_inlier, candidates = remaining, cosines * is_pair * np.outer(remaining, remaining)
        if (closest := candidates.max()) <= max(0, float(typical)) + limit:
            break
        first, second = divmod(int(candidates.argmax()), count)
        remaining = remaining & (np.minimum(cosines[first], cosines[second]) < CLIQUE_SHARE * closest)
    return is_inlier


def compute_robust_average(slices: Sequence[QuantizedSlice], weights: Sequence[float]) -> FloatArray:
    """`weights` are positive. Slices are cut or padded with zeros to their median length."""
    if len(slices) == 1:
        return slices[0].dequantize()
    length = sorted(len(item.integers) for item in slices)[len(slices) // 2]
    integers = np.zeros((len(slices), length + -length % _BLOCK_LENGTH), np.int8)
    for row, item in zip(integers, slices, strict=True):
        row[: min(length, len(item.integers))] = item.integers[:length]
    gram, units = _compute_gram_matrix(integers), np.array([item.unit for item in slices])
    integer_rms = np.sqrt(gram.diagonal().clip(1) / length)
    median_rms = float(_compute_median(integer_rms * units))
    is_inflated = integer_rms * units > MAX_KEPT_NORM_RATIO * median_rms
    units = np.minimum(units, MAX_NORM_RATIO * median_rms / integer_rms)
    shares = np.array(weights) * (
        _select_inliers(gram, length, is_inflated) if len(slices) >= MIN_FILTERED_COUNT else 1
    )
    average, limit = np.zeros(length, np.float32), MAX_DEVIATIONS * median_rms
    for row, unit, share in zip(integers, units, shares / shares.sum(), strict=True):
        average += (row[:length] * np.float32(unit)).clip(-limit, limit) * np.float32(share)
    return average
