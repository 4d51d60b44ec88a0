"""Screen compressor designs in floating point, with LAPACK. Arguments are `name=value` overrides of `DEFAULTS`.

A matrix changes by `left @ coefficients @ right.T`, where the factors are combinations of the columns of the
whitening transforms of the layer's input and output-gradient covariances. Exponents of 0 disable whitening.
"""

import json
import multiprocessing
import os
import sys
import time
from types import SimpleNamespace

import numpy as np
from gradient_source import GradientSource

from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.slice_codec import decode_slice, encode_slice

DEFAULTS = {
    "data": "code",
    "seed": 1,
    "epochs": 24,
    "groups": 4,
    "depth": 2,
    "steps": 32,
    "sequences": 4,
    "sketch_bytes": 11000,  # 0 disables quantization.
    "delta_bytes": 13000,
    "share": 0.05,  # Coefficients per parameter.
    "basis": "power",  # dense, power, side, core or mask; see `create_subspaces`.
    "train": "subspace",  # Local steps move the "subspace" or the "dense" matrix.
    "rate": 0.01,
    "rate_end": 1.0,  # Ratio of the last local step's rate to the first's.
    "rate_epochs": 1e9,  # The rate is divided by sqrt(1 + epoch / rate_epochs).
    "beta1": 0.0,
    "beta2": 0.9,
    "adam": 0,  # Normalize per coefficient instead of per matrix.
    "muon": 0,  # Newton-Schulz iterations applied to the momentum.
    "overlap": 0.0,  # Share of the previous update's projection that is subtracted from a late delta.
    "nesterov": 0,
    "predict_steps": 0,  # Extra steps in the in-flight epoch's subspace, which predict its delta.
    "predict_weight": 0.5,
    "aspect": 1.0,  # Multiplies a core's input rank and divides its output rank.
    "squareness": 0.0,  # 1 makes cores square; 0 gives them the shape of their matrix.
    "weight_decay": 0.0,
    "guidance": 0.0,  # Weight of the calibration gradient's singular vectors in the sampling of a core's bases.
    "guidance_exponent": 0.25,  # Whitening of that gradient.
    "warmup": 0.0,  # The outer rate and the overlap start at 1 and approach their values by this factor per epoch.
    "p_in": 0.5,  # Whitening exponents.
    "p_out": 0.5,
    "p_matrix": 0.0,  # Exponent of each matrix's mean curvature in its scale.
    "damping": 0.1,
    "calibration": 8,  # Sequences per epoch for the covariances.
    "covariance_decay": 0.7,
    "eigen_rank": 999,  # Smaller eigenvalues are replaced by their mean.
    "temperature": 1.0,  # Exponent of the curvature in the sampling of a subspace.
    "refresh": 0.0,  # Relative noise added to the factor in a power iteration.
    "rest": 0.0,  # Weight of the gradient outside the subspace in the change.
    "decay": 0.9,
    "era": 32,
    "outer": 0.7,
    "momentum": 0.0,
    "lookahead": 0.0,
    "init": 0.02,
    "init_embedding": 0.02,
    "init_output": 0.02,
    "init_head": 0.02,
}
KINDS = ("embedding", "head", "query", "key", "value", "output", "gate", "up", "down")
DEFAULTS |= {f"{prefix}_{kind}": 1.0 for prefix in ("scale", "share") for kind in KINDS}


def get_kind(name):
    return name.split(".")[-1]


class Subspace:
    def __init__(self, left, right, mask=None):
        (self.left, self.left_dual), (self.right, self.right_dual), self.mask = left, right, mask
        self.shape = (self.left.shape[1], self.right.shape[1])

    def _select(self, values):
        return values.ravel() if self.mask is None else values.ravel()[self.mask]

    def project_gradient(self, gradient):
        return self._select(np.linalg.multi_dot([self.left.T, gradient, self.right]))

    def project_change(self, change):
        return self._select(np.linalg.multi_dot([self.left_dual.T, change, self.right_dual]))

    def expand_coefficients(self, values):
        if self.mask is not None:
            values, selected = np.zeros(self.shape[0] * self.shape[1], np.float32), values
            values[self.mask] = selected
        return np.linalg.multi_dot([self.left, values.reshape(self.shape), self.right.T])


def compute_whitening(covariance, exponent):
    values, vectors = np.linalg.eigh(covariance)
    values = np.maximum(values, 0) / (values.mean() + 1e-30)
    if config.eigen_rank < len(values) and np.count_nonzero(covariance) > len(values):
        values[: -config.eigen_rank] = values[: -config.eigen_rank].mean()
    return values + config.damping, vectors, (values + config.damping) ** -exponent


