"""Keeps whole batches on disk. Unlike the blocks of a `MirrorCache`, no later read replaces them."""

import contextlib
import hashlib
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np

from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.sampling import TokenArray

_CHECKSUM_BYTES = 32


class BatchCache:
    """A file's checksum also covers the data set and the request, so damage or another run's batch is only a miss."""

    def __init__(self, directory: Path, data: DataConfig) -> None:
        self._directory = directory
        self._data_identity = data.content_hash, [(item.content_hash, item.weight) for item in data.mixture]

    def load_batch(
        self, index: int, request: tuple[bytes, int, int], sample_batch: Callable[[], TokenArray]
    ) -> TokenArray:
        """`request` holds the seed, the sequence count and the sequence length. `index` names the file."""
        path, prefix = self._directory / f"batch-v1-{index}", msgspec.msgpack.encode((self._data_identity, request))
        with contextlib.suppress(OSError):
            content = path.read_bytes()
            checksum, tokens = content[:_CHECKSUM_BYTES], content[_CHECKSUM_BYTES:]
            if hashlib.sha256(prefix + tokens).digest() == checksum:
                return np.frombuffer(tokens, "<u4").astype(np.int64).reshape(request[1], -1)
        batch = sample_batch()
        tokens = batch.astype("<u4").tobytes()
        with contextlib.suppress(OSError):
            self._directory.mkdir(exist_ok=True)
            path.write_bytes(hashlib.sha256(prefix + tokens).digest() + tokens)
        return batch
