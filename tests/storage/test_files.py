import errno
import os
import sys

import pytest

from loom_mesh.filesystem.directories import sync_directory
from loom_mesh.storage.files import write_atomic_file


def test_interrupted_exclusive_write_can_be_repeated_once(tmp_path, monkeypatch):
    def crash_process(*paths):
        raise SystemExit

    path = tmp_path / "node.key"
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(os, "replace", crash_process)
        write_atomic_file(path, b"first", is_exclusive=True)
    write_atomic_file(path, b"second", is_exclusive=True)
    with pytest.raises(FileExistsError):
        write_atomic_file(path, b"third", is_exclusive=True)
    assert (list(tmp_path.iterdir()), path.read_bytes()) == ([path], b"second")


def test_failed_sync_names_its_file_or_directory(tmp_path, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    monkeypatch.setattr(os, "fsync", fail_sync)
    with pytest.raises(OSError, match=r"node\.key") as failure:
        write_atomic_file(tmp_path / "node.key", b"")
    assert failure.value.errno == errno.EIO
    if sys.platform != "win32":
        with pytest.raises(OSError, match=tmp_path.name):
            sync_directory(tmp_path)
