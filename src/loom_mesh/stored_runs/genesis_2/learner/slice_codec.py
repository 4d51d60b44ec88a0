"""Fixed-rate coding of one slice of coefficients, which must be roughly Gaussian within each block.

Encoding: the codebook's variant and state bit count (4 bits each), the logarithm of each block's RMS (1 byte each),
then the trellis bits of all blocks. The block boundaries and the bits per block follow from these fields and the
payload's length. The empty string encodes zeros.
"""

import bisect
import itertools
import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.formulas import LOG2_E, compute_exp
from loom_mesh.exact.interface import FloatArray
from loom_mesh.stored_runs.genesis_2.learner.overflow_backend import sum_axis
from loom_mesh.stored_runs.genesis_2.learner.trellis import MAX_CODEWORD, decode_block, encode_block, get_codebook

STATE_BIT_COUNT = 10
FAST_STATE_BIT_COUNT = 6  # Encodes 6 times faster, and needs 10% more bits for the same error.
MAX_BITS_PER_COEFFICIENT = 4
OVERHEAD_BYTES = 2  # The least size of the fields before the trellis bits.
MIN_RESTORED_GAIN = 0.25  # Blocks that keep less of their variance are mostly noise, and are amplified no further.
_MAX_LEVEL = 127
_MIN_BLOCK_BYTES = 96
_RATE_EFFICIENCY = 0.9  # The trellis has the error of an ideal quantizer with this share of the bits.
_CLASSES_PER_OCTAVE = 8
# The RMS of each scale class. Class 0 is a block of zeros, and the last one bounds every decoded value.
_DEVIATIONS = compute_exp(np.arange(-223, 33, dtype=np.float32) / np.float32(_CLASSES_PER_OCTAVE * LOG2_E))
_CLASS_THRESHOLDS = np.sqrt(_DEVIATIONS[:-1] * _DEVIATIONS[1:])


class MalformedSliceError(ValueError):
    pass


class QuantizedSlice(NamedTuple):
    levels: NDArray[np.int8]
    step: float

    def dequantize(self) -> FloatArray:
        return self.levels * np.float32(self.step)


class _Block(NamedTuple):
    coefficients: slice
    bits: slice
    amplitude: np.float32  # The RMS of the decoded values.
    gain: np.float32  # The share of the variance that they keep.


def _list_block_boundaries(coefficient_count: int, byte_count: int) -> NDArray[np.int64]:
    block_count = max(1, min(byte_count // _MIN_BLOCK_BYTES, math.isqrt(byte_count), coefficient_count))
    return np.array([index * coefficient_count // block_count for index in range(block_count + 1)], np.int64)


def _allocate_bits(classes: NDArray[np.uint8], boundaries: NDArray[np.int64], bit_count: int) -> list[_Block]:
    """Return the blocks that get bits. Reverse water-filling gives all of them the same expected error."""
    lengths, resolution = np.diff(boundaries), 256

    def count_bits(water_level: int) -> NDArray[np.int64]:
        counts = (classes.astype(np.int64) * resolution - water_level) * lengths // (_CLASSES_PER_OCTAVE * resolution)
        return np.asarray(np.minimum(np.maximum(counts, 0), MAX_BITS_PER_COEFFICIENT * lengths))

    water_levels = range(len(_DEVIATIONS) * resolution)
    counts = count_bits(bisect.bisect_left(water_levels, True, key=lambda level: count_bits(level).sum() <= bit_count))
    gains = (1 - compute_exp((counts / lengths * (-2 * _RATE_EFFICIENCY / LOG2_E)).astype(np.float32))).clip(2**-20)
    amplitudes = _DEVIATIONS[classes] * np.sqrt(gains)
    return [
        _Block(
            slice(boundaries[index], boundaries[index + 1]),
            slice(end - counts[index], end),
            amplitudes[index],
            gains[index],
        )
        for index, end in enumerate(np.cumsum(counts))
        if counts[index]
    ]


def encode_slice(values: FloatArray, byte_limit: int, state_bit_count: int, variant: int) -> bytes:
    """Encode finite `values` in `byte_limit` bytes, or in fewer if that exceeds `MAX_BITS_PER_COEFFICIENT`.

    Similar values get independent errors from different values of `variant` modulo 16.
    """
    byte_count = min(byte_limit, OVERHEAD_BYTES + 1 + len(values) * MAX_BITS_PER_COEFFICIENT // 8)
    boundaries, bound = _list_block_boundaries(len(values), byte_count), MAX_CODEWORD * _DEVIATIONS[-1]
    blocks = (values[start:end].clip(-bound, bound) for start, end in itertools.pairwise(boundaries))
    deviations = [math.sqrt(sum_axis(block * block, 0).item() / len(block)) for block in blocks]
    classes = np.searchsorted(_CLASS_THRESHOLDS, deviations).astype(np.uint8)
    if byte_count <= OVERHEAD_BYTES or not classes.any():
        return b""
    bits, codebook = (
        np.zeros(8 * (byte_count - 1 - len(classes)), np.uint8),
        get_codebook(state_bit_count, variant % 16),
    )
    for block in _allocate_bits(classes, boundaries, len(bits)):
        encode_block(values[block.coefficients].clip(-bound, bound) / block.amplitude, codebook, bits[block.bits])
    return bytes([variant % 16 * 16 + state_bit_count]) + classes.tobytes() + np.packbits(bits).tobytes()


def decode_slice(payload: bytes, coefficient_count: int, *, restore_norms: bool = False) -> QuantizedSlice:
    """Invert `encode_slice`. Time and memory depend on `coefficient_count` and the payload's length alone.

    The estimate with the least error shrinks blocks that have few bits. `restore_norms` gives them their full norm.
    """
    levels = np.zeros(coefficient_count, np.int8)
    if not payload:
        return QuantizedSlice(levels, 0.0)
    (variant, state_bit_count), byte_count = divmod(payload[0], 16), len(payload)
    if state_bit_count not in (STATE_BIT_COUNT, FAST_STATE_BIT_COUNT) or byte_count <= OVERHEAD_BYTES:
        raise MalformedSliceError(f"slice has an unsupported {state_bit_count=} or too small a {byte_count=}")
    boundaries = _list_block_boundaries(coefficient_count, byte_count)
    classes, packed_bits = np.split(np.frombuffer(payload, np.uint8, offset=1), [len(boundaries) - 1])
    bits, codebook = np.unpackbits(packed_bits), get_codebook(state_bit_count, variant)
    blocks = _allocate_bits(classes, boundaries, len(bits))
    if restore_norms:
        blocks = [
            block._replace(amplitude=block.amplitude / np.sqrt(block.gain.clip(MIN_RESTORED_GAIN))) for block in blocks
        ]
    step = max((block.amplitude for block in blocks), default=0) * np.float32(MAX_CODEWORD / _MAX_LEVEL)
    for block in blocks:
        decode_block(bits[block.bits], codebook, block.amplitude / step, levels[block.coefficients])
    return QuantizedSlice(levels, float(step))
