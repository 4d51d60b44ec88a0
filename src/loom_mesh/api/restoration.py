"""Gets the old deltas that clients need and this node lacks, with bounds on the work that the clients can cause."""

import asyncio
import contextlib
import math
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from loom_mesh.errors import ChainError, UnsupportedReadError
from loom_mesh.stored_runs.interface import CheckpointBuilder, EntrySummary, RunReader, get_store

# All requests together recompute old epochs for a burst, and then for this share of one thread's time.
REPLAY_TIME_SHARE = 0.25
REPLAY_BURST_SECONDS = 30.0
MAX_CHARGED_IDLE_SECONDS = 60.0  # Per job, since the process may have been suspended.
REPLAY_IDLE_TIMEOUT_SECONDS = 600.0  # Then the replay's checkpoint and residuals are freed. Its deltas stay stored.
POLL_INTERVAL_SECONDS = 0.5


class RestorationPendingError(Exception):
    """A delta was not restored in time. Another request continues the work."""


class TimeBudget:
    """Limits the time that threads spend on old epochs."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._refill_time = -math.inf  # When the whole burst is available again.

    def get_throttle_seconds(self) -> float:
        return max(0.0, self._refill_time - REPLAY_BURST_SECONDS / REPLAY_TIME_SHARE - time.monotonic())

    @contextlib.contextmanager
    def charge_time(self) -> Iterator[None]:
        start_time, start_cpu_time = time.monotonic(), time.process_time()
        try:
            yield
        finally:
            limit_seconds = max(time.process_time() - start_cpu_time, MAX_CHARGED_IDLE_SECONDS)
            refill_seconds = min(time.monotonic() - start_time, limit_seconds) / REPLAY_TIME_SHARE
            with self._lock:
                self._refill_time = max(self._refill_time, start_time) + refill_seconds


def list_missing_parts(reader: RunReader, entry: EntrySummary) -> list[bytes]:
    return [digest for digest in entry.part_digests if get_store(reader).read_blob(digest) is None]


class DeltaRestorer:
    def __init__(
        self,
        reader: RunReader,
        get_builder: Callable[[], CheckpointBuilder[Any]],
        fetch_epoch: Callable[[int, bool], bool],
        budget: TimeBudget | None = None,
    ) -> None:
        self._reader, self._get_builder, self._fetch_epoch = reader, get_builder, fetch_epoch
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="api-replay")
        self._closed, self.budget = threading.Event(), budget or TimeBudget()
        self._expiry_timer: asyncio.TimerHandle | None = None
        # Only the executor's thread changes these.
        self._replay: Iterator[int] | None = None
        self._restored_epoch, self._can_replay = 0, True
        self._due_time = math.inf  # Of the next step. Later charges by other requests do not postpone it.
        self._missing_entry_epoch: int | None = None  # The replay needs every entry, also of other nodes' segments.

    def close(self) -> None:
        self._closed.set()
        if self._expiry_timer:
            self._expiry_timer.cancel()
        self._executor.shutdown(wait=False, cancel_futures=True)

    async def restore_delta(self, entry: EntrySummary, deadline: float) -> None:
        """Store the delta of `entry` by the event loop's time `deadline`, from peers or by replay."""
        loop = asyncio.get_running_loop()
        if self._expiry_timer:
            self._expiry_timer.cancel()
        expiry_time = deadline + REPLAY_IDLE_TIMEOUT_SECONDS
        self._expiry_timer = loop.call_at(expiry_time, self._executor.submit, self._discard_replay)
        self._fetch_epoch(entry.epoch, True)
        try:
            async with asyncio.timeout_at(deadline):
                while not await self._run_replay_step(entry):
                    if (missing_epoch := self._missing_entry_epoch) and not self._fetch_inputs(entry, missing_epoch):
                        cause = f"no peer supplies it, or the entry of epoch {missing_epoch} that its replay needs"
                        raise ChainError(entry.epoch, f"the delta is missing, and {cause}")
                    await asyncio.sleep(POLL_INTERVAL_SECONDS * (not self._can_replay))
        except TimeoutError:
            raise RestorationPendingError(
                f"this node lacks the delta of epoch {entry.epoch}, has asked its peers for it, and has "
                f"recomputed the chain up to epoch {self._restored_epoch}; repeat the request to continue"
            ) from None

    def _fetch_inputs(self, entry: EntrySummary, missing_epoch: int) -> bool:
        """Return False if peers supply neither the delta of `entry` nor `missing_epoch`, which the replay needs."""
        return self._fetch_epoch(missing_epoch, False) or self._fetch_epoch(entry.epoch, True)

    async def _run_replay_step(self, entry: EntrySummary) -> bool:
        """A failed replay ends the request only if no peer can supply the delta."""
        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, self._continue_replay, entry)
        except ChainError as error:
            lacks_weights = error.epoch == 0 and self._reader.header.predecessor
            if not (self._fetch_inputs(entry, 0) if lacks_weights else self._fetch_epoch(entry.epoch, True)):
                raise
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return False

    def _continue_replay(self, entry: EntrySummary) -> bool:
        """Return True if the delta of `entry` is stored. Otherwise run one task or delta, if the budget allows it."""
        if not list_missing_parts(self._reader, entry):
            return True
        next_epoch = self._restored_epoch + 1 if self._replay and self._restored_epoch < entry.epoch else 1
        self._missing_entry_epoch = None if self._has_entry(next_epoch) else next_epoch
        self._due_time = min(self._due_time, time.monotonic() + self.budget.get_throttle_seconds())
        self._can_replay = time.monotonic() >= self._due_time and self._missing_entry_epoch is None
        if not self._can_replay:
            return False
        self._due_time = math.inf
        replay, self._replay = self._replay, None  # A failed replay starts again.
        try:
            with self.budget.charge_time():
                if replay is None or self._restored_epoch >= entry.epoch:  # A part may have been damaged since.
                    replay = self._get_builder().restore_deltas(self._closed.is_set)
                self._restored_epoch, self._replay = next(replay), replay
        except (OSError, UnsupportedReadError) as error:  # An unreachable data mirror is an OSError.
            raise ChainError(entry.epoch, f"the delta is missing and cannot be recomputed: {error}") from None
        return False

    def _has_entry(self, epoch: int) -> bool:
        with contextlib.suppress(ChainError):
            return bool(self._reader.read_entry(epoch))
        return False

    def _discard_replay(self) -> None:
        self._replay = None
