"""The backend interface on torch tensors. torch provides memory; Triton kernels do the arithmetic."""

import warnings
from typing import Any

import numpy as np
import torch
import triton
from torch import Tensor

from loom_mesh.exact.cuda import layers
from loom_mesh.exact.cuda.arithmetic import launch_kernel
from loom_mesh.exact.cuda.attention import Attention
from loom_mesh.exact.cuda.kernel_cache import CheckedCacheManager
from loom_mesh.exact.cuda.matmul import (
    PADDING,
    measure_magnitudes,
    multiply_operands,
    pad_length,
    quantize_matrix,
    quantize_rows,
)
from loom_mesh.exact.formulas import NORM_EPSILON, OPERAND_BITS
from loom_mesh.exact.interface import Backward, FloatArray, IntegerArray, LinearBackward, NormBackward

_TILE_SIZE = 2048

# Checkpoints are read-only arrays, and upload_array only reads them.
warnings.filterwarnings("ignore", "The given NumPy array is not writable", module=__name__)


def _launch_tiles(kernel: Any, shape: tuple[int, ...], *arguments: Any, height: int = _TILE_SIZE // PADDING) -> None:
    """Launch one program per tile of a matrix of `shape`."""
    grid = (pad_length(shape[1]) // PADDING, -(-shape[0] // height))
    launch_kernel(kernel, grid, *arguments, *shape, height, PADDING)


def _launch_rows(kernel: Any, shape: tuple[int, ...], *arguments: Any, tiles_per_program: int = 1) -> None:
    """Launch a norm kernel, whose tiles span whole rows."""
    width = 1 << (shape[1] - 1).bit_length()
    height = max(1, _TILE_SIZE // width)
    grid = (-(-shape[0] // (height * tiles_per_program)),)
    launch_kernel(kernel, grid, *arguments, 1.0 / shape[1], *shape, height, width, num_warps=8)


def _scale_totals(totals: Tensor, magnitudes: Tensor) -> Tensor:
    outputs = torch.empty_like(totals, dtype=torch.float32)
    _launch_tiles(layers.scale_totals, totals.shape, totals, magnitudes, outputs)
    return outputs


def measure_free_bytes() -> int:
    """Return how much GPU memory this process may still allocate."""
    free_bytes, total_bytes = torch.cuda.mem_get_info()
    return min(free_bytes, int(total_bytes * torch.cuda.get_per_process_memory_fraction()))


class CudaBackend:
    """With `device="cpu"` and TRITON_INTERPRET=1, Triton's interpreter runs the same kernels without a GPU."""

    name = "cuda"

    def __init__(self, device: str = "cuda") -> None:
        if device == "cuda":
            triton.knobs.cache.manager_class = CheckedCacheManager
        self._device = torch.device(device)

    def upload_array(self, values: FloatArray) -> Tensor:
        return torch.from_numpy(np.ascontiguousarray(values)).to(self._device, copy=True).float()

    def download_array(self, values: Tensor) -> FloatArray:
        result = np.empty(values.shape, np.float32)  # Unlike torch, NumPy asks for huge pages, which fault less often.
        torch.from_numpy(result).copy_(values)
        return result

    def create_zeros(self, shape: tuple[int, ...]) -> Tensor:
        return torch.zeros(shape, dtype=torch.float32, device=self._device)

    def _upload_indices(self, indices: IntegerArray) -> Tensor:
        # A blocking copy would wait for every queued kernel.
        return torch.tensor(indices, dtype=torch.int64).to(self._device, non_blocking=True)

    def multiply_matrices(
        self, left: Tensor, right: Tensor, left_bits: int = OPERAND_BITS, right_bits: int = OPERAND_BITS
    ) -> Tensor:
        if left.ndim > 3 or left.shape[:-2] != right.shape[:-2] or left.shape[-1] != right.shape[-2]:
            raise ValueError(f"cannot multiply shapes {tuple(left.shape)} and {tuple(right.shape)}")
        if not left.numel() or not right.numel():
            return self.create_zeros((*left.shape[:-1], right.shape[-1]))
        return multiply_operands(quantize_rows(left, left_bits), quantize_rows(right.mT, right_bits))

    def apply_embedding(self, table: Tensor, tokens: IntegerArray) -> tuple[Tensor, Backward]:
        shape = table.shape

        def backpropagate(gradient: Tensor) -> Tensor:
            distinct_tokens, indices = map(self._upload_indices, np.unique(tokens, return_inverse=True))
            magnitudes, result = measure_magnitudes(gradient)[1], gradient.new_zeros(shape)
            totals = gradient.new_zeros((len(distinct_tokens), shape[1]), dtype=torch.int64)
            _launch_tiles(layers.scatter_rows, gradient.shape, gradient, indices, magnitudes, totals)
            result[distinct_tokens] = _scale_totals(totals, magnitudes)
            return result

        return table[self._upload_indices(tokens)], backpropagate

    def apply_norm(self, inputs: Tensor, gain: Tensor, epsilon: float = NORM_EPSILON) -> tuple[Tensor, NormBackward]:
        outputs, inverse_rms = torch.empty_like(inputs), inputs.new_empty(len(inputs))
        _launch_rows(layers.normalize_rows, inputs.shape, inputs, gain, outputs, inverse_rms, float(epsilon))

        def backpropagate(gradient: Tensor, residual_gradient: Tensor | None) -> tuple[Tensor, Tensor]:
            input_gradient = torch.empty_like(inputs)
            magnitudes = gain.new_zeros(pad_length(len(gain)), dtype=torch.int32)
            totals = gain.new_zeros((1, len(gain)), dtype=torch.int64)
            shared = (inputs.shape, inputs, inverse_rms, gradient, magnitudes)
            _launch_rows(
                layers.backpropagate_norm,
                *shared,
                gain,
                residual_gradient,
                input_gradient,
                tiles_per_program=layers.TILES_PER_PROGRAM.value,
            )
            _launch_tiles(layers.sum_gain_gradient, *shared, totals, height=64)
            return input_gradient, _scale_totals(totals, magnitudes)[0]

        return outputs, backpropagate

    def apply_linear(
        self,
        inputs: Tensor,
        weight: Tensor,
        residual: Tensor | None = None,
        gradient_bits: int = OPERAND_BITS,
        input_bits: int = OPERAND_BITS,
    ) -> tuple[Tensor, LinearBackward]:
        input_rows, input_columns = quantize_matrix(inputs)
        if input_bits != OPERAND_BITS:
            input_rows = quantize_rows(inputs, input_bits)
        weight_rows, weight_columns = quantize_matrix(weight)

        def backpropagate(gradient: Tensor) -> tuple[Tensor, Tensor]:
            gradient_rows, gradient_columns = quantize_matrix(gradient, gradient_bits)
            return multiply_operands(gradient_rows, weight_columns), multiply_operands(gradient_columns, input_columns)

        return multiply_operands(input_rows, weight_rows, residual), backpropagate

    def apply_attention(self, projections: Tensor, tables: Tensor, head_count: int) -> tuple[Tensor, Backward]:
        attention = Attention(projections, tables, tables.shape[1], head_count)
        outputs = projections.new_empty((len(projections), projections.shape[1] // 3))
        attention.write_outputs(outputs)
        return outputs, attention.compute_gradient

    def apply_swiglu(self, projections: Tensor) -> tuple[Tensor, Backward]:
        outputs = projections.new_empty((len(projections), projections.shape[1] // 2))
        _launch_tiles(layers.compute_swiglu, outputs.shape, projections, None, outputs)

        def backpropagate(gradient: Tensor) -> Tensor:
            result = torch.empty_like(projections)
            _launch_tiles(layers.compute_swiglu, gradient.shape, projections, gradient, result)
            return result

        return outputs, backpropagate

    def compute_cross_entropy(self, logits: Tensor, targets: IntegerArray, scale: float) -> tuple[Tensor, Tensor]:
        probabilities = logits.new_empty(len(logits))
        arguments = (logits, self._upload_indices(targets), probabilities, float(scale), logits.shape[1], _TILE_SIZE)
        launch_kernel(layers.compute_logit_gradient, (len(logits),), *arguments, num_warps=16)
        return probabilities, logits
