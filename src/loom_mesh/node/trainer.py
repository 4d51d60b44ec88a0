"""Runs this node's tasks in order, and recomputes its group's residual after it has missed some.

A task may start on a predicted or proposed checkpoint, so that training overlaps consensus. Its result is neither used
nor signed until that checkpoint is final, and it is discarded if the finalized block assigns another task.
"""

import math
import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from loom_mesh.audit.replay import TipCursor
from loom_mesh.chain.checkpoints import Tip, create_task
from loom_mesh.chain.transition import ChainError
from loom_mesh.gossip.context import NodeContext
from loom_mesh.learning.interface import Residual, TaskCancelledError, Update
from loom_mesh.node.environment import Environment, JobQueue
from loom_mesh.storage.archive import Archive

ELAPSED_TIME_REPORT_INTERVAL = 0.15  # Share of the epoch latency.
MIN_SUSPENSION_SECONDS = 60  # A busy event loop can delay a timer by less, while the task keeps running.


class _Step(NamedTuple):
    residual_start_epoch: int
    epoch: int
    group: int


@dataclass
class _Computation:
    """A task that has been submitted. `update` is None while it runs."""

    step: _Step
    tentative_base: Tip | None  # None once the base is finalized.
    is_replay: bool
    start_time: float
    cancellation: threading.Event = field(default_factory=threading.Event)
    update: Update | None = None


