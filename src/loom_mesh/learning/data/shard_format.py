"""The stored format of prepared data: manifest.json, tokenizer.json and shards/<root hash>.bin.

A shard is a Merkle tree, stored level by level: little-endian tokens, the SHA-256 of each 4 KiB block of the tokens,
and the SHA-256 of each 4 KiB block of those hashes. The last level fits one block, whose SHA-256 is the root hash.
The SHA-256 of manifest.json is the run's `data.content_hash`.
"""

import hashlib
from typing import Annotated, Literal, TypeAlias

import msgspec

from loom_mesh.learning.data.config import DataError

FORMAT_VERSION = 1
MANIFEST_FILE_NAME = "manifest.json"
TOKENIZER_FILE_NAME = "tokenizer.json"
BLOCK_BYTES = 4096
HASH_BYTES = 32
HASH_LEVEL_COUNT = 2
MAX_SHARD_TOKEN_BYTES: int = BLOCK_BYTES * (BLOCK_BYTES // HASH_BYTES) ** HASH_LEVEL_COUNT  # 64 MiB

HexHash: TypeAlias = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{64}$")]
TokenWidth: TypeAlias = Literal[1, 2, 4]


class Shard(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    root_hash: HexHash
    token_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_SHARD_TOKEN_BYTES)]

    @property
    def file_name(self) -> str:
        return f"shards/{self.root_hash}.bin"


class _ManifestHeader(msgspec.Struct, frozen=True):
    format_version: int


class Manifest(_ManifestHeader, frozen=True, forbid_unknown_fields=True):
    vocabulary_size: Annotated[int, msgspec.Meta(ge=1)]
    token_width_bytes: TokenWidth
    tokenizer_hash: HexHash
    separator_token: str
    separator_token_id: int
    shards: Annotated[tuple[Shard, ...], msgspec.Meta(min_length=1)]


def decode_manifest(content: bytes) -> Manifest:
    try:
        format_version = msgspec.json.decode(content, type=_ManifestHeader).format_version
        if format_version != FORMAT_VERSION:
            raise DataError(f"{MANIFEST_FILE_NAME} has {format_version=}, but this release reads {FORMAT_VERSION}")
        manifest = msgspec.json.decode(content, type=Manifest)
    except msgspec.DecodeError as error:
        raise DataError(f"{MANIFEST_FILE_NAME} is malformed: {error}") from error
    if manifest.token_width_bytes != compute_token_width(manifest.vocabulary_size):
        raise DataError(
            f"{MANIFEST_FILE_NAME} has token_width_bytes={manifest.token_width_bytes}, but "
            f"vocabulary_size={manifest.vocabulary_size} requires {compute_token_width(manifest.vocabulary_size)}"
        )
    return manifest


def compute_token_width(vocabulary_size: int) -> TokenWidth:
    return 1 if vocabulary_size <= 2**8 else 2 if vocabulary_size <= 2**16 else 4


def compute_level_sizes(token_bytes: int) -> list[int]:
    """Return the size in bytes of each level of a shard, tokens first."""
    sizes = [token_bytes]
    for _ in range(HASH_LEVEL_COUNT):
        sizes.append(-(-sizes[-1] // BLOCK_BYTES) * HASH_BYTES)
    return sizes


def hash_blocks(content: bytes) -> bytes:
    offsets = range(0, len(content), BLOCK_BYTES)
    return b"".join(hashlib.sha256(content[offset : offset + BLOCK_BYTES]).digest() for offset in offsets)
