import numpy as np
import pytest

from loom_mesh.exact.numpy_backend import NumpyBackend
from loom_mesh.learning.initialization import create_initial_weights
from loom_mesh.learning.model import Decoder
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.training_config import TrainingConfig


@pytest.mark.parametrize("key_value_head_count", [4, 2, 1])
def test_attention_patterns_predict_repeated_tokens(key_value_head_count):
    model = ModelConfig(layer_count=2, key_value_head_count=key_value_head_count)
    tokens = np.tile(np.random.default_rng(0).integers(0, 256, (2, 20)), 7)[:, :129]
    losses = [
        Decoder(model, NumpyBackend()).compute_loss(create_initial_weights(model, training), tokens)
        for training in (TrainingConfig(), TrainingConfig(initial_attention_patterns=False))
    ]
    assert losses[0] < losses[1] - 1


@pytest.mark.parametrize("head_count", [1, 2, 3, 5])
@pytest.mark.parametrize("head_width", [2, 8, 10, 64])
def test_any_model_shape_is_initialized(head_count, head_width):
    model = ModelConfig(width=head_count * head_width, head_count=head_count, hidden_width=3, layer_count=2)
    weights = create_initial_weights(model, TrainingConfig())
    assert {name: weight.shape for name, weight in weights.items()} == model.weight_shapes
    assert all((weight + 0.0).tobytes() == weight.tobytes() for weight in weights.values())  # No negative zero.
