"""Fixed-rate vector quantization of Gaussian values with a shift-register trellis.

The bits of a block are shifted into a register at even intervals, and each value is a table entry that the register's
state selects. The Viterbi algorithm finds the bits with the least squared error. The kernels use only IEEE float32
operations in a fixed order, without fused multiply-add, and release the GIL.
"""

import functools

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.interface import FloatArray
from loom_mesh.exact.kernel_cache import compile_cached
from loom_mesh.exact.random_numbers import generate_uniform, generate_words

MAX_CODEWORD = 3.5  # Bounds the magnitude of every codebook entry.
_ROW_COUNT = 8  # Consecutive values use different rows of the codebook.
_SAMPLE_COUNT = 2**14


@functools.cache
def get_codebook(state_bit_count: int, variant: int) -> FloatArray:
    """Return permuted normal quantiles [row, state]. Changing a state's newest or oldest bit negates its entry."""
    quantile_count = 2**state_bit_count // 4
    samples = functools.reduce(np.add, generate_uniform(0, "codebook", (12, _SAMPLE_COUNT))) * np.float32(0.5)
    stride = _SAMPLE_COUNT // quantile_count
    magnitudes = np.sort(np.abs(samples))[stride // 2 :: stride]
    words = generate_words(variant, "permutation", _ROW_COUNT * quantile_count).reshape(_ROW_COUNT, -1)
    quarter = magnitudes[np.argsort(words)] * np.where(words % 2, np.float32(1), np.float32(-1))
    half = np.stack([quarter, -quarter], 2).reshape(_ROW_COUNT, -1)
    return np.concatenate([half, -half], 1)


@compile_cached
def encode_block(values: FloatArray, codebook: FloatArray, bits: NDArray[np.uint8]) -> None:
    """Fill `bits` with the path whose codebook entries are closest to `values`."""
    state_count = codebook.shape[1]
    half_count = state_count // 2
    costs = np.full(state_count, np.inf, np.float32)
    costs[0] = 0
    upper_costs, survivors = costs[half_count:], np.empty(half_count, np.float32)
    oldest_bits = np.empty((len(bits), half_count), np.uint8)
    bit_index = 0
    for index in range(len(values)):
        while bit_index * len(values) < (index + 1) * len(bits):
            decisions = oldest_bits[bit_index]
            for state in range(half_count):
                lower, upper = costs[state], upper_costs[state]
                decisions[state] = upper < lower
                survivors[state] = upper if upper < lower else lower
            for state in range(half_count):
                costs[2 * state] = costs[2 * state + 1] = survivors[state]
            bit_index += 1
        row, value = codebook[index % _ROW_COUNT], values[index]
        for state in range(state_count):
            error = row[state] - value
            costs[state] += error * error
    state = int(costs.argmin())
    for bit_index in range(len(bits) - 1, -1, -1):
        bits[bit_index] = state % 2
        state = state // 2 + half_count * oldest_bits[bit_index, state // 2]


@compile_cached
def decode_block(bits: NDArray[np.uint8], codebook: FloatArray, scale: np.float32, levels: NDArray[np.int8]) -> None:
    """Fill `levels` with the rounded products of `scale` and the codebook entries on the path `bits`."""
    state = bit_index = 0
    for index in range(len(levels)):
        while bit_index * len(levels) < (index + 1) * len(bits):
            state = (2 * state + bits[bit_index]) & (codebook.shape[1] - 1)
            bit_index += 1
        levels[index] = np.rint(codebook[index % _ROW_COUNT, state] * scale)
