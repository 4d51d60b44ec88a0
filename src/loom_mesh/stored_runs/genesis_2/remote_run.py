"""A run of genesis version 2 that a node of its successor serves."""

import functools

import msgspec

from loom_mesh.errors import ChainError, MissingRecordError
from loom_mesh.storage.memory import MemoryStore
from loom_mesh.stored_runs.genesis_2.records import Genesis, LedgerEntry
from loom_mesh.stored_runs.genesis_2.released_run import ReleasedRun
from loom_mesh.stored_runs.genesis_4.storage.archive import decode_value
from loom_mesh.stored_runs.interface import RemoteSource


class RemoteReleasedRun(ReleasedRun):
    def __init__(self, genesis: Genesis, source: RemoteSource) -> None:
        super().__init__(genesis, MemoryStore())
        self._source = source
        self._entries: dict[int, msgspec.Raw] = {}  # Of the latest page, by epoch.

    @functools.cached_property
    def _last_epoch(self) -> int:
        return self._source.fetch_ledger_page(0).last_epoch

    def read_latest_epoch(self) -> int:
        return self._last_epoch

    def read_entry(self, epoch: int) -> LedgerEntry:
        if epoch not in self._entries and 0 < epoch <= self._last_epoch:
            self._entries = dict(enumerate(self._source.fetch_ledger_page(epoch).entries, epoch))
        if epoch not in self._entries:
            raise MissingRecordError(epoch, "the block or its certificate is missing or corrupt")
        if (entry := decode_value(bytes(self._entries[epoch]), LedgerEntry)) is None:
            raise ChainError(epoch, "the ledger is malformed")
        return entry

    def read_blob(self, epoch: int, digest: bytes) -> bytes:
        return self._source.fetch_part(epoch, digest, self.genesis.plan.delta_part_bytes)
