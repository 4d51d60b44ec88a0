"""The operations that a backend provides. Every backend returns the values of `NumpyBackend`, bit for bit.

That holds for every input, infinities and NaN included. The exceptions are the sign of a zero, and the sign and
payload of a NaN: apply `formulas.clip_values` and add 0.0 before hashing. The specification is:

1. Each float32 slice along a reduction axis is rounded, ties to even, to multiples of a power of two, its step, so
   that `abs(code) < 2**(bits - 1)`.
2. A product is the exact integer sum, rounded to float32, times the left step, times the right step. Operands have
   8 bits. The logit gradient has 15, or 22 if the vocabulary exceeds 1,024.
3. Other sums use 22 bits and one rounding.
4. Attention reduces in blocks of 128 positions, whose results are added in ascending order.
5. Elementwise formulas use only `+ - * / sqrt`, without FMA or libm.
6. A slice with NaN or a magnitude of at least `2**(101 + bits)` has a NaN step. Attention and the cross entropy clip
   their inputs to `2**32` in magnitude, and treat NaN as the lower limit.

Losses use libm and must not be hashed. `micro_batch_size` changes the bits; threads and recomputation do not.

Backends hold no mutable state, so threads may share one. Each `apply_*` method returns its output and a function that
backpropagates through it; that function may be called once, and the arguments must not change before then.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Any, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.formulas import NORM_EPSILON, OPERAND_BITS

FloatArray: TypeAlias = NDArray[np.float32]
IntegerArray: TypeAlias = NDArray[np.int64]
Tensor: TypeAlias = Any  # A float32 array in the backend's memory: a NumPy array on the CPU, a torch tensor on CUDA.

Backward: TypeAlias = Callable[[Tensor], Tensor]
# (output gradient) -> (input gradient, weight gradient)
LinearBackward: TypeAlias = Callable[[Tensor], tuple[Tensor, Tensor]]
# (output gradient, residual gradient or None) -> (input gradient plus residual gradient, gain gradient)
NormBackward: TypeAlias = Callable[[Tensor, Tensor | None], tuple[Tensor, Tensor]]
# (output gradient) -> (input gradient, gate_up gradient, down gradient)
FeedForwardBackward: TypeAlias = Callable[[Tensor], tuple[Tensor, Tensor, Tensor]]


class Backend(Protocol):
    name: str

    def upload_array(self, values: FloatArray) -> Tensor:
        """Return a copy of `values` in the backend's memory."""

    def download_array(self, values: Tensor) -> FloatArray:
        """Return `values` as a NumPy array, which may share their memory."""

    def create_zeros(self, shape: tuple[int, ...]) -> Tensor: ...

    def multiply_matrices(
        self, left: Tensor, right: Tensor, left_bits: int = OPERAND_BITS, right_bits: int = OPERAND_BITS
    ) -> Tensor:
        """Return `reductions.multiply_matrices` of two matrices or equally long stacks, which may be views."""

    def apply_embedding(self, table: Tensor, tokens: IntegerArray) -> tuple[Tensor, Backward]:
        """Return the rows `tokens` of `table`. The backward function returns the gradient of `table`."""

    def apply_norm(self, inputs: Tensor, gain: Tensor, epsilon: float = NORM_EPSILON) -> tuple[Tensor, NormBackward]:
        """Apply RMSNorm to each row of `inputs` [token, width]."""

    def apply_linear(
        self,
        inputs: Tensor,
        weight: Tensor,
        residual: Tensor | None = None,
        gradient_bits: int = OPERAND_BITS,
        input_bits: int = OPERAND_BITS,
    ) -> tuple[Tensor, LinearBackward]:
        """Return `inputs @ weight.T + residual`, at `input_bits`. The output gradient has `gradient_bits`."""

    def apply_attention(self, projections: Tensor, tables: Tensor, head_count: int) -> tuple[Tensor, Backward]:
        """Apply RoPE and causal attention to `projections` [sequence * position, 3 * width].

        `tables` is the uploaded result of `build_rotary_tables`, and its shape gives the sequence length.
        """

    def apply_swiglu(self, projections: Tensor) -> tuple[Tensor, Backward]:
        """Return `silu(gate) * up`, where `gate` and `up` are the left and right halves of `projections`."""

    def compute_cross_entropy(self, logits: Tensor, targets: IntegerArray, scale: float) -> tuple[Tensor, Tensor]:
        """Return each target's probability, and the gradient of the summed loss times `scale`.

        `logits` may be overwritten.
        """


class FusedFeedForward(ABC):
    @abstractmethod
    def apply_feed_forward(
        self, inputs: Tensor, gate_up: Tensor, down: Tensor, residual: Tensor
    ) -> tuple[Tensor, FeedForwardBackward]:
        """Apply the linear layer `gate_up`, SwiGLU, and the linear layer `down` with `residual`, all at 8 bits."""
