import tracemalloc

import pytest

from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.data.synthetic import SyntheticDataset
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Task
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.learning.memory import estimate_memory
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.training_config import TrainingConfig


@pytest.mark.parametrize("recompute_activations", [False, True])
def test_estimate_bounds_the_counted_allocations_of_a_task(recompute_activations):
    model, training, backend = MODEL_PRESETS["1m"], TrainingConfig(sequence_count=64), select_backend("cpu")
    learner = SketchLearner(
        model, training, 1, SyntheticDataset(0, 256), backend, recompute_activations=recompute_activations
    )
    arguments = learner.create_initial_checkpoint(), Task(1, 0, b"", EpochSettings(12, 2, 1000, 0, 1000, 64)), None
    learner.compute_update(*arguments)
    tracemalloc.start()
    learner.compute_update(*arguments)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    estimate = estimate_memory(model, training, 1)
    expected_bytes = estimate.recomputing_task_bytes if recompute_activations else estimate.task_bytes
    assert 0.4 * expected_bytes < peak_bytes < expected_bytes


def test_largest_preset_fits_a_volunteer_machine():
    estimate = estimate_memory(MODEL_PRESETS["1.3b"], TrainingConfig(sequence_count=15), 3)
    assert estimate.recomputing_task_bytes < 15e9
    assert estimate.host_bytes < 22.5e9
