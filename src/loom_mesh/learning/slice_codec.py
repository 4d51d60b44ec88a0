"""Quantization, entropy coding and rate control of one slice of coefficients.

Encoding: format version (1 byte), step index (2 bytes), then an ANS stream of little-endian 32-bit words. The stream
holds one scale class per block of `BLOCK_SIZE` coefficients, as differences, then the levels of all blocks in order of
class. The empty string encodes zeros. All probability tables are built from integers, so they are the same everywhere.
"""

import bisect
import functools
import math
import struct
from collections.abc import Sequence
from typing import Any, NamedTuple

import constriction
import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.reductions import sum_axis
from loom_mesh.learning.ans_decoder import PROBABILITY_BITS, AnsDecoder, DecodingTable, build_decoding_table

FORMAT_VERSION = 1
BLOCK_SIZE = 128
MAX_LEVEL = 127
OVERHEAD_BYTES = 8  # Typical cost of the header and the final ANS state.
_HEADER = struct.Struct("<BH")
_STEPS_PER_OCTAVE = 64
_MIN_STEP_EXPONENT = -40
_STEP_COUNT = 44 * _STEPS_PER_OCTAVE  # Steps are below 16, which bounds every decoded value.
_CLASS_COUNT = 16  # Class 0 is a block of zeros, whose levels are not coded.
# An average of few sketches has few distinct values. With one rounding threshold they would all change level at once,
# and the rate control could miss the limit by half.
_TIE_BREAKERS = (np.arange(BLOCK_SIZE, dtype=np.float32) * 49 % BLOCK_SIZE - BLOCK_SIZE / 2) / (8 * BLOCK_SIZE)
_MAX_SEARCH_BLOCK_COUNT = 4096
_SEARCH_RUN_LENGTH = 16


class MalformedSliceError(ValueError):
    pass


class QuantizedSlice(NamedTuple):
    levels: NDArray[np.int8]
    step: float

    def dequantize(self) -> NDArray[np.float32]:
        """Return `levels * step`, which is exact because both have 7 significant bits."""
        return self.levels.astype(np.float32) * np.float32(self.step)


class _Categorical(NamedTuple):
    encoding_model: Any
    decoding_table: DecodingTable


class _EntropyModels(NamedTuple):
    class_difference: _Categorical
    levels_by_class: dict[int, _Categorical]
    class_thresholds: NDArray[np.int64]  # Least sum of a block's magnitudes for each class from 1.


