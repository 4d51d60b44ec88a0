"""The learner: linear sketches on shared bases, error feedback, private offsets and a shared optimizer.

This module connects the parts to `Learner`. docs/learning.md describes the method.
"""

import contextlib
import functools
import hashlib
import itertools
import math
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.elementwise import download_tensor, upload_tensor
from loom_mesh.exact.interface import Backend, FloatArray, IntegerArray, Tensor
from loom_mesh.exact.streams import reserve_workspace, use_side_stream
from loom_mesh.stored_runs.genesis_4.learning.data.config import DataConfig
from loom_mesh.stored_runs.genesis_4.learning.data.sampling import Dataset
from loom_mesh.stored_runs.genesis_4.learning.matrices import Matrix, list_axes, list_matrices, split_weights
from loom_mesh.stored_runs.genesis_4.learning.model_config import ModelConfig
from loom_mesh.stored_runs.genesis_4.learning.training_config import TrainingConfig
from loom_mesh.stored_runs.genesis_5.learning import hyperparameters as rules
from loom_mesh.stored_runs.genesis_5.learning.averaging import compute_robust_average
from loom_mesh.stored_runs.genesis_5.learning.checkpoint import CheckpointCodec
from loom_mesh.stored_runs.genesis_5.learning.deferred_codes import DeferredCodes, defer_codes
from loom_mesh.stored_runs.genesis_5.learning.epoch_settings import EpochSettings
from loom_mesh.stored_runs.genesis_5.learning.factors import compute_factors, create_factor
from loom_mesh.stored_runs.genesis_5.learning.initialization import iterate_initial_weights
from loom_mesh.stored_runs.genesis_5.learning.interface import (
    Arrays,
    Checkpoint,
    Delta,
    Residual,
    Task,
    TaskCancelledError,
    Update,
    WeightedSlice,
)
from loom_mesh.stored_runs.genesis_5.learning.jobs import FairLock, PendingJobs, create_job_mapper, map_device_jobs
from loom_mesh.stored_runs.genesis_5.learning.local_training import MatrixResult, MatrixTrainer, TaskContext
from loom_mesh.stored_runs.genesis_5.learning.model import Decoder
from loom_mesh.stored_runs.genesis_5.learning.packed_tensors import store_basis
from loom_mesh.stored_runs.genesis_5.learning.schedule import MatrixSchedule, Selection, create_schedules
from loom_mesh.stored_runs.genesis_5.learning.shared_step import (
    MatrixDelta,
    WeightStep,
    compute_step,
    create_forecast,
    create_moments,
)
from loom_mesh.stored_runs.genesis_5.learning.slice_codec import decode_slice, encode_slice
from loom_mesh.stored_runs.genesis_5.learning.tensor_store import TensorStore, load_tensor
from loom_mesh.stored_runs.genesis_5.learning.weights import WeightView, encode_weights, view_weights

_MAX_SELECTED_COUNT = 2**23  # A delta is applied in batches of matrices, since a selected coefficient takes 70 bytes.


