"""A Llama-style decoder and its backward pass, written once over the backend interface."""

import contextlib
from collections.abc import Callable, Container, Iterator, Mapping
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.formulas import MAX_REDUCTION_LENGTH, OPERAND_BITS, SUM_BITS
from loom_mesh.exact.interface import Backend, Backward, FloatArray, FusedFeedForward, IntegerArray, Tensor
from loom_mesh.exact.random_numbers import generate_uniform
from loom_mesh.exact.rotary import build_rotary_tables
from loom_mesh.stored_runs.genesis_4.learning.model_config import ModelConfig, check_weight_shapes
from loom_mesh.stored_runs.genesis_5.learning.gradient_sums import GradientSum, add_to_sum, complete_sum
from loom_mesh.stored_runs.genesis_5.learning.weights import WeightView

Weights: TypeAlias = Mapping[str, Tensor]
GradientConsumer: TypeAlias = Callable[[str, Tensor], None]  # (weight name, gradient)
LinearObserver: TypeAlias = Callable[[str, Tensor, Tensor], None]  # (weight name, inputs, output gradient)

INITIAL_WEIGHT_BOUND = 0.035  # A standard deviation of 0.02.


def initialize_weights(
    config: ModelConfig, seed: int | bytes, names: Container[str] | None = None
) -> dict[str, FloatArray]:
    return {
        name: np.ones(shape, np.float32)
        if len(shape) == 1
        else generate_uniform(seed, name, shape) * INITIAL_WEIGHT_BOUND
        for name, shape in config.weight_shapes.items()
        if names is None or name in names
    }


def select_logit_gradient_bits(vocabulary_size: int) -> int:
    """Return a width at which a probability of 1 / `vocabulary_size` is still several quantization steps."""
    return 15 if vocabulary_size <= 1024 else SUM_BITS


class Decoder:
    """Holds no weights and no mutable state, so threads may share it.

    `tokens` is an integer array [sequence, sequence_length + 1]. Losses are means in nats per token. They use libm's
    logarithm, so unlike gradients they may differ between platforms in the last bits and must not be hashed.
    """

    # recompute_activations keeps only each layer's input and repeats its forward pass during the backward pass, with
    # the same bits. It is off because it costs a third more arithmetic; turn it on when the activations of all layers
    # do not fit in memory. See journal/exact-arithmetic.md.
    def __init__(self, config: ModelConfig, backend: Backend, *, recompute_activations: bool = False) -> None:
        self.config = config
        self.backend = backend
        self._weight_shapes = config.weight_shapes
        self.recompute_activations = recompute_activations
        self.rotary_tables = backend.upload_array(
            build_rotary_tables(config.sequence_length, config.head_width, config.rotary_base)
        )

    def upload_weights(self, weights: Mapping[str, FloatArray]) -> dict[str, Tensor]:
        """Return a copy of `weights` in the backend's memory."""
        return {name: self.backend.upload_array(values) for name, values in weights.items()}

    def compute_gradients(
        self,
        weights: Weights,
        tokens: IntegerArray,
        *,
        micro_batch_size: int | None = None,
        observe_linear: LinearObserver | None = None,
    ) -> tuple[float, dict[str, Tensor]]:
        """Return the loss and all gradients. See `stream_gradients` for the parameters."""
        gradients: dict[str, Tensor] = dict.fromkeys(self._weight_shapes)
        loss = self.stream_gradients(
            weights, tokens, gradients.__setitem__, micro_batch_size=micro_batch_size, observe_linear=observe_linear
        )
        return loss, gradients

    def stream_gradients(
        self,
        weights: Weights,
        tokens: IntegerArray,
        consume_gradient: GradientConsumer,
        *,
        micro_batch_size: int | None = None,
        observe_linear: LinearObserver | None = None,
        has_narrow_sums: bool = False,
        reserve_activations: Callable[[], contextlib.AbstractContextManager[object]] = contextlib.nullcontext,
    ) -> float:
        """Pass each gradient to `consume_gradient` as soon as it is complete, and return the loss.

        The consumer may update that weight in place, so the gradients need not coexist in memory. With a
        `micro_batch_size`, that many sequences run at a time and their gradients are added in order. This takes one
        accumulator per weight and changes the bits, so replicas must use the same value. The same holds for
        `has_narrow_sums`, which gives the accumulators of matrices 16 bits. Each micro-batch runs within
        `reserve_activations()`.
        """
        self._validate_inputs(weights, tokens)
        micro_batch_size = len(tokens) if micro_batch_size is None else min(micro_batch_size, len(tokens))
        max_size = MAX_REDUCTION_LENGTH // self.config.sequence_length
        if not 1 <= micro_batch_size <= max_size:
            raise ValueError(f"{micro_batch_size=} must be between 1 and {max_size} sequences")
        batches = list(_split_batch(tokens, micro_batch_size))
        totals: dict[str, Tensor] = {}
        narrow_totals: dict[str, GradientSum] = {}
        probabilities: list[Tensor] = []

        def accumulate_gradient(name: str, gradient: Tensor) -> None:
            if has_narrow_sums and gradient.ndim == 2 and len(probabilities) < len(batches):
                narrow_totals[name] = add_to_sum(self.backend, narrow_totals.get(name), gradient)
                return
            if name in narrow_totals:
                gradient = complete_sum(self.backend, narrow_totals.pop(name), gradient)
            if name in totals:
                gradient += totals.pop(name)
            if len(probabilities) < len(batches):
                totals[name] = gradient
            else:
                consume_gradient(name, gradient)

        graph = _Graph(self, weights, accumulate_gradient, observe_linear, not self.recompute_activations)
        for batch in batches:
            with reserve_activations():
                batch_probabilities, backpropagate = graph.apply_model(batch, 1.0 / tokens[:, 1:].size)
                probabilities.append(batch_probabilities)
                backpropagate()
                del backpropagate  # It holds the gradient of the embeddings.
        return float(self._download_losses(probabilities).mean())

    def _download_losses(self, probabilities: list[Tensor]) -> NDArray[np.float64]:
        values = np.concatenate([self.backend.download_array(part) for part in probabilities])
        return np.asarray(-np.log(values, dtype=np.float64))

    def _validate_inputs(self, weights: Weights, tokens: IntegerArray) -> None:
        """Compiled kernels do not check bounds, so shapes and token values are checked here."""
        column_count, vocabulary_size = self.config.sequence_length + 1, self.config.vocabulary_size
        if tokens.dtype.kind not in "iu" or tokens.shape[1:] != (column_count,) or not len(tokens):
            raise ValueError(
                f"tokens has dtype={tokens.dtype} and shape={tokens.shape}; expected integers [>= 1, {column_count}]"
            )
        if tokens.min() < 0 or tokens.max() >= vocabulary_size:
            raise ValueError(f"tokens range from {tokens.min()} to {tokens.max()}, outside {vocabulary_size=}")
        if not (isinstance(weights, WeightView) and weights.model == self.config):  # A lookup would expand the weight.
            check_weight_shapes(self._weight_shapes, weights)


