import numpy as np

from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.data.synthetic import SyntheticDataset
from loom_mesh.learning.factors import BASIS_SCALE, compute_factors
from loom_mesh.learning.jobs import create_job_mapper
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.learning.model import Decoder
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.training_config import TrainingConfig


def test_bases_stay_orthogonal_and_diagonalize_the_covariance_of_unseen_inputs():
    model, backend, dataset = MODEL_PRESETS["tiny"], select_backend("cpu"), SyntheticDataset(0, 256)
    learner, decoder = SketchLearner(model, TrainingConfig(), 1, dataset, backend), Decoder(model, backend)
    checkpoint, name, inputs = learner.create_initial_checkpoint(), "layers.1.gate_up", {}
    tensors, batches = dict(checkpoint.tensors), [dataset.sample_batch(bytes([index]), 16, 32) for index in range(21)]
    for index, tokens in enumerate(batches[1:]):
        tensors |= compute_factors(decoder, tensors, tokens, index, create_job_mapper(1))
    weights = dict(learner.get_weights(checkpoint))
    decoder.compute_gradients(weights, batches[0], observe_linear=lambda key, values, _: inputs.update({key: values}))

    covariance = inputs[name].T @ inputs[name] / np.mean(inputs[name] ** 2) / len(inputs[name])
    basis, spectrum = tensors[f"{name}/columns/basis"] / BASIS_SCALE, tensors[f"{name}/columns/spectrum"]
    assert np.abs(basis.T @ basis - np.eye(model.width)).max() < 0.01
    error = np.linalg.norm(basis * spectrum @ basis.T - covariance)
    # Sampling noise in `covariance` alone gives about 0.16.
    assert error < 0.25 * np.linalg.norm(covariance - np.diag(covariance.diagonal()))
