"""The fast CPU backend.

The kernels have no remainder loops. Matrix products are padded with zeros to multiples of 32; the other operations
run on the reference backend when an axis is not such a multiple.
"""

import math
from collections.abc import Sequence
from functools import partial

import numpy as np

from loom_mesh.exact.cpu import attention, feed_forward, linear, newton_schulz, row_kernels
from loom_mesh.exact.cpu.matrix import AXIS_MULTIPLE
from loom_mesh.exact.cpu.memory import EMPTY_MATRIX, allocate_row, configure_allocator
from loom_mesh.exact.cpu.products import (
    create_operand,
    multiply_chain,
    multiply_stacks,
    pad_length,
)
from loom_mesh.exact.cpu.quantize import LEFT, RIGHT
from loom_mesh.exact.cpu.words import INSTRUCTION_SET
from loom_mesh.exact.formulas import MAX_REDUCTION_LENGTH, OPERAND_BITS, SUM_BITS, AdamWCoefficients
from loom_mesh.exact.interface import (
    Backward,
    ChainProduct,
    FeedForwardBackward,
    FloatArray,
    FusedOperations,
    IntegerArray,
    LinearBackward,
    NormBackward,
    Tensor,
)
from loom_mesh.exact.numpy_backend import NumpyBackend

_FLOAT32 = np.dtype(np.float32)


def _has_remainder(*lengths: int) -> bool:
    return math.gcd(AXIS_MULTIPLE, *lengths) != AXIS_MULTIPLE


def _ensure_unit_stride(values: FloatArray) -> FloatArray:
    return values if values.itemsize in values.strides[-2:] and values.flags.aligned else values.copy()


class CpuBackend(NumpyBackend, FusedOperations):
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
            left.ndim == right.ndim in (2, 3)
            and left.shape[:-2] == right.shape[:-2]
            and left.dtype == right.dtype == _FLOAT32
            and 0 < left.shape[-1] == right.shape[-2] <= MAX_REDUCTION_LENGTH
            and 2 <= left_bits <= SUM_BITS
            and 2 <= right_bits <= SUM_BITS
            and left.shape[-1] << (left_bits + right_bits - 2) <= 2**53
        )
        if not is_supported:
            return super().multiply_matrices(left, right, left_bits, right_bits)
        shape = (*left.shape[:-1], right.shape[-1])
        if left.ndim == 2:
            left, right = left[None], right[None]
        return multiply_stacks(_ensure_unit_stride(left), _ensure_unit_stride(right), left_bits, right_bits).reshape(
            shape
        )

    def bind_factors(self, left: FloatArray, right: FloatArray, right_first: bool) -> ChainProduct | None:
        shape, middle_shape = (len(left), right.shape[1]), (left.shape[1], len(right))
        if not all(0 < length <= MAX_REDUCTION_LENGTH for length in shape + middle_shape):
            return None
        left_operand = create_operand(_ensure_unit_stride(left), LEFT, OPERAND_BITS)
        right_operand = create_operand(_ensure_unit_stride(right), RIGHT, OPERAND_BITS)
        padded_shape = pad_length(shape[0]), pad_length(shape[1])

        def multiply_factors(middle: FloatArray, target: FloatArray | None) -> Tensor:
            if middle.shape != middle_shape:
                raise ValueError(f"the middle factor has shape={middle.shape}; expected {middle_shape}")
            factors = left_operand, _ensure_unit_stride(middle), right_operand
            if target is not None and target.shape == shape == padded_shape and target.flags.c_contiguous:
                multiply_chain(*factors, right_first, target, target)
                return target
            padded = allocate_row(math.prod(padded_shape)).reshape(padded_shape)
            multiply_chain(*factors, right_first, padded, EMPTY_MATRIX)
            product = padded[: shape[0], : shape[1]]
            return product if target is None else np.add(target, product, out=target)

        return multiply_factors

    def iterate_newton_schulz(
        self, values: FloatArray, schedule: Sequence[tuple[float, float, float]]
    ) -> Tensor | None:
        if not values.size or not values.shape[-1] <= values.shape[-2] <= MAX_REDUCTION_LENGTH:
            return None
        is_transposed = values.strides[-2] < values.strides[-1]
        stack = np.ascontiguousarray(values.mT if is_transposed else values)
        coefficients = np.array(schedule, np.float32).reshape(-1, 3)
        rows = stack.reshape(-1, stack.shape[-1])
        result = newton_schulz.iterate_newton_schulz(rows, stack.shape[-2], is_transposed, coefficients).reshape(
            stack.shape
        )
        return result.mT if is_transposed else result

    def apply_linear(
        self,
        inputs: FloatArray,
        weight: FloatArray,
        residual: FloatArray | None = None,
        gradient_bits: int = OPERAND_BITS,
    ) -> tuple[FloatArray, LinearBackward]:
        if _has_remainder(len(inputs), *weight.shape):
            return super().apply_linear(inputs, weight, residual, gradient_bits)
        addend = EMPTY_MATRIX if residual is None else residual
        outputs, saved = linear.compute_linear(np.ascontiguousarray(inputs), np.ascontiguousarray(weight), addend)
        return outputs, lambda gradient: linear.backpropagate_linear(
            *saved, gradient_bits, np.ascontiguousarray(gradient)
        )

    def apply_feed_forward(
        self, inputs: FloatArray, gate_up: FloatArray, down: FloatArray, residual: FloatArray, unit_count: int
    ) -> tuple[FloatArray, FeedForwardBackward] | None:
        if _has_remainder(len(inputs), *down.shape):
            return None
        outputs, saved = feed_forward.compute_feed_forward(
            *map(np.ascontiguousarray, (inputs, gate_up, down, residual))
        )
        return outputs, partial(feed_forward.backpropagate_feed_forward, *saved, pad_length(unit_count))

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
        outputs, saved = attention.compute_attention(projections, table_rows)
        return outputs, partial(attention.backpropagate_attention, *saved, table_rows)

    def apply_swiglu(self, projections: FloatArray) -> tuple[FloatArray, Backward]:
        if _has_remainder(projections.shape[1]):
            return super().apply_swiglu(projections)
        outputs = feed_forward.compute_hidden(projections)
        return outputs, lambda gradient: feed_forward.backpropagate_hidden(projections.copy(), gradient.copy())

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
