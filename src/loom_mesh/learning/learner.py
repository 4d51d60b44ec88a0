"""Training in a shared subspace, sketching, merging and the outer step. See docs/learning.md."""

import contextlib
import hashlib
import math
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import numpy as np

from loom_mesh.exact.formulas import ROUNDING_OFFSET, clear_mantissa
from loom_mesh.exact.interface import Backend, FloatArray, IntegerArray, Tensor
from loom_mesh.exact.reductions import quantize_axis
from loom_mesh.learning.averaging import clip_slice, compute_robust_average
from loom_mesh.learning.basis import (
    Bases,
    Subspace,
    Transfers,
    compute_subspace,
    transfer_coefficients,
)
from loom_mesh.learning.checkpoint import CheckpointCodec, SketchCheckpoint
from loom_mesh.learning.core_layout import CoreLayout
from loom_mesh.learning.core_maps import create_core_maps
from loom_mesh.learning.data.sampling import VALIDATION_SEQUENCE_COUNT, Dataset
from loom_mesh.learning.initialization import create_initial_weights
from loom_mesh.learning.interface import SketchLayout, Task, TaskCancelledError, Update, WeightedSlice
from loom_mesh.learning.local_training import train_cores
from loom_mesh.learning.matrix_functions import compute_norms
from loom_mesh.learning.model import Decoder
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.packed_arrays import PackedArrays
from loom_mesh.learning.partition import EpochLayouts, select_group_bases
from loom_mesh.learning.ranks import RANK_WARMUP_EPOCHS
from loom_mesh.learning.schedule import Schedule
from loom_mesh.learning.slice_codec import (
    FAST_STATE_BIT_COUNT,
    STATE_BIT_COUNT,
    MalformedSliceError,
    QuantizedSlice,
    decode_slice,
    encode_slice,
)
from loom_mesh.learning.training_config import TrainingConfig

CALIBRATION_TOKENS_PER_WIDTH = 8
MAX_CALIBRATION_TOKEN_COUNT = 4096
LARGE_VECTOR_LENGTH = 2**24  # Such models train on a GPU, which would wait for the slower trellis on the host.
OVERLAP_BITS = 5
GRID_SPACING = 0.5  # Upper bound on the spacing of a tensor's grid, relative to the RMS of its last change.
MAX_GAIN = 16.0  # Of a norm. It keeps the activations finite.
MAX_COEFFICIENT = 16.0  # Far above honest values. It keeps the recursions of the residual and the overlap bounded.


class Change(NamedTuple):
    """A task's weight change before quantization, as coefficients in its epoch's subspace."""

    coefficients: FloatArray
    hash: bytes


