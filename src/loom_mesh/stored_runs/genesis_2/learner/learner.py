"""Training in a shared subspace, sketching, merging and the outer step."""

import hashlib
import math
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from loom_mesh.exact.formulas import ROUNDING_OFFSET, clear_mantissa
from loom_mesh.exact.interface import Backend, FloatArray, IntegerArray, Tensor
from loom_mesh.stored_runs.genesis_2.learner.averaging import clip_slice, compute_robust_average
from loom_mesh.stored_runs.genesis_2.learner.basis import (
    Bases,
    Subspace,
    Transfers,
    compute_subspace,
    transfer_coefficients,
)
from loom_mesh.stored_runs.genesis_2.learner.checkpoint import CheckpointCodec, SketchCheckpoint
from loom_mesh.stored_runs.genesis_2.learner.core_layout import CoreLayout
from loom_mesh.stored_runs.genesis_2.learner.core_maps import create_core_maps
from loom_mesh.stored_runs.genesis_2.learner.interface import SketchLayout, Task, TrainingConfig, WeightedSlice
from loom_mesh.stored_runs.genesis_2.learner.local_training import train_cores
from loom_mesh.stored_runs.genesis_2.learner.matrix_functions import compute_norms
from loom_mesh.stored_runs.genesis_2.learner.overflow_backend import quantize_axis
from loom_mesh.stored_runs.genesis_2.learner.partition import EpochLayouts, select_group_bases
from loom_mesh.stored_runs.genesis_2.learner.ranks import RANK_WARMUP_EPOCHS
from loom_mesh.stored_runs.genesis_2.learner.schedule import Schedule
from loom_mesh.stored_runs.genesis_2.learner.slice_codec import (
    FAST_STATE_BIT_COUNT,
    STATE_BIT_COUNT,
    MalformedSliceError,
    QuantizedSlice,
    decode_slice,
    encode_slice,
)
from loom_mesh.stored_runs.genesis_4.learning.data.sampling import Dataset
from loom_mesh.stored_runs.genesis_4.learning.model import Decoder
from loom_mesh.stored_runs.genesis_4.learning.model_config import ModelConfig

CALIBRATION_TOKENS_PER_WIDTH = 8
MAX_CALIBRATION_TOKEN_COUNT = 4096
LARGE_VECTOR_LENGTH = 2**24  # Such models train on a GPU, which would wait for the slower trellis on the host.
MIN_RECOMPUTED_WIDTH = 1024
OVERLAP_BITS = 5
GRID_SPACING = 0.5  # Upper bound on the spacing of a tensor's grid, relative to the RMS of its last change.
MAX_GAIN = 16.0  # Of a norm. It keeps the activations finite.
MAX_COEFFICIENT = 16.0  # Far above honest values. It keeps the recursions of the residual and the overlap bounded.


class SketchResidual(NamedTuple):
    """A group's error feedback after `epoch`. All vectors are in the coordinates of the epoch that they belong to."""

    epoch: int
    error: FloatArray  # Assumes that all of `sketches` will be merged.
    sketches: dict[int, tuple[bytes, ...]]  # By epoch: those whose blocks the group has not seen.
    transfers: Transfers | None  # Those of `epoch` if `sketches` includes the epoch before it.


class Update(NamedTuple):
    change_hash: bytes
    slices: tuple[bytes, ...]
    residual: SketchResidual
    residual_hash: bytes


def _hash_vector(vector: FloatArray) -> bytes:
    return hashlib.sha256((vector + 0.0).astype("<f4", copy=False).data).digest()


def _add_on_grid(backend: Backend, weight: FloatArray, change: Tensor) -> FloatArray:
    """Return `weight + change` rounded to multiples of a power of two, which compress well. Overwrites `change`."""
    norm = compute_norms(backend, change.reshape(-1, change.shape[-1]))
    spacing = clear_mantissa(norm * np.float32(GRID_SPACING / math.sqrt(weight.size))).item()
    change += backend.upload_array(weight)
    change += spacing * ROUNDING_OFFSET
    change -= spacing * ROUNDING_OFFSET
    return backend.download_array(change)


