"""Makes one node's processor slower, or stalls its audits, by wrapping its job runner or its learner."""

import time
from collections.abc import Callable
from typing import TypeVar

from loom_mesh.learning.interface import Checkpoint, Learner, Residual, Task, TaskCancelledError, Update
from loom_mesh.node.environment import JobQueue, JobRunner
from loom_mesh.testbed.proxy import create_proxy

POLL_INTERVAL_SECONDS = 0.5

Result = TypeVar("Result")


class SlowJobRunner:
    """Unlike a task on a slow processor, a job that waits here cannot be cancelled, so this errs on the slow side."""

    def __init__(self, jobs: JobRunner, get_slowdown: Callable[[], float], is_stalled: Callable[[], bool]) -> None:
        self._jobs, self._get_slowdown, self._is_stalled = jobs, get_slowdown, is_stalled

    def submit_job(self, queue: JobQueue, job: Callable[[], Result], on_done: Callable[[Result], None]) -> None:
        def run_slowly() -> Result:
            while queue.is_audit and self._is_stalled():
                time.sleep(POLL_INTERVAL_SECONDS)
            # CPU time, because time that the job spends waiting for a shared core is no property of this node.
            start_time = time.thread_time()
            result = job()
            time.sleep((self._get_slowdown() - 1) * (time.thread_time() - start_time))
            return result

        self._jobs.submit_job(queue, run_slowly, on_done)


def create_slow_learner(learner: Learner, get_sequence_seconds: Callable[[], float]) -> Learner:
    """Return a learner whose tasks and replays take at least `get_sequence_seconds()` per sequence."""

    def compute_update(base: Checkpoint, task: Task, residual: Residual | None) -> Update:
        end_time = time.monotonic() + task.settings.get_task_size(task.group) * get_sequence_seconds()
        update = learner.compute_update(base, task, residual)
        while (remaining_seconds := end_time - time.monotonic()) > 0:
            if task.is_cancelled():
                raise TaskCancelledError
            time.sleep(min(remaining_seconds, POLL_INTERVAL_SECONDS))
        return update

    return create_proxy(learner, compute_update=compute_update)
