"""The exact product of two float32 arrays of any shape and strides, in one call."""

from loom_mesh.exact.cpu.compiler import (
    INPUT,
    INTEGER,
    STRIDED_INPUT,
    compile_inline,
    compile_kernel,
    compile_subroutine,
)
from loom_mesh.exact.cpu.matmul import multiply_operands, multiply_wide_operands
from loom_mesh.exact.cpu.matrix import AXIS_MULTIPLE, Matrix, locate_element, view_array, write_vector
from loom_mesh.exact.cpu.memory import allocate_matrix, copy_elements, keep_alive
from loom_mesh.exact.cpu.quantize import LEFT, RIGHT, allocate_operand, count_limbs, quantize_matrix
from loom_mesh.exact.cpu.simd import LANE_COUNT, fill_vector, get_pointer
from loom_mesh.exact.formulas import OPERAND_BITS
from loom_mesh.exact.interface import FloatArray


@compile_inline
def _pad_length(length: int) -> int:
    return length + -length % AXIS_MULTIPLE


@compile_subroutine
def _resize_matrix(source: Matrix, row_count: int, column_count: int) -> FloatArray:
    """Return a copy of `source` that is cropped, or padded with zeros to the next multiples of AXIS_MULTIPLE."""
    result: FloatArray = allocate_matrix(row_count, column_count)
    target, copied_count = view_array(result), min(column_count, source.column_count)
    for row in range(row_count):
        first_zero = source.column_count if row < source.row_count else 0
        if first_zero < column_count:
            for column in range(first_zero - first_zero % LANE_COUNT, column_count, LANE_COUNT):
                write_vector(target, row, column, fill_vector(0.0))
        if row < source.row_count:
            copy_elements(locate_element(target, row, 0), locate_element(source, row, 0), copied_count)
    return result


@compile_inline
def _create_operand(values: FloatArray, is_left: bool, bits: int) -> FloatArray:
    """Quantize the rows of a left operand or the columns of a right one."""
    inner_axis = int(values.strides[1] == values.itemsize)
    row_count, column_count = values.shape[1 - inner_axis], values.shape[inner_axis]
    matrix = Matrix(get_pointer(values), row_count, column_count, values.strides[1 - inner_axis] // values.itemsize)
    padded = None
    if row_count % AXIS_MULTIPLE or column_count % AXIS_MULTIPLE:
        padded = copy = _resize_matrix(matrix, _pad_length(row_count), _pad_length(column_count))
        matrix = view_array(copy)
    slice_count, length = values.shape[int(not is_left)], values.shape[int(is_left)]
    operand: FloatArray = allocate_operand(count_limbs(bits) * _pad_length(slice_count), _pad_length(length))
    quantize_matrix(matrix, view_array(operand), is_left == inner_axis, is_left, bits)
    keep_alive(padded)
    return operand


@compile_kernel(STRIDED_INPUT, STRIDED_INPUT, INTEGER, INTEGER, INPUT)
def compute_product(
    left: FloatArray, right: FloatArray, left_bits: int, right_bits: int, addend: FloatArray
) -> FloatArray:
    """Return `reductions.multiply_matrices` plus `addend`. One axis of each operand must have a unit stride.

    `addend` must be empty unless the operands have at most 8 bits and the product needs no padding.
    """
    row_count, length, column_count = len(left), _pad_length(len(right)), right.shape[1]
    operands = _create_operand(left, LEFT, left_bits), _create_operand(right, RIGHT, right_bits)
    left_operand, right_operand = view_array(operands[0]), view_array(operands[1])
    padded: FloatArray = allocate_matrix(_pad_length(row_count), _pad_length(column_count))
    product, result = view_array(padded), padded
    if left_bits <= OPERAND_BITS and right_bits <= OPERAND_BITS:
        multiply_operands(left_operand, right_operand, 0, length, product, view_array(addend))
    else:
        multiply_wide_operands(left_operand, right_operand, length, product)
    if row_count < product.row_count or column_count < product.column_count:
        result = _resize_matrix(product, row_count, column_count)
    keep_alive((operands, padded))
    return result