def _interleave_slices(
    settings: EpochSettings, averages: Sequence[tuple[FloatArray, int]], start: int, end: int
) -> tuple[FloatArray, FloatArray]:
    """Return the values and the confidences of a delta from `start` to `end`. Slices take its coefficients in turn."""
    position, offset = divmod(start, len(averages))
    parts = np.zeros((len(averages), end // len(averages) + 1 - position), np.float32)
    for part, (average, _) in zip(parts, averages, strict=True):
        part[: max(0, len(average) - position)] = average[position : position + len(part)]
    parts *= math.sqrt(settings.group_count)  # Noise then has the same moment at any count.
    confidences = np.array([math.sqrt(min(1, weight / settings.group_count)) for _, weight in averages], np.float32)
    selected = slice(offset, offset + end - start)
    return parts.T.ravel()[selected], np.tile(confidences, parts.shape[1])[selected]


def _sum_task_weights(settings: EpochSettings, contributors: int) -> float:
    """Each task's gradient is normalized to unit RMS, so its signal is proportional to the root of its task size."""
    groups = (group for group in range(settings.group_count) if contributors >> group & 1)
    return math.fsum(math.sqrt(settings.get_task_size(group) / settings.sequence_count) for group in groups)


class SketchLearner:
    def __init__(
        self,
        model: ModelConfig,
        training: TrainingConfig,
        pipeline_depth: int,
        dataset: Dataset,
        backend: Backend,
        *,
        recompute_activations: bool = False,  # See `Decoder`.
        thread_count: int = 1,  # For the work on different matrices and slices. It does not change the bits.
        load_initial_weights: Callable[[], Mapping[str, FloatArray]] | None = None,  # By default they are random.
        open_task_data: Callable[[DataConfig], Dataset],  # Opens `EpochSettings.data`.
        store: TensorStore | None = None,  # For codes, bases and residuals. By default they are NumPy arrays.
        defers_steps: bool = False,  # With a `store`, see deferred_codes.py. Neither changes the bits.
    ) -> None:
        self.model, self.training, self.pipeline_depth = model, training, pipeline_depth
        self.dataset, self.backend = dataset, backend
        self._open_task_data = open_task_data
        self._matrices, self._codec = list_matrices(model), CheckpointCodec(model, pipeline_depth)
        self._decoder = Decoder(model, backend, recompute_activations=recompute_activations)
        self._load_initial_weights = load_initial_weights
        self._map_jobs = create_job_mapper(thread_count)
        self.store, self._defers_steps = store, defers_steps
        self._store_tensor = store.store_tensor if store else download_tensor
        self._store_basis = functools.partial(store_basis, store) if store else download_tensor
        # A device that needs recomputation has memory for the weights of one job, and for one pass's activations.
        self._weights_lock = threading.Lock() if recompute_activations else contextlib.nullcontext()
        has_serial_passes = recompute_activations or backend.name == "cuda"
        self._reserve_activations = FairLock().hold_lock if has_serial_passes else contextlib.nullcontext
        self._get_repeated_batch = functools.cache(self._sample_shared_batch)
        self._first_factors: tuple[NDArray[Any], Arrays] | None = None  # Keyed by a `step_count` tensor.

    def create_initial_checkpoint(self) -> Checkpoint:
        if self._load_initial_weights:
            return self.create_checkpoint(self._load_initial_weights(), 0)
        return self._encode_weights(iterate_initial_weights(self.model, self.training), 0)

    def create_checkpoint(self, weights: Mapping[str, FloatArray], epoch: int) -> Checkpoint:
        """Return a checkpoint with `weights`, rounded to 16 bits, and an optimizer that has taken no step."""
        return self._encode_weights(((name, weights[name]) for name in split_weights(self.model)), epoch)

    def compute_update(self, base: Checkpoint, task: Task, residual: Residual | None) -> Update:
        if task.epoch < 1 or base.epoch != max(0, task.epoch - self.pipeline_depth):
            raise ValueError(f"{task.epoch=} does not train on {base.epoch=} at depth {self.pipeline_depth}")
        if residual and residual.epoch != task.epoch - 1:
            raise ValueError(f"{residual.epoch=} is not the epoch before {task.epoch=}")
        if residual and residual.is_released:
            raise ValueError(f"an earlier task has released the residual of epoch {residual.epoch}")
        base, settings = self._add_first_factors(base, task.settings), task.settings
        batches = self._sample_task_batches(task)
        with self._weights_lock:
            results = self._train_matrices(base, task, residual, batches)
        starts = list(itertools.accumulate((len(result.sketch) for result in results), initial=0))

        def encode_part(index: int) -> bytes:
            """Slices take the coefficients of the concatenated matrices in turn."""
            count = settings.slice_count
            parts = [
                item.sketch[(index - start) % count :: count] for item, start in zip(results, starts, strict=False)
            ]
            return encode_slice(settings, np.concatenate(parts), settings.sketch_slice_bytes)

        slices = self._map_jobs(encode_part, range(settings.slice_count))
        tensors = {name: tensor for result in results for name, tensor in result.residual_tensors.items()}
        change_hash = hashlib.sha256(b"".join(result.change_digest for result in results)).digest()
        return Update(change_hash, tuple(slices), Residual(task.epoch, tensors), task.commitment_salt)

    def merge_slices(self, settings: EpochSettings, inputs: Sequence[WeightedSlice], is_last_round: bool) -> bytes:
        byte_limit = settings.delta_slice_bytes if is_last_round else settings.partial_slice_bytes
        return encode_slice(settings, self._average_slices(settings, [inputs])[0][0], byte_limit)

    def refresh_factors(self, parent: Checkpoint, settings: EpochSettings) -> Arrays:
        step_count = parent.tensors["step_count"]
        if not rules.has_shared_batch(step_index := step_count.item()):
            return {}
        # The first tasks need these factors too. Empty deltas pass `step_count` on, together with the weights.
        if (cached := self._first_factors) and cached[0] is step_count:
            return cached[1]
        tokens = self._get_shared_batch(step_index)
        sample_index = rules.count_earlier_shared_batches(step_index)
        with self._reserve_activations():  # Between two micro-batches of a running task.
            factors = compute_factors(
                self._decoder, parent.tensors, tokens, sample_index, self._map_jobs, self._store_basis
            )
        if step_index == 0 or step_index > self.pipeline_depth:
            self._first_factors = None if step_index else (step_count, factors)
        return factors

    def apply_delta(
        self, parent: Checkpoint, settings: EpochSettings, delta: Delta, factors: Arrays | None = None
    ) -> Checkpoint:
        if len(delta) not in (0, settings.slice_count):
            raise ValueError(f"the delta has {len(delta)} slices; expected none or {settings.slice_count=}")
        averages = self._average_slices(settings, delta)
        tensors = dict(parent.tensors)
        if any(weight for _, weight in averages):
            factors = self.refresh_factors(parent, settings) if factors is None else factors
            parent = self._add_first_factors(parent, settings)
            tensors = {**parent.tensors, **factors, "step_count": parent.tensors["step_count"] + 1}
            for results in self._step_matrices(parent, settings, averages):
                tensors |= results
        for matrix in self._matrices:
            name = f"{matrix.name}/forecasts"
            tensors[name] = np.concatenate([tensors[name][1:], create_forecast(tensors, matrix)[None]])
        return Checkpoint(parent.epoch + 1, tensors)

    def serialize_checkpoint(self, checkpoint: Checkpoint) -> Iterator[bytes | memoryview]:
        return self._codec.encode_checkpoint(checkpoint)

    def deserialize_checkpoint(self, chunks: Iterable[bytes]) -> Checkpoint:
        return self._codec.decode_checkpoint(chunks, self._store_checkpoint_tensor)

    def get_weights(self, checkpoint: Checkpoint) -> Mapping[str, FloatArray]:
        return view_weights(self.model, checkpoint.tensors)

    def _encode_weights(self, weights: Iterable[tuple[str, FloatArray]], epoch: int) -> Checkpoint:
        tensors: dict[str, NDArray[Any]] = {"step_count": np.zeros(1, np.int64)}

        def store_arrays(arrays: Arrays) -> None:
            tensors.update((name, self._store_checkpoint_tensor(name, array)) for name, array in arrays.items())

        for axis in list_axes(self.model):
            store_arrays(create_factor(axis))
        for name, weight in weights:
            for matrix in split_weights(self.model)[name]:
                store_arrays(encode_weights(self.model, matrix, weight))
                tensors[f"{matrix.name}/moments"] = create_moments(matrix)
                tensors[f"{matrix.name}/forecasts"] = np.stack([create_forecast(tensors, matrix)] * self.pipeline_depth)
        return Checkpoint(epoch, tensors)

    def _store_checkpoint_tensor(self, name: str, values: Tensor) -> Any:
        if name.endswith("/basis"):
            return self._store_basis(values)
        if self.store and self._defers_steps and name.endswith("/codes"):
            return defer_codes(self.store, values, self.pipeline_depth)
        return self._store_tensor(values) if name.endswith("/codes") else values

    def _get_shared_batch(self, step_index: int) -> IntegerArray:
        return self._get_repeated_batch(rules.get_batch_step(step_index))

    def _sample_shared_batch(self, step_index: int) -> IntegerArray:
        count = rules.count_shared_sequences(self.model, self.training)
        if step_index == 0:
            count = max(count, rules.get_micro_batch_size(self.model, self.training))
        request = b"shared/%d/%d" % (self.training.seed, step_index), count, self.model.sequence_length
        return self.dataset.sample_batch(*request)

    def _sample_task_batches(self, task: Task) -> list[IntegerArray]:
        """Return the batch of each local step."""
        row_counts = rules.list_trained_row_counts(self.model, self.training, task.settings, task.epoch)
        step_count = rules.derive_hyperparameters(self.model, self.training, task.settings).local_step_count
        shape = row_counts, self.model.sequence_length
        dataset = self._open_task_data(task.settings.data) if task.settings.data else self.dataset
        tokens = dataset.sample_task_batch(task.batch_seed, task.first_sequence_index, task.group, *shape)
        return np.array_split(tokens, min(len(tokens), step_count))

    def _add_first_factors(self, checkpoint: Checkpoint, settings: EpochSettings) -> Checkpoint:
        """A checkpoint is created without training data, so it lacks its factors until its first step."""
        if checkpoint.tensors["step_count"].item():
            return checkpoint
        tensors = {**checkpoint.tensors, **self.refresh_factors(checkpoint, settings)}
        for matrix in self._matrices:
            tensors[f"{matrix.name}/forecasts"] = np.stack([create_forecast(tensors, matrix)] * self.pipeline_depth)
        return Checkpoint(checkpoint.epoch, tensors)

    def _train_matrices(
        self, base: Checkpoint, task: Task, residual: Residual | None, batches: Sequence[IntegerArray]
    ) -> list[MatrixResult]:
        hyperparameters = rules.derive_hyperparameters(self.model, self.training, task.settings)
        share = rules.compute_rate_share(self.model, self.training, task.settings, task.epoch)
        rate = hyperparameters.local_rate * share
        private_format = rules.get_private_format(self.model)
        context = TaskContext(
            self.backend,
            base.tensors,
            task,
            self.store,
            hyperparameters,
            private_format,
            len(batches),
            self.pipeline_depth,
        )
        trainers: dict[Matrix, MatrixTrainer] = {}
        results: dict[Matrix, MatrixResult] = {}
        tensors: dict[str, Tensor] = dict(base.tensors)
        pending_jobs = PendingJobs(self.backend, self._map_jobs)

        def start_matrix(schedule: MatrixSchedule) -> None:
            matrix = schedule.matrix
            scale = rules.ROLES[matrix.role].local_rate * rules.compute_rate_scale(self.model, matrix.role)
            trainers[matrix] = MatrixTrainer(context, schedule, rate * scale, residual.tensors if residual else {})
            tensors[f"{matrix.name}/units"] = upload_tensor(self.backend, tensors[f"{matrix.name}/units"])
            with reserve_workspace(self.backend, matrix.shape):
                tensors[f"{matrix.name}/codes"] = trainers[matrix].compute_codes()

        def consume_gradient(is_last: bool, name: str, gradient: Tensor) -> None:
            def train_matrix(matrix: Matrix) -> None:
                rows, tensors[f"{matrix.name}/codes"] = gradient.reshape(-1, matrix.columns.length), None
                with reserve_workspace(self.backend, matrix.shape):
                    trainers[matrix].add_gradient(rows[matrix.row_range], is_last)
                    tensors[f"{matrix.name}/codes"] = None if is_last else trainers[matrix].compute_codes()
                if is_last:
                    results[matrix] = trainers.pop(matrix).finish_task()

            if is_last and self.store and residual and task.can_release_residual and task.can_release_residual():
                residual.tensors, residual.is_released = {}, True  # Each trainer holds its part until it finishes.
            pending_jobs.start_jobs(train_matrix, split_weights(self.model)[name])

        def reserve_activations() -> contextlib.AbstractContextManager[None]:
            if task.is_cancelled():
                raise TaskCancelledError(f"the task of epoch {task.epoch} was cancelled")
            return self._reserve_activations()

        schedules = create_schedules(self.model, base, task.settings, task.epoch)
        list(map_device_jobs(self.backend, self._map_jobs, start_matrix, schedules))
        for index, tokens in enumerate(batches):
            micro_batch_count = -(-len(tokens) // rules.get_micro_batch_size(self.model, self.training))
            self._decoder.stream_gradients(
                WeightView(self.model, self.backend, tensors),
                tokens,
                functools.partial(consume_gradient, index == len(batches) - 1),
                micro_batch_size=-(-len(tokens) // micro_batch_count),
                has_narrow_sums=private_format.dtype == "int8",
                reserve_activations=reserve_activations,
            )
            pending_jobs.wait_for_jobs()
        return [results[matrix] for matrix in self._matrices]

    def _average_slices(self, settings: EpochSettings, delta: Delta) -> list[tuple[FloatArray, int]]:
        """Return for each slice the robust average of its valid inputs, and the number of groups in them."""
        payloads, group_mask = [item.payload for inputs in delta for item in inputs], (1 << settings.group_count) - 1
        decoded = dict(zip(payloads, self._map_jobs(functools.partial(decode_slice, settings), payloads), strict=True))

        def average_inputs(inputs: Sequence[WeightedSlice]) -> tuple[FloatArray, int]:
            if not (valid := [item for item in inputs if item.contributors & group_mask and decoded[item.payload]]):
                return np.zeros(0, np.float32), 0
            weights = [_sum_task_weights(settings, item.contributors) for item in valid]
            contributor_count = sum((item.contributors & group_mask).bit_count() for item in valid)
            return compute_robust_average([decoded[item.payload] for item in valid], weights), contributor_count

        return list(self._map_jobs(average_inputs, delta))

    def _step_matrices(
        self, parent: Checkpoint, settings: EpochSettings, averages: Sequence[tuple[FloatArray, int]]
    ) -> Iterator[Arrays]:
        epoch, hyperparameters = parent.epoch + 1, rules.derive_hyperparameters(self.model, self.training, settings)
        schedules = create_schedules(self.model, parent, settings, epoch)
        share = rules.compute_rate_share(self.model, self.training, settings, epoch)
        rate = hyperparameters.rate * share
        decay = min(1.0, rate * share * hyperparameters.weight_decay)

        def apply_part(schedule: MatrixSchedule, selection: Selection, end: int) -> Arrays:
            name, role = schedule.matrix.name, schedule.matrix.role
            values = _interleave_slices(settings, averages, end - len(selection.indices), end)
            scale = rules.ROLES[role].rate * rules.compute_rate_scale(self.model, role)
            delta, role_decay = MatrixDelta(schedule, selection, *values), decay * rules.ROLES[role].weight_decay
            step, moments = compute_step(parent, delta, hyperparameters, rate * scale, role_decay)
            return {
                f"{name}/codes": self._apply_step(step, parent.tensors[f"{name}/codes"]),
                f"{name}/moments": moments,
            }

        start = 0
        batch_indices = np.cumsum([schedule.mean_count for schedule in schedules]) // _MAX_SELECTED_COUNT
        for batch_index in np.unique(batch_indices):
            batch = list(itertools.compress(schedules, batch_indices == batch_index))
            selections = list(self._map_jobs(lambda schedule: schedule.select_coefficients(epoch), batch))
            ends = start + np.cumsum([len(selection.indices) for selection in selections])
            with use_side_stream(self.backend):  # The jobs do not depend on the kernels of a running task.
                results = map_device_jobs(self.backend, self._map_jobs, apply_part, batch, selections, ends)
            yield from results
            start = ends[-1]
            del selections

    def _apply_step(self, step: WeightStep, codes: Any) -> Any:
        if isinstance(codes, DeferredCodes) and codes.store is self.store:
            return codes.add_step(step)
        with reserve_workspace(self.backend, step.matrix.shape):
            codes = step.apply_to_codes(self.backend, load_tensor(self.backend, codes))
        return self._store_checkpoint_tensor(f"{step.matrix.name}/codes", codes)
