"""Whole checkpoints as static files: `checkpoints.json`, and a directory `epoch-N` for each of its epochs.

Such a directory holds the digests of the checkpoint's chunks in `index`, and the chunks in the files `0`, `1` and so
on. Each file is verified alone, so a download resumes even if the server ignores range requests.
"""

import contextlib
import itertools
import logging
import shutil
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec

from loom_mesh.api.http_client import ApiError, MissingDataError, stream_response
from loom_mesh.chain.records import Index
from loom_mesh.crypto.blob_tree import Buffer, build_index_over_digests, split_chunks
from loom_mesh.crypto.hashing import DIGEST_BYTES, hash_bytes
from loom_mesh.errors import ChainError
from loom_mesh.filesystem.directories import create_directory
from loom_mesh.learning.data.urls import is_url, redact_url
from loom_mesh.storage.files import write_atomic_file
from loom_mesh.storage.interface import Store

logger = logging.getLogger(__name__)

MANIFEST_FILE_NAME = "checkpoints.json"
INDEX_FILE_NAME = "index"
FILE_BYTES = 16 << 20  # Rounded down to whole chunks.
MAX_MANIFEST_BYTES = 4096
RETAINED_CHECKPOINT_COUNT = 2  # Downloads of the previous one may be in progress.
TIMEOUT_SECONDS = 10.0
MIN_BYTES_PER_SECOND = 100_000  # The node's other snapshot jobs wait for the file in progress.
RETRY_DELAYS_SECONDS = (1.0, 2.0, 4.0, 8.0)

Item = TypeVar("Item")


class Manifest(msgspec.Struct, frozen=True):
    run_id: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]
    epochs: Annotated[tuple[Index, ...], msgspec.Meta(max_length=RETAINED_CHECKPOINT_COUNT)]
    version: Literal[1] = 1


class CheckpointMirror:
    """The `SnapshotMirror` of a directory or a URL. It holds one file in memory."""

    def __init__(self, location: str, run_id: bytes) -> None:
        self._location = location
        try:
            manifest = msgspec.json.decode(self._read_file(MANIFEST_FILE_NAME, MAX_MANIFEST_BYTES), type=Manifest)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise ValueError(f"{MANIFEST_FILE_NAME} of {redact_url(location)} is invalid: {str(error)!r}") from None
        if manifest.run_id != run_id.hex():
            raise ValueError(f"{redact_url(location)} holds run {manifest.run_id}, expected {run_id.hex()}")
        self.epochs = manifest.epochs

    def copy_chunks(self, epoch: int, root: bytes, chunk_bytes: int, store: Store) -> Iterator[tuple[int, int]]:
        index = self._read_with_retries(f"epoch-{epoch}/{INDEX_FILE_NAME}", FILE_BYTES)
        digests = list(map(bytes, split_chunks([index], DIGEST_BYTES)))
        index_blobs = build_index_over_digests(digests, chunk_bytes)
        if not index_blobs or hash_bytes(index_blobs[-1]) != root:
            raise ChainError(epoch, f"the mirror's checkpoint does not match the certified weights_root={root.hex()}")
        store.write_batch({}, index_blobs)  # The node finds the chunks to delete through them.
        stored_count = 0
        for file_index, expected in enumerate(_split_files(digests, chunk_bytes)):
            stored_count += len(expected)
            if not all(map(store.has_blob, expected)):
                content = self._read_with_retries(name := f"epoch-{epoch}/{file_index}", len(expected) * chunk_bytes)
                chunks = list(map(bytes, split_chunks([content], chunk_bytes)))
                if list(map(hash_bytes, chunks)) != expected:
                    raise ChainError(epoch, f"the mirror's file {name} does not match the certified weights_root")
                store.write_batch({}, chunks)
            elif stored_count < len(digests):
                continue
            yield stored_count, len(digests)

    def _read_with_retries(self, name: str, max_bytes: int) -> bytes:
        for delay_seconds in RETRY_DELAYS_SECONDS:
            try:
                return self._read_file(name, max_bytes)
            except MissingDataError:
                raise
            except ApiError as error:
                logger.warning("%s; retrying in %.0f s", error, delay_seconds)
                time.sleep(delay_seconds)
        return self._read_file(name, max_bytes)

    def _read_file(self, name: str, max_bytes: int) -> bytes:
        if is_url(self._location):
            limits = max_bytes, TIMEOUT_SECONDS, MIN_BYTES_PER_SECOND
            return b"".join(stream_response(self._location, f"/{name}", *limits))
        with Path(self._location, name).expanduser().open("rb") as file:
            return file.read(max_bytes + 1)


def open_mirror(location: str | None, run_id: bytes) -> CheckpointMirror | None:
    """A node starts without a mirror that fails, since a service keeps its options."""
    if location is None:
        return None
    try:
        mirror = CheckpointMirror(location, run_id)
    except (OSError, ValueError) as error:
        logger.warning("ignoring --weights-from, which must name the output of `loom publish`: %s", error)
        return None
    logger.info("--weights-from has epochs %s; the node uses one if that is faster than its peers", list(mirror.epochs))
    return mirror


def read_published_epochs(directory: Path, run_id: bytes) -> Sequence[int]:
    """Raise ValueError if `directory` holds another run."""
    return CheckpointMirror(str(directory), run_id).epochs if (directory / MANIFEST_FILE_NAME).exists() else ()


def publish_checkpoint(
    directory: Path, run_id: bytes, epoch: int, root: bytes, chunk_bytes: int, buffers: Iterable[Buffer]
) -> None:
    """The manifest names `epoch` only once its files are complete and match `root`. Earlier ones are then deleted."""
    earlier_epochs, digests = read_published_epochs(directory, run_id), list[bytes]()
    create_directory(epoch_directory := directory / f"epoch-{epoch}")
    with contextlib.ExitStack() as cleanup:
        if epoch not in earlier_epochs:
            cleanup.callback(shutil.rmtree, epoch_directory, ignore_errors=True)
        for file_index, chunks in enumerate(_split_files(split_chunks(buffers, chunk_bytes), chunk_bytes)):
            digests += map(hash_bytes, chunks)
            write_atomic_file(epoch_directory / str(file_index), b"".join(chunks))
        if hash_bytes(build_index_over_digests(digests, chunk_bytes)[-1]) != root:
            raise ChainError(epoch, f"the weights do not match weights_root={root.hex()}")
        write_atomic_file(epoch_directory / INDEX_FILE_NAME, b"".join(digests))
        cleanup.pop_all()
    epochs = tuple(dict.fromkeys([epoch, *earlier_epochs]))
    manifest = Manifest(run_id.hex(), epochs[:RETAINED_CHECKPOINT_COUNT])
    write_atomic_file(directory / MANIFEST_FILE_NAME, msgspec.json.encode(manifest) + b"\n")
    for old_epoch in epochs[RETAINED_CHECKPOINT_COUNT:]:
        shutil.rmtree(directory / f"epoch-{old_epoch}", ignore_errors=True)


def _split_files(chunks: Iterable[Item], chunk_bytes: int) -> Iterator[list[Item]]:
    remaining = iter(chunks)
    while file_chunks := list(itertools.islice(remaining, max(1, FILE_BYTES // chunk_bytes))):
        yield file_chunks
