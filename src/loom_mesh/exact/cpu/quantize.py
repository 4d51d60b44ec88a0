"""Quantization of matrices into packed int8 operands.

A slice is a row or column that a product reduces over. An operand is a float32 matrix with one row, a panel, per 16
slices. A panel is a sequence of vectors with one lane per slice:

    steps | bias corrections (int32) | codes 0 to 3 (one word) | codes 4 to 7 | ...

Where the instruction set needs right operands stored as code + 128, each sum is too large by 128 times the sum of the
left slice's codes. That is the left operand's bias correction.

Codes wider than 8 bits are split into limbs: base-128 digits that carry the code's sign. The panels of all limbs are
stacked, least significant first.
"""

import numpy as np

from loom_mesh.exact.cpu.compiler import compile_inline, compile_subroutine
from loom_mesh.exact.cpu.matrix import Matrix, locate_element, measure_rows, measure_vectors, read_vector, write_vector
from loom_mesh.exact.cpu.memory import allocate_matrix, allocate_tile, prefetch_line
from loom_mesh.exact.cpu.simd import (
    LANE_COUNT,
    Pointer,
    Vector,
    fill_vector,
    load_vector,
    prevent_inlining,
    store_vector,
    view_as_floats,
    view_as_integers,
)
from loom_mesh.exact.cpu.words import (
    CODE_BYTES,
    CODES_PER_WORD,
    INSTRUCTION_SET,
    add_dot_products,
    encode_words,
    transpose_codes,
)
from loom_mesh.exact.formulas import OPERAND_BITS, ROUNDING_OFFSET, SUM_BITS, compute_step, select_maximum
from loom_mesh.exact.interface import Tensor

STEPS_OFFSET, CORRECTIONS_OFFSET, CODES_OFFSET = 0, LANE_COUNT, 2 * LANE_COUNT
ELEMENTS_PER_CODE = LANE_COUNT * CODE_BYTES // CODES_PER_WORD  # Panel elements per position along the reduction axis.
BY_ROW, BY_COLUMN = True, False
LEFT, RIGHT = True, False
_HAS_UNSIGNED_RIGHT = INSTRUCTION_SET.has_unsigned_right
_BIAS_WORD = 0x80808080
_LIMB_BITS = OPERAND_BITS - 1


@compile_inline
def count_limbs(bits: int) -> int:
    return (bits - 2) // _LIMB_BITS + 1


@compile_inline
def allocate_operand(slice_count: int, length: int) -> Tensor:
    return allocate_matrix(slice_count // LANE_COUNT, CODES_OFFSET + length * ELEMENTS_PER_CODE)


@compile_inline
def _pack_words(codes: Pointer, row: int) -> Vector:
    words = fill_vector(0)
    for byte in range(CODES_PER_WORD):
        words |= (load_vector(codes, (row + byte) * LANE_COUNT) & 0xFF) << 8 * byte
    return words


@compile_inline
def _store_codes(codes: Pointer, panel: Pointer, position: int, by_row: bool, is_left: bool) -> None:
    """Store the low bytes of a 16 x 16 tile of `codes`."""
    vectors = _pack_words(codes, 0), _pack_words(codes, 4), _pack_words(codes, 8), _pack_words(codes, 12)
    if by_row:
        vectors = transpose_codes(vectors)
    corrections = view_as_integers(load_vector(panel, CORRECTIONS_OFFSET)) if position else fill_vector(0)
    bias, tile_corrections = _BIAS_WORD if _HAS_UNSIGNED_RIGHT and not is_left else 0, fill_vector(0)
    offset = CODES_OFFSET + position * ELEMENTS_PER_CODE
    for index in range(len(vectors)):
        encoded = encode_words(vectors[index] ^ bias)
        for part in range(CODE_BYTES):
            store_vector(panel, offset + (index * CODE_BYTES + part) * LANE_COUNT, view_as_floats(encoded[part]))
        if _HAS_UNSIGNED_RIGHT:
            tile_corrections = add_dot_products(tile_corrections, vectors[index], fill_vector(_BIAS_WORD))
    store_vector(panel, CORRECTIONS_OFFSET, view_as_floats(corrections + tile_corrections))


@compile_inline
def _store_column_steps(matrix: Matrix, operand: Matrix, bits: int) -> None:
    for row in range(0, matrix.row_count, LANE_COUNT):
        for panel in range(matrix.column_count // LANE_COUNT):
            magnitudes = measure_vectors(locate_element(matrix, row, panel * LANE_COUNT), LANE_COUNT, matrix.row_stride)
            steps = compute_step(magnitudes, bits)
            if row:
                steps = select_maximum(steps, read_vector(operand, panel, STEPS_OFFSET))
            write_vector(operand, panel, STEPS_OFFSET, steps)


@compile_subroutine
def quantize_matrix(matrix: Matrix, operand: Matrix, by_row: bool, is_left: bool, bits: int) -> None:
    """Fill `operand` with the rows of `matrix` if `by_row`, and otherwise with its columns."""
    prevent_inlining()
    row_offsets, codes, digits = allocate_tile(np.float32), allocate_tile(np.int32), allocate_tile(np.int32)
    panel_count = (matrix.row_count if by_row else matrix.column_count) // LANE_COUNT
    if not by_row:
        _store_column_steps(matrix, operand, bits)
    for row in range(0, matrix.row_count, LANE_COUNT):
        if by_row:
            steps = compute_step(measure_rows(matrix, row), bits)
            write_vector(operand, row // LANE_COUNT, STEPS_OFFSET, steps)
            store_vector(row_offsets, 0, steps * ROUNDING_OFFSET)
        for column in range(0, matrix.column_count, LANE_COUNT):
            panel, position = (row // LANE_COUNT, column) if by_row else (column // LANE_COUNT, row)
            steps = read_vector(operand, panel, STEPS_OFFSET)
            for index in range(LANE_COUNT):
                offsets = fill_vector(row_offsets[index]) if by_row else steps * ROUNDING_OFFSET
                prefetch_line(locate_element(matrix, row + LANE_COUNT + index, column))
                # The low 22 bits of the sum are the code in two's complement.
                store_vector(
                    codes, index * LANE_COUNT, view_as_integers(read_vector(matrix, row + index, column) + offsets)
                )
            if bits <= OPERAND_BITS:
                _store_codes(codes, locate_element(operand, panel, 0), position, by_row, is_left)
                continue
            for limb in range(count_limbs(bits)):
                for index in range(LANE_COUNT):
                    code = load_vector(codes, index * LANE_COUNT) << 32 - SUM_BITS
                    sign = code >> 31
                    digit = ((code ^ sign) - sign) >> (32 - SUM_BITS + limb * _LIMB_BITS) & 0x7F
                    store_vector(digits, index * LANE_COUNT, (digit ^ sign) - sign)
                limb_panel = locate_element(operand, limb * panel_count + panel, 0)
                store_vector(limb_panel, STEPS_OFFSET, steps * (1 << limb * _LIMB_BITS))
                _store_codes(digits, limb_panel, position, by_row, is_left)
