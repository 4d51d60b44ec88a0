"""The two linear layers around SwiGLU, one block of tokens at a time, so that the hidden activations stay in the cache.

Of those, the forward pass saves only the largest magnitude of each unit. The backward pass recomputes them from the
projections, which it replaces in place with their gradient.
"""

from loom_mesh.exact.cpu.compiler import INPUT, OUTPUT, compile_inline, compile_kernel
from loom_mesh.exact.cpu.linear import compute_product, create_operands
from loom_mesh.exact.cpu.matmul import multiply_operands
from loom_mesh.exact.cpu.matrix import (
    AXIS_MULTIPLE,
    Matrix,
    read_vector,
    stream_vector,
    view_array,
    view_rows,
    write_vector,
)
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
from loom_mesh.exact.cpu.simd import LANE_COUNT, Vector
from loom_mesh.exact.formulas import OPERAND_BITS, compute_swiglu, compute_swiglu_gradients
from loom_mesh.exact.interface import FloatArray, Tensor


@compile_inline
def _select_block_length(width: int) -> int:
    """The weights of a wider model do not fit in the L2 cache, so more tokens must share each pass over them."""
    return AXIS_MULTIPLE * max(1, width // 128)


@compile_inline
def _read_projections(projections: Matrix, row: int, column: int) -> tuple[Vector, Vector]:
    return stream_vector(projections, row, column), stream_vector(
        projections, row, projections.column_count // 2 + column
    )


@compile_inline
def _apply_swiglu(projections: Matrix, hidden: Matrix) -> None:
    for row in range(hidden.row_count):
        for column in range(0, hidden.column_count, LANE_COUNT):
            gate, up = _read_projections(projections, row, column)
            write_vector(hidden, row, column, compute_swiglu(gate, up))


@compile_inline
def _backpropagate_swiglu(projections: Matrix, hidden: Matrix) -> None:
    """Replace `projections` with their gradient, and the gradient in `hidden` with the activations."""
    for row in range(hidden.row_count):
        for column in range(0, hidden.column_count, LANE_COUNT):
            gate, up = _read_projections(projections, row, column)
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
    inputs: FloatArray, gate_up: FloatArray, down: FloatArray, residual: FloatArray
) -> tuple[FloatArray, tuple[Tensor, Tensor, Tensor, Tensor, Tensor]]:
    """Return the outputs and the first arguments of `backpropagate_feed_forward`."""
    token_count, (width, hidden_width) = len(inputs), down.shape
    input_rows, input_columns = create_operands(inputs, LEFT, RIGHT, OPERAND_BITS)
    gate_up_rows, gate_up_columns = create_operands(gate_up, RIGHT, RIGHT, OPERAND_BITS)
    down_rows, down_columns = create_operands(down, RIGHT, RIGHT, OPERAND_BITS)
    outputs, projections = allocate_matrix(token_count, width), allocate_matrix(token_count, 2 * hidden_width)
    block_length, magnitudes = _select_block_length(width), allocate_operand(hidden_width, 0)
    buffers = allocate_matrix(QUAD_SIZE, hidden_width), allocate_operand(block_length, hidden_width)
    hidden, hidden_rows = view_array(buffers[0]), view_array(buffers[1])
    clear_magnitudes(view_array(magnitudes))
    for start in range(0, token_count, block_length):
        count = min(block_length, token_count - start)
        left, block = (
            view_slices(view_array(input_rows), start, count),
            view_rows(view_array(projections), start, count),
        )
        multiply_operands(left, view_array(gate_up_rows), 0, width, block, view_rows(block, 0, 0))
        for row in range(0, count, QUAD_SIZE):
            _apply_swiglu(view_rows(block, row, QUAD_SIZE), hidden)
            quantize_rows(hidden, hidden_rows, row, LEFT, OPERAND_BITS, view_array(magnitudes))
        store_corrections(hidden_rows, hidden_width)
        product, addend = view_rows(view_array(outputs), start, count), view_rows(view_array(residual), start, count)
        multiply_operands(hidden_rows, view_array(down_rows), 0, hidden_width, product, addend)
    keep_alive((buffers, input_rows, gate_up_rows, down_rows))
    return outputs, (input_columns, gate_up_columns, down_columns, magnitudes, projections)


@compile_kernel(INPUT, INPUT, INPUT, INPUT, OUTPUT, INPUT)
def backpropagate_feed_forward(
    input_columns: FloatArray,
    gate_up_columns: FloatArray,
    down_columns: FloatArray,
    magnitudes: FloatArray,
    projections: FloatArray,
    gradient: FloatArray,
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the gradients of the inputs, `gate_up` and `down`."""
    (token_count, width), hidden_width = gradient.shape, projections.shape[1] // 2
    gradient_rows, gradient_columns = create_operands(gradient, LEFT, LEFT, OPERAND_BITS)
    block_length, input_gradient = _select_block_length(width), allocate_matrix(token_count, width)
    columns = allocate_operand(2 * hidden_width, token_count), allocate_operand(hidden_width, token_count)
    buffers = allocate_matrix(block_length, hidden_width), allocate_operand(block_length, 2 * hidden_width)
    projection_columns, hidden_columns = view_array(columns[0]), view_array(columns[1])
    hidden, projection_rows = view_array(buffers[0]), view_array(buffers[1])
    absent = view_rows(hidden, 0, 0)
    clear_magnitudes(projection_columns)
    store_column_steps(view_array(magnitudes), hidden_columns, OPERAND_BITS)
    for start in range(0, token_count, block_length):
        count = min(block_length, token_count - start)
        left = view_slices(view_array(gradient_rows), start, count)
        multiply_operands(left, view_array(down_columns), 0, width, view_rows(hidden, 0, count), absent)
        for row in range(0, count, QUAD_SIZE):
            band = view_rows(view_array(projections), start + row, QUAD_SIZE)
            _backpropagate_swiglu(band, view_rows(hidden, row, QUAD_SIZE))
            quantize_rows(band, projection_rows, row, LEFT, OPERAND_BITS, projection_columns)
        quantize_columns(view_rows(hidden, 0, count), hidden_columns, start, RIGHT, OPERAND_BITS)
        store_corrections(projection_rows, 2 * hidden_width)
        product = view_rows(view_array(input_gradient), start, count)
        multiply_operands(projection_rows, view_array(gate_up_columns), 0, 2 * hidden_width, product, absent)
    keep_alive((buffers, gradient_rows))
    # The step of a column depends on all tokens, so this operand needs a second pass.
    store_column_steps(projection_columns, projection_columns, OPERAND_BITS)
    quantize_columns(view_array(projections), projection_columns, 0, LEFT, OPERAND_BITS)
    store_corrections(projection_columns, token_count)
    gate_up_gradient = compute_product(columns[0], input_columns, 2 * hidden_width, gradient[:0])
    return input_gradient, gate_up_gradient, compute_product(gradient_columns, columns[1], width, gradient[:0])
