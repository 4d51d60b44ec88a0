"""Step counts and rates by epoch. They use only sqrt and arithmetic, which unlike pow are the same everywhere."""

import math
from typing import NamedTuple

from loom_mesh.stored_runs.genesis_2.learner.interface import SketchLayout, TrainingConfig

# Tuned values; see journal/learning-direct-exchange.md.
BASE_LEARNING_RATE = 0.155
MIN_RATE_STEP_COUNT = 32  # Shorter tasks use the inner rate of this step count.
FINAL_STEP_RATE_SHARE = 0.75
COOLDOWN_EPOCH_SHARE = 0.35
COOLDOWN_RATE_SHARE = 0.4
FIRST_TASK_SHARE = 0.3
UNPIPELINED_OUTER_RATE = 1.05
PIPELINED_OUTER_RATE = 0.66
SHORT_TASK_RATE_INCREASE = 0.27
SHORT_TASK_TOKEN_COUNT = 50_000
MERGE_ROUND_GAIN = 1.05  # Each round of merging averages noise out, and its quantizer weakens the signal.
SKETCH_RMS_FACTOR = 4.0
OVERLAP_SHARE = 0.7
OVERLAP_DECAY_EPOCHS = 5.0


def get_task_share(epoch: int, pipeline_depth: int) -> float:
    """The links are idle during the first task of a pipeline, so that task is short."""
    return FIRST_TASK_SHARE if epoch < pipeline_depth else 1


class Schedule(NamedTuple):
    training: TrainingConfig
    task_token_count: int
    layout: SketchLayout

    def get_step_count(self, epoch: int) -> int:
        return math.ceil(self.training.local_step_count * get_task_share(epoch, self.layout.pipeline_depth))

    def get_learning_rate(self, epoch: int, step_index: int) -> float:
        """Return the RMS change of the coefficients in one local step."""
        training, step_count = self.training, self.get_step_count(epoch)
        rate = BASE_LEARNING_RATE * training.learning_rate_scale
        rate /= math.sqrt(max(step_count, MIN_RATE_STEP_COUNT) * (1 + epoch / training.learning_rate_decay_epochs))
        if end_epoch := training.cooldown_end_epoch:
            remaining_share = min(1, max(0, end_epoch - epoch) / (COOLDOWN_EPOCH_SHARE * end_epoch))
            rate *= COOLDOWN_RATE_SHARE + (1 - COOLDOWN_RATE_SHARE) * remaining_share
        return rate * (1 - (1 - FINAL_STEP_RATE_SHARE) * step_index / step_count)

    def get_max_sketch_rms(self, epoch: int) -> float:
        """Local steps are nearly uncorrelated, so the RMS of their sum grows with the square root of their count."""
        return SKETCH_RMS_FACTOR * self.get_learning_rate(epoch, 0) * math.sqrt(self.get_step_count(epoch))

    def get_outer_learning_rate(self, epoch: int) -> float:
        """Consecutive pipelined deltas correct the same errors, and more so after long tasks."""
        rate, short_task_weight = UNPIPELINED_OUTER_RATE, 1 / (1 + self.task_token_count / SHORT_TASK_TOKEN_COUNT)
        if self.layout.pipeline_depth > 1 and epoch > 1:
            rate = PIPELINED_OUTER_RATE + SHORT_TASK_RATE_INCREASE * short_task_weight
        if not self.layout.is_direct and self.layout.group_count > 4:
            round_count = 2 if self.layout.group_count <= 16 else 3  # With the default fan-in.
            rate *= math.prod([MERGE_ROUND_GAIN + SHORT_TASK_RATE_INCREASE * short_task_weight] * round_count)
        return rate * self.training.outer_learning_rate

    def get_overlap_share(self, epoch: int) -> float:
        """Return the share of the previous step that a delta trained without it is assumed to repeat."""
        return OVERLAP_SHARE / (1 + epoch / OVERLAP_DECAY_EPOCHS)
