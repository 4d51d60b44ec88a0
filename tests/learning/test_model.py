from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from loom_mesh.exact import numpy_attention, reductions
from loom_mesh.exact.backends import select_backend
from loom_mesh.exact.numpy_backend import NumpyBackend
from loom_mesh.exact.reductions import quantize_axis
from loom_mesh.learning.data.synthetic import SyntheticDataset
from loom_mesh.learning.model import Decoder, initialize_weights
from loom_mesh.learning.model_config import MODEL_PRESETS, ModelConfig
from loom_mesh.learning.optimizer import AdamW
from loom_mesh.learning.self_test import SelfTestError, run_self_test

CONFIG = ModelConfig(width=64, hidden_width=96, layer_count=2, head_count=2, sequence_length=160)
GROUPED_CONFIG = msgspec.structs.replace(
    CONFIG,
    width=60,
    hidden_width=70,
    head_count=6,
    key_value_head_count=2,
    tie_embeddings=True,
    rotary_base=100.0,
    norm_epsilon=1e-3,
    input_bits=15,
)
TOKENS = np.random.default_rng(0).zipf(1.3, (5, CONFIG.sequence_length + 1)) % CONFIG.vocabulary_size


@pytest.fixture(params=[CONFIG, GROUPED_CONFIG], ids=["default", "grouped"])
def decoder(request):
    return Decoder(request.param, select_backend("cpu"))


@pytest.fixture
def weights(decoder):
    """Larger than the initial weights, so that attention is not uniform, and with unequal gains."""
    gain, weights = np.linspace(0.5, 1.5, decoder.config.width, dtype=np.float32), initialize_weights(decoder.config, 0)
    return {name: values * (4 if values.ndim > 1 else gain) for name, values in weights.items()}


def assert_arrays_close(actual, expected, tolerance):
    assert list(actual) == list(expected)
    for name, values in expected.items():
        assert np.linalg.norm(actual[name] - values) <= tolerance * np.linalg.norm(values), name


def compute_torch_gradients(config, weights):
    torch = pytest.importorskip("torch")
    from benchmarks.torch_reference import TorchDecoder

    model = TorchDecoder(config, weights, torch.float64)
    loss = model.compute_loss(TOKENS)
    loss.backward()
    return loss.item(), {name: weight.grad.numpy() for name, weight in model.weights.items()}


def test_gradients_match_pytorch_within_quantization_error(decoder, weights):
    expected_loss, expected_gradients = compute_torch_gradients(decoder.config, weights)
    loss, gradients = decoder.compute_gradients(weights, TOKENS)
    assert loss == pytest.approx(expected_loss, rel=1e-3)
    assert_arrays_close(gradients, expected_gradients, 0.08)


def test_gradients_match_pytorch_with_wide_operands(decoder, weights, monkeypatch):
    """With 20-bit operands, quantization error cannot hide a wrong formula."""
    multiply_matrices = reductions.multiply_matrices
    for module in (reductions, numpy_attention):
        monkeypatch.setattr(module, "multiply_matrices", lambda left, right, *_: multiply_matrices(left, right, 20, 20))
    gradients = Decoder(decoder.config, NumpyBackend()).compute_gradients(weights, TOKENS)[1]
    assert_arrays_close(gradients, compute_torch_gradients(decoder.config, weights)[1], 1e-4)


def test_adamw_matches_pytorch(decoder, weights):
    torch = pytest.importorskip("torch")
    parameters = {name: torch.tensor(weights[name]) for name in ("embedding", "final_norm")}
    groups = [{"params": [values], "weight_decay": 0.1 * (values.ndim - 1)} for values in parameters.values()]
    reference, optimizer = torch.optim.AdamW(groups, 0.01, (0.9, 0.95)), AdamW(decoder.backend, weights)
    for _ in range(5):
        gradients, update_weight = decoder.compute_gradients(weights, TOKENS)[1], optimizer.begin_step(0.01)
        for name, parameter in parameters.items():
            parameter.grad = torch.tensor(gradients[name])
            update_weight(name, gradients[name])
        reference.step()
    assert_arrays_close(
        {name: weights[name] for name in parameters},
        {name: values.numpy() for name, values in parameters.items()},
        1e-6,
    )


