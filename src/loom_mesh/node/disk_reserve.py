"""A file whose space lets a node start on a full disk: opening the database and `runtime.json` need a few blocks."""

import contextlib
import os
import shutil
from pathlib import Path

from loom_mesh.storage.files import write_atomic_file

RESERVE_BYTES = 256 << 10


def is_disk_full(path: Path) -> bool:
    return path.exists() and shutil.disk_usage(path).free < 4 * RESERVE_BYTES


def create_reserve(path: Path) -> None:
    if not (path.exists() or is_disk_full(path.parent)):
        with contextlib.suppress(OSError):
            write_atomic_file(path, os.urandom(RESERVE_BYTES))  # A file system cannot compress random bytes.
