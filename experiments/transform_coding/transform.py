"""Weights as stacks of blocks by role, their K-FAC eigenbases, and coding in those bases."""

import math

import numpy as np
from adaptive_quantizer import quantize_to_limit
from settings import BLOCK_COUNTS

from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.model import Decoder
from loom_mesh.learning.model_config import ModelConfig

MODEL, BACKEND = ModelConfig(), select_backend("cpu")
DECODER, multiply_matrices = Decoder(MODEL, BACKEND), BACKEND.multiply_matrices
NAMES = {role: [name for name in MODEL.weight_shapes if name.endswith(role)] for role in BLOCK_COUNTS}
GAINS = {name: np.ones(shape, np.float32) for name, shape in MODEL.weight_shapes.items() if len(shape) == 1}


def add_stacks(left, right, factor=1):
    return {role: left[role] + right[role] * factor for role in NAMES}


def stack_weights(weights):
    return {
        role: np.concatenate([np.split(weights[name], BLOCK_COUNTS[role]) for name in names])
        for role, names in NAMES.items()
    }


def create_views(stacks):
    views = dict(GAINS)
    for role, names in NAMES.items():
        views |= zip(names, stacks[role].reshape(len(names), -1, stacks[role].shape[-1]), strict=True)
    return views


def measure_covariances(stacks, tokens):
    """Return stacks of covariances by (role, side). Side 0 is the output gradient and side 1 is the input."""
    found = {}

    def observe_linear(name, inputs, gradient):
        blocks = np.split(gradient, BLOCK_COUNTS[name.rpartition(".")[2]], 1)
        found[name] = (
            [block.T @ block * len(block) for block in blocks],
            [inputs.T @ inputs / len(inputs)] * len(blocks),
        )

    gradient = DECODER.compute_gradients(create_views(stacks), tokens, observe_linear=observe_linear)[1]["embedding"]
    frequencies = np.bincount(tokens.ravel(), minlength=len(gradient)) / tokens.size
    covariance = found["layers.0.attention_output"][0][0]
    found["embedding"] = [np.diag(frequencies).astype(np.float32)], [(gradient.T @ gradient + covariance) / 2]
    return {
        (role, side): np.concatenate([found[name][side] for name in names])
        for role, names in NAMES.items()
        for side in (0, 1)
    }


def decompose_covariances(covariances, settings):
    dimension = covariances.shape[-1]
    rank = min(dimension, 16 * round((settings.rank if dimension == MODEL.width else settings.hidden_rank) / 16))
    is_diagonal = settings.neuron_basis > (dimension != MODEL.hidden_width)
    if is_diagonal or settings.power_iterations:
        order = np.argsort(-np.diagonal(covariances, 0, 1, 2))[:, :rank]
        if is_diagonal and settings.disjoint:
            order = np.concatenate(
                [order[:, group :: settings.group_count] for group in range(settings.group_count)], 1
            )
        vectors = np.eye(dimension, dtype=np.float32)[order].mT
        for _ in range(0 if is_diagonal else settings.power_iterations):
            vectors = np.linalg.qr(covariances @ vectors + 0.01 * vectors)[0]
        return (covariances @ vectors * vectors).sum(1).clip(0), vectors
    values, vectors = np.linalg.eigh(covariances)
    return values[:, ::-1][:, :rank].clip(0), vectors[:, :, ::-1][:, :, :rank]


class Transform:
    """The weight change of a block is `synthesis[0] @ core @ synthesis[1].T`."""

    def __init__(self, covariances, settings):
        self.synthesis, self.analysis, self.shapes = {}, {}, {}
        sensitivities, curvatures, blocks, offset = [], [], [], 0
        for role in NAMES:
            factors, spectra = [], []
            for side, power in enumerate((settings.output_power, settings.input_power)):
                mean = np.diagonal(covariances[role, side], 0, 1, 2).mean(1)[:, None]
                values, vectors = decompose_covariances(covariances[role, side] / mean[:, None], settings)
                scale = (values + settings.damping) ** -power * math.sqrt(getattr(settings, role))
                self.synthesis[role, side] = np.ascontiguousarray(vectors * scale[:, None])
                self.analysis[role, side] = np.ascontiguousarray(vectors / scale[:, None])
                spectra.append(values + settings.distortion_damping)
                factors.append(scale * spectra[-1] ** settings.distortion_power * mean**settings.block_power)
            sensitivities.append(factors[0][:, :, None] * factors[1][:, None] * getattr(settings, role + ".precision"))
            curvatures.append(spectra[0][:, :, None] * spectra[1][:, None])
            self.shapes[role] = sensitivities[-1].shape
            for core in sensitivities[-1]:
                blocks.append((offset, *core.shape))
                offset += core.size
        self.blocks = np.array(blocks)
        self.sensitivity, self.curvature = np.concatenate(sensitivities, None), np.concatenate(curvatures, None)

    def split_vector(self, vector):
        parts = np.split(vector, np.cumsum([math.prod(shape) for shape in self.shapes.values()])[:-1])
        return {role: part.reshape(shape) for (role, shape), part in zip(self.shapes.items(), parts, strict=True)}

    def synthesize_change(self, vector, multiply=np.matmul):
        return {
            role: multiply(multiply(self.synthesis[role, 0], cores), self.synthesis[role, 1].mT)
            for role, cores in self.split_vector(vector).items()
        }

    def analyze_change(self, stacks):
        return np.concatenate(
            [self.analysis[role, 0].mT @ stacks[role] @ self.analysis[role, 1] for role in NAMES], None
        )

    def project_gradient(self, stacks):
        factors = {role: multiply_matrices(self.synthesis[role, 0].mT, stacks[role]) for role in NAMES}
        return np.concatenate([multiply_matrices(factors[role], self.synthesis[role, 1]) for role in NAMES], None)

    def apply_test_channel(self, vector, settings):
        """Model a vector quantizer with the share `channel` of the Gaussian bound, by water-filling over tiles."""
        scaled, variances = vector * self.sensitivity, np.empty_like(vector)
        for source, target in zip(
            self.split_vector(scaled).values(), self.split_vector(variances).values(), strict=True
        ):
            shape = (-1, 16, source.shape[2] // 16, 16)
            target.reshape(shape)[:] = (source.reshape(shape) ** 2).mean((1, 3), keepdims=True) + 1e-30
        logarithms = np.sort(np.log2(variances[::16]))[::-1]
        bit_counts = 8 * (np.cumsum(logarithms) - logarithms * np.arange(1, len(logarithms) + 1))
        distortion = 2 ** np.interp(settings.kilobytes * 8000 * settings.channel, bit_counts, logarithms).item()
        gains = (1 - distortion / variances).clip(0)
        noise = np.random.default_rng(list(vector[:8].tobytes())).standard_normal(len(vector), np.float32)
        return (gains * scaled + np.sqrt(gains * distortion) * noise) * settings.gain / self.sensitivity, gains, 1

    def quantize_vector(self, vector, settings, step=None, iteration_count=12):
        if settings.channel:
            return self.apply_test_channel(vector, settings)
        byte_limit = settings.kilobytes * 1000 * (1 if settings.split == "none" else settings.group_count)
        arguments = (byte_limit / settings.phases, settings.rate_weight, settings.rounding, step, iteration_count)
        values, levels, step = quantize_to_limit(vector * self.sensitivity, self.blocks, *arguments)
        return values * settings.gain / self.sensitivity, levels, step