def _split_batch(tokens: IntegerArray, sequence_count: int) -> Iterator[IntegerArray]:
    for start in range(0, len(tokens), sequence_count):
        yield tokens[start : start + sequence_count].astype(np.int64, copy=False)


class _Graph:
    """The decoder bound to one set of weights. Each `apply_*` method returns its output and its backward function."""

    def __init__(
        self,
        decoder: Decoder,
        weights: Weights,
        consume_gradient: GradientConsumer,
        observe_linear: LinearObserver | None,
        keep_activations: bool,
    ) -> None:
        self._config, self._backend, self._rotary_tables = decoder.config, decoder.backend, decoder.rotary_tables
        self._weights = weights
        self._consume_complete_gradient = consume_gradient
        self._tied_gradients: list[Tensor] = []
        self._observe_linear = observe_linear
        self._keep_activations = keep_activations

    def _consume_gradient(self, name: str, gradient: Tensor) -> None:
        if name == "head" and self._config.tie_embeddings:
            self._tied_gradients.append(gradient)
            return
        if name == "embedding" and self._tied_gradients:
            gradient += self._tied_gradients.pop()
        self._consume_complete_gradient(name, gradient)

    def apply_decoder(self, tokens: IntegerArray) -> tuple[Tensor, list[Backward]]:
        """Return the logits, and the backward function of each stage."""
        values, embedding_backward = self._backend.apply_embedding(self._weights["embedding"], tokens[:, :-1].flatten())
        layer_backwards = []
        for layer in range(self._config.layer_count):
            apply_layer = self._apply_layer if self._keep_activations else self._apply_recomputed_layer
            values, layer_backward = apply_layer(values, f"layers.{layer}.")
            layer_backwards.append(layer_backward)
        values, norm_backward = self._apply_norm(values, "final_norm")
        gradient_bits = select_logit_gradient_bits(self._config.vocabulary_size)
        values, head_backward = self._apply_linear(values, "head", gradient_bits=gradient_bits)
        tape = [embedding_backward, *layer_backwards, lambda gradient: norm_backward(gradient, None), head_backward]
        return values, tape

    def apply_model(self, tokens: IntegerArray, gradient_scale: float) -> tuple[Tensor, Callable[[], None]]:
        """The output is the probability of each target token."""
        logits, tape = self.apply_decoder(tokens)
        probabilities, gradient = self._backend.compute_cross_entropy(logits, tokens[:, 1:].flatten(), gradient_scale)

        def backpropagate() -> None:
            nonlocal gradient
            while tape:  # Popping releases each stage's activations as soon as they are used.
                gradient = tape.pop()(gradient)
            self._consume_gradient("embedding", gradient)

        return probabilities, backpropagate

    def _apply_recomputed_layer(self, inputs: Tensor, prefix: str) -> tuple[Tensor, Backward]:
        return self._apply_layer(inputs, prefix)[0], lambda gradient: self._apply_layer(inputs, prefix)[1](gradient)

    def _apply_layer(self, inputs: Tensor, prefix: str) -> tuple[Tensor, Backward]:
        values, attention_norm_backward = self._apply_norm(inputs, prefix + "attention_norm")
        residual, attention_backward = self._apply_branch(
            values, (prefix + "query_key_value", prefix + "attention_output"), self._apply_attention, inputs
        )
        values, mlp_norm_backward = self._apply_norm(residual, prefix + "mlp_norm")
        values, mlp_backward = self._apply_feed_forward(values, (prefix + "gate_up", prefix + "down"), residual)

        def backpropagate(gradient: Tensor) -> Tensor:
            gradient = mlp_norm_backward(mlp_backward(gradient), gradient)
            return attention_norm_backward(attention_backward(gradient), gradient)

        return values, backpropagate

    def _apply_attention(self, projections: Tensor) -> tuple[Tensor, Backward]:
        """With grouped queries, repeat each key and value head, and add the gradients of its copies in order."""
        config, backend, token_count = self._config, self._backend, len(projections)
        copy_count = config.width // config.key_value_width
        if copy_count == 1:
            return backend.apply_attention(projections, self._rotary_tables, config.head_count)
        shape = (token_count, 3, config.head_count // copy_count, copy_count, config.head_width)
        repeated = backend.create_zeros(shape)
        repeated[:, 0] = projections[:, : config.width].reshape(repeated[:, 0].shape)
        repeated[:, 1:] = projections[:, config.width :].reshape(repeated[:, 1:, :, :1].shape)
        outputs, backward = backend.apply_attention(
            repeated.reshape(token_count, -1), self._rotary_tables, config.head_count
        )

        def backpropagate(gradient: Tensor) -> Tensor:
            gradient = backward(gradient).reshape(shape)
            totals = gradient[:, 1:, :, 0]
            for copy_index in range(1, copy_count):
                totals += gradient[:, 1:, :, copy_index]
            result = backend.create_zeros((token_count, config.width + 2 * config.key_value_width))
            result[:, : config.width] = gradient[:, 0].reshape(token_count, -1)
            result[:, config.width :] = totals.reshape(token_count, -1)
            return result

        return outputs, backpropagate

    def _apply_feed_forward(self, inputs: Tensor, names: tuple[str, str], residual: Tensor) -> tuple[Tensor, Backward]:
        backend, can_fuse = self._backend, not self._observe_linear and self._config.input_bits == OPERAND_BITS
        if not (can_fuse and isinstance(backend, FusedFeedForward)):
            return self._apply_branch(inputs, names, backend.apply_swiglu, residual)
        outputs, backward = backend.apply_feed_forward(
            inputs, self._weights[names[0]], self._weights[names[1]], residual
        )

        def backpropagate(gradient: Tensor) -> Tensor:
            input_gradient, gate_up_gradient, down_gradient = backward(gradient)
            self._consume_gradient(names[1], down_gradient)
            self._consume_gradient(names[0], gate_up_gradient)
            return input_gradient

        return outputs, backpropagate

    def _apply_branch(
        self,
        inputs: Tensor,
        names: tuple[str, str],
        apply_mixer: Callable[[Tensor], tuple[Tensor, Backward]],
        residual: Tensor,
    ) -> tuple[Tensor, Backward]:
        values, input_backward = self._apply_linear(inputs, names[0])
        values, mixer_backward = apply_mixer(values)
        values, output_backward = self._apply_linear(values, names[1], residual)
        return values, lambda gradient: input_backward(mixer_backward(output_backward(gradient)))

    def _apply_norm(self, inputs: Tensor, name: str) -> tuple[Tensor, Callable[[Tensor, Tensor | None], Tensor]]:
        outputs, backward = self._backend.apply_norm(inputs, self._weights[name], self._config.norm_epsilon)

        def backpropagate(gradient: Tensor, residual_gradient: Tensor | None) -> Tensor:
            input_gradient, gain_gradient = backward(gradient, residual_gradient)
            self._consume_gradient(name, gain_gradient)
            return input_gradient

        return outputs, backpropagate

    def _apply_linear(
        self, inputs: Tensor, name: str, residual: Tensor | None = None, gradient_bits: int = OPERAND_BITS
    ) -> tuple[Tensor, Backward]:
        weight = self._weights["embedding" if name == "head" and self._config.tie_embeddings else name]
        outputs, backward = self._backend.apply_linear(inputs, weight, residual, gradient_bits, self._config.input_bits)
        observed_inputs = inputs if self._observe_linear else None  # Otherwise the backend's 8-bit copy suffices.

        def backpropagate(gradient: Tensor) -> Tensor:
            if self._observe_linear:
                self._observe_linear(name, observed_inputs, gradient)
            input_gradient, weight_gradient = backward(gradient)
            self._consume_gradient(name, weight_gradient)
            return input_gradient

        return outputs, backpropagate
