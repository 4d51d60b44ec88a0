"""Exact products of packed int8 operands."""

from loom_mesh.exact.cpu.compiler import compile_inline, compile_subroutine
from loom_mesh.exact.cpu.matrix import AXIS_MULTIPLE, Matrix, locate_element, read_vector, write_vector
from loom_mesh.exact.cpu.quantize import CODES_OFFSET, CORRECTIONS_OFFSET, ELEMENTS_PER_CODE, STEPS_OFFSET
from loom_mesh.exact.cpu.simd import (
    LANE_COUNT,
    allocate_tile,
    convert_lanes,
    fill_vector,
    load_vector,
    store_vector,
    view_as_floats,
    view_as_integers,
)
from loom_mesh.exact.cpu.words import INSTRUCTION_SET, add_dot_products

_TILE_ROW_COUNT, _TILE_VECTOR_COUNT = INSTRUCTION_SET.tile_row_count, INSTRUCTION_SET.tile_vector_count
_TILE_SIZE = _TILE_ROW_COUNT * _TILE_VECTOR_COUNT
_RIGHT_BLOCK_BYTES = 2**18  # The part of the right operand that stays in the L2 cache while all rows pass over it.


@compile_inline
def _multiply_tile(
    left: Matrix, right: Matrix, right_start: int, length: int, product: Matrix, addend: Matrix, row: int, column: int
) -> None:
    # LLVM unrolls the loops over the tile and keeps `totals` in registers.
    totals = allocate_tile()
    left_lanes, panel = locate_element(left, row // LANE_COUNT, row % LANE_COUNT), column // LANE_COUNT
    for index in range(_TILE_SIZE):
        store_vector(totals, index * LANE_COUNT, fill_vector(0.0))
    for offset in range(CODES_OFFSET, CODES_OFFSET + length * ELEMENTS_PER_CODE, LANE_COUNT):
        for index in range(_TILE_SIZE):
            left_words = fill_vector(left_lanes[offset + index // _TILE_VECTOR_COUNT])
            right_words = read_vector(
                right, panel + index % _TILE_VECTOR_COUNT, offset + right_start * ELEMENTS_PER_CODE
            )
            total = view_as_integers(load_vector(totals, index * LANE_COUNT))
            total = add_dot_products(total, view_as_integers(left_words), view_as_integers(right_words))
            store_vector(totals, index * LANE_COUNT, view_as_floats(total))
    for index in range(_TILE_SIZE):
        lane, vector = index // _TILE_VECTOR_COUNT, index % _TILE_VECTOR_COUNT
        total = view_as_integers(load_vector(totals, index * LANE_COUNT))
        total -= view_as_integers(fill_vector(left_lanes[CORRECTIONS_OFFSET + lane]))
        steps = read_vector(right, panel + vector, STEPS_OFFSET) * left_lanes[STEPS_OFFSET + lane]
        values = convert_lanes(total, product.pointer) * convert_lanes(steps, product.pointer)
        if addend.row_count:
            values += read_vector(addend, row + lane, column + vector * LANE_COUNT)
        write_vector(product, row + lane, column + vector * LANE_COUNT, values)


@compile_subroutine
def multiply_operands(
    left: Matrix, right: Matrix, right_start: int, length: int, product: Matrix, addend: Matrix
) -> None:
    """Write the products of `length` codes of each left slice with those from `right_start` of each right slice.

    `addend` is added unless it has no rows. It may be `product` itself.
    """
    block_width = (_RIGHT_BLOCK_BYTES // (length * AXIS_MULTIPLE) + 1) * AXIS_MULTIPLE
    for start in range(0, product.column_count, block_width):
        for row in range(0, product.row_count, _TILE_ROW_COUNT):
            for column in range(start, min(start + block_width, product.column_count), _TILE_VECTOR_COUNT * LANE_COUNT):
                _multiply_tile(left, right, right_start, length, product, addend, row, column)
