"""Prepared token shards. Only the sampled ranges are read, and each is verified against the manifest."""

import bisect
import functools
import hashlib
import itertools
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import NDArray
from tqdm import tqdm

from loom_mesh.learning.data.config import DataError, check_content_hash
from loom_mesh.learning.data.file_store import HTTP_CONNECTION_COUNT, FileStore, ReplicatedStore
from loom_mesh.learning.data.mirror_cache import MirrorCache
from loom_mesh.learning.data.sampling import TokenArray, TokenStreamDataset
from loom_mesh.learning.data.shard_format import (
    BLOCK_BYTES,
    HASH_BYTES,
    HASH_LEVEL_COUNT,
    MANIFEST_FILE_NAME,
    TOKENIZER_FILE_NAME,
    Shard,
    compute_level_sizes,
    decode_manifest,
    hash_blocks,
)
from loom_mesh.learning.data.tokenizer import TokenizerDefinition
from loom_mesh.learning.data.urls import is_url

MAX_METADATA_BYTES = 2**26
CACHED_HASH_BLOCK_COUNT = 4096  # 16 MiB


def has_manifest(store: ReplicatedStore, path_prefix: str, expected_hash: str) -> bool:
    content = store.read_verified(functools.partial(_read_manifest_file, path_prefix))
    return expected_hash in ("", hashlib.sha256(content).hexdigest())


def _read_manifest_file(path_prefix: str, store: FileStore) -> bytes:
    return store.read_range(path_prefix + MANIFEST_FILE_NAME, 0, MAX_METADATA_BYTES).content


