"""Exact products of packed int8 operands."""

import numpy as np

from loom_mesh.exact.cpu.compiler import compile_inline, compile_subroutine
from loom_mesh.exact.cpu.matrix import AXIS_MULTIPLE, Matrix, locate_element, read_vector
from loom_mesh.exact.cpu.memory import allocate_tile
from loom_mesh.exact.cpu.quantize import CODES_OFFSET, CORRECTIONS_OFFSET, ELEMENTS_PER_CODE, LIMB_BITS, STEPS_OFFSET
from loom_mesh.exact.cpu.simd import (
    LANE_COUNT,
    Pointer,
    convert_lanes,
    fill_vector,
    hide_value,
    load_vector,
    prevent_inlining,
    store_vector,
    view_as_integers,
)
from loom_mesh.exact.cpu.words import CODE_BYTES, INSTRUCTION_SET, add_dot_products

_TILE_ROW_COUNT, _TILE_VECTOR_COUNT = INSTRUCTION_SET.tile_row_count, INSTRUCTION_SET.tile_vector_count
_TILE_SIZE = _TILE_ROW_COUNT * _TILE_VECTOR_COUNT
_HAS_CORRECTIONS = INSTRUCTION_SET.has_unsigned_right
_RIGHT_BLOCK_BYTES = 2**18  # The part of the right operand that stays in the L2 cache while all rows pass over it.


@compile_inline
def _multiply_tile(
    left: Matrix, right: Matrix, right_start: int, length: int, row: int, column: int, tile: Pointer
) -> None:
    # LLVM unrolls the loops over the tile and keeps `totals` and `tile` in registers.
    totals = allocate_tile(np.int32)
    left_lanes, panel = locate_element(left, row // LANE_COUNT, row % LANE_COUNT), column // LANE_COUNT
    for index in range(_TILE_SIZE):
        correction = view_as_integers(fill_vector(left_lanes[CORRECTIONS_OFFSET + index // _TILE_VECTOR_COUNT]))
        store_vector(totals, index * LANE_COUNT, correction if _HAS_CORRECTIONS else fill_vector(0))
    offset = CODES_OFFSET
    while True:
        right_offset = offset + right_start * ELEMENTS_PER_CODE
        for index in range(_TILE_SIZE):
            left_words = view_as_integers(fill_vector(left_lanes[offset + index // _TILE_VECTOR_COUNT]))
            right_words = view_as_integers(read_vector(right, panel + index % _TILE_VECTOR_COUNT, right_offset))
            total = add_dot_products(load_vector(totals, index * LANE_COUNT), left_words, right_words)
            store_vector(totals, index * LANE_COUNT, total)
        offset = hide_value(offset + LANE_COUNT)
        if offset == CODES_OFFSET + length * ELEMENTS_PER_CODE:
            break
    for offset in range(0, _TILE_SIZE * LANE_COUNT, LANE_COUNT):
        store_vector(tile, offset, convert_lanes(load_vector(totals, offset), tile))


@compile_inline
def _scale_tile(left: Matrix, right: Matrix, row: int, column: int, totals: Pointer, tile: Pointer) -> None:
    """Round `totals` to float32, then multiply by the left and the right steps. Their order decides an overflow."""
    left_steps = locate_element(left, row // LANE_COUNT, STEPS_OFFSET + row % LANE_COUNT)
    for index in range(_TILE_SIZE):
        right_steps = read_vector(right, column // LANE_COUNT + index % _TILE_VECTOR_COUNT, STEPS_OFFSET)
        total = convert_lanes(load_vector(totals, index * LANE_COUNT), np.float32)
        store_vector(tile, index * LANE_COUNT, total * left_steps[index // _TILE_VECTOR_COUNT] * right_steps)


@compile_inline
def _select_block_width(column_count: int, length: int) -> int:
    if column_count * length * CODE_BYTES <= _RIGHT_BLOCK_BYTES:
        return column_count
    return (_RIGHT_BLOCK_BYTES // (length * CODE_BYTES * AXIS_MULTIPLE) + 1) * AXIS_MULTIPLE


@compile_inline
def _write_tile(tile: Pointer, product: Matrix, addend: Matrix, has_addend: bool, row: int, column: int) -> None:
    target, source = locate_element(product, row, column), locate_element(addend, row, column)
    for row_index in range(_TILE_ROW_COUNT):
        for index in range(_TILE_VECTOR_COUNT):
            values = convert_lanes(load_vector(tile, (row_index * _TILE_VECTOR_COUNT + index) * LANE_COUNT), np.float32)
            if has_addend:
                values += load_vector(source, index * LANE_COUNT)
            store_vector(target, index * LANE_COUNT, values)
        target = hide_value(locate_element(Matrix(target, 0, 0, product.row_stride), 1, 0))
        if has_addend:
            source = hide_value(locate_element(Matrix(source, 0, 0, addend.row_stride), 1, 0))


@compile_subroutine
def multiply_operands(
    left: Matrix, right: Matrix, right_start: int, length: int, product: Matrix, addend: Matrix
) -> None:
    """Write the products of `length` codes of each left slice with those from `right_start` of each right slice.

    `addend` is added unless it has no rows. It may be `product` itself.
    """
    prevent_inlining()
    tile = allocate_tile(np.float32)
    start, block_width = 0, _select_block_width(product.column_count, length)
    while start < product.column_count:
        end = min(start + block_width, product.column_count)
        for row in range(0, product.row_count, _TILE_ROW_COUNT):
            for column in range(start, end, _TILE_VECTOR_COUNT * LANE_COUNT):
                _multiply_tile(left, right, right_start, length, row, column, tile)
                _scale_tile(left, right, row, column, tile, tile)
                if addend.row_count:
                    _write_tile(tile, product, addend, True, row, column)
                else:
                    _write_tile(tile, product, addend, False, row, column)
        start = end


@compile_inline
def _multiply_limbs(
    left: Matrix, right: Matrix, length: int, product: Matrix, row: int, column: int, totals: Pointer
) -> None:
    """Write the sum of the products of all pairs of limbs, which must be exact in float64."""
    terms = allocate_tile(np.float64)
    for index in range(_TILE_SIZE):
        store_vector(totals, index * LANE_COUNT, convert_lanes(fill_vector(0), np.float64))
    for left_limb, left_slice in enumerate(range(row, left.row_count * LANE_COUNT, product.row_count)):
        for right_limb, right_slice in enumerate(range(column, right.row_count * LANE_COUNT, product.column_count)):
            _multiply_tile(left, right, 0, length, left_slice, right_slice, terms)
            factor = 1 << LIMB_BITS * (left_limb + right_limb)
            for offset in range(0, _TILE_SIZE * LANE_COUNT, LANE_COUNT):
                store_vector(totals, offset, load_vector(totals, offset) + load_vector(terms, offset) * factor)


@compile_inline
def multiply_wide_operands(left: Matrix, right: Matrix, length: int, product: Matrix) -> None:
    tile, totals = allocate_tile(np.float32), allocate_tile(np.float64)
    block_width = max(_select_block_width(product.column_count, length), 1)
    for start in range(0, product.column_count, block_width):
        for row in range(0, product.row_count, _TILE_ROW_COUNT):
            for column in range(start, min(start + block_width, product.column_count), _TILE_VECTOR_COUNT * LANE_COUNT):
                _multiply_limbs(left, right, length, product, row, column, totals)
                _scale_tile(left, right, row, column, totals, tile)
                _write_tile(tile, product, product, False, row, column)
