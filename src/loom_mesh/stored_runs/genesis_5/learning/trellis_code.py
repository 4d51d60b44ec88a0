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
from loom_mesh.exact.cpu.memory import allocate_tile, keep_alive
from loom_mesh.exact.cpu.simd import (
    LANE_COUNT,
    Pointer,
    Vector,
    convert_lanes,
    fill_vector,
    get_pointer,
    load_vector,
    store_vector,
    view_as_integers,
)
from loom_mesh.exact.formulas import ROUNDING_OFFSET, select_maximum, select_minimum
from loom_mesh.exact.interface import FloatArray

MAX_MAGNITUDE = 124  # Larger values are clipped.
_MAX_RANK = 63
_STATE_COUNT = 32
_SEGMENT_LENGTH = 512  # Each segment starts in state 0, so that SIMD lanes can search many of them at once.
_MAX_LANE_COUNT = 64
_FEEDBACK_MASK, _PARITY_MASK = 0o45, 0o10
# Indexed by a state and the parity of a rank.
_NEXT_STATES = np.array(
    [
        [(state ^ _FEEDBACK_MASK * (state & 1) ^ _PARITY_MASK * parity) >> 1 for parity in (0, 1)]
        for state in range(_STATE_COUNT)
    ]
)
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
def _get_previous_states(states: Vector, parities: Vector) -> Vector:
    """Invert `_NEXT_STATES`, for integers or vectors."""
    return states << 1 ^ (states >> 4) * _FEEDBACK_MASK ^ parities * _PARITY_MASK


@compile_inline
def _round_magnitudes(magnitudes: Vector, states: Vector, parities: Vector) -> Vector:
    """Return the nearest non-negative integers that `states` permit and whose ranks have `parities`."""
    shifted = magnitudes + ROUNDING_OFFSET
    rounded_up = view_as_integers(magnitudes - (shifted - ROUNDING_OFFSET)) >> 31  # -1 or 0.
    ranks = (view_as_integers(shifted) & 0xFF) + rounded_up + (states & 1) >> 1
    integers = (ranks + (ranks + parities & 1)) * 2 - (states & 1)
    return select_maximum(convert_lanes(integers, np.float32), 0.0)


@compile_subroutine
def _search_paths(magnitudes: Pointer, parities: Pointer, shape: tuple[int, int], final_costs: Pointer) -> None:
    """Set bit `state` of `parities` to the last branch of the best path, for one vector of lanes.

    `magnitudes` and `parities` are in arrays of `shape` [position, lane]. `final_costs` is [2, state, vector lane].
    """
    costs, next_costs, branch_costs = 0, _STATE_COUNT * LANE_COUNT, allocate_tile(np.float32)
    for state in range(_STATE_COUNT):
        store_vector(final_costs, state * LANE_COUNT, fill_vector(1e6 if state else 0.0))
    for position in range(shape[0]):
        values, bits = load_vector(magnitudes, position * shape[1]), fill_vector(0)
        for branch in range(4):
            rounded = _round_magnitudes(values, branch, branch >> 1)
            zero_costs = (1.0 - select_minimum(rounded, 1.0)) * (_ODD_ZERO_COST * (branch & 1))
            errors = values - rounded
            store_vector(branch_costs, branch * LANE_COUNT, errors * errors + (rounded * _MAGNITUDE_COST + zero_costs))
        for state in range(_STATE_COUNT):
            even, odd = _get_previous_states(state, 0), _get_previous_states(state, 1)
            even_costs = load_vector(final_costs, costs + even * LANE_COUNT)
            even_costs += load_vector(branch_costs, (even & 1) * LANE_COUNT)
            odd_costs = load_vector(final_costs, costs + odd * LANE_COUNT)
            odd_costs += load_vector(branch_costs, (2 + (odd & 1)) * LANE_COUNT)
            bits |= view_as_integers(odd_costs - even_costs) >> 31 & 1 << state
            store_vector(final_costs, next_costs + state * LANE_COUNT, select_minimum(odd_costs, even_costs))
        store_vector(parities, position * shape[1], bits)
        costs, next_costs = next_costs, costs


@compile_subroutine
def _round_lanes(magnitudes: FloatArray, rounded: FloatArray, count: int) -> None:
    """Fill `rounded` [position, lane] with the best path of each lane. The lanes hold `count` magnitudes."""
    parities, costs = np.empty(magnitudes.shape, np.int32), np.empty((2, _STATE_COUNT, LANE_COUNT), np.float32)
    ends, (length, lane_count) = np.empty((2, LANE_COUNT), np.int32), magnitudes.shape
    for first_lane in range(0, lane_count, LANE_COUNT):
        pointers = get_pointer(magnitudes[0, first_lane:]), get_pointer(parities[0, first_lane:])
        _search_paths(pointers[0], pointers[1], magnitudes.shape, get_pointer(costs))
        for lane in range(LANE_COUNT):
            ends[0, lane] = costs[length & 1, :, lane].argmin()
            ends[1, lane] = count - (first_lane + lane) * _SEGMENT_LENGTH
        states, lengths = load_vector(get_pointer(ends), 0), load_vector(get_pointer(ends), LANE_COUNT)
        for position in range(length - 1, -1, -1):
            branches = load_vector(pointers[1], position * lane_count) >> states & 1
            previous = _get_previous_states(states, branches)
            values = _round_magnitudes(load_vector(pointers[0], position * lane_count), previous, branches)
            store_vector(get_pointer(rounded), position * lane_count + first_lane, values)
            states ^= (states ^ previous) & (position - lengths >> 31)  # The path of a short lane starts at its end.
    keep_alive((parities, costs, ends, magnitudes, rounded))


@compile_kernel(types.Array(types.float32, 1, "C", readonly=True), FLOAT, _INTEGERS)
def quantize_values(values: FloatArray, scale: float, integers: NDArray[np.int8]) -> float:
    """Fill `integers` with the paths for `values * scale`. Return their unbiased unit, or 0 if they are all zeros."""
    length, square_sum, product_sum = min(_SEGMENT_LENGTH, len(values)), 0.0, 0.0
    for start in range(0, len(values), _MAX_LANE_COUNT * _SEGMENT_LENGTH):
        count = min(_MAX_LANE_COUNT * _SEGMENT_LENGTH, len(values) - start)
        lane_count = -(-count // (LANE_COUNT * _SEGMENT_LENGTH)) * LANE_COUNT
        magnitudes = np.zeros((length, lane_count), np.float32)
        for index in range(count):
            magnitude = min(abs(values[start + index]) * scale, np.float32(MAX_MAGNITUDE))
            magnitudes[index % _SEGMENT_LENGTH, index // _SEGMENT_LENGTH] = magnitude
        rounded = np.empty_like(magnitudes)
        _round_lanes(magnitudes, rounded, count)
        for position in range(length - 1, -1, -1):
            for lane in range(lane_count):
                square_sum += float(magnitudes[position, lane] * magnitudes[position, lane])
                product_sum += float(magnitudes[position, lane] * rounded[position, lane])
        for index in range(count):
            magnitude = rounded[index % _SEGMENT_LENGTH, index // _SEGMENT_LENGTH]
            integers[start + index] = np.copysign(magnitude, values[start + index])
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
