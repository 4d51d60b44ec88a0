"""A NumPy model of the CPU kernels of release 0.1.0, for runs whose training overflowed.

It equals the current backends until then. Those kernels took their integer codes from the bits of a float, also of one
that is not finite, and could lose a NaN in a maximum. See journal/bugs/diverged-released-run.md.
"""

import numpy as np

from loom_mesh.exact import formulas
from loom_mesh.exact.formulas import MIN_MAGNITUDE, OPERAND_BITS, ROUNDING_OFFSET, SUM_BITS, select_maximum
from loom_mesh.exact.interface import Backward, FloatArray, Tensor
from loom_mesh.exact.numpy_attention import AttentionOperations, apply_attention
from loom_mesh.exact.numpy_backend import NumpyBackend

_AXIS_MULTIPLE = 32  # Operations on other shapes, except products, ran on the NumPy backend.
_LANE_COUNT = 16
_QUAD_SIZE = 4
_LIMB_BITS = OPERAND_BITS - 1


def compute_step(magnitude: Tensor, bits: int) -> Tensor:
    unit = 1.0 / (1 << (bits - 1))
    return formulas.clear_mantissa(np.maximum(magnitude * (1.0 + unit), MIN_MAGNITUDE)) * (2.0 * unit)


def quantize_axis(values: FloatArray, axis: int, bits: int) -> FloatArray:
    offset = compute_step(np.abs(values).max(axis, keepdims=True, initial=0), bits) * ROUNDING_OFFSET
    return np.asarray(values + offset - offset)


def sum_axis(values: FloatArray, axis: int) -> FloatArray:
    return np.asarray(quantize_axis(values, axis, SUM_BITS).sum(axis, np.float64, keepdims=True), np.float32)


def _multiply_quantized(left: FloatArray, right: FloatArray) -> FloatArray:
    return np.asarray(quantize_axis(left, -1, OPERAND_BITS) @ quantize_axis(right, -2, OPERAND_BITS) + np.float32(0))


def _compute_kernel_steps(values: FloatArray, axis: int, bits: int) -> Tensor:
    """Along the contiguous axis, the kernels compared the lanes of a vector as floats, in a fixed order."""
    slices = np.moveaxis(np.abs(values), axis, -1)
    magnitudes = slices.max(-1)
    if values.strides[axis] == values.itemsize and np.isnan(magnitudes).any():
        padded = np.pad(slices, [(0, 0)] * magnitudes.ndim + [(0, -slices.shape[-1] % _LANE_COUNT)])
        lanes, rows = padded.reshape(*magnitudes.shape, -1, _LANE_COUNT).max(-2), np.arange(magnitudes.shape[-1])
        for bit in (1, 2, 4, 8):
            lanes = select_maximum(lanes, lanes[..., np.arange(_LANE_COUNT) ^ bit])
        magnitudes = lanes[..., rows, rows % _QUAD_SIZE]
    return np.expand_dims(compute_step(select_maximum(magnitudes, 0), bits), axis)


def _split_limbs(values: FloatArray, axis: int, bits: int) -> list[tuple[Tensor, Tensor]]:
    """Return the codes and steps of each limb."""
    steps = _compute_kernel_steps(values, axis, bits)
    patterns = (values + steps * ROUNDING_OFFSET).view(np.int32)
    if bits <= OPERAND_BITS:
        return [(patterns.astype(np.int8).astype(np.float64), steps)]
    codes = patterns << 32 - SUM_BITS >> 32 - SUM_BITS
    return [
        ((np.sign(codes) * (np.abs(codes) >> shift & 0x7F)).astype(np.float64), steps * float(1 << shift))
        for shift in range(0, bits - 1, _LIMB_BITS)
    ]


class OverflowBackend(NumpyBackend):
    def multiply_matrices(
        self, left: FloatArray, right: FloatArray, left_bits: int = OPERAND_BITS, right_bits: int = OPERAND_BITS
    ) -> FloatArray:
        dtype = np.float64 if max(left_bits, right_bits) > OPERAND_BITS else np.float32
        left_limbs, right_limbs = _split_limbs(left, -1, left_bits), _split_limbs(right, -2, right_bits)
        terms = (
            (left_codes @ right_codes + 0.0).astype(dtype) * (right_steps * left_steps)
            for left_codes, left_steps in left_limbs
            for right_codes, right_steps in right_limbs
        )
        return np.ascontiguousarray(sum(terms), np.float32)

    def sum_axis(self, values: FloatArray, axis: int) -> FloatArray:
        if any(length % _AXIS_MULTIPLE for length in values.shape[-2:]):
            return sum_axis(values, axis)
        steps = _compute_kernel_steps(values, axis, SUM_BITS)
        offsets = steps * ROUNDING_OFFSET
        codes = (values + offsets).view(np.int32) - offsets.view(np.int32)
        block_length = 2 ** (32 - SUM_BITS) if axis else _LANE_COUNT  # The sum of a block wraps around.
        totals = np.add.reduceat(codes, range(0, codes.shape[axis], block_length), axis, np.int32)
        return np.asarray(totals.sum(axis, np.float64, keepdims=True).astype(np.float32) * steps)

    def quantize_axis(self, values: FloatArray, axis: int, bits: int) -> FloatArray:
        if any(length % _AXIS_MULTIPLE for length in values.shape):
            return quantize_axis(values, axis, bits)
        offsets = _compute_kernel_steps(values, axis, bits) * ROUNDING_OFFSET
        return np.asarray(values + offsets - offsets)

    def clip_softmax_inputs(self, values: FloatArray) -> FloatArray:
        return values

    def apply_attention(
        self, projections: FloatArray, tables: FloatArray, head_count: int
    ) -> tuple[FloatArray, Backward]:
        operations = AttentionOperations(self.multiply_matrices, self.sum_axis, self.clip_softmax_inputs)
        if tables.shape[1] % _AXIS_MULTIPLE or 2 * tables.shape[2] % _AXIS_MULTIPLE:
            operations = AttentionOperations(_multiply_quantized, sum_axis, self.clip_softmax_inputs, _compute_exp)
        return apply_attention(projections, tables, head_count, operations)


def _compute_exp(values: FloatArray) -> FloatArray:
    """Unlike the current formula, this one keeps a NaN."""
    return np.where(np.isnan(values), values, formulas.compute_exp(values))
