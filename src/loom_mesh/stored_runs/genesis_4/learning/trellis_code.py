"""Entropy-coded trellis quantization, with Ungerboeck's 32-state code and an adaptive binary arithmetic coder.

An even state rounds to even integers, and an odd state to odd integers or zero. An integer's *rank* counts the
permitted ones between it and zero, and the rank's parity selects the next state.
The Viterbi algorithm finds the best path.

Ranks are coded in unary. Their probabilities depend on the mean of the recent ranks, so rows of rare tokens, which are
mostly zero, cost almost nothing. Any bytes decode to a valid path. See journal/learner-quantizer.md.
"""

import numpy as np
from numba import types
from numpy.typing import NDArray

from loom_mesh.exact.cpu.compiler import BOOLEAN, FLOAT, compile_inline, compile_kernel, compile_subroutine
from loom_mesh.exact.interface import FloatArray

MAX_MAGNITUDE = 124  # Larger values are clipped.
_MAX_RANK = 63
_STATE_COUNT = 32
_SEGMENT_LENGTH = 512  # Each segment starts in state 0, so that SIMD lanes can search many of them at once.
_MAX_LANE_COUNT = 64
# Both are indexed by a state and the parity of a rank.
_NEXT_STATES = np.array(
    [[(state ^ 0o45 * (state & 1) ^ 0o10 * parity) >> 1 for parity in (0, 1)] for state in range(_STATE_COUNT)]
)
_PREVIOUS_STATES = _NEXT_STATES.argsort(0)
# These stand for the code's length in the cost of a path, in units of squared error.
_MAGNITUDE_COST, _ODD_ZERO_COST = 0.2, 0.5

_MODELLED_RANKS = 3  # Larger ones share the last probability.
_MAX_SAMPLE_COUNT = 255  # A probability is the mean of about this many recent bits.
_ONE = 1 << 16
_MIN_PROBABILITY = 32
_WORD_MASK = (1 << 32) - 1
_RECIPROCALS = _ONE // np.arange(2, _MAX_SAMPLE_COUNT + 3)
_CONTEXT_BOUNDS = (1, 3, 7, 14, 28)  # On the mean of the recent ranks, in sixteenths.
_CONTEXTS = np.searchsorted(_CONTEXT_BOUNDS, np.arange(16 * _MAX_RANK + 32), "right")
_INTEGERS = types.Array(types.int8, 1, "C")


@compile_inline
def _round_magnitude(magnitude: np.float32, state: int, parity: int) -> np.float32:
    """Return the nearest non-negative integer that `state` permits and whose rank has `parity`."""
    rank = np.int32(magnitude) + (state & 1) >> 1
    return np.float32(np.int32(max(0, 2 * int(rank + (rank + parity & 1)) - (state & 1))))


@compile_subroutine
def _search_paths(magnitudes: FloatArray, parities: NDArray[np.uint8], lane_count: int) -> FloatArray:
    """Fill `parities` [position, state, lane] with the last branch of each best path, and return the final costs."""
    costs = np.full((_STATE_COUNT, lane_count), 1e6, np.float32)
    next_costs, branch_costs = np.empty_like(costs), np.empty((4, lane_count), np.float32)
    costs[0] = 0
    for position in range(len(magnitudes)):
        for branch in range(4):
            zero_cost = np.float32(_ODD_ZERO_COST * (branch & 1))
            for lane in range(lane_count):
                rounded = _round_magnitude(magnitudes[position, lane], branch, branch >> 1)
                error = magnitudes[position, lane] - rounded
                branch_costs[branch, lane] = error * error + (
                    rounded * np.float32(_MAGNITUDE_COST) if rounded else zero_cost
                )
        for state in range(_STATE_COUNT):
            even, odd = _PREVIOUS_STATES[state, 0], _PREVIOUS_STATES[state, 1]
            for lane in range(lane_count):
                even_cost = costs[even, lane] + branch_costs[even & 1, lane]
                odd_cost = costs[odd, lane] + branch_costs[2 + (odd & 1), lane]
                parities[position, state, lane] = odd_cost < even_cost
                next_costs[state, lane] = odd_cost if odd_cost < even_cost else even_cost
        costs, next_costs = next_costs, costs
    return costs


