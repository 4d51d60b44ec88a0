"""A decoder for the streams of constriction's `AnsCoder`: 24-bit probabilities, 32-bit words and a 64-bit state.

constriction's own decoder holds the GIL, which stalls the event loop and the GPU for seconds on the slices of a large
model. See journal/gpu-epoch.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

PROBABILITY_BITS = 24
_BUCKET_BITS = 12


class DecodingTable(NamedTuple):
    starts: NDArray[np.uint64]  # First quantile of each symbol, then 2**PROBABILITY_BITS.
    first_symbols: NDArray[np.uint8]  # Symbol at the start of each bucket of 2**_BUCKET_BITS quantiles.


def build_decoding_table(frequencies: Sequence[int]) -> DecodingTable:
    """`frequencies` are at most 256 positive integers with the sum 2**PROBABILITY_BITS."""
    starts = np.cumsum([0, *frequencies])
    first_symbols = np.searchsorted(starts, np.arange(0, 2**PROBABILITY_BITS, 2**_BUCKET_BITS), side="right") - 1
    return DecodingTable(starts.astype(np.uint64), first_symbols.astype(np.uint8))


@numba.njit(nogil=True, cache=True)
def _decode_symbols(
    words: NDArray[np.uint32], word_count: int, state: np.uint64, table: DecodingTable, symbols: NDArray[np.uint8]
) -> tuple[int, np.uint64]:
    starts, first_symbols = table
    for index in range(len(symbols)):
        quantile = state & np.uint64(2**PROBABILITY_BITS - 1)
        symbol = np.int64(first_symbols[quantile >> np.uint64(_BUCKET_BITS)])
        while starts[symbol + 1] <= quantile:
            symbol += 1
        symbols[index] = symbol
        frequency = starts[symbol + 1] - starts[symbol]
        state = (state >> np.uint64(PROBABILITY_BITS)) * frequency + (quantile - starts[symbol])
        if state < np.uint64(2**32) and word_count:
            word_count -= 1
            state = state << np.uint64(32) | np.uint64(words[word_count])
    return word_count, state


class AnsDecoder:
    def __init__(self, words: NDArray[np.uint32]) -> None:
        if len(words) and not words[-1]:
            raise ValueError("the last word is zero")
        self._words, self._word_count = words, max(0, len(words) - 2)
        self._state = np.uint64(sum(int(word) << 32 * index for index, word in enumerate(words[-2:])))

    def decode_symbols(self, table: DecodingTable, count: int) -> NDArray[np.uint8]:
        symbols = np.empty(count, np.uint8)
        self._word_count, state = _decode_symbols(self._words, self._word_count, self._state, table, symbols)
        self._state = np.uint64(state)
        return symbols

    def is_empty(self) -> bool:
        return not self._state
