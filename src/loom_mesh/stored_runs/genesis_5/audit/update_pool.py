"""Computes many updates at once.

An update needs the residual of its group's previous one, so worker processes train different groups.
"""

import atexit
import contextlib
import dataclasses
import functools
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import BrokenExecutor, Future, ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing.synchronize import Event
from typing import TypeAlias

import threadpoolctl

from loom_mesh.stored_runs.genesis_5.learning.interface import Checkpoint, Learner, Residual, Task, Update

# The last argument is the group's previous update, or None after a reset.
SubmitUpdate: TypeAlias = Callable[[Checkpoint, Task, Future[Update] | None], Future[Update]]
LearnerFactory: TypeAlias = Callable[[], Learner]

_get_worker_learner: LearnerFactory
_worker_cancellation: Event


@contextlib.contextmanager
def open_update_pool(learner: Learner, create_learner: LearnerFactory, worker_count: int) -> Iterator[SubmitUpdate]:
    """With one worker, `learner` trains in this process. Otherwise `create_learner` must be picklable."""
    if worker_count == 1:
        yield functools.partial(_compute_update_now, learner)
        return
    context = multiprocessing.get_context("spawn")
    cancellation = context.Event()
    trainers = ProcessPoolExecutor(worker_count, context, _initialize_worker, (create_learner, cancellation))
    threads = ThreadPoolExecutor(worker_count)

    def wait_for_update(base: Checkpoint, task: Task, previous: Future[Update] | None) -> Update:
        task = dataclasses.replace(task, is_cancelled=_is_worker_cancelled)
        return trainers.submit(_compute_update, base, task, previous.result().residual if previous else None).result()

    try:
        _start_workers(trainers, worker_count)
        yield lambda base, task, previous: threads.submit(wait_for_update, base, task, previous)
    except BrokenExecutor:
        raise OSError(f"a worker process died, probably for lack of memory; use fewer than {worker_count=}") from None
    finally:
        cancellation.set()
        for pool in (trainers, threads):
            pool.shutdown(cancel_futures=True)


def _start_workers(executor: ProcessPoolExecutor, worker_count: int) -> None:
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
    global _get_worker_learner, _worker_cancellation
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    _get_worker_learner, _worker_cancellation = functools.cache(create_learner), cancellation
    with contextlib.suppress(ValueError, OSError):  # The first task tries again. Only its error reaches the parent.
        _get_worker_learner()
    threadpoolctl.threadpool_limits(1)
    atexit.register(os._exit, 0)  # The parent would wait for the interpreter to free the compiled kernels.


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)


def _is_worker_cancelled() -> bool:
    return _worker_cancellation.is_set()


def _compute_update(base: Checkpoint, task: Task, residual: Residual | None) -> Update:
    return _get_worker_learner().compute_update(base, task, residual)
