"""Sums and matrix products of NumPy arrays whose results do not depend on the order of the additions.

Each slice along the reduction axis is rounded to integer multiples of one power of two. The accumulator is wide
enough to hold every partial sum of such values, so only the final result is rounded.
"""

import numpy as np

from loom_mesh.exact.formulas import OPERAND_BITS, ROUNDING_OFFSET, SUM_BITS, compute_step
from loom_mesh.exact.interface import FloatArray


def quantize_axis(values: FloatArray, axis: int, bits: int) -> FloatArray:
    """Round each slice along `axis` to signed `bits`-bit multiples of its step. The result keeps its scale."""
    if values.dtype != np.float32:
        raise ValueError(f"dtype={values.dtype} must be float32")
    if not 2 <= bits <= SUM_BITS:
        raise ValueError(f"{bits=} must be between 2 and {SUM_BITS}")
    offset = compute_step(np.abs(values).max(axis, keepdims=True, initial=0), bits) * ROUNDING_OFFSET
    result: FloatArray = values + offset
    result -= offset
    return result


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
    left_operand = quantize_axis(left, -1, left_bits).astype(accumulator, copy=False)
    right_operand = quantize_axis(right, -2, right_bits).astype(accumulator, copy=False)
    product: FloatArray = (left_operand @ right_operand).astype(np.float32, copy=False)
    product += 0.0  # BLAS libraries disagree on the sign of a zero sum.
    return product
