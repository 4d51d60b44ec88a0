"""A second copy of one record, outside SQLite, which silently drops every commit after a damaged frame of its log."""

import os
from hashlib import sha256
from pathlib import Path

from loom_mesh.filesystem.directories import sync_directory
from loom_mesh.storage.files import sync_file

_DIGEST_BYTES = 32
_LENGTH_BYTES = 4


def allocate_mirror(path: Path, value_bytes: int) -> None:
    """Extend the file without changing its value, so that a later one of `value_bytes` needs no free block."""
    with path.open("ab") as file:
        if (missing_bytes := _DIGEST_BYTES + _LENGTH_BYTES + value_bytes - file.tell()) > 0:
            file.write(os.urandom(missing_bytes))  # A file system cannot compress random bytes.
            sync_file(file)
            sync_directory(path.parent)


def write_mirror(path: Path, value: bytes) -> None:
    """Overwrite the file in place, which takes one sync. A torn write reads as None."""
    is_new = not path.exists()
    with open(path, "wb", opener=lambda name, flags: os.open(name, flags & ~os.O_TRUNC, 0o666)) as file:
        file.write(sha256(value).digest() + len(value).to_bytes(_LENGTH_BYTES) + value)
        sync_file(file)
    if is_new:
        sync_directory(path.parent)


def read_mirror(path: Path) -> bytes | None:
    try:
        data = path.read_bytes()
    except OSError:
        return None
    start = _DIGEST_BYTES + _LENGTH_BYTES
    value = data[start : start + int.from_bytes(data[_DIGEST_BYTES:start])]
    return value if sha256(value).digest() == data[:_DIGEST_BYTES] else None
