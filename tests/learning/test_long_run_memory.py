from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.hyperparameters import compute_power, compute_rate_share
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.training_config import TrainingConfig
from tests.allocations import trace_allocations


def test_rate_schedule_retains_nothing_per_epoch():
    settings = EpochSettings(2, 2, 500, 0, 0, 8, final_epoch=3000)

    def count_blocks_after(epochs):
        for epoch in epochs:
            compute_rate_share(MODEL_PRESETS["tiny"], TrainingConfig(), settings, epoch)
        return count_blocks()

    compute_power.cache_clear()
    with trace_allocations("*loom_mesh*learning*") as count_blocks:
        block_count = count_blocks_after(range(1, 1000))
        assert count_blocks_after(range(1000, 3000)) - block_count < 2000
