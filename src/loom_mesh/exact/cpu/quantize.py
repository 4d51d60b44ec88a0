"""Quantization of matrices into packed int8 operands.

A slice is a row or column that a product reduces over. An operand is a float32 matrix with one row, a panel, per 16
slices. A panel is a sequence of vectors with one lane per slice:

    steps | bias corrections (int32) | codes 0 to 3 (one word) | codes 4 to 7 | ...

Where the instruction set needs right operands stored as code + 128, each sum is too large by 128 times the sum of the
left slice's codes. The left operand's bias correction cancels that.

Codes wider than 8 bits are split into limbs: base-128 digits that carry the code's sign. The panels of all limbs are
stacked, least significant first. Only the first limb has steps.

While the columns of a matrix are measured, their largest magnitudes are kept in place of the steps.
"""

from loom_mesh.exact.cpu.compiler import compile_inline, compile_subroutine
from loom_mesh.exact.cpu.matrix import AXIS_MULTIPLE, Matrix, locate_element, read_vector, view_rows, write_vector
from loom_mesh.exact.cpu.memory import allocate_matrix
from loom_mesh.exact.cpu.quads import (
    QUAD_SIZE,
    Quad,
    broadcast_rows,
    find_row_maxima,
    measure_quad,
    read_quad,
    store_quarter,
)
from loom_mesh.exact.cpu.simd import (
    LANE_COUNT,
    Pointer,
    Vector,
    fill_vector,
    prevent_inlining,
    select_larger,
    store_vector,
    view_as_floats,
    view_as_integers,
)
from loom_mesh.exact.cpu.sums import update_magnitudes
from loom_mesh.exact.cpu.words import (
    CODE_BYTES,
    CODES_PER_WORD,
    INSTRUCTION_SET,
    add_dot_products,
    encode_words,
    pack_columns,
    pack_rows,
)
from loom_mesh.exact.formulas import OPERAND_BITS, ROUNDING_OFFSET, SUM_BITS, compute_step
from loom_mesh.exact.interface import Tensor

STEPS_OFFSET, CORRECTIONS_OFFSET, CODES_OFFSET = 0, LANE_COUNT, 2 * LANE_COUNT
ELEMENTS_PER_CODE = LANE_COUNT * CODE_BYTES // CODES_PER_WORD  # Panel elements per position along the reduction axis.
BY_ROW, BY_COLUMN = True, False
LEFT, RIGHT = True, False
_HAS_UNSIGNED_RIGHT = INSTRUCTION_SET.has_unsigned_right
_BIAS_WORD = 0x80808080
_LANE_BITS = LANE_COUNT.bit_length() - 1
LIMB_BITS = OPERAND_BITS - 1
_NARROW_WIDTH = 256  # Up to this width, 16 rows stay in the L1 cache between their two passes.


@compile_inline
def count_limbs(bits: int) -> int:
    return (bits - 2) // LIMB_BITS + 1


