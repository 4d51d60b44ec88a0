"""The `Store` of a run that the node's own run continues."""

from collections.abc import Iterable, Mapping

from loom_mesh.storage.archive import LATE_PROOFS_KEY
from loom_mesh.storage.interface import StorageError, Store


def get_retired_key(run_id: bytes, key: str) -> str:
    return f"retired/{run_id[:8].hex()}/{key}"


class RetiredStore:
    """Downloads go to the `current` store, so each of the node's `earlier` stores, by run id, can hold some too."""

    def __init__(
        self, run_id: bytes, current: Store, earlier: Mapping[bytes, Store], encoded_late_proofs: bytes = b""
    ) -> None:
        """The proofs are those of the successor's genesis. Its blocks credit any others, so they are masked here."""
        self._encoded_late_proofs = encoded_late_proofs
        self._run_id, self._current, self._original = run_id, current, earlier.get(run_id)
        self._stores = current, *earlier.values()

    def write_batch(self, records: Mapping[str, bytes], blobs: Iterable[bytes] = ()) -> None:
        self._current.write_batch({get_retired_key(self._run_id, key): value for key, value in records.items()}, blobs)

    def read_record(self, key: str) -> bytes | None:
        if key == LATE_PROOFS_KEY:
            return self._encoded_late_proofs
        value = next(
            filter(None, (store.read_record(get_retired_key(self._run_id, key)) for store in self._stores)), None
        )
        return self._original.read_record(key) if value is None and self._original else value

    def read_blob(self, digest: bytes) -> bytes | None:
        return next((blob for store in self._stores if (blob := store.read_blob(digest)) is not None), None)

    def has_blob(self, digest: bytes) -> bool:
        return any(store.has_blob(digest) for store in self._stores)

    def list_snapshots(self) -> list[int]:
        return self._original.list_snapshots() if self._original else []

    def delete_blobs(self, digests: Iterable[bytes]) -> None:
        raise StorageError("the blobs of a retired run cannot be deleted")

    def write_reserved_record(self, value: bytes) -> None:
        raise StorageError("cannot write the reserved record of a retired run")

    def write_snapshot(self, epoch: int, blobs: Iterable[bytes]) -> None:
        raise StorageError(f"cannot write the snapshot of {epoch=} of a retired run")

    def delete_snapshot(self, epoch: int) -> None:
        raise StorageError(f"cannot delete the snapshot of {epoch=} of a retired run")
