"""Runs this node's tasks in order, and keeps or recomputes its group's private state.

A task may start on a proposed block, so that training overlaps consensus. Its result is used only once a block with the
same task id is final. A late task is a replay: it keeps the private state and can earn credit. A sketch is signed
only while its epoch is open. The signature has an effect only if the mesh has not finalized that epoch either, and then
the base was at most two epochs behind during the whole task. See journal/private-state.md.
"""

import math
import statistics
import threading
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from loom_mesh.api.status import MAX_IDLE_EPOCH_COUNT
from loom_mesh.audit.replay import TipCursor
from loom_mesh.chain.checkpoints import Tip, create_task
from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.eras import find_scheduled_start
from loom_mesh.errors import ChainError
from loom_mesh.exchange.service import MAX_TASK_GROWTH
from loom_mesh.learning.data.config import DataError, DataUnavailableError
from loom_mesh.learning.interface import Learner, Residual, TaskCancelledError, Update
from loom_mesh.learning.window import OFFSET_WINDOW_EPOCHS, RESIDUAL_WINDOW_EPOCHS, find_change_start, find_sketch_start
from loom_mesh.membership.claims import TaskResult
from loom_mesh.node.result_record import ResultRecord
from loom_mesh.overlay.effects import Effect, JobQueue, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.timers import Timers
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.recency.recency import MAX_BASE_LAG_EPOCHS

MAX_UNCONDITIONAL_BACKLOG = 4  # So few replays run even without spare time, since one slow epoch makes up for them.
MAX_CREDITED_BACKLOG = 24  # Of a node that kept up before a load spike. Its late results still earn credit.
DURATION_SAMPLE_COUNT = 5
TICKS_PER_EPOCH = 3
MIN_SUSPENSION_SECONDS = 60  # A busy event loop can delay a timer by less, while the task keeps running.


@dataclass(frozen=True)
class TaskFinished(Effect):
    """`update.change_hash` is the group's. So are the slices if `is_signable`."""

    epoch: int
    group: int
    update: Update
    is_signable: bool
    seconds: float


@dataclass(frozen=True)
class TaskMeasured(Effect):
    seconds: float  # The usual duration of a task, or the elapsed time of the first one.


class _Step(NamedTuple):
    first_epoch: int  # The task of this epoch started without a residual, and none has been skipped since.
    epoch: int
    group: int
    is_sketch_exact: bool


@dataclass
class _Computation:
    """A task that has been submitted. `update` is None while it runs."""

    step: _Step
    tentative_task_id: bytes | None  # None once the base is finalized.
    is_late: bool
    start_time: float
    cancellation: threading.Event = field(default_factory=threading.Event)
    update: Update | None = None
    tick_time: float = math.inf
    is_storing: bool = False

    def is_final(self) -> bool:
        """Whether the result will replace the previous residual. A replaced base cancels before it is finalized."""
        return self.tentative_task_id is None and not self.cancellation.is_set()