@compile_inline
def allocate_operand(slice_count: int, length: int) -> Tensor:
    return allocate_matrix(slice_count // LANE_COUNT, CODES_OFFSET + length * ELEMENTS_PER_CODE)


@compile_inline
def locate_slice(index: int) -> tuple[int, int]:
    """Return the panel and the lane. `divmod` would add instructions for negative indices."""
    return index >> _LANE_BITS, index & LANE_COUNT - 1


@compile_inline
def view_slices(operand: Matrix, first_slice: int, slice_count: int) -> Matrix:
    return view_rows(operand, first_slice // LANE_COUNT, slice_count // LANE_COUNT)


@compile_inline
def _store_bytes(codes: Quad, target: Pointer, by_row: bool, is_left: bool) -> None:
    words = pack_rows(codes) if by_row else pack_columns(codes)
    encoded = encode_words(words ^ (_BIAS_WORD if _HAS_UNSIGNED_RIGHT and not is_left else 0))
    for part in range(CODE_BYTES):
        vector = view_as_floats(encoded[part])
        if by_row:
            store_quarter(target, part * LANE_COUNT, vector, 0)
            store_quarter(target, (part + CODE_BYTES) * LANE_COUNT, vector, 1)
            store_quarter(target, (part + 2 * CODE_BYTES) * LANE_COUNT, vector, 2)
            store_quarter(target, (part + 3 * CODE_BYTES) * LANE_COUNT, vector, 3)
        else:
            store_vector(target, part * LANE_COUNT, vector)


@compile_inline
def _extract_limb(codes: Vector, limb: int) -> Vector:
    shifted = view_as_integers(codes) << 32 - SUM_BITS
    signs = shifted >> 31
    digits = ((shifted ^ signs) - signs) >> (32 - SUM_BITS + limb * LIMB_BITS) & 0x7F
    return view_as_floats((digits ^ signs) - signs)


@compile_inline
def _store_codes(matrix: Matrix, operand: Matrix, first_row: int, by_row: bool, is_left: bool, limb_count: int) -> None:
    """`matrix` is the rows from `first_row` of the source of `operand`, whose steps must be set."""
    limb_panel_count = operand.row_count // limb_count
    for row in range(0, matrix.row_count, QUAD_SIZE):
        panel, lane = locate_slice(first_row + row)
        steps = broadcast_rows(fill_vector(0.0))
        if by_row:
            lanes = locate_element(operand, panel, STEPS_OFFSET + lane)
            steps = fill_vector(lanes[0]), fill_vector(lanes[1]), fill_vector(lanes[2]), fill_vector(lanes[3])
        for index in range(matrix.column_count // LANE_COUNT):
            quad = read_quad(matrix, row, index * LANE_COUNT)
            if by_row:
                offset = index * LANE_COUNT * ELEMENTS_PER_CODE + lane
            else:
                offset = (first_row + row) * ELEMENTS_PER_CODE
                panel, column_steps = index, read_vector(operand, index, STEPS_OFFSET)
                steps = column_steps, column_steps, column_steps, column_steps
            # The low 22 bits of each sum are the code in two's complement.
            first, second = quad[0] + steps[0] * ROUNDING_OFFSET, quad[1] + steps[1] * ROUNDING_OFFSET
            third, fourth = quad[2] + steps[2] * ROUNDING_OFFSET, quad[3] + steps[3] * ROUNDING_OFFSET
            for limb in range(limb_count):
                codes = first, second, third, fourth
                if limb_count > 1:
                    codes = (
                        _extract_limb(first, limb),
                        _extract_limb(second, limb),
                        _extract_limb(third, limb),
                        _extract_limb(fourth, limb),
                    )
                target = locate_element(operand, limb * limb_panel_count + panel, CODES_OFFSET + offset)
                _store_bytes(codes, target, by_row, is_left)


@compile_subroutine
def store_corrections(operand: Matrix, length: int) -> None:
    """Complete a left operand whose slices have `length` codes."""
    prevent_inlining()
    for panel in range(operand.row_count if _HAS_UNSIGNED_RIGHT else 0):
        corrections = fill_vector(0)
        for start in range(0, length, AXIS_MULTIPLE):
            totals = fill_vector(0)  # Short dependency chains overlap.
            for position in range(0, AXIS_MULTIPLE, CODES_PER_WORD):
                words = read_vector(operand, panel, CODES_OFFSET + (start + position) * ELEMENTS_PER_CODE)
                totals = add_dot_products(totals, view_as_integers(words), fill_vector(_BIAS_WORD))
            corrections -= totals
        write_vector(operand, panel, CORRECTIONS_OFFSET, view_as_floats(corrections))


@compile_inline
def clear_magnitudes(magnitudes: Matrix) -> None:
    for panel in range(magnitudes.row_count):
        write_vector(magnitudes, panel, STEPS_OFFSET, fill_vector(0.0))


@compile_inline
def _accumulate_magnitudes(magnitudes: Matrix, panel: int, quad: Quad) -> None:
    maxima = select_larger(measure_quad(quad), read_vector(magnitudes, panel, STEPS_OFFSET))
    write_vector(magnitudes, panel, STEPS_OFFSET, maxima)


@compile_inline
def store_column_steps(magnitudes: Matrix, operand: Matrix, bits: int) -> None:
    for panel in range(magnitudes.row_count):
        write_vector(operand, panel, STEPS_OFFSET, compute_step(read_vector(magnitudes, panel, STEPS_OFFSET), bits))


@compile_subroutine
def quantize_rows(
    matrix: Matrix, operand: Matrix, first_row: int, is_left: bool, bits: int, magnitudes: Matrix
) -> None:
    """Store the steps and codes of the slices from `first_row`. Raise the column `magnitudes` unless it has no rows."""
    prevent_inlining()
    band_height = LANE_COUNT if matrix.column_count <= _NARROW_WIDTH else QUAD_SIZE
    for start in range(0, matrix.row_count, band_height):
        band = view_rows(matrix, start, min(band_height, matrix.row_count - start))
        for row in range(0, band.row_count, QUAD_SIZE):
            maxima = broadcast_rows(fill_vector(0.0))
            for index in range(matrix.column_count // LANE_COUNT):
                quad = read_quad(band, row, index * LANE_COUNT)
                maxima = update_magnitudes(maxima, quad)
                if magnitudes.row_count:
                    _accumulate_magnitudes(magnitudes, index, quad)
            panel, lane = locate_slice(first_row + start + row)
            store_quarter(
                locate_element(operand, panel, lane), STEPS_OFFSET, compute_step(find_row_maxima(maxima), bits), 0
            )
        if bits <= OPERAND_BITS:
            _store_codes(band, operand, first_row + start, BY_ROW, is_left, 1)
        else:
            _store_codes(band, operand, first_row + start, BY_ROW, is_left, count_limbs(bits))


@compile_subroutine
def quantize_columns(matrix: Matrix, operand: Matrix, first_row: int, is_left: bool, bits: int) -> None:
    """Store the codes from position `first_row` of each slice. The steps must be set."""
    prevent_inlining()
    if bits <= OPERAND_BITS:
        _store_codes(matrix, operand, first_row, BY_COLUMN, is_left, 1)
    else:
        _store_codes(matrix, operand, first_row, BY_COLUMN, is_left, count_limbs(bits))


@compile_subroutine
def quantize_matrix(
    matrix: Matrix, rows: Matrix, rows_are_left: bool, columns: Matrix, columns_are_left: bool, bits: int
) -> None:
    """Fill the operands `rows` and `columns` with those of `matrix`. An operand without panels is skipped."""
    prevent_inlining()
    clear_magnitudes(columns)
    if rows.row_count:
        quantize_rows(matrix, rows, 0, rows_are_left, bits, columns)
        if rows_are_left:
            store_corrections(rows, matrix.column_count)
    else:
        for row in range(0, matrix.row_count, QUAD_SIZE):
            for panel in range(matrix.column_count // LANE_COUNT):
                _accumulate_magnitudes(columns, panel, read_quad(matrix, row, panel * LANE_COUNT))
    if columns.row_count:
        store_column_steps(columns, columns, bits)
        quantize_columns(matrix, columns, 0, columns_are_left, bits)
        if columns_are_left:
            store_corrections(columns, matrix.row_count)