class SketchLearner:
    def __init__(
        self, model: ModelConfig, training: TrainingConfig, layout: SketchLayout, dataset: Dataset, backend: Backend
    ) -> None:
        self.model, self.training, self.layout, self.dataset, self.backend = model, training, layout, dataset, backend
        self.core_layout = CoreLayout(model, layout)
        token_count = training.local_step_count * training.sequences_per_step * model.sequence_length
        self.schedule = Schedule(training, token_count, layout)
        self._decoder = Decoder(model, backend, recompute_activations=model.width >= MIN_RECOMPUTED_WIDTH)
        self._epoch_layouts: dict[int, EpochLayouts] = {}
        self.codec = CheckpointCodec(model, self._get_layouts(RANK_WARMUP_EPOCHS).union)
        is_large = self.core_layout.vector_length > LARGE_VECTOR_LENGTH
        self._state_bit_count = FAST_STATE_BIT_COUNT if is_large else STATE_BIT_COUNT

    def create_initial_checkpoint(self, weights: Mapping[str, FloatArray]) -> SketchCheckpoint:
        bases = self._compute_subspace(weights, self.layout.pipeline_depth - 1, Bases({}, {})).bases
        return SketchCheckpoint(0, weights, bases, np.zeros(self._get_layouts(1).union.vector_length, np.float32))

    def compute_update(self, base: SketchCheckpoint, task: Task, residual: SketchResidual | None) -> Update:
        layout, steps = self._get_layouts(task.epoch).group, self._generate_steps(task)
        bases = select_group_bases(self._get_bases(base, task.epoch), layout, task.group)
        change = train_cores(self._decoder, layout, base.weights, bases, steps, self.training)
        total, sketches, transfers = change, {}, None
        if residual is not None and self.training.residual_decay:
            total = total + self._carry_residual(base, task, residual) * np.float32(self.training.residual_decay)
            sketches = {epoch: slices for epoch, slices in residual.sketches.items() if epoch > base.epoch}
            transfers = self._get_next_subspace(base).transfers if sketches else None
        total = total.clip(-MAX_COEFFICIENT, MAX_COEFFICIENT)
        byte_limit = self.layout.delta_slice_bytes if self.layout.is_direct else self.layout.sketch_slice_bytes
        slices = tuple(
            encode_slice(values, byte_limit, self._state_bit_count, task.group + 1)
            for values in self.core_layout.split_vector(total)
        )
        sketches[task.epoch] = slices
        error = total - self._decode_vector(slices)
        digests = [hashlib.sha256(payload).digest() for sketch in sketches.values() for payload in sketch]
        residual_hash = hashlib.sha256(b"".join([_hash_vector(error), *digests])).digest()
        residual = SketchResidual(task.epoch, error, sketches, transfers)
        return Update(_hash_vector(change), slices, residual, residual_hash)

    def merge_slices(self, epoch: int, slice_index: int, inputs: Sequence[WeightedSlice]) -> bytes:
        inputs = [item for item in inputs if item.weight > 0]
        if not inputs:
            return b""
        slices = [self._decode_slice(item.payload, restore_norms=True) for item in inputs]
        average = compute_robust_average(slices, [item.weight for item in inputs])
        return encode_slice(average, self.layout.delta_slice_bytes, self._state_bit_count, 0)

    def apply_delta(
        self, parent: SketchCheckpoint, epoch: int, slices: Sequence[WeightedSlice | None]
    ) -> SketchCheckpoint:
        delta, shares = self._decode_delta(epoch, slices)
        delta = delta.reshape(-1, len(shares))
        step = delta * self.schedule.get_outer_learning_rate(epoch)
        step -= parent.overlap.reshape(delta.shape) * self.schedule.get_overlap_share(epoch)
        # An average of fewer groups is noisier, so it takes a shorter step.
        step *= (np.sqrt(shares) * delta.any(0)).astype(np.float32)
        step = step.ravel().clip(-MAX_COEFFICIENT, MAX_COEFFICIENT)

        weights = self._apply_step(parent, epoch, step) if step.any() else parent.weights
        subspace, overlap = self._get_next_subspace(parent), parent.overlap
        if self.layout.pipeline_depth == 2:
            overlap = self._transfer_vector(epoch + 1, subspace.transfers, step)
            overlap = quantize_axis(overlap, 0, OVERLAP_BITS)
        return SketchCheckpoint(epoch, weights, subspace.bases, overlap)

    def _generate_steps(self, task: Task) -> Iterator[tuple[IntegerArray, float]]:
        for index in range(self.schedule.get_step_count(task.epoch)):
            seed = b"step/%d/" % index + task.batch_seed
            tokens = self.dataset.sample_batch(seed, self.training.sequences_per_step, self.model.sequence_length)
            yield tokens, self.schedule.get_learning_rate(task.epoch, index)

    def _compute_subspace(self, weights: Mapping[str, FloatArray], epoch: int, previous_bases: Bases) -> Subspace:
        seed, length = b"calibration/%d/%d" % (self.training.seed, epoch), self.model.sequence_length
        token_count = min(CALIBRATION_TOKENS_PER_WIDTH * self.model.width, MAX_CALIBRATION_TOKEN_COUNT)
        tokens = self.dataset.sample_batch(seed, -(-token_count // length), length)
        layout = self._get_layouts(epoch).union
        return compute_subspace(self._decoder, layout, weights, tokens, self.training.seed, epoch, previous_bases)

    def _get_next_subspace(self, checkpoint: SketchCheckpoint) -> Subspace:
        """Return the subspace of the tasks on `checkpoint`."""
        if not checkpoint.subspace_cache:
            epoch = checkpoint.epoch + self.layout.pipeline_depth
            checkpoint.subspace_cache.append(self._compute_subspace(checkpoint.weights, epoch, checkpoint.bases))
        return checkpoint.subspace_cache[0]

    def _get_bases(self, checkpoint: SketchCheckpoint, epoch: int) -> Bases:
        is_stored = epoch < checkpoint.epoch + self.layout.pipeline_depth
        return checkpoint.bases if is_stored else self._get_next_subspace(checkpoint).bases

    def _get_layouts(self, epoch: int) -> EpochLayouts:
        epoch = min(max(epoch, 1), RANK_WARMUP_EPOCHS)
        if epoch not in self._epoch_layouts:
            group, union = (CoreLayout(self.model, self.layout, epoch, is_union=value) for value in (False, True))
            self._epoch_layouts[epoch] = EpochLayouts(group, union)
        return self._epoch_layouts[epoch]

    def _transfer_vector(self, epoch: int, transfers: Transfers, vector: FloatArray) -> FloatArray:
        """Map `vector` from the coordinates of `epoch - 1` to those of `epoch`."""
        previous_layout, layout = self._get_layouts(epoch - 1).union, self._get_layouts(epoch).union
        return transfer_coefficients(self.backend, previous_layout, layout, transfers, vector)

    def _apply_step(self, parent: SketchCheckpoint, epoch: int, step: FloatArray) -> dict[str, FloatArray]:
        backend, layout = self.backend, self._get_layouts(epoch).union
        weights, bases = dict(parent.weights), self._get_bases(parent, epoch)
        for name, change in layout.compute_gain_changes(step).items():
            weights[name] = _add_on_grid(backend, weights[name], backend.upload_array(change)).clip(-MAX_GAIN, MAX_GAIN)
        for name, cores in layout.cores.items():
            change = backend.create_zeros(weights[name].shape)
            for core_map in create_core_maps(backend, cores, bases):
                core_map.add_change(backend.upload_array(core_map.core.select_coefficients(step)), change)
            weights[name] = _add_on_grid(backend, weights[name], change)
        return weights

    def _carry_residual(self, base: SketchCheckpoint, task: Task, residual: SketchResidual) -> FloatArray:
        """Return the quantization error plus the slices that the base's block omitted, in the task's subspace."""
        error = self._get_layouts(residual.epoch).scatter_vector(residual.error, task.group)
        merged_slices = task.merged_slices[task.group : task.group + 1] if self.layout.is_direct else task.merged_slices
        if base.epoch in residual.sketches and not all(merged_slices):
            outcomes = zip(residual.sketches[base.epoch], merged_slices, strict=True)
            lost = self._decode_vector([b"" if is_merged else payload for payload, is_merged in outcomes])
            lost = self._get_layouts(base.epoch).scatter_vector(lost, task.group)
            if residual.transfers:
                lost = self._transfer_vector(residual.epoch, residual.transfers, lost)
            error = error + lost
        error = self._transfer_vector(task.epoch, self._get_next_subspace(base).transfers, error)
        return self._get_layouts(task.epoch).gather_vector(error, task.group)

    def _decode_delta(self, epoch: int, slices: Sequence[WeightedSlice | None]) -> tuple[FloatArray, list[float]]:
        """Return the average of the sketches, and the share of the groups that each of its slices includes.

        A direct exchange gives one slice, in which a missing sketch counts as zero.
        """
        group_count = self.layout.group_count
        decoded = (self._decode_slice(item.payload if item else b"", restore_norms=True) for item in slices)
        # The robust average cannot bound a merged slice, or a sketch that is the only one in its delta.
        clipped = (clip_slice(item, self.schedule.get_max_sketch_rms(epoch)) for item in decoded)
        if self.layout.is_direct:
            layouts, sketches = self._get_layouts(epoch), []
            for group, (levels, step) in enumerate(clipped):
                sketches.append(QuantizedSlice(layouts.scatter_vector(levels, group), step))
            average = compute_robust_average(sketches, [1] * group_count)
            layouts.amplify_partitions(average)
            return average, [1]
        shares = [min(max(item.weight, 0), group_count) / group_count if item else 0.0 for item in slices]
        return self.core_layout.join_slices([item.dequantize() for item in clipped]), shares

    def _decode_slice(self, payload: bytes, *, restore_norms: bool) -> QuantizedSlice:
        try:
            return decode_slice(payload, self.core_layout.slice_length, restore_norms=restore_norms)
        except MalformedSliceError:
            return decode_slice(b"", self.core_layout.slice_length)

    def _decode_vector(self, payloads: Sequence[bytes]) -> FloatArray:
        return self.core_layout.join_slices(
            [self._decode_slice(payload, restore_norms=False).dequantize() for payload in payloads]
        )
