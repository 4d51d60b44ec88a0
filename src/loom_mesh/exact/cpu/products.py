"""Exact products of float32 arrays of any shape. One axis of each input matrix must have a unit stride."""

from loom_mesh.exact.cpu.compiler import (
    BOOLEAN,
    INTEGER,
    STRIDED_INPUT,
    STRIDED_STACK,
    compile_inline,
    compile_kernel,
    compile_subroutine,
)
from loom_mesh.exact.cpu.matmul import multiply_operands, multiply_wide_operands
from loom_mesh.exact.cpu.matrix import AXIS_MULTIPLE, Matrix, locate_element, view_array, view_rows, write_vector
from loom_mesh.exact.cpu.memory import allocate_matrix, copy_elements, keep_alive
from loom_mesh.exact.cpu.quantize import (
    CODES_OFFSET,
    ELEMENTS_PER_CODE,
    LEFT,
    RIGHT,
    allocate_operand,
    count_limbs,
    quantize_matrix,
)
from loom_mesh.exact.cpu.simd import LANE_COUNT, fill_vector, get_pointer, prevent_inlining
from loom_mesh.exact.interface import FloatArray


@compile_inline
def pad_length(length: int) -> int:
    return length + -length % AXIS_MULTIPLE


@compile_subroutine
def _copy_block(source: Matrix, target: Matrix) -> None:
    """Copy the rows and columns that both matrices have."""
    column_count = min(source.column_count, target.column_count)
    for row in range(min(source.row_count, target.row_count)):
        copy_elements(locate_element(target, row, 0), locate_element(source, row, 0), column_count)


@compile_inline
def _clear_margins(matrix: Matrix, row_count: int, column_count: int) -> None:
    """Zero every vector that is not entirely within the first `row_count` rows and `column_count` columns."""
    for row in range(matrix.row_count):
        start = column_count // LANE_COUNT * LANE_COUNT if row < row_count else 0
        for column in range(start, matrix.column_count, LANE_COUNT):
            write_vector(matrix, row, column, fill_vector(0.0))


@compile_inline
def _pad_matrix(source: Matrix) -> FloatArray:
    result: FloatArray = allocate_matrix(pad_length(source.row_count), pad_length(source.column_count))
    _clear_margins(view_array(result), source.row_count, source.column_count)
    _copy_block(source, view_array(result))
    return result


@compile_kernel(STRIDED_INPUT, BOOLEAN, INTEGER)
def create_operand(values: FloatArray, is_left: bool, bits: int) -> FloatArray:
    """Quantize the rows of a left operand or the columns of a right one."""
    prevent_inlining()
    inner_axis = int(values.strides[1] == values.itemsize)
    row_count, column_count = values.shape[1 - inner_axis], values.shape[inner_axis]
    matrix = Matrix(get_pointer(values), row_count, column_count, values.strides[1 - inner_axis] // values.itemsize)
    padded = None
    if row_count % AXIS_MULTIPLE or column_count % AXIS_MULTIPLE:
        padded = copy = _pad_matrix(matrix)
        matrix = view_array(copy)
    slice_count, length = values.shape[int(not is_left)], values.shape[int(is_left)]
    operand: FloatArray = allocate_operand(count_limbs(bits) * pad_length(slice_count), pad_length(length))
    rows, columns = view_array(operand), view_rows(matrix, 0, 0)
    if is_left != inner_axis:
        rows, columns = columns, rows
    quantize_matrix(matrix, rows, is_left, columns, is_left, bits)
    keep_alive(padded)
    return operand


@compile_subroutine
def write_product(left: FloatArray, right: FloatArray, product: Matrix, addend: Matrix) -> None:
    """`addend` must have no rows if an operand has several limbs."""
    prevent_inlining()
    length = (left.shape[1] - CODES_OFFSET) // ELEMENTS_PER_CODE
    if (len(left) + len(right)) * LANE_COUNT == product.row_count + product.column_count:
        multiply_operands(view_array(left), view_array(right), 0, length, product, addend)
    else:
        multiply_wide_operands(view_array(left), view_array(right), length, product)


@compile_kernel(STRIDED_STACK, STRIDED_STACK, INTEGER, INTEGER)
def multiply_stacks(left: FloatArray, right: FloatArray, left_bits: int, right_bits: int) -> FloatArray:
    """Return `reductions.multiply_matrices` as [matrix * row, column]."""
    row_count, column_count = left.shape[1], right.shape[2]
    result: FloatArray = allocate_matrix(len(left) * row_count, column_count)
    needs_padding = row_count % AXIS_MULTIPLE or column_count % AXIS_MULTIPLE
    padded = allocate_matrix(pad_length(row_count), pad_length(column_count)) if needs_padding else result
    for index in range(len(left)):
        target = view_rows(view_array(result), index * row_count, row_count)
        product = view_array(padded) if needs_padding else target
        left_operand = create_operand(left[index], LEFT, left_bits)
        write_product(left_operand, create_operand(right[index], RIGHT, right_bits), product, view_rows(product, 0, 0))
        if needs_padding:
            _copy_block(product, target)
    keep_alive(padded)
    return result
