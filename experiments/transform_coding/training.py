"""A task's local steps in the transform domain, optionally aware of the quantizer."""

import math

import numpy as np
from transform import (
    DECODER,
    MODEL,
    NAMES,
    add_stacks,
    create_views,
    multiply_matrices,
    stack_weights,
)


def orthogonalize_stack(values, iteration_count):
    if values.shape[1] < values.shape[2]:
        return orthogonalize_stack(np.ascontiguousarray(values.mT), iteration_count).mT
    values = values / (np.sqrt(np.einsum("bij,bij->b", values, values))[:, None, None] + 1e-20)
    for index in range(iteration_count):
        gram, scale = multiply_matrices(values.mT, values), 1
        if index == 0:  # The Gram matrix gives a tighter bound of the largest singular value.
            norm = np.sqrt(np.einsum("bij,bij->b", gram, gram))[:, None, None] + 1e-20
            gram, scale = gram / norm, norm**-0.5
        polynomial = multiply_matrices(gram, gram) * 1.97 - gram * 4.63
        values *= scale
        values = multiply_matrices(values, polynomial) + values * 3.34
    return values * math.sqrt(values.shape[1])


class Gains:
    """Trainable factors of each row and column of the base, and of each block of earlier steps. Not quantized."""

    def __init__(self, base, history, settings):
        terms = [(base, "bi", settings.row_rate), (base, "bj", settings.column_rate)]
        terms += [(stacks, "b", settings.history_rate) for stacks in history]
        self.terms, self.states, self.step_count = [term for term in terms if term[2]], {}, 0

    def apply_gradient(self, gradients, factor):
        self.step_count += 1
        for index, (stacks, axes, rate) in enumerate(self.terms):
            for role in NAMES:
                gradient = np.einsum("bij,bij->" + axes, gradients[role], stacks[role])
                gradient = np.expand_dims(gradient, {"bi": 2, "bj": 1, "b": (1, 2)}[axes])
                value, mean, variance = self.states.setdefault(
                    (index, role), np.zeros((3, *gradient.shape), np.float32)
                )
                mean += 0.3 * (gradient - mean)
                variance += (gradient**2 - variance) * max(0.02, 1 / self.step_count)
                value -= rate * factor * mean / (np.sqrt(variance) + 1e-12)

    def add_change(self, stacks, factor=1):
        for (index, role), state in self.states.items():
            stacks[role] += self.terms[index][0][role] * (state[0] * factor)


class Optimizer:
    def __init__(self, transform, settings):
        self.transform, self.settings = transform, settings
        self.momentum = self.variance = 0

    def compute_direction(self, gradient, is_free, step_index):
        transform, settings = self.transform, self.settings
        self.momentum = (self.momentum * settings.momentum + gradient) * is_free
        direction = self.momentum + gradient * settings.nesterov
        if settings.optimizer == "adam":
            self.variance += (gradient * gradient - self.variance) * max(0.02, 1 / (step_index + 1))
            direction = direction * math.sqrt(1 - settings.momentum**2) / (np.sqrt(self.variance) + 1e-12)
        elif settings.optimizer == "sgd":
            direction *= transform.curvature**-settings.sgd_power
            for cores in transform.split_vector(direction).values():
                cores /= np.sqrt((cores * cores).mean((1, 2), keepdims=True)) + 1e-20
        else:
            for cores in transform.split_vector(direction).values():
                cores[:] = orthogonalize_stack(cores, settings.iterations)
        return direction * is_free


