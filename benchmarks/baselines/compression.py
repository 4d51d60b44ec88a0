"""SparseLoCo's compressor: top-k in tiles of 64 by 64, at 2 bits a value. Sizes assume ideal coding of the indices."""

import bisect
import math

import numpy as np

TILE_WIDTH = 64
TILE_SIZE = TILE_WIDTH**2
SCALE_BITS = 8  # Per tile.


def list_tile_indices(layout):
    """Return the indices of all matrix entries in the flat vector, one row per tile."""
    matrices = layout.split_vector(np.arange(layout.parameter_count))[:-1]
    tiles = [
        matrix.reshape(len(matrix) // TILE_WIDTH, TILE_WIDTH, -1, TILE_WIDTH).swapaxes(1, 2) for matrix in matrices
    ]
    return np.concatenate([tile.ravel() for tile in tiles]).reshape(-1, TILE_SIZE)


def compute_tile_bits(selected_count):
    return math.log2(math.comb(TILE_SIZE, selected_count)) + 2 * selected_count + SCALE_BITS


def compute_selected_count(message_bytes, tile_count):
    """Return the most values per tile that fit `message_bytes`."""
    selected_count = bisect.bisect(range(1, TILE_SIZE * 3 // 4), 8 * message_bytes / tile_count, key=compute_tile_bits)
    if not selected_count:
        raise ValueError(f"{message_bytes=:.0f} does not hold one value for each of {tile_count=} tiles")
    return selected_count


def compress_top_k(vector, tile_indices, selected_count):
    """Return what the receiver decodes. The normalization gains pass unchanged and free of charge."""
    largest = np.argpartition(np.abs(vector[tile_indices]), -selected_count)[:, -selected_count:]
    indices = np.take_along_axis(tile_indices, largest, axis=1)
    magnitudes, decoded = np.abs(vector[indices]), vector.copy()
    is_large = magnitudes > magnitudes.mean(axis=1, keepdims=True)
    large, small = (
        (magnitudes * mask).sum(axis=1, keepdims=True) / np.maximum(1, mask.sum(axis=1, keepdims=True))
        for mask in (is_large, ~is_large)
    )
    decoded[: tile_indices.size] = 0
    decoded[indices] = np.sign(vector[indices]) * np.where(is_large, large, small)
    return decoded
