"""Allocation of the arrays that kernels write."""

import ctypes
import platform
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.np.arrayobj import populate_array

from loom_mesh.exact.cpu.compiler import INTEGER, OUTPUT, compile_kernel
from loom_mesh.exact.cpu.simd import INT32, LANE_COUNT, VectorType, define_intrinsic, emit_call
from loom_mesh.exact.interface import FloatArray, Tensor

_CACHE_LINE_BYTES = 64
EMPTY_MATRIX: FloatArray = np.empty((0, 0), np.float32)  # Stands for an absent argument of a kernel.
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8  # From glibc's malloc.h.


def configure_allocator() -> None:
    """Make glibc keep up to 256 MiB of freed memory for reuse. Other allocators are left unchanged.

    By default it returns the activations to the kernel after every step, and the page faults halve the training speed.
    """
    if platform.libc_ver()[0] == "glibc":
        library = ctypes.CDLL(None)
        library.mallopt(_M_TRIM_THRESHOLD, 2**28)
        library.mallopt(_M_MMAP_THRESHOLD, 2**25)
        library.mallopt(_M_ARENA_MAX, 1)  # Otherwise each thread retains its own freed memory.


@define_intrinsic
def allocate_matrix(typing_context: Any, row_count: Any, column_count: Any) -> Any:
    """Return an uninitialized float32 array that starts on a cache line, so that no vector spans two lines."""

    def emit_code(context: Any, builder: Any, signature: Any, shape: Any) -> Any:
        item_bytes = context.get_constant(INTEGER, EMPTY_MATRIX.itemsize)
        row_bytes = builder.mul(shape[1], item_bytes)
        owner = context.nrt.meminfo_alloc_aligned(builder, builder.mul(shape[0], row_bytes), _CACHE_LINE_BYTES)
        array = context.make_array(OUTPUT)(context, builder)
        data = builder.bitcast(context.nrt.meminfo_data(builder, owner), array.data.type)
        return populate_array(array, data, shape, (row_bytes, item_bytes), item_bytes, owner)._getvalue()

    return OUTPUT(INTEGER, INTEGER), emit_code


@define_intrinsic
def keep_alive(typing_context: Any, arrays: Any) -> Any:
    """numba frees an array after its last use, and a use through a pointer does not count. This call does."""
    return types.void(arrays), lambda context, builder, signature, arguments: None


@define_intrinsic
def allocate_tile(typing_context: Any, lane_type: Any) -> Any:
    """Return a pointer to 16 uninitialized vectors on the caller's stack."""

    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        tile = cgutils.alloca_once(builder, context.get_value_type(VectorType(lane_type.dtype)), LANE_COUNT)
        return builder.bitcast(tile, context.get_value_type(signature.return_type))

    return types.CPointer(lane_type.dtype)(lane_type), emit_code


@define_intrinsic
def copy_elements(typing_context: Any, target: Any, source: Any, count: Any) -> Any:
    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        cgutils.raw_memcpy(builder, arguments[0], arguments[1], arguments[2], target.dtype.bitwidth // 8)

    return types.void(target, target, INTEGER), emit_code


@define_intrinsic
def prefetch_line(typing_context: Any, pointer: Any) -> Any:
    """Start loading a cache line. An address outside any array is ignored."""

    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        address = builder.bitcast(arguments[0], cgutils.voidptr_t)
        emit_call(
            builder, "llvm.prefetch.p0", ir.VoidType(), [address, INT32(0), INT32(2), INT32(1)]
        )  # Read, L2, data.

    return types.void(pointer), emit_code


@compile_kernel(INTEGER)
def allocate_row(length: int) -> Tensor:
    return allocate_matrix(1, length)
