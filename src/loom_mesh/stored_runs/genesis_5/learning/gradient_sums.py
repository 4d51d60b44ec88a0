"""Sums of the gradients of micro-batches in 16 bits, with one scale per row.

The rotation that follows keeps only 8 bits, so the rounding does not affect the loss. See journal/gpu-memory.md.
"""

from typing import NamedTuple

from loom_mesh.exact.elementwise import map_elements, measure_row_maxima, round_to_codes
from loom_mesh.exact.formulas import MIN_MAGNITUDE, Values, clip_values, select_maximum
from loom_mesh.exact.interface import Backend, Tensor

_MAX_CODE = 32767.0
_MAX_MAGNITUDE = 2.0**40


class GradientSum(NamedTuple):
    codes: Tensor = 0.0
    magnitudes: Tensor = 0.0  # The largest of each row.


def _add_codes(gradient: Values, codes: Values, magnitude: Values) -> tuple[Values]:
    unit = select_maximum(magnitude, MIN_MAGNITUDE) * (1.0 / _MAX_CODE)
    return (clip_values(gradient + codes * unit, _MAX_MAGNITUDE),)


def _compute_sum_magnitude(*operands: Values) -> tuple[Values]:
    return (abs(_add_codes(*operands)[0]),)


def _encode_sum(gradient: Values, codes: Values, magnitude: Values, new_magnitude: Values) -> tuple[Values]:
    scale = _MAX_CODE / select_maximum(new_magnitude, MIN_MAGNITUDE)
    return (round_to_codes(_add_codes(gradient, codes, magnitude)[0] * scale, _MAX_CODE),)


def add_to_sum(backend: Backend, total: GradientSum | None, gradient: Tensor) -> GradientSum:
    """The result overwrites the codes of `total`."""
    operands = gradient, *(total or GradientSum())
    magnitudes = measure_row_maxima(backend, _compute_sum_magnitude, operands)
    (codes,) = map_elements(backend, _encode_sum, (*operands, magnitudes), total.codes if total else "int16")
    return GradientSum(codes, magnitudes)


def complete_sum(backend: Backend, total: GradientSum, gradient: Tensor) -> Tensor:
    """Return `total` plus `gradient` in float32. The result overwrites `gradient`."""
    return map_elements(backend, _add_codes, (gradient, *total), gradient)[0]
