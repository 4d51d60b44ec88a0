"""The Triton kernels against the NumPy reference: on a GPU if there is one, else in Triton's interpreter."""

import numpy as np
import pytest

from loom_mesh.exact.backends import count_cuda_devices, select_backend
from loom_mesh.exact.rotary import build_rotary_tables
from loom_mesh.learning.model import Decoder, initialize_weights
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.optimizer import AdamW
from loom_mesh.learning.self_test import KNOWN_ANSWERS, compute_digest

requires_gpu = pytest.mark.skipif(not count_cuda_devices(), reason="no NVIDIA GPU")


@pytest.fixture
def backend(cuda_backend):
    return cuda_backend


def generate_values(seed, *shape):
    """Return values whose magnitudes span many binary exponents."""
    random = np.random.default_rng(seed)
    return (random.standard_normal(shape) * random.lognormal(0, 1, shape)).astype(np.float32)


def assert_matches_reference(backend, compute_results, *arrays):
    reference = select_backend("numpy")
    expected = compute_results(reference, *map(reference.upload_array, arrays))
    actual = compute_results(backend, *map(backend.upload_array, arrays))
    for index, (expected_array, tensor) in enumerate(zip(expected, actual, strict=True)):
        assert np.isfinite(expected_array).all()
        np.testing.assert_array_equal(backend.download_array(tensor), expected_array, f"result {index}", strict=True)


@requires_gpu
@pytest.mark.parametrize("case", KNOWN_ANSWERS, ids=lambda case: case.name)
def test_known_answers(backend, case):
    assert compute_digest(backend, case) == case.expected_digest


@pytest.mark.parametrize(
    "options", [{}, {"key_value_head_count": 1, "tie_embeddings": True, "norm_epsilon": 1e-3, "input_bits": 15}]
)
def test_model_gradients(backend, options):
    config = ModelConfig(
        vocabulary_size=40, width=12, hidden_width=20, layer_count=1, head_count=2, sequence_length=9, **options
    )
    tokens = np.random.default_rng(0).zipf(1.5, (2, 10)) % 40

    def compute_results(device):
        decoder = Decoder(config, device)
        return decoder.compute_gradients(decoder.upload_weights(initialize_weights(config, 0)), tokens)[1].values()

    assert_matches_reference(backend, compute_results)


@pytest.mark.parametrize("bits", [8, 15])
@pytest.mark.parametrize("shape", [(3, 130, 21), (2, 1, 5), (2, 5, 1)])
def test_batched_products(backend, shape, bits):
    def compute_results(device, matrices):
        gram = device.multiply_matrices(matrices.mT, matrices, bits, bits)
        return gram, device.multiply_matrices(matrices, gram, bits)

    assert_matches_reference(backend, compute_results, generate_values(0, *shape))


@pytest.mark.parametrize("bits", [(8, 8), (15, 8), (8, 22), (16, 16)])
def test_products_of_transposed_and_strided_views(backend, bits):
    left, right = generate_values(0, 150, 37), generate_values(1, 150, 260)
    left[:, 0], left[:, 1], left[:, 2] = 0.0, 1e-42, np.nextafter(np.float32(1), 0)
    assert_matches_reference(
        backend, lambda device, left, right: [device.multiply_matrices(left.T, right[:, ::2], *bits)], left, right
    )


def test_reduction_that_can_overflow_is_refused(backend):
    import torch

    from loom_mesh.exact.cuda.matmul import Operand, multiply_operands

    operand = Operand(torch.empty((1, 128, 2**17 + 128), dtype=torch.int8), backend.create_zeros((128,)), 1)
    with pytest.raises(ValueError, match="overflow int32"):
        multiply_operands(operand, operand)


@pytest.mark.parametrize("shape", [(70, 40, 130), pytest.param((2048, 2048, 5248), marks=requires_gpu, id="large")])
@pytest.mark.parametrize("gradient_bits", [8, 22])
def test_linear_layer(backend, shape, gradient_bits):
    def compute_results(device, inputs, weight, residual, gradient):
        outputs, backpropagate = device.apply_linear(inputs, weight, residual, gradient_bits)
        return outputs, *backpropagate(gradient)

    token_count, input_width, output_width = shape
    shapes = [(token_count, input_width), (output_width, input_width), *[(token_count, output_width)] * 2]
    assert_matches_reference(
        backend, compute_results, *(generate_values(seed, *size) for seed, size in enumerate(shapes))
    )


@pytest.mark.parametrize(
    ("length", "head_width"), [(1, 2), (260, 24), pytest.param(2048, 128, marks=requires_gpu, id="large")]
)
@pytest.mark.parametrize("scale", [0.1, 4.0])
def test_attention(backend, length, head_width, scale):
    def compute_results(device, projections, tables, gradient):
        outputs, backpropagate = device.apply_attention(projections, tables, 2)
        return outputs, backpropagate(gradient)

    projections, gradient = (
        generate_values(0, length, 6 * head_width) * scale,
        generate_values(1, length, 2 * head_width),
    )
    assert_matches_reference(backend, compute_results, projections, build_rotary_tables(length, head_width), gradient)


@pytest.mark.parametrize("shape", [(1, 2), (19, 2048), pytest.param((4096, 2048), marks=requires_gpu, id="large")])
def test_norm(backend, shape):
    def compute_results(device, inputs, gradient, gain):
        outputs, backpropagate = device.apply_norm(inputs, gain)
        return outputs, *backpropagate(gradient, inputs)

    inputs = generate_values(0, *shape)
    inputs[0] = 1.4  # The codes of this row's squares sum to more than 2**31.
    assert_matches_reference(backend, compute_results, inputs, generate_values(1, *shape), generate_values(2, shape[1]))


def test_swiglu_beyond_the_exponent_limit(backend):
    def compute_results(device, projections, gradient):
        outputs, backpropagate = device.apply_swiglu(projections)
        return outputs, backpropagate(gradient)

    assert_matches_reference(backend, compute_results, generate_values(0, 33, 300) * 10, generate_values(1, 33, 150))


def test_cross_entropy_with_a_large_vocabulary(backend):
    targets = np.array([0, 2048, 32_000])
    assert_matches_reference(
        backend,
        lambda device, logits: device.compute_cross_entropy(logits, targets, 1 / 3),
        generate_values(0, 3, 32_001) / 8,
    )


def test_adamw_keeps_subnormal_variances(backend):
    def compute_results(device, weight, gradient):
        optimizer = AdamW(device, {"weight": weight}, epsilon=1e-30)
        for _ in range(2):
            optimizer.begin_step(0.01)("weight", gradient)
        return [weight]

    gradient = generate_values(1, 5000) * np.logspace(-42, 0, 5000, dtype=np.float32)
    assert_matches_reference(backend, compute_results, generate_values(0, 5000), gradient)
