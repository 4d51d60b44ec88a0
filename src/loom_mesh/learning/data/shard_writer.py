"""Writes a token stream as shards. Tokens are hashed and written as they arrive, so no shard is held in memory."""

import io
from pathlib import Path
from typing import BinaryIO

from loom_mesh.learning.data.shard_format import BLOCK_BYTES, HASH_LEVEL_COUNT, Shard, hash_blocks


class ShardWriter:
    def __init__(self, directory: Path, token_width_bytes: int, shard_bytes: int) -> None:
        self._directory, self._token_width_bytes, self._shard_bytes = directory, token_width_bytes, shard_bytes
        self._partial_path = directory / "shard.partial"
        self._shards: list[Shard] = []
        self._file: BinaryIO = io.BytesIO()
        self._byte_count, self._block_hashes, self._partial_block = 0, bytearray(), b""

    def write_tokens(self, token_bytes: bytes) -> None:
        offset = 0
        while part := token_bytes[offset : offset + self._shard_bytes - self._byte_count]:
            if not self._byte_count:
                self._file = self._partial_path.open("wb")
            self._file.write(part)
            offset, self._byte_count = offset + len(part), self._byte_count + len(part)
            content = self._partial_block + part
            end = len(content) - len(content) % BLOCK_BYTES
            self._block_hashes += hash_blocks(content[:end])
            self._partial_block = content[end:]
            if self._byte_count == self._shard_bytes:
                self._finish_shard()

    def finish_shards(self) -> tuple[Shard, ...]:
        """Complete the last shard, and return the manifest entries of all."""
        if self._byte_count:
            self._finish_shard()
        return tuple(self._shards)

    def close(self) -> None:
        self._file.close()

    def _finish_shard(self) -> None:
        level = bytes(self._block_hashes) + hash_blocks(self._partial_block)
        for _ in range(HASH_LEVEL_COUNT):
            self._file.write(level)
            level = hash_blocks(level)
        self.close()
        self._shards.append(shard := Shard(level.hex(), self._byte_count // self._token_width_bytes))
        path = self._directory / shard.file_name
        path.parent.mkdir(exist_ok=True)
        self._partial_path.replace(path)
        self._byte_count, self._block_hashes, self._partial_block = 0, bytearray(), b""
