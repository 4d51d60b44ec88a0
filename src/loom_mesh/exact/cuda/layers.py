"""Memory-bound kernels: RMSNorm, SwiGLU, cross entropy and the embedding gradient.

They repeat the operation order of `numpy_backend.py`. A tile has `height` rows and `width` columns.
"""

import triton
import triton.language as tl

from loom_mesh.exact.cuda.arithmetic import (
    SOFTMAX_LIMIT,
    SUM_BITS,
    clip_values,
    compute_exp,
    compute_finite_step,
    compute_indices,
    compute_magnitudes,
    compute_offsets,
    load_steps,
    load_tile,
    round_to_codes,
    store_tile,
    sum_rows,
)

TILES_PER_PROGRAM = tl.constexpr(16)  # Of backpropagate_norm, which issues one atomic operation per column at its end.


@triton.jit(do_not_specialize=["row_count"])
def normalize_rows(
    inputs,
    gain,
    outputs,
    inverse_rms,
    epsilon,
    inverse_width,
    row_count,
    column_count,
    height: tl.constexpr,
    width: tl.constexpr,
):
    rows, columns = compute_indices(0, height), tl.arange(0, width)
    values = load_tile(inputs, rows, columns, row_count, column_count)
    scales = tl.div_rn(1.0, tl.sqrt_rn(sum_rows(values * values) * inverse_width + epsilon))
    tl.store(inverse_rms + rows, scales, rows < row_count)
    gains = tl.load(gain + columns, columns < column_count, 0.0)
    store_tile(outputs, rows, columns, row_count, column_count, values * scales[:, None] * gains[None, :])


@triton.jit(do_not_specialize=["row_count"])
def backpropagate_norm(
    inputs, inverse_rms, gradient, magnitudes, gain, addend, outputs, inverse_width,
    row_count, column_count, height: tl.constexpr, width: tl.constexpr,
):  # fmt: skip
    """Write the input gradient, and record the column magnitudes that `sum_gain_gradient` needs."""
    columns = tl.arange(0, width)
    gains, largest = tl.load(gain + columns, columns < column_count, 0.0), tl.zeros((height, width), tl.int32)
    for tile in range(TILES_PER_PROGRAM):
        rows = (tl.program_id(0) * TILES_PER_PROGRAM + tile) * height + tl.arange(0, height)
        scales = tl.load(inverse_rms + rows, rows < row_count, 0.0)[:, None]
        normalized = load_tile(inputs, rows, columns, row_count, column_count) * scales
        values = load_tile(gradient, rows, columns, row_count, column_count)
        largest = tl.maximum(largest, compute_magnitudes(values * normalized))
        values *= gains[None, :]
        values = (values - normalized * (sum_rows(values * normalized) * inverse_width)[:, None]) * scales
        if addend is not None:
            values += load_tile(addend, rows, columns, row_count, column_count)
        store_tile(outputs, rows, columns, row_count, column_count, values)
    tl.atomic_max(magnitudes + columns, tl.max(largest, 0), columns < column_count, "relaxed")


@triton.jit(do_not_specialize=["row_count"])
def sum_gain_gradient(
    inputs,
    inverse_rms,
    gradient,
    magnitudes,
    totals,
    row_count,
    column_count,
    height: tl.constexpr,
    width: tl.constexpr,
):
    rows, columns = compute_indices(1, height), compute_indices(0, width)
    scales = tl.load(inverse_rms + rows, rows < row_count, 0.0)[:, None]
    values = load_tile(inputs, rows, columns, row_count, column_count) * scales
    values *= load_tile(gradient, rows, columns, row_count, column_count)
    codes = round_to_codes(values, load_steps(magnitudes + columns, SUM_BITS)[None, :])
    tl.atomic_add(totals + columns, tl.sum(codes, 0).to(tl.int64), columns < column_count, "relaxed")


