"""Stores the membership log. Only its results can prove credit, so they also reach a disk that is full."""

import contextlib
import functools

import msgspec
from msgspec.structs import replace

from loom_mesh.membership.claims import TaskResult
from loom_mesh.membership.machine import MembershipLog
from loom_mesh.membership.proofs import list_needed_epochs
from loom_mesh.node.environment import Environment, JobQueue
from loom_mesh.node.store_writer import StoreWriter
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import RESERVED_RECORD_BYTES, RESERVED_RECORD_KEY, StorageError

MEMBERSHIP_LOG_KEY = "membership_log"
_MAX_RESERVED_RESULT_COUNT = RESERVED_RECORD_BYTES // 50  # One encodes to at most 47 bytes.


def read_membership_log(archive: Archive) -> MembershipLog:
    log = archive.read_value(MEMBERSHIP_LOG_KEY, MembershipLog) or MembershipLog()
    reserved_results = archive.read_value(RESERVED_RECORD_KEY, dict[int, TaskResult]) or {}
    return replace(log, results=reserved_results | log.results)


def _get_result_key(epoch: int) -> str:
    return f"result/{epoch}"


def read_retired_results(local: LocalState, run_id: bytes, archive: Archive) -> dict[int, TaskResult]:
    """Return the results of the retired run `run_id`, with those of this node's open tasks that its log dropped."""
    open_epochs = list_needed_epochs(local.state, local.key.public_key, run_id)
    results = {epoch: archive.read_value(_get_result_key(epoch), TaskResult) for epoch in open_epochs}
    return {epoch: result for epoch, result in results.items() if result} | read_membership_log(archive).results


class MembershipStore:
    def __init__(self, environment: Environment, writer: StoreWriter, log: MembershipLog) -> None:
        self._environment, self._writer, self._results = environment, writer, log.results
        self._unsynced_log: MembershipLog | None = None
        self._reserved_results: dict[int, TaskResult] = {}  # The latest that were submitted for the reserved record.
        self._has_write_failed = False  # Since the latest log was synced.

    def write_log(self, log: MembershipLog) -> None:
        """A dropped result gets its own record, because a migration can discard the block that has credited it."""
        dropped = {_get_result_key(epoch): item for epoch, item in self._results.items() if epoch not in log.results}
        self._unsynced_log, self._results = log, log.results
        handle_sync = functools.partial(self._handle_sync, log)
        self._writer.write_values({MEMBERSHIP_LOG_KEY: log, **dropped}, on_synced=handle_sync)
        if self._has_write_failed:
            self.handle_storage_error()

    def handle_storage_error(self) -> None:
        """The process may end before the writer's retry succeeds."""
        self._has_write_failed = True
        if self._unsynced_log and (results := self._unsynced_log.results) != self._reserved_results:
            self._reserved_results = results
            job = functools.partial(self._write_reserved_record, results)
            self._environment.jobs.submit_job(JobQueue.STORAGE, job, self._handle_reserved_write)

    def _handle_sync(self, log: MembershipLog) -> None:
        if log is self._unsynced_log:
            self._unsynced_log, self._has_write_failed = None, False

    def _write_reserved_record(self, results: dict[int, TaskResult]) -> bool:
        with contextlib.suppress(StorageError):
            latest_results = dict(sorted(results.items())[-_MAX_RESERVED_RESULT_COUNT:])
            self._environment.store.write_reserved_record(msgspec.msgpack.encode(latest_results))
            return True
        return False

    def _handle_reserved_write(self, is_written: bool) -> None:
        if not is_written:
            self._reserved_results = {}  # The writer's next error repeats it.
