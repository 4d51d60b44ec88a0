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
OPERAND_BITS = tl.constexpr(formulas.OPERAND_BITS)
SUM_BITS = tl.constexpr(formulas.SUM_BITS)
EXP_LIMIT = tl.constexpr(formulas.EXP_LIMIT)
LOG2_E = tl.constexpr(formulas.LOG2_E)
EXP2_4, EXP2_3, EXP2_2, EXP2_1, EXP2_0 = map(tl.constexpr, formulas.EXP2_COEFFICIENTS)


def launch_kernel(kernel: Any, grid: tuple[int, ...], *arguments: Any, **options: Any) -> None:
    """Launch with IEEE semantics: no implicit FMA and no flushing of subnormal numbers."""
    kernel[grid](*arguments, enable_fp_fusion=False, enable_reflect_ftz=False, **options)


@triton.jit
def compute_step(magnitude, bits: tl.constexpr):
    """Return the power of two for which `abs(rint(magnitude / step)) < 2**(bits - 1)`."""
    bound = tl.maximum(magnitude * (1.0 + 2.0 ** (1 - bits)), MIN_MAGNITUDE)
    return (bound.to(tl.int32, bitcast=True) & EXPONENT_MASK).to(tl.float32, bitcast=True) * 2.0 ** (2 - bits)


@triton.jit
def round_to_codes(values, step):
    """Return `rint(values / step)` as int32. `step` is a power of two and the result is at most 2**22 in magnitude."""
    inverse_step = (0x7F000000 - step.to(tl.int32, bitcast=True)).to(tl.float32, bitcast=True)
    return tl.fma(values, inverse_step, ROUNDING_OFFSET).to(tl.int32, bitcast=True) - ROUNDING_OFFSET_BITS


@triton.jit
def quantize_tile(values, axis: tl.constexpr, bits: tl.constexpr):
    """Return int32 codes and one step per slice along `axis`."""
    steps = compute_step(tl.max(tl.abs(values), axis), bits)
    return round_to_codes(values, tl.expand_dims(steps, axis)), steps


@triton.jit
def sum_rows(values):
    """Return the order-independent sum of each row of a tile."""
    codes, steps = quantize_tile(values, 1, SUM_BITS)
    if values.shape[1] > 2 ** (32 - SUM_BITS):
        codes = codes.to(tl.int64)
    return tl.sum(codes, 1).to(tl.float32) * steps


@triton.jit
def compute_exp(values):
    fraction = tl.minimum(tl.maximum(values, -EXP_LIMIT), EXP_LIMIT) * LOG2_E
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
    tl.atomic_max(magnitudes, tl.max(tl.abs(values), axis).to(tl.int32, bitcast=True), sem="relaxed")


@triton.jit
def load_steps(magnitudes, bits: tl.constexpr):
    return compute_step(tl.load(magnitudes).to(tl.float32, bitcast=True), bits)
