"""Reads whole checkpoints from static files: `checkpoints.json`, and a directory `epoch-N` for each of its epochs.

Such a directory holds the digests of the checkpoint's chunks in `digests.bin`, and the chunks in the files `0`, `1` and
so on. Each file is verified alone, so a download resumes even if the server ignores range requests.
"""

import itertools
import logging
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec

from loom_mesh.api.http_client import ApiError, DeadlineError, limit_request_time, send_request
from loom_mesh.chain.records import Index
from loom_mesh.crypto.blob_tree import build_index_over_digests, split_chunks
from loom_mesh.crypto.hashing import DIGEST_BYTES, hash_bytes
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.urls import is_url, redact_url
from loom_mesh.sync.catch_up.snapshot_download import MirrorStep

logger = logging.getLogger(__name__)

MANIFEST_FILE_NAME = "checkpoints.json"
INDEX_FILE_NAME = "digests.bin"  # Servers with "clean URLs" redirect the name `index`.
FILE_BYTES = 16 << 20  # Rounded down to whole chunks.
MAX_MANIFEST_BYTES = 4096
RETAINED_CHECKPOINT_COUNT = 2  # Downloads of the previous one may be in progress.
TIMEOUT_SECONDS = 10.0
MIN_BYTES_PER_SECOND = 100_000
RETRY_DELAYS_SECONDS = (1.0, 2.0, 4.0, 8.0)
MAX_RETRY_AFTER_SECONDS = 60.0  # If the server asks for a longer delay, the peers are faster.
MANIFEST_RETRY_DELAYS_SECONDS = (0.25, 0.5, 1.0)  # The start of the node waits for them.

Item = TypeVar("Item")


class Manifest(msgspec.Struct, frozen=True):
    run_id: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]
    epochs: Annotated[tuple[Index, ...], msgspec.Meta(max_length=RETAINED_CHECKPOINT_COUNT)]
    version: Literal[1, 2] = 2  # Version 1, of release 0.4.0, names the index file `index`.


def read_manifest(location: str) -> Manifest:
    with limit_request_time(TIMEOUT_SECONDS):
        limits = MAX_MANIFEST_BYTES, MANIFEST_RETRY_DELAYS_SECONDS, TIMEOUT_SECONDS / 2
        content = _read_file(location, MANIFEST_FILE_NAME, *limits)
    try:
        return msgspec.json.decode(content, type=Manifest)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ValueError(f"{MANIFEST_FILE_NAME} of {redact_url(location)} is invalid: {str(error)!r}") from None


class CheckpointMirror:
    """The `SnapshotMirror` of a directory or a URL. It holds one file in memory."""

    def __init__(self, location: str, run_id: bytes) -> None:
        if (manifest := read_manifest(location)).run_id != run_id.hex():
            raise ValueError(f"{redact_url(location)} holds run {manifest.run_id}, expected {run_id.hex()}")
        self._location, self.epochs = location, manifest.epochs
        self._index_name = "index" if manifest.version == 1 else INDEX_FILE_NAME

    def fetch_blobs(
        self, epoch: int, root: bytes, chunk_bytes: int, max_chunk_count: int, has_blob: Callable[[bytes], bool]
    ) -> Iterator[MirrorStep]:
        def read_file(name: str, max_bytes: int) -> bytes:
            limits = max_bytes, RETRY_DELAYS_SECONDS, MAX_RETRY_AFTER_SECONDS
            return _read_file(self._location, f"epoch-{epoch}/{name}", *limits)

        index = read_file(self._index_name, max_chunk_count * DIGEST_BYTES)
        digests = list(map(bytes, split_chunks([index], DIGEST_BYTES)))
        index_blobs = build_index_over_digests(digests, chunk_bytes)
        if not index_blobs or hash_bytes(index_blobs[-1]) != root:
            raise ChainError(epoch, f"the mirror's checkpoint does not match the certified weights_root={root.hex()}")
        stored_count = 0
        for file_index, expected in enumerate(split_files(digests, chunk_bytes)):
            stored_count, chunks = stored_count + len(expected), []
            if not all(map(has_blob, expected)):
                content = read_file(str(file_index), len(expected) * chunk_bytes)
                chunks = list(map(bytes, split_chunks([content], chunk_bytes)))
                if list(map(hash_bytes, chunks)) != expected:
                    name = f"epoch-{epoch}/{file_index}"
                    raise ChainError(epoch, f"the mirror's file {name} does not match the certified weights_root")
            elif stored_count < len(digests):
                continue
            yield MirrorStep(index_blobs + chunks, stored_count, len(digests))
            index_blobs = []  # They come first, since the node finds the chunks to delete through them.


def open_mirror(location: str | None, run_id: bytes) -> CheckpointMirror | None:
    """A node starts without a mirror that fails, since a service keeps its options."""
    if location is None:
        return None
    try:
        mirror = CheckpointMirror(location, run_id)
    except (OSError, ValueError) as error:
        is_outage = isinstance(error, DeadlineError) or (isinstance(error, ApiError) and error.is_temporary)
        cause = "whose server fails at present" if is_outage else "which must name the output of `loom publish`"
        logger.warning("ignoring --weights-from, %s: %s", cause, error)
        return None
    logger.info("--weights-from has epochs %s; the node uses one if that is faster than its peers", list(mirror.epochs))
    return mirror


def split_files(chunks: Iterable[Item], chunk_bytes: int) -> Iterator[list[Item]]:
    remaining = iter(chunks)
    while file_chunks := list(itertools.islice(remaining, max(1, FILE_BYTES // chunk_bytes))):
        yield file_chunks


def _read_file(
    location: str, name: str, max_bytes: int, retry_delays_seconds: Sequence[float], max_retry_after_seconds: float
) -> bytes:
    if not is_url(location):
        with Path(location, name).expanduser().open("rb") as file:
            return file.read(max_bytes + 1)
    delays = list(retry_delays_seconds)
    while True:
        try:
            return b"".join(send_request(location, f"/{name}", max_bytes, TIMEOUT_SECONDS, MIN_BYTES_PER_SECOND))
        except ApiError as error:
            if not (error.is_temporary and delays) or error.retry_after_seconds > max_retry_after_seconds:
                raise
            delay_seconds = max(delays.pop(0), error.retry_after_seconds)
            logger.warning("%s; retrying in %.3g s", error, delay_seconds)
        time.sleep(delay_seconds)