@triton.jit(do_not_specialize=["row_count"])
def scatter_rows(
    gradient, tokens, magnitudes, totals, row_count, column_count, height: tl.constexpr, width: tl.constexpr
):
    """Add the codes of each row of `gradient` to its token's row of `totals`."""
    rows, columns = compute_indices(1, height), compute_indices(0, width)
    values = load_tile(gradient, rows, columns, row_count, column_count)
    codes = round_to_codes(values, load_steps(magnitudes + columns, SUM_BITS)[None, :])
    offsets = compute_offsets(tl.load(tokens + rows, rows < row_count, 0), columns, column_count)
    tl.atomic_add(
        totals + offsets, codes.to(tl.int64), (rows < row_count)[:, None] & (columns < column_count)[None, :], "relaxed"
    )


@triton.jit(do_not_specialize=["row_count"])
def scale_totals(totals, magnitudes, outputs, row_count, column_count, height: tl.constexpr, width: tl.constexpr):
    rows, columns = compute_indices(1, height), compute_indices(0, width)
    values = load_tile(totals, rows, columns, row_count, column_count).to(tl.float32)
    values *= load_steps(magnitudes + columns, SUM_BITS)[None, :]
    store_tile(outputs, rows, columns, row_count, column_count, values)


@triton.jit(do_not_specialize=["row_count"])
def compute_swiglu(projections, gradient, outputs, row_count, column_count, height: tl.constexpr, width: tl.constexpr):
    """Write the activations if `gradient` is None, else the gradient of `projections` [row, 2 * column_count]."""
    rows, columns = compute_indices(1, height), compute_indices(0, width)
    gate = load_tile(projections, 2 * rows, columns, 2 * row_count, column_count)
    up = load_tile(projections, 2 * rows + 1, columns, 2 * row_count, column_count)
    sigmoid = tl.div_rn(1.0, compute_exp(-gate) + 1.0)
    if gradient is None:
        store_tile(outputs, rows, columns, row_count, column_count, gate * sigmoid * up)
    else:
        values = load_tile(gradient, rows, columns, row_count, column_count)
        gate_gradient = values * up * (sigmoid * (gate * (1.0 - sigmoid) + 1.0))
        store_tile(outputs, 2 * rows, columns, 2 * row_count, column_count, gate_gradient)
        store_tile(outputs, 2 * rows + 1, columns, 2 * row_count, column_count, values * (gate * sigmoid))


@triton.jit
def load_logits(row, columns, column_count):
    """Columns beyond the row get -inf."""
    mask = columns < column_count
    return tl.where(mask, clip_values(tl.load(row + columns, mask, 0.0), SOFTMAX_LIMIT), -float("inf"))


@triton.jit
def compute_logit_gradient(logits, targets, target_probabilities, scale, column_count, width: tl.constexpr):
    """Replace one row of `logits` with its gradient."""
    row, target = logits + tl.program_id(0).to(tl.int64) * column_count, tl.load(targets + tl.program_id(0))
    largest = tl.full((width,), -float("inf"), tl.float32)
    for start in range(0, column_count, width):
        columns = start + tl.arange(0, width)
        largest = tl.maximum(largest, load_logits(row, columns, column_count))
    maximum, total = tl.max(largest), tl.zeros((width,), tl.int64)
    # No weight exceeds exp(0), which is the weight of the largest logit.
    step = compute_finite_step(compute_exp(tl.zeros((1,), tl.float32)), SUM_BITS)
    for start in range(0, column_count, width):
        columns = start + tl.arange(0, width)
        weights = compute_exp(load_logits(row, columns, column_count) - maximum)
        total += round_to_codes(weights, step)
    inverse_sum = tl.div_rn(1.0, tl.sum(total).to(tl.float32) * step)
    tl.debug_barrier()  # Every warp has read the row before any warp overwrites it.
    for start in range(0, column_count, width):
        columns = start + tl.arange(0, width)
        values = compute_exp(load_logits(row, columns, column_count) - maximum) * inverse_sum
        tl.store(target_probabilities + tl.program_id(0) + tl.zeros_like(columns), values, columns == target)
        tl.store(row + columns, tl.where(columns == target, values - 1.0, values) * scale, columns < column_count)
