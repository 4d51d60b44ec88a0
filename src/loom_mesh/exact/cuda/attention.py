"""Exact causal attention that never stores the score matrix.

The arithmetic specification reduces along the sequence axis in aligned blocks of `BLOCK` positions and adds the
block results in float32 in ascending order. Each program owns `TILE` positions of one head and visits the blocks in
that order, so `TILE` does not affect the result.
"""

from typing import NamedTuple

import torch
import triton
import triton.language as tl

from loom_mesh.exact.cuda.arithmetic import (
    OPERAND_BITS,
    SOFTMAX_LIMIT,
    clip_values,
    compute_exp,
    compute_indices,
    compute_offsets,
    launch_kernel,
    quantize_tile,
    sum_rows,
)
from loom_mesh.exact.formulas import ATTENTION_BLOCK_LENGTH

BLOCK = tl.constexpr(ATTENTION_BLOCK_LENGTH)
TILE = tl.constexpr(64)
MIN_HEAD_WIDTH = 32  # The shortest reduction of an int8 tensor core instruction.
MASKED_SCORE = tl.constexpr(-3e38)
# With two stages, the shared memory of the backward kernels admits only one program per Hopper multiprocessor.
LAUNCH_OPTIONS = {"num_warps": 4, "num_stages": 1}


class Geometry(NamedTuple):
    """Compile-time constants."""

    length: tl.constexpr
    block_count: tl.constexpr
    head_count: tl.constexpr
    head_width: tl.constexpr
    padded_width: tl.constexpr


class QuantizedHeads(NamedTuple):
    """Queries, keys, values or output gradients, padded with zeros. `head` runs over the batch too."""

    position_codes: torch.Tensor  # int8 [head, position, channel]
    position_steps: torch.Tensor  # [head, position]
    channel_codes: torch.Tensor  # int8 [head, block, channel, position in block]
    channel_steps: torch.Tensor  # [head, block, channel]


class AttentionState(NamedTuple):
    queries: QuantizedHeads
    keys: QuantizedHeads
    contents: QuantizedHeads  # The attention values; Triton reserves the field name `values`.
    maxima: torch.Tensor  # [head, position]
    inverse_sums: torch.Tensor  # [head, position]


@triton.jit
def locate_head(matrix, row_stride, positions, channels, geometry):
    """Return pointers into a [token, head * channel] matrix for this program's head, and their validity."""
    head = tl.program_id(0)
    rows = head // geometry.head_count * geometry.length + positions
    columns = head % geometry.head_count * geometry.head_width + channels
    mask = (positions < geometry.length)[:, None] & (tl.arange(0, geometry.padded_width) < geometry.head_width)[None, :]
    return matrix + compute_offsets(rows, columns, row_stride), mask


@triton.jit
def load_head(matrix, row_stride, positions, cosine, sine, direction: tl.constexpr, geometry):
    """Load a tile of this program's head; rotate it by `direction` times the tables' angles unless they are None."""
    channels = tl.arange(0, geometry.padded_width)
    pointers, mask = locate_head(matrix, row_stride, positions, channels, geometry)
    tile = tl.load(pointers, mask, 0.0)
    if cosine is not None:
        half: tl.constexpr = geometry.head_width // 2
        pointers, mask = locate_head(matrix, row_stride, positions, (channels + half) % geometry.head_width, geometry)
        partners = tl.load(pointers, mask, 0.0) * tl.where(channels < half, -direction, direction)[None, :]
        offsets = positions[:, None] * half + (channels % half)[None, :]
        tile = tile * tl.load(cosine + offsets, mask, 0.0) + partners * tl.load(sine + offsets, mask, 0.0)
    return tile


@triton.jit
def store_head(matrix, row_stride, positions, tile, geometry):
    pointers, mask = locate_head(matrix, row_stride, positions, tl.arange(0, geometry.padded_width), geometry)
    tl.store(pointers, tile, mask)


@triton.jit
def index_positions(positions, geometry):
    return tl.program_id(0) * (geometry.block_count * BLOCK) + positions


@triton.jit
def index_channels(block, geometry):
    return (tl.program_id(0) * geometry.block_count + block) * geometry.padded_width + tl.arange(
        0, geometry.padded_width
    )


@triton.jit
def store_quantized(all_codes, all_steps, indices, tile):
    codes, steps = quantize_tile(tile, OPERAND_BITS, is_bounded=True)
    tl.store(all_codes + indices[:, None] * tile.shape[1] + tl.arange(0, tile.shape[1])[None, :], codes.to(tl.int8))
    tl.store(all_steps + indices, steps)


@triton.jit
def load_quantized(all_codes, all_steps, indices, length: tl.constexpr):
    return tl.load(all_codes + indices[:, None] * length + tl.arange(0, length)[None, :]), tl.load(all_steps + indices)


