"""Quantization of matrices, and their exact products on int8 tensor cores."""

from typing import NamedTuple

import torch
import triton
import triton.language as tl

from loom_mesh.exact.cuda.arithmetic import (
    compute_indices,
    compute_magnitudes,
    compute_offsets,
    compute_step,
    launch_kernel,
    load_steps,
    load_tile,
    record_magnitudes,
    round_to_codes,
    store_tile,
)
from loom_mesh.exact.formulas import MAX_REDUCTION_LENGTH, OPERAND_BITS, SUM_BITS

PADDING = 128
TILE_DEPTH = tl.constexpr(PADDING)
GROUP_ROW_TILES = tl.constexpr(16)  # Row tiles that run together and share the right operand in the L2 cache.


class Operand(NamedTuple):
    """A quantized matrix whose last axis is the reduction axis. Both axes are padded with zeros."""

    codes: torch.Tensor  # int8 [..., limb, slice, reduction]: signed base-256 digits, least significant first.
    steps: torch.Tensor  # float32 [..., slice]
    slice_count: int  # Without padding.


class Tiling(NamedTuple):
    rows: int
    columns: int
    warp_count: int
    stage_count: int = 3


MEASURE_TILING = Tiling(64, 128, 4)
QUANTIZE_TILING = Tiling(64, 64, 4)
STRIDED_TILING = Tiling(16, 128, 8)
PRODUCT_TILING = Tiling(128, 128, 4)
WIDE_PRODUCT_TILING = Tiling(128, 128, 8)


def count_limbs(bits: int) -> int:
    if not 2 <= bits <= SUM_BITS:
        raise ValueError(f"{bits=} must be between 2 and {SUM_BITS}")
    return 1 if bits <= 8 else bits // 8 + 1  # Two signed digits reach 32,639, which is less than 2**15 - 1.