@compile_kernel(types.Array(types.float32, 1, "C", readonly=True), FLOAT, _INTEGERS)
def quantize_values(values: FloatArray, scale: float, integers: NDArray[np.int8]) -> float:
    """Fill `integers` with the paths for `values * scale`. Return their unbiased unit, or 0 if they are all zeros."""
    length, square_sum, product_sum = min(_SEGMENT_LENGTH, len(values)), 0.0, 0.0
    for start in range(0, len(values), _MAX_LANE_COUNT * _SEGMENT_LENGTH):
        count = min(_MAX_LANE_COUNT * _SEGMENT_LENGTH, len(values) - start)
        lane_count = -(-count // (16 * _SEGMENT_LENGTH)) * 16
        magnitudes = np.zeros((length, lane_count), np.float32)
        for index in range(count):
            magnitude = min(abs(values[start + index]) * scale, np.float32(MAX_MAGNITUDE))
            magnitudes[index % _SEGMENT_LENGTH, index // _SEGMENT_LENGTH] = magnitude
        parities = np.empty((length, _STATE_COUNT, lane_count), np.uint8)
        costs = _search_paths(magnitudes, parities, lane_count)
        states = [int(costs[:, lane].argmin()) for lane in range(lane_count)]
        for position in range(length - 1, -1, -1):
            for lane, index in enumerate(range(start + position, start + count, _SEGMENT_LENGTH)):
                magnitude, parity = magnitudes[position, lane], parities[position, states[lane], lane]
                state = states[lane] = _PREVIOUS_STATES[states[lane], parity]
                rounded = _round_magnitude(magnitude, state, parity)
                integers[index] = np.copysign(rounded, values[index])
                square_sum += float(magnitude * magnitude)
                product_sum += float(magnitude * rounded)
    return square_sum / product_sum / scale if product_sum else 0.0


@compile_kernel(_INTEGERS, types.Array(types.uint8, 1, "C"), BOOLEAN)
def _code_integers(integers: NDArray[np.int8], data: NDArray[np.uint8], is_decoding: bool) -> int:
    """Fill `data` from `integers` or the reverse, and return the code's length, which may exceed that of `data`."""
    probabilities = np.full((len(_CONTEXT_BOUNDS) + 1) * 2 * _MODELLED_RANKS, _ONE // 2, np.int64)
    sample_counts = np.zeros(len(probabilities), np.int64)
    low, high, word, position, activity, state = 0, _WORD_MASK, 0, 0, 1 << 11, 0
    if is_decoding:
        for index in range(4):
            word = word << 8 | (data[index] if index < len(data) else 0)
    for index in range(len(integers)):
        value, rank, is_sign, state = integers[index], 0, False, state if index % _SEGMENT_LENGTH else 0
        first_model = (2 * _CONTEXTS[activity >> 8] + (state & 1)) * _MODELLED_RANKS
        while True:
            model = first_model + min(rank, _MODELLED_RANKS - 1)
            probability = min(max(probabilities[model], _MIN_PROBABILITY), _ONE - _MIN_PROBABILITY)
            middle = low + ((high - low) * (_ONE // 2 if is_sign else probability) >> 16)
            bit = word <= middle if is_decoding else value < 0 if is_sign else abs(value) > 2 * rank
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
            rank += bit
            if rank == 0:
                break
            is_sign = not bit or rank == _MAX_RANK
        integers[index] = max(0, 2 * rank - (state & 1)) * (-1 if bit else 1)
        activity, state = activity + (rank << 8) - (activity >> 4), _NEXT_STATES[state, rank & 1]
    if not is_decoding and position < len(data):
        data[position] = high >> 24  # Followed by zeros, it lies in the last interval.
    return position + 1


def encode_integers(integers: NDArray[np.int8], byte_limit: int) -> tuple[bytes, int]:
    """Return the code of a path and its length. If that exceeds `byte_limit`, the code is truncated."""
    data = np.empty(byte_limit, np.uint8)
    length = _code_integers(integers, data, False)
    return data[:length].tobytes(), length


def decode_integers(data: bytes, count: int) -> NDArray[np.int8]:
    integers = np.zeros(count, np.int8)
    _code_integers(integers, np.frombuffer(bytearray(data), np.uint8), True)
    return integers
