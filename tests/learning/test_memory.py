from loom_mesh.learning.interface import SketchLayout
from loom_mesh.learning.memory import estimate_memory
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.training_config import TrainingConfig


def test_a_24_gb_gpu_recomputes_activations_of_the_largest_preset():
    layout = SketchLayout(4, 2, 4_200_000, 5_800_000)
    estimate = estimate_memory(MODEL_PRESETS["1.3b"], TrainingConfig(sequences_per_step=4), layout)
    assert estimate.recomputing_task_bytes < 24 * 10**9
    assert estimate.host_bytes < 28 * 10**9
    assert estimate.needs_recomputation(24 * 10**9)
    assert not estimate.needs_recomputation(140 * 10**9)
