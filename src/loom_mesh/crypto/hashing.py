"""SHA-256 digests of bytes and of structured values."""

import hashlib

import msgspec

DIGEST_BYTES = 32


def hash_bytes(data: bytes | memoryview) -> bytes:
    return hashlib.sha256(data).digest()


def hash_values(domain: str, *values: object) -> bytes:
    """Hash the canonical MessagePack encoding of `values`. `domain` separates the uses of one value."""
    return hash_bytes(msgspec.msgpack.encode((domain, *values), order="deterministic"))
