"""Spreads the learner's work on independent matrices and slices over threads."""

import collections
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeAlias

MapJobs: TypeAlias = Callable[..., Iterable[Any]]  # Like `Executor.map`, it starts every job at once.

MAX_PENDING_CALL_COUNT = 12  # Each keeps a gradient alive.


def create_job_mapper(thread_count: int) -> MapJobs:
    return ThreadPoolExecutor(thread_count).map if thread_count > 1 else lambda *arguments: list(map(*arguments))


class PendingJobs:
    """Jobs that run while the backward pass continues."""

    def __init__(self, map_jobs: MapJobs) -> None:
        self._map_jobs = map_jobs
        self._results: collections.deque[Iterable[Any]] = collections.deque()

    def start_jobs(self, function: Callable[..., None], *arguments: Iterable[Any]) -> None:
        self._results.append(self._map_jobs(function, *arguments))
        self.wait_for_jobs(MAX_PENDING_CALL_COUNT)

    def wait_for_jobs(self, remaining_count: int = 0) -> None:
        while len(self._results) > remaining_count:
            list(self._results.popleft())
