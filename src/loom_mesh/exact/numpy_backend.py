"""The reference backend. Its results define the bits that every other backend must reproduce."""

import numpy as np

from loom_mesh.exact import formulas, numpy_attention, reductions
from loom_mesh.exact.formulas import NORM_EPSILON, OPERAND_BITS, SUM_BITS
from loom_mesh.exact.interface import Backward, FloatArray, IntegerArray, LinearBackward, NormBackward


class NumpyBackend:
    name = "numpy"

    def upload_array(self, values: FloatArray) -> FloatArray:
        return np.array(values, np.float32, order="C")

    def download_array(self, values: FloatArray) -> FloatArray:
        return values

    def create_zeros(self, shape: tuple[int, ...]) -> FloatArray:
        return np.zeros(shape, np.float32)

    def multiply_matrices(
        self, left: FloatArray, right: FloatArray, left_bits: int = OPERAND_BITS, right_bits: int = OPERAND_BITS
    ) -> FloatArray:
        return reductions.multiply_matrices(left, right, left_bits, right_bits)

    def sum_axis(self, values: FloatArray, axis: int) -> FloatArray:
        return reductions.sum_axis(values, axis)

    def quantize_axis(self, values: FloatArray, axis: int, bits: int) -> FloatArray:
        return reductions.quantize_axis(values, axis, bits)

    def clip_softmax_inputs(self, values: FloatArray) -> FloatArray:
        return np.asarray(numpy_attention.clip_softmax_inputs(values))

    def apply_embedding(self, table: FloatArray, tokens: IntegerArray) -> tuple[FloatArray, Backward]:
        def backpropagate(gradient: FloatArray) -> FloatArray:
            total = np.zeros(table.shape, np.float64)
            np.add.at(total, tokens, self.quantize_axis(gradient, 0, SUM_BITS).astype(np.float64))
            return total.astype(np.float32)

        return table[tokens], backpropagate

    def apply_norm(
        self, inputs: FloatArray, gain: FloatArray, epsilon: float = NORM_EPSILON
    ) -> tuple[FloatArray, NormBackward]:
        inverse_rms = formulas.compute_inverse_rms(self.sum_axis(inputs * inputs, 1), len(gain), epsilon)
        normalized = inputs * inverse_rms

        def backpropagate(gradient: FloatArray, residual_gradient: FloatArray | None) -> tuple[FloatArray, FloatArray]:
            scaled = gradient * gain
            projection = self.sum_axis(scaled * normalized, 1) * (1.0 / len(gain))
            input_gradient = (scaled - normalized * projection) * inverse_rms
            if residual_gradient is not None:
                input_gradient += residual_gradient
            return input_gradient, self.sum_axis(gradient * normalized, 0)[0]

        return normalized * gain, backpropagate

    def apply_linear(
        self,
        inputs: FloatArray,
        weight: FloatArray,
        residual: FloatArray | None = None,
        gradient_bits: int = OPERAND_BITS,
        input_bits: int = OPERAND_BITS,
    ) -> tuple[FloatArray, LinearBackward]:
        def backpropagate(gradient: FloatArray) -> tuple[FloatArray, FloatArray]:
            input_gradient = self.multiply_matrices(gradient, weight, gradient_bits)
            return input_gradient, self.multiply_matrices(gradient.T, inputs, gradient_bits)

        outputs = self.multiply_matrices(inputs, weight.T, input_bits)
        if residual is not None:
            outputs += residual
        return outputs, backpropagate

    def apply_attention(
        self, projections: FloatArray, tables: FloatArray, head_count: int
    ) -> tuple[FloatArray, Backward]:
        return numpy_attention.apply_attention(projections, tables, head_count)

    def apply_swiglu(self, projections: FloatArray) -> tuple[FloatArray, Backward]:
        gate, up = np.split(projections, 2, 1)

        def backpropagate(gradient: FloatArray) -> FloatArray:
            return np.concatenate(formulas.compute_swiglu_gradients(gradient, gate, up), 1)

        return formulas.compute_swiglu(gate, up), backpropagate

    def compute_cross_entropy(
        self, logits: FloatArray, targets: IntegerArray, scale: float
    ) -> tuple[FloatArray, FloatArray]:
        logits = self.clip_softmax_inputs(logits)
        weights = formulas.compute_exp(logits - logits.max(1, keepdims=True))
        gradient = weights * (1.0 / self.sum_axis(weights, 1))
        rows = np.arange(len(targets))
        target_probabilities = gradient[rows, targets]
        gradient[rows, targets] -= 1.0
        return target_probabilities, gradient * np.float32(scale)
