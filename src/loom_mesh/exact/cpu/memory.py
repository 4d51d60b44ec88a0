"""Allocation of the arrays that kernels write."""

import ctypes
import math
import platform

import numpy as np
from numpy.typing import DTypeLike

from loom_mesh.exact.interface import FloatArray, Tensor

_CACHE_LINE_BYTES = 64
EMPTY_MATRIX: FloatArray = np.empty((0, 0), np.float32)  # Stands for an absent argument of a kernel.
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3  # From glibc's malloc.h.


def configure_allocator() -> None:
    """Make glibc keep up to 256 MiB of freed memory for reuse. Other allocators are left unchanged.

    By default it returns the activations to the kernel after every step, and the page faults halve the training speed.
    """
    if platform.libc_ver()[0] == "glibc":
        library = ctypes.CDLL(None)
        library.mallopt(_M_TRIM_THRESHOLD, 2**28)
        library.mallopt(_M_MMAP_THRESHOLD, 2**25)


def allocate_array(shape: tuple[int, ...], dtype: DTypeLike = np.float32) -> Tensor:
    """Return an uninitialized array that starts on a cache line, so that no vector spans two lines."""
    buffer = np.empty(math.prod(shape) * np.dtype(dtype).itemsize + _CACHE_LINE_BYTES, np.uint8)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer.data))
    return np.ndarray(shape, dtype, buffer, -address % _CACHE_LINE_BYTES)
