"""Largest magnitudes and exact sums of rows and columns."""

import numpy as np

from loom_mesh.exact.cpu.compiler import compile_inline, compile_subroutine
from loom_mesh.exact.cpu.matrix import Matrix, read_vector
from loom_mesh.exact.cpu.memory import allocate_tile
from loom_mesh.exact.cpu.quads import (
    QUAD_SIZE,
    Quad,
    broadcast_rows,
    find_row_maxima,
    measure_quad,
    read_quad,
    store_quarter,
    sum_integer_rows,
)
from loom_mesh.exact.cpu.simd import (
    LANE_COUNT,
    Vector,
    convert_lanes,
    fill_vector,
    load_vector,
    select_larger,
    view_as_integers,
)
from loom_mesh.exact.formulas import ROUNDING_OFFSET, SUM_BITS, compute_step

INT32_TERM_COUNT = 2 ** (32 - SUM_BITS)


@compile_inline
def update_magnitudes(magnitudes: Quad, quad: Quad) -> Quad:
    first, second = select_larger(magnitudes[0], abs(quad[0])), select_larger(magnitudes[1], abs(quad[1]))
    return first, second, select_larger(magnitudes[2], abs(quad[2])), select_larger(magnitudes[3], abs(quad[3]))


@compile_inline
def compute_codes(values: Vector, steps: Vector) -> Vector:
    """Return `rint(values / steps)` as integers."""
    offsets = steps * ROUNDING_OFFSET
    return view_as_integers(values + offsets) - view_as_integers(offsets)


@compile_inline
def measure_columns(matrix: Matrix, column: int) -> Vector:
    """Return the largest magnitudes of 16 columns."""
    magnitudes = fill_vector(0.0)
    for row in range(0, matrix.row_count, QUAD_SIZE):
        magnitudes = select_larger(measure_quad(read_quad(matrix, row, column)), magnitudes)
    return magnitudes


@compile_inline
def sum_columns(matrix: Matrix, column: int, magnitudes: Vector) -> Vector:
    """Return `sum_axis` of 16 columns, whose largest magnitudes are `magnitudes`."""
    steps, totals = compute_step(magnitudes, SUM_BITS), convert_lanes(fill_vector(0), np.float64)
    for start in range(0, matrix.row_count, INT32_TERM_COUNT):
        codes = fill_vector(0)
        for row in range(start, min(start + INT32_TERM_COUNT, matrix.row_count), QUAD_SIZE):
            for index in range(QUAD_SIZE):
                codes += compute_codes(read_vector(matrix, row + index, column), steps)
        totals += convert_lanes(codes, np.float64)
    return convert_lanes(totals, np.float32) * steps


@compile_subroutine
def sum_rows(matrix: Matrix, first_row: int) -> Vector:
    """Return `sum_axis` of 16 rows."""
    steps, sums = allocate_tile(np.float32), allocate_tile(np.int32)
    for row in range(0, LANE_COUNT, QUAD_SIZE):
        magnitudes = broadcast_rows(fill_vector(0.0))
        for column in range(0, matrix.column_count, LANE_COUNT):
            magnitudes = update_magnitudes(magnitudes, read_quad(matrix, first_row + row, column))
        store_quarter(steps, row, compute_step(find_row_maxima(magnitudes), SUM_BITS), 0)
    totals = convert_lanes(fill_vector(0), np.float64)
    for start in range(0, matrix.column_count, INT32_TERM_COUNT):
        for row in range(0, LANE_COUNT, QUAD_SIZE):
            first = second = third = fourth = fill_vector(0)
            for column in range(start, min(start + INT32_TERM_COUNT, matrix.column_count), LANE_COUNT):
                quad = read_quad(matrix, first_row + row, column)
                first += compute_codes(quad[0], fill_vector(steps[row]))
                second += compute_codes(quad[1], fill_vector(steps[row + 1]))
                third += compute_codes(quad[2], fill_vector(steps[row + 2]))
                fourth += compute_codes(quad[3], fill_vector(steps[row + 3]))
            store_quarter(sums, row, sum_integer_rows((first, second, third, fourth)), 0)
        totals += convert_lanes(load_vector(sums, 0), np.float64)
    return convert_lanes(totals, np.float32) * load_vector(steps, 0)
