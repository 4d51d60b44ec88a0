"""AdamW on a flat float32 vector, with gradient clipping."""

import math

import numba
import numpy as np

MAX_GRADIENT_NORM = 1.0


def compute_learning_rate(settings, step_index, step_count):
    warmup = (step_index + 1) / max(1.0, settings.warmup_fraction * step_count)
    decay = (step_count - step_index) / max(1.0, settings.decay_fraction * step_count)
    floor = settings.final_learning_rate_fraction
    return settings.learning_rate * min(warmup, 1.0, floor + (1.0 - floor) * decay)


def apply_adamw(settings, step_index, step_count, weights, gradient, moments, layout):
    """Update `weights` and `moments` in place, except where Muon does. Weight decay applies to all matrices."""
    learning_rate = compute_learning_rate(settings, step_index, step_count)
    beta1, beta2 = settings.beta1, settings.beta2
    step_size = learning_rate * math.sqrt(1.0 - beta2 ** (step_index + 1)) / (1.0 - beta1 ** (step_index + 1))
    gradient_scale = MAX_GRADIENT_NORM / max(MAX_GRADIENT_NORM, float(np.linalg.norm(gradient)))
    weights[: layout.matrix_parameter_count] *= 1.0 - learning_rate * settings.weight_decay
    boundary = layout.embedding_parameter_count
    rest = slice(layout.head_offset if settings.muon_rate_factor else boundary, None)
    for part, rate_factor in ((slice(boundary), settings.embedding_rate_factor), (rest, 1.0)):
        scalars = np.array([gradient_scale, beta1, beta2, rate_factor * step_size], dtype=np.float32)
        _update_weights(weights[part], gradient[part], moments[0, part], moments[1, part], *scalars)


@numba.njit(error_model="numpy")
def _update_weights(weights, gradient, first_moments, second_moments, gradient_scale, beta1, beta2, step_size):
    one, epsilon, offset = np.float32(1.0), np.float32(1e-9), np.float32(1e-15)
    for index in range(len(weights)):
        value = gradient[index] * gradient_scale + offset  # The offset keeps unused tokens' moments normal numbers.
        first_moments[index] = beta1 * first_moments[index] + (one - beta1) * value
        second_moments[index] = beta2 * second_moments[index] + (one - beta2) * value * value
        weights[index] -= step_size * first_moments[index] / (np.sqrt(second_moments[index]) + epsilon)
