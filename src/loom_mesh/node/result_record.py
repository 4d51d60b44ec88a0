"""Syncs each task's result before the node reports or sends it. Only the result can prove the task's credit.

The reserved record takes one sync, waits for no transaction, and needs no free space.
"""

import contextlib

import msgspec

from loom_mesh.membership.claims import TaskResult
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import RESERVED_RECORD_BYTES, RESERVED_RECORD_KEY, StorageError

_MAX_RESULT_COUNT = RESERVED_RECORD_BYTES // 50  # One encodes to at most 47 bytes.


def read_reserved_results(archive: Archive) -> dict[int, TaskResult]:
    return archive.read_value(RESERVED_RECORD_KEY, dict[int, TaskResult]) or {}


class ResultRecord:
    def __init__(self, archive: Archive) -> None:
        self._store, self._results = archive.store, read_reserved_results(archive)

    def write_result(self, epoch: int, result: TaskResult) -> None:
        """Call it on one job queue. After an error, the next call and the membership log store the result again."""
        self._results = dict(sorted((self._results | {epoch: result}).items())[-_MAX_RESULT_COUNT:])
        with contextlib.suppress(StorageError):
            self._store.write_reserved_record(msgspec.msgpack.encode(self._results))
