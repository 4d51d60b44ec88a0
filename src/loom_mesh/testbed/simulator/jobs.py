"""A `JobRunner` in virtual time. A job executes when it starts, and its result arrives after the modelled duration."""

from collections import deque
from collections.abc import Callable
from typing import Any, Protocol

from loom_mesh.network.interface import Clock
from loom_mesh.node.environment import JobQueue, Result
from loom_mesh.testbed.simulator.shared_learner import JobCost, SharedLearner

MIN_JOB_SECONDS = 0.001
CANCELLATION_POLL_SECONDS = 1.0


class JobConditions(Protocol):
    job_duration_factor: float
    has_stalled_audits: bool
    is_mirror_down: bool


class VirtualJobRunner:
    def __init__(self, clock: Clock, learner: SharedLearner, host: JobConditions) -> None:
        self._clock, self._learner, self._host = clock, learner, host
        self._queues: dict[JobQueue, deque[tuple[Callable[[], Any], Callable[[Any], None]]]] = {}

    def submit_job(self, queue: JobQueue, job: Callable[[], Result], on_done: Callable[[Result], None]) -> None:
        jobs = self._queues.setdefault(queue, deque())
        jobs.append((job, on_done))
        if len(jobs) == 1:
            self._clock.call_later(0, lambda: self._start_job(queue))

    def count_jobs(self, queue: JobQueue) -> int:
        return len(self._queues.get(queue, ()))

    def _start_job(self, queue: JobQueue) -> None:
        if queue.is_audit and self._host.has_stalled_audits:
            self._clock.call_later(CANCELLATION_POLL_SECONDS, lambda: self._start_job(queue))
            return
        self._learner.cost = cost = JobCost(is_mirror_down=self._host.is_mirror_down)
        result = self._queues[queue][0][0]()
        self._learner.cost = JobCost()
        self._continue_job(queue, result, cost, MIN_JOB_SECONDS + cost.seconds * self._host.job_duration_factor)

    def _continue_job(self, queue: JobQueue, result: object, cost: JobCost, remaining_seconds: float) -> None:
        if remaining_seconds <= 0:
            _, on_done = self._queues[queue].popleft()
            if self._queues[queue]:
                self._clock.call_later(0, lambda: self._start_job(queue))
            on_done(result)
        elif cost.task and cost.task.is_cancelled():
            self._start_job(queue)  # This time the learner raises TaskCancelledError inside the job.
        else:
            delay = min(remaining_seconds, CANCELLATION_POLL_SECONDS)
            self._clock.call_later(delay, lambda: self._continue_job(queue, result, cost, remaining_seconds - delay))
