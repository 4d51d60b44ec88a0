"""Matrix views for kernels, and their maxima and exact sums.

Unlike numba's array slices, these views need no reference counts and no negative-index checks.
"""

from typing import Any, NamedTuple

import numpy as np
from numba import types

from loom_mesh.exact.cpu.compiler import compile_inline, compile_subroutine
from loom_mesh.exact.cpu.memory import allocate_tile, prefetch_line
from loom_mesh.exact.cpu.simd import (
    LANE_COUNT,
    Pointer,
    Vector,
    VectorType,
    convert_lanes,
    define_intrinsic,
    emit_load,
    emit_store,
    fill_vector,
    find_lane_maximum,
    get_pointer,
    load_vector,
    store_vector,
    sum_lanes,
    view_as_integers,
)
from loom_mesh.exact.formulas import ROUNDING_OFFSET, SUM_BITS, compute_step, select_maximum

AXIS_MULTIPLE = 2 * LANE_COUNT  # Kernels require every axis length to be a multiple of this.
_PREFETCH_DISTANCE = 2048  # In elements: two pages.
_INT32_TERM_COUNT = 2 ** (32 - SUM_BITS)


class Matrix(NamedTuple):
    pointer: Pointer
    row_count: int
    column_count: int
    row_stride: int


@compile_inline
def view_array(array: Any) -> Matrix:
    return Matrix(get_pointer(array), array.shape[0], array.shape[1], array.shape[1])


def _emit_address(builder: Any, matrix: Any, row: Any, column: Any) -> Any:
    pointer, row_stride = (
        builder.extract_value(matrix, Matrix._fields.index(name)) for name in ("pointer", "row_stride")
    )
    return builder.gep(pointer, [builder.add(builder.mul(row, row_stride), column)])


@define_intrinsic
def locate_element(typing_context: Any, matrix: Any, row: Any, column: Any) -> Any:
    signature = matrix[0](matrix, types.intp, types.intp)
    return signature, lambda context, builder, signature, arguments: _emit_address(builder, *arguments)


@define_intrinsic
def read_vector(typing_context: Any, matrix: Any, row: Any, column: Any) -> Any:
    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return emit_load(context, builder, _emit_address(builder, *arguments), signature.return_type)

    return VectorType(matrix[0].dtype)(matrix, types.intp, types.intp), emit_code


@define_intrinsic
def write_vector(typing_context: Any, matrix: Any, row: Any, column: Any, values: Any) -> Any:
    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        emit_store(builder, _emit_address(builder, *arguments[:3]), arguments[3])

    return types.void(matrix, types.intp, types.intp, VectorType(matrix[0].dtype)), emit_code


@compile_inline
def stream_vector(matrix: Matrix, row: int, column: int) -> Vector:
    """Like `read_vector`, for a sequential pass. Hardware prefetchers stop at each page boundary."""
    prefetch_line(locate_element(matrix, row, column + _PREFETCH_DISTANCE))
    return read_vector(matrix, row, column)


@compile_inline
def view_block(matrix: Matrix, row: int, column: int, row_count: int, column_count: int) -> Matrix:
    return Matrix(locate_element(matrix, row, column), row_count, column_count, matrix.row_stride)


@compile_inline
def view_rows(matrix: Matrix, row: int, row_count: int) -> Matrix:
    return view_block(matrix, row, 0, row_count, matrix.column_count)


@compile_inline
def measure_vectors(pointer: Pointer, count: int, stride: int) -> Vector:
    """Return each lane's largest magnitude over an even `count` of vectors."""
    magnitudes = fill_vector(0.0)
    for pair in range(count >> 1):
        first, second = load_vector(pointer, 2 * pair * stride), load_vector(pointer, (2 * pair + 1) * stride)
        magnitudes = select_maximum(select_maximum(abs(first), abs(second)), magnitudes)
    return magnitudes


@compile_inline
def _sum_codes(pointer: Pointer, count: int, stride: int, steps: Vector) -> Vector:
    """Return each lane's sum of `rint(value / step)` over `count` vectors, as float64."""
    offsets = steps * ROUNDING_OFFSET
    totals = convert_lanes(fill_vector(0.0), np.float64)
    for start in range(0, count, _INT32_TERM_COUNT):
        codes = fill_vector(0)
        for index in range(start, min(start + _INT32_TERM_COUNT, count)):
            codes += view_as_integers(load_vector(pointer, index * stride) + offsets) - view_as_integers(offsets)
        totals += convert_lanes(codes, np.float64)
    return totals


@compile_inline
def sum_columns(matrix: Matrix, column: int, magnitudes: Vector) -> Vector:
    """Return `sum_axis` of 16 columns, whose largest magnitudes are `magnitudes`."""
    steps = compute_step(magnitudes, SUM_BITS)
    totals = _sum_codes(locate_element(matrix, 0, column), matrix.row_count, matrix.row_stride, steps)
    return convert_lanes(totals, np.float32) * steps


@compile_subroutine
def measure_rows(matrix: Matrix, row: int) -> Vector:
    """Return the largest magnitudes of 16 rows."""
    magnitudes = allocate_tile(np.float32)
    for lane in range(LANE_COUNT):
        pointer = locate_element(matrix, row + lane, 0)
        magnitudes[lane] = find_lane_maximum(measure_vectors(pointer, matrix.column_count // LANE_COUNT, LANE_COUNT))
    return load_vector(magnitudes, 0)


@compile_subroutine
def sum_rows(matrix: Matrix, row: int) -> Vector:
    """Return `sum_axis` of 16 rows."""
    steps, totals = allocate_tile(np.float32), allocate_tile(np.float32)
    store_vector(steps, 0, compute_step(measure_rows(matrix, row), SUM_BITS))
    for lane in range(LANE_COUNT):
        pointer, count = locate_element(matrix, row + lane, 0), matrix.column_count // LANE_COUNT
        totals[lane] = np.float32(sum_lanes(_sum_codes(pointer, count, LANE_COUNT, fill_vector(steps[lane]))))
    return load_vector(totals, 0) * load_vector(steps, 0)