def create_subspaces(epoch, weights):
    """Return the dense and the sketched subspace of each matrix for a task on `weights`."""
    tokens = dataset.sample_batch(b"calibration %d %d" % (config.seed, epoch), config.calibration, 128)
    for name, pair in source.compute_covariances(weights, tokens).items():
        old = covariances.get(name, pair)
        covariances[name] = [new + config.covariance_decay * (old[i] - new) for i, new in enumerate(pair)]
    curvatures = {name: np.prod([np.diag(side).mean() for side in pair]) for name, pair in covariances.items()}
    reference = np.exp(np.mean(np.log(np.array(list(curvatures.values())) + 1e-30)))
    sizes = {name: weight.size * getattr(config, f"share_{get_kind(name)}") for name, weight in weights.items()}
    share = config.share * sum(weight.size for weight in weights.values()) / sum(sizes.values())
    dense, sketched = {}, {}
    for index, (name, shape) in enumerate(source.shapes.items()):
        scale = getattr(config, f"scale_{get_kind(name)}") * (curvatures[name] / reference) ** -config.p_matrix
        spectra, sides = [], []
        for covariance, exponent in zip(covariances[name], (config.p_in, config.p_out), strict=True):
            values, vectors, gains = compute_whitening(covariance, exponent)
            gains = (gains * scale**0.5).astype(np.float32)
            spectra.append(values)
            sides.append((vectors * gains, vectors / gains))
        dense[name], count, mask = Subspace(*sides), share * sizes[name], None
        ranks = {}
        if config.basis == "mask":
            scores = np.outer(*spectra).ravel() ** config.temperature / generator.exponential(size=weights[name].size)
            mask = np.sort(np.argpartition(-scores, int(count))[: int(count)])
        elif config.basis == "core":
            ratio = config.aspect * (shape[0] / shape[1]) ** (0.5 - config.squareness / 2)
            ranks = {0: count**0.5 * ratio, 1: count**0.5 / ratio}
        elif config.basis != "dense":
            axis = {"side_in": 0, "side_out": 1}.get(config.basis, (index + epoch // config.depth) % 2)
            ranks = {axis: count / shape[1 - axis]}
        if config.guidance:
            gradient = dense[name].project_gradient(source.gradients[name]).reshape(shape)
            gradient *= np.outer(*spectra) ** (config.p_in - config.guidance_exponent)
            left, _, right = np.linalg.svd(gradient, full_matrices=False)
        for axis, rank in ranks.items():
            factor = generator.standard_normal((shape[axis], max(1, round(rank))))
            factor *= spectra[axis][:, None] ** (config.temperature / 2)
            if config.guidance:
                vectors = (right.T if axis else left)[:, : round(min(ranks.values()))]
                factor /= np.linalg.norm(factor, axis=0)
                factor[:, : vectors.shape[1]] += config.guidance * vectors
            if config.basis == "power" and name in base_update:
                whitened = dense[name].project_change(base_update[name]).reshape(shape)
                whitened = whitened.T if axis else whitened
                learned = whitened @ (whitened.T @ np.linalg.qr(whitened @ (whitened.T @ factor))[0])
                learned = np.linalg.qr(learned)
                learned = learned[0] * (abs(np.diag(learned[1])) > 1e-4 * abs(learned[1][0, 0]))
                factor = learned + (config.refresh + 1e-3) * factor / np.linalg.norm(factor, axis=0)
            factor = np.linalg.qr(factor)[0].astype(np.float32)
            sides[axis] = tuple(transform @ factor for transform in sides[axis])
        sketched[name] = Subspace(*sides, mask)
    return dense, sketched


def quantize_coefficients(coefficients, byte_limit):
    if not config.sketch_bytes:
        return coefficients
    values = np.concatenate(list(coefficients.values()))
    values = decode_slice(encode_slice(values, byte_limit), len(values)).dequantize()
    return dict(zip(coefficients, np.split(values, np.cumsum([len(c) for c in coefficients.values()])), strict=False))


def orthogonalize_matrix(values):
    if values.shape[0] > values.shape[1]:
        return orthogonalize_matrix(values.T).T
    values = values / (np.linalg.norm(values) + 1e-20)
    for _ in range(config.muon):
        gram = values @ values.T
        values = 3.4445 * values + (2.0315 * gram @ gram - 4.775 * gram) @ values
    return values * values.shape[1] ** 0.5


def train_weights(weights, trained, step_count, seed):
    """Update `weights` in place and return the sums of the scaled gradients."""
    means, squares, sums = (dict.fromkeys(base, 0.0) for _ in range(3))
    batches = np.split(dataset.sample_batch(seed, step_count * config.sequences, 128), step_count)
    for step, tokens in enumerate(batches):
        gradients = source.compute_gradients(weights, tokens)
        rate = config.rate * (1 - (1 - config.rate_end) * step / step_count) / (1 + epoch / config.rate_epochs) ** 0.5
        for name, subspace in trained.items():
            gradient = subspace.project_gradient(gradients[name])
            square = gradient**2 if config.adam else np.mean(gradient**2)
            squares[name] = config.beta2 * squares[name] + (1 - config.beta2) * square
            factor = rate / (np.sqrt(squares[name] / (1 - config.beta2 ** (step + 1))) + 1e-12)
            means[name] = config.beta1 * means[name] + (1 - config.beta1) * gradient
            direction = (means[name] + config.nesterov * (1 - config.beta1) * (gradient - means[name])) * factor
            if config.muon:
                direction = rate * orthogonalize_matrix(direction.reshape(subspace.shape)).ravel()
            weights[name] -= subspace.expand_coefficients(direction)
            if config.rest:
                sums[name] -= gradients[name] * np.median(factor)
    return sums


def train_group(group_index):
    seed = b"%d %d %d" % (config.seed, epoch, group_index)
    start = {name: weight.copy() for name, weight in base.items()}
    if config.predict_steps and in_flight:
        train_weights(start, in_flight, config.predict_steps, b"prediction " + seed)
        start = {name: base[name] + config.predict_weight * (start[name] - base[name]) for name in base}
    weights = {name: weight.copy() for name, weight in start.items()}
    sums = train_weights(weights, dense if config.train == "dense" else sketched, config.steps, seed)
    totals = {name: weights[name] - start[name] for name in base}
    for name, total in totals.items():
        if config.rest:
            rest = dense[name].expand_coefficients(dense[name].project_gradient(sums[name]))
            total += config.rest * (rest - sketched[name].expand_coefficients(sketched[name].project_change(rest)))
        if (epoch - 1) % config.era:
            total += config.decay * residuals[group_index][name]
    sketch = quantize_coefficients({n: sketched[n].project_change(totals[n]) for n in base}, config.sketch_bytes)
    return sketch, {name: totals[name] - sketched[name].expand_coefficients(sketch[name]) for name in base}


def evaluate_batch(tokens):
    return source.evaluate_loss(history[-1][0], tokens)


def map_forked(function, arguments):
    with multiprocessing.get_context("fork").Pool(4) as pool:
        return pool.map(function, arguments)


if __name__ == "__main__":
    start_time = time.monotonic()
    overrides = dict(argument.split("=") for argument in sys.argv[1:])
    config = SimpleNamespace(**DEFAULTS | {name: type(DEFAULTS[name])(text) for name, text in overrides.items()})
    code = DataConfig(source="directory", location=os.environ.get("CORPUS_DIRECTORY", "src"))
    dataset = open_dataset(code if config.data == "code" else DataConfig(seed=1), 256)
    source, generator = GradientSource(), np.random.default_rng(config.seed)
    deviations = {"embedding": config.init_embedding, "head": config.init_head}
    deviations |= dict.fromkeys(("output", "down"), config.init_output)
    initial = {
        name: generator.standard_normal(shape, np.float32) * deviations.get(get_kind(name), config.init)
        for name, shape in source.shapes.items()
    }
    history = [(initial, {}, dict.fromkeys(initial, 0.0))] * config.depth
    covariances, sketched, residuals, losses = {}, {}, None, []
    for epoch in range(1, config.epochs + 1):
        base, base_update, velocity = history[0]
        base = {name: weight + config.lookahead * velocity[name] for name, weight in base.items()}
        in_flight = sketched
        dense, sketched = create_subspaces(epoch, base)
        sketches, residuals = zip(*map_forked(train_group, range(config.groups)), strict=True)
        delta = quantize_coefficients({n: np.mean([s[n] for s in sketches], 0) for n in base}, config.delta_bytes)
        outer, overlap = (x + (1 - x) * config.warmup ** max(epoch - 2, 1e-9) for x in (config.outer, config.overlap))
        if config.overlap and epoch > 1:
            delta = {n: delta[n] - overlap * sketched[n].project_change(history[-1][1][n]) for n in base}
        update = {name: sketched[name].expand_coefficients(delta[name]) * outer for name in base}
        parent, _, velocity = history[-1]
        parent = {name: weight * (1 - config.weight_decay) for name, weight in parent.items()}
        velocity = {name: config.momentum * velocity[name] + update[name] for name in base}
        history = [*history[1:], ({name: parent[name] + velocity[name] for name in base}, update, velocity)]
        if epoch % (config.epochs // 4) == 0:
            batches = np.split(dataset.get_validation_batch(128, 128), 16)
            losses.append(round(float(np.mean(map_forked(evaluate_batch, batches))), 3))
    print(" ".join(sys.argv[1:]), json.dumps(losses), f"{time.monotonic() - start_time:.0f}s")
