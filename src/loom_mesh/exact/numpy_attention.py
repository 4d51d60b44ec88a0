"""The reference for causal attention.

Every reduction along the sequence axis is exact within an aligned block of ATTENTION_BLOCK_LENGTH positions, and the
block results are added in float32 in ascending order. A fused kernel therefore needs one block of scores at a time.
Clipping keeps every intermediate value finite, so a kernel may skip masked blocks.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from loom_mesh.exact.formulas import ATTENTION_BLOCK_LENGTH, SOFTMAX_LIMIT, clip_values, compute_exp, rotate_pair
from loom_mesh.exact.interface import Backward, FloatArray, Tensor
from loom_mesh.exact.reductions import multiply_matrices, sum_axis


def clip_softmax_inputs(values: FloatArray) -> Tensor:
    return clip_values(values, SOFTMAX_LIMIT)


class AttentionOperations(NamedTuple):
    """The replay of release 0.1.0 replaces them."""

    multiply_matrices: Callable[[FloatArray, FloatArray], FloatArray]
    sum_axis: Callable[[FloatArray, int], FloatArray]
    clip_inputs: Callable[[FloatArray], FloatArray]
    compute_exp: Callable[[FloatArray], FloatArray] = compute_exp


def _list_blocks(length: int) -> list[slice]:
    return [slice(start, start + ATTENTION_BLOCK_LENGTH) for start in range(0, length, ATTENTION_BLOCK_LENGTH)]


def _sum_blocks(operations: AttentionOperations, values: FloatArray) -> Tensor:
    return sum(operations.sum_axis(values[..., block], -1) for block in _list_blocks(values.shape[-1]))


def _multiply_blocks(operations: AttentionOperations, left: FloatArray, right: FloatArray) -> Tensor:
    return sum(
        operations.multiply_matrices(left[..., block], right[..., block, :]) for block in _list_blocks(left.shape[-1])
    )


def _rotate_heads(heads: FloatArray, cosine: FloatArray, sine: FloatArray) -> FloatArray:
    first, second = np.split(heads, 2, -1)
    return np.concatenate(rotate_pair(first, second, cosine, sine), -1)


def apply_attention(
    projections: FloatArray, tables: FloatArray, head_count: int, operations: AttentionOperations | None = None
) -> tuple[FloatArray, Backward]:
    operations = operations or AttentionOperations(multiply_matrices, sum_axis, clip_softmax_inputs)
    length, width = tables.shape[1], projections.shape[1] // 3

    def split_heads(matrix: FloatArray) -> FloatArray:
        return matrix.reshape(-1, length, head_count, width // head_count).swapaxes(1, 2)

    def merge_heads(heads: FloatArray) -> FloatArray:
        return heads.swapaxes(1, 2).reshape(-1, width)

    queries, keys, values = map(split_heads, np.split(projections, 3, 1))
    queries, keys = _rotate_heads(queries, tables[0], tables[1]), _rotate_heads(keys, tables[2], tables[3])
    queries, keys, values = (operations.clip_inputs(heads) for heads in (queries, keys, values))
    is_visible = np.tri(length, dtype=np.bool_)
    scores = np.where(is_visible, operations.multiply_matrices(queries, keys.mT), -np.inf)
    weights = operations.compute_exp(scores - scores.max(-1, keepdims=True)) * is_visible
    inverse_sums = 1.0 / _sum_blocks(operations, weights)

    def backpropagate(output_gradient: FloatArray) -> FloatArray:
        gradient, probabilities = operations.clip_inputs(split_heads(output_gradient)), weights * inverse_sums
        probability_gradient = operations.multiply_matrices(gradient, values.mT)
        score_gradient = probabilities * (
            probability_gradient - _sum_blocks(operations, probabilities * probability_gradient)
        )
        parts = (
            _rotate_heads(_multiply_blocks(operations, score_gradient, keys), tables[0], -tables[1]),
            _rotate_heads(_multiply_blocks(operations, score_gradient.mT, queries), tables[2], -tables[3]),
            _multiply_blocks(operations, probabilities.mT, gradient),
        )
        return np.concatenate([merge_heads(part) for part in parts], 1)

    return merge_heads(_multiply_blocks(operations, weights, values) * inverse_sums), backpropagate