class ShardDataset(TokenStreamDataset):
    """The prepared data under `path_prefix` in `store`. An empty `expected_hash` accepts any manifest."""

    def __init__(
        self, store: ReplicatedStore, path_prefix: str, expected_hash: str, cache: MirrorCache | None = None
    ) -> None:
        self._store, self._path_prefix, self._cache = store, path_prefix, cache
        cached_content = cache.read_content(bytes.fromhex(expected_hash), None) if cache else None
        content = cached_content or store.read_verified(functools.partial(self._read_manifest, expected_hash))
        self.manifest, self.content_hash = decode_manifest(content), hashlib.sha256(content).hexdigest()
        self.manifest_content, self.is_cached = content, cached_content is not None
        if cache and not self.is_cached:
            cache.write_content(content, is_block=False)
        self._shard_offsets = [0, *itertools.accumulate(shard.token_count for shard in self.manifest.shards)]
        super().__init__(self._shard_offsets[-1])
        self._read_hash_blocks = functools.lru_cache(CACHED_HASH_BLOCK_COUNT)(self._read_blocks)

    def _read_manifest(self, expected_hash: str, store: FileStore) -> bytes:
        content = _read_manifest_file(self._path_prefix, store)
        check_content_hash(f"{store.location}/{self._path_prefix}", hashlib.sha256(content).hexdigest(), expected_hash)
        return content

    def read_tokenizer_definition(self) -> TokenizerDefinition:
        manifest, file_name = self.manifest, self._path_prefix + TOKENIZER_FILE_NAME

        def read_definition(store: FileStore) -> TokenizerDefinition:
            content = store.read_range(file_name, 0, MAX_METADATA_BYTES).content
            if hashlib.sha256(content).hexdigest() != manifest.tokenizer_hash:
                raise DataError(f"{store.location}/{file_name} differs from {manifest.tokenizer_hash=}")
            return TokenizerDefinition(content, manifest.separator_token, manifest.separator_token_id)

        return self._store.read_verified(read_definition)

    def probe_shards(self) -> None:
        """Check sizes and root hashes. A mirror may hold 100,000 shards, so only its last one is probed."""
        for shard in self.manifest.shards[-1:] if is_url(self._store.location) else self.manifest.shards:
            self._read_level(shard, HASH_LEVEL_COUNT, 0, HASH_BYTES)

    def read_windows(self, offsets: list[int], length: int) -> TokenArray:
        read_window = functools.partial(self._read_window, length=length)
        if not is_url(self._store.location):
            return np.stack([read_window(offset) for offset in offsets])
        with ThreadPoolExecutor(HTTP_CONNECTION_COUNT) as executor:
            return np.stack(list(executor.map(read_window, offsets)))

    def verify_shards(self, show_progress: bool = False) -> None:
        """Read all data, and raise DataUnavailableError for a corrupt block, or DataError for an out-of-range token."""

        def verify_shard(shard: Shard) -> int:
            return len(self._read_tokens(shard, 0, shard.token_count))

        progress = tqdm(
            desc="verify",
            total=self.token_count,
            unit="token",
            unit_scale=True,
            disable=None if show_progress else True,
        )
        with progress, ThreadPoolExecutor(2) as executor:
            for token_count in executor.map(verify_shard, self.manifest.shards):
                progress.update(token_count)

    def _read_window(self, offset: int, length: int) -> TokenArray:
        parts, stop = [], offset + length
        while offset < stop:
            shard_index = bisect.bisect_right(self._shard_offsets, offset) - 1
            shard, shard_offset = self.manifest.shards[shard_index], self._shard_offsets[shard_index]
            parts.append(self._read_tokens(shard, offset - shard_offset, min(stop - shard_offset, shard.token_count)))
            offset += len(parts[-1])
        return np.concatenate(parts, dtype=np.int64)

    def _read_tokens(self, shard: Shard, start: int, stop: int) -> NDArray[Any]:
        width, vocabulary_size = self.manifest.token_width_bytes, self.manifest.vocabulary_size
        tokens = np.frombuffer(self._read_level(shard, 0, start * width, stop * width), dtype=f"<u{width}")
        if tokens.max() >= vocabulary_size:
            raise DataError(
                f"{self._store.location}/{self._path_prefix}{shard.file_name} has token {tokens.max()} at index "
                f"{start + tokens.argmax()}, which is out of range for {vocabulary_size=}"
            )
        return tokens

    def _read_level(self, shard: Shard, level: int, start: int, stop: int) -> bytes:
        """Return verified bytes [start, stop) of one level of the shard's Merkle tree; level 0 holds the tokens."""
        if level > HASH_LEVEL_COUNT:
            return bytes.fromhex(shard.root_hash)
        start_block, padding = divmod(start, BLOCK_BYTES)
        stop_block = -(-stop // BLOCK_BYTES)
        read_blocks = self._read_hash_blocks if level > 0 and stop_block == start_block + 1 else self._read_blocks
        return read_blocks(shard, level, start_block, stop_block)[padding : padding + stop - start]

    def _read_blocks(self, shard: Shard, level: int, start_block: int, stop_block: int) -> bytes:
        file_name, token_width_bytes = self._path_prefix + shard.file_name, self.manifest.token_width_bytes
        level_sizes = compute_level_sizes(shard.token_count * token_width_bytes)
        expected_hashes = self._read_level(shard, level + 1, start_block * HASH_BYTES, stop_block * HASH_BYTES)
        offset = sum(level_sizes[:level]) + start_block * BLOCK_BYTES
        length = min(stop_block * BLOCK_BYTES, level_sizes[level]) - start_block * BLOCK_BYTES
        block_offsets = range(0, length, BLOCK_BYTES)
        if self._cache:
            blocks = [
                self._cache.read_content(
                    expected_hashes[index * HASH_BYTES :][:HASH_BYTES], min(BLOCK_BYTES, length - start)
                )
                or b""
                for index, start in enumerate(block_offsets)
            ]
            if all(blocks):
                return b"".join(blocks)

        def read_range(store: FileStore) -> bytes:
            (content, file_size), path = store.read_range(file_name, offset, length), f"{store.location}/{file_name}"
            if file_size != sum(level_sizes):
                raise DataError(
                    f"{path} has {file_size} bytes, but token_count={shard.token_count} at {token_width_bytes=} "
                    f"requires {sum(level_sizes)}: the shard is truncated or has another token width"
                )
            if hash_blocks(content) != expected_hashes:
                raise DataError(f"{path} is corrupt: bytes {offset} to {offset + length} do not match their hashes")
            return content

        content = self._store.read_verified(read_range)
        if self._cache:
            for start in block_offsets:
                self._cache.write_content(content[start : start + BLOCK_BYTES], is_block=True)
        return content
