"""Every operation of the CPU backend returns the values of the reference backend."""

import numpy as np
import pytest

from loom_mesh.exact.backends import select_backend
from loom_mesh.exact.formulas import MAX_REDUCTION_LENGTH
from loom_mesh.exact.rotary import build_rotary_tables


def generate_matrix(seed, row_count, column_count, scale=1.0):
    """Return a read-only matrix with heavy-tailed row and column scales, and one row of zeros."""
    generator = np.random.default_rng(seed)
    matrix = generator.standard_t(3, (row_count, column_count)) * scale
    matrix *= generator.lognormal(size=(row_count, 1)) * generator.lognormal(size=column_count)
    matrix[3:4] = 0
    matrix = matrix.astype(np.float32)
    matrix.flags.writeable = False
    return matrix


def assert_backends_agree(compute_results):
    results = [compute_results(select_backend(device)) for device in ("cpu", "numpy")]
    for actual, expected in zip(*results, strict=True):
        assert np.isfinite(expected).all()
        np.testing.assert_array_equal(actual, expected, strict=True)


@pytest.mark.parametrize("bits", [(8, 8), (2, 5), (15, 8), (8, 9), (16, 16), (22, 22)])
@pytest.mark.parametrize("shape", [(1, 1, 1), (0, 5, 3), (33, 1, 64), (64, 96, 1), (21, 38, 47), (64, 1024, 352)])
def test_products_of_all_layouts(shape, bits):
    def list_layouts(matrix):
        wide = np.repeat(matrix, 2, 1)
        return [matrix, np.asfortranarray(matrix), matrix[::-1], wide[:, ::2], wide[:, : matrix.shape[1]]]

    lefts, rights = list_layouts(generate_matrix(0, *shape[:2])), list_layouts(generate_matrix(1, *shape[1:]))
    assert_backends_agree(
        lambda backend: [backend.multiply_matrices(left, right, *bits) for left in lefts for right in rights]
    )


@pytest.mark.parametrize("bits", [8, 15])
@pytest.mark.parametrize("shape", [(3, 38, 21), (2, 64, 32), (1, 1, 1), (0, 4, 4)])
def test_products_of_stacks(shape, bits):
    stack = generate_matrix(0, 2 * shape[0] * shape[1], shape[2]).reshape(-1, *shape[1:])[::2]
    pairs = [(stack, stack.mT), (stack.mT, stack), (stack, stack[:1].mT)]
    assert_backends_agree(lambda backend: [backend.multiply_matrices(*pair, bits, bits) for pair in pairs])


@pytest.mark.parametrize("scale", [0.0, 1e-42, 1e-13, 1e14])
def test_products_of_extreme_magnitudes(scale):
    matrix = generate_matrix(0, 32, 64, scale)
    assert_backends_agree(lambda backend: [backend.multiply_matrices(matrix, matrix.T, bits, bits) for bits in (8, 22)])


@pytest.mark.parametrize("length", [MAX_REDUCTION_LENGTH, MAX_REDUCTION_LENGTH + 4096])
def test_largest_codes_do_not_overflow(length):
    matrix = np.repeat(np.array([[126.9], [-126.9]], np.float32), length, 1)
    product = select_backend("cpu").multiply_matrices(matrix, matrix.T)
    np.testing.assert_array_equal(product, np.array([[1, -1], [-1, 1]]) * 127**2 * length)


@pytest.mark.parametrize("device", ["cpu", "numpy"])
@pytest.mark.parametrize(
    ("dtype", "length", "bits", "message"),
    [
        (np.float64, 4096, 8, "dtype=float64"),
        (np.float32, 4096, 23, "bits=23"),
        (np.float32, 4096, 1, "bits=1"),
        (np.float32, 4096, 22, "length=4096"),
        (np.float32, 32, 8, "mismatch"),
    ],
)
def test_invalid_products_are_refused(device, dtype, length, bits, message):
    with pytest.raises(ValueError, match=message):
        select_backend(device).multiply_matrices(np.ones((2, length), dtype), np.ones((4096, 2), dtype), bits, bits)