def test_recomputation_and_in_place_updates_do_not_change_the_bits(decoder, weights):
    expected = decoder.upload_weights(weights)
    update_weight = AdamW(decoder.backend, expected).begin_step(0.01)
    for name, gradient in decoder.compute_gradients(weights, TOKENS)[1].items():
        update_weight(name, gradient)
    for device, recompute in (("cpu", False), ("cpu", True), ("numpy", True)):
        variant, actual = (
            Decoder(decoder.config, select_backend(device), recompute_activations=recompute),
            decoder.upload_weights(weights),
        )
        variant.stream_gradients(actual, TOKENS, AdamW(variant.backend, actual).begin_step(np.float64(0.01)))
        np.testing.assert_equal(actual, expected)


def test_micro_batches_add_up_to_the_batch(decoder, weights):
    expected_loss, expected_gradients = decoder.compute_gradients(weights, TOKENS)
    loss, gradients = decoder.compute_gradients(weights, TOKENS, micro_batch_size=2)
    assert loss == expected_loss == decoder.compute_loss(weights, TOKENS)
    assert_arrays_close(gradients, expected_gradients, 0.02)


def test_threads_share_a_decoder(decoder, weights):
    def compute_gradients(index):
        return decoder.compute_gradients(weights, TOKENS[index % 4 :])

    with ThreadPoolExecutor(4) as pool:
        np.testing.assert_equal(list(pool.map(compute_gradients, range(12))), list(map(compute_gradients, range(12))))


def test_observer_receives_the_factors_of_each_linear_gradient(decoder, weights):
    products = {}

    def observe_linear(name, inputs, output_gradient):
        products[name] = output_gradient.T @ inputs

    gradients = decoder.compute_gradients(weights, TOKENS, observe_linear=observe_linear)[1]
    assert len(products) == 4 * CONFIG.layer_count + 1
    if decoder.config.tie_embeddings:
        del products["head"]
    assert_arrays_close(products, {name: gradients[name] for name in products}, 0.02)


@pytest.mark.parametrize("tokens", [TOKENS[0], TOKENS[:0], TOKENS[:, 1:], TOKENS * 1.0, TOKENS - 2, TOKENS + 255])
def test_invalid_tokens_are_refused(decoder, weights, tokens):
    with pytest.raises(ValueError, match="tokens"):
        decoder.compute_gradients(weights, tokens)


def test_wrong_weight_shape_is_refused(decoder, weights):
    with pytest.raises(ValueError, match=r"'embedding' has shape=\(6., 256\); expected \(256, 6.\)"):
        decoder.compute_loss(weights | {"embedding": weights["embedding"].T}, TOKENS)


@pytest.mark.parametrize(
    "fields",
    [{"width": 100}, {"head_count": 0}, {"vocabulary_size": 2**17 + 1}, {"depth": 2}, {"key_value_head_count": 3}],
)
def test_invalid_config_is_refused(fields):
    with pytest.raises(msgspec.ValidationError, match=next(iter(fields))):
        msgspec.convert(fields, ModelConfig)


@pytest.mark.parametrize(("name", "nominal_count"), [("1m", 1e6), ("10m", 1e7), ("100m", 1e8), ("1.3b", 1.3e9)])
def test_presets_have_their_nominal_size(name, nominal_count):
    assert 1 <= MODEL_PRESETS[name].parameter_count / nominal_count < 1.04


@pytest.mark.parametrize("device", ["cpu", "numpy"])
def test_self_test_passes(device):
    assert run_self_test(select_backend(device)) is None


def test_self_test_detects_one_wrong_bit():
    class FaultyBackend(NumpyBackend):
        def apply_embedding(self, table, tokens):
            outputs, backward = super().apply_embedding(table, tokens)

            def backpropagate(gradient):
                result = backward(gradient)
                result.view(np.int32)[0, 0] ^= 1
                return result

            return outputs, backpropagate

    with pytest.raises(SelfTestError, match="'aligned training' failed on backend 'numpy'"):
        run_self_test(FaultyBackend())


def test_narrow_sums_differ_far_less_from_float32_than_the_rounding_of_a_rotation():
    config = MODEL_PRESETS["tiny"]
    decoder, gradients = Decoder(config, select_backend("cpu")), {}
    weights, tokens = initialize_weights(config, 0), SyntheticDataset(0, 256).sample_batch(b"", 256, 32)
    decoder.stream_gradients(weights, tokens, gradients.__setitem__, micro_batch_size=1, has_narrow_sums=True)
    for name, expected in decoder.compute_gradients(weights, tokens, micro_batch_size=1)[1].items():
        rounding_error = np.linalg.norm(quantize_axis(expected, -1, 8) - expected)
        assert expected.ndim == 1 or 0 < np.linalg.norm(gradients[name] - expected) < 0.05 * rounding_error
