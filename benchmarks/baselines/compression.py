"""Lossy compressors. Each returns what the receiver decodes; sizes assume ideal entropy coding of indices."""

import math

import numpy as np

TOP_K_BLOCK_SIZE = 4096
DENSE_BLOCK_SIZE = 256
SCALE_BYTES = 2
# Step of the uniform quantizer with the least squared error on a unit Gaussian (Max, 1960), by bit count.
QUANTIZER_STEPS = {1: 1.596, 2: 0.996, 3: 0.586, 4: 0.335, 8: 0.031}


def split_blocks(values, block_size):
    return np.pad(values, (0, -len(values) % block_size)).reshape(-1, block_size)


def quantize_rows(rows, value_bits):
    steps = QUANTIZER_STEPS[value_bits] * np.sqrt(np.mean(rows**2, axis=1, keepdims=True)) + 1e-20
    level_limit = 2 ** (value_bits - 1)
    return (np.clip(np.floor(rows / steps), -level_limit, level_limit - 1) + 0.5) * steps


def compress_dense(values, settings):
    return quantize_rows(split_blocks(values, DENSE_BLOCK_SIZE), settings.value_bits).ravel()[: len(values)]


def compute_dense_bytes(value_count, settings):
    return value_count * (settings.value_bits / 8 + SCALE_BYTES / DENSE_BLOCK_SIZE)


def compute_selected_count(settings):
    return max(2, round(settings.density * TOP_K_BLOCK_SIZE))


def compress_top_k(values, settings):
    """Keep each block's largest values at 2 bits: a sign and one of two magnitudes, which are sent with the block."""
    blocks = split_blocks(values, TOP_K_BLOCK_SIZE)
    selected_count = compute_selected_count(settings)
    indices = np.argpartition(np.abs(blocks), -selected_count, axis=1)[:, -selected_count:]
    selected = np.take_along_axis(blocks, indices, axis=1)
    magnitudes = np.abs(selected)
    is_large = magnitudes > magnitudes.mean(axis=1, keepdims=True)
    large, small = (
        (magnitudes * mask).sum(axis=1, keepdims=True) / np.maximum(1, mask.sum(axis=1, keepdims=True))
        for mask in (is_large, ~is_large)
    )
    decoded = np.zeros_like(blocks)
    np.put_along_axis(decoded, indices, np.sign(selected) * np.where(is_large, large, small), axis=1)
    return decoded.ravel()[: len(values)]


def compute_top_k_bytes(value_count, settings):
    selected_count = compute_selected_count(settings)
    block_bits = math.log2(math.comb(TOP_K_BLOCK_SIZE, selected_count)) + 2 * selected_count
    return math.ceil(value_count / TOP_K_BLOCK_SIZE) * (block_bits / 8 + 2 * SCALE_BYTES)
