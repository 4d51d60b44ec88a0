"""What each method does between rounds.

`finish_round` takes the peers' trained weights, one row per peer, and overwrites them with the weights that start the
next round. It returns the model that exists once this round's messages have arrived.
"""

import numpy as np

from benchmarks.baselines.adamw import apply_adamw
from benchmarks.baselines.compression import compress_dense, compress_top_k


class SingleNode:
    def finish_round(self, peer_weights, peer_gradients):
        return peer_weights[0]


class LocalStepAveraging:
    """DiLoCo's outer Nesterov step on the mean weight change, compressed with error feedback.

    The compressor makes it DiLoCo (quantization), SparseLoCo (top-k) or PowerSGD with local steps (`averager`).
    """

    def __init__(self, settings, peer_weights, averager):
        self._settings, self._averager = settings, averager
        self._shared_weights = peer_weights[0].copy()
        self._momentum = np.zeros_like(self._shared_weights)
        self._start_weights = peer_weights.copy()
        self._residuals = np.zeros_like(peer_weights)

    def finish_round(self, peer_weights, peer_gradients):
        settings = self._settings
        pending = settings.residual_decay * self._residuals + (peer_weights - self._start_weights)
        if self._averager:
            messages = self._averager.average_vectors(pending)[np.newaxis]
        else:
            compress_vector = compress_dense if settings.method == "diloco" else compress_top_k
            messages = np.stack([compress_vector(vector, settings) for vector in pending])
        self._residuals = pending - messages

        mean_change = messages.mean(axis=0)
        self._momentum = settings.outer_momentum * self._momentum + mean_change
        outer_step = settings.outer_learning_rate * (settings.outer_momentum * self._momentum + mean_change)
        previous_weights, self._shared_weights = self._shared_weights, self._shared_weights + outer_step
        base, unmerged = (previous_weights, pending) if settings.overlap else (self._shared_weights, self._residuals)
        peer_weights[:] = self._start_weights = base + settings.unmerged_weight * unmerged
        return self._shared_weights


class GradientAveraging:
    """hivemind.Optimizer's rule: accumulate gradients, average them with PowerSGD, and take one AdamW step."""

    def __init__(self, settings, peer_weights, averager, layout):
        self._settings, self._averager, self._layout = settings, averager, layout
        self._shared_weights = peer_weights[0].copy()
        self._moments = np.zeros((2, layout.parameter_count), dtype=np.float32)
        self._residuals = np.zeros_like(peer_weights)
        self._step_index = 0

    def finish_round(self, peer_weights, peer_gradients):
        settings, previous_weights = self._settings, self._shared_weights.copy()
        pending = settings.residual_decay * self._residuals + peer_gradients
        gradient = self._averager.average_vectors(pending)
        self._residuals = pending - gradient
        state = (self._shared_weights, gradient, self._moments, self._layout)
        apply_adamw(settings, self._step_index, settings.round_count, *state)
        self._step_index += 1
        peer_weights[:] = previous_weights if settings.overlap else self._shared_weights
        return self._shared_weights


class ChocoGossip:
    """CHOCO-SGD on a ring, with local AdamW steps and top-k messages. Peers never hold identical weights.

    "choco" is scored on the mean of the public copies, which every peer knows only in a ring of two or three.
    "choco_local" is scored on one peer's private weights.
    """

    def __init__(self, settings, peer_weights):
        self._settings = settings
        self._public_weights = peer_weights.copy()
        identity = np.eye(settings.peer_count, dtype=np.float32)
        adjacency = np.minimum(1, identity + np.roll(identity, 1, axis=0) + np.roll(identity, -1, axis=0))
        self._gossip_matrix = settings.outer_learning_rate * (adjacency / adjacency.sum(axis=0) - identity)

    def finish_round(self, peer_weights, peer_gradients):
        if self._settings.overlap:
            peer_weights += self._gossip_matrix @ self._public_weights
        for weights, public_weights in zip(peer_weights, self._public_weights, strict=True):
            public_weights += compress_top_k(weights - public_weights, self._settings)
        if not self._settings.overlap:
            peer_weights += self._gossip_matrix @ self._public_weights
        return self._public_weights.mean(axis=0) if self._settings.method == "choco" else peer_weights[0]


def create_method(settings, peer_weights, averager, layout):
    match settings.method:
        case "single":
            return SingleNode()
        case "diloco" | "sparseloco" | "powersgd":
            return LocalStepAveraging(settings, peer_weights, averager)
        case "powersgd_gradients":
            return GradientAveraging(settings, peer_weights, averager, layout)
        case "choco" | "choco_local":
            return ChocoGossip(settings, peer_weights)
