import sys

import pytest

from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.key_file import create_key_file, read_key_file


def test_second_lock_holder_is_refused_until_the_first_exits(tmp_path):
    for _ in range(2):
        with (
            DataDirectory(tmp_path).hold_lock(),
            pytest.raises(OSError, match="in use by another node process"),
            DataDirectory(tmp_path).hold_lock(),
        ):
            pass


def test_key_is_neither_created_implicitly_nor_replaced(tmp_path):
    path = tmp_path / "node.key"
    with pytest.raises(FileNotFoundError, match="restore it from a backup"):
        read_key_file(path)
    seed = create_key_file(path)
    with pytest.raises(FileExistsError):
        create_key_file(path)
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes() + b"\r\n\r\n")
    assert read_key_file(path) == seed


@pytest.mark.skipif(sys.platform == "win32", reason="POSIX permissions")
def test_key_readable_by_other_users_is_refused(tmp_path):
    path = tmp_path / "node.key"
    create_key_file(path)
    path.chmod(0o644)
    with pytest.raises(PermissionError, match="mode 644"):
        read_key_file(path)


def test_damaged_key_never_becomes_another_identity(tmp_path):
    path = tmp_path / "node.key"
    create_key_file(path, bytes(range(32)))
    original = path.read_bytes().strip()
    for offset in range(len(original)):
        for mask in (0x01, 0x80):
            path.write_bytes(original[:offset] + bytes([original[offset] ^ mask]) + original[offset + 1 :])
            with pytest.raises(ValueError, match="key file"):
                read_key_file(path)
