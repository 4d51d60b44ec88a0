"""Batch sampling. All randomness is SHAKE-128 output, so batches do not depend on the platform or NumPy version."""

import hashlib
from abc import ABC, abstractmethod
from typing import Literal, TypeAlias

import numpy as np
from numpy.typing import NDArray

from loom_mesh.learning.data.config import DataError

TokenArray: TypeAlias = NDArray[np.int64]
Split: TypeAlias = Literal["training", "validation"]

VALIDATION_SEQUENCE_COUNT = 128  # The losses in benchmarks/targets.toml are means over this many sequences.
VALIDATION_PERCENT = 5
MAX_VALIDATION_TOKEN_COUNT = 2**26


def generate_random_integers(seed: bytes, *shape: int) -> NDArray[np.int64]:
    """Return uniform integers in [0, 2**63). A larger first dimension extends the result and keeps its first rows."""
    stream = hashlib.shake_128(seed).digest(8 * int(np.prod(shape)))
    return np.array(np.frombuffer(stream, dtype="<u8") >> np.uint64(1), dtype=np.int64).reshape(shape)


class Dataset(ABC):
    """A thread-safe source of batches of shape [sequence_count, sequence_length + 1]: inputs and shifted targets."""

    def sample_batch(self, seed: bytes, sequence_count: int, sequence_length: int) -> TokenArray:
        """Return training sequences. The first rows are the same for every `sequence_count`."""
        return self._sample_split("training", seed, sequence_count, sequence_length)

    def get_validation_batch(self, sequence_count: int, sequence_length: int) -> TokenArray:
        """Return the first `sequence_count` rows of a fixed list of held-out sequences."""
        return self._sample_split("validation", b"", sequence_count, sequence_length)

    def _sample_split(self, split: Split, seed: bytes, sequence_count: int, sequence_length: int) -> TokenArray:
        if sequence_count < 1 or sequence_length < 1:
            raise DataError(f"{sequence_count=} and {sequence_length=} must be positive")
        return self._sample_rows(split, f"loom-data-v1/{split}/".encode() + seed, sequence_count, sequence_length + 1)

    @abstractmethod
    def _sample_rows(self, split: Split, seed: bytes, row_count: int, row_length: int) -> TokenArray: ...


class TokenStreamDataset(Dataset):
    """Samples uniformly placed windows of one token stream, whose tail is the validation split."""

    def __init__(self, token_count: int) -> None:
        self.token_count = token_count
        validation_token_count = min(token_count * VALIDATION_PERCENT // 100, MAX_VALIDATION_TOKEN_COUNT)
        self.training_token_count = token_count - validation_token_count

    def _sample_rows(self, split: Split, seed: bytes, row_count: int, row_length: int) -> TokenArray:
        boundary = self.training_token_count
        start, stop = (0, boundary) if split == "training" else (boundary, self.token_count)
        if stop - start < row_length:
            raise DataError(
                f"the {split} split has {stop - start} of the data's {self.token_count} tokens, but "
                f"sequence_length={row_length - 1} requires {row_length}; add data"
            )
        offsets = start + generate_random_integers(seed, row_count) % (stop - start - row_length + 1)
        return self.read_windows(offsets.tolist(), row_length)

    @abstractmethod
    def read_windows(self, offsets: list[int], length: int) -> TokenArray:
        """Return the `length` tokens at each offset of the stream, as one row per offset."""
