"""The fast CPU backend. It pads every axis with zeros to a multiple of 32, and truncates the results."""

import math

import numpy as np

from loom_mesh.exact.cpu import attention, feed_forward, linear, row_kernels
from loom_mesh.exact.cpu.memory import EMPTY_MATRIX, allocate_row, configure_allocator
from loom_mesh.exact.cpu.padding import pad_axes, resize_array, resize_blocks
from loom_mesh.exact.cpu.products import (
    multiply_stacks,
    pad_length,
)
from loom_mesh.exact.cpu.softmax import STATISTIC_COUNT, SUMS
from loom_mesh.exact.cpu.words import INSTRUCTION_SET
from loom_mesh.exact.formulas import MAX_REDUCTION_LENGTH, NORM_EPSILON, OPERAND_BITS, SUM_BITS
from loom_mesh.exact.interface import (
    Backward,
    FeedForwardBackward,
    FloatArray,
    FusedFeedForward,
    IntegerArray,
    LinearBackward,
    NormBackward,
    Tensor,
)
from loom_mesh.exact.numpy_backend import NumpyBackend

_FLOAT32 = np.dtype(np.float32)


def _ensure_unit_stride(values: FloatArray) -> FloatArray:
    return values if values.itemsize in values.strides[-2:] and values.flags.aligned else values.copy()


