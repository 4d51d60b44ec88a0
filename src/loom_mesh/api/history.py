"""Rebuilds old checkpoints, on one thread that starts with the first request."""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Generic, NamedTuple, Protocol, TypeVar, TypeVarTuple

from loom_mesh.api.restoration import (
    POLL_INTERVAL_SECONDS,
    DeltaRestorer,
    RestorationPendingError,
    TimeBudget,
    list_missing_parts,
)
from loom_mesh.api.status import NodeStatus
from loom_mesh.audit.checkpoint_builder import ArchiveCheckpointBuilder
from loom_mesh.audit.live_reader import LiveReader
from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.state import ChainState
from loom_mesh.errors import ChainError, MissingBlobError
from loom_mesh.learning.interface import Learner
from loom_mesh.storage.archive import Archive
from loom_mesh.stored_runs.interface import CheckpointBuilder, EntrySummary, RunReader, get_store

IDLE_TIMEOUT_SECONDS = 30.0  # Without a request, the cached checkpoint is freed.
RESTORATION_TIMEOUT_SECONDS = 20.0  # For one request, from its first missing delta on.
MAX_WAITING_READ_COUNT = 24  # With the requests for old weights, they leave connections for the other routes.

Result = TypeVar("Result")
TipType = TypeVar("TipType")
Arguments = TypeVarTuple("Arguments")
TipDownloader = Callable[[int, int], Awaitable[Tip | None]]


class RetiredRunView(NamedTuple):
    reader: RunReader  # Its source is a store.
    last_epoch: int  # The one that the successor continues.
    history_peaks: tuple[bytes, ...]  # At `last_epoch`.
    fetch_epoch: Callable[[int, bool], bool]
    last_hash: bytes | None = None  # The store may end with another block.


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


class NodeReader(LiveReader):
    """Reads the node's own run. It takes the latest state from memory."""

    def __init__(self, node: NodeView) -> None:
        super().__init__(node.archive.rules.genesis, node.archive.store, node.archive.rules.scheme)
        self.node, self.archive = node, node.archive

    def read_state(self, epoch: int) -> ChainState:
        return state if (state := self.node.tip.state).epoch == epoch else super().read_state(epoch)


