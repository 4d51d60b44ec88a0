import pytest

from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.interface import SketchLayout, Task
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.training_config import TrainingConfig

MODEL = ModelConfig(width=32, hidden_width=160, layer_count=2, head_count=1, sequence_length=32)


@pytest.mark.parametrize("slice_bytes", [300, 4000])
@pytest.mark.parametrize("group", [0, 1])
def test_reordered_task_matches_the_reference_backend_which_keeps_the_order(group, slice_bytes):
    layout, dataset = SketchLayout(2, 1, slice_bytes, slice_bytes, is_direct=True), open_dataset(DataConfig(), 256)

    def compute_change(device):
        learner = SketchLearner(MODEL, TrainingConfig(local_step_count=3), layout, dataset, select_backend(device))
        return learner.compute_change(learner.create_initial_checkpoint(), Task(1, b"seed", (), group=group))

    change = compute_change("cpu")
    assert change.coefficients.any()
    assert change.hash == compute_change("numpy").hash
