"""The learner applies operators, indices and generated kernels to the backend's tensors. All must be exact on torch."""

import numpy as np
import pytest

from loom_mesh.exact.backends import count_cuda_devices, select_backend
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.learning.model_config import MODEL_PRESETS, ModelConfig
from loom_mesh.learning.offline import OfflineRun, train_offline
from loom_mesh.learning.tensor_store import TensorStore
from loom_mesh.learning.training_config import TrainingConfig

torch = pytest.importorskip("torch")


def wrap_in_tensors(value):
    if isinstance(value, tuple):
        return tuple(map(wrap_in_tensors, value))
    if callable(value):
        return lambda *arguments, **options: wrap_in_tensors(
            value(*(item.numpy() if torch.is_tensor(item) else item for item in arguments), **options)
        )
    return torch.from_numpy(value) if isinstance(value, np.ndarray) else value


class TorchTensorBackend:
    """The reference kernels on torch tensors, since Triton's interpreter would take minutes for the model's own."""

    name = "cuda"

    def __getattr__(self, name):
        return wrap_in_tensors(getattr(select_backend("numpy"), name))

    def download_array(self, values):
        return values.numpy().copy()


def train_model(backend, model, epoch_count, **options):
    training, dataset = (
        TrainingConfig(sequence_count=4, local_step_count=3),
        open_dataset(DataConfig(), model.vocabulary_size),
    )
    learner, settings = (
        SketchLearner(model, training, 1, dataset, backend, **options),
        EpochSettings(1, 1, model.parameter_count // 20, 0, 0, 4),
    )
    *_, checkpoint = train_offline(lambda: learner, OfflineRun(settings, 1, epoch_count))
    assert checkpoint.tensors["step_count"] == epoch_count
    return b"".join(learner.serialize_checkpoint(checkpoint))


@pytest.mark.slow
@pytest.mark.skipif(count_cuda_devices(), reason="the GPU runs the kernels")
def test_interpreted_triton_kernels_give_the_same_checkpoint(monkeypatch):
    pytest.importorskip("triton")
    monkeypatch.setattr("loom_mesh.learning.factors.FIRST_ROTATION_COUNT", 2)
    monkeypatch.setattr("loom_mesh.learning.hyperparameters.get_micro_batch_size", lambda model, training: 1)
    monkeypatch.setattr("loom_mesh.learning.local_training.RMS_SAMPLE_SIZE", 8)
    model = ModelConfig(vocabulary_size=16, width=4, hidden_width=2, layer_count=1, head_count=1, sequence_length=4)
    assert train_model(TorchTensorBackend(), model, 1) == train_model(select_backend("numpy"), model, 1)
    monkeypatch.setattr("loom_mesh.learning.hyperparameters.LARGE_PARAMETER_COUNT", 1)
    store = TensorStore(backend := TorchTensorBackend(), 4096, 4096)
    expected = train_model(select_backend("numpy"), model, 2)
    assert train_model(backend, model, 2, store=store, defers_steps=True) == expected
    assert store.written_file_bytes


@pytest.mark.skipif(not count_cuda_devices(), reason="no NVIDIA GPU")
def test_gpu_gives_the_same_checkpoint():
    assert len({train_model(select_backend(device), MODEL_PRESETS["tiny"], 14) for device in ("cuda", "cpu")}) == 1
