"""Counter-based random numbers: element `index` of a stream is a pure function of the seed, the stream and `index`."""

import hashlib
import math

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.interface import FloatArray

_CHUNK_LENGTH = 2**14  # Keeps the uint64 temporaries in the L2 cache.


def generate_words(seed: int | bytes, stream: int | str, count: int, start: int = 0) -> NDArray[np.uint64]:
    """Return the SplitMix64 outputs `start` to `start + count` of a stream. They are not cryptographically secure."""
    label = f"{'x' + seed.hex() if isinstance(seed, bytes) else seed}/{stream}"
    state = np.arange(start + 1, start + count + 1, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    state += np.uint64(int.from_bytes(hashlib.sha256(label.encode()).digest()[:8], "little"))
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        state ^= state >> np.uint64(shift)
        state *= np.uint64(multiplier)
    state ^= state >> np.uint64(31)
    return state


def generate_uniform(seed: int | bytes, stream: int | str, shape: tuple[int, ...]) -> FloatArray:
    """Return multiples of 2**-23 that are uniform in [-1, 1)."""
    result = np.empty(math.prod(shape), np.float32)
    for start in range(0, len(result), _CHUNK_LENGTH):
        chunk = result[start : start + _CHUNK_LENGTH]
        chunk[:] = generate_words(seed, stream, len(chunk), start).view(np.int64) >> 40
        chunk *= 2.0**-23
    return result.reshape(shape)
