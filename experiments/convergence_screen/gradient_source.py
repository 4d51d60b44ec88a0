"""The default decoder, with its fused weights presented as separate [input, output] matrices."""

import numpy as np

from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.model import Decoder, initialize_weights
from loom_mesh.learning.model_config import ModelConfig

PARTS = {"query_key_value": ("query", "key", "value"), "attention_output": ("output",), "gate_up": ("gate", "up")}


def list_parts(name):
    prefix, separator, kind = name.rpartition(".")
    return [prefix + separator + part for part in PARTS.get(kind, (kind,))]


def split_weights(weights):
    return {
        part: block if name == "embedding" else block.T
        for name, weight in weights.items()
        if weight.ndim == 2
        for part, block in zip(list_parts(name), np.split(weight, len(list_parts(name))), strict=True)
    }


class GradientSource:
    def __init__(self):
        self.decoder = Decoder(ModelConfig(), select_backend("cpu"))
        self.weights = initialize_weights(ModelConfig(), 0)
        self.views = split_weights(self.weights)
        self.shapes = {name: view.shape for name, view in self.views.items()}

    def load_weights(self, weights):
        for name, view in self.views.items():
            view[:] = weights[name]
        return self.weights

    def compute_gradients(self, weights, tokens, observe_linear=None):
        _, gradients = self.decoder.compute_gradients(self.load_weights(weights), tokens, observe_linear=observe_linear)
        self.gradients = split_weights(gradients)
        return self.gradients

    def evaluate_loss(self, weights, tokens):
        return self.decoder.compute_loss(self.load_weights(weights), tokens)

    def compute_covariances(self, weights, tokens):
        """Return the covariances of each matrix's inputs and output gradients."""
        covariances, token_count = {}, tokens[:, :-1].size

        def observe_linear(name, inputs, gradient):
            for part, block in zip(list_parts(name), np.split(gradient, len(list_parts(name)), 1), strict=True):
                covariances[part] = (inputs.T @ inputs / token_count, block.T @ block * token_count)

        gradient = self.compute_gradients(weights, tokens, observe_linear)["embedding"]
        frequencies = np.bincount(tokens[:, :-1].ravel(), minlength=len(gradient)) / token_count
        covariances["embedding"] = (np.diag(frequencies).astype(np.float32), gradient.T @ gradient * token_count)
        return covariances