def pad_length(length: int) -> int:
    return -(-length // PADDING) * PADDING


@triton.jit(do_not_specialize=["row_count"])
def measure_tile(
    matrix, row_magnitudes, column_magnitudes, row_count, column_count, height: tl.constexpr, width: tl.constexpr
):
    rows, columns = compute_indices(1, height), compute_indices(0, width)
    values = load_tile(matrix, rows, columns, row_count, column_count)
    record_magnitudes(row_magnitudes + rows, values, 1)
    record_magnitudes(column_magnitudes + columns, values, 0)


@triton.jit
def store_limbs(pointers, codes, limb_stride, limb_count: tl.constexpr):
    for limb in tl.static_range(limb_count):
        tl.store(pointers + limb * limb_stride, codes.to(tl.int8))
        codes = (codes + 128) >> 8


@triton.jit(do_not_specialize=["row_count"])
def quantize_both_axes(
    matrix, row_magnitudes, column_magnitudes, row_codes, row_steps, column_codes, column_steps,
    row_count, column_count, padded_row_count, padded_column_count,
    bits: tl.constexpr, limb_count: tl.constexpr, height: tl.constexpr, width: tl.constexpr,
):  # fmt: skip
    rows, columns = compute_indices(1, height), compute_indices(0, width)
    values = load_tile(matrix, rows, columns, row_count, column_count)
    limb_stride = tl.cast(padded_row_count, tl.int64) * padded_column_count
    steps = load_steps(row_magnitudes + rows, bits)
    tl.store(row_steps + rows, steps, tl.program_id(0) == 0)
    codes = round_to_codes(values, steps[:, None])
    store_limbs(row_codes + compute_offsets(rows, columns, padded_column_count), codes, limb_stride, limb_count)
    steps = load_steps(column_magnitudes + columns, bits)
    tl.store(column_steps + columns, steps, tl.program_id(1) == 0)
    codes = tl.trans(round_to_codes(values, steps[None, :]))
    store_limbs(column_codes + compute_offsets(columns, rows, padded_row_count), codes, limb_stride, limb_count)


def measure_magnitudes(matrix: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    """Return the bit patterns of the largest magnitude in each row and in each column, with padding."""
    padded_rows, padded_columns = map(pad_length, matrix.shape)
    buffer = matrix.new_zeros(padded_rows + padded_columns, dtype=torch.int32)
    magnitudes = buffer[:padded_rows], buffer[padded_rows:]
    height, width, warp_count, _ = MEASURE_TILING
    grid = (padded_columns // width, padded_rows // height)
    launch_kernel(measure_tile, grid, matrix, *magnitudes, *matrix.shape, height, width, num_warps=warp_count)
    return magnitudes


def quantize_matrix(matrix: torch.Tensor, bits: int = OPERAND_BITS) -> tuple[Operand, Operand]:
    """Return `matrix` quantized per row, and its transpose quantized per row. `matrix` is contiguous float32."""
    row_count, column_count = matrix.shape
    padded_rows, padded_columns = pad_length(row_count), pad_length(column_count)
    magnitudes = measure_magnitudes(matrix)
    limb_count = count_limbs(bits)
    by_row, by_column = (
        Operand(matrix.new_empty((limb_count, *shape), dtype=torch.int8), matrix.new_empty(shape[0]), slice_count)
        for *shape, slice_count in [
            (padded_rows, padded_columns, row_count),
            (padded_columns, padded_rows, column_count),
        ]
    )
    height, width, warp_count, _ = QUANTIZE_TILING
    launch_kernel(
        quantize_both_axes, (padded_columns // width, padded_rows // height), matrix, *magnitudes, *by_row[:2],
        *by_column[:2], row_count, column_count, padded_rows, padded_columns, bits, limb_count, height, width,
        num_warps=warp_count,
    )  # fmt: skip
    return by_row, by_column


@triton.jit(do_not_specialize=["matrices", "batch_stride", "stride", "row_count", "column_count"])
def quantize_strided_rows(
    matrices, batch_stride, stride, row_count, column_count, all_codes, all_steps, padded_column_count,
    is_transposed: tl.constexpr, bits: tl.constexpr, limb_count: tl.constexpr,
    height: tl.constexpr, width: tl.constexpr,
):  # fmt: skip
    rows, columns, batch = compute_indices(0, height), tl.arange(0, width), tl.program_id(1).to(tl.int64)
    if is_transposed:
        offsets, increment = tl.trans(compute_offsets(columns, rows, stride)), width * stride
    else:
        offsets, increment = compute_offsets(rows, columns, stride), width
    tile_count, largest = padded_column_count // width, tl.zeros((height, width), tl.int32)
    for tile in range(tile_count):
        mask = (rows < row_count)[:, None] & (columns < column_count - tile * width)[None, :]
        values = tl.load(matrices + (batch * batch_stride + tl.cast(tile, tl.int64) * increment) + offsets, mask, 0.0)
        largest = tl.maximum(largest, compute_magnitudes(values))
    steps, padded_row_count = compute_step(tl.max(largest, 1), bits), tl.num_programs(0).to(tl.int64) * height
    tl.store(all_steps + batch * padded_row_count + rows, steps)
    limb_stride = padded_row_count * padded_column_count
    pointers = all_codes + batch * limb_count * limb_stride + compute_offsets(rows, columns, padded_column_count)
    for tile in range(tile_count):
        mask = (rows < row_count)[:, None] & (columns < column_count - tile * width)[None, :]
        values = tl.load(matrices + (batch * batch_stride + tl.cast(tile, tl.int64) * increment) + offsets, mask, 0.0)
        store_limbs(pointers + tile * width, round_to_codes(values, steps[:, None]), limb_stride, limb_count)


def quantize_rows(matrices: torch.Tensor, bits: int) -> Operand:
    """Quantize each row of a view [row, column] or [batch, row, column], in one launch."""
    if 1 not in matrices.stride()[-2:]:
        matrices = matrices.contiguous()
    *batch, row_count, column_count = matrices.shape
    padded_rows, padded_columns, limb_count = pad_length(row_count), pad_length(column_count), count_limbs(bits)
    codes = matrices.new_empty((*batch, limb_count, padded_rows, padded_columns), dtype=torch.int8)
    steps, is_transposed = matrices.new_empty((*batch, padded_rows)), matrices.stride(-1) != 1
    height, width, warp_count, _ = STRIDED_TILING
    launch_kernel(
        quantize_strided_rows, (padded_rows // height, *batch), matrices, matrices.stride(0),
        matrices.stride(-1 if is_transposed else -2), row_count, column_count, codes, steps, padded_columns,
        is_transposed, bits, limb_count, height, width, num_warps=warp_count,
    )  # fmt: skip
    return Operand(codes, steps, row_count)


@triton.jit
def load_codes(codes, row_start, start, length, row_count: tl.constexpr):
    offsets = tl.arange(0, row_count)[:, None] * length + tl.arange(0, TILE_DEPTH)[None, :]
    return tl.load(codes + (row_start.to(tl.int64) * length + start) + offsets)


@triton.jit
def accumulate_products(left, right, left_start, right_start, length, height: tl.constexpr, width: tl.constexpr):
    total = tl.zeros((height, width), tl.int32)
    for start in range(0, length, TILE_DEPTH):
        left_codes = load_codes(left, left_start, start, length, height)
        right_codes = load_codes(right, right_start, start, length, width)
        total = tl.dot(left_codes, right_codes.T, total, out_dtype=tl.int32)
    return total


@triton.jit(do_not_specialize=["row_count", "left_limbs", "right_limbs"])
def multiply_tile(
    left, left_steps, right, right_steps, addend, product, row_count, column_count, length, left_rows, right_rows,
    left_limbs, right_limbs, is_wide: tl.constexpr, height: tl.constexpr, width: tl.constexpr,
):  # fmt: skip
    row_tiles, column_tiles = tl.cdiv(row_count, height), tl.cdiv(column_count, width)
    row_tile, column_tile = tl.program_id(0) // column_tiles, tl.program_id(0) % column_tiles
    row_tile, column_tile = tl.swizzle2d(row_tile, column_tile, row_tiles, column_tiles, GROUP_ROW_TILES)
    row_start, column_start = row_tile * height, column_tile * width
    batch = tl.program_id(1)
    left_start, right_start = (
        batch * left_limbs * left_rows + row_start,
        batch * right_limbs * right_rows + column_start,
    )
    if is_wide:
        total = tl.zeros((height, width), tl.int64)
        for pair in range(left_limbs * right_limbs):
            left_limb, right_limb = pair // right_limbs, pair % right_limbs
            left_row, right_row = left_limb * left_rows + left_start, right_limb * right_rows + right_start
            term = accumulate_products(left, right, left_row, right_row, length, height, width)
            total += term.to(tl.int64) << 8 * (left_limb + right_limb)
    else:
        total = accumulate_products(left, right, left_start, right_start, length, height, width)
    rows = row_start + tl.arange(0, height)
    scaled = total.to(tl.float32) * tl.load(left_steps + batch * left_rows + rows, rows < row_count, 0.0)[:, None]
    right_steps += batch * right_rows
    product += batch.to(tl.int64) * row_count * column_count
    # Storing the tile in halves avoids register spills.
    halves = tl.split(tl.permute(tl.reshape(scaled, (height, 2, width // 2)), (0, 2, 1)))
    for half in tl.static_range(2):
        columns = column_start + half * (width // 2) + tl.arange(0, width // 2)
        values = halves[half] * tl.load(right_steps + columns, columns < column_count, 0.0)[None, :]
        if addend is not None:
            values += load_tile(addend, rows, columns, row_count, column_count)
        store_tile(product, rows, columns, row_count, column_count, values)


def multiply_operands(left: Operand, right: Operand, addend: torch.Tensor | None = None) -> torch.Tensor:
    """Return `left @ right.T`, rounded once to float32, plus `addend`."""
    (left_limbs, left_rows, length), (right_limbs, right_rows, _) = left.codes.shape[-3:], right.codes.shape[-3:]
    # If both operands have low digits, a product can reach (-128)**2.
    max_length = MAX_REDUCTION_LENGTH - (PADDING if min(left_limbs, right_limbs) > 1 else 0)
    if length > max_length:
        raise ValueError(f"a reduction of {length=} can overflow int32; {max_length=}")
    batch, is_wide = left.codes.shape[:-3], left_limbs * right_limbs > 1
    height, width, warp_count, stage_count = WIDE_PRODUCT_TILING if is_wide else PRODUCT_TILING
    product = left.steps.new_empty((*batch, left.slice_count, right.slice_count))
    tile_count = -(-left.slice_count // height) * -(-right.slice_count // width)
    launch_kernel(
        multiply_tile, (tile_count, *batch), left.codes, left.steps, right.codes,
        right.steps, addend, product, *product.shape[-2:], length, left_rows, right_rows, left_limbs, right_limbs,
        is_wide, height, width, num_warps=warp_count, num_stages=stage_count,
    )  # fmt: skip
    return product
