"""A `Learner` that hashes its inputs instead of training. Its slices have the largest size that the plan allows."""

import hashlib
from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from loom_mesh.crypto.hashing import DIGEST_BYTES, hash_values
from loom_mesh.learning.interface import SketchLayout, Task, Update, WeightedSlice

WEIGHT_BITS = 10  # A snapshot then compresses about as well as one of the real learner.


def _expand_hash(byte_count: int, domain: str, *values: object) -> bytes:
    return hashlib.shake_128(hash_values(domain, *values)).digest(byte_count)


class HashLearner:
    """Checkpoints and residuals are digests of their whole history, so any wrong input changes every later output."""

    def __init__(self, layout: SketchLayout, checkpoint_bytes: int) -> None:
        self._layout, self._checkpoint_bytes = layout, checkpoint_bytes

    def create_initial_checkpoint(self) -> bytes:
        return hash_values("initial checkpoint")

    def compute_update(self, base: bytes, task: Task, residual: bytes | None) -> Update:
        change_hash = hash_values("change", base, task.batch_seed)
        next_residual = hash_values("residual", change_hash, residual, residual and task.merged_slices)
        slices = tuple(
            _expand_hash(self._layout.sketch_slice_bytes, "sketch", next_residual, index)
            for index in range(self._layout.sketch_slice_count)
        )
        return Update(change_hash, slices, next_residual, next_residual)

    def merge_slices(self, epoch: int, slice_index: int, inputs: Sequence[WeightedSlice]) -> bytes:
        return _expand_hash(self._layout.delta_slice_bytes, "merge", epoch, slice_index, inputs)

    def apply_delta(self, parent: bytes, epoch: int, slices: Sequence[WeightedSlice | None]) -> bytes:
        return hash_values("checkpoint", parent, epoch, slices)

    def serialize_checkpoint(self, checkpoint: bytes) -> Iterator[bytes | memoryview]:
        yield checkpoint
        byte_count = self._checkpoint_bytes - DIGEST_BYTES
        levels = np.frombuffer(_expand_hash(2 * (byte_count // 4 + 1), "weights", checkpoint), "<i2")
        yield (levels >> 16 - WEIGHT_BITS).astype("<f4").tobytes()[:byte_count]

    def deserialize_checkpoint(self, chunks: Iterable[bytes]) -> bytes:
        data = b"".join(chunks)
        checkpoint = data[:DIGEST_BYTES]
        if data != b"".join(self.serialize_checkpoint(checkpoint)):
            raise ValueError(f"the {len(data)} bytes in chunks are not a serialized checkpoint")
        return checkpoint
