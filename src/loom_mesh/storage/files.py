"""Crash-safe file replacement."""

import contextlib
import errno
import os
import secrets
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import filelock

from loom_mesh.filesystem.directories import sync_descriptor, sync_directory


@contextlib.contextmanager
def open_atomic_file(path: Path, mode: int = 0o666, *, is_exclusive: bool = False) -> Iterator[BinaryIO]:
    """Yield a temporary file that replaces `path` once it is complete and synced. `mode` is reduced by the umask.

    With `is_exclusive`, raise FileExistsError if `path` exists by then.
    """
    temporary_path = path.with_name(f"{path.name}.{secrets.token_hex(4)}.tmp")
    try:
        with open(temporary_path, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            yield file
            sync_file(file)
        if is_exclusive:
            _rename_exclusively(temporary_path, path)
        else:
            temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_directory(path.parent)


def _rename_exclusively(source: Path, target: Path) -> None:
    """Unlike a hard link, a lock works on every file system. Unlike an empty `target`, it ends with the process."""
    lock_path = target.with_name(f"{target.name}.lock.tmp")
    with filelock.FileLock(lock_path):
        if not (has_target := os.path.lexists(target)):
            source.replace(target)
    with contextlib.suppress(OSError):  # `target` now exists, so no later caller depends on the lock.
        lock_path.unlink()
    if has_target:
        raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), str(target))


def write_atomic_file(path: Path, data: bytes, mode: int = 0o666, *, is_exclusive: bool = False) -> None:
    with open_atomic_file(path, mode, is_exclusive=is_exclusive) as file:
        file.write(data)


def sync_file(file: BinaryIO) -> None:
    file.flush()
    sync_descriptor(file.fileno(), file.name)