@triton.jit
def load_positions(heads, positions, geometry):
    indices = index_positions(positions, geometry)
    return load_quantized(heads.position_codes, heads.position_steps, indices, geometry.padded_width)


@triton.jit
def quantize_block(matrix, row_stride, cosine, sine, heads, geometry):
    positions = compute_indices(1, BLOCK)
    tile = clip_values(load_head(matrix, row_stride, positions, cosine, sine, 1.0, geometry), SOFTMAX_LIMIT)
    store_quantized(heads.position_codes, heads.position_steps, index_positions(positions, geometry), tile)
    store_quantized(
        heads.channel_codes, heads.channel_steps, index_channels(tl.program_id(1), geometry), tl.trans(tile)
    )


@triton.jit
def rotate_backward(source, source_stride, target, target_stride, cosine, sine, geometry):
    positions = compute_indices(1, TILE)
    tile = load_head(source, source_stride, positions, cosine, sine, -1.0, geometry)
    store_head(target, target_stride, positions, tile, geometry)


@triton.jit
def multiply_channels(left, heads, positions, geometry):
    """Return the products of the quantized rows `left` with `heads` at `positions`, reduced over channels."""
    codes, steps = load_positions(heads, positions, geometry)
    return tl.dot(left[0], codes.T, out_dtype=tl.int32).to(tl.float32) * steps[None, :] * left[1][:, None]


@triton.jit
def accumulate_block(total, weights, heads, block, geometry):
    """Return `total` plus the product of `weights` with one block of `heads`, reduced over positions."""
    weight_codes, weight_steps = quantize_tile(weights, OPERAND_BITS, is_bounded=True)
    codes, steps = load_quantized(heads.channel_codes, heads.channel_steps, index_channels(block, geometry), BLOCK)
    product = tl.dot(weight_codes.to(tl.int8), codes.T, out_dtype=tl.int32).to(tl.float32)
    return tl.fma(product * steps[None, :], weight_steps[:, None], total)


@triton.jit
def select_query_tile():
    """Return this program's query positions and the count of blocks that they see. The longest programs run first."""
    start = (tl.num_programs(1) - 1 - tl.program_id(1)) * TILE
    return start + tl.arange(0, TILE), start // BLOCK + 1


@triton.jit
def compute_outputs(state, outputs, row_stride, geometry):
    rows, block_count = select_query_tile()
    queries = load_positions(state.queries, rows, geometry)
    maxima = tl.full((TILE,), MASKED_SCORE, tl.float32)
    for block in range(block_count):
        columns = block * BLOCK + tl.arange(0, BLOCK)
        scores = multiply_channels(queries, state.keys, columns, geometry)
        maxima = tl.maximum(maxima, tl.max(tl.where(rows[:, None] >= columns[None, :], scores, MASKED_SCORE), 1))
    sums, total = tl.zeros((TILE,), tl.float32), tl.zeros((TILE, geometry.padded_width), tl.float32)
    for block in range(block_count):
        weights = compute_weights(state, queries, rows, maxima, block, geometry)
        sums += sum_rows(weights, is_bounded=True)
        total = accumulate_block(total, weights, state.contents, block, geometry)
    inverse_sums = tl.div_rn(1.0, sums)
    tl.store(state.maxima + index_positions(rows, geometry), maxima)
    # Padding rows get probability zero, so that they do not change the steps of the transposed probabilities.
    tl.store(state.inverse_sums + index_positions(rows, geometry), tl.where(rows < geometry.length, inverse_sums, 0.0))
    store_head(outputs, row_stride, rows, total * inverse_sums[:, None], geometry)


@triton.jit
def compute_weights(state, queries, rows, maxima, block, geometry):
    """Return the unnormalized probabilities [query, key] for one block of keys."""
    scores = multiply_channels(queries, state.keys, block * BLOCK + tl.arange(0, BLOCK), geometry)
    is_visible = (rows - block * BLOCK)[:, None] >= tl.arange(0, BLOCK)[None, :]
    return tl.where(is_visible, compute_exp(scores - maxima[:, None]), 0.0)


@triton.jit
def compute_query_gradient(state, gradient, projections, outputs, row_stride, geometry):
    """Also write `projections`, the mean of each query's probability gradients under its probabilities."""
    rows, block_count = select_query_tile()
    indices = index_positions(rows, geometry)
    queries, gradient_rows = load_positions(state.queries, rows, geometry), load_positions(gradient, rows, geometry)
    maxima, inverse_sums = tl.load(state.maxima + indices), tl.load(state.inverse_sums + indices)[:, None]
    projection = tl.zeros((TILE,), tl.float32)
    for block in range(block_count):
        probabilities = compute_weights(state, queries, rows, maxima, block, geometry) * inverse_sums
        probability_gradient = multiply_channels(
            gradient_rows, state.contents, block * BLOCK + tl.arange(0, BLOCK), geometry
        )
        projection += sum_rows(probabilities * probability_gradient, is_bounded=True)
    tl.store(projections + indices, projection)
    total = tl.zeros((TILE, geometry.padded_width), tl.float32)
    for block in range(block_count):
        weights = compute_weights(state, queries, rows, maxima, block, geometry) * inverse_sums
        columns = block * BLOCK + tl.arange(0, BLOCK)
        weights *= multiply_channels(gradient_rows, state.contents, columns, geometry) - projection[:, None]
        total = accumulate_block(total, weights, state.keys, block, geometry)
    store_head(outputs, row_stride, rows, total, geometry)


