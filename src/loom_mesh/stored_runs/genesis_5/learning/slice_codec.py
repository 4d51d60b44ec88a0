"""Entropy-coded quantization of one slice of coefficients.

Encoding: the unit as a float16, the coefficient count in as few bytes as its bound needs, both little-endian, and the
arithmetic code of the integers. The empty string encodes no coefficient.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.interface import FloatArray
from loom_mesh.exact.reductions import sum_axis
from loom_mesh.stored_runs.genesis_5.learning.epoch_settings import EpochSettings
from loom_mesh.stored_runs.genesis_5.learning.hyperparameters import count_coefficients
from loom_mesh.stored_runs.genesis_5.learning.trellis_code import (
    MAX_MAGNITUDE,
    decode_integers,
    encode_integers,
    quantize_values,
)

MIN_UNIT, MAX_UNIT = 2.0**-14, 2.0**12
_UNIT_BYTES = 2
_MAX_ATTEMPT_COUNT = 24
_SAMPLE_LENGTH = 2**15  # The search for a longer slice's unit starts on about this many of its coefficients.


class QuantizedSlice(NamedTuple):
    integers: NDArray[np.int8]
    unit: float

    def dequantize(self) -> FloatArray:
        return self.integers * np.float32(self.unit)


def get_max_length(settings: EpochSettings) -> int:
    """Return the bound on a slice's coefficient count, which also bounds the time and memory of decoding it."""
    return 5 * count_coefficients(settings) // (4 * settings.slice_count) + 16


def _count_header_bytes(settings: EpochSettings) -> int:
    return _UNIT_BYTES + (get_max_length(settings).bit_length() + 7) // 8


def _search_code(values: FloatArray, byte_limit: int, tolerance: int, scale: float) -> tuple[bytes, float, float]:
    """Return a code that leaves about `tolerance` bytes unused at most, its unit (0 if none fits) and its scale."""
    integers, best = np.empty(len(values), np.int8), (b"", 0.0, scale)
    max_scale = min(4 * MAX_MAGNITUDE / max(float(np.abs(values).max()), MIN_UNIT), 16 * scale)
    lower, upper = 0.0, math.inf
    for _ in range(_MAX_ATTEMPT_COUNT):
        unit = quantize_values(values, scale, integers)
        code, length = encode_integers(integers, byte_limit)
        if length > byte_limit:
            upper = scale
        else:
            lower, best = scale, (code, unit, scale)
        if 0 <= byte_limit - length <= tolerance or lower >= min(max_scale, 0.995 * upper):
            break
        excess_bits = 8 * (length + tolerance / 2 - byte_limit) / len(values)  # Doubling the scale adds about one bit.
        scale = min(
            max_scale, scale / (1 + 0.85 * excess_bits) if excess_bits > 0 else scale * (1 - 0.85 * excess_bits)
        )
        if not lower < scale < upper:
            scale = (lower + upper) / 2
    return best


def encode_slice(settings: EpochSettings, values: FloatArray, byte_limit: int) -> bytes:
    """Encode finite `values` in `byte_limit` bytes at most. Their projection on the decoded values is unbiased."""
    values, header_bytes = np.ascontiguousarray(values[: get_max_length(settings)]), _count_header_bytes(settings)
    byte_limit -= header_bytes
    if byte_limit < 1 or np.abs(values).max(initial=0) < MIN_UNIT:
        return b""
    stride = len(values) // (4 * _SAMPLE_LENGTH) * 4
    sample = values[: len(values) // 256 * 256].reshape(-1, 256)[::stride].ravel() if stride else values
    bits, magnitude = min(4, 8 * byte_limit / len(values)), sum_axis(np.abs(sample), 0).item() / len(sample)
    scale = (0.32 + 0.25 * bits * bits) / max(magnitude, MIN_UNIT)  # Fits Gaussian values.
    tolerance = 2 + byte_limit // (25 if stride else 100)  # A long slice should need only one pass.
    if stride:
        sample_bytes = (byte_limit - tolerance // 3) * len(sample) // len(values)
        scale = _search_code(sample, sample_bytes, sample_bytes // 100, scale)[2]
    code, unit, _ = _search_code(values, byte_limit, tolerance, scale)
    if unit < MIN_UNIT:
        return b""
    count = len(values).to_bytes(header_bytes - _UNIT_BYTES, "little")
    return np.array(min(unit, MAX_UNIT), "<f2").tobytes() + count + code


def decode_slice(settings: EpochSettings, payload: bytes) -> QuantizedSlice | None:
    """Invert `encode_slice`. Return None if `payload` is empty or malformed."""
    header_bytes = _count_header_bytes(settings)
    if len(payload) <= header_bytes:
        return None
    unit, count = (
        float(np.frombuffer(payload, "<f2", 1)[0]),
        int.from_bytes(payload[_UNIT_BYTES:header_bytes], "little"),
    )
    if not (MIN_UNIT <= unit <= MAX_UNIT and 0 < count <= get_max_length(settings)):
        return None
    return QuantizedSlice(decode_integers(payload[header_bytes:], count), unit)
