"""The two linear layers around SwiGLU, one block of tokens at a time, so that their activations stay in the L2 cache.

The forward pass saves only the largest magnitude of each hidden unit. The backward pass recomputes the projections
from the int8 inputs, which is faster than reading them from memory that other cores compete for.
"""

from loom_mesh.exact.cpu.compiler import INPUT, OUTPUT, compile_inline, compile_kernel
from loom_mesh.exact.cpu.matmul import multiply_operands
from loom_mesh.exact.cpu.matrix import AXIS_MULTIPLE, Matrix, read_vector, view_array, view_rows, write_vector
from loom_mesh.exact.cpu.memory import allocate_matrix, keep_alive
from loom_mesh.exact.cpu.quads import QUAD_SIZE
from loom_mesh.exact.cpu.quantize import (
    LEFT,
    RIGHT,
    allocate_operand,
    clear_magnitudes,
    quantize_columns,
    quantize_rows,
    store_column_steps,
    store_corrections,
    view_slices,
)
from loom_mesh.exact.cpu.simd import LANE_COUNT
from loom_mesh.exact.formulas import OPERAND_BITS, compute_swiglu, compute_swiglu_gradients
from loom_mesh.exact.interface import FloatArray


@compile_inline
def _select_block_length(width: int) -> int:
    """The weights of a wider model do not fit in the L2 cache, so more tokens must share each pass over them."""
    return AXIS_MULTIPLE * max(1, width // 128)


@compile_inline
def _apply_swiglu(projections: Matrix, hidden: Matrix) -> None:
    for row in range(hidden.row_count):
        for column in range(0, hidden.column_count, LANE_COUNT):
            gate, up = (
                read_vector(projections, row, column),
                read_vector(projections, row, hidden.column_count + column),
            )
            write_vector(hidden, row, column, compute_swiglu(gate, up))


@compile_inline
def _backpropagate_swiglu(projections: Matrix, hidden: Matrix) -> None:
    """Replace `projections` with their gradient, and the gradient in `hidden` with the activations."""
    for row in range(hidden.row_count):
        for column in range(0, hidden.column_count, LANE_COUNT):
            gate, up = (
                read_vector(projections, row, column),
                read_vector(projections, row, hidden.column_count + column),
            )
            gate_gradient, up_gradient = compute_swiglu_gradients(read_vector(hidden, row, column), gate, up)
            write_vector(hidden, row, column, compute_swiglu(gate, up))
            write_vector(projections, row, column, gate_gradient)
            write_vector(projections, row, hidden.column_count + column, up_gradient)


@compile_kernel(INPUT)
def compute_hidden(projections: FloatArray) -> FloatArray:
    hidden: FloatArray = allocate_matrix(len(projections), projections.shape[1] // 2)
    _apply_swiglu(view_array(projections), view_array(hidden))
    return hidden


@compile_kernel(OUTPUT, OUTPUT)
def backpropagate_hidden(projections: FloatArray, gradient: FloatArray) -> FloatArray:
    """Overwrite both arguments, and return the gradient of `projections`."""
    _backpropagate_swiglu(view_array(projections), view_array(gradient))
    return projections


@compile_kernel(INPUT, INPUT, INPUT, INPUT)
def compute_feed_forward(
    input_rows: FloatArray, gate_up_rows: FloatArray, down_rows: FloatArray, residual: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the outputs and the magnitudes of the hidden units. The first three parameters are operands."""
    (token_count, width), hidden_width = residual.shape, len(gate_up_rows) * LANE_COUNT // 2
    block_length = _select_block_length(width)
    outputs, magnitudes = allocate_matrix(token_count, width), allocate_operand(hidden_width, 0)
    buffers = (
        allocate_matrix(block_length, 2 * hidden_width),
        allocate_matrix(QUAD_SIZE, hidden_width),
        allocate_operand(block_length, hidden_width),
    )
    projections, hidden, hidden_rows = view_array(buffers[0]), view_array(buffers[1]), view_array(buffers[2])
    absent = view_rows(hidden, 0, 0)
    clear_magnitudes(view_array(magnitudes))
    for start in range(0, token_count, block_length):
        count = min(block_length, token_count - start)
        inputs = view_slices(view_array(input_rows), start, count)
        multiply_operands(inputs, view_array(gate_up_rows), 0, width, view_rows(projections, 0, count), absent)
        for row in range(0, count, QUAD_SIZE):
            _apply_swiglu(view_rows(projections, row, QUAD_SIZE), hidden)
            quantize_rows(hidden, hidden_rows, row, LEFT, OPERAND_BITS, view_array(magnitudes))
        store_corrections(hidden_rows, hidden_width)
        product, addend = view_rows(view_array(outputs), start, count), view_rows(view_array(residual), start, count)
        multiply_operands(hidden_rows, view_array(down_rows), 0, hidden_width, product, addend)
    keep_alive(buffers)
    return outputs, magnitudes


@compile_kernel(INPUT, INPUT, INPUT, INPUT, INPUT, INPUT)
def backpropagate_feed_forward(
    input_rows: FloatArray,
    gate_up_rows: FloatArray,
    gate_up_columns: FloatArray,
    down_columns: FloatArray,
    magnitudes: FloatArray,
    gradient_rows: FloatArray,
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the input gradient, and the column operands of the projections' gradient and of the activations."""
    token_count, width, hidden_width = (
        len(input_rows) * LANE_COUNT,
        len(gate_up_columns) * LANE_COUNT,
        len(down_columns) * LANE_COUNT,
    )
    block_length = _select_block_length(width)
    results = (
        allocate_matrix(token_count, width),
        allocate_operand(2 * hidden_width, token_count),
        allocate_operand(hidden_width, token_count),
    )
    buffers = (
        allocate_matrix(token_count, 2 * hidden_width),
        allocate_matrix(block_length, hidden_width),
        allocate_operand(block_length, 2 * hidden_width),
    )
    input_gradient, projection_columns, hidden_columns = (
        view_array(results[0]),
        view_array(results[1]),
        view_array(results[2]),
    )
    projections, hidden, projection_rows = view_array(buffers[0]), view_array(buffers[1]), view_array(buffers[2])
    absent = view_rows(hidden, 0, 0)
    clear_magnitudes(projection_columns)
    store_column_steps(view_array(magnitudes), hidden_columns, OPERAND_BITS)
    for start in range(0, token_count, block_length):
        count = min(block_length, token_count - start)
        inputs = view_slices(view_array(input_rows), start, count)
        multiply_operands(inputs, view_array(gate_up_rows), 0, width, view_rows(projections, start, count), absent)
        gradient = view_slices(view_array(gradient_rows), start, count)
        multiply_operands(gradient, view_array(down_columns), 0, width, view_rows(hidden, 0, count), absent)
        for row in range(0, count, QUAD_SIZE):
            band = view_rows(projections, start + row, QUAD_SIZE)
            _backpropagate_swiglu(band, view_rows(hidden, row, QUAD_SIZE))
            quantize_rows(band, projection_rows, row, LEFT, OPERAND_BITS, projection_columns)
        quantize_columns(view_rows(hidden, 0, count), hidden_columns, start, RIGHT, OPERAND_BITS)
        store_corrections(projection_rows, 2 * hidden_width)
        product = view_rows(input_gradient, start, count)
        multiply_operands(projection_rows, view_array(gate_up_columns), 0, 2 * hidden_width, product, absent)
    # The step of a column depends on all tokens, so this operand needs a second pass.
    store_column_steps(projection_columns, projection_columns, OPERAND_BITS)
    quantize_columns(projections, projection_columns, 0, LEFT, OPERAND_BITS)
    store_corrections(projection_columns, token_count)
    keep_alive(buffers)
    return results
