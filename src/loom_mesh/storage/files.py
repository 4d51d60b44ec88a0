"""Crash-safe file replacement."""

import contextlib
import os
import secrets
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from loom_mesh.filesystem.directories import sync_directory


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
            path.touch(mode, exist_ok=False)  # Unlike a hard link, this works on every file system.
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_directory(path.parent)


def write_atomic_file(path: Path, data: bytes, mode: int = 0o666, *, is_exclusive: bool = False) -> None:
    with open_atomic_file(path, mode, is_exclusive=is_exclusive) as file:
        file.write(data)


def sync_file(file: BinaryIO) -> None:
    file.flush()
    os.fsync(file.fileno())
