"""Lossless storage of large fixed-point float32 arrays as int16, which halves the memory of a checkpoint."""

from collections.abc import Iterator, Mapping, MutableMapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.interface import FloatArray
from loom_mesh.exact.kernel_cache import compile_cached

MIN_PACKED_SIZE = 2**21  # Models with smaller matrices fit in memory unpacked.
_SAMPLE_STRIDE = 1021
_MAX_LEVEL = 2**15 - 1
_ESCAPE_LEVEL = -(2**15)


class _PackedArray(NamedTuple):
    levels: NDArray[np.int16]
    step: np.float32
    escaped_values: FloatArray  # The values that no level represents, in order.


@compile_cached
def _write_levels(values: FloatArray, step: np.float32, levels: NDArray[np.int16]) -> int:
    escape_count, value_bits = 0, values.view(np.int32)
    for index in range(len(values)):
        quotient = values[index] / step
        level = np.int16(quotient if abs(quotient) <= np.float32(_MAX_LEVEL) else np.float32(0))
        is_exact = np.float32(np.float32(level) * step).view(np.int32) == value_bits[index]
        levels[index] = level if is_exact else np.int16(_ESCAPE_LEVEL)
        escape_count += not is_exact
    return escape_count


def _estimate_step(values: FloatArray) -> np.float32:
    """Return the largest power of two that divides most of a sample. About half of the levels on a grid are odd."""
    sample = values[::_SAMPLE_STRIDE]
    fractions, exponents = np.frexp(np.append(sample[np.isfinite(sample) & (sample != 0)], 1.0))
    mantissas = (fractions * 2**24).astype(np.int32)
    divisors = np.sort(np.ldexp(mantissas & -mantissas, exponents - 24))
    return np.float32(divisors[len(divisors) // 16])


def _pack_array(array: FloatArray) -> FloatArray | _PackedArray:
    if array.size < MIN_PACKED_SIZE:
        return array
    values = array.ravel()
    levels, step = np.empty(len(values), np.int16), _estimate_step(values)
    escape_count = _write_levels(values, step, levels)
    if 2 * escape_count >= len(values):
        return array
    escaped_values = values[levels == _ESCAPE_LEVEL] if escape_count else np.empty(0, np.float32)
    return _PackedArray(levels.reshape(array.shape), step, escaped_values)


class PackedArrays(MutableMapping[str, FloatArray]):
    """Each lookup of a packed array allocates its float32 form, so callers should hold one at a time."""

    def __init__(self, arrays: Mapping[str, FloatArray]) -> None:
        self._entries: dict[str, FloatArray | _PackedArray] = {}
        if isinstance(arrays, PackedArrays):
            self._entries.update(arrays._entries)
        else:
            self.update(arrays)

    def __setitem__(self, name: str, array: FloatArray) -> None:
        self._entries[name] = _pack_array(array)

    def __getitem__(self, name: str) -> FloatArray:
        entry = self._entries[name]
        if not isinstance(entry, _PackedArray):
            return entry
        array: FloatArray = np.multiply(entry.levels, entry.step)
        if len(entry.escaped_values):
            array[entry.levels == _ESCAPE_LEVEL] = entry.escaped_values
        return array

    def __delitem__(self, name: str) -> None:
        del self._entries[name]

    def __contains__(self, name: object) -> bool:
        return name in self._entries

    def __iter__(self) -> Iterator[str]:
        return iter(self._entries)

    def __len__(self) -> int:
        return len(self._entries)
