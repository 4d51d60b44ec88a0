"""Losses and completions of token sequences of any length, with the arithmetic of training."""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from loom_mesh.exact.interface import Backend, FloatArray, IntegerArray
from loom_mesh.learning.model import EVALUATION_TOKEN_COUNT, Decoder
from loom_mesh.learning.model_config import ModelConfig

MIN_PADDED_LENGTH = 32


class LanguageModel:
    def __init__(self, config: ModelConfig, backend: Backend, weights: Mapping[str, FloatArray]) -> None:
        self._config, self._backend, self._decoder = config, backend, Decoder(config, backend)
        self._weights = self._decoder.upload_weights(weights)

    def iterate_losses(self, tokens: IntegerArray) -> Iterator[NDArray[np.float64]]:
        """Yield the losses of `tokens[1:]` in batches. The context restarts every `sequence_length` tokens."""
        length = self._config.sequence_length
        row_count, remainder = divmod(len(tokens) - 1, length)
        batch_size = max(1, EVALUATION_TOKEN_COUNT // length)
        for first_row in range(0, row_count, batch_size):
            starts = length * np.arange(first_row, min(first_row + batch_size, row_count))
            yield self._decoder.compute_token_losses(self._weights, tokens[starts[:, None] + np.arange(length + 1)])
        if remainder:
            decoder, row = self._pad_row(tokens[-remainder - 1 :], remainder)
            yield decoder.compute_token_losses(self._weights, row)[:remainder]

    def generate_tokens(
        self, prompt: Sequence[int], vocabulary_size: int, temperature: float, seed: int
    ) -> Iterator[int]:
        """Yield tokens below `vocabulary_size` without end, each from the last `sequence_length` tokens."""
        tokens, generator = list(prompt), np.random.default_rng(seed)
        while True:
            tokens = tokens[-self._config.sequence_length :]
            decoder, row = self._pad_row(np.array(tokens), len(tokens))
            logits = decoder.compute_logits(self._weights, row, len(tokens) - 1)[:vocabulary_size]
            # With Gumbel noise, the maximum is a sample of softmax(logits / temperature).
            tokens.append(int(np.argmax(logits + temperature * generator.gumbel(size=len(logits)))))
            yield tokens[-1]

    def _pad_row(self, tokens: IntegerArray, input_count: int) -> tuple[Decoder, IntegerArray]:
        """CUDA compiles its kernels for each sequence length, so lengths are rounded up to a power of two."""
        length = min(max(MIN_PADDED_LENGTH, 1 << (input_count - 1).bit_length()), self._config.sequence_length)
        decoder = Decoder(replace(self._config, sequence_length=length), self._backend)
        return decoder, np.resize(tokens, (1, length + 1))
