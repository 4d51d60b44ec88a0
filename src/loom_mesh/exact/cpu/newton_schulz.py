"""Newton-Schulz iterations with 8-bit products, on one matrix at a time so that it stays in the cache."""

from loom_mesh.exact.cpu.compiler import BOOLEAN, INPUT, INTEGER, compile_inline, compile_kernel, compile_subroutine
from loom_mesh.exact.cpu.matmul import multiply_operands
from loom_mesh.exact.cpu.matrix import Matrix, read_vector, view_array, view_rows, write_vector
from loom_mesh.exact.cpu.memory import allocate_matrix, keep_alive
from loom_mesh.exact.cpu.products import copy_block, pad_length, pad_matrix
from loom_mesh.exact.cpu.quantize import LEFT, allocate_operand, copy_to_right, quantize_matrix
from loom_mesh.exact.cpu.simd import LANE_COUNT
from loom_mesh.exact.formulas import OPERAND_BITS
from loom_mesh.exact.interface import FloatArray, Tensor


@compile_subroutine
def _write_gram_matrix(slices: Matrix, scratch: Matrix, length: int, gram: Matrix) -> None:
    copy_to_right(slices, scratch, length)
    multiply_operands(slices, scratch, 0, length, gram, view_rows(gram, 0, 0))


@compile_inline
def _list_offsets(matrix: Matrix) -> range:
    return range(0, matrix.row_count * matrix.column_count, LANE_COUNT)


@compile_kernel(INPUT, INTEGER, BOOLEAN, INPUT)
def iterate_newton_schulz(stack: FloatArray, row_count: int, is_transposed: bool, schedule: FloatArray) -> Tensor:
    """`stack` is [matrix * row, column]. Gram matrices are exactly symmetric, so their columns serve as their rows."""
    result = allocate_matrix(*stack.shape)
    height, width = pad_length(row_count), pad_length(stack.shape[1])
    size, length = (height, width) if is_transposed else (width, height)
    operands = allocate_operand(size, length), allocate_operand(size, length), allocate_operand(length, size)
    matrices = allocate_matrix(size, size), allocate_matrix(size, size)
    slices, scratch, factor = view_array(operands[0]), view_array(operands[1]), view_array(operands[2])
    gram, polynomial, absent = view_array(matrices[0]), view_array(matrices[1]), view_rows(slices, 0, 0)
    rows, columns = (slices, factor) if is_transposed else (factor, slices)
    for start in range(0, len(stack), row_count):
        padded = pad_matrix(view_rows(view_array(stack), start, row_count))
        values = view_array(padded)
        for index in range(len(schedule)):
            linear, cubic, quintic = schedule[index, 0], schedule[index, 1], schedule[index, 2]
            quantize_matrix(values, rows, LEFT, columns, not is_transposed, OPERAND_BITS)
            _write_gram_matrix(slices, scratch, length, gram)
            quantize_matrix(gram, absent, LEFT, slices, LEFT, OPERAND_BITS)
            _write_gram_matrix(slices, scratch, size, polynomial)
            for offset in _list_offsets(gram):
                terms = read_vector(polynomial, 0, offset) * quintic + read_vector(gram, 0, offset) * cubic
                write_vector(polynomial, 0, offset, terms)
            quantize_matrix(polynomial, absent, LEFT, slices, is_transposed, OPERAND_BITS)
            for offset in _list_offsets(values):
                write_vector(values, 0, offset, read_vector(values, 0, offset) * linear)
            multiply_operands(rows, columns, 0, size, values, values)
        copy_block(values, view_rows(view_array(result), start, row_count))
        keep_alive(padded)
    keep_alive((operands, matrices))
    return result
