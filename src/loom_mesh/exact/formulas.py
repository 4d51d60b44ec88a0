"""The elementwise formulas of the arithmetic specification in `exact.interface`.

They use only correctly rounded float32 operations, in a fixed order. The NumPy backend calls them on arrays, and the
CPU backend compiles the same source for SIMD vectors. In both, a Python float is rounded to float32 before use.
"""

from typing import Any, TypeAlias

import numpy as np

Values: TypeAlias = Any  # A float32 array or SIMD vector.

OPERAND_BITS = 8
SUM_BITS = 22
ATTENTION_BLOCK_LENGTH = 128
MAX_REDUCTION_LENGTH = 2**17  # Longer reductions of 8-bit products can overflow int32.
MIN_MAGNITUDE = 2.0**-40  # Keeps the product of two quantization steps above the subnormal range.
SOFTMAX_LIMIT = 2.0**32  # Attention and the cross entropy clip their inputs to this, so no step in them is NaN.
EXPONENT_MASK = 0x7F800000
ROUNDING_OFFSET = 1.5 * 2.0**23  # Adding it rounds to an integer, ties to even.
EXP_LIMIT = 30.0
LOG2_E = 1.4426950408889634
EXP2_COEFFICIENTS = (0.00957010, 0.05591786, 0.24024745, 0.69312181, 0.99999926)
NORM_EPSILON = 1e-5


# Primitives: the CPU backend replaces these five with SIMD instructions.


def select_maximum(left: Values, right: Values) -> Values:
    """Return `right` if either is NaN."""
    return np.where(left > right, left, right)


def select_minimum(left: Values, right: Values) -> Values:
    """Return `right` if either is NaN."""
    return np.where(left < right, left, right)


def compute_sqrt(values: Values) -> Values:
    return np.sqrt(values)


def clear_mantissa(values: Values) -> Values:
    return (values.view(np.int32) & EXPONENT_MASK).view(np.float32)


def shift_into_exponent(values: Values) -> Values:
    """Return the power of two whose biased exponent is the low bits of the mantissa of `values`."""
    return (values.view(np.int32) << 23).view(np.float32)


# Formulas built from the primitives.


def clip_values(values: Values, limit: float) -> Values:
    """Return `values` clipped to +-`limit`. NaN becomes -`limit`."""
    return select_minimum(select_maximum(values, -limit), limit)


def compute_step(magnitude: Values, bits: int) -> Values:
    """Return a power of two for which `abs(rint(magnitude / step)) < 2**(bits - 1)`.

    From 2**(101 + bits) on, where `step * ROUNDING_OFFSET` could overflow, and for NaN, the result is NaN.
    """
    unit = 1.0 / (1 << (bits - 1))
    zero_or_nan = magnitude * (2.0**26 * unit) * 0.0
    return clear_mantissa(select_maximum(magnitude * (1.0 + unit), MIN_MAGNITUDE)) * (2.0 * unit) + zero_or_nan


def compute_exp(values: Values) -> Values:
    """Return exp of `values` clipped to +-EXP_LIMIT, with a relative error below 6e-6."""
    exponent = clip_values(values, EXP_LIMIT) * LOG2_E
    shifted = exponent + (ROUNDING_OFFSET + 127)
    fraction = exponent - (shifted - (ROUNDING_OFFSET + 127))
    quartic, cubic, quadratic, linear, constant = EXP2_COEFFICIENTS
    power = (((fraction * quartic + cubic) * fraction + quadratic) * fraction + linear) * fraction + constant
    return power * shift_into_exponent(shifted)


def compute_inverse_rms(square_sum: Values, width: int, epsilon: float) -> Values:
    return 1.0 / compute_sqrt(square_sum * (1.0 / width) + epsilon)


def compute_sigmoid(values: Values) -> Values:
    return 1.0 / (compute_exp(-values) + 1.0)


def compute_swiglu(gate: Values, up: Values) -> Values:
    return gate * compute_sigmoid(gate) * up


def compute_swiglu_gradients(gradient: Values, gate: Values, up: Values) -> tuple[Values, Values]:
    sigmoid = compute_sigmoid(gate)
    return gradient * up * (sigmoid * (gate * (1.0 - sigmoid) + 1.0)), gradient * (gate * sigmoid)


def rotate_pair(first: Values, second: Values, cosine: Values, sine: Values) -> tuple[Values, Values]:
    return first * cosine - second * sine, second * cosine + first * sine
