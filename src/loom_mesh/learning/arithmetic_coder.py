"""An adaptive binary arithmetic coder for small signed integers. Any bytes decode to valid integers.

A magnitude is coded in unary. Its probabilities depend on the mean of the recent magnitudes, so rows of rare tokens,
which are mostly zero, cost almost nothing.
"""

import numpy as np
from numba import types
from numpy.typing import NDArray

from loom_mesh.exact.cpu.compiler import BOOLEAN, compile_kernel

MAX_MAGNITUDE = 127
_CONTEXT_COUNT = 8
_MODELLED_MAGNITUDES = 4  # Larger ones share the last probability.
_MAX_SAMPLE_COUNT = 255  # A probability is the mean of about this many recent bits.
_ONE = 1 << 16
_MIN_PROBABILITY = 32
_WORD_MASK = (1 << 32) - 1
_RECIPROCALS = _ONE // np.arange(2, _MAX_SAMPLE_COUNT + 3)
# By the mean of the recent magnitudes, in sixteenths.
_CONTEXTS = np.searchsorted([1, 3, 6, 10, 16, 28, 56], np.arange(16 * MAX_MAGNITUDE + 32), "right")


@compile_kernel(types.Array(types.int8, 1, "C"), types.Array(types.uint8, 1, "C"), BOOLEAN)
def _code_integers(integers: NDArray[np.int8], data: NDArray[np.uint8], is_decoding: bool) -> int:
    """Fill `data` from `integers` or the reverse, and return the code's length, which may exceed that of `data`."""
    probabilities = np.full(_CONTEXT_COUNT * _MODELLED_MAGNITUDES, _ONE // 2, np.int64)
    sample_counts = np.zeros(len(probabilities), np.int64)
    low, high, word, position, activity = 0, _WORD_MASK, 0, 0, 1 << 11
    if is_decoding:
        for index in range(4):
            word = word << 8 | (data[index] if index < len(data) else 0)
    for index in range(len(integers)):
        value, magnitude, is_sign = integers[index], 0, False
        first_model = _CONTEXTS[activity >> 8] * _MODELLED_MAGNITUDES
        while True:
            model = first_model + min(magnitude, _MODELLED_MAGNITUDES - 1)
            probability = min(max(probabilities[model], _MIN_PROBABILITY), _ONE - _MIN_PROBABILITY)
            middle = low + ((high - low) * (_ONE // 2 if is_sign else probability) >> 16)
            bit = word <= middle if is_decoding else value < 0 if is_sign else abs(value) > magnitude
            low, high = low if bit else middle + 1, middle if bit else high
            while (low ^ high) >> 24 == 0:
                if is_decoding:
                    word = word << 8 & _WORD_MASK | (data[position + 4] if position + 4 < len(data) else 0)
                elif position < len(data):
                    data[position] = low >> 24
                low, high, position = low << 8 & _WORD_MASK, high << 8 & _WORD_MASK | 255, position + 1
            if is_sign:
                break
            probabilities[model] += (bit * _ONE - probabilities[model]) * _RECIPROCALS[sample_counts[model]] >> 16
            sample_counts[model] = min(sample_counts[model] + 1, _MAX_SAMPLE_COUNT)
            magnitude += bit
            if magnitude == 0:
                break
            is_sign = not bit or magnitude == MAX_MAGNITUDE
        integers[index] = -magnitude if bit else magnitude
        activity += (magnitude << 8) - (activity >> 4)
    if not is_decoding and position < len(data):
        data[position] = high >> 24  # Followed by zeros, it lies in the last interval.
    return position + 1


def encode_integers(integers: NDArray[np.int8], byte_limit: int) -> tuple[bytes, int]:
    """Return the code and its length. If that exceeds `byte_limit`, the code is truncated."""
    data = np.empty(byte_limit, np.uint8)
    length = _code_integers(integers, data, False)
    return data[:length].tobytes(), length


def decode_integers(data: bytes, count: int) -> NDArray[np.int8]:
    integers = np.zeros(count, np.int8)
    _code_integers(integers, np.frombuffer(bytearray(data), np.uint8), True)
    return integers
