from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.offline import OfflineRun, train_offline
from loom_mesh.learning.training_config import TrainingConfig

MODEL = ModelConfig(vocabulary_size=16, width=4, hidden_width=3, layer_count=1, head_count=1, sequence_length=4)


def train_model(backend):
    training, dataset = TrainingConfig(sequence_count=3, local_step_count=2), open_dataset(DataConfig(), 16)
    learner = SketchLearner(MODEL, training, 1, dataset, backend)
    *_, checkpoint = train_offline(lambda: learner, OfflineRun(EpochSettings(1, 1, 20, 0, 0, 3), 1, 2))
    return b"".join(learner.serialize_checkpoint(checkpoint))


def test_triton_kernels_give_the_same_checkpoint(cuda_backend, monkeypatch):
    monkeypatch.setattr("loom_mesh.learning.factors.FIRST_ROTATION_COUNT", 2)  # Triton's interpreter is slow.
    assert train_model(cuda_backend) == train_model(select_backend("numpy"))
