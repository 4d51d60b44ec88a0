"""Batch sampling. All randomness is SHAKE-128 output, so batches do not depend on the platform or NumPy version."""

import hashlib
from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import Literal, TypeAlias

import numpy as np
from numpy.typing import NDArray

from loom_mesh.stored_runs.environment import DataError

TokenArray: TypeAlias = NDArray[np.int64]
Split: TypeAlias = Literal["training", "validation"]

VALIDATION_PERCENT = 5
MAX_VALIDATION_TOKEN_COUNT = 2**26
MAX_SHIFT_DIVISOR = 16  # Shifts of up to a sixteenth of a window make a pass miss about 1% of the tokens.


def generate_random_integers(seed: bytes, *shape: int) -> NDArray[np.int64]:
    """Return uniform integers in [0, 2**63). A larger first dimension extends the result and keeps its first rows."""
    stream = hashlib.shake_128(seed).digest(8 * int(np.prod(shape)))
    return np.array(np.frombuffer(stream, dtype="<u8") >> np.uint64(1), dtype=np.int64).reshape(shape)


def permute_index(index: int, count: int, key: bytes) -> int:
    """Return element `index` of a pseudorandom permutation of `range(count)`: a Feistel network with cycle walking."""
    half_bit_count = (count.bit_length() + 1) // 2
    mask = (1 << half_bit_count) - 1
    while True:
        left, right = index >> half_bit_count, index & mask
        for round_index in range(4):
            digest = hashlib.shake_128(b"%d/%d/%b" % (round_index, right, key)).digest(8)
            left, right = right, left ^ int.from_bytes(digest) & mask
        if (index := left << half_bit_count | right) < count:
            return index


def count_validation_tokens(token_count: int) -> int:
    return min(token_count * VALIDATION_PERCENT // 100, MAX_VALIDATION_TOKEN_COUNT)


def _check_batch_shape(sequence_count: int, sequence_length: int) -> None:
    if sequence_count < 1 or sequence_length < 1:
        raise DataError(f"{sequence_count=} and {sequence_length=} must be positive")


class Dataset(ABC):
    """A thread-safe source of batches of shape [sequence_count, sequence_length + 1]: inputs and shifted targets."""

    def sample_batch(self, seed: bytes, sequence_count: int, sequence_length: int) -> TokenArray:
        """Return training sequences, drawn with replacement. The first rows are the same for every `sequence_count`."""
        return self._sample_split("training", seed, sequence_count, sequence_length)

    def sample_task_batch(
        self,
        epoch_seed: bytes,
        first_index: int,
        group_index: int,
        task_sizes: Sequence[int],
        sequence_length: int,
    ) -> TokenArray:
        """Return one group's training sequences. No two tasks share one until the training split is used up.

        An epoch takes the sequences from `first_index` of a shuffled order. `epoch_seed`, which is the same for all
        groups, divides them among the groups. `task_sizes` has the sequence count of each group.
        """
        group_count = len(task_sizes)
        if not 0 <= group_index < group_count or first_index < 0:
            raise DataError(f"{group_index=} must be in [0, {group_count=}), and {first_index=} must not be negative")
        _check_batch_shape(min(task_sizes), sequence_length)
        total_count, seed = sum(task_sizes), b"loom-data-v1/task/" + epoch_seed
        rows = range(sum(task_sizes[:group_index]), sum(task_sizes[: group_index + 1]))
        indices = [first_index + permute_index(row, total_count, seed) for row in rows]
        return self.read_shuffled_rows(indices, b"%b/%d/%d" % (seed, first_index, group_index), sequence_length + 1)

    def _sample_split(self, split: Split, seed: bytes, sequence_count: int, sequence_length: int) -> TokenArray:
        _check_batch_shape(sequence_count, sequence_length)
        return self.sample_rows(split, f"loom-data-v1/{split}/".encode() + seed, sequence_count, sequence_length + 1)

    @abstractmethod
    def sample_rows(self, split: Split, seed: bytes, row_count: int, row_length: int) -> TokenArray: ...

    def read_shuffled_rows(self, indices: list[int], seed: bytes, row_length: int) -> TokenArray:
        """Return the rows `indices` of an endless shuffled order. An unbounded source just samples."""
        return self.sample_rows("training", seed, len(indices), row_length)


class TokenStreamDataset(Dataset):
    """Samples uniformly placed windows of one token stream, whose tail is the validation split."""

    def __init__(self, token_count: int) -> None:
        self.token_count = token_count
        self.row_offset = 0  # See `DataConfig.row_offsets`.
        self.training_token_count = token_count - count_validation_tokens(token_count)

    def _locate_split(self, split: Split, row_length: int) -> tuple[int, int]:
        """Return the first offset of a window in `split`, and the number of such offsets."""
        boundary = self.training_token_count
        start, stop = (0, boundary) if split == "training" else (boundary, self.token_count)
        if stop - start < row_length:
            raise DataError(
                f"the {split} split has {stop - start} of the data's {self.token_count} tokens, but "
                f"sequence_length={row_length - 1} requires {row_length}; add data"
            )
        return start, stop - start - row_length + 1

    def sample_rows(self, split: Split, seed: bytes, row_count: int, row_length: int) -> TokenArray:
        start, offset_count = self._locate_split(split, row_length)
        return self.read_windows(
            (start + generate_random_integers(seed, row_count) % offset_count).tolist(), row_length
        )

    def read_shuffled_rows(self, indices: list[int], seed: bytes, row_length: int) -> TokenArray:
        """Each pass shuffles adjacent windows. `seed` shifts each a little, so no batch is known before the beacon."""
        offset_count, stride = self._locate_split("training", row_length)[1], row_length - 1
        window_count, offsets = -(-offset_count // stride), []
        shifts = generate_random_integers(seed, len(indices)) % (stride // MAX_SHIFT_DIVISOR + 1)
        for index, shift in zip(indices, shifts.tolist(), strict=True):
            pass_index, position = divmod(index + self.row_offset, window_count)
            window = permute_index(position, window_count, b"loom-data-v1/pass/%d" % pass_index)
            offsets.append(min(window * stride + shift, offset_count - 1))
        return self.read_windows(offsets, row_length)

    @abstractmethod
    def read_windows(self, offsets: list[int], length: int) -> TokenArray:
        """Return the `length` tokens at each offset of the stream, as one row per offset."""
