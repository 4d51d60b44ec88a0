"""Sums and matrix products of NumPy arrays whose results do not depend on the order of the additions.

Each slice along the reduction axis is rounded to integer multiples of one power of two. The accumulator is wide
enough to hold every partial sum of such values, so only the final result is rounded.
"""

import numpy as np

from loom_mesh.exact.formulas import OPERAND_BITS, SUM_BITS, compute_step
from loom_mesh.exact.interface import FloatArray


def _compute_codes(values: FloatArray, axis: int, bits: int) -> tuple[FloatArray, FloatArray]:
    """Return signed `bits`-bit integers and the step of each slice along `axis`."""
    if values.dtype != np.float32:
        raise ValueError(f"dtype={values.dtype} must be float32")
    if not 2 <= bits <= SUM_BITS:
        raise ValueError(f"{bits=} must be between 2 and {SUM_BITS}")
    steps = compute_step(np.abs(values).max(axis, keepdims=True, initial=0), bits)
    codes = values / steps
    return np.rint(codes, out=codes), steps


def quantize_axis(values: FloatArray, axis: int, bits: int) -> FloatArray:
    """Round each slice along `axis` to signed `bits`-bit multiples of its step. The result keeps its scale."""
    codes, steps = _compute_codes(values, axis, bits)
    codes *= steps
    codes += 0.0
    return codes


def sum_axis(values: FloatArray, axis: int) -> FloatArray:
    """Return the sum along `axis` of `values` quantized to SUM_BITS. The result keeps `axis`, with length 1."""
    return np.asarray(quantize_axis(values, axis, SUM_BITS).sum(axis, np.float64, keepdims=True), np.float32)


def multiply_matrices(
    left: FloatArray, right: FloatArray, left_bits: int = OPERAND_BITS, right_bits: int = OPERAND_BITS
) -> FloatArray:
    """Return `left @ right` with `left` quantized per row and `right` per column. Leading axes are batch axes."""
    length = left.shape[-1]
    sum_bound = length << (left_bits + right_bits - 2)
    if sum_bound > 2**53:
        raise ValueError(f"a reduction of {length=} with {left_bits=} and {right_bits=} is not exact in float64")
    accumulator: type[np.floating] = np.float32 if sum_bound <= 2**24 else np.float64
    (left_codes, left_steps), (right_codes, right_steps) = (
        _compute_codes(left, -1, left_bits),
        _compute_codes(right, -2, right_bits),
    )
    totals = left_codes.astype(accumulator, copy=False) @ right_codes.astype(accumulator, copy=False)
    product: FloatArray = totals.astype(np.float32, copy=False)
    product += 0.0  # BLAS libraries disagree on the sign of a zero sum.
    product *= left_steps
    product *= right_steps
    return product
