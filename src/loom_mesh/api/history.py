"""Rebuilds old checkpoints, on one thread that starts with the first request."""

import asyncio
import contextlib
import functools
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, Protocol, TypeVar, TypeVarTuple

from loom_mesh.api.restoration import POLL_INTERVAL_SECONDS, DeltaRestorer, RestorationPendingError, TimeBudget
from loom_mesh.api.status import NodeStatus
from loom_mesh.chain.checkpoints import Tip, skip_replaced_weights
from loom_mesh.chain.records import LedgerEntry
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainError
from loom_mesh.learning.interface import Learner
from loom_mesh.storage.archive import Archive

IDLE_TIMEOUT_SECONDS = 30.0  # Without a request, the cached checkpoint is freed.
RESTORATION_TIMEOUT_SECONDS = 20.0  # For one request, from its first missing delta on.

Result = TypeVar("Result")
Arguments = TypeVarTuple("Arguments")


class RetiredRunView(NamedTuple):
    archive: Archive
    state: ChainState  # Only its `epoch` and `history_peaks` are the run's.
    fetch_epoch: Callable[[int, bool], bool]
    tip: None = None


class NodeView(Protocol):
    """The part of a node that the API reads. `tip` is always finalized."""

    @property
    def tip(self) -> Tip: ...

    @property
    def archive(self) -> Archive: ...

    def get_status(self) -> NodeStatus: ...

    def fetch_epoch(self, epoch: int, needs_delta: bool) -> bool:
        """Start to download an old entry, and its delta if `needs_delta`. Return False if no peer serves it."""

    def find_retired_run(self, run_id: bytes) -> RetiredRunView | None:
        """Return None unless this node's run continues `run_id`, and the node has that genesis."""


class History:
    def __init__(self, node: NodeView | RetiredRunView, learner: Learner, budget: TimeBudget | None = None) -> None:
        self._node, self._learner = node, learner
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="api-history")
        self._ledger_executor = ThreadPoolExecutor(1, thread_name_prefix="api-ledger")
        self._cached_tip: Tip | None = None  # With it, reading the epochs in order costs one delta each.
        self._restorer = DeltaRestorer(node.archive, learner, node.fetch_epoch, budget)
        self._expiry_timer: asyncio.TimerHandle | None = None

    def close(self) -> None:
        self._restorer.close()
        for executor in (self._executor, self._ledger_executor):
            executor.shutdown(wait=False, cancel_futures=True)

    async def run_job(self, job: Callable[[*Arguments], Result], *arguments: *Arguments) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self._executor, job, *arguments)

    async def run_throttled_job(self, job: Callable[[*Arguments], Result], *arguments: *Arguments) -> Result:
        """Run `job` within the time budget that it shares with the replay."""
        budget = self._restorer.budget
        await asyncio.sleep(budget.get_throttle_seconds())
        return await self.run_job(budget.charge_time()(job), *arguments)

    async def read_restored(self, epoch: int, read: Callable[[], Result]) -> Result:
        """Return `read()`. While it raises ChainError, fetch the entry of `epoch` and its proof from peers."""
        deadline = asyncio.get_running_loop().time() + RESTORATION_TIMEOUT_SECONDS
        while True:
            try:
                return await asyncio.get_running_loop().run_in_executor(self._ledger_executor, read)
            except ChainError:
                if not self._node.fetch_epoch(epoch, False):
                    raise
            if asyncio.get_running_loop().time() > deadline:
                raise RestorationPendingError(f"this node has asked its peers for {epoch=}; repeat the request")
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def restore_entry(self, epoch: int) -> LedgerEntry:
        return await self.read_restored(epoch, lambda: self._node.archive.read_entry(epoch))

    async def restore_delta(self, entry: LedgerEntry, deadline: float | None = None) -> float:
        """Raise RestorationPendingError at the deadline. Return it, for the further deltas of the same request."""
        deadline = deadline or asyncio.get_running_loop().time() + RESTORATION_TIMEOUT_SECONDS
        await self._restorer.restore_delta(entry, deadline)
        return deadline

    async def load_tip(self, epoch: int, may_restore: bool = True) -> Tip:
        """Return the tip of a finalized epoch. Each delta is a job of its own, so cancellation takes effect soon."""
        if (latest := self._node.tip) and 0 < epoch == latest.state.epoch:
            return latest
        archive, deadline = self._node.archive, None
        load_nearest_tip = functools.partial(self._load_nearest_tip, epoch, self._cached_tip)
        is_fetchable = may_restore and archive.rules.genesis.predecessor  # Its initial weights cannot be recomputed.
        run_job = self.run_throttled_job if may_restore else self.run_job  # The loss curve has its own time share.
        try:
            tip = await run_job(load_nearest_tip)
        except ChainError:
            if not is_fetchable:
                raise
            tip = await self.read_restored(0, load_nearest_tip)
        exact_tip = tip
        if epoch > tip.state.epoch + 1:
            with contextlib.suppress(ChainError):  # The loop fetches what is missing.
                target = await self.run_job(archive.read_state, epoch)
                tip = await self.run_job(skip_replaced_weights, tip, target, archive.read_state)
        try:
            while tip.state.epoch < epoch:
                if may_restore:
                    await self.restore_entry(tip.state.epoch + 1)
                entry = await self.run_job(archive.read_entry, tip.state.epoch + 1)
                missing_parts = await self.run_job(archive.list_missing_parts, entry)
                if may_restore and missing_parts:
                    deadline = await self.restore_delta(entry, deadline)
                change = tip.state.assignments[0].adoption
                adopted = (await self.load_tip(change.source_epoch, may_restore)).checkpoint if change else None
                tip = exact_tip = await run_job(archive.advance_tip, self._learner, tip, adopted)
        finally:
            self._cache_tip(exact_tip)  # A repeated request continues from here.
        return tip

    def _load_nearest_tip(self, epoch: int, cached_tip: Tip | None) -> Tip:
        archive = self._node.archive
        snapshot_epoch = max((stored for stored in archive.store.list_snapshots() if stored <= epoch), default=0)
        if cached_tip and snapshot_epoch <= cached_tip.state.epoch <= epoch:
            return cached_tip
        return archive.read_nearest_snapshot(self._learner, epoch)

    def renew_cache(self) -> None:
        self._cache_tip(self._cached_tip)

    def _cache_tip(self, tip: Tip | None) -> None:
        self._cached_tip = tip
        if self._expiry_timer:
            self._expiry_timer.cancel()
        if tip:
            self._expiry_timer = asyncio.get_running_loop().call_later(IDLE_TIMEOUT_SECONDS, self._cache_tip, None)
