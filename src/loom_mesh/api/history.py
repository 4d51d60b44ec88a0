"""Rebuilds old checkpoints and samples the loss curve, on one thread that starts with the first request."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Protocol, TypeVar, TypeVarTuple

from loom_mesh.api.restoration import DeltaRestorer
from loom_mesh.api.status import NodeStatus
from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.records import LedgerEntry
from loom_mesh.learning.interface import Learner
from loom_mesh.storage.archive import Archive

IDLE_TIMEOUT_SECONDS = 30.0  # Without a request, the cached checkpoint is freed and evaluation stops.
RESTORATION_TIMEOUT_SECONDS = 20.0  # For one request, from its first missing delta on.
MAX_LOSS_POINT_COUNT = 48
VALIDATION_TOKEN_COUNT = 128 * 128
MAX_VALIDATION_SEQUENCE_COUNT = 128

Result = TypeVar("Result")
Arguments = TypeVarTuple("Arguments")


class NodeView(Protocol):
    """The part of a node that the API reads. `tip` is always finalized."""

    @property
    def tip(self) -> Tip: ...

    @property
    def archive(self) -> Archive: ...

    def get_status(self) -> NodeStatus: ...

    def fetch_delta(self, entry: LedgerEntry) -> None:
        """Start to download the missing parts of an old delta into the archive."""


class History:
    def __init__(self, node: NodeView, learner: Learner) -> None:
        self._node, self._learner = node, learner
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="api-history")
        self._cached_tip: Tip | None = None  # With it, reading the epochs in order costs one delta each.
        self._restorer = DeltaRestorer(node.archive, learner, node.fetch_delta)
        self._expiry_timer: asyncio.TimerHandle | None = None

    def close(self) -> None:
        self._restorer.close()
        self._executor.shutdown(wait=False, cancel_futures=True)

    async def run_job(self, job: Callable[[*Arguments], Result], *arguments: *Arguments) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self._executor, job, *arguments)

    async def restore_delta(self, entry: LedgerEntry, deadline: float | None = None) -> float:
        """Raise RestorationPendingError at the deadline. Return it, for the further deltas of the same request."""
        deadline = deadline or asyncio.get_running_loop().time() + RESTORATION_TIMEOUT_SECONDS
        await self._restorer.restore_delta(entry, deadline)
        return deadline

    async def load_tip(self, epoch: int, may_restore: bool = True) -> Tip:
        """Return the tip of a finalized epoch. Each delta is a job of its own, so cancellation takes effect soon."""
        if epoch == self._node.tip.state.epoch:
            return self._node.tip
        archive, deadline = self._node.archive, None
        tip = await self.run_job(self._load_nearest_tip, epoch, self._cached_tip)
        try:
            while tip.state.epoch < epoch:
                entry = await self.run_job(archive.read_entry, tip.state.epoch + 1)
                missing_parts = await self.run_job(archive.list_missing_parts, entry)
                if may_restore and missing_parts:
                    deadline = await self.restore_delta(entry, deadline)
                tip = await self.run_job(archive.advance_tip, self._learner, tip)
        finally:
            self._cache_tip(tip)  # A repeated request continues from here.
        return tip

    def _load_nearest_tip(self, epoch: int, cached_tip: Tip | None) -> Tip:
        archive = self._node.archive
        snapshot_epoch = max((stored for stored in archive.store.list_snapshots() if stored <= epoch), default=0)
        if cached_tip and snapshot_epoch <= cached_tip.state.epoch <= epoch:
            return cached_tip
        return archive.read_nearest_snapshot(self._learner, epoch)

    def _cache_tip(self, tip: Tip | None) -> None:
        self._cached_tip = tip
        if self._expiry_timer:
            self._expiry_timer.cancel()
        if tip:
            self._expiry_timer = asyncio.get_running_loop().call_later(IDLE_TIMEOUT_SECONDS, self._cache_tip, None)


def select_loss_epochs(latest_epoch: int) -> range:
    """Return evenly spaced epochs. The stride only ever doubles, so a longer chain reuses the earlier points."""
    return range(0, latest_epoch + 1, 1 << (latest_epoch // MAX_LOSS_POINT_COUNT).bit_length())


class LossCurve:
    """Validation losses of finalized checkpoints, computed by this node while a client polls for them."""

    def __init__(self, node: NodeView, learner: Learner, history: History) -> None:
        self._node, self._learner, self._history = node, learner, history
        sequence_length = node.archive.rules.genesis.config.model.sequence_length
        self._sequence_count = min(MAX_VALIDATION_SEQUENCE_COUNT, max(1, VALIDATION_TOKEN_COUNT // sequence_length))
        self._losses: dict[int, float] = {}
        self._error: str | None = None
        self._deadline = 0.0
        self._task: asyncio.Task[None] | None = None

    def close(self) -> None:
        if self._task:
            self._task.cancel()

    def poll_losses(self) -> dict[str, object]:
        """Return the points computed so far, and continue with the missing ones in the background."""
        self._deadline = asyncio.get_running_loop().time() + IDLE_TIMEOUT_SECONDS
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._evaluate_missing_epochs())
        return {
            "points": [{"epoch": epoch, "loss": loss} for epoch, loss in sorted(self._losses.items())],
            "pending_count": len(self._list_missing_epochs()),
            "error": self._error,
        }

    def _list_missing_epochs(self) -> list[int]:
        latest_epoch = self._node.tip.state.epoch
        epochs = dict.fromkeys([latest_epoch, *select_loss_epochs(latest_epoch)])
        return [epoch for epoch in epochs if epoch not in self._losses]

    async def _evaluate_missing_epochs(self) -> None:
        try:
            for epoch in self._list_missing_epochs():
                if asyncio.get_running_loop().time() > self._deadline:
                    break
                weights = self._learner.get_weights((await self._history.load_tip(epoch, may_restore=False)).checkpoint)
                compute_loss = self._learner.compute_validation_loss
                self._record_loss(epoch, await self._history.run_job(compute_loss, weights, self._sequence_count))
            self._error = None
        except (ValueError, OSError) as error:  # Deltas that this node lacks, or an unreachable data mirror.
            self._error = str(error)

    def _record_loss(self, epoch: int, loss: float) -> None:
        self._losses[epoch] = loss
        latest_epoch = max(self._losses)
        for obsolete_epoch in self._losses.keys() - {latest_epoch, *select_loss_epochs(latest_epoch)}:
            del self._losses[obsolete_epoch]
