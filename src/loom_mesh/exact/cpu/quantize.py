"""Quantization of matrices into packed int8 operands.

A slice is a row or column that a product reduces over. An operand is a float32 matrix with one row, a panel, per 16
slices. A panel is a sequence of vectors with one lane per slice:

    steps | bias corrections (int32) | codes 0 to 3 (one word) | codes 4 to 7 | ...

Where the instruction set needs right operands stored as code + 128, each sum is too large by 128 times the sum of the
left slice's codes. That is the left operand's bias correction. Left operands wider than 8 bits are split into limbs:
signed base-256 digits, least significant first. `limb` is None for 8-bit operands.
"""

from loom_mesh.exact.cpu.compiler import compile_inline, compile_subroutine
from loom_mesh.exact.cpu.matrix import Matrix, locate_element, measure_rows, measure_vectors, read_vector, write_vector
from loom_mesh.exact.cpu.simd import (
    LANE_COUNT,
    Pointer,
    Vector,
    allocate_tile,
    fill_vector,
    load_vector,
    store_vector,
    view_as_floats,
    view_as_integers,
)
from loom_mesh.exact.cpu.words import CODES_PER_WORD, INSTRUCTION_SET, add_dot_products, transpose_codes
from loom_mesh.exact.formulas import ROUNDING_OFFSET, compute_step, select_maximum

STEPS_OFFSET, CORRECTIONS_OFFSET, CODES_OFFSET = 0, LANE_COUNT, 2 * LANE_COUNT
ELEMENTS_PER_CODE = LANE_COUNT // CODES_PER_WORD  # Panel elements per position along the reduction axis.
_HAS_UNSIGNED_RIGHT = INSTRUCTION_SET.has_unsigned_right
_BIAS_WORD = 0x80808080


@compile_inline
def compute_operand_shape(slice_count: int, length: int) -> tuple[int, int]:
    return slice_count // LANE_COUNT, CODES_OFFSET + length * ELEMENTS_PER_CODE


@compile_inline
def _round_vector(values: Vector, offsets: Vector, limb: int | None) -> Vector:
    """Return a vector whose lanes hold the codes in their low bytes."""
    if limb is None:
        return values + offsets
    carries = 0x8080 & ((1 << 8 * limb) - 1)  # A lower digit of 128 or more is negative and carries one.
    return view_as_floats((view_as_integers(values + offsets) - view_as_integers(offsets) + carries) >> 8 * limb)


@compile_inline
def _pack_words(tile: Pointer, row: int) -> Vector:
    words = fill_vector(0)
    for byte in range(CODES_PER_WORD):
        words |= (view_as_integers(load_vector(tile, (row + byte) * LANE_COUNT)) & 0xFF) << 8 * byte
    return words


@compile_inline
def _pack_tile(tile: Pointer) -> tuple[Vector, Vector, Vector, Vector]:
    return _pack_words(tile, 0), _pack_words(tile, 4), _pack_words(tile, 8), _pack_words(tile, 12)


@compile_inline
def _store_codes(panel: Pointer, position: int, vectors: tuple[Vector, ...], is_left: bool) -> None:
    corrections = view_as_integers(load_vector(panel, CORRECTIONS_OFFSET)) if position else fill_vector(0)
    bias = _BIAS_WORD if _HAS_UNSIGNED_RIGHT and not is_left else 0
    for index in range(len(vectors)):
        offset = CODES_OFFSET + position * ELEMENTS_PER_CODE + index * LANE_COUNT
        store_vector(panel, offset, view_as_floats(vectors[index] ^ bias))
        if _HAS_UNSIGNED_RIGHT:
            corrections = add_dot_products(corrections, vectors[index], fill_vector(_BIAS_WORD))
    store_vector(panel, CORRECTIONS_OFFSET, view_as_floats(corrections))


@compile_subroutine
def quantize_rows(matrix: Matrix, operand: Matrix, is_left: bool, bits: int, limb: int | None) -> None:
    offsets, tile = allocate_tile(), allocate_tile()
    for row in range(0, matrix.row_count, LANE_COUNT):
        panel = locate_element(operand, row // LANE_COUNT, 0)
        steps = compute_step(measure_rows(matrix, row), bits)
        store_vector(panel, STEPS_OFFSET, steps)
        store_vector(offsets, 0, steps * ROUNDING_OFFSET)
        for column in range(0, matrix.column_count, LANE_COUNT):
            for index in range(LANE_COUNT):
                codes = _round_vector(read_vector(matrix, row + index, column), fill_vector(offsets[index]), limb)
                store_vector(tile, index * LANE_COUNT, codes)
            _store_codes(panel, column, transpose_codes(_pack_tile(tile)), is_left)


@compile_subroutine
def quantize_columns(matrix: Matrix, operand: Matrix, is_left: bool, bits: int, limb: int | None) -> None:
    for row in range(0, matrix.row_count, LANE_COUNT):
        for panel in range(matrix.column_count // LANE_COUNT):
            magnitudes = measure_vectors(locate_element(matrix, row, panel * LANE_COUNT), LANE_COUNT, matrix.row_stride)
            steps = compute_step(magnitudes, bits)
            if row:
                steps = select_maximum(steps, read_vector(operand, panel, STEPS_OFFSET))
            write_vector(operand, panel, STEPS_OFFSET, steps)
    tile = allocate_tile()
    for row in range(0, matrix.row_count, LANE_COUNT):
        for column in range(0, matrix.column_count, LANE_COUNT):
            pointer = locate_element(operand, column // LANE_COUNT, 0)
            offsets = load_vector(pointer, STEPS_OFFSET) * ROUNDING_OFFSET
            for index in range(LANE_COUNT):
                codes = _round_vector(read_vector(matrix, row + index, column), offsets, limb)
                store_vector(tile, index * LANE_COUNT, codes)
            _store_codes(pointer, row, _pack_tile(tile), is_left)