@triton.jit
def compute_key_or_value_gradient(state, gradient, projections, outputs, row_stride, geometry):
    """Write the value gradient if `projections` is None, else the key gradient. Both would not fit in registers."""
    rows = compute_indices(1, TILE)
    keys, contents = load_positions(state.keys, rows, geometry), load_positions(state.contents, rows, geometry)
    total = tl.zeros((TILE, geometry.padded_width), tl.float32)
    for block in range(tl.program_id(1) * TILE // BLOCK, geometry.block_count):
        columns = block * BLOCK + tl.arange(0, BLOCK)
        indices = index_positions(columns, geometry)
        scores = multiply_channels(keys, state.queries, columns, geometry) - tl.load(state.maxima + indices)[None, :]
        weights = compute_exp(scores) * tl.load(state.inverse_sums + indices)[None, :]
        weights = tl.where((rows - block * BLOCK)[:, None] <= tl.arange(0, BLOCK)[None, :], weights, 0.0)
        if projections is None:
            total = accumulate_block(total, weights, gradient, block, geometry)
        else:
            weights *= (
                multiply_channels(contents, gradient, columns, geometry) - tl.load(projections + indices)[None, :]
            )
            total = accumulate_block(total, weights, state.queries, block, geometry)
    store_head(outputs, row_stride, rows, total, geometry)


class Attention:
    """One forward pass over `projections` [token, 3 * width], and the state that its backward pass needs."""

    def __init__(self, projections: torch.Tensor, tables: torch.Tensor, length: int, head_count: int) -> None:
        """`tables` is [4, position, head_width / 2]: the cosines and sines for queries, then for keys."""
        head_width = projections.shape[1] // (3 * head_count)
        self._tables = (tuple(tables[:2]), tuple(tables[2:]), (None, None))
        self._block_count = -(-length // BLOCK.value)
        self._padded_width = max(MIN_HEAD_WIDTH, 1 << (head_width - 1).bit_length())
        self._shape = (len(projections) // length * head_count, self._block_count * BLOCK.value)
        self._geometry = Geometry(
            *map(tl.constexpr, (length, self._block_count, head_count, head_width, self._padded_width))
        )
        queries, keys, contents = map(self._quantize_heads, projections.chunk(3, 1), self._tables)
        self._state = AttentionState(
            queries, keys, contents, projections.new_empty(self._shape), projections.new_empty(self._shape)
        )

    def _quantize_heads(self, matrix: torch.Tensor, tables: tuple[torch.Tensor | None, ...]) -> QuantizedHeads:
        codes_shape = (*self._shape, self._padded_width)
        heads = QuantizedHeads(
            matrix.new_empty(codes_shape, dtype=torch.int8),
            matrix.new_empty(self._shape),
            matrix.new_empty(codes_shape, dtype=torch.int8),
            matrix.new_empty((self._shape[0], self._block_count, self._padded_width)),
        )
        grid = (self._shape[0], self._block_count)
        launch_kernel(quantize_block, grid, matrix, matrix.stride(0), *tables, heads, self._geometry, num_warps=8)
        return heads

    def _launch_tiles(self, kernel: object, *arguments: object) -> None:
        launch_kernel(
            kernel, (self._shape[0], self._shape[1] // TILE.value), *arguments, self._geometry, **LAUNCH_OPTIONS
        )

    def write_outputs(self, outputs: torch.Tensor) -> None:
        self._launch_tiles(compute_outputs, self._state, outputs, outputs.stride(0))

    def compute_gradient(self, output_gradient: torch.Tensor) -> torch.Tensor:
        """Return the gradient of `projections`. Call `write_outputs` first."""
        token_count, width = output_gradient.shape
        result, rotated = output_gradient.new_empty((token_count, 3 * width)), torch.empty_like(output_gradient)
        parts = result.chunk(3, 1)
        inputs = (self._state, self._quantize_heads(output_gradient, (None, None)), result.new_empty(self._shape))
        for index, kernel in enumerate((compute_query_gradient, compute_key_or_value_gradient)):
            self._launch_tiles(kernel, *inputs, rotated, width)
            self._launch_tiles(rotate_backward, rotated, width, parts[index], 3 * width, *self._tables[index])
        self._launch_tiles(compute_key_or_value_gradient, *inputs[:2], None, parts[2], 3 * width)
        return result
