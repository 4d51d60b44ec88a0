"""Causal attention, one head and one strip of queries at a time. `numpy_attention` is the specification.

The forward pass saves int8 operands and two statistics per query, from which the backward pass recomputes the weights.
"""

import numpy as np

from loom_mesh.exact.cpu import softmax
from loom_mesh.exact.cpu.compiler import INPUT, compile_inline, compile_kernel, compile_subroutine
from loom_mesh.exact.cpu.matmul import multiply_operands
from loom_mesh.exact.cpu.matrix import (
    Matrix,
    locate_element,
    read_vector,
    view_array,
    view_block,
    view_rows,
    write_vector,
)
from loom_mesh.exact.cpu.memory import allocate_matrix, allocate_tile, keep_alive, prefetch_line
from loom_mesh.exact.cpu.quantize import (
    LEFT,
    RIGHT,
    allocate_operand,
    quantize_columns,
    quantize_matrix,
    store_corrections,
    view_slices,
)
from loom_mesh.exact.cpu.simd import LANE_COUNT, prevent_inlining, store_vector
from loom_mesh.exact.cpu.softmax import STATISTIC_COUNT, STRIP_WIDTH, SUMS, view_key_block
from loom_mesh.exact.formulas import ATTENTION_BLOCK_LENGTH, OPERAND_BITS, SOFTMAX_LIMIT, clip_values, rotate_pair
from loom_mesh.exact.interface import FloatArray, Tensor

_BLOCK, _STRIP = ATTENTION_BLOCK_LENGTH, STRIP_WIDTH
_QUERIES, _KEYS, _VALUES = range(3)


