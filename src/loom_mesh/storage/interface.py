"""What the node sees of its disk. Values are opaque bytes, and a blob's key is its SHA-256 digest."""

from collections.abc import Iterable, Mapping
from typing import Protocol

VOTE_LOG_KEY = "vote_log"  # An older value of this record could make the node sign twice, so it has a second copy.
RECOVERY_NONCE_KEY = "recovery_nonce"
RESERVED_RECORD_KEY = "reserved_record"
RESERVED_RECORD_BYTES = 16_000
# The absence of these records is itself an answer: no late credit, no fork, and no gap in the observed losses.
CRITICAL_RECORD_KEYS = frozenset({"late_proofs", "fork_evidence", "gap_end_epoch"})


class StorageError(OSError):
    """A write failed, for example on a full disk. It is stored whole or not at all, and it may be retried."""


class Store(Protocol):
    """Thread-safe. Each write is atomic and synced before it returns. A corrupt value reads as None."""

    def write_batch(self, records: Mapping[str, bytes], blobs: Iterable[bytes] = ()) -> None: ...

    def write_reserved_record(self, value: bytes) -> None:
        """Overwrite the record `RESERVED_RECORD_KEY`, for which even a full disk has `RESERVED_RECORD_BYTES`.

        It is not atomic: after a power failure, the record may read as None.
        """

    def read_record(self, key: str) -> bytes | None:
        """Raise CorruptRecordError if one of `CRITICAL_RECORD_KEYS` is damaged and cannot be repaired."""

    def read_blob(self, digest: bytes) -> bytes | None:
        """Return a blob written by `write_batch` or as part of a snapshot."""

    def has_blob(self, digest: bytes) -> bool:
        """Return whether `write_batch` has stored the blob, without reading or verifying it."""

    def delete_blobs(self, digests: Iterable[bytes]) -> None: ...

    def write_snapshot(self, epoch: int, blobs: Iterable[bytes]) -> None:
        """Stream gigabytes of blobs to disk without blocking other calls."""

    def list_snapshots(self) -> list[int]:
        """Return the epochs of the complete snapshots in ascending order."""

    def delete_snapshot(self, epoch: int) -> None: ...
