"""Causal attention, one head and one strip of 32 queries at a time. `numpy_attention` is the specification.

Scores are stored as [key, query], so the reductions of the softmax run across vectors and not across lanes. A strip
skips the keys after its last query: their weights are zero and change neither a step nor a sum. The backward pass
recomputes the weights, so nothing is saved but the projections.
"""

from typing import NamedTuple

import numpy as np

from loom_mesh.exact.cpu.compiler import INPUT, compile_inline, compile_kernel, compile_subroutine
from loom_mesh.exact.cpu.matmul import multiply_operands
from loom_mesh.exact.cpu.matrix import (
    AXIS_MULTIPLE,
    Matrix,
    locate_element,
    measure_vectors,
    read_vector,
    sum_columns,
    view_array,
    view_block,
    view_rows,
    write_vector,
)
from loom_mesh.exact.cpu.memory import allocate_matrix, allocate_tile, keep_alive, prefetch_line
from loom_mesh.exact.cpu.quantize import BY_COLUMN, BY_ROW, LEFT, RIGHT, allocate_operand, quantize_matrix
from loom_mesh.exact.cpu.simd import (
    LANE_COUNT,
    Pointer,
    fill_vector,
    get_pointer,
    load_vector,
    store_vector,
)
from loom_mesh.exact.formulas import ATTENTION_BLOCK_LENGTH, OPERAND_BITS, compute_exp, rotate_pair, select_maximum
from loom_mesh.exact.interface import FloatArray, Tensor

_BLOCK, _STRIP = ATTENTION_BLOCK_LENGTH, AXIS_MULTIPLE
_QUERIES, _KEYS, _VALUES, _GRADIENT = range(4)
_VISIBILITY = np.repeat(np.array([0, 1], np.float32), _STRIP)  # Indexed by _STRIP + query - key.
_MASK_PENALTY = 3e38


class _Workspace(NamedTuple):
    """Scratch memory for one head. Operands are stacked in the order queries, keys, values, output gradient."""

    rotated: Matrix  # [position, channel]
    position_operands: Matrix  # One slice per position.
    channel_operands: Matrix  # One slice per block and channel.
    strip_operand: Matrix
    scores: Matrix