@compile_inline
def _count_channel_slices(length: int, head_width: int) -> int:
    """A channel operand has one slice per block and channel."""
    return -(-length // _BLOCK) * head_width


@compile_inline
def _view_stacked_operand(stack: Matrix, index: int, slice_count: int) -> Matrix:
    return view_slices(stack, index * slice_count, slice_count)


@compile_inline
def _prefetch_rows(matrix: Matrix) -> None:
    for offset in range(0, matrix.row_count * matrix.row_stride, LANE_COUNT):
        prefetch_line(locate_element(matrix, 0, offset))


@compile_subroutine
def _rotate_head(source: Matrix, target: Matrix, tables: Matrix, part: int, direction: float) -> None:
    prevent_inlining()
    half = tables.column_count
    for column in range(0, half, LANE_COUNT):
        for row in range(source.row_count):
            cosine = read_vector(tables, 2 * part * source.row_count + row, column)
            sine = read_vector(tables, (2 * part + 1) * source.row_count + row, column) * direction
            first, second = rotate_pair(
                read_vector(source, row, column), read_vector(source, row, half + column), cosine, sine
            )
            write_vector(target, row, column, first)
            write_vector(target, row, half + column, second)


@compile_subroutine
def _quantize_head(
    head: Matrix, clipped: Matrix, positions: Matrix, positions_are_left: bool, channels: Matrix
) -> None:
    """`clipped` is a buffer, which may be `head` itself."""
    for row in range(head.row_count):
        for column in range(0, head.column_count, LANE_COUNT):
            write_vector(clipped, row, column, clip_values(read_vector(head, row, column), SOFTMAX_LIMIT))
    for start in range(0, head.row_count, _BLOCK):
        block = view_key_block(clipped, start)
        columns = _view_stacked_operand(channels, start // _BLOCK, head.column_count)
        quantize_matrix(
            block, view_slices(positions, start, block.row_count), positions_are_left, columns, RIGHT, OPERAND_BITS
        )


@compile_inline
def _multiply_over_channels(keys: Matrix, queries: Matrix, head_width: int, strip: Matrix) -> None:
    right = view_slices(queries, strip.row_count - _STRIP, _STRIP)
    multiply_operands(keys, right, 0, head_width, strip, view_rows(strip, 0, 0))


@compile_subroutine
def _multiply_over_keys(strip: Matrix, start: int, operand: Matrix, channels: Matrix, product: Matrix) -> None:
    """Add the share of the key block at `start` to `product`. The steps of `operand` must be those of that block."""
    block, right = view_key_block(strip, start), _view_stacked_operand(channels, start // _BLOCK, product.column_count)
    quantize_columns(block, operand, 0, LEFT, OPERAND_BITS)
    store_corrections(operand, block.row_count)
    multiply_operands(operand, right, 0, block.row_count, product, view_rows(product, 0, _STRIP if start else 0))


@compile_subroutine
def _multiply_over_queries(block: Matrix, operand: Matrix, channels: Matrix, totals: Matrix) -> None:
    """Add the share of one block of queries to `totals`, which is uninitialized from the block's first position."""
    start = block.row_count - block.column_count
    right = _view_stacked_operand(channels, start // _BLOCK, totals.column_count)
    for key in range(0, block.row_count, _STRIP):
        skipped_count, product = max(key - start, 0), view_rows(totals, key, _STRIP)
        visible = view_block(block, key, skipped_count, _STRIP, block.column_count - skipped_count)
        quantize_matrix(visible, operand, LEFT, view_rows(operand, 0, 0), LEFT, OPERAND_BITS)
        addend = view_rows(product, 0, _STRIP if key < start else 0)
        multiply_operands(operand, right, skipped_count, visible.column_count, product, addend)


@compile_inline
def _normalize_outputs(outputs: Matrix, statistics: Matrix) -> None:
    inverse_sums = allocate_tile(np.float32)
    for query in range(0, _STRIP, LANE_COUNT):
        store_vector(inverse_sums, query, 1.0 / read_vector(statistics, SUMS, query))
    for channel in range(0, outputs.column_count, LANE_COUNT):
        for query in range(_STRIP):
            write_vector(outputs, query, channel, read_vector(outputs, query, channel) * inverse_sums[query])


@compile_kernel(INPUT, INPUT)
def compute_attention(projections: FloatArray, tables: FloatArray) -> tuple[FloatArray, tuple[Tensor, Tensor, Tensor]]:
    """Return the outputs and the first arguments of `backpropagate_attention`.

    `tables` is the four rotary tables, stacked to [4 * position, head_width / 2].
    """
    length, head_width, width = len(tables) // 4, 2 * tables.shape[1], projections.shape[1] // 3
    head_count, slice_count = width // head_width, _count_channel_slices(length, head_width)
    total_count, outputs = len(projections) // length * head_count, allocate_matrix(len(projections), width)
    saved = (
        allocate_operand(3 * total_count * length, head_width),  # The positions of queries, keys and values.
        allocate_operand((2 * total_count + 1) * slice_count, _BLOCK),  # The next head overwrites the values' channels.
        allocate_matrix(STATISTIC_COUNT * total_count, length),
    )
    buffers = allocate_matrix(length, head_width), allocate_matrix(length, _STRIP), allocate_operand(_STRIP, _BLOCK)
    positions, channels, all_statistics = view_array(saved[0]), view_array(saved[1]), view_array(saved[2])
    rotated, scores, operand = view_array(buffers[0]), view_array(buffers[1]), view_array(buffers[2])
    for index in range(total_count):
        row, column = index // head_count * length, index % head_count * head_width
        if not column:
            _prefetch_rows(view_rows(view_array(projections), row, length))
        for part in range(_VALUES + 1):
            head = view_block(view_array(projections), row, part * width + column, length, head_width)
            if part != _VALUES:
                _rotate_head(head, rotated, view_array(tables), part, 1.0)
                head = rotated
            part_channels = _view_stacked_operand(channels, 2 * index + part, slice_count)
            _quantize_head(
                head,
                rotated,
                _view_stacked_operand(positions, 3 * index + part, length),
                part != _QUERIES,
                part_channels,
            )
        queries = _view_stacked_operand(positions, 3 * index + _QUERIES, length)
        keys = _view_stacked_operand(positions, 3 * index + _KEYS, length)
        value_channels = _view_stacked_operand(channels, 2 * index + _VALUES, slice_count)
        for start in range(0, length, _STRIP):
            strip = view_rows(scores, 0, start + _STRIP)
            statistics = view_block(all_statistics, STATISTIC_COUNT * index, start, STATISTIC_COUNT, _STRIP)
            result = view_block(view_array(outputs), row + start, column, _STRIP, head_width)
            _multiply_over_channels(keys, queries, head_width, strip)
            softmax.begin_softmax(strip, statistics)
            for key in range(0, strip.row_count, _BLOCK):
                softmax.exponentiate_block(strip, key, statistics, operand)
                _multiply_over_keys(strip, key, operand, value_channels, result)
            _normalize_outputs(result, statistics)
    keep_alive(buffers)
    return outputs, saved


@compile_kernel(INPUT, INPUT, INPUT, INPUT, INPUT)
def backpropagate_attention(
    positions: FloatArray,
    channels: FloatArray,
    all_statistics: FloatArray,
    tables: FloatArray,
    output_gradient: FloatArray,
) -> Tensor:
    length, head_width, width = len(tables) // 4, 2 * tables.shape[1], output_gradient.shape[1]
    head_count, slice_count = width // head_width, _count_channel_slices(length, head_width)
    result = allocate_matrix(len(output_gradient), 3 * width)
    buffers = (
        # Probabilities, then their gradient. The extra columns hold products, and spread the rows over the cache sets.
        allocate_matrix(length, 2 * _BLOCK + LANE_COUNT),
        allocate_operand(_STRIP, _BLOCK),
        allocate_operand(length, head_width),
        allocate_operand(slice_count, _BLOCK),
    )
    scores, operand = view_array(buffers[0]), view_array(buffers[1])
    gradient_positions, gradient_channels = view_array(buffers[2]), view_array(buffers[3])
    products, projections = view_block(scores, 0, 2 * _BLOCK, length, LANE_COUNT), allocate_tile(np.float32)
    for index in range(len(all_statistics) // STATISTIC_COUNT):
        row, column = index // head_count * length, index % head_count * head_width
        queries = _view_stacked_operand(view_array(positions), 3 * index + _QUERIES, length)
        keys = _view_stacked_operand(view_array(positions), 3 * index + _KEYS, length)
        values = _view_stacked_operand(view_array(positions), 3 * index + _VALUES, length)
        query_channels = _view_stacked_operand(view_array(channels), 2 * index + _QUERIES, slice_count)
        key_channels = _view_stacked_operand(view_array(channels), 2 * index + _KEYS, slice_count)
        query_gradient = view_block(view_array(result), row, column, length, head_width)
        key_gradient = view_block(query_gradient, 0, _KEYS * width, length, head_width)
        value_gradient = view_block(query_gradient, 0, _VALUES * width, length, head_width)
        head = view_block(view_array(output_gradient), row, column, length, head_width)
        _quantize_head(head, query_gradient, gradient_positions, RIGHT, gradient_channels)
        for block_start in range(0, length, _BLOCK):
            block_end = min(block_start + _BLOCK, length)
            for start in range(block_start, block_end, _STRIP):
                strip = view_block(scores, 0, start - block_start, start + _STRIP, _STRIP)
                gradient = view_block(strip, 0, _BLOCK, strip.row_count, _STRIP)
                statistics = view_block(
                    view_array(all_statistics), STATISTIC_COUNT * index, start, STATISTIC_COUNT, _STRIP
                )
                _multiply_over_channels(keys, queries, head_width, strip)
                _multiply_over_channels(values, gradient_positions, head_width, gradient)
                softmax.recompute_probabilities(strip, gradient, statistics, products, projections)
                for key in range(0, strip.row_count, _BLOCK):
                    softmax.backpropagate_block(
                        view_key_block(strip, key), view_key_block(gradient, key), projections, operand
                    )
                    _multiply_over_keys(gradient, key, operand, key_channels, view_rows(query_gradient, start, _STRIP))
            probabilities = view_block(scores, 0, 0, block_end, block_end - block_start)
            _multiply_over_queries(probabilities, operand, gradient_channels, value_gradient)
            gradient = view_block(scores, 0, _BLOCK, block_end, block_end - block_start)
            _multiply_over_queries(gradient, operand, query_channels, key_gradient)
        _rotate_head(query_gradient, query_gradient, view_array(tables), _QUERIES, -1.0)
        _rotate_head(key_gradient, key_gradient, view_array(tables), _KEYS, -1.0)
    keep_alive(buffers)
    return result
