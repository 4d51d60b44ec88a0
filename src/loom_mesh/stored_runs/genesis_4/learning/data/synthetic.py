"""A seeded synthetic language with structure at three ranges.

1. Spelling: each word of a lexicon is a fixed sequence of Zipf-distributed tokens, followed by a separator.
2. Word order: each word has a few likely successors.
3. Repetition: a sequence sometimes repeats one of its earlier words.

Word frequencies are Zipf-distributed too, so the loss keeps falling as a model learns rarer words.
"""

import numpy as np
from numpy.typing import NDArray

from loom_mesh.stored_runs.environment import DataError
from loom_mesh.stored_runs.genesis_4.learning.data.sampling import Dataset, Split, TokenArray, generate_random_integers

SEPARATOR_TOKEN = 0
WORD_COUNT = 4096
MIN_WORD_LENGTH = 3  # Word lengths include the separator.
MAX_WORD_LENGTH = 9
SUCCESSOR_COUNT = 3
INDEPENDENT_WORD = -1
REPEATED_WORD = -2
# One entry is drawn uniformly for each word. A non-negative entry indexes the successors of the previous word.
TRANSITIONS = np.array([0] * 7 + [1] * 3 + [2] * 2 + [INDEPENDENT_WORD] * 3 + [REPEATED_WORD])


def sample_zipf(random_integers: NDArray[np.int64], value_count: int) -> NDArray[np.int64]:
    """Map uniform integers to [0, value_count), with probabilities proportional to 1 / (value + 2)."""
    cumulative_weights = np.cumsum(2**40 // np.arange(2, value_count + 2, dtype=np.int64))
    return np.searchsorted(cumulative_weights, random_integers % int(cumulative_weights[-1]), side="right")


class SyntheticDataset(Dataset):
    """An unbounded source: both splits are independent samples of one language."""

    def __init__(self, seed: int, vocabulary_size: int) -> None:
        if vocabulary_size < 3:
            raise DataError(f"synthetic data requires a vocabulary_size of at least 3, not {vocabulary_size}")

        def generate_table(name: str, *shape: int) -> NDArray[np.int64]:
            return generate_random_integers(f"loom-synthetic-v1/{seed}/{name}".encode(), WORD_COUNT, *shape)

        self._word_lengths = MIN_WORD_LENGTH + generate_table("lengths") % (MAX_WORD_LENGTH - MIN_WORD_LENGTH + 1)
        self._spellings = 1 + sample_zipf(generate_table("spellings", MAX_WORD_LENGTH), vocabulary_size - 1)
        self._spellings[np.arange(WORD_COUNT), self._word_lengths - 1] = SEPARATOR_TOKEN
        self._successors = sample_zipf(generate_table("successors", SUCCESSOR_COUNT), WORD_COUNT)

    def sample_rows(self, split: Split, seed: bytes, row_count: int, row_length: int) -> TokenArray:
        random_integers = generate_random_integers(seed, row_count, row_length // MIN_WORD_LENGTH + 1)
        choices, transition_indices = np.divmod(random_integers, len(TRANSITIONS))
        independent_words = sample_zipf(choices, WORD_COUNT)
        rows = np.empty((row_count, row_length), dtype=np.int64)
        for row_index in range(row_count):
            words = independent_words[row_index].tolist()
            for position, transition in enumerate(TRANSITIONS[transition_indices[row_index, 1:]].tolist(), start=1):
                if transition == REPEATED_WORD:
                    words[position] = words[choices[row_index, position] % position]
                elif transition != INDEPENDENT_WORD:
                    words[position] = self._successors.item(words[position - 1], transition)
            is_in_word = np.arange(MAX_WORD_LENGTH) < self._word_lengths[words, None]
            rows[row_index] = self._spellings[words][is_in_word][:row_length]
        return rows
