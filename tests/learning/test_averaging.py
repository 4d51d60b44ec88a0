import numpy as np
import pytest

from loom_mesh.learning.averaging import compute_robust_average
from loom_mesh.learning.slice_codec import QuantizedSlice

LENGTH = 4096


def create_honest_slices(count):
    generator = np.random.default_rng(0)
    signal = generator.integers(-20, 21, LENGTH)
    return [QuantizedSlice((signal + generator.integers(-5, 6, LENGTH)).astype(np.int8), 2**-8) for _ in range(count)]


def compute_relative_error(actual, slices, weights=None):
    expected = np.average([item.dequantize() for item in slices], 0, weights)
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


@pytest.mark.parametrize("weights", [[1], [1, 1], [1] * 4, [1] * 125, [8, 7, 8, 8]])
def test_honest_inputs_give_the_weighted_mean(weights):
    slices = create_honest_slices(len(weights))
    assert compute_relative_error(compute_robust_average(slices, weights), slices, weights) < 0.005


def test_minority_weight_still_contributes():
    slices = create_honest_slices(2)
    assert compute_relative_error(compute_robust_average(slices, [4, 1]), slices, [4, 1]) < 0.005


def test_result_does_not_depend_on_input_order():
    slices, weights = [*create_honest_slices(4), QuantizedSlice(np.full(LENGTH, 9, np.int8), 0.75)], [1, 2, 3, 4, 2]
    expected = compute_robust_average(slices, weights)
    assert compute_robust_average(slices[::-1], weights[::-1]).tobytes() == expected.tobytes()


@pytest.mark.parametrize("step", [2**-40, 2**-8, 15.0])
def test_one_negated_input_of_four_has_bounded_influence(step):
    honest = create_honest_slices(3)
    average = compute_robust_average([*honest, QuantizedSlice(-honest[0].levels, step)], [1] * 4)
    assert compute_relative_error(average, honest) < 0.15  # The plain mean's error is at least 0.25.


def test_zero_slice_counts_in_the_total_weight():
    honest, zero = create_honest_slices(1), QuantizedSlice(np.zeros(LENGTH, np.int8), 0.0)
    assert compute_relative_error(3 * compute_robust_average([*honest, zero, zero], [1, 1, 1]), honest) < 0.005
    assert not compute_robust_average([zero], [1]).any()
