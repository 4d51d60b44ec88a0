"""A run of genesis version 2 that a node of its successor serves."""

from loom_mesh.api.client import MAX_STATE_BYTES, WEIGHTS_TIMEOUT_SECONDS
from loom_mesh.api.http_client import fetch_json, stream_response
from loom_mesh.chain.transition import ChainError
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.migration.released_archive import LedgerPage
from loom_mesh.storage.archive import decode_value
from loom_mesh.storage.memory import MemoryStore
from loom_mesh.stored_runs.genesis_2.records import Genesis, LedgerEntry, reset_unhashed_fields
from loom_mesh.stored_runs.genesis_2.released_run import ReleasedRun


class RemoteReleasedRun(ReleasedRun):
    def __init__(self, url: str) -> None:
        super().__init__(reset_unhashed_fields(fetch_json(url, "/v1/genesis", Genesis)), MemoryStore())
        self._url = url
        self._entries: dict[int, LedgerEntry] = {}  # Of the latest page, by epoch.
        self._last_epoch = self._fetch_page(0).last_epoch

    def read_latest_epoch(self) -> int:
        return self._last_epoch

    def read_entry(self, epoch: int) -> LedgerEntry:
        if epoch not in self._entries and 0 < epoch <= self._last_epoch:
            self._entries = dict(enumerate(self._fetch_page(epoch).entries, epoch))
        return self._entries.get(epoch) or super().read_entry(epoch)

    def _fetch_page(self, first_epoch: int) -> LedgerPage:
        if (page := decode_value(self._fetch_bytes(f"/v1/ledger/{first_epoch}", MAX_STATE_BYTES), LedgerPage)) is None:
            raise ChainError(first_epoch, "the ledger is malformed")
        return page

    def read_blob(self, epoch: int, digest: bytes) -> bytes:
        blob = self._fetch_bytes(f"/v1/checkpoints/{epoch}/parts/{digest.hex()}", self.genesis.plan.delta_part_bytes)
        if hash_bytes(blob) != digest:
            raise ChainError(epoch, f"the part {digest.hex()} of its delta does not match its digest")
        return blob

    def _fetch_bytes(self, path: str, max_bytes: int) -> bytes:
        return b"".join(stream_response(self._url, path, max_bytes, WEIGHTS_TIMEOUT_SECONDS))
