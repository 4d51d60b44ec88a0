"""The linear layer, for shapes that need no padding."""

from loom_mesh.exact.cpu.compiler import INPUT, INTEGER, compile_kernel, compile_subroutine
from loom_mesh.exact.cpu.matrix import view_array
from loom_mesh.exact.cpu.memory import allocate_matrix
from loom_mesh.exact.cpu.products import write_product
from loom_mesh.exact.cpu.quantize import LEFT, RIGHT, allocate_operand, count_limbs, quantize_matrix
from loom_mesh.exact.cpu.simd import LANE_COUNT, prevent_inlining
from loom_mesh.exact.formulas import OPERAND_BITS
from loom_mesh.exact.interface import FloatArray


@compile_subroutine
def create_operands(
    values: FloatArray, rows_are_left: bool, columns_are_left: bool, bits: int
) -> tuple[FloatArray, FloatArray]:
    """Quantize the rows and the columns of a matrix."""
    prevent_inlining()
    row_count, column_count = values.shape
    rows = allocate_operand(count_limbs(bits) * row_count, column_count)
    columns = allocate_operand(count_limbs(bits) * column_count, row_count)
    quantize_matrix(view_array(values), view_array(rows), rows_are_left, view_array(columns), columns_are_left, bits)
    return rows, columns


@compile_kernel(INPUT, INPUT, INTEGER, INPUT)
def compute_product(left: FloatArray, right: FloatArray, row_count: int, addend: FloatArray) -> FloatArray:
    """Return the product of two operands, plus `addend` unless it is empty. `right` must have one limb."""
    prevent_inlining()
    result: FloatArray = allocate_matrix(row_count, len(right) * LANE_COUNT)
    write_product(left, right, view_array(result), view_array(addend))
    return result


@compile_kernel(INPUT, INPUT, INPUT)
def compute_linear(
    inputs: FloatArray, weight: FloatArray, addend: FloatArray
) -> tuple[FloatArray, tuple[FloatArray, FloatArray]]:
    """Return the outputs and the first arguments of `backpropagate_linear`, which are smaller than their sources."""
    input_rows, input_columns = create_operands(inputs, LEFT, RIGHT, OPERAND_BITS)
    weight_rows, weight_columns = create_operands(weight, RIGHT, RIGHT, OPERAND_BITS)
    return compute_product(input_rows, weight_rows, len(inputs), addend), (input_columns, weight_columns)


@compile_kernel(INPUT, INPUT, INTEGER, INPUT)
def backpropagate_linear(
    input_columns: FloatArray, weight_columns: FloatArray, bits: int, gradient: FloatArray
) -> tuple[FloatArray, FloatArray]:
    rows, columns = create_operands(gradient, LEFT, LEFT, bits)
    input_gradient = compute_product(rows, weight_columns, len(gradient), gradient[:0])
    return input_gradient, compute_product(columns, input_columns, gradient.shape[1], gradient[:0])
