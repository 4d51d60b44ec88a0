"""The file that holds a secret, from which a node's or an operator's keys are derived."""

import secrets
import stat
import sys
from hashlib import sha256
from pathlib import Path

import msgspec

from loom_mesh.crypto.keys import SECRET_BYTES
from loom_mesh.filesystem.directories import create_directory
from loom_mesh.storage.files import write_atomic_file

KEY_FILE_VERSION = 1


class _KeyFile(msgspec.Struct):
    version: int
    secret: str
    checksum: str  # Without it, a damaged secret would be a valid new identity.


def create_key_file(path: Path, secret: bytes | None = None) -> bytes:
    """Write `secret`, or a random one, with private permissions, and return it. An existing key is never replaced."""
    secret = secrets.token_bytes(SECRET_BYTES) if secret is None else secret
    if len(secret) != SECRET_BYTES:
        raise ValueError(f"secret has {len(secret)} bytes; expected {SECRET_BYTES}")
    create_directory(path.parent)
    contents = _KeyFile(KEY_FILE_VERSION, secret.hex(), _compute_checksum(secret))
    try:
        write_atomic_file(path, msgspec.json.encode(contents) + b"\n", mode=0o600, is_exclusive=True)
    except FileExistsError:
        raise FileExistsError(f"key file {path} already exists; replacing it would lose its identity") from None
    return secret


def read_key_file(path: Path) -> bytes:
    if not path.exists():
        raise FileNotFoundError(
            f"key file {path} is missing; restore it from a backup, or create a new identity with `loom keygen`"
        )
    mode = stat.S_IMODE(path.stat().st_mode)
    if sys.platform != "win32" and mode & 0o077:
        raise PermissionError(f"key file {path} has mode {mode:o}, so other users can access it; run `chmod 600` on it")
    try:
        contents = msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=_KeyFile)
        secret = bytes.fromhex(contents.secret)
    except (ValueError, msgspec.DecodeError) as error:
        raise ValueError(f"key file {path} is damaged ({error}); restore it from a backup") from None
    if contents.version != KEY_FILE_VERSION:
        raise ValueError(f"key file {path} has version {contents.version}; expected {KEY_FILE_VERSION}")
    if len(secret) != SECRET_BYTES or contents.checksum != _compute_checksum(secret):
        raise ValueError(f"key file {path} is damaged (checksum mismatch); restore it from a backup")
    return secret


def _compute_checksum(secret: bytes) -> str:
    return sha256(b"loom-mesh key file" + secret).hexdigest()[:8]