def _create_categorical(weights: Sequence[int]) -> _Categorical:
    # constriction adds 1 to each weight; a total of 2**24 - len(weights) makes its rescaling the identity.
    total, weight_sum = 2**PROBABILITY_BITS - len(weights), sum(weights)
    scaled = [weight * total // weight_sum for weight in weights]
    scaled[len(scaled) // 2] += total - sum(scaled)
    model = constriction.stream.model.Categorical(np.array(scaled, np.float64), perfect=False)
    return _Categorical(model, build_decoding_table([weight + 1 for weight in scaled]))


@functools.cache
def _get_entropy_models() -> _EntropyModels:
    """Return Student-t models with 15 degrees of freedom whose variances grow geometrically with the class."""
    levels = range(-MAX_LEVEL, MAX_LEVEL + 1)
    models, magnitude_sums = {}, []
    for scale_class in range(1, _CLASS_COUNT):
        spread = 3 * 2**scale_class
        weights = [2**256 // (spread + 4 * level * level) ** 8 for level in levels]
        models[scale_class] = _create_categorical(weights)
        moment = sum(abs(level) * weight for level, weight in zip(levels, weights, strict=True))
        magnitude_sums.append(BLOCK_SIZE * moment // sum(weights) + 1)
    thresholds = [1] + [math.isqrt(magnitude_sums[i] * magnitude_sums[i + 1]) for i in range(_CLASS_COUNT - 2)]
    differences = range(1 - _CLASS_COUNT, _CLASS_COUNT)
    difference_model = _create_categorical([2**32 // (1 + 3 * abs(value) ** 3) for value in differences])
    return _EntropyModels(difference_model, models, np.array(thresholds))


def _get_step(step_index: int) -> float:
    octave, fraction = divmod(step_index, _STEPS_PER_OCTAVE)
    return math.ldexp(1 + fraction / _STEPS_PER_OCTAVE, octave + _MIN_STEP_EXPONENT)


def _quantize_blocks(blocks: NDArray[np.float32], step_index: int, offsets: NDArray[np.float32]) -> NDArray[np.int8]:
    scaled = np.abs(blocks) * np.float32(1 / _get_step(step_index))
    scaled += offsets
    np.minimum(scaled, np.float32(MAX_LEVEL), out=scaled)
    return np.copysign(scaled, blocks, out=scaled).astype(np.int8)


def _fit_step_index(blocks: NDArray[np.float32], levels: NDArray[np.int8]) -> int:
    """Return the index of the step with which `levels` approximate `blocks` with the least squared error."""
    product, square = (sum_axis((levels * values).ravel(), 0).item() for values in (blocks, levels.astype(np.float32)))
    return bisect.bisect_left(range(_STEP_COUNT - 1), product / max(square, 1), key=_get_step)


def _encode_levels(levels: NDArray[np.int8], step_index: int) -> bytes:
    models = _get_entropy_models()
    classes = np.searchsorted(models.class_thresholds, np.abs(levels).sum(1, dtype=np.int32), side="right")
    if not classes.any():
        return b""
    coder = constriction.stream.stack.AnsCoder()
    for scale_class in np.unique(classes[classes > 0])[::-1]:
        symbols = np.add(levels[classes == scale_class].ravel(), MAX_LEVEL, dtype=np.int32)
        coder.encode_reverse(symbols, models.levels_by_class[scale_class].encoding_model)
    differences = (np.diff(classes, prepend=0) + _CLASS_COUNT - 1).astype(np.int32)
    coder.encode_reverse(differences, models.class_difference.encoding_model)
    return _HEADER.pack(FORMAT_VERSION, step_index) + bytes(coder.get_compressed().astype("<u4").tobytes())


def estimate_quantizer_gain(coefficient_count: int, byte_limit: int) -> float:
    """Return the factor by which coding shrinks Gaussian values on average. The formula is an empirical fit."""
    bits = max(0.7, 8 * byte_limit / coefficient_count)
    return bits * bits / (bits * bits + 0.5)


def encode_slice(values: NDArray[np.float32], byte_limit: int) -> bytes:
    """Encode finite `values`, a multiple of `BLOCK_SIZE` in count, with the finest step that fits `byte_limit`."""
    blocks = values.reshape(-1, BLOCK_SIZE)
    # At low rates, rounding magnitudes down saves bits and puts each level near the centroid of its interval.
    offsets = _TIE_BREAKERS + np.float32(0.5 - 0.17 / max(1, 8 * byte_limit / len(values)))
    # A large slice is searched on runs of adjacent blocks, which keep the cost of the class differences.
    stride = -(-len(blocks) // _MAX_SEARCH_BLOCK_COUNT)
    sample = blocks[np.arange(len(blocks)) // _SEARCH_RUN_LENGTH % stride == 0]
    sample_limit = byte_limit * len(sample) // len(blocks)
    step_indices = range(_STEP_COUNT - 1)
    unclipped_index = bisect.bisect_left(step_indices, float(np.abs(values).max()) / MAX_LEVEL, key=_get_step)
    step_index = bisect.bisect_left(
        step_indices,
        True,
        lo=unclipped_index,
        key=lambda index: len(_encode_levels(_quantize_blocks(sample, index, offsets), index)) <= sample_limit,
    )
    while step_index < _STEP_COUNT:
        fitted_index = _fit_step_index(sample, _quantize_blocks(sample, step_index, offsets)) or step_index
        payload = _encode_levels(_quantize_blocks(blocks, step_index, offsets), fitted_index)
        if len(payload) <= byte_limit:
            return payload
        # Doubling the step saves at most 1 bit per coefficient.
        step_index += 1 + 8 * (len(payload) - byte_limit) * _STEPS_PER_OCTAVE // len(values)
    return b""


def decode_slice(payload: bytes, coefficient_count: int) -> QuantizedSlice:
    """Invert `encode_slice`. Time and memory depend on `coefficient_count` and the payload's length alone."""
    levels = np.zeros((coefficient_count // BLOCK_SIZE, BLOCK_SIZE), np.int8)
    if not payload:
        return QuantizedSlice(levels.ravel(), 0.0)
    if len(payload) % 4 != _HEADER.size:
        raise MalformedSliceError(f"slice of {len(payload)} bytes is not a header followed by 32-bit words")
    version, step_index = _HEADER.unpack_from(payload)
    if version != FORMAT_VERSION or step_index >= _STEP_COUNT:
        raise MalformedSliceError(f"slice header has unsupported {version=} or {step_index=}")
    try:
        coder = AnsDecoder(np.frombuffer(payload, "<u4", offset=_HEADER.size).astype(np.uint32))
    except ValueError as error:
        raise MalformedSliceError(f"slice is not an ANS stream: {error}") from error
    models = _get_entropy_models()
    differences = coder.decode_symbols(models.class_difference.decoding_table, len(levels)).astype(np.int64)
    classes = np.cumsum(differences - (_CLASS_COUNT - 1))
    if classes.min() < 0 or classes.max() >= _CLASS_COUNT:
        raise MalformedSliceError(f"slice has scale classes outside 0..{_CLASS_COUNT - 1}")
    for scale_class in np.unique(classes[classes > 0]):
        block_indices = np.flatnonzero(classes == scale_class)
        table = models.levels_by_class[scale_class].decoding_table
        symbols = coder.decode_symbols(table, len(block_indices) * BLOCK_SIZE)
        levels[block_indices] = (symbols - MAX_LEVEL).view(np.int8).reshape(-1, BLOCK_SIZE)
    if not coder.is_empty():
        raise MalformedSliceError(f"slice has data beyond {coefficient_count=}")
    return QuantizedSlice(levels.ravel(), _get_step(step_index))
