"""The kernels without a matrix product. Each follows the method of `NumpyBackend` for the same operation."""

import numpy as np

from loom_mesh.exact import formulas
from loom_mesh.exact.cpu.compiler import (
    FLOAT,
    INDICES,
    INPUT,
    INTEGER,
    OUTPUT,
    WIDE_OUTPUT,
    compile_inline,
    compile_kernel,
)
from loom_mesh.exact.cpu.matrix import Matrix, read_vector, stream_vector, view_array, write_vector
from loom_mesh.exact.cpu.memory import allocate_matrix, allocate_tile, keep_alive
from loom_mesh.exact.cpu.quads import QUAD_SIZE, read_quad
from loom_mesh.exact.cpu.simd import (
    LANE_COUNT,
    Pointer,
    convert_lanes,
    fill_vector,
    find_lane_maximum,
    get_pointer,
    load_vector,
    select_larger,
    store_vector,
)
from loom_mesh.exact.cpu.sums import compute_codes, measure_columns, sum_rows
from loom_mesh.exact.formulas import (
    ROUNDING_OFFSET,
    SOFTMAX_LIMIT,
    SUM_BITS,
    clip_values,
    select_maximum,
)
from loom_mesh.exact.interface import FloatArray, IntegerArray, Tensor


@compile_kernel(INPUT, INDICES, WIDE_OUTPUT)
def scatter_rows(gradient: FloatArray, tokens: IntegerArray, totals: Tensor) -> None:
    source, target = view_array(gradient), view_array(totals)
    for column in range(0, source.column_count, LANE_COUNT):
        magnitudes = measure_columns(source, column)
        offsets = formulas.compute_step(magnitudes, SUM_BITS) * ROUNDING_OFFSET
        for row, token in enumerate(tokens):
            rounded = convert_lanes(read_vector(source, row, column) + offsets - offsets, np.float64)
            write_vector(target, token, column, read_vector(target, token, column) + rounded)


@compile_kernel(INPUT, INPUT, INTEGER, FLOAT)
def normalize_rows(
    inputs: FloatArray, gain: FloatArray, unpadded_width: int, epsilon: float
) -> tuple[FloatArray, FloatArray]:
    outputs, inverse_rms = allocate_matrix(len(inputs), gain.size), allocate_matrix(len(inputs), 1)
    source, target, scales = view_array(inputs), view_array(outputs), get_pointer(inverse_rms)
    for start in range(0, source.row_count, LANE_COUNT):
        for offset in range(0, LANE_COUNT * source.column_count, LANE_COUNT):
            values = stream_vector(source, start, offset)
            write_vector(target, start, offset, values * values)
        store_vector(scales, start, formulas.compute_inverse_rms(sum_rows(target, start), unpadded_width, epsilon))
        for row in range(start, start + LANE_COUNT, QUAD_SIZE):
            for column in range(0, source.column_count, LANE_COUNT):
                quad, gains = read_quad(source, row, column), load_vector(get_pointer(gain), column)
                for index in range(QUAD_SIZE):
                    write_vector(target, row + index, column, quad[index] * scales[row + index] * gains)
    return outputs, inverse_rms


@compile_inline
def _sum_gain_gradient(source: Matrix, scales: Pointer, gradient: Matrix, results: Pointer) -> None:
    """Replace `results`, the largest magnitudes of the columns of `gradient * (source * scales)`, with their sums."""
    width = source.column_count
    buffer = allocate_matrix(2, width)
    totals = get_pointer(buffer.view(np.float64))
    for column in range(0, width, LANE_COUNT):
        store_vector(results, column, formulas.compute_step(load_vector(results, column), SUM_BITS))
        store_vector(totals, column, convert_lanes(fill_vector(0), np.float64))
    for start in range(source.row_count - LANE_COUNT, -1, -LANE_COUNT):  # The last rows are still in the cache.
        for column in range(0, width, LANE_COUNT):
            codes, steps = fill_vector(0), load_vector(results, column)
            for row in range(start, start + LANE_COUNT, QUAD_SIZE):
                quad, gradients = read_quad(source, row, column), read_quad(gradient, row, column)
                for index in range(QUAD_SIZE):
                    codes += compute_codes(gradients[index] * (quad[index] * scales[row + index]), steps)
            store_vector(totals, column, load_vector(totals, column) + convert_lanes(codes, np.float64))
    for column in range(0, width, LANE_COUNT):
        store_vector(
            results, column, convert_lanes(load_vector(totals, column), np.float32) * load_vector(results, column)
        )
    keep_alive(buffer)


