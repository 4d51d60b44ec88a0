"""Directories that survive a power loss."""

import os
import shutil
import sys
from pathlib import Path

_JUNCTION_REPARSE_TAG = 0xA0000003  # `stat` has it only on Windows, and `Path.is_junction` needs Python 3.12.


def sync_descriptor(descriptor: int, path: object) -> None:
    """Unlike that of `os.fsync`, the error names `path`."""
    try:
        os.fsync(descriptor)
    except OSError as error:
        error.filename = error.filename or str(path)
        raise


def sync_directory(path: Path) -> None:
    if sys.platform != "win32":  # Windows cannot open a directory; NTFS journals its entries.
        descriptor = os.open(path, os.O_RDONLY)
        try:
            sync_descriptor(descriptor, path)
        finally:
            os.close(descriptor)


def create_directory(path: Path) -> None:
    """Create `path` and its missing parents, and sync each new entry."""
    missing_paths = [item for item in (path, *path.parents) if not item.exists()]
    path.mkdir(parents=True, exist_ok=True)
    for item in missing_paths:
        sync_directory(item.parent)


def is_link(path: Path) -> bool:
    """Return whether `path` is a symbolic link or a Windows junction, even if its target is missing."""
    try:
        return path.is_symlink() or getattr(path.lstat(), "st_reparse_tag", 0) == _JUNCTION_REPARSE_TAG
    except (FileNotFoundError, NotADirectoryError):
        return False


def create_directory_link(path: Path, target: Path) -> None:
    """`target` can be relative to the parent of `path`. On Windows, only a junction needs no privilege."""
    try:
        path.symlink_to(target, target_is_directory=True)
    except OSError:
        if sys.platform == "win32":
            import _winapi

            _winapi.CreateJunction(str(path.parent.resolve() / target), str(path))
        else:
            raise
    sync_directory(path.parent)


def sync_tree(directory: Path) -> None:
    for path in directory.iterdir():
        if path.is_dir():
            sync_tree(path)
        else:
            with path.open("r+b") as file:  # Windows syncs only files that are open for writing.
                sync_descriptor(file.fileno(), path)
    sync_directory(directory)


def measure_free_disk_bytes(path: Path) -> int:
    """Return the free space of the disk that holds `path`, or would hold it once created."""
    return shutil.disk_usage(next(item for item in (path, *path.parents) if item.exists())).free
