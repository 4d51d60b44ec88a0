import tracemalloc

import pytest

from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.data.synthetic import SyntheticDataset
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Task
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.learning.memory import estimate_memory, estimate_store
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
    model = MODEL_PRESETS["1.3b"]
    estimate, store = estimate_memory(model, TrainingConfig(sequence_count=15), 3), estimate_store(model, 3, 17_500_000)
    assert estimate.recomputing_task_bytes < 10e9
    assert estimate.host_bytes < 22.5e9
    budgets = store.select_budgets(estimate.count_spare_bytes(10**10), 11_500_000_000)
    assert budgets.defers_steps
    assert store.node_bytes < budgets.host_bytes < 11.5e9 - store.working_bytes
    assert not store.select_budgets(estimate.count_spare_bytes(16 * 10**9), 28 * 10**9).defers_steps