class History(Generic[TipType]):
    def __init__(
        self,
        reader: RunReader,
        create_builder: Callable[[], CheckpointBuilder[TipType]],
        fetch_epoch: Callable[[int, bool], bool],
        budget: TimeBudget | None = None,
        find_current_tip: Callable[[int], TipType | None] = lambda _: None,
        download_tip: Callable[[int, int], Awaitable[TipType | None]] | None = None,
    ) -> None:
        """`find_current_tip` returns the tip of an epoch if the node has it in memory.

        `download_tip(epoch, base_epoch)` returns it from elsewhere, if that is faster than the deltas after the base.
        """
        self.reader, self.get_builder = reader, functools.cache(create_builder)
        self._fetch_epoch, self.find_current_tip, self._download_tip = fetch_epoch, find_current_tip, download_tip
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="api-history")
        self._ledger_executor = ThreadPoolExecutor(1, thread_name_prefix="api-ledger")
        self._cached_tip: TipType | None = None  # With it, reading the epochs in order costs one delta each.
        self._restorer = DeltaRestorer(reader, self.get_builder, fetch_epoch, budget)
        self._expiry_timer: asyncio.TimerHandle | None = None
        self._waiting_reads = asyncio.Semaphore(MAX_WAITING_READ_COUNT)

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
                if not self._fetch_epoch(epoch, False):
                    raise
            if asyncio.get_running_loop().time() > deadline or self._waiting_reads.locked():
                raise RestorationPendingError(f"this node has asked its peers for {epoch=}; repeat the request")
            async with self._waiting_reads:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def request_epoch(self, epoch: int) -> None:
        """Start to fetch the entry of `epoch`, and what its state depends on."""
        self._fetch_epoch(epoch, False)

    async def restore_entry(self, epoch: int) -> EntrySummary:
        return await self.read_restored(epoch, lambda: self.reader.read_entry(epoch))

    async def restore_delta(self, entry: EntrySummary, deadline: float | None = None) -> float:
        """Raise RestorationPendingError at the deadline. Return it, for the further deltas of the same request."""
        deadline = deadline or asyncio.get_running_loop().time() + RESTORATION_TIMEOUT_SECONDS
        await self._restorer.restore_delta(entry, deadline)
        return deadline

    async def load_tip(self, epoch: int, may_restore: bool = True) -> TipType:
        """Return the tip of a finalized epoch. Each delta is a job of its own, so cancellation takes effect soon."""
        if epoch and (latest := self.find_current_tip(epoch)):
            return latest
        builder, deadline = self.get_builder(), None
        load_nearest_tip = functools.partial(self._load_nearest_tip, epoch, self._cached_tip)
        is_fetchable = may_restore and self.reader.header.predecessor  # Its initial weights cannot be recomputed.
        run_job = self.run_throttled_job if may_restore else self.run_job  # The loss curve has its own time share.
        try:
            tip = await run_job(load_nearest_tip)
        except ChainError:
            if not is_fetchable:
                raise
            tip = await self.read_restored(0, load_nearest_tip)
        if may_restore and self._download_tip:
            tip = await self._download_tip(epoch, builder.get_epoch(tip)) or tip
        exact_tip = tip
        if epoch > builder.get_epoch(tip) + 1:
            with contextlib.suppress(ChainError):  # The loop fetches what is missing.
                tip = await self.run_job(builder.skip_replaced_weights, tip, epoch)
        try:
            while (next_epoch := builder.get_epoch(tip) + 1) <= epoch:
                if may_restore:
                    entry = await self.restore_entry(next_epoch)
                    if await self.run_job(list_missing_parts, self.reader, entry):
                        deadline = await self.restore_delta(entry, deadline)
                adopted_epoch = builder.get_adopted_epoch(tip)
                adopted = None if adopted_epoch is None else await self.load_tip(adopted_epoch, may_restore)
                try:
                    tip = exact_tip = await run_job(builder.advance_tip, tip, adopted)
                except MissingBlobError as error:
                    if not (may_restore and error.epoch == next_epoch):
                        raise
                    deadline = await self.restore_delta(entry, deadline)  # It has been pruned since the check.
        finally:
            self._cache_tip(exact_tip)  # A repeated request continues from here.
        return tip

    def _load_nearest_tip(self, epoch: int, cached_tip: TipType | None) -> TipType:
        builder, snapshot_epochs = self.get_builder(), get_store(self.reader).list_snapshots()
        snapshot_epoch = max((stored for stored in snapshot_epochs if stored <= epoch), default=0)
        if cached_tip and snapshot_epoch <= builder.get_epoch(cached_tip) <= epoch:
            return cached_tip
        return builder.read_nearest_snapshot(epoch)

    def renew_cache(self) -> None:
        self._cache_tip(self._cached_tip)

    def _cache_tip(self, tip: TipType | None) -> None:
        self._cached_tip = tip
        if self._expiry_timer:
            self._expiry_timer.cancel()
        if tip:
            self._expiry_timer = asyncio.get_running_loop().call_later(IDLE_TIMEOUT_SECONDS, self._cache_tip, None)


def create_node_history(
    reader: NodeReader, learner: Learner, budget: TimeBudget | None = None, download_tip: TipDownloader | None = None
) -> History[Tip]:
    node = reader.node

    def find_current_tip(epoch: int) -> Tip | None:
        return tip if (tip := node.tip).state.epoch == epoch else None

    builder = ArchiveCheckpointBuilder(node.archive, lambda: learner)
    return History(
        reader, lambda: builder, lambda *request: node.fetch_epoch(*request), budget, find_current_tip, download_tip
    )
