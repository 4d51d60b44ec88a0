"""Writes the files that `checkpoint_mirror` reads, in a directory that may also hold the user's files.

A publication changes a directory `epoch-N` only if the manifest or the journal names N, or if that has no file with one
of the mirror's names. It deletes only files with such names. The journal lets it finish the work of a killed command.
"""

import contextlib
import re
from collections.abc import Collection, Iterable
from pathlib import Path

import msgspec

from loom_mesh.api.checkpoint_mirror import (
    INDEX_FILE_NAME,
    MANIFEST_FILE_NAME,
    RETAINED_CHECKPOINT_COUNT,
    Manifest,
    read_manifest,
    split_files,
)
from loom_mesh.crypto.blob_tree import Buffer, build_index_over_digests, split_chunks
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.errors import ChainError
from loom_mesh.filesystem.directories import create_directory
from loom_mesh.storage.archive import decode_value
from loom_mesh.storage.files import write_atomic_file

JOURNAL_FILE_NAME = ".checkpoint-journal"  # The epochs whose files the manifest may not name.
_TEMPORARY_SUFFIX = r"\.[0-9a-f]{8}\.tmp"  # That of `write_atomic_file`.
_UNVERIFIED_SUFFIX = ".00000000.tmp"
# Release 0.4.0 named the index file `index`.
_VERIFIED_FILE_NAME = re.compile(rf"([0-9]+|index|{re.escape(INDEX_FILE_NAME)})")
_EPOCH_FILE_NAME = re.compile(rf"{_VERIFIED_FILE_NAME.pattern}({_TEMPORARY_SUFFIX})*")
_TEMPORARY_FILE_NAME = re.compile(
    rf"({re.escape(MANIFEST_FILE_NAME)}|{re.escape(JOURNAL_FILE_NAME)}){_TEMPORARY_SUFFIX}"
)


def read_own_manifest(directory: Path, run_id: bytes, ancestor_run_ids: Collection[bytes] = ()) -> Manifest:
    """Raise ValueError if `directory` holds a run other than `run_id` and `ancestor_run_ids`."""
    if not (directory / MANIFEST_FILE_NAME).exists():
        return Manifest(run_id.hex(), ())
    if bytes.fromhex((manifest := read_manifest(str(directory))).run_id) not in (run_id, *ancestor_run_ids):
        advice = "a successor replaces it only if --run-id names that successor"
        raise ValueError(f"{directory} holds run {manifest.run_id}, expected {run_id.hex()}; {advice}")
    return manifest


def publish_checkpoint(
    directory: Path,
    run_id: bytes,
    epoch: int,
    root: bytes,
    chunk_bytes: int,
    buffers: Iterable[Buffer],
    ancestor_run_ids: Collection[bytes] = (),
) -> None:
    """No published file changes until all of `buffers` are stored and match `root`. The caller holds a lock.

    The latest other checkpoint of the same run stays.
    """
    _delete_unlisted_files(directory)
    earlier, epoch_directory = read_own_manifest(directory, run_id, ancestor_run_ids), directory / f"epoch-{epoch}"
    if epoch not in earlier.epochs and (paths := _list_files(epoch_directory, _EPOCH_FILE_NAME)):
        raise FileExistsError(f"{paths[0]} is not part of this mirror; move it, or use another --output-directory")
    write_atomic_file(directory / JOURNAL_FILE_NAME, msgspec.msgpack.encode([epoch, *earlier.epochs]))
    try:
        create_directory(epoch_directory)
        digests, unverified_paths = list[bytes](), list[Path]()
        for file_index, chunks in enumerate(split_files(split_chunks(buffers, chunk_bytes), chunk_bytes)):
            digests += map(hash_bytes, chunks)
            unverified_paths.append(path := epoch_directory / f"{file_index}{_UNVERIFIED_SUFFIX}")
            write_atomic_file(path, b"".join(chunks))
        if hash_bytes(build_index_over_digests(digests, chunk_bytes)[-1]) != root:
            raise ChainError(epoch, f"the weights do not match weights_root={root.hex()}")
        if earlier.run_id != run_id.hex():  # Both runs may have a checkpoint with this number.
            _write_manifest(directory, earlier := Manifest(run_id.hex(), ()))
            _delete_files(epoch_directory, _VERIFIED_FILE_NAME)
        for file_index, path in enumerate(unverified_paths):
            path.replace(epoch_directory / str(file_index))
        write_atomic_file(epoch_directory / INDEX_FILE_NAME, b"".join(digests))  # It also syncs the renames.
        epochs = epoch, *sorted(set(earlier.epochs) - {epoch}, reverse=True)
        _write_manifest(directory, Manifest(run_id.hex(), epochs[:RETAINED_CHECKPOINT_COUNT]))
    finally:
        _delete_unlisted_files(directory)


def _write_manifest(directory: Path, manifest: Manifest) -> None:
    write_atomic_file(directory / MANIFEST_FILE_NAME, msgspec.json.encode(manifest) + b"\n")


def _delete_unlisted_files(directory: Path) -> None:
    _delete_files(directory, _TEMPORARY_FILE_NAME)
    if not (journal_path := directory / JOURNAL_FILE_NAME).exists():
        return
    listed_epochs = read_manifest(str(directory)).epochs if (directory / MANIFEST_FILE_NAME).exists() else ()
    for epoch in decode_value(journal_path.read_bytes(), list[int]) or ():
        epoch_directory = directory / f"epoch-{epoch}"
        if epoch in listed_epochs:
            _delete_files(epoch_directory, re.compile(rf"(?=.*\.tmp){_EPOCH_FILE_NAME.pattern}"))
            continue
        _delete_files(epoch_directory, _EPOCH_FILE_NAME)
        with contextlib.suppress(OSError):  # It holds other files.
            epoch_directory.rmdir()
    journal_path.unlink()


def _list_files(directory: Path, name_pattern: re.Pattern[str]) -> list[Path]:
    return [path for path in directory.glob("*") if name_pattern.fullmatch(path.name)]


def _delete_files(directory: Path, name_pattern: re.Pattern[str]) -> None:
    for path in filter(Path.is_file, _list_files(directory, name_pattern)):
        path.unlink()
