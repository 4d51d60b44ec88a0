"""Computes many updates at once.

A weight change depends only on its base and batch, so worker processes train in any order. A sketch also needs the
residual of its group's previous update, so the sketches of one group follow each other.
"""

import atexit
import contextlib
import dataclasses
import functools
import math
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import BrokenExecutor, Future, ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing.synchronize import Event
from typing import Any, Protocol, TypeAlias

import threadpoolctl

from loom_mesh.learning.interface import Checkpoint, Learner, Residual, Task, Update

TRAINERS_PER_SKETCHER = 8

Change: TypeAlias = Any
# The last argument is the group's previous update, or None after a reset.
SubmitUpdate: TypeAlias = Callable[[Checkpoint, Task, Future[Update] | None], Future[Update]]


class StagedLearner(Learner, Protocol):
    """Offers the two halves of `compute_update` separately."""

    def compute_change(self, base: Checkpoint, task: Task) -> Change: ...

    def sketch_change(self, base: Checkpoint, task: Task, change: Change, residual: Residual | None) -> Update: ...


LearnerFactory: TypeAlias = Callable[[], StagedLearner]

_worker_learner: StagedLearner
_worker_cancellation: Event


@contextlib.contextmanager
def open_update_pool(
    learner: StagedLearner, create_learner: LearnerFactory, worker_count: int
) -> Iterator[SubmitUpdate]:
    """With one worker, `learner` trains in this process. Otherwise `create_learner` must be picklable."""
    if worker_count == 1:
        yield functools.partial(_compute_update_now, learner)
        return
    context = multiprocessing.get_context("spawn")
    cancellation = context.Event()
    # Sketches have their own processes, so that none waits behind queued training.
    counts = worker_count, math.ceil(worker_count / TRAINERS_PER_SKETCHER)
    trainers, sketchers = (
        ProcessPoolExecutor(count, context, _initialize_worker, (create_learner, cancellation)) for count in counts
    )
    threads = ThreadPoolExecutor(worker_count)

    def wait_for_sketch(
        base: Checkpoint, task: Task, change: Future[Change], previous: Future[Update] | None
    ) -> Update:
        residual = previous.result().residual if previous else None
        return sketchers.submit(_sketch_change, base, task, change.result(), residual).result()

    def submit_update(base: Checkpoint, task: Task, previous: Future[Update] | None) -> Future[Update]:
        task = dataclasses.replace(task, is_cancelled=_is_worker_cancelled)
        return threads.submit(wait_for_sketch, base, task, trainers.submit(_compute_change, base, task), previous)

    try:
        for executor, count in zip((trainers, sketchers), counts, strict=True):
            _start_workers(executor, count)
        yield submit_update
    except BrokenExecutor:
        raise OSError(f"a worker process died, probably for lack of memory; use fewer than {worker_count=}") from None
    finally:
        cancellation.set()
        for pool in (trainers, threads, sketchers):
            pool.shutdown(cancel_futures=True)


def _start_workers(executor: ProcessPoolExecutor, worker_count: int) -> None:
    """Started on demand, the sketchers would load their learners only after the first task."""
    with contextlib.ExitStack() as cleanup:
        if hasattr(signal, "pthread_sigmask"):  # Workers inherit the mask, so Ctrl-C does not interrupt their imports.
            mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
            cleanup.callback(signal.pthread_sigmask, signal.SIG_SETMASK, mask)
        for _ in range(worker_count):
            executor.submit(_is_worker_cancelled)


def _compute_update_now(
    learner: Learner, base: Checkpoint, task: Task, previous: Future[Update] | None
) -> Future[Update]:
    future: Future[Update] = Future()
    future.set_result(learner.compute_update(base, task, previous.result().residual if previous else None))
    return future


def _initialize_worker(create_learner: LearnerFactory, cancellation: Event) -> None:
    global _worker_learner, _worker_cancellation
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    _worker_learner, _worker_cancellation = create_learner(), cancellation
    threadpoolctl.threadpool_limits(1)
    atexit.register(os._exit, 0)  # The parent would wait for the interpreter to free the compiled kernels.


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)


def _is_worker_cancelled() -> bool:
    return _worker_cancellation.is_set()


def _compute_change(base: Checkpoint, task: Task) -> Change:
    return _worker_learner.compute_change(base, task)


def _sketch_change(base: Checkpoint, task: Task, change: Change, residual: Residual | None) -> Update:
    return _worker_learner.sketch_change(base, task, change, residual)