@compile_subroutine
def _allocate_workspace(length: int, head_width: int) -> tuple[_Workspace, tuple[FloatArray, ...]]:
    """Return the workspace and the arrays that own its memory."""
    rotated, positions, channels, strip, scores = arrays = (
        allocate_matrix(length, head_width),
        allocate_operand(4 * length, head_width),
        allocate_operand(4 * head_width * -(-length // _BLOCK), _BLOCK),
        allocate_operand(_STRIP, _BLOCK),
        # Weights, then their gradient. The extra columns hold products, and spread the rows over the cache sets.
        allocate_matrix(2 * length, _BLOCK + LANE_COUNT),
    )
    views = view_array(rotated), view_array(positions), view_array(channels), view_array(strip), view_array(scores)
    return _Workspace(*views), arrays


@compile_inline
def _view_head(matrix: Matrix, workspace: _Workspace, row: int, column: int) -> Matrix:
    return view_block(matrix, row, column, workspace.rotated.row_count, workspace.rotated.column_count)


@compile_inline
def _view_position_operand(workspace: _Workspace, part: int, position: int) -> Matrix:
    length = workspace.rotated.row_count
    return view_rows(
        workspace.position_operands, (part * length + position) // LANE_COUNT, (length - position) // LANE_COUNT
    )


@compile_inline
def _view_channel_operand(workspace: _Workspace, part: int, position: int) -> Matrix:
    panel_count = workspace.rotated.column_count // LANE_COUNT
    return view_rows(workspace.channel_operands, (position // _BLOCK * 4 + part) * panel_count, panel_count)


@compile_inline
def _view_key_block(matrix: Matrix, start: int) -> Matrix:
    return view_rows(matrix, start, min(_BLOCK, matrix.row_count - start))


@compile_inline
def _prefetch_sequence(matrix: Matrix, row: int, length: int) -> None:
    for offset in range(0, length * matrix.column_count, LANE_COUNT):
        prefetch_line(locate_element(matrix, row, offset))


@compile_subroutine
def _rotate_head(source: Matrix, target: Matrix, tables: Matrix, part: int, direction: float) -> None:
    half = tables.column_count
    for row in range(source.row_count):
        for column in range(0, half, LANE_COUNT):
            cosine = read_vector(tables, 2 * part * source.row_count + row, column)
            sine = read_vector(tables, (2 * part + 1) * source.row_count + row, column) * direction
            first, second = rotate_pair(
                read_vector(source, row, column), read_vector(source, row, half + column), cosine, sine
            )
            write_vector(target, row, column, first)
            write_vector(target, row, half + column, second)


@compile_subroutine
def _quantize_head(head: Matrix, tables: Matrix, workspace: _Workspace, part: int, is_backward: bool) -> None:
    if part <= _KEYS:
        _rotate_head(head, workspace.rotated, tables, part, 1.0)
        head = workspace.rotated
    if is_backward or part != _VALUES:
        is_left = part in (_KEYS, _VALUES)
        quantize_matrix(head, _view_position_operand(workspace, part, 0), BY_ROW, is_left, OPERAND_BITS)
    if is_backward != (part == _VALUES):
        for start in range(0, head.row_count, _BLOCK):
            operand = _view_channel_operand(workspace, part, start)
            quantize_matrix(_view_key_block(head, start), operand, BY_COLUMN, RIGHT, OPERAND_BITS)


@compile_subroutine
def _multiply_over_channels(workspace: _Workspace, key_part: int, query_part: int, product: Matrix) -> None:
    left = _view_position_operand(workspace, key_part, 0)
    right = _view_position_operand(workspace, query_part, product.row_count - _STRIP)
    multiply_operands(left, right, 0, workspace.rotated.column_count, product, view_rows(product, 0, 0))


@compile_subroutine
def _multiply_over_keys(strip: Matrix, workspace: _Workspace, part: int, product: Matrix) -> None:
    for start in range(0, strip.row_count, _BLOCK):
        block, right = _view_key_block(strip, start), _view_channel_operand(workspace, part, start)
        quantize_matrix(block, workspace.strip_operand, BY_COLUMN, LEFT, OPERAND_BITS)
        addend = view_rows(product, 0, _STRIP if start else 0)
        multiply_operands(workspace.strip_operand, right, 0, block.row_count, product, addend)


@compile_subroutine
def _multiply_over_queries(block: Matrix, workspace: _Workspace, part: int, totals: Matrix) -> None:
    """Add the share of one block of queries to `totals`, which is uninitialized from the block's first position."""
    start = block.row_count - block.column_count
    right = _view_channel_operand(workspace, part, start)
    for key in range(0, block.row_count, _STRIP):
        skipped_count, product = max(key - start, 0), view_rows(totals, key, _STRIP)
        visible = view_block(block, key, skipped_count, _STRIP, block.column_count - skipped_count)
        quantize_matrix(visible, workspace.strip_operand, BY_ROW, LEFT, OPERAND_BITS)
        addend = view_rows(product, 0, _STRIP if key < start else 0)
        multiply_operands(workspace.strip_operand, right, skipped_count, visible.column_count, product, addend)


@compile_subroutine
def _exponentiate_scores(strip: Matrix, inverse_sums: Pointer) -> None:
    """Replace the scores with the unnormalized softmax weights."""
    visibility, key_count = get_pointer(_VISIBILITY), strip.row_count
    for column in range(0, _STRIP, LANE_COUNT):
        first_query = key_count - _STRIP + column
        for key in range(first_query, first_query + LANE_COUNT):
            penalties = (load_vector(visibility, _STRIP + first_query - key) - 1.0) * _MASK_PENALTY
            write_vector(strip, key, column, read_vector(strip, key, column) + penalties)
        maxima = read_vector(strip, 0, column)
        for key in range(0, first_query + LANE_COUNT, 2):
            pair_maxima = select_maximum(read_vector(strip, key, column), read_vector(strip, key + 1, column))
            maxima = select_maximum(pair_maxima, maxima)
        for key in range(first_query + LANE_COUNT):
            write_vector(strip, key, column, compute_exp(read_vector(strip, key, column) - maxima))
        for key in range(first_query, key_count):
            is_visible = load_vector(visibility, _STRIP + first_query - key)
            write_vector(strip, key, column, read_vector(strip, key, column) * is_visible)
        totals = fill_vector(0.0)
        for start in range(0, key_count, _BLOCK):
            block = _view_key_block(strip, start)
            magnitudes = measure_vectors(locate_element(block, 0, column), block.row_count, block.row_stride)
            totals += sum_columns(block, column, magnitudes)
        store_vector(inverse_sums, column, 1.0 / totals)


@compile_subroutine
def _backpropagate_softmax(weights: Matrix, gradient: Matrix, inverse_sums: Pointer, products: Matrix) -> None:
    """Replace `weights` with the probabilities, and their `gradient` with that of the scores."""
    for column in range(0, _STRIP, LANE_COUNT):
        scales, projections = load_vector(inverse_sums, column), fill_vector(0.0)
        for start in range(0, weights.row_count, _BLOCK):
            magnitudes, key_count = fill_vector(0.0), min(_BLOCK, weights.row_count - start)
            for key in range(start, start + key_count):
                probabilities = read_vector(weights, key, column) * scales
                product = probabilities * read_vector(gradient, key, column)
                write_vector(weights, key, column, probabilities)
                write_vector(products, key - start, 0, product)
                magnitudes = select_maximum(abs(product), magnitudes)
            projections += sum_columns(view_rows(products, 0, key_count), 0, magnitudes)
        for key in range(weights.row_count):
            centered = read_vector(gradient, key, column) - projections
            write_vector(gradient, key, column, read_vector(weights, key, column) * centered)


@compile_kernel(INPUT, INPUT)
def compute_attention(projections: FloatArray, tables: FloatArray) -> Tensor:
    """`tables` is the four rotary tables, stacked to [4 * position, head_width / 2]."""
    length, head_width, width = len(tables) // 4, 2 * tables.shape[1], projections.shape[1] // 3
    workspace, buffers = _allocate_workspace(length, head_width)
    outputs, inverse_sums = allocate_matrix(len(projections), width), allocate_tile(np.float32)
    for row in range(0, len(outputs), length):
        _prefetch_sequence(view_array(projections), row, length)
        for column in range(0, width, head_width):
            for part in range(_VALUES + 1):
                head = _view_head(view_array(projections), workspace, row, part * width + column)
                _quantize_head(head, view_array(tables), workspace, part, False)
            for start in range(0, length, _STRIP):
                weights = Matrix(workspace.scores.pointer, start + _STRIP, _STRIP, _STRIP)
                result = view_block(view_array(outputs), row + start, column, _STRIP, head_width)
                _multiply_over_channels(workspace, _KEYS, _QUERIES, weights)
                _exponentiate_scores(weights, inverse_sums)
                _multiply_over_keys(weights, workspace, _VALUES, result)
                for query in range(_STRIP):
                    for channel in range(0, head_width, LANE_COUNT):
                        write_vector(result, query, channel, read_vector(result, query, channel) * inverse_sums[query])
    keep_alive(buffers)
    return outputs


@compile_kernel(INPUT, INPUT, INPUT)
def backpropagate_attention(projections: FloatArray, tables: FloatArray, output_gradient: FloatArray) -> Tensor:
    length, head_width, width = len(tables) // 4, 2 * tables.shape[1], output_gradient.shape[1]
    workspace, buffers = _allocate_workspace(length, head_width)
    result, inverse_sums, scores = (
        allocate_matrix(len(projections), 3 * width),
        allocate_tile(np.float32),
        workspace.scores,
    )
    for row in range(0, len(result), length):
        _prefetch_sequence(view_array(projections), row, length)
        for column in range(0, width, head_width):
            for part in range(_GRADIENT + 1):
                source = view_array(output_gradient if part == _GRADIENT else projections)
                head = _view_head(source, workspace, row, part % _GRADIENT * width + column)
                _quantize_head(head, view_array(tables), workspace, part, True)
            key_gradient = _view_head(view_array(result), workspace, row, _KEYS * width + column)
            value_gradient = _view_head(view_array(result), workspace, row, _VALUES * width + column)
            for block_start in range(0, length, _BLOCK):
                block_end = min(block_start + _BLOCK, length)
                for start in range(block_start, block_end, _STRIP):
                    weights = view_block(scores, 0, start - block_start, start + _STRIP, _STRIP)
                    gradient = view_block(scores, length, start - block_start, start + _STRIP, _STRIP)
                    _multiply_over_channels(workspace, _KEYS, _QUERIES, weights)
                    _exponentiate_scores(weights, inverse_sums)
                    _multiply_over_channels(workspace, _VALUES, _GRADIENT, gradient)
                    _backpropagate_softmax(
                        weights, gradient, inverse_sums, view_block(scores, 0, _BLOCK, length, LANE_COUNT)
                    )
                    query_gradient = view_block(view_array(result), row + start, column, _STRIP, head_width)
                    _multiply_over_keys(gradient, workspace, _KEYS, query_gradient)
                probabilities = view_block(scores, 0, 0, block_end, block_end - block_start)
                _multiply_over_queries(probabilities, workspace, _GRADIENT, value_gradient)
                _multiply_over_queries(view_rows(probabilities, length, block_end), workspace, _QUERIES, key_gradient)
            for part in range(_KEYS + 1):
                head = _view_head(view_array(result), workspace, row, part * width + column)
                _rotate_head(head, head, view_array(tables), part, -1.0)
    keep_alive(buffers)
    return result
