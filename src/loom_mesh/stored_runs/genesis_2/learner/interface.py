"""The settings, inputs and results of the learner."""

from typing import NamedTuple

from msgspec import Struct


class TrainingConfig(Struct, frozen=True, omit_defaults=True):
    seed: int
    local_step_count: int
    sequences_per_step: int
    learning_rate_scale: float
    learning_rate_decay_epochs: float
    outer_learning_rate: float
    cooldown_end_epoch: int
    residual_decay: float
    initial_attention_patterns: bool
    micro_batch_size: int = 0
    balance_rows: bool = False


class SketchLayout(NamedTuple):
    group_count: int
    pipeline_depth: int
    sketch_slice_bytes: int
    delta_slice_bytes: int
    is_direct: bool  # Slice `g` of the delta is the whole sketch of group `g`.

    @property
    def sketch_slice_count(self) -> int:
        return 1 if self.is_direct else self.group_count


class WeightedSlice(NamedTuple):
    payload: bytes
    weight: int  # Number of groups whose sketches the payload averages.


class Task(NamedTuple):
    epoch: int
    group: int
    batch_seed: bytes
    merged_slices: tuple[bool, ...]  # Per slice of the base epoch's delta: whether this group contributed to it.