class Trainer:
    def __init__(
        self,
        outbox: Outbox,
        local: LocalState,
        learner: Learner,
        archive: Archive,
        is_base_current: Callable[[int], bool],
    ) -> None:
        self._outbox, self._local, self._learner, self._is_base_current = outbox, local, learner, is_base_current
        self._timers = Timers(outbox)
        self._tips: dict[int, Tip] = {}  # The bases of the open epochs, the proposed one included.
        self._archive, self._old_tips = archive, TipCursor(archive, learner)
        self._result_record = ResultRecord(archive)
        self._first_replayable_epoch = 0  # A node that joined from a snapshot lacks the earlier bases.
        self._finalized_epoch = local.state.epoch
        self._finished: _Step | None = None
        self._residual: Residual | None = None
        self._current: _Computation | None = None
        self._durations: deque[float] = deque(maxlen=DURATION_SAMPLE_COUNT)
        self._task_size = 0  # Of the latest task.
        self._running_epoch = local.state.epoch  # The latest finalized epoch at which a task was running.
        self._keeping_up_epoch = -math.inf  # The latest finalized epoch at which this node kept up with the mesh.
        self.recent_task_seconds = 0.0  # For the status: at most the latest duration, and 0 once that is stale.
        self._is_prefetching = self._is_retry_pending = self._is_stopped = False
        self.data_error: str | None = None  # Why the latest task could not read its batch.

    @property
    def task_seconds(self) -> float:
        return statistics.median_low(self._durations or [0.0])

    @property
    def idle_epoch_count(self) -> int:
        return self._finalized_epoch - self._running_epoch

    @property
    def is_replaying(self) -> bool:
        return (current := self._current) is not None and (
            current.is_late or current.step.epoch <= self._local.state.epoch
        )

    def stop(self, keeps_finalized_task: bool = False) -> None:
        """With `keeps_finalized_task`, a running task of a finalized epoch continues, since it earns credit."""
        self._is_stopped = True
        if self._current and not (keeps_finalized_task and self._current.step.epoch <= self._finalized_epoch):
            self._current.cancellation.set()

    def is_training(self, epoch: int) -> bool:
        return (
            current := self._current
        ) is not None and self._local.state.epoch < current.step.epoch <= epoch - current.is_late

    def update_local_state(self, local: LocalState) -> None:
        self._local = local

    def add_tip(self, local: LocalState, tip: Tip) -> None:
        self._local, epoch = local, tip.state.epoch
        self._tips.pop(self._finalized_epoch + 1, None)  # It was only proposed, and a snapshot may skip its epoch.
        self._finalized_epoch = epoch
        self._tips = {key: kept for key, kept in self._tips.items() if 0 < epoch - key < local.config.pipeline_depth}
        self._set_latest_tip(tip)
        if self.data_error and not self._list_open_assignments():  # No task waits for data, so none would clear it.
            self.data_error = None
        if current := self._current:
            current.tentative_task_id, self._running_epoch = None, epoch
            if self.is_replaying and self._has_reset_after(current.step.epoch):
                current.cancellation.set()
        elif self.idle_epoch_count > MAX_IDLE_EPOCH_COUNT:
            self.recent_task_seconds = 0.0
        if not self._is_prefetching:
            self._is_prefetching = True
            settings = tip.state.assignments[0].settings
            self._outbox.submit_job(
                JobQueue.DATA, lambda: self._learner.prefetch_batches(tip.checkpoint, settings), self._handle_prefetch
            )

    def add_tentative_tip(self, tip: Tip) -> None:
        """`tip` follows the finalized tip, and this node has verified its delta."""
        self._set_latest_tip(tip)
        self.start_next_task()

    def start_next_task(self) -> None:
        self._collect_result()
        if self._is_stopped or self._current or self._is_retry_pending:
            return
        if (step := self._select_step()) is None:
            return
        tip_epoch, base_epoch = self._local.state.epoch, max(0, step.epoch - self._local.config.pipeline_depth)
        # The mesh may be finalizing the tip's successor at this moment, and no evidence can exclude that.
        is_late = step.epoch <= tip_epoch or base_epoch + MAX_BASE_LAG_EPOCHS <= tip_epoch
        # The replay of a finalized epoch only restores the residual, so it continues when the evidence expires.
        if not self._is_base_current(tip_epoch if is_late else base_epoch) and step.epoch > tip_epoch:
            return
        if not is_late:
            self._outbox.record_event("task_started", epoch=step.epoch, base_epoch=base_epoch, group=step.group)
        if step.epoch == step.first_epoch:
            self._residual = None
        self._tips = {epoch: kept for epoch, kept in self._tips.items() if epoch >= min(base_epoch, tip_epoch)}
        tip, residual = self._tips.get(base_epoch), self._residual
        task_id = tip.state.get_assignment(step.epoch).task_id if tip and base_epoch > tip_epoch else None
        if tip:
            task_size = tip.state.get_assignment(step.epoch).settings.get_task_size(step.group)
            if task_size > MAX_TASK_GROWTH * self._task_size > 0:
                self._durations.clear()
            self._task_size = task_size
        computation = self._current = _Computation(step, task_id, is_late, self._outbox.time())
        self._running_epoch = self._finalized_epoch

        def run_job() -> Update | Exception:
            try:
                base = tip or self._old_tips.read_tip(base_epoch)
                self._old_tips.tip = None if task_id else base  # If the next task is late, its base costs one delta.
                task = create_task(base.state, step.epoch, step.group, computation.cancellation.is_set)
                task = replace(task, can_release_residual=computation.is_final)
                return self._learner.compute_update(base.checkpoint, task, residual)
            except (TaskCancelledError, ChainError, DataError, DataUnavailableError) as error:
                return error.with_traceback(None)

        def submit_job(error: Exception | None) -> None:
            if error:
                self._handle_result(computation, error)
                return
            computation.start_time = self._outbox.time()
            self._outbox.submit_job(JobQueue.TRAINING, run_job, lambda result: self._handle_result(computation, result))
            self._schedule_tick(computation)

        if tip or ((previous := self._old_tips.tip) and 0 <= base_epoch - previous.state.epoch <= 1):
            submit_job(None)
        else:  # The time for many deltas is no part of the task's duration.
            self._outbox.submit_job(JobQueue.TRAINING, lambda: self._load_base(base_epoch, computation), submit_job)

    def _load_base(self, base_epoch: int, computation: _Computation) -> Exception | None:
        """Move `_old_tips` to `base_epoch`, unless that takes more deltas than a retained snapshot would need."""
        archive = self._archive
        snapshot_epochs = archive.layout.snapshot_phase_count * archive.layout.state_interval_epochs
        try:
            tip = archive.read_nearest_snapshot(self._learner, base_epoch)
            if base_epoch - tip.state.epoch > self._local.config.era_epochs + snapshot_epochs:
                return ChainError(base_epoch, f"the nearest snapshot is that of epoch {tip.state.epoch}")
            while tip.state.epoch < base_epoch and not computation.cancellation.is_set():
                tip = archive.advance_tip(self._learner, tip)
        except ChainError as error:
            return error.with_traceback(None)
        self._old_tips.tip = tip
        return TaskCancelledError() if computation.cancellation.is_set() else None

    def _handle_prefetch(self, _: None) -> None:
        self._is_prefetching = False

    def _set_latest_tip(self, tip: Tip) -> None:
        self._tips[tip.state.epoch] = tip
        if self._current and self._current.tentative_task_id not in (None, tip.state.assignments[-1].task_id):
            self._current.cancellation.set()

    def _handle_result(self, computation: _Computation, result: Update | Exception) -> None:
        self._timers.cancel("tick")
        if isinstance(result, Update):
            computation.update, self.data_error = result, None
            self._durations.append(self._measure_running_seconds(computation))
            self.recent_task_seconds = min(self.task_seconds, self._durations[-1])
            if not computation.is_late and self.task_seconds <= self._local.timing.epoch_seconds:
                self._keeping_up_epoch = self._finalized_epoch
            self._outbox.emit(TaskMeasured(self.task_seconds))
        else:
            self._current = None
        if isinstance(result, ChainError):
            self._first_replayable_epoch = computation.step.epoch + 1
        elif isinstance(result, DataError | DataUnavailableError):
            self.data_error, self._is_retry_pending = str(result), True
            self._outbox.record_event("data_error", reason=self.data_error)
            self._timers.schedule("retry", result.retry_after_seconds, self._retry_task)
        self.start_next_task()

    def _retry_task(self) -> None:
        self._is_retry_pending = False
        self.start_next_task()

    def _measure_running_seconds(self, computation: _Computation) -> float:
        """A tick that is long overdue shows that the process was suspended, and that time is no work."""
        now = self._outbox.time()
        if now - computation.tick_time > MIN_SUSPENSION_SECONDS:
            computation.start_time += now - computation.tick_time
        return now - computation.start_time

    def _schedule_tick(self, computation: _Computation) -> None:
        delay_seconds = self._local.timing.epoch_seconds / TICKS_PER_EPOCH
        computation.tick_time = self._outbox.time() + delay_seconds

        def handle_tick() -> None:
            running_seconds = self._measure_running_seconds(computation)
            if not self._durations:  # Faster groups start this node's deadlines, which must allow for its first task.
                self._outbox.emit(TaskMeasured(running_seconds))
            self._schedule_tick(computation)

        self._timers.schedule("tick", delay_seconds, handle_tick)

    def _collect_result(self) -> None:
        current = self._current
        if current is None or (update := current.update) is None or current.is_storing:
            return
        if current.cancellation.is_set():
            self._current = None
        elif current.tentative_task_id is None:
            current.is_storing, result = True, TaskResult(current.step.group, update.change_hash)
            self._outbox.submit_job(
                JobQueue.TRAINING,
                lambda: self._result_record.write_result(current.step.epoch, result),
                lambda _: self._finish_task(current.step, update),
            )

    def _finish_task(self, step: _Step, update: Update) -> None:
        seconds, is_in_time = self._durations[-1], step.epoch > self._local.state.epoch
        self._current, self._finished, self._residual = None, step, update.residual
        self._outbox.record_event(
            "task_finished", epoch=step.epoch, group=step.group, seconds=seconds, in_time=is_in_time
        )
        self._outbox.emit(TaskFinished(step.epoch, step.group, update, is_in_time and step.is_sketch_exact, seconds))
        self.start_next_task()

    def _list_open_assignments(self) -> list[tuple[Assignment, int]]:
        """Return the assignments in which this node has a task, each with its group."""
        state = self._local.state
        tentative = self._tips.get(state.epoch + 1)
        return [
            (assignment, group)
            for assignment in (*state.assignments, *(tentative.state.assignments[-1:] if tentative else ()))
            if assignment.has_task and (group := assignment.find_group(self._local.node_id)) is not None
        ]

    def _has_reset_after(self, epoch: int) -> bool:
        return any(
            assignment.residual_start_epochs[group] > epoch for assignment, group in self._list_open_assignments()
        )

    def _select_step(self) -> _Step | None:
        """Return the next task towards the first open epoch that this node can reach.

        Continuing is preferred to a replay of the sketch's window, and that to a replay which only earns credit.
        """
        finished = self._finished
        for assignment, group in self._list_open_assignments():
            if finished and assignment.epoch <= finished.epoch:
                continue
            reset_epoch = assignment.residual_start_epochs[group]
            sketch_start = find_sketch_start(assignment.epoch, reset_epoch)
            change_start = find_change_start(assignment.epoch, reset_epoch)
            options = [(change_start, change_start)]
            if self._local.node_id in assignment.era.get_attesters(group):
                options.insert(0, (sketch_start, sketch_start))
            has_residual = self._residual and not self._residual.is_released
            if finished and has_residual and finished.group == group and finished.epoch >= sketch_start:
                options.insert(0, (finished.first_epoch, finished.epoch + 1))
            for first_epoch, epoch in options:
                if self._can_catch_up(epoch, assignment, is_continued=first_epoch < epoch):
                    return _Step(first_epoch, epoch, group, first_epoch <= find_sketch_start(epoch, reset_epoch))
        return None

    def _can_catch_up(self, epoch: int, target: Assignment, is_continued: bool) -> bool:
        """Return whether replays from `epoch` reach the mesh before waiting would restore the private state anyway.

        A node that has kept up lately continues in any case, since only a further task shows that its load has ended.
        """
        backlog_count, local = target.epoch - epoch, self._local
        if backlog_count and (epoch < self._first_replayable_epoch or self._has_reset_after(epoch)):
            return False
        has_kept_up = self._finalized_epoch - self._keeping_up_epoch <= OFFSET_WINDOW_EPOCHS
        if is_continued and has_kept_up and backlog_count <= MAX_CREDITED_BACKLOG:
            return True
        era_end_epoch = find_scheduled_start(local.config, target.epoch + 1)
        remaining_count = min(RESIDUAL_WINDOW_EPOCHS, era_end_epoch - target.epoch)
        spare_seconds = remaining_count * (local.timing.epoch_seconds - self.task_seconds)
        return backlog_count <= MAX_UNCONDITIONAL_BACKLOG or backlog_count * self.task_seconds < spare_seconds
