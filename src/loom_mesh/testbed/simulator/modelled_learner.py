"""A `Learner` that hashes its inputs instead of training. Its slices have the largest size that the settings allow."""

import hashlib
from collections.abc import Iterable, Iterator, Mapping, Sequence

import numpy as np

from loom_mesh.crypto.hashing import DIGEST_BYTES, hash_values
from loom_mesh.exact.interface import FloatArray
from loom_mesh.learning import window
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Arrays, Checkpoint, Delta, Residual, Task, Update, WeightedSlice

WEIGHT_BITS = 10  # A snapshot then compresses about as well as one of the real learner.
_EPOCH_BYTES = 8


def _expand_hash(byte_count: int, domain: str, *values: object) -> bytes:
    return hashlib.shake_128(hash_values(domain, *values)).digest(byte_count)


def _create_checkpoint(epoch: int, digest: bytes) -> Checkpoint:
    return Checkpoint(epoch, {"digest": np.frombuffer(digest, np.uint8)})


class HashLearner:
    """A checkpoint is a digest of its whole history, and a residual holds those of the real learner's window."""

    def __init__(self, checkpoint_bytes: int) -> None:
        self._checkpoint_bytes = checkpoint_bytes

    def create_initial_checkpoint(self) -> Checkpoint:
        return _create_checkpoint(0, hash_values("initial checkpoint"))

    def compute_update(self, base: Checkpoint, task: Task, residual: Residual | None) -> Update:
        changes, settings = residual.tensors["changes"] if residual else b"", task.settings
        offset = changes[-DIGEST_BYTES:] if window.get_offset_age(task.epoch) else b""
        change_hash = hash_values(
            "change", base.tensors["digest"].tobytes(), task.batch_seed, task.group, settings, offset
        )
        changes = (changes + change_hash)[-window.RESIDUAL_WINDOW_EPOCHS * DIGEST_BYTES :]
        slices = tuple(
            _expand_hash(settings.sketch_slice_bytes, "sketch", changes, index) for index in range(settings.slice_count)
        )
        return Update(change_hash, slices, Residual(task.epoch, {"changes": changes}), task.commitment_salt)

    def merge_slices(self, settings: EpochSettings, inputs: Sequence[WeightedSlice], is_last_round: bool) -> bytes:
        byte_count = settings.delta_slice_bytes if is_last_round else settings.partial_slice_bytes
        return _expand_hash(byte_count, "merge", inputs)

    def prefetch_batches(self, checkpoint: Checkpoint, settings: EpochSettings) -> None:
        """This learner reads no data."""

    def refresh_factors(self, parent: Checkpoint, settings: EpochSettings) -> Arrays:
        return {}

    def apply_delta(
        self, parent: Checkpoint, settings: EpochSettings, delta: Delta, factors: Arrays | None = None
    ) -> Checkpoint:
        content = (settings, delta) if any(delta) else None
        return _create_checkpoint(
            parent.epoch + 1, hash_values("checkpoint", parent.tensors["digest"].tobytes(), content)
        )

    def serialize_checkpoint(self, checkpoint: Checkpoint) -> Iterator[bytes | memoryview]:
        header = checkpoint.epoch.to_bytes(_EPOCH_BYTES) + checkpoint.tensors["digest"].tobytes()
        yield header
        byte_count = self._checkpoint_bytes - len(header)
        codes = np.frombuffer(_expand_hash(2 * (byte_count // 2 + 1), "weights", header), "<i2")
        yield (codes >> 16 - WEIGHT_BITS).tobytes()[:byte_count]

    def deserialize_checkpoint(self, chunks: Iterable[bytes]) -> Checkpoint:
        data = b"".join(chunks)
        checkpoint = _create_checkpoint(int.from_bytes(data[:_EPOCH_BYTES]), data[_EPOCH_BYTES:][:DIGEST_BYTES])
        if data != b"".join(self.serialize_checkpoint(checkpoint)):
            raise ValueError(f"the {len(data)} bytes in chunks are not a serialized checkpoint")
        return checkpoint

    def get_weights(self, checkpoint: Checkpoint) -> Mapping[str, FloatArray]:
        return {}

    def compute_validation_loss(self, weights: Mapping[str, FloatArray], sequence_count: int = 0) -> float:
        raise ValueError("the modelled learner has no loss; set real_learner")
