"""Every operation equals the reference after an overflow, and on infinities and NaN."""

import numpy as np
import pytest

from loom_mesh.exact.backends import select_backend
from loom_mesh.exact.rotary import build_rotary_tables
from loom_mesh.learning.model import Decoder, initialize_weights
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.self_test import SelfTestError, run_self_test

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")
LARGEST_OPERAND, LARGEST_TERM = np.nextafter(np.array([2.0**109, 2.0**123], np.float32), np.float32(0))


@pytest.fixture(params=["cpu", "cuda"])
def backend(request):
    return request.getfixturevalue("cuda_backend") if request.param == "cuda" else select_backend("cpu")


def assert_matches_reference(backend, compute_results):
    pairs = zip(compute_results(backend), compute_results(select_backend("numpy")), strict=True)
    for index, (actual, expected) in enumerate(pairs):
        np.testing.assert_array_equal(backend.download_array(actual), expected, f"result {index}", strict=True)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("special_value", "shape"),
    [
        (np.nan, (32, 96)),
        (-np.nan, (35, 36)),
        (np.inf, (35, 36)),
        (-3e38, (32, 96)),
        (2.0**109, (35, 36)),
        (LARGEST_TERM, (35, 36)),
        (3e18, (32, 96)),
        (LARGEST_OPERAND, (160, 96)),
        (1e9, (160, 96)),
    ],
)
def test_operations(backend, special_value, shape):
    random = np.random.default_rng(0)
    arrays = random.standard_normal((3, *shape)).astype(np.float32)
    arrays[random.random(arrays.shape) < 0.003] *= np.float32(special_value)
    arrays[:, 0] = 0
    arrays[0, -2], arrays[0, -1] = special_value, -special_value
    (row_count, column_count), tokens = shape, random.integers(9, size=shape[0])

    def compute_results(device):
        inputs, weight, gradient = map(device.upload_array, arrays)
        tables = device.upload_array(build_rotary_tables(row_count, column_count // 3))
        yield device.multiply_matrices(inputs, weight[:1].T)
        yield device.multiply_matrices(weight.T, gradient, 15, 22)
        outputs, backward = device.apply_linear(inputs, weight, None, 15)
        yield from (outputs, *backward(device.upload_array(np.resize(arrays[2], outputs.shape))))
        outputs, backward = device.apply_norm(inputs, device.upload_array(np.ones(column_count, np.float32)))
        yield from (outputs, *backward(gradient, weight))
        for outputs, backward in (
            device.apply_embedding(inputs, tokens),
            device.apply_swiglu(inputs),
            device.apply_attention(inputs, tables, 1),
        ):
            yield from (outputs, backward(device.upload_array(np.resize(arrays[2], outputs.shape))))
        yield from device.compute_cross_entropy(device.upload_array(arrays[0]), tokens, 0.3)

    assert_matches_reference(backend, compute_results)


@pytest.mark.parametrize("scale", [1e2, 1e4, 1e30])
def test_gradients_of_a_diverged_model(backend, scale):
    config = ModelConfig(vocabulary_size=32, width=32, hidden_width=32, layer_count=1, head_count=1, sequence_length=16)
    weights = {name: values * np.float32(scale) for name, values in initialize_weights(config, 0).items()}
    tokens = np.random.default_rng(0).integers(32, size=(1, 17))

    def compute_results(device):
        decoder = Decoder(config, device)
        return decoder.compute_gradients(decoder.upload_weights(weights), tokens)[1].values()

    assert_matches_reference(backend, compute_results)


@pytest.mark.parametrize("device", ["cpu", "numpy"])
def test_flush_to_zero_mode_fails_the_self_test(device):
    torch, backend = pytest.importorskip("torch"), select_backend(device)
    if not torch.set_flush_denormal(True):
        pytest.skip("this processor has no flush-to-zero mode")
    try:
        with pytest.raises(SelfTestError, match="subnormal"):
            run_self_test(backend)
    finally:
        torch.set_flush_denormal(False)
