"""Device functions shared by the Triton kernels, and the launcher that disables FMA contraction.

The kernels call `tl.fma` only where one factor is a power of two, so that it rounds like a separate multiplication
and addition.
"""

from typing import Any

import triton
import triton.language as tl

from loom_mesh.exact import formulas

ROUNDING_OFFSET = tl.constexpr(formulas.ROUNDING_OFFSET)
ROUNDING_OFFSET_BITS = tl.constexpr(0x4B400000)
EXPONENT_MASK = tl.constexpr(formulas.EXPONENT_MASK)
MIN_MAGNITUDE = tl.constexpr(formulas.MIN_MAGNITUDE)
SOFTMAX_LIMIT = tl.constexpr(formulas.SOFTMAX_LIMIT)
OPERAND_BITS = tl.constexpr(formulas.OPERAND_BITS)
SUM_BITS = tl.constexpr(formulas.SUM_BITS)
EXP_LIMIT = tl.constexpr(formulas.EXP_LIMIT)
LOG2_E = tl.constexpr(formulas.LOG2_E)
EXP2_4, EXP2_3, EXP2_2, EXP2_1, EXP2_0 = map(tl.constexpr, formulas.EXP2_COEFFICIENTS)


def launch_kernel(kernel: Any, grid: tuple[int, ...], *arguments: Any, **options: Any) -> None:
    """Launch with IEEE semantics: no implicit FMA and no flushing of subnormal numbers."""
    kernel[grid](*arguments, enable_fp_fusion=False, enable_reflect_ftz=False, **options)


@triton.jit
def clip_values(values, limit: tl.constexpr):
    return tl.minimum(tl.maximum(values, -limit), limit)  # tl.maximum ignores a NaN operand.


@triton.jit
def compute_magnitudes(values):
    """Return the bit patterns of `abs(values)`, whose integer maximum is NaN if any value is."""
    return values.to(tl.int32, bitcast=True) & 0x7FFFFFFF


@triton.jit
def compute_finite_step(magnitude, bits: tl.constexpr):
    """Return `formulas.compute_step` of a float32 `magnitude` below 2**100."""
    bound = tl.maximum(magnitude * (1.0 + 2.0 ** (1 - bits)), MIN_MAGNITUDE)
    return (bound.to(tl.int32, bitcast=True) & EXPONENT_MASK).to(tl.float32, bitcast=True) * 2.0 ** (2 - bits)


@triton.jit
def compute_step(magnitude_bits, bits: tl.constexpr):
    magnitude = magnitude_bits.to(tl.float32, bitcast=True)
    return compute_finite_step(magnitude, bits) + magnitude * 2.0 ** (27 - bits) * 0.0


@triton.jit
def round_to_codes(values, step):
    """Return `rint(values / step)` as int32. `step` is a power of two and the result is at most 2**22 in magnitude."""
    inverse_step = (0x7F000000 - step.to(tl.int32, bitcast=True)).to(tl.float32, bitcast=True)
    return tl.fma(values, inverse_step, ROUNDING_OFFSET).to(tl.int32, bitcast=True) - ROUNDING_OFFSET_BITS


@triton.jit
def quantize_tile(values, bits: tl.constexpr, is_bounded: tl.constexpr):
    """Return int32 codes and one step per row. `is_bounded` promises magnitudes below 2**100."""
    if is_bounded:
        steps = compute_finite_step(tl.max(tl.abs(values), 1), bits)
    else:
        steps = compute_step(tl.max(compute_magnitudes(values), 1), bits)
    return round_to_codes(values, steps[:, None]), steps


@triton.jit
def sum_rows(values, is_bounded: tl.constexpr = False):
    """Return the order-independent sum of each row of a tile."""
    codes, steps = quantize_tile(values, SUM_BITS, is_bounded)
    if values.shape[1] > 2 ** (32 - SUM_BITS):
        codes = codes.to(tl.int64)
    return tl.sum(codes, 1).to(tl.float32) * steps


@triton.jit
def compute_exp(values):
    fraction = clip_values(values, EXP_LIMIT) * LOG2_E
    shifted = fraction + (ROUNDING_OFFSET + 127)  # The low 8 bits are the biased exponent.
    fraction -= shifted - (ROUNDING_OFFSET + 127)
    result = (((fraction * EXP2_4 + EXP2_3) * fraction + EXP2_2) * fraction + EXP2_1) * fraction + EXP2_0
    return result * (shifted.to(tl.int32, bitcast=True) << 23).to(tl.float32, bitcast=True)


@triton.jit
def compute_indices(axis: tl.constexpr, size: tl.constexpr):
    """Return the `size` consecutive indices that this program covers along grid `axis`."""
    return tl.program_id(axis) * size + tl.arange(0, size)


@triton.jit
def compute_offsets(rows, columns, row_stride):
    return rows.to(tl.int64)[:, None] * row_stride + columns[None, :]


@triton.jit
def load_tile(matrix, rows, columns, row_count, column_count):
    """Load from a contiguous matrix; elements outside it are zero."""
    mask = (rows < row_count)[:, None] & (columns < column_count)[None, :]
    return tl.load(matrix + compute_offsets(rows, columns, column_count), mask, 0.0)


@triton.jit
def store_tile(matrix, rows, columns, row_count, column_count, values):
    mask = (rows < row_count)[:, None] & (columns < column_count)[None, :]
    tl.store(matrix + compute_offsets(rows, columns, column_count), values, mask)


@triton.jit
def record_magnitudes(magnitudes, values, axis: tl.constexpr):
    """Raise `magnitudes`, the int32 bit patterns of non-negative floats, to the maxima of `abs(values)`."""
    tl.atomic_max(magnitudes, tl.max(compute_magnitudes(values), axis), sem="relaxed")


@triton.jit
def load_steps(magnitudes, bits: tl.constexpr):
    return compute_step(tl.load(magnitudes), bits)
