"""A `Store` in memory, for the simulator and for tests."""

from collections.abc import Iterable, Mapping
from hashlib import sha256
from threading import Lock

from loom_mesh.storage.interface import RESERVED_RECORD_KEY


class MemoryStore:
    def __init__(self) -> None:
        self.records: dict[str, bytes] = {}
        self.blobs: dict[bytes, bytes] = {}
        self.snapshots: dict[int, dict[bytes, bytes]] = {}
        self._lock = Lock()

    def copy(self) -> "MemoryStore":
        """Return an independent store with the same contents, like a backup of a disk."""
        store = MemoryStore()
        with self._lock:
            store.records, store.blobs = dict(self.records), dict(self.blobs)
            store.snapshots = {epoch: dict(blobs) for epoch, blobs in self.snapshots.items()}
        return store

    def write_batch(self, records: Mapping[str, bytes], blobs: Iterable[bytes] = ()) -> None:
        blobs_by_digest = _index_blobs(blobs)
        with self._lock:
            self.records.update(records)
            self.blobs.update(blobs_by_digest)

    def write_reserved_record(self, value: bytes) -> None:
        with self._lock:
            self.records[RESERVED_RECORD_KEY] = value

    def read_record(self, key: str) -> bytes | None:
        with self._lock:
            return self.records.get(key)

    def read_blob(self, digest: bytes) -> bytes | None:
        with self._lock:
            return next((blobs[digest] for blobs in (self.blobs, *self.snapshots.values()) if digest in blobs), None)

    def has_blob(self, digest: bytes) -> bool:
        return digest in self.blobs

    def delete_blobs(self, digests: Iterable[bytes]) -> None:
        digests = list(digests)
        with self._lock:
            for digest in digests:
                self.blobs.pop(digest, None)

    def write_snapshot(self, epoch: int, blobs: Iterable[bytes]) -> None:
        blobs_by_digest = _index_blobs(blobs)
        with self._lock:
            self.snapshots[epoch] = blobs_by_digest

    def list_snapshots(self) -> list[int]:
        with self._lock:
            return sorted(self.snapshots)

    def delete_snapshot(self, epoch: int) -> None:
        with self._lock:
            self.snapshots.pop(epoch, None)


def _index_blobs(blobs: Iterable[bytes]) -> dict[bytes, bytes]:
    return {sha256(blob).digest(): bytes(blob) for blob in blobs}
