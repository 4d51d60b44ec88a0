"""The causal softmax of a strip of 32 queries, and its gradient.

A strip is stored as [key, query], so the reductions run across vectors and not across lanes. It ends at its last
query's key: later keys have zero weights, which change neither a step nor a sum.
"""

import numpy as np

from loom_mesh.exact.cpu.compiler import compile_inline, compile_subroutine
from loom_mesh.exact.cpu.matrix import AXIS_MULTIPLE, Matrix, read_vector, view_rows, write_vector
from loom_mesh.exact.cpu.quads import QUAD_SIZE, read_quad
from loom_mesh.exact.cpu.quantize import STEPS_OFFSET
from loom_mesh.exact.cpu.simd import (
    LANE_COUNT,
    Pointer,
    Vector,
    fill_vector,
    get_pointer,
    load_vector,
    prevent_inlining,
    select_larger,
    store_vector,
)
from loom_mesh.exact.cpu.sums import sum_columns
from loom_mesh.exact.formulas import ATTENTION_BLOCK_LENGTH, OPERAND_BITS, compute_exp, compute_step, select_maximum

STRIP_WIDTH = AXIS_MULTIPLE
# The rows of the statistics of the queries, which the backward pass reuses.
MAXIMA, SUMS, STATISTIC_COUNT = range(3)
_VISIBILITY = np.repeat(np.array([0, 1], np.float32), LANE_COUNT)
_MASK_PENALTY = 3e38


@compile_inline
def view_key_block(matrix: Matrix, start: int) -> Matrix:
    return view_rows(matrix, start, min(ATTENTION_BLOCK_LENGTH, matrix.row_count - start))


@compile_inline
def _count_visible_keys(strip: Matrix, column: int) -> int:
    return strip.row_count - STRIP_WIDTH + column + LANE_COUNT


@compile_inline
def _get_visibility(key: int, key_count: int) -> Vector:
    """Return 1 or 0 for each of the 16 queries that end at position `key_count`."""
    return load_vector(get_pointer(_VISIBILITY), min(key_count - key, LANE_COUNT))


@compile_subroutine
def begin_softmax(strip: Matrix, statistics: Matrix) -> None:
    """Store the largest visible score of each query, and clear its sum."""
    prevent_inlining()
    for column in range(0, STRIP_WIDTH, LANE_COUNT):
        key_count, maxima = _count_visible_keys(strip, column), read_vector(strip, 0, column)
        for key in range(0, key_count - LANE_COUNT, QUAD_SIZE):
            first, second, third, fourth = read_quad(strip, key, column)
            maxima = select_maximum(
                select_maximum(select_maximum(first, second), select_maximum(third, fourth)), maxima
            )
        for key in range(key_count - LANE_COUNT, key_count):
            penalties = (_get_visibility(key, key_count) - 1.0) * _MASK_PENALTY
            maxima = select_maximum(read_vector(strip, key, column) + penalties, maxima)
        write_vector(statistics, MAXIMA, column, maxima)
        write_vector(statistics, SUMS, column, fill_vector(0.0))


@compile_inline
def _clear_masked_keys(strip: Matrix) -> None:
    """The first 16 queries see none of the last 16 keys."""
    for key in range(strip.row_count - LANE_COUNT, strip.row_count):
        write_vector(strip, key, 0, fill_vector(0.0))


@compile_subroutine
def exponentiate_block(strip: Matrix, start: int, statistics: Matrix, operand: Matrix) -> None:
    """Replace the scores of the key block at `start` with unnormalized weights, and set their steps in `operand`."""
    prevent_inlining()
    _clear_masked_keys(strip)
    for column in range(0, STRIP_WIDTH, LANE_COUNT):
        key_count, maxima = _count_visible_keys(strip, column), read_vector(statistics, MAXIMA, column)
        block, magnitudes = view_key_block(view_rows(strip, 0, key_count), start), fill_vector(0.0)
        for key in range(block.row_count):
            weights = compute_exp(read_vector(block, key, column) - maxima) * _get_visibility(start + key, key_count)
            write_vector(block, key, column, weights)
            magnitudes = select_larger(weights, magnitudes)
        write_vector(
            statistics, SUMS, column, read_vector(statistics, SUMS, column) + sum_columns(block, column, magnitudes)
        )
        write_vector(operand, column // LANE_COUNT, STEPS_OFFSET, compute_step(magnitudes, OPERAND_BITS))


@compile_subroutine
def recompute_probabilities(
    strip: Matrix, gradient: Matrix, statistics: Matrix, products: Matrix, projections: Pointer
) -> None:
    """Replace the scores with probabilities, and store each query's sum of probability times `gradient`."""
    prevent_inlining()
    _clear_masked_keys(strip)
    for column in range(0, STRIP_WIDTH, LANE_COUNT):
        key_count, maxima = _count_visible_keys(strip, column), read_vector(statistics, MAXIMA, column)
        inverse_sums, totals = 1.0 / read_vector(statistics, SUMS, column), fill_vector(0.0)
        for start in range(0, key_count, ATTENTION_BLOCK_LENGTH):
            magnitudes, end = fill_vector(0.0), min(start + ATTENTION_BLOCK_LENGTH, key_count)
            for key in range(start, end):
                scales = inverse_sums * _get_visibility(key, key_count)
                probabilities = compute_exp(read_vector(strip, key, column) - maxima) * scales
                product = probabilities * read_vector(gradient, key, column)
                write_vector(strip, key, column, probabilities)
                write_vector(products, key - start, 0, product)
                magnitudes = select_larger(abs(product), magnitudes)
            totals += sum_columns(view_rows(products, 0, end - start), 0, magnitudes)
        store_vector(projections, column, totals)


@compile_subroutine
def backpropagate_block(probabilities: Matrix, gradient: Matrix, projections: Pointer, operand: Matrix) -> None:
    """Replace the `gradient` of a key block's probabilities with that of its scores, and set its steps in `operand`."""
    prevent_inlining()
    for column in range(0, STRIP_WIDTH, LANE_COUNT):
        totals, magnitudes = load_vector(projections, column), fill_vector(0.0)
        for key in range(gradient.row_count):
            values = read_vector(probabilities, key, column) * (read_vector(gradient, key, column) - totals)
            write_vector(gradient, key, column, values)
            magnitudes = select_larger(abs(values), magnitudes)
        write_vector(operand, column // LANE_COUNT, STEPS_OFFSET, compute_step(magnitudes, OPERAND_BITS))
