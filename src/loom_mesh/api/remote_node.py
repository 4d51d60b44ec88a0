"""The routes of a node's API that a `RunReader` reads."""

import glob
from pathlib import Path

import msgspec
from tqdm import tqdm

from loom_mesh.api.http_client import ApiError, fetch_json, stream_response
from loom_mesh.api.views import CheckpointView
from loom_mesh.audit.run_readers import open_run_reader
from loom_mesh.crypto.blob_tree import build_index_blobs
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.errors import ChainError
from loom_mesh.filesystem.locks import hold_temporary_lock
from loom_mesh.learning.data.urls import redact_url
from loom_mesh.storage.archive import decode_value
from loom_mesh.storage.files import sync_file
from loom_mesh.stored_runs.interface import LedgerPage, RemoteSource, RunHeader, RunReader

MAX_STATE_BYTES = 256 << 20
MAX_PROOF_BYTES = 4096
MAX_HEADER_BYTES = 2**20  # Of a checkpoint, beyond its estimated size.
WEIGHTS_TIMEOUT_SECONDS = 3600.0  # The node may have to apply or restore many deltas before it sends the first byte.
REBUILD_BYTES_PER_SECOND = 5e6  # Extends the timeout of a checkpoint by its size.


class RemoteNode(RemoteSource):
    def __init__(self, url: str, timeout_seconds: float | None = None) -> None:
        self.url, self._timeout_seconds = url, timeout_seconds or WEIGHTS_TIMEOUT_SECONDS
        self.verified_entries: dict[int, bytes] = {}  # By epoch. They replace the node's responses.

    def fetch_latest_epoch(self) -> int:
        return fetch_json(self.url, "/v1/checkpoints/latest", CheckpointView).epoch

    def fetch_entry(self, epoch: int) -> bytes:
        if epoch in self.verified_entries:
            return self.verified_entries[epoch]
        return fetch_json(self.url, f"/v1/checkpoints/{epoch}", CheckpointView, self._timeout_seconds).entry or b""

    def fetch_ledger_page(self, first_epoch: int) -> LedgerPage:
        if (page := decode_value(self._fetch_bytes(f"/v1/ledger/{first_epoch}"), LedgerPage)) is None:
            raise ChainError(first_epoch, "the ledger is malformed")
        return page

    def fetch_state(self, epoch: int) -> bytes:
        return self._fetch_bytes(f"/v1/checkpoints/{epoch}/state")

    def fetch_history_path(self, epoch: int) -> list[bytes]:
        return decode_value(self._fetch_bytes(f"/v1/checkpoints/{epoch}/proof", MAX_PROOF_BYTES), list[bytes]) or []

    def fetch_late_proofs(self) -> bytes:
        return self._fetch_bytes("/v1/late-proofs")

    def fetch_part(self, epoch: int, digest: bytes, max_bytes: int) -> bytes:
        blob = self._fetch_bytes(f"/v1/checkpoints/{epoch}/parts/{digest.hex()}", max_bytes)
        if hash_bytes(blob) != digest:
            raise ChainError(epoch, f"the delta slice {digest.hex()} does not match its digest")
        return blob

    def download_checkpoint(self, header: RunHeader, epoch: int, weights_root: bytes, path: Path) -> None:
        """Calls with the same `path` run one at a time, also in different processes."""
        partial_path = path.with_name(f"{path.name}.{weights_root[:8].hex()}.partial")
        with hold_temporary_lock(path.with_name(f"{path.name}.partial.lock")):
            for stale_path in path.parent.glob(f"{glob.escape(path.name)}.{'[0-9a-f]' * 16}.partial"):
                if stale_path != partial_path:
                    stale_path.unlink()
            # The bytes of an earlier attempt may be false, which says nothing about this node.
            for _ in range(1 + partial_path.exists()):
                if self._complete_file(header, epoch, partial_path) == weights_root:
                    partial_path.replace(path)
                    return
                partial_path.unlink()
        raise ChainError(epoch, f"the weights do not match weights_root={weights_root.hex()!r}")

    def _complete_file(self, header: RunHeader, epoch: int, path: Path) -> bytes | None:
        """Append the rest of the checkpoint, and return the root of the file."""
        byte_count = header.checkpoint_bytes
        timeout_seconds = self._timeout_seconds + byte_count / REBUILD_BYTES_PER_SECOND
        try:
            with path.open("a+b") as file:
                route = f"/v1/checkpoints/{epoch}/weights?offset={file.tell()}"
                with tqdm(
                    desc="download",
                    total=byte_count,
                    initial=file.tell(),
                    unit="B",
                    unit_scale=True,
                    leave=False,
                    disable=None,
                ) as progress:
                    for chunk in stream_response(self.url, route, byte_count + MAX_HEADER_BYTES, timeout_seconds):
                        progress.update(file.write(chunk))
                sync_file(file)
                file.seek(0)
                index_blobs = build_index_blobs(iter(lambda: file.read(2**20), b""), header.chunk_bytes)
        except ApiError:
            if not 0 < path.stat().st_size <= byte_count:
                path.unlink()
            raise
        return hash_bytes(index_blobs[-1]) if index_blobs else None

    def _fetch_bytes(self, path: str, max_bytes: int = MAX_STATE_BYTES) -> bytes:
        return b"".join(stream_response(self.url, path, max_bytes, self._timeout_seconds))


def open_remote_run(url: str) -> RunReader:
    """The caller checks the run id."""
    encoded_genesis = bytes(fetch_json(url, "/v1/genesis", msgspec.Raw))
    try:
        return open_run_reader(encoded_genesis, RemoteNode(url))
    except (ValueError, OverflowError) as error:  # The hash of the genesis takes no integer above 64 bits.
        raise ApiError(f"GET {redact_url(url)}/v1/genesis returned an unexpected response: {str(error)!r}") from None
