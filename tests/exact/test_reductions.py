"""The reference arithmetic, checked against integer and float64 arithmetic."""

import numpy as np
import pytest

from loom_mesh.exact.formulas import compute_exp, compute_step
from loom_mesh.exact.random_numbers import generate_uniform, generate_words
from loom_mesh.exact.reductions import multiply_matrices, sum_axis
from loom_mesh.exact.rotary import build_rotary_tables


@pytest.mark.parametrize("bits", [2, 8, 15, 16, 22])
def test_every_mantissa_fits_the_code_range(bits):
    magnitudes = np.arange(0x3F800000, 0x40000000, dtype=np.int32).view(np.float32)
    codes = np.rint(magnitudes / compute_step(magnitudes, bits))
    assert codes.max() == 2 ** (bits - 1) - 1
    assert codes.min() >= 2 ** (bits - 2) - 1


@pytest.mark.parametrize(
    ("left_bits", "right_bits", "length"), [(8, 8, 1024), (8, 8, 1500), (15, 8, 99), (22, 22, 2048)]
)
def test_product_is_the_integer_product_rounded_once(left_bits, right_bits, length):
    generator = np.random.default_rng(0)
    left, right = (generator.uniform(0.9, 0.99, shape).astype(np.float32) for shape in ((5, length), (length, 7)))
    left_steps = compute_step(left.max(1, keepdims=True), left_bits)
    right_steps = compute_step(right.max(0, keepdims=True), right_bits)
    totals = np.rint(left / left_steps).astype(np.int64) @ np.rint(right / right_steps).astype(np.int64)
    expected = totals.astype(np.float32) * left_steps * right_steps
    np.testing.assert_array_equal(multiply_matrices(left, right, left_bits, right_bits), expected)


def test_sum_does_not_depend_on_the_order():
    generator = np.random.default_rng(1)
    values = generator.lognormal(0, 2, 10_000).astype(np.float32)
    (total,) = {sum_axis(generator.permutation(values), 0).item() for _ in range(10)}
    assert total == pytest.approx(values.sum(dtype=np.float64), rel=1e-5)


def test_exp_is_accurate_and_clipped():
    values = np.linspace(-40, 40, 200_001, dtype=np.float32)
    np.testing.assert_allclose(compute_exp(values), np.exp(values.clip(-30, 30), dtype=np.float64), rtol=6e-6)


@pytest.mark.parametrize(("head_width", "base"), [(2, 1e4), (12, 1e4), (128, 5e5)])
def test_rotary_tables_match_libm(head_width, base):
    angles = np.arange(2048)[:, None] * base ** (-np.arange(0, head_width, 2) / head_width)
    key_tables = np.stack([np.cos(angles), np.sin(angles)])
    expected = np.concatenate([key_tables / head_width**0.5, key_tables])
    np.testing.assert_allclose(build_rotary_tables(2048, head_width, base), expected, atol=1e-7)


def test_random_numbers_are_addressed_by_index():
    np.testing.assert_array_equal(generate_words(1, "a", 5, start=20_000), generate_words(1, "a", 20_005)[-5:])


def test_random_streams_are_uniform_and_uncorrelated():
    streams = np.stack([generate_uniform(*key, (50_000,)) for key in ((0, 0), (0, 1), (1, 0), (b"\x00", 0))])
    assert -1 <= streams.min() < -0.999 < 0.999 < streams.max() < 1
    assert len(np.unique(streams[0])) > 49_000
    np.testing.assert_allclose(streams @ streams.T / 50_000, np.eye(4) / 3, atol=0.007)