class SketchResidual(NamedTuple):
    """A group's error feedback after `epoch`. All vectors are in the coordinates of the epoch that they belong to."""

    epoch: int
    error: FloatArray  # Assumes that all of `sketches` will be merged.
    sketches: dict[int, tuple[bytes, ...]]  # By epoch: those whose blocks the group has not seen.
    transfers: Transfers | None  # Those of `epoch` if `sketches` includes the epoch before it.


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
        self,
        model: ModelConfig,
        training: TrainingConfig,
        layout: SketchLayout,
        dataset: Dataset,
        backend: Backend,
        *,
        recompute_activations: bool = False,  # See `Decoder`.
        thread_count: int = 1,  # For coding and for applying deltas. It does not change the bits.
        load_initial_weights: Callable[[], dict[str, FloatArray]] | None = None,  # By default they are random.
    ) -> None:
        self.model, self.training, self.layout, self.dataset, self.backend = model, training, layout, dataset, backend
        self.core_layout = CoreLayout(model, layout)
        self.schedule = Schedule(training, training.get_task_token_count(model), layout)
        self._decoder = Decoder(model, backend, recompute_activations=recompute_activations)
        self._epoch_layouts: dict[int, EpochLayouts] = {}
        self._codec = CheckpointCodec(model, self._get_layouts(RANK_WARMUP_EPOCHS).union)
        self._load_initial_weights = load_initial_weights or (lambda: create_initial_weights(model, training))
        is_large = self.core_layout.vector_length > LARGE_VECTOR_LENGTH
        self._state_bit_count = FAST_STATE_BIT_COUNT if is_large else STATE_BIT_COUNT
        self._map_jobs: Callable[..., Iterable[Any]] = ThreadPoolExecutor(thread_count).map if thread_count > 1 else map
        self._subspace_lock = threading.Lock()
        # A device that needs recomputation has no memory for two copies of the model.
        self._memory_lock = threading.Lock() if recompute_activations else contextlib.nullcontext()

    def create_initial_checkpoint(self) -> SketchCheckpoint:
        weights = PackedArrays(self._load_initial_weights())
        bases = self._compute_subspace(weights, self.layout.pipeline_depth - 1, Bases({}, {})).bases
        return SketchCheckpoint(0, weights, bases, np.zeros(self._get_layouts(1).union.vector_length, np.float32))

    def compute_update(self, base: SketchCheckpoint, task: Task, residual: SketchResidual | None) -> Update:
        return self.sketch_change(base, task, self.compute_change(base, task), residual)

    def compute_change(self, base: SketchCheckpoint, task: Task) -> Change:
        """Run the local steps, which are the costly part of `compute_update` and do not depend on the residual."""
        if task.epoch < 1 or base.epoch != max(0, task.epoch - self.layout.pipeline_depth):
            raise ValueError(f"{task.epoch=} does not train on {base.epoch=} at depth {self.layout.pipeline_depth}")
        layout, steps = self._get_layouts(task.epoch).group, self._generate_steps(task)
        bases = select_group_bases(self._get_bases(base, task.epoch), layout, task.group)
        with self._memory_lock:
            coefficients = train_cores(self._decoder, layout, base.weights, bases, steps, self.training)
        return Change(coefficients, _hash_vector(coefficients))

    def sketch_change(
        self, base: SketchCheckpoint, task: Task, change: Change, residual: SketchResidual | None
    ) -> Update:
        """Add the residual to `change` and encode the sum."""
        total, sketches, transfers = change.coefficients, {}, None
        if residual is not None and self.training.residual_decay:
            if residual.epoch != task.epoch - 1:
                raise ValueError(f"{residual.epoch=} is not the epoch before {task.epoch=}")
            total = total + self._carry_residual(base, task, residual) * np.float32(self.training.residual_decay)
            sketches = {epoch: slices for epoch, slices in residual.sketches.items() if epoch > base.epoch}
            transfers = self._get_next_subspace(base).transfers if sketches else None
        total = total.clip(-MAX_COEFFICIENT, MAX_COEFFICIENT)
        byte_limit = self.layout.delta_slice_bytes if self.layout.is_direct else self.layout.sketch_slice_bytes
        slices = tuple(
            encode_slice(values, byte_limit, self._state_bit_count, task.group + 1, self._map_jobs)
            for values in self.core_layout.split_vector(total)
        )
        sketches[task.epoch] = slices
        error = total - self._decode_vector(slices)
        digests = [hashlib.sha256(payload).digest() for sketch in sketches.values() for payload in sketch]
        residual_hash = hashlib.sha256(b"".join([_hash_vector(error), *digests])).digest()
        return Update(change.hash, slices, SketchResidual(task.epoch, error, sketches, transfers), residual_hash)

    def merge_slices(self, epoch: int, slice_index: int, inputs: Sequence[WeightedSlice]) -> bytes:
        inputs = [item for item in inputs if item.weight > 0]
        if not inputs:
            return b""
        slices = [self._decode_slice(item.payload, restore_norms=True) for item in inputs]
        average = compute_robust_average(slices, [item.weight for item in inputs])
        return encode_slice(average, self.layout.delta_slice_bytes, self._state_bit_count, 0, self._map_jobs)

    def apply_delta(
        self, parent: SketchCheckpoint, epoch: int, slices: Sequence[WeightedSlice | None]
    ) -> SketchCheckpoint:
        group_count = self.layout.group_count
        if epoch != parent.epoch + 1 or len(slices) != group_count:
            raise ValueError(f"{epoch=} with {len(slices)} slices does not follow {parent.epoch=} with {group_count=}")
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

    def serialize_checkpoint(self, checkpoint: SketchCheckpoint) -> Iterator[bytes | memoryview]:
        return self._codec.encode_checkpoint(checkpoint)

    def deserialize_checkpoint(self, chunks: Iterable[bytes]) -> SketchCheckpoint:
        return self._codec.decode_checkpoint(chunks)

    def get_weights(self, checkpoint: SketchCheckpoint) -> Mapping[str, FloatArray]:
        """Return the model's weights. They share the checkpoint's memory and must not be modified."""
        return checkpoint.weights

    def compute_validation_loss(
        self, weights: Mapping[str, FloatArray], sequence_count: int = VALIDATION_SEQUENCE_COUNT
    ) -> float:
        """Return nats per held-out token. Entries of `weights` that the model does not have are ignored."""
        tokens = self.dataset.get_validation_batch(sequence_count, self.model.sequence_length)
        names = self.model.weight_shapes.keys() & weights.keys()
        with self._memory_lock:
            uploaded = {name: self.backend.upload_array(weights[name]) for name in names}
            return self._decoder.compute_loss(uploaded, tokens)

    def _generate_steps(self, task: Task) -> Iterator[tuple[IntegerArray, float]]:
        for index in range(self.schedule.get_step_count(task.epoch)):
            if task.is_cancelled():
                raise TaskCancelledError(f"the task of epoch {task.epoch} was cancelled before step {index}")
            seed = b"step/%d/" % index + task.batch_seed
            tokens = self.dataset.sample_batch(seed, self.training.sequences_per_step, self.model.sequence_length)
            yield tokens, self.schedule.get_learning_rate(task.epoch, index)

    def _compute_subspace(self, weights: Mapping[str, FloatArray], epoch: int, previous_bases: Bases) -> Subspace:
        seed, length = b"calibration/%d/%d" % (self.training.seed, epoch), self.model.sequence_length
        token_count = min(CALIBRATION_TOKENS_PER_WIDTH * self.model.width, MAX_CALIBRATION_TOKEN_COUNT)
        tokens = self.dataset.sample_batch(seed, -(-token_count // length), length)
        with self._memory_lock:
            return compute_subspace(
                self._decoder,
                self._get_layouts(epoch).union,
                weights,
                tokens,
                self.training.seed,
                epoch,
                previous_bases,
            )

    def _get_next_subspace(self, checkpoint: SketchCheckpoint) -> Subspace:
        """Return the subspace of the tasks on `checkpoint`. A node that trains has it cached when the delta arrives."""
        if not checkpoint.subspace_cache:
            with self._subspace_lock:
                if not checkpoint.subspace_cache:
                    epoch = checkpoint.epoch + self.layout.pipeline_depth
                    checkpoint.subspace_cache.append(
                        self._compute_subspace(checkpoint.weights, epoch, checkpoint.bases)
                    )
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

    def _apply_step(self, parent: SketchCheckpoint, epoch: int, step: FloatArray) -> PackedArrays:
        backend, layout = self.backend, self._get_layouts(epoch).union
        weights, bases = PackedArrays(parent.weights), self._get_bases(parent, epoch)
        for name, change in layout.compute_gain_changes(step).items():
            weights[name] = _add_on_grid(backend, weights[name], backend.upload_array(change)).clip(-MAX_GAIN, MAX_GAIN)

        def update_weight(name: str) -> None:
            weight, cores = weights[name], layout.cores[name]
            change = backend.create_zeros(weight.shape)
            for core_map in create_core_maps(backend, cores, bases):
                core_map.add_change(backend.upload_array(core_map.core.select_coefficients(step)), change)
            weights[name] = _add_on_grid(backend, weight, change)

        list(self._map_jobs(update_weight, layout.cores))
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
