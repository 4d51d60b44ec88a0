import pytest

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.planner import create_plan, create_sketch_layout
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


@pytest.mark.parametrize("group_count", [1, 2, 3, 4, 8, 64])
def test_default_plans_of_the_largest_preset_fit_a_24_gb_gpu_and_a_32_gb_host(group_count):
    config = RunConfig(
        model=MODEL_PRESETS["1.3b"],
        training=TrainingConfig(sequences_per_step=4),
        mesh=MeshConfig(group_count=group_count),
    )
    layout = create_sketch_layout(config, create_plan(config, 64 * group_count))
    estimate = estimate_memory(config.model, config.training, layout)
    assert estimate.recomputing_task_bytes < 22 * 10**9  # The rest is for the CUDA context.
    assert estimate.host_bytes < 30 * 10**9
