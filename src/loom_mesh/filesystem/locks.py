"""A lock between processes that leaves no file behind."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

import filelock


@contextlib.contextmanager
def hold_temporary_lock(path: Path, timeout_seconds: float = -1) -> Iterator[None]:
    """Raise `filelock.Timeout` after `timeout_seconds`, unless that is negative.

    The holder deletes the file before it unlocks it. A waiter may then lock the deleted file, so it starts again
    unless `path` has named one file from before its attempt until after it.
    """
    while True:
        with path.open("ab") as file, filelock.FileLock(path, timeout_seconds):
            try:
                is_current = os.path.samestat(os.fstat(file.fileno()), path.stat())
            except FileNotFoundError:
                is_current = False
            if is_current:
                try:
                    yield
                finally:
                    file.close()
                    with contextlib.suppress(OSError):  # Windows deletes no open file; filelock does so afterwards.
                        path.unlink()
                return
