import os

import pytest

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