@compile_kernel(INPUT, INPUT, INTEGER, INPUT, INPUT, INPUT, OUTPUT)
def backpropagate_norm(
    inputs: FloatArray,
    gain: FloatArray,
    unpadded_width: int,
    inverse_rms: FloatArray,
    output_gradient: FloatArray,
    residual_gradient: FloatArray,
    gain_gradient: FloatArray,
) -> Tensor:
    """Return the input gradient. `residual_gradient` may be empty. `gain_gradient` must be zero on entry."""
    input_gradient = allocate_matrix(len(inputs), gain.size)
    source, gradient, target = view_array(inputs), view_array(output_gradient), view_array(input_gradient)
    scales, gains, magnitudes = get_pointer(inverse_rms), get_pointer(gain), get_pointer(gain_gradient)
    width, projections = source.column_count, allocate_tile(np.float32)
    for start in range(0, source.row_count, LANE_COUNT):
        for row in range(start, start + LANE_COUNT, QUAD_SIZE):
            for column in range(0, width, LANE_COUNT):
                gradients, maxima = read_quad(gradient, row, column), load_vector(magnitudes, column)
                for index in range(QUAD_SIZE):
                    normalized = stream_vector(source, row + index, column) * scales[row + index]
                    maxima = select_larger(abs(gradients[index] * normalized), maxima)
                    write_vector(
                        target, row + index, column, gradients[index] * load_vector(gains, column) * normalized
                    )
                store_vector(magnitudes, column, maxima)
        store_vector(projections, 0, sum_rows(target, start) * (1.0 / unpadded_width))
        for row in range(start, start + LANE_COUNT, QUAD_SIZE):
            for column in range(0, width, LANE_COUNT):
                quad, gradients = read_quad(source, row, column), read_quad(gradient, row, column)
                for index in range(QUAD_SIZE):
                    scale, projection = scales[row + index], projections[row + index - start]
                    values = (gradients[index] * load_vector(gains, column) - quad[index] * scale * projection) * scale
                    if len(residual_gradient):
                        values += stream_vector(view_array(residual_gradient), row + index, column)
                    write_vector(target, row + index, column, values)
    _sum_gain_gradient(source, scales, gradient, magnitudes)
    return input_gradient


@compile_kernel(OUTPUT, INTEGER, INDICES, FLOAT, OUTPUT)
def compute_cross_entropy(
    logits: FloatArray, unpadded_width: int, targets: IntegerArray, scale: float, probabilities: FloatArray
) -> None:
    """Replace `logits` with their gradient."""
    matrix, inverse_sums = view_array(logits), allocate_tile(np.float32)
    for start in range(0, matrix.row_count, LANE_COUNT):
        for row in range(start, start + LANE_COUNT):
            maxima = fill_vector(-SOFTMAX_LIMIT)
            logits[row, unpadded_width:] = -SOFTMAX_LIMIT
            for column in range(0, matrix.column_count, LANE_COUNT):
                maxima = select_maximum(read_vector(matrix, row, column), maxima)
            maximum = find_lane_maximum(clip_values(maxima, SOFTMAX_LIMIT))
            for column in range(0, matrix.column_count, LANE_COUNT):
                values = clip_values(read_vector(matrix, row, column), SOFTMAX_LIMIT)
                write_vector(matrix, row, column, formulas.compute_exp(values - maximum))
            logits[row, unpadded_width:] = 0
        store_vector(inverse_sums, 0, 1.0 / sum_rows(matrix, start))
        for row in range(start, start + LANE_COUNT):
            inverse_sum = inverse_sums[row - start]
            probability = probabilities[0, row] = logits[row, targets[row]] * inverse_sum
            for column in range(0, matrix.column_count, LANE_COUNT):
                write_vector(matrix, row, column, read_vector(matrix, row, column) * inverse_sum * scale)
            logits[row, targets[row]] = (probability - np.float32(1)) * scale
