"""Directories that survive a power loss."""

import os
import shutil
import sys
from pathlib import Path


def sync_directory(path: Path) -> None:
    if sys.platform != "win32":  # Windows cannot open a directory; NTFS journals its entries.
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def create_directory(path: Path) -> None:
    """Create `path` and its missing parents, and sync each new entry."""
    missing_paths = [item for item in (path, *path.parents) if not item.exists()]
    path.mkdir(parents=True, exist_ok=True)
    for item in missing_paths:
        sync_directory(item.parent)


def sync_tree(directory: Path) -> None:
    for path in directory.iterdir():
        if path.is_dir():
            sync_tree(path)
        else:
            with path.open("r+b") as file:  # Windows syncs only files that are open for writing.
                os.fsync(file.fileno())
    sync_directory(directory)


def measure_free_disk_bytes(path: Path) -> int:
    """Return the free space of the disk that holds `path`, or would hold it once created."""
    return shutil.disk_usage(next(item for item in (path, *path.parents) if item.exists())).free
