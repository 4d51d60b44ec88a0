"""AdamW in exact arithmetic, for the self-test and the comparisons with PyTorch. The mesh does not train with it."""

import math

from loom_mesh.exact.elementwise import map_elements
from loom_mesh.exact.formulas import Values, compute_sqrt
from loom_mesh.exact.interface import Backend, Tensor
from loom_mesh.stored_runs.genesis_5.learning.model import GradientConsumer, Weights


def _compute_step(
    weight: Values, gradient: Values, mean: Values, variance: Values, *coefficients: Values
) -> tuple[Values, Values, Values]:
    mean_decay, mean_gain, variance_decay, variance_gain, epsilon, step_size, weight_scale = coefficients
    mean = mean * mean_decay + gradient * mean_gain
    variance = variance * variance_decay + gradient * gradient * variance_gain
    return weight * weight_scale - mean / (compute_sqrt(variance) + epsilon) * step_size, mean, variance


class AdamW:
    """The update rule of `torch.optim.AdamW`, applied in place to `weights`. Vectors get no weight decay.

    One training step is `decoder.stream_gradients(weights, tokens, optimizer.begin_step(learning_rate))`.
    """

    def __init__(
        self,
        backend: Backend,
        weights: Weights,
        *,
        beta1: float = 0.9,
        beta2: float = 0.95,
        epsilon: float = 1e-8,
        weight_decay: float = 0.1,
    ) -> None:
        if not (0 <= beta1 < 1 and 0 <= beta2 < 1 and epsilon > 0 and weight_decay >= 0):
            raise ValueError(
                f"{beta1=} and {beta2=} must be in [0, 1), {epsilon=} positive and {weight_decay=} non-negative"
            )
        self._backend = backend
        self._weights = weights
        self._beta1, self._beta2, self._epsilon, self._weight_decay = map(float, (beta1, beta2, epsilon, weight_decay))
        self._beta1_power = self._beta2_power = 1.0  # Running products, because libm's pow differs between platforms.
        self._means = {name: backend.create_zeros(tuple(weight.shape)) for name, weight in weights.items()}
        self._variances = {name: backend.create_zeros(tuple(weight.shape)) for name, weight in weights.items()}

    def begin_step(self, learning_rate: float) -> GradientConsumer:
        """Advance the step count, and return the function that updates one weight from its gradient."""
        if not 0 <= learning_rate < math.inf:
            raise ValueError(f"{learning_rate=} must be finite and non-negative")
        learning_rate = float(learning_rate)  # A NumPy float64 would promote the reference backend's arithmetic.
        self._beta1_power *= self._beta1
        self._beta2_power *= self._beta2
        correction = math.sqrt(1.0 - self._beta2_power)
        step_size = learning_rate * correction / (1.0 - self._beta1_power)
        gains = self._beta1, 1.0 - self._beta1, self._beta2, 1.0 - self._beta2

        def update_weight(name: str, gradient: Tensor) -> None:
            weight = self._weights[name]
            if gradient.shape != weight.shape:
                raise ValueError(f"the gradient of {name!r} has shape={gradient.shape}; expected {weight.shape}")
            scale = 1.0 - learning_rate * self._weight_decay if weight.ndim > 1 else 1.0
            tensors = weight, gradient, self._means[name], self._variances[name]
            weight, gradient, mean, variance = (tensor.reshape(-1, tensor.shape[-1]) for tensor in tensors)
            operands = weight, gradient, mean, variance, *gains, self._epsilon * correction, step_size, scale
            map_elements(self._backend, _compute_step, operands, weight, mean, variance)

        return update_weight
