"""The fast CPU backend.

The kernels have no remainder loops. Matrix products are padded with zeros to multiples of 32; the other operations
run on the reference backend when an axis is not such a multiple.
"""

import math
from functools import partial

import numpy as np

from loom_mesh.exact.cpu import attention, row_kernels
from loom_mesh.exact.cpu.matrix import AXIS_MULTIPLE
from loom_mesh.exact.cpu.memory import EMPTY_MATRIX, allocate_row, configure_allocator
from loom_mesh.exact.cpu.products import compute_product
from loom_mesh.exact.cpu.words import INSTRUCTION_SET
from loom_mesh.exact.formulas import MAX_REDUCTION_LENGTH, OPERAND_BITS, SUM_BITS, AdamWCoefficients
from loom_mesh.exact.interface import Backward, FloatArray, IntegerArray, NormBackward, Tensor
from loom_mesh.exact.numpy_backend import NumpyBackend

_FLOAT32 = np.dtype(np.float32)


def _has_remainder(*lengths: int) -> bool:
    return any(length % AXIS_MULTIPLE for length in lengths)


class CpuBackend(NumpyBackend):
    name = "cpu"
    instruction_set = INSTRUCTION_SET.name

    def __init__(self) -> None:
        configure_allocator()

    def upload_array(self, values: FloatArray) -> Tensor:
        result = allocate_row(values.size).reshape(values.shape)
        result[...] = values
        return result

    def create_zeros(self, shape: tuple[int, ...]) -> Tensor:
        result = allocate_row(math.prod(shape)).reshape(shape)
        result.fill(0)
        return result

    def multiply_matrices(
        self, left: FloatArray, right: FloatArray, left_bits: int = OPERAND_BITS, right_bits: int = OPERAND_BITS
    ) -> FloatArray:
        is_supported = (
            left.ndim == right.ndim == 2
            and left.dtype == right.dtype == _FLOAT32
            and 0 < left.shape[1] == len(right) <= MAX_REDUCTION_LENGTH
            and 2 <= left_bits <= SUM_BITS
            and 2 <= right_bits <= SUM_BITS
            and len(right) << (left_bits + right_bits - 2) <= 2**53
        )
        if not is_supported:
            return super().multiply_matrices(left, right, left_bits, right_bits)
        if left.itemsize not in left.strides or right.itemsize not in right.strides:
            left, right = left.copy(), right.copy()
        return compute_product(left, right, left_bits, right_bits, EMPTY_MATRIX)

    def _add_product(self, addend: FloatArray, left: FloatArray, right: FloatArray) -> FloatArray:
        if _has_remainder(len(left), *right.shape):
            return super()._add_product(addend, left, right)
        return compute_product(left, right, OPERAND_BITS, OPERAND_BITS, addend)

    def apply_embedding(self, table: FloatArray, tokens: IntegerArray) -> tuple[FloatArray, Backward]:
        if _has_remainder(len(tokens), table.shape[1]):
            return super().apply_embedding(table, tokens)

        def backpropagate(gradient: FloatArray) -> FloatArray:
            totals = np.zeros(table.shape, np.float64)
            row_kernels.scatter_rows(gradient, tokens, totals)
            return totals.astype(np.float32)

        return table.take(tokens, 0), backpropagate

    def apply_norm(self, inputs: FloatArray, gain: FloatArray) -> tuple[FloatArray, NormBackward]:
        if _has_remainder(*inputs.shape):
            return super().apply_norm(inputs, gain)
        gains = np.ascontiguousarray(gain)[None]
        outputs, inverse_rms = row_kernels.normalize_rows(inputs, gains)

        def backpropagate(gradient: FloatArray, residual_gradient: FloatArray | None) -> tuple[FloatArray, FloatArray]:
            gain_gradient = np.zeros(gains.shape, np.float32)
            addend = EMPTY_MATRIX if residual_gradient is None else residual_gradient
            result = row_kernels.backpropagate_norm(inputs, gains, inverse_rms, gradient, addend, gain_gradient)
            return result, gain_gradient[0]

        return outputs, backpropagate

    def apply_attention(
        self, projections: FloatArray, tables: FloatArray, head_count: int
    ) -> tuple[FloatArray, Backward]:
        _, length, pair_count = tables.shape
        if _has_remainder(length, 2 * pair_count):
            return super().apply_attention(projections, tables, head_count)
        table_rows = tables.reshape(-1, pair_count)
        backpropagate = partial(attention.backpropagate_attention, projections, table_rows)
        return attention.compute_attention(projections, table_rows), backpropagate

    def apply_swiglu(self, projections: FloatArray) -> tuple[FloatArray, Backward]:
        if _has_remainder(projections.shape[1]):
            return super().apply_swiglu(projections)
        return row_kernels.compute_swiglu(projections), partial(row_kernels.backpropagate_swiglu, projections)

    def compute_cross_entropy(
        self, logits: FloatArray, targets: IntegerArray, scale: float
    ) -> tuple[FloatArray, FloatArray]:
        if _has_remainder(*logits.shape):
            return super().compute_cross_entropy(logits, targets, scale)
        probabilities = np.empty(len(targets), np.float32)
        row_kernels.compute_cross_entropy(logits, targets, scale, probabilities[None])
        return probabilities, logits

    def update_adamw(
        self,
        weight: FloatArray,
        gradient: FloatArray,
        mean: FloatArray,
        variance: FloatArray,
        coefficients: AdamWCoefficients,
    ) -> None:
        arrays = (weight, gradient, mean, variance)
        if _has_remainder(weight.size) or not all(
            array.flags.c_contiguous and array.shape == weight.shape for array in arrays
        ):
            super().update_adamw(*arrays, coefficients)
            return
        weight, gradient, mean, variance = (array.reshape(1, -1) for array in arrays)
        row_kernels.update_adamw(weight, gradient, mean, variance, tuple(coefficients))
