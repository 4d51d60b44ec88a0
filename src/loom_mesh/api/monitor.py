"""Follows a node's finalized tip to tell whether the model learns: loss, throughput, merged share and alarms."""

import asyncio
import contextlib
import logging
import math
import time
from collections import deque
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from loom_mesh.api.history import History, NodeView
from loom_mesh.api.loss_baseline import BASELINE_KEY, LossBaseline, read_baseline
from loom_mesh.api.status import (
    STALL_EPOCH_COUNT,
    Alarm,
    NodeStatus,
    TrainingStatus,
    describe_activity,
    summarize_data_error,
)
from loom_mesh.api.views import LossesView, LossPoint
from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.epoch_records import MergedEpoch
from loom_mesh.chain.records import list_merged_groups
from loom_mesh.chain.state import RECENT_EPOCH_COUNT
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.config import DataError, DataUnavailableError
from loom_mesh.learning.interface import Learner
from loom_mesh.network.messages import LossReport

logger = logging.getLogger(__name__)

CURVE_KEY = "loss_curve"
SAMPLE_INTERVAL_SECONDS = 0.25
RATE_SAMPLE_COUNT = 32
MAX_EVALUATION_TIME_SHARE = 0.05  # Of the periodic evaluations; a slow machine evaluates less often.
MAX_CURVE_TIME_SHARE = 0.25  # Tasks wait during an evaluation, since both need the memory of the activations.
VALIDATION_TOKEN_COUNT = 128 * 128
MAX_VALIDATION_SEQUENCE_COUNT = 128
PROBE_TOKEN_COUNT = 512
PROBE_INTERVAL_EPOCHS = 4
MAX_LOSS_POINT_COUNT = 48
CURVE_IDLE_TIMEOUT_SECONDS = 30.0  # Old checkpoints are evaluated only while a client polls for the curve.
DIVERGENCE_RATIO = 1.2
MAX_REPORTED_LOSS = 1e6  # Stands for a loss that is not finite, which JSON cannot hold.
EMPTY_BLOCK_ALARM_COUNT = 6
UNIFORM_LOSS_TOLERANCE = 1e-6
SURVEY_INTERVAL_SECONDS = 0.5  # Or an epoch, if that is longer.


class _Sample(NamedTuple):
    time: float
    epoch: int
    token_count: int
    epoch_seconds: float