class Coefficients:
    """The optimizer updates `latent` where `is_free`. The forward pass uses `latent + offset + sent`."""

    def __init__(self, transform, settings, start, group, seed):
        self.transform, self.settings, self.latent = transform, settings, start
        self.offset = self.sent = self.quantized = self.step = 0
        self.is_free = np.ones(len(start), bool)
        if settings.disjoint:  # Each group trains its own hidden units.
            masks = transform.split_vector(self.is_free)
            for mask in (masks["gate_up"].mT, masks["down"]):
                mask[:] = np.arange(mask.shape[2]) * settings.group_count // mask.shape[2] == group
        self.freeze_order = np.random.default_rng(list(seed)).random(len(start), np.float32)
        if settings.qat_method == "freeze_curvature":
            self.freeze_order = np.argsort(np.argsort(transform.sensitivity)) / len(start)

    def apply_hysteresis(self, progress):
        return self.latent + (self.quantized - self.latent) * (self.settings.hysteresis * progress * bool(self.step))

    def apply_quantizer(self, progress, ramp):
        transform, settings = self.transform, self.settings
        arguments = (self.apply_hysteresis(progress), settings, self.step, 1 if self.step else 8)
        self.quantized, levels, self.step = transform.quantize_vector(*arguments)
        strength = ramp * settings.qat_strength
        if settings.qat_method == "straight_through":
            proximal_rate = settings.proximal_weight * progress * settings.qat_interval / settings.step_count
            self.latent += (self.quantized - self.latent) * proximal_rate
            if settings.soft_quantizer:
                self.quantized = self.quantize_softly(levels, settings.soft_quantizer * (1.001 - progress))
            self.offset = (self.quantized - self.latent) * strength
        elif settings.qat_method == "prune":
            self.offset = self.latent * (levels == 0) * -strength
        elif settings.qat_method == "proximal":
            self.latent += (self.quantized - self.latent) * strength
        else:
            self.is_free &= self.freeze_order >= ramp * 0.9
            self.latent = np.where(self.is_free, self.latent, self.quantized)

    def quantize_softly(self, levels, width):
        """Interpolate linearly between adjacent levels within `width` quantization steps around each threshold."""
        sensitivity = self.transform.sensitivity
        scaled = np.abs(self.latent) * sensitivity / self.step + self.settings.rounding
        threshold = np.maximum(np.rint(scaled), 1)
        soft_levels = threshold - 0.5 + ((scaled - threshold) / width).clip(-0.5, 0.5)
        unit = (self.quantized * sensitivity) @ levels / (levels @ levels)
        return np.copysign(soft_levels, self.latent) * unit / sensitivity

    def finish_phase(self):
        quantized, _, self.step = self.transform.quantize_vector(self.latent, self.settings, self.step)
        self.sent, self.latent, self.quantized = self.sent + quantized, self.latent - quantized, 0


def train_coefficients(base, coefficients, gains, dataset, seed):
    """Return the unsent part of the change."""
    transform, settings = coefficients.transform, coefficients.settings
    stacks, optimizer = base, Optimizer(transform, settings)
    early_sum = early_count = 0
    for index in range(settings.step_count):
        progress = (index + 1) / settings.step_count
        tokens = dataset.sample_batch(b"%d/" % index + seed, settings.batch_size, MODEL.sequence_length)
        gradients = stack_weights(DECODER.compute_gradients(create_views(stacks), tokens)[1])
        direction = optimizer.compute_direction(transform.project_gradient(gradients), coefficients.is_free, index)
        remaining = (1 - index / settings.step_count) / settings.cooldown
        factor = min(1, settings.final_rate + (1 - settings.final_rate) * remaining)
        coefficients.latent *= 1 - settings.shrink * factor / settings.step_count
        coefficients.latent -= direction * (settings.rate * factor)
        ramp = min(1, (progress - settings.qat_start) / (settings.qat_end - settings.qat_start))
        if settings.qat_method != "none" and ramp > 0 and index % settings.qat_interval == 0:
            coefficients.apply_quantizer(progress, ramp)
        if settings.extrapolation and 0.1 < progress <= 0.3:
            early_sum, early_count = early_sum + coefficients.latent, early_count + 1
        first_end = (settings.first_phase or 1 / settings.phases) * settings.step_count
        if index in np.linspace(first_end, settings.step_count, settings.phases)[:-1].astype(int):
            coefficients.finish_phase()
        vector = coefficients.latent + coefficients.offset + coefficients.sent
        stacks = add_stacks(base, transform.synthesize_change(vector, multiply_matrices))
        gains.apply_gradient(gradients, factor)
        gains.add_change(stacks)
    change = coefficients.apply_hysteresis(1)
    # Directions of high curvature converge early, so only the others are extrapolated.
    return change + (change - early_sum / early_count) * settings.extrapolation if early_count else change
