"""The product's default model, CPU backend and datasets, as functions of one flat weight vector."""

from pathlib import Path

import numpy as np

from benchmarks.baselines.layout import Layout
from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.initialization import create_initial_weights
from loom_mesh.learning.model import Decoder
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.training_config import TrainingConfig

DEFAULT_MODEL = ModelConfig()
CORPUS_DIRECTORY = Path(__file__).parents[2] / ".corpus"
DATA_CONFIGS = {
    "synthetic_tune": DataConfig(seed=1),
    "synthetic_report": DataConfig(seed=0),
    "code_tune": DataConfig("shards", str(CORPUS_DIRECTORY / "tune")),
    "code_report": DataConfig("shards", str(CORPUS_DIRECTORY / "report")),
}


def create_layout(model=DEFAULT_MODEL):
    return Layout(model.weight_shapes)


class Workload:
    def __init__(self, dataset_name, model=DEFAULT_MODEL):
        self.layout = create_layout(model)
        self.sequence_length = model.sequence_length
        self._dataset = open_dataset(DATA_CONFIGS[dataset_name], model.vocabulary_size)
        self._decoder = Decoder(model, select_backend("cpu"))
        self._gradient = np.empty(self.layout.parameter_count, dtype=np.float32)
        self._gradient_views = self.layout.create_views(self._gradient)

    def create_initial_weights(self, seed):
        weights = create_initial_weights(self._decoder.config, TrainingConfig(seed=seed))
        return np.concatenate([weights[name].ravel() for name in self._gradient_views])

    def compute_gradient(self, weights, batch_seed, sequence_count):
        """The next call overwrites the result."""
        tokens = self._dataset.sample_batch(batch_seed, sequence_count, self.sequence_length)
        self._decoder.stream_gradients(
            self.layout.create_views(weights),
            tokens,
            lambda name, values: np.copyto(self._gradient_views[name], values),
            micro_batch_size=8,
        )
        return self._gradient

    def compute_validation_loss(self, weights, sequence_count):
        tokens = self._dataset.get_validation_batch(sequence_count, self.sequence_length)
        return self._decoder.compute_loss(self.layout.create_views(weights), tokens)
