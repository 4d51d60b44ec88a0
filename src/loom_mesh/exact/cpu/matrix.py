"""Matrix views for kernels.

Unlike numba's array slices, these views need no reference counts and no negative-index checks.
"""

from typing import Any, NamedTuple

from numba import types

from loom_mesh.exact.cpu.compiler import compile_inline
from loom_mesh.exact.cpu.memory import prefetch_line
from loom_mesh.exact.cpu.simd import (
    LANE_COUNT,
    Pointer,
    Vector,
    VectorType,
    define_intrinsic,
    emit_load,
    emit_store,
    get_pointer,
)

AXIS_MULTIPLE = 2 * LANE_COUNT  # Kernels require every axis length to be a multiple of this.
_PREFETCH_DISTANCE = 2048  # In elements: two pages.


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