@pytest.mark.parametrize("gradient_bits", [8, 15, 22])
@pytest.mark.parametrize(("token_count", "input_width", "output_width"), [(64, 96, 160), (320, 32, 64), (7, 32, 50)])
def test_linear(token_count, input_width, output_width, gradient_bits):
    inputs, weight = generate_matrix(0, token_count, input_width), generate_matrix(1, output_width, input_width)
    residual, gradient = (generate_matrix(seed, token_count, output_width) for seed in (2, 3))

    def compute_results(backend):
        for addend, matrix in ((None, weight), (residual, np.asfortranarray(weight))):
            outputs, backpropagate = backend.apply_linear(inputs, matrix, addend, gradient_bits)
            yield from (outputs, *backpropagate(gradient))

    assert_backends_agree(compute_results)


@pytest.mark.parametrize(
    ("token_count", "width", "hidden_width"), [(32, 32, 32), (160, 96, 224), (96, 288, 64), (35, 20, 50)]
)
def test_fused_feed_forward_matches_its_three_operations(token_count, width, hidden_width):
    inputs, residual, gradient = (generate_matrix(seed, token_count, width) for seed in range(3))
    gate_up, down = generate_matrix(3, 2 * hidden_width, width, 0.02), generate_matrix(4, width, hidden_width)
    reference = select_backend("numpy")
    projections, gate_up_backward = reference.apply_linear(inputs, gate_up)
    hidden, swiglu_backward = reference.apply_swiglu(projections)
    expected_outputs, down_backward = reference.apply_linear(hidden, down, residual)
    hidden_gradient, down_gradient = down_backward(gradient)
    expected_results = expected_outputs, *gate_up_backward(swiglu_backward(hidden_gradient)), down_gradient

    outputs, backpropagate = select_backend("cpu").apply_feed_forward(inputs, gate_up, down, residual)
    for actual, expected in zip((outputs, *backpropagate(gradient)), expected_results, strict=True):
        np.testing.assert_array_equal(actual, expected, strict=True)


@pytest.mark.parametrize("scale", [0.01, 0.5, 30.0])
@pytest.mark.parametrize(("length", "head_width"), [(32, 32), (128, 32), (160, 96), (384, 64), (40, 6)])
def test_attention(length, head_width, scale):
    projections = generate_matrix(0, 2 * length, 6 * head_width, scale)

    def compute_results(backend):
        outputs, backpropagate = backend.apply_attention(projections, build_rotary_tables(length, head_width), 2)
        return outputs, backpropagate(generate_matrix(1, *outputs.shape))

    assert_backends_agree(compute_results)


@pytest.mark.parametrize("shape", [(32, 32), (96, 160), (2080, 32), (32, 2**15), (5, 6)])
@pytest.mark.parametrize("is_constant", [False, True])  # Constant inputs give the largest integer sums.
def test_row_operations(shape, is_constant):
    inputs, gradient = (
        np.full(shape, 1.4, np.float32) if is_constant else generate_matrix(seed, *shape) for seed in (0, 1)
    )
    generator = np.random.default_rng(2)
    tokens, targets = generator.zipf(2, shape[0]) % 5, generator.integers(shape[1], size=shape[0])

    def compute_results(backend):
        for residual_gradient in (None, inputs):
            outputs, backpropagate = backend.apply_norm(inputs, gradient[0])
            yield from (outputs, *backpropagate(gradient, residual_gradient))
        outputs, backpropagate = backend.apply_swiglu(inputs)
        yield from (outputs, backpropagate(gradient[:, ::2].copy()))
        outputs, backpropagate = backend.apply_embedding(inputs, tokens)
        yield from (outputs, backpropagate(gradient))
        yield from backend.compute_cross_entropy(inputs.copy(), targets, 1 / 3)

    assert_backends_agree(compute_results)