def select_loss_epochs(latest_epoch: int) -> range:
    """Return evenly spaced epochs. The stride only ever doubles, so a longer chain reuses the earlier points."""
    return range(0, latest_epoch + 1, 1 << (latest_epoch // MAX_LOSS_POINT_COUNT).bit_length())


def _thin_curve(losses: dict[int, float]) -> dict[int, float]:
    """Keep the latest point, and the first of each stride."""
    stride = select_loss_epochs(max(losses)).step
    first_epochs = {epoch // stride: epoch for epoch in sorted(losses, reverse=True)}
    return {epoch: losses[epoch] for epoch in (max(losses), *first_epochs.values())}


@contextlib.asynccontextmanager
async def limit_time_share(share: float) -> AsyncIterator[None]:
    """Sleep after the block, so that it takes `share` of the time. Time in which the process did not run is free."""
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    yield
    await asyncio.sleep(min(time.monotonic() - start_time, time.process_time() - start_cpu_time) * (1 / share - 1))


class Monitor:
    def __init__(
        self,
        node: NodeView,
        learner: Learner,
        survey_losses: Callable[[], list[LossReport] | None] = list,
        get_gap_end: Callable[[], int] = int,
    ) -> None:
        """`survey_losses` asks further peers for their baselines, and returns None until it has their reports.

        A node without peers passes `get_gap_end`, which returns the epoch after those that it has last missed.
        """
        self._get_gap_end = get_gap_end
        self.node, self.learner, self._survey_losses = node, learner, survey_losses
        self._config = node.archive.rules.genesis.config
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="evaluation")
        self._probe_executor = ThreadPoolExecutor(1, thread_name_prefix="probe")  # An evaluation can last many epochs.
        self._samples: deque[_Sample] = deque(maxlen=RATE_SAMPLE_COUNT)
        self._losses: dict[int, float] = {}
        self._curve = (
            node.archive.read_value(CURVE_KEY, dict[int, float]) or {}
        )  # With the losses of earlier processes.
        self._merged_counts: dict[int, int] = {}  # By recent epoch.
        self._uniform_loss = math.log(self._config.model.vocabulary_size)
        self._baseline = read_baseline(node.archive)
        self._missed_epochs = asyncio.Event()
        self._has_unevaluated_tip = False
        self._probe_epoch, self._lowest_probe_loss = 0, self._uniform_loss
        self._latest_probe: LossPoint | None = None
        self._probe_offset = 0.0  # The loss minus the probe's, at the latest epoch that has both.
        self._first_curve_epoch = 0  # A node that joined or resumed from a snapshot lacks earlier checkpoints.
        self._awaits_history = False  # When the curve was last polled.
        self._error: str | None = None
        self._curve_deadline = 0.0
        self._curve_task: asyncio.Task[None] | None = None

    @contextlib.asynccontextmanager
    async def follow_tip(
        self, loss_interval_epochs: int, has_new_tip: asyncio.Event | None = None
    ) -> AsyncIterator["Monitor"]:
        """With `loss_interval_epochs` 0, checkpoints are evaluated only for `poll_losses`.

        The tip is polled, unless the caller sets `has_new_tip` after each change.
        """
        sampling_task = asyncio.create_task(self._sample_tips(loss_interval_epochs, has_new_tip))
        try:
            yield self
        finally:
            for task in filter(None, [sampling_task, self._curve_task]):
                task.cancel()
            for executor in (self._executor, self._probe_executor):
                executor.shutdown(wait=False, cancel_futures=True)
            await asyncio.wait([sampling_task])

    def _count_merged_groups(self, merged: MergedEpoch) -> int:
        """A block of gossip rounds can merge a group without its commitment, which only the manifest shows."""
        if (epoch := merged.assignment.epoch) not in self._merged_counts:
            entry = None if all(merged.commitments) else self.node.archive.find_entry(epoch)
            count = len(list_merged_groups(entry.manifest)) if entry else sum(map(bool, merged.commitments))
            counts = self._merged_counts | {epoch: count}
            self._merged_counts = dict(sorted(counts.items())[-RECENT_EPOCH_COUNT:])
        return self._merged_counts[epoch]

    def get_status(self) -> NodeStatus:
        status, state = self.node.get_status(), self.node.tip.state
        recent = [merged for merged in state.recent if merged.assignment.has_task]
        merged_counts = list(map(self._count_merged_groups, recent))
        update_count = sum(len(merged.commitments) for merged in recent)
        loss_epoch = max(self._losses, default=None)
        loss = None if loss_epoch is None else self._losses[loss_epoch]
        alarms: dict[Alarm, str] = {}
        baseline = self._baseline.combine_losses(loss_epoch or 0) if self._baseline else None
        lowest_loss = baseline.lowest_loss if baseline else math.inf
        if loss == MAX_REPORTED_LOSS:
            alarms["divergence"] = (
                f"the model diverges: its outputs are not finite at epoch {loss_epoch}; tell the run's operator"
            )
        elif loss is not None and loss > DIVERGENCE_RATIO * lowest_loss:
            cause = "diverges, or forgets the original data after a change" if state.controls.data else "diverges"
            alarms["divergence"] = (
                f"the model {cause}: the validation loss rose from {lowest_loss:.3f} to {loss:.3f} at epoch "
                f"{loss_epoch}; tell the run's operator"
            )
        if merged_counts[-EMPTY_BLOCK_ALARM_COUNT:] == [0] * EMPTY_BLOCK_ALARM_COUNT:
            alarms["no_merges"] = (
                f"the model is not learning: the last {EMPTY_BLOCK_ALARM_COUNT} epochs merged no update; "
                "tell the run's operator"
            )
        training = TrainingStatus(
            loss,
            loss_epoch,
            state.merged_token_count,
            merged_share=sum(merged_counts) / update_count if update_count else None,
            alarms=alarms,
            first_loss_epoch=max(baseline.first_epoch, self._get_gap_end()) if baseline else None,
        )
        if baseline and lowest_loss < math.inf:
            training = replace(training, lowest_loss=lowest_loss, lowest_loss_epoch=baseline.lowest_epoch)
        if (probe := self._latest_probe) and probe.epoch > (loss_epoch or 0) and probe.loss < MAX_REPORTED_LOSS:
            estimate = max(0.0, probe.loss + self._probe_offset)
            training = replace(training, estimated_loss=estimate, estimated_loss_epoch=probe.epoch)
        if len(self._samples) > 1 and status.phase not in ("finished", "banned", "syncing"):
            first = self._samples[0]
            elapsed_seconds = time.monotonic() - first.time
            if not status.stall_reason:  # Only a stall lowers the rate between two finalizations.
                elapsed_seconds -= status.seconds_since_finalization
            elapsed_seconds, final_epoch = max(elapsed_seconds, 1e-3), state.controls.final_epoch
            remaining_epoch_count = max(0, final_epoch - state.trained_epoch_count)
            epoch_seconds = elapsed_seconds / (state.epoch - first.epoch)
            has_end = final_epoch and not status.stall_reason and (status.has_task or not remaining_epoch_count)
            training = replace(
                training,
                tokens_per_second=(state.merged_token_count - first.token_count) / elapsed_seconds,
                remaining_seconds=remaining_epoch_count * epoch_seconds if has_end else None,
            )
        awaits_successor = bool(state.upgrade) and not status.is_observer
        return replace(status, awaits_successor=awaits_successor, activity=describe_activity(status), training=training)

    def poll_losses(self, history: History[Tip]) -> LossesView:
        """Return the points of the curve computed so far, and continue with the missing ones in the background."""
        self._curve_deadline = time.monotonic() + CURVE_IDLE_TIMEOUT_SECONDS
        status, has_awaited_history = self.node.get_status(), self._awaits_history
        self._awaits_history = status.lacks_history or not status.is_caught_up
        if has_awaited_history and not self._awaits_history:
            self._first_curve_epoch = 0
        if self._curve_task is None or self._curve_task.done():
            self._curve_task = asyncio.create_task(self._evaluate_missing_epochs(history))
        else:  # The task may sleep for longer than the cache's timeout, and its next point starts from that tip.
            history.renew_cache()
        return LossesView(
            points=[LossPoint(epoch, loss) for epoch, loss in sorted(self._curve.items())],
            first_available_epoch=self._first_curve_epoch,
            stride_epochs=select_loss_epochs(self.node.tip.state.epoch).step,
            pending_count=len(self._list_missing_epochs()),
            error=self._error,
        )

    async def evaluate_old_tip(self, tip: Tip) -> None:
        """Add the loss of a verified checkpoint to the curve and the baseline."""
        await self._evaluate_tip(tip)

    async def _sample_tips(self, loss_interval_epochs: int, has_new_tip: asyncio.Event | None) -> None:
        epoch, evaluation, probe = None, None, None
        async with asyncio.TaskGroup() as tasks:
            while True:
                if has_new_tip and epoch == self.node.tip.state.epoch:
                    has_new_tip.clear()
                    await has_new_tip.wait()
                await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
                if epoch == self.node.tip.state.epoch:
                    continue
                status = self.node.get_status()
                if not status.is_caught_up:  # Epochs then arrive at the rate of the download.
                    self._samples.clear()
                    continue
                if epoch is None and loss_interval_epochs:
                    tasks.create_task(self._complete_baseline(self.node.tip.state.epoch, loss_interval_epochs))
                if epoch is not None and self.node.tip.state.epoch > epoch + loss_interval_epochs:
                    self._missed_epochs.set()
                epoch = self.node.tip.state.epoch
                finalization_time = time.monotonic() - status.seconds_since_finalization
                token_count = self.node.tip.state.merged_token_count
                self._add_sample(_Sample(finalization_time, epoch, token_count, status.epoch_seconds))
                is_due = self._has_unevaluated_tip = self._is_evaluation_due(loss_interval_epochs)
                if is_due and (evaluation is None or evaluation.done()):
                    evaluation = tasks.create_task(self._evaluate_within_time_share(loss_interval_epochs))
                elif is_due and epoch >= self._probe_epoch + PROBE_INTERVAL_EPOCHS and (probe is None or probe.done()):
                    self._probe_epoch, probe = epoch, tasks.create_task(self._probe_divergence(self.node.tip))

    async def _complete_baseline(self, caught_up_epoch: int, loss_interval_epochs: int) -> None:
        """The loss may have had its minimum while this node was stopped, suspended or behind."""
        while not (self._baseline and any(epoch > caught_up_epoch - loss_interval_epochs for epoch in self._losses)):
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
        if caught_up_epoch > self._baseline.adoption_epoch + loss_interval_epochs:
            self._missed_epochs.set()
        else:
            await self._store_baseline(self._baseline.add_reports([]))
        retry_seconds = SURVEY_INTERVAL_SECONDS
        while await self._missed_epochs.wait():
            self._missed_epochs.clear()
            while (reports := self._survey_losses()) is None:
                await asyncio.sleep(max(SURVEY_INTERVAL_SECONDS, self.node.get_status().epoch_seconds))
            await self._store_baseline(self._baseline.add_reports(reports))
            if not reports:  # The queries may have been lost, or no peer has a baseline yet.
                retry_seconds *= 2
                asyncio.get_running_loop().call_later(retry_seconds, self._missed_epochs.set)

    def _add_sample(self, sample: _Sample) -> None:
        """A stall that has ended says nothing about the current rate."""
        if self._samples and (last := self._samples[-1]).epoch_seconds:
            expected_epoch_count = (sample.time - last.time) / last.epoch_seconds
            if expected_epoch_count > sample.epoch - last.epoch + STALL_EPOCH_COUNT:
                self._samples.clear()
        self._samples.append(sample)

    async def _probe_divergence(self, tip: Tip) -> None:
        """The time share must not delay an alarm, so a rise of the loss on a few tokens overrides it once."""
        if (loss := await self._compute_loss(tip, PROBE_TOKEN_COUNT)) is None:
            return
        self._latest_probe = LossPoint(tip.state.epoch, loss)
        has_risen = loss > DIVERGENCE_RATIO * self._lowest_probe_loss
        self._lowest_probe_loss = loss if has_risen else min(loss, self._lowest_probe_loss)
        if has_risen:
            await self._evaluate_tip(tip)

    def _is_evaluation_due(self, interval_epochs: int) -> bool:
        return 0 < interval_epochs <= self.node.tip.state.epoch - max(self._losses, default=-interval_epochs)

    async def _evaluate_within_time_share(self, interval_epochs: int) -> None:
        """Continue with a tip that has arrived meanwhile, since a paused or finished run has no later one."""
        while self._has_unevaluated_tip and self._is_evaluation_due(interval_epochs):
            self._has_unevaluated_tip = False
            # The first evaluation includes the compilation of kernels.
            async with limit_time_share(MAX_EVALUATION_TIME_SHARE if self._losses else 1):
                await self._evaluate_with_probe(self.node.tip)

    async def _evaluate_with_probe(self, tip: Tip) -> None:
        """The probe's tokens are always the same, so most of its error is a constant."""
        loss = await self._evaluate_tip(tip)
        if loss and self._latest_probe and (probe_loss := await self._compute_loss(tip, PROBE_TOKEN_COUNT)):
            self._probe_offset = loss - probe_loss if max(loss, probe_loss) < MAX_REPORTED_LOSS else 0.0

    def _list_missing_epochs(self) -> list[int]:
        latest_epoch = self.node.tip.state.epoch
        epochs = select_loss_epochs(latest_epoch)
        covered = {epoch - epoch % epochs.step for epoch in self._curve}
        missing = [
            epoch for epoch in epochs if epoch not in covered and self._first_curve_epoch <= epoch < latest_epoch
        ]
        missing.sort(key=lambda epoch: 2 * epoch < latest_epoch)  # The chart shows the second half by default.
        return missing if latest_epoch in self._losses else [latest_epoch, *missing]

    async def _evaluate_missing_epochs(self, history: History[Tip]) -> None:
        for epoch in self._list_missing_epochs():
            if time.monotonic() > self._curve_deadline:
                return
            if epoch < self._first_curve_epoch:
                continue
            async with limit_time_share(MAX_CURVE_TIME_SHARE):
                try:
                    await self._evaluate_tip(await history.load_tip(epoch, may_restore=False))
                except ChainError:
                    self._first_curve_epoch = max(self._first_curve_epoch, epoch + 1)
                except OSError as error:
                    self._record_error(error)

    def _record_error(self, error: Exception) -> None:
        """The API serves `_error`, so only the log names paths and mirrors."""
        names_location = isinstance(error, DataError | DataUnavailableError) or getattr(error, "filename", None)
        previous, self._error = self._error, summarize_data_error(str(error)) if names_location else str(error)
        if names_location and self._error != previous:
            logger.warning("cannot evaluate the validation loss: %r", str(error))

    async def _compute_loss(self, tip: Tip, token_count: int) -> float | None:
        sequence_count = max(1, token_count // self._config.model.sequence_length)

        def compute_loss() -> float:
            weights = self.learner.get_weights(tip.checkpoint)
            with np.errstate(all="ignore"):
                return self.learner.compute_validation_loss(weights, min(sequence_count, MAX_VALIDATION_SEQUENCE_COUNT))

        try:
            executor = self._probe_executor if token_count == PROBE_TOKEN_COUNT else self._executor
            loss = await asyncio.get_running_loop().run_in_executor(executor, compute_loss)
        except (ValueError, OSError) as error:  # The data mirror is unreachable or corrupt.
            self._record_error(error)
            return None
        self._error = None
        # The cross entropy clips NaN logits to one value, which gives exactly the loss of uniform predictions.
        is_uniform = tip.state.merged_token_count and abs(loss - self._uniform_loss) < UNIFORM_LOSS_TOLERANCE
        return loss if loss < MAX_REPORTED_LOSS and not is_uniform else MAX_REPORTED_LOSS

    async def _update_baseline(self, tip: Tip, loss: float) -> None:
        loop, archive, epoch = asyncio.get_running_loop(), self.node.archive, tip.state.epoch
        if (adoption_epoch := tip.state.controls.adoption_epoch) > epoch:
            return
        has_baseline = self._baseline and self._baseline.adoption_epoch >= adoption_epoch
        if not has_baseline and epoch and loss > self._uniform_loss:
            with contextlib.suppress(ChainError, OSError):  # The loss has either risen, or started even higher.
                initial = await loop.run_in_executor(self._executor, archive.read_nearest_snapshot, self.learner, 0)
                loss = min(loss, await self._compute_loss(initial, VALIDATION_TOKEN_COUNT) or loss)
        previous, baseline = self._baseline, LossBaseline(epoch, loss, adoption_epoch, epoch)
        if previous and previous.adoption_epoch == adoption_epoch:
            baseline = previous.add_loss(epoch, loss)
        elif previous:
            baseline = replace(baseline, is_complete=previous.is_complete and bool(self._losses))
        if baseline != previous and not (previous and previous.adoption_epoch > adoption_epoch):
            await self._store_baseline(baseline)

    async def _store_baseline(self, baseline: LossBaseline) -> None:
        self._baseline = baseline
        await self._write_values({BASELINE_KEY: baseline})

    async def _write_values(self, values: dict[str, object]) -> None:
        with contextlib.suppress(OSError):  # The node reports a failing disk itself.
            await asyncio.get_running_loop().run_in_executor(self._executor, self.node.archive.write_values, values)

    async def _evaluate_tip(self, tip: Tip) -> float | None:
        if (loss := await self._compute_loss(tip, VALIDATION_TOKEN_COUNT)) is None:
            return None
        await self._update_baseline(tip, loss)
        self._losses = _thin_curve(self._losses | {tip.state.epoch: loss})
        self._curve = _thin_curve(self._curve | {tip.state.epoch: loss})
        await self._write_values({CURVE_KEY: self._curve})
        return loss