class UnfusedCpuBackend(NumpyBackend):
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

    def apply_linear(
        self,
        inputs: FloatArray,
        weight: FloatArray,
        residual: FloatArray | None = None,
        gradient_bits: int = OPERAND_BITS,
        input_bits: int = OPERAND_BITS,
    ) -> tuple[FloatArray, LinearBackward]:
        if input_bits != OPERAND_BITS:  # The forward and backward passes then share no operand of the inputs.
            return super().apply_linear(inputs, weight, residual, gradient_bits, input_bits)
        input_shape, addend = inputs.shape, EMPTY_MATRIX if residual is None else pad_axes(residual)
        outputs, saved = linear.compute_linear(pad_axes(inputs), pad_axes(weight), addend)
        weight_shape = weight.shape

        def backpropagate(gradient: FloatArray) -> tuple[FloatArray, FloatArray]:
            input_gradient, weight_gradient = linear.backpropagate_linear(*saved, gradient_bits, pad_axes(gradient))
            return resize_array(input_gradient, input_shape), resize_array(weight_gradient, weight_shape)

        return resize_array(outputs, (len(inputs), len(weight))), backpropagate

    def apply_embedding(self, table: FloatArray, tokens: IntegerArray) -> tuple[FloatArray, Backward]:
        shape = table.shape

        def backpropagate(gradient: FloatArray) -> FloatArray:
            distinct_tokens, indices = np.unique(tokens, return_inverse=True)
            totals, result = np.zeros((len(distinct_tokens), pad_length(shape[1]))), np.zeros(shape, np.float32)
            row_kernels.scatter_rows(pad_axes(gradient), indices, totals)
            result[distinct_tokens] = totals[:, : shape[1]]
            return result

        return table.take(tokens, 0), backpropagate

    def apply_norm(
        self, inputs: FloatArray, gain: FloatArray, epsilon: float = NORM_EPSILON
    ) -> tuple[FloatArray, NormBackward]:
        shape, inputs, gains = inputs.shape, pad_axes(inputs), pad_axes(gain)[None]
        outputs, inverse_rms = row_kernels.normalize_rows(inputs, gains, shape[1], epsilon)

        def backpropagate(gradient: FloatArray, residual_gradient: FloatArray | None) -> tuple[FloatArray, FloatArray]:
            gain_gradient = np.zeros(gains.shape, np.float32)
            addend = EMPTY_MATRIX if residual_gradient is None else pad_axes(residual_gradient)
            result = row_kernels.backpropagate_norm(
                inputs, gains, shape[1], inverse_rms, pad_axes(gradient), addend, gain_gradient
            )
            return resize_array(result, shape), gain_gradient[0, : shape[1]]

        return resize_array(outputs, shape), backpropagate

    def apply_attention(
        self, projections: FloatArray, tables: FloatArray, head_count: int
    ) -> tuple[FloatArray, Backward]:
        _, length, pair_count = tables.shape
        lengths, padded_lengths = (length, pair_count), (pad_length(length), pad_length(2 * pair_count) // 2)

        def resize_heads(matrix: FloatArray, old: tuple[int, int], new: tuple[int, int]) -> Tensor:
            """Resize each sequence and each half of a head, which keeps the rotary pairs."""
            sequence_count, half_count = len(matrix) // old[0], matrix.shape[1] // old[1]
            return resize_blocks(
                matrix, (sequence_count, old[0], half_count, old[1]), (sequence_count, new[0], half_count, new[1]), 2
            )

        table_rows = resize_blocks(tables, tables.shape, (4, *padded_lengths), 2)
        outputs, saved = attention.compute_attention(resize_heads(projections, lengths, padded_lengths), table_rows)
        # Padding queries get probability zero, so that they do not change the steps of the transposed probabilities.
        saved[2][SUMS::STATISTIC_COUNT, length:] = np.inf

        def backpropagate(gradient: FloatArray) -> Tensor:
            result = attention.backpropagate_attention(
                *saved, table_rows, resize_heads(gradient, lengths, padded_lengths)
            )
            return resize_heads(result, padded_lengths, lengths)

        return resize_heads(outputs, padded_lengths, lengths), backpropagate

    def apply_swiglu(self, projections: FloatArray) -> tuple[FloatArray, Backward]:
        token_count, hidden_width = len(projections), projections.shape[1] // 2
        shape, padded_shape = (token_count, 2, hidden_width), (token_count, 2, pad_length(hidden_width))
        projections = resize_blocks(projections, shape, padded_shape, 1)

        def backpropagate(gradient: FloatArray) -> Tensor:
            result = feed_forward.backpropagate_hidden(
                projections.copy(), resize_array(gradient, padded_shape[::2]).copy()
            )
            return resize_blocks(result, padded_shape, shape, 1)

        return resize_array(feed_forward.compute_hidden(projections), shape[::2]), backpropagate

    def compute_cross_entropy(
        self, logits: FloatArray, targets: IntegerArray, scale: float
    ) -> tuple[FloatArray, FloatArray]:
        gradient = pad_axes(logits)
        probabilities = np.empty((1, len(gradient)), np.float32)
        row_kernels.compute_cross_entropy(
            gradient, logits.shape[1], np.resize(targets, len(gradient)), scale, probabilities
        )
        return probabilities[0, : len(logits)], resize_array(gradient, logits.shape)


class CpuBackend(UnfusedCpuBackend, FusedFeedForward):
    def apply_feed_forward(
        self, inputs: FloatArray, gate_up: FloatArray, down: FloatArray, residual: FloatArray
    ) -> tuple[FloatArray, FeedForwardBackward]:
        input_shape, (width, hidden_width) = inputs.shape, down.shape
        shape, padded_shape = (2, hidden_width, width), (2, pad_length(hidden_width), pad_length(width))
        outputs, saved = feed_forward.compute_feed_forward(
            pad_axes(inputs), resize_blocks(gate_up, shape, padded_shape, 2), pad_axes(down), pad_axes(residual)
        )

        def backpropagate(gradient: FloatArray) -> tuple[FloatArray, FloatArray, FloatArray]:
            results = feed_forward.backpropagate_feed_forward(*saved, pad_axes(gradient))
            gate_up_gradient = resize_blocks(results[1], padded_shape, shape, 2)
            return (
                resize_array(results[0], input_shape),
                gate_up_gradient,
                resize_array(results[2], (width, hidden_width)),
            )

        return resize_array(outputs, input_shape), backpropagate
