"""Creating an output directory atomically."""

import contextlib
import json
import shutil
from collections.abc import Iterator
from pathlib import Path

import filelock

from loom_mesh.filesystem.directories import create_directory, sync_directory, sync_tree
from loom_mesh.filesystem.locks import hold_temporary_lock

_PARTIAL_NAME = ".partial-output"


@contextlib.contextmanager
def create_output_directory(output_directory: Path) -> Iterator[Path]:
    """Yield a staging directory that becomes the synced `output_directory` on success and is removed on failure.

    What a killed call has left for the same `output_directory` is removed first.
    """
    error = FileExistsError(f"output_directory={str(output_directory)!r} exists and is not an empty directory")
    output_directory = output_directory.resolve()
    # An existing directory may be a mount point or the working directory, so it is filled instead of replaced.
    if is_existing := output_directory.exists():
        partial_directory = output_directory / _PARTIAL_NAME
        if not output_directory.is_dir() or (any(output_directory.iterdir()) and not partial_directory.is_dir()):
            raise error
    else:
        partial_directory = output_directory.with_name(f"{_PARTIAL_NAME}-{output_directory.name}")
    staging_directory, journal_path = partial_directory / "output", partial_directory / "moved-files.json"
    with _lock_directory(partial_directory, output_directory):
        try:
            _discard_output(staging_directory, journal_path, output_directory)
            if output_directory.exists() and set(output_directory.iterdir()) - {partial_directory}:
                raise error
            staging_directory.mkdir()
            yield staging_directory
            sync_tree(staging_directory)
            if is_existing:
                inodes = {path.name: path.stat().st_ino for path in staging_directory.iterdir()}
                journal_path.write_text(json.dumps(inodes))
                for name in inodes:
                    (staging_directory / name).rename(output_directory / name)
                journal_path.unlink()
            else:
                staging_directory.rename(output_directory)
            sync_directory(partial_directory)
            sync_directory(partial_directory.parent)
        finally:
            _discard_output(staging_directory, journal_path, output_directory)


@contextlib.contextmanager
def _lock_directory(partial_directory: Path, output_directory: Path) -> Iterator[None]:
    create_directory(partial_directory)
    try:
        with contextlib.ExitStack() as resources:
            try:
                resources.enter_context(hold_temporary_lock(partial_directory / "lock", timeout_seconds=0))
            except (filelock.Timeout, FileNotFoundError):
                message = f"another command is writing output_directory={str(output_directory)!r}"
                raise FileExistsError(message) from None
            yield
    finally:
        with contextlib.suppress(OSError):  # Another command uses the directory, or a download in it will resume.
            partial_directory.rmdir()


def _discard_output(staging_directory: Path, journal_path: Path, output_directory: Path) -> None:
    """Remove the staged files, including those that an interrupted call has already moved to `output_directory`."""
    with contextlib.suppress(FileNotFoundError, json.JSONDecodeError):  # Nothing has been moved.
        for name, inode in json.loads(journal_path.read_text()).items():
            if (path := output_directory / name).exists() and path.stat().st_ino == inode:
                path.rename(staging_directory / name)
    journal_path.unlink(missing_ok=True)
    shutil.rmtree(staging_directory, ignore_errors=True)
