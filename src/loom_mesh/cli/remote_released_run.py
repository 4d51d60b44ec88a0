"""A run of genesis version 2 that a node of its successor serves."""

from loom_mesh.api.client import MAX_STATE_BYTES, WEIGHTS_TIMEOUT_SECONDS
from loom_mesh.api.http_client import stream_response
from loom_mesh.chain.transition import ChainError
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.migration.records import LedgerEntry
from loom_mesh.migration.released_archive import ReleasedLedger
from loom_mesh.migration.released_run import ReleasedRun
from loom_mesh.storage.archive import decode_value
from loom_mesh.storage.memory import MemoryStore


class RemoteReleasedRun(ReleasedRun):
    def __init__(self, url: str) -> None:
        self._url = url
        if (ledger := decode_value(self._fetch_bytes("/v1/ledger", MAX_STATE_BYTES), ReleasedLedger)) is None:
            raise ChainError(0, "the ledger is malformed")
        super().__init__(ledger.genesis, MemoryStore())
        self._entries = ledger.entries

    def read_latest_epoch(self) -> int:
        return len(self._entries)

    def read_entry(self, epoch: int) -> LedgerEntry:
        return self._entries[epoch - 1] if 0 < epoch <= len(self._entries) else super().read_entry(epoch)

    def read_blob(self, epoch: int, digest: bytes) -> bytes:
        blob = self._fetch_bytes(f"/v1/checkpoints/{epoch}/parts/{digest.hex()}", self.genesis.plan.delta_part_bytes)
        if hash_bytes(blob) != digest:
            raise ChainError(epoch, f"the part {digest.hex()} of its delta does not match its digest")
        return blob

    def _fetch_bytes(self, path: str, max_bytes: int) -> bytes:
        return b"".join(stream_response(self._url, path, max_bytes, WEIGHTS_TIMEOUT_SECONDS))
