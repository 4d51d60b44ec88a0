"""The loss of a bigram model: a model with a lower loss uses more context than the previous token."""

import numpy as np

from loom_mesh.learning.data.sampling import VALIDATION_SEQUENCE_COUNT, Dataset


def compute_bigram_loss(
    dataset: Dataset,
    vocabulary_size: int,
    sequence_length: int,
    validation_sequence_count: int = VALIDATION_SEQUENCE_COUNT,
    training_token_count: int = 2**22,
) -> float:
    """Return the validation loss, in nats per token, of a bigram model with Witten-Bell smoothing."""
    training = dataset.sample_batch(b"bigram", max(1, training_token_count // sequence_length), sequence_length)
    validation = dataset.get_validation_batch(validation_sequence_count, sequence_length)
    contexts, targets = validation[:, :-1].ravel(), validation[:, 1:].ravel()

    # A sorted array of pair indices replaces a count table, which has vocabulary_size**2 entries.
    training_pairs = np.sort((training[:, :-1] * vocabulary_size + training[:, 1:]).ravel())
    pairs = contexts * vocabulary_size + targets
    pair_counts = np.searchsorted(training_pairs, pairs, side="right") - np.searchsorted(training_pairs, pairs)
    token_counts = np.bincount(training[:, :-1].ravel(), minlength=vocabulary_size)
    successor_counts = np.bincount(np.unique(training_pairs) // vocabulary_size, minlength=vocabulary_size)

    unigram_probabilities = (token_counts[targets] + 1) / (len(training_pairs) + vocabulary_size)
    backoff_counts = np.maximum(successor_counts[contexts], 1)
    probabilities = (pair_counts + backoff_counts * unigram_probabilities) / (token_counts[contexts] + backoff_counts)
    return float(-np.log(probabilities).mean())
