"""The `JobRunner` of a real node: one thread per queue, started on first use."""

import asyncio
import contextlib
import os
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue

from loom_mesh.exact.float_mode import call_in_checked_mode, check_float_mode
from loom_mesh.node.environment import JobQueue, Result

_THROTTLED_QUEUES = (JobQueue.TRAINING, JobQueue.AUDIT, JobQueue.LATE_AUDIT)
# A thread that is starved while it holds the GIL stalls the event loop, so this is not 19 (journal/node-runtime.md).
_AUDIT_NICENESS = 7


class ThreadJobRunner:
    """An exception in a job is raised on the event loop. The threads are daemons, so no job can delay an exit."""

    def __init__(self, loop: asyncio.AbstractEventLoop, cpu_share: float = 1.0) -> None:
        self._loop = loop
        self._cpu_share = cpu_share
        self._queues: dict[JobQueue, SimpleQueue[Callable[[], None]]] = {}
        self._threads: list[threading.Thread] = []
        self._closed = threading.Event()

    def submit_job(self, queue: JobQueue, job: Callable[[], Result], on_done: Callable[[Result], None]) -> None:
        if queue not in self._queues:
            self._queues[queue] = SimpleQueue()
            self._threads.append(threading.Thread(target=self._run_queue, args=[queue], name=queue.value, daemon=True))
            self._threads[-1].start()
        self._queues[queue].put(partial(self._run_job, queue, job, on_done))

    def close(self, timeout_seconds: float) -> None:
        """Drop the queued jobs and all undelivered results, and wait up to `timeout_seconds` for the running jobs."""
        self._closed.set()
        for jobs in self._queues.values():
            jobs.put(lambda: None)
        deadline = time.monotonic() + timeout_seconds
        for thread in self._threads:
            thread.join(max(0.0, deadline - time.monotonic()))

    def _run_queue(self, queue: JobQueue) -> None:
        if sys.platform == "linux" and queue is JobQueue.AUDIT:  # Elsewhere niceness applies to the whole process.
            with contextlib.suppress(OSError):
                os.nice(_AUDIT_NICENESS)
        while not self._closed.is_set():
            self._queues[queue].get()()  # No variable keeps the job's checkpoint alive in an idle thread.

    def _run_job(self, queue: JobQueue, job: Callable[[], Result], on_done: Callable[[Result], None]) -> None:
        """The pause of a throttled job precedes its result, so that the measured duration of a task includes it."""
        start_times = time.monotonic(), time.process_time()
        try:
            callback = partial(on_done, call_in_checked_mode(job))
        except BaseException as error:
            callback = partial(_raise_error, error)
        if queue in _THROTTLED_QUEUES:
            # A stopped process uses no processor time, so a suspension is not paid for as work.
            work_seconds = min(time.monotonic() - start_times[0], time.process_time() - start_times[1])
            self._closed.wait(work_seconds * (1 / self._cpu_share - 1))
        with contextlib.suppress(RuntimeError):  # The event loop is closed.
            self._loop.call_soon_threadsafe(self._deliver_result, callback)

    def _deliver_result(self, callback: Callable[[], None]) -> None:
        if not self._closed.is_set():
            check_float_mode()
            callback()


def _raise_error(error: BaseException) -> None:
    raise error