class Trainer:
    def __init__(
        self,
        context: NodeContext,
        environment: Environment,
        archive: Archive,
        is_base_current: Callable[[int], bool],
        on_update: Callable[[int, int, Update], None],
        on_result: Callable[[int, int, bytes], None],
    ) -> None:
        """`on_update` receives the epoch, group and update of each task that was started before its finalization."""
        self._context, self._environment = context, environment
        self._is_base_current, self._on_update = is_base_current, on_update
        self._on_result = on_result
        self._tips: dict[int, Tip] = {}
        self._old_tips = TipCursor(archive, environment.learner)
        self._finished_epoch = 0
        self._residual: Residual | None = None
        self._current: _Computation | None = None
        self._tentative_tip: Tip | None = None
        self._task_seconds = 0.0
        self._is_stopped = False

    def stop(self) -> None:
        self._is_stopped = True
        if self._current:
            self._current.cancellation.set()

    def is_training(self, epoch: int) -> bool:
        return self._current is not None and self._context.state.epoch < self._current.step.epoch <= epoch

    def estimate_remaining_seconds(self, epoch: int) -> float:
        if self._current is None or not self.is_training(epoch):
            return math.inf
        end_time = self._current.start_time + (epoch - self._current.step.epoch + 1) * self._task_seconds
        return end_time - self._context.clock.time()

    def add_tip(self, tip: Tip) -> None:
        first_epoch = tip.state.epoch + 1 - self._context.config.pipeline_depth
        self._tips = {epoch: kept for epoch, kept in self._tips.items() if epoch >= first_epoch}
        self._tips[tip.state.epoch] = tip
        self._tentative_tip = None
        self._cancel_conflicting_task(tip)
        if current := self._current:
            current.tentative_base = None
            if current.step.residual_start_epoch < tip.state.assignments[0].era.start_epoch:
                current.cancellation.set()

    def add_tentative_tip(self, tip: Tip) -> None:
        """`tip` follows the finalized tip, and this node has verified its delta."""
        self._tentative_tip = tip
        self._cancel_conflicting_task(tip)
        self.start_next_task()

    def start_next_task(self) -> None:
        context = self._context
        self._collect_result()
        if self._is_stopped or self._current or (step := self._select_step()) is None:
            return
        base_epoch = max(0, step.epoch - context.config.pipeline_depth)
        is_replay = step.epoch <= context.state.epoch
        if not self._is_base_current(context.state.epoch if is_replay else base_epoch):
            return
        if not is_replay:
            context.record_event("task_started", epoch=step.epoch, base_epoch=base_epoch, group=step.group)
        tip = self._tentative_tip if base_epoch > context.state.epoch else self._tips.get(base_epoch)
        residual = self._residual if step.epoch > step.residual_start_epoch else None
        computation = self._current = _Computation(
            step, tip if tip is self._tentative_tip else None, is_replay, context.clock.time()
        )
        if tip:
            self._old_tips.release_tip()

        def run_job() -> Update | None:
            try:
                base = tip or self._old_tips.read_tip(base_epoch)
                task = create_task(base.state, step.epoch, step.group, computation.cancellation.is_set)
                return self._environment.learner.compute_update(base.checkpoint, task, residual)
            except (TaskCancelledError, ChainError):
                self._old_tips.release_tip()
                return None

        def handle_result(update: Update | None) -> None:
            computation.update = update
            if update:
                self._task_seconds = context.clock.time() - computation.start_time
            else:
                self._current = None
            if update or computation.cancellation.is_set():
                self.start_next_task()

        self._environment.jobs.submit_job(JobQueue.TRAINING, run_job, handle_result)
        self._schedule_elapsed_time_report(computation)

    def _schedule_elapsed_time_report(self, computation: _Computation) -> None:
        """Faster groups start this node's deadlines, which must allow for a first task that is still running."""
        clock, timing = self._context.clock, self._context.timing
        latency = timing.latency_seconds
        due_time = clock.time() + ELAPSED_TIME_REPORT_INTERVAL * latency

        def report_elapsed_time() -> None:
            if self._current is not computation or computation.update:
                return
            if (delay := clock.time() - due_time) > max(latency / 2, MIN_SUSPENSION_SECONDS):
                computation.start_time += delay  # The process was suspended. Deadlines must not grow by that time.
            if not self._task_seconds:
                timing.record_training(clock.time() - computation.start_time)
            self._schedule_elapsed_time_report(computation)

        clock.call_later(ELAPSED_TIME_REPORT_INTERVAL * latency, report_elapsed_time)

    def _cancel_conflicting_task(self, tip: Tip) -> None:
        """Blocks with the same parent and delta share one checkpoint object."""
        if (current := self._current) and current.tentative_base:
            base = current.tentative_base
            seeds = {other.state.assignments[-1].derive_batch_seed(current.step.group) for other in (base, tip)}
            if tip.checkpoint is not base.checkpoint or len(seeds) > 1:
                current.cancellation.set()

    def _collect_result(self) -> None:
        current = self._current
        if current is None or current.update is None:
            return
        if current.cancellation.is_set():
            self._current = None
        elif current.tentative_base is None:
            self._current, self._finished_epoch, self._residual = None, current.step.epoch, current.update.residual
            self._report_update(current.step, current.update, current.is_replay)

    def _report_update(self, step: _Step, update: Update, is_replay: bool) -> None:
        context, seconds = self._context, self._task_seconds
        context.timing.record_training(seconds, context.state.degraded_epoch_count > 1)
        self._on_result(step.epoch, step.group, update.change_hash)
        if is_replay:
            context.record_event("residual_replayed", epoch=step.epoch)
            return
        in_time = step.epoch > context.state.epoch
        context.record_event("task_finished", epoch=step.epoch, group=step.group, seconds=seconds, in_time=in_time)
        self._on_update(step.epoch, step.group, update)

    def _select_step(self) -> _Step | None:
        """Return the next task towards the first open epoch that this node can still contribute to."""
        context, config = self._context, self._context.config
        spare_seconds = context.timing.epoch_seconds - self._task_seconds
        assignments = context.state.assignments + (
            self._tentative_tip.state.assignments[-1:] if self._tentative_tip else ()
        )
        last_era = assignments[-1].era
        for assignment in assignments:
            era, group = assignment.era, assignment.find_group(context.node_id)
            if group is None or assignment.epoch <= self._finished_epoch or not assignment.has_task:
                continue
            epoch = max(assignment.residual_start_epochs[group], self._finished_epoch + 1)
            is_last_era = era.start_epoch == last_era.start_epoch
            end_epoch = era.start_epoch + config.era_epochs if is_last_era else last_era.start_epoch
            backlog_seconds = (assignment.epoch - epoch) * self._task_seconds
            remaining_count = max(0, end_epoch - config.pipeline_depth - assignment.epoch)
            # After an incomplete block the era may be about to end, which resets the residual anyway.
            is_worthwhile = backlog_seconds < remaining_count * spare_seconds and not context.state.degraded_epoch_count
            if epoch == assignment.epoch or is_worthwhile:
                return _Step(assignment.residual_start_epochs[group], epoch, group)
        return None
