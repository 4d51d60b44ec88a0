import numpy as np
import pytest

from loom_mesh.learning.averaging import compute_robust_average
from loom_mesh.learning.slice_codec import QuantizedSlice

GENERATOR = np.random.default_rng(0)
SIGNAL, DIRECTION = GENERATOR.standard_normal((2, 5000))
HONEST = 0.3 * SIGNAL + GENERATOR.standard_normal((10, 5000))


def average_rows(rows, weights=None):
    units = [np.abs(row).max() / 127 for row in rows]
    slices = [QuantizedSlice(np.rint(row / unit).astype(np.int8), unit) for row, unit in zip(rows, units, strict=True)]
    return compute_robust_average(slices, weights or [1] * len(rows))


def measure_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


def test_honest_slices_get_their_weighted_mean():
    weights = list(range(1, 11))
    assert measure_error(average_rows(HONEST, weights), np.average(HONEST, 0, weights)) < 0.02


@pytest.mark.parametrize(
    "forged",
    [
        [DIRECTION] * 2,
        [-SIGNAL],
        [2 * HONEST.mean(0) + 0.5 * DIRECTION] * 2,
        list(0.5 * DIRECTION + 0.87 * GENERATOR.standard_normal((3, 5000))),
    ],
)
def test_colluding_and_opposing_slices_are_dropped(forged):
    assert measure_error(average_rows([*HONEST, *forged]), HONEST.mean(0)) < 0.02


def test_one_slice_cannot_outweigh_the_others_or_change_the_length():
    assert measure_error(average_rows([*HONEST, np.tile(DIRECTION, 2) * 3]), HONEST.mean(0)) < 0.3
    assert measure_error(average_rows([*HONEST, DIRECTION * 1000]), HONEST.mean(0)) < 0.02
    spike = np.eye(1, 5000)[0] * 70
    assert abs(average_rows([*HONEST, spike])[0] - HONEST.mean(0)[0]) < 0.5
