"""Reads a directory whose node has pruned deltas. No peer serves those of a retired run, so they are recomputed."""

import contextlib
import tempfile
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.errors import ChainError, MissingBlobError
from loom_mesh.stored_runs.genesis_5.audit.restore import restore_deltas
from loom_mesh.stored_runs.genesis_5.learning.interface import Learner
from loom_mesh.stored_runs.genesis_5.storage.archive import Archive


class _OverlayArchive(Archive):
    """Writes blobs to temporary files, since the store is open for reading only."""

    def __init__(self, archive: Archive, resources: contextlib.ExitStack) -> None:
        super().__init__(archive.rules, archive.store)
        self._directory = Path(resources.enter_context(tempfile.TemporaryDirectory(prefix="loom-deltas-")))

    def write_values(self, values: Mapping[str, object], blobs: Iterable[bytes] = ()) -> None:
        for blob in blobs:
            (self._directory / hash_bytes(blob).hex()).write_bytes(blob)

    def read_blob(self, epoch: int, digest: bytes) -> bytes:
        path = self._directory / digest.hex()
        return path.read_bytes() if path.exists() else super().read_blob(epoch, digest)


class DeltaRestorer:
    def __init__(self, archive: Archive, learner: Learner, resources: contextlib.ExitStack) -> None:
        self._archive, self._learner, self._resources = archive, learner, resources
        self._restoration: Iterator[int] = iter(())

    def read_blob(self, epoch: int, digest: bytes) -> bytes:
        """Return a part of the delta of `epoch`. Calls with ascending epochs continue one replay."""
        try:
            return self._archive.read_blob(epoch, digest)
        except MissingBlobError:
            if not isinstance(self._archive, _OverlayArchive):
                self._archive = _OverlayArchive(self._archive, self._resources)
            # The tasks of an era need the deltas before it, unless a snapshot precedes the era.
            replays = [restore_deltas(self._archive, self._learner, lambda: False, start) for start in (epoch, 1)]
            for restoration in (self._restoration, *replays):
                with contextlib.suppress(ChainError):
                    if any(restored_epoch >= epoch for restored_epoch in restoration):
                        self._restoration = restoration
                        return self._archive.read_blob(epoch, digest)
            raise
