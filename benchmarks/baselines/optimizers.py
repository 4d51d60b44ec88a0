"""SOAP and Muon for the matrices of a flat weight vector, with Adam for the normalization gains."""

import math

import numpy as np

RATE_SCALES = {"embedding": 8, "query_key_value": 0.7, "attention_output": 0.7, "gate_up": 1, "down": 0.6, "head": 1.2}
STACKED_MATRIX_COUNTS = {"query_key_value": 3, "gate_up": 2}
ADAM_RATE_FACTOR = 4  # Gives steps that are divided by the gradient's RMS about the size of Muon's.
VARIANCE_DECAY, COVARIANCE_DECAY = 0.99, 0.98


def normalize_rms(values):
    return values * (1 / (math.sqrt(np.vdot(values, values) / values.size) + 1e-20))


def update_variance(variance, gradient, step_index):
    variance += (1 - VARIANCE_DECAY) / (1 - VARIANCE_DECAY ** (step_index + 1)) * (gradient**2 - variance)


class Adam:
    def __init__(self, settings, shape):
        self._mean, self._variance = np.zeros((2, *shape), np.float32)

    def compute_direction(self, gradient, step_index):
        self._mean += 0.1 * (gradient - self._mean)
        update_variance(self._variance, gradient, step_index)
        return ADAM_RATE_FACTOR * self._mean / (np.sqrt(self._variance) + 1e-12)


class Soap:
    """Adam in the eigenbases of the gradient's two covariances, each estimated with the other side whitened."""

    def __init__(self, settings, shape):
        self._settings = settings
        self._mean, self._variance = np.zeros((2, *shape), np.float32)
        self._covariances = [np.zeros((size, size), np.float32) for size in shape]
        self._bases = [np.eye(size, dtype=np.float32) for size in shape]
        self._whiteners = list(self._bases)

    def compute_direction(self, gradient, step_index):
        settings, gradient = self._settings, normalize_rms(gradient)
        for side, factor in enumerate([gradient @ self._whiteners[1], gradient.T @ self._whiteners[0]]):
            factor, covariance = normalize_rms(factor), self._covariances[side]
            covariance += max(1 - COVARIANCE_DECAY, 2 / (2 + step_index)) * (factor @ factor.T - covariance)
            if step_index % settings.basis_interval == 0 or step_index in (1, 2, 4, 8, 12):
                covariance[np.abs(covariance) < 1e-20] = 0  # Rows of unused tokens decay to slow subnormal numbers.
                eigenvalues, self._bases[side] = np.linalg.eigh(covariance)
                self._whiteners[side] = self._bases[side] / np.sqrt(eigenvalues / eigenvalues.mean() + 0.03)
        left, right = self._bases
        self._mean += (1 - settings.momentum) * (gradient + 1e-15 - self._mean)
        update_variance(self._variance, left.T @ gradient @ right, step_index)
        nesterov = left.T @ (self._mean + (1 - settings.momentum) * (gradient - self._mean)) @ right
        damping = normalize_rms(1 / (1 + np.sqrt(self._variance / settings.damping_variance)))
        return ADAM_RATE_FACTOR * (left @ (nesterov * damping / np.sqrt(self._variance + 1e-4)) @ right.T)


class Muon:
    def __init__(self, settings, shape):
        self._momentum, self._sum = settings.momentum, np.zeros(shape, np.float32)

    def compute_direction(self, gradient, step_index):
        self._sum = self._momentum * self._sum + gradient + 1e-12
        return orthogonalize_matrix(gradient + self._momentum * self._sum)


def orthogonalize_matrix(matrix):
    if matrix.shape[0] > matrix.shape[1]:
        return orthogonalize_matrix(matrix.T).T
    matrix = normalize_rms(matrix) / math.sqrt(matrix.size)
    for _ in range(5):  # Newton-Schulz iteration.
        gram = matrix @ matrix.T
        matrix = 3.4445 * matrix + (2.0315 * gram @ gram - 4.775 * gram) @ matrix
    return normalize_rms(matrix)


class Optimizer:
    def __init__(self, settings, layout, step_count):
        self._settings, self._layout, self._step_count = settings, layout, step_count
        matrix_rule = {"soap": Soap, "muon": Muon}[settings.optimizer]
        tensors = self._split_tensors(np.empty(layout.parameter_count))
        self._rules = [(matrix_rule if role in RATE_SCALES else Adam)(settings, view.shape) for role, view in tensors]

    def _split_tensors(self, vector):
        for name, view in self._layout.create_views(vector).items():
            role = name.rpartition(".")[2]
            yield from ((role, part) for part in np.split(view, STACKED_MATRIX_COUNTS.get(role, 1)))

    def apply_gradient(self, weights, gradient, step_index):
        """Update `weights` in place."""
        settings, step_count = self._settings, self._step_count
        warmup = min(1, (step_index + 1) / max(1, settings.warmup_share * step_count))
        cooldown = min(1, (step_count - step_index) / (settings.cooldown_share * step_count))
        rate = settings.learning_rate * warmup * cooldown
        tensors = zip(self._rules, self._split_tensors(weights), self._split_tensors(gradient), strict=True)
        for rule, (role, weight), (_, weight_gradient) in tensors:
            if role in RATE_SCALES and role != "embedding":
                weight *= 1 - rate * settings.weight_decay
            weight -= rate * RATE_SCALES.get(role, 1) * rule.compute_direction(weight_gradient, step_index)
