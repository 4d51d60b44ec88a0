"""Rebuilds old checkpoints, on one thread that starts with the first request."""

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

IDLE_TIMEOUT_SECONDS = 30.0  # Without a request, the cached checkpoint is freed.
RESTORATION_TIMEOUT_SECONDS = 20.0  # For one request, from its first missing delta on.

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
