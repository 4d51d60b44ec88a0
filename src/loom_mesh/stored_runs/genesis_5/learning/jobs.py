"""Spreads the learner's work on independent matrices and slices over threads."""

import collections
import contextlib
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeAlias

from loom_mesh.exact.interface import Backend
from loom_mesh.exact.streams import record_event, use_side_stream

MapJobs: TypeAlias = Callable[..., Iterable[Any]]  # Like `Executor.map`, it starts every job at once.

MAX_PENDING_CALL_COUNT = 12  # Each keeps a gradient alive.


def create_job_mapper(thread_count: int) -> MapJobs:
    return ThreadPoolExecutor(thread_count).map if thread_count > 1 else lambda *arguments: list(map(*arguments))


def map_device_jobs(
    backend: Backend, map_jobs: MapJobs, function: Callable[..., Any], *arguments: Iterable[Any]
) -> Iterable[Any]:
    """Like `map_jobs`. On a GPU, the jobs run on the side stream, after the caller's queued kernels."""
    if backend.name != "cuda":
        return map_jobs(function, *arguments)
    wait_for_caller = record_event(backend)

    def run_job(*job_arguments: Any) -> Any:
        wait_for_caller()
        with use_side_stream(backend):
            return function(*job_arguments)

    return map_jobs(run_job, *arguments)


class FairLock:
    """A thread that releases this lock and acquires it again does not overtake a waiting one."""

    def __init__(self) -> None:
        self._queue_lock, self._lock = threading.Lock(), threading.Lock()

    @contextlib.contextmanager
    def hold_lock(self) -> Iterator[None]:
        with self._queue_lock:
            self._lock.acquire()
        try:
            yield
        finally:
            self._lock.release()


class PendingJobs:
    """Jobs that run while the backward pass continues."""

    def __init__(self, backend: Backend, map_jobs: MapJobs, max_call_count: int = MAX_PENDING_CALL_COUNT) -> None:
        self._backend, self._map_jobs, self._max_call_count = backend, map_jobs, max_call_count
        self._results: collections.deque[Iterable[Any]] = collections.deque()

    def start_jobs(self, function: Callable[..., None], *arguments: Iterable[Any]) -> None:
        self._results.append(map_device_jobs(self._backend, self._map_jobs, function, *arguments))
        self.wait_for_jobs(self._max_call_count)

    def wait_for_jobs(self, remaining_count: int = 0) -> None:
        while len(self._results) > remaining_count:
            list(self._results.popleft())
