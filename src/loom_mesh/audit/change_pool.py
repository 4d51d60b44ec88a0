"""Computes weight changes in worker processes. A change depends only on its base and batch, so any can run at once."""

import contextlib
import functools
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import BrokenExecutor, Future, ProcessPoolExecutor
from multiprocessing.synchronize import Event
from typing import Any, Protocol, TypeAlias

import threadpoolctl

from loom_mesh.learning.interface import Checkpoint, Learner, Residual, Task, Update

Change: TypeAlias = Any
SubmitTask: TypeAlias = Callable[[Checkpoint, Task], Future[Change]]


class StagedLearner(Learner, Protocol):
    """Offers the two halves of `compute_update` separately."""

    def compute_change(self, base: Checkpoint, task: Task) -> Change: ...

    def sketch_change(self, base: Checkpoint, task: Task, change: Change, residual: Residual | None) -> Update: ...


LearnerFactory: TypeAlias = Callable[[], StagedLearner]

_worker_learner: StagedLearner
_worker_cancellation: Event


@contextlib.contextmanager
def open_change_pool(learner: StagedLearner, create_learner: LearnerFactory, worker_count: int) -> Iterator[SubmitTask]:
    """With one worker, `learner` trains in this process. Otherwise `create_learner` must be picklable."""
    if worker_count == 1:
        yield functools.partial(_compute_change_now, learner)
        return
    context = multiprocessing.get_context("spawn")
    cancellation = context.Event()
    executor = ProcessPoolExecutor(worker_count, context, _initialize_worker, (create_learner, cancellation))

    def submit_task(base: Checkpoint, task: Task) -> Future[Change]:
        return executor.submit(_compute_change, base, task.epoch, task.batch_seed, task.group)

    try:
        yield submit_task
    except BrokenExecutor:
        raise OSError(f"a worker process died, probably for lack of memory; use fewer than {worker_count=}") from None
    finally:
        cancellation.set()
        executor.shutdown(cancel_futures=True)


def _compute_change_now(learner: StagedLearner, base: Checkpoint, task: Task) -> Future[Change]:
    future: Future[Change] = Future()
    future.set_result(learner.compute_change(base, task))
    return future


def _initialize_worker(create_learner: LearnerFactory, cancellation: Event) -> None:
    global _worker_learner, _worker_cancellation
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    _worker_learner, _worker_cancellation = create_learner(), cancellation
    threadpoolctl.threadpool_limits(1)


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)


def _compute_change(base: Checkpoint, epoch: int, batch_seed: bytes, group: int) -> Change:
    return _worker_learner.compute_change(base, Task(epoch, batch_seed, (), _worker_cancellation.is_set, group))
