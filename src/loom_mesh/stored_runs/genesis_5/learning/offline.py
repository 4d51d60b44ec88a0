"""Trains like a mesh on one machine: every group's task, the merge rounds and the deltas, without a network."""

import collections
import contextlib
import math
import multiprocessing
import random
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import dataclass
from typing import TypeAlias

from threadpoolctl import threadpool_limits

from loom_mesh.stored_runs.genesis_5.learning.epoch_settings import EpochSettings
from loom_mesh.stored_runs.genesis_5.learning.interface import Checkpoint, Delta, Learner, Residual, Task, WeightedSlice

Sketches: TypeAlias = Mapping[int, Sequence[bytes]]  # The slices of each group.


@dataclass(frozen=True)
class OfflineRun:
    settings: EpochSettings
    pipeline_depth: int
    epoch_count: int
    era_epochs: int = 256  # All residuals are reset this often.
    missing_share: float = 0.0  # Probability that a sketch is not merged.
    seed: int = 0  # Replaces the beacon, which selects the batches.
    group_reset_epochs: int = 0  # If positive, each group's residual is also reset this often, the groups in turn.


class _Replica:
    """The latest checkpoint, and the residuals of some groups."""

    def __init__(self, learner: Learner, run: OfflineRun, groups: range) -> None:
        self.learner, self._run, self._groups = learner, run, groups
        self.checkpoint = learner.create_initial_checkpoint()
        self._residuals: dict[int, Residual] = {}

    def apply_delta(self, delta: Delta) -> Checkpoint:
        self.checkpoint = self.learner.apply_delta(self.checkpoint, self._run.settings, delta)
        return self.checkpoint

    def compute_sketches(self, epoch: int) -> Sketches:
        if (epoch - 1) % self._run.era_epochs == 0:
            self._residuals = {}
        sketches, settings = {}, self._run.settings
        first_index = (epoch - 1) * settings.group_count * settings.sequence_count
        for group in self._groups:
            period = self._run.group_reset_epochs
            if period and (epoch + group * period // settings.group_count) % period == 0:
                self._residuals.pop(group, None)
            task = Task(
                epoch, group, b"offline/%d/%d" % (self._run.seed, epoch), settings, first_sequence_index=first_index
            )
            update = self.learner.compute_update(self.checkpoint, task, self._residuals.get(group))
            sketches[group], self._residuals[group] = update.slices, update.residual
        return sketches


_worker_replica: _Replica


def _start_worker(create_learner: Callable[[], Learner], run: OfflineRun, groups: range) -> None:
    global _worker_replica
    threadpool_limits(1)
    _worker_replica = _Replica(create_learner(), run, groups)


def _run_worker_tasks(epoch: int, base_delta: Delta | None) -> Sketches:
    if base_delta is not None:
        _worker_replica.apply_delta(base_delta)
    return _worker_replica.compute_sketches(epoch)


def merge_sketches(learner: Learner, settings: EpochSettings, sketches: Sketches) -> Delta:
    """Return the delta after as many merge rounds as `settings` has sizes for."""

    def merge_inputs(inputs: Sequence[WeightedSlice], is_last_round: bool) -> WeightedSlice:
        payload = learner.merge_slices(settings, inputs, is_last_round)
        return WeightedSlice(payload, sum(item.contributors for item in inputs))

    delta, cluster_count = [], math.isqrt(settings.group_count)
    for index in range(settings.slice_count):
        inputs = [WeightedSlice(sketches[group][index], 1 << group) for group in sorted(sketches)]
        if settings.partial_slice_bytes:
            inputs = [merge_inputs(inputs[cluster::cluster_count], False) for cluster in range(cluster_count)]
        delta.append([merge_inputs(inputs, True)] if settings.delta_slice_bytes else inputs)
    return delta


def train_offline(
    create_learner: Callable[[], Learner],
    run: OfflineRun,
    process_count: int = 1,
    replace_sketches: Callable[[Checkpoint, Sketches], Sketches] = lambda parent, sketches: sketches,
) -> Iterator[Checkpoint]:
    """Yield the checkpoint of each epoch. `replace_sketches` can inject faults before the merge.

    `process_count` does not change the bits. If it exceeds 1, `create_learner` must be picklable.
    """
    groups = range(run.settings.group_count)
    worker_count = min(process_count, len(groups)) if process_count > 1 else 0
    replica = _Replica(create_learner(), run, range(0) if worker_count else groups)
    pipeline: collections.deque[tuple[Sketches, list[Future[Sketches]]]] = collections.deque()
    generator, context = random.Random(run.seed), multiprocessing.get_context("spawn")
    with contextlib.ExitStack() as stack:
        workers = [
            ProcessPoolExecutor(1, context, _start_worker, (create_learner, run, groups[index::worker_count]))
            for index in range(worker_count)
        ]
        for worker in workers:
            stack.callback(worker.shutdown, cancel_futures=True)

        def start_tasks(epoch: int, base_delta: Delta | None) -> None:
            if epoch <= run.epoch_count:
                futures = [worker.submit(_run_worker_tasks, epoch, base_delta) for worker in workers]
                pipeline.append((replica.compute_sketches(epoch), futures))

        parent = replica.checkpoint
        for epoch in range(1, run.pipeline_depth + 1):
            start_tasks(epoch, None)
        while pipeline:
            sketches, futures = pipeline.popleft()
            for future in futures:
                sketches = {**sketches, **future.result()}
            sketches = {group: sketches[group] for group in groups if generator.random() >= run.missing_share}
            delta = merge_sketches(replica.learner, run.settings, replace_sketches(parent, sketches))
            parent = replica.apply_delta(delta)
            yield parent
            start_tasks(parent.epoch + run.pipeline_depth, delta)
