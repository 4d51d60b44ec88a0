"""The kernels without a matrix product. Each follows the method of `NumpyBackend` for the same operation."""

import numpy as np
from numba import types

from loom_mesh.exact import formulas
from loom_mesh.exact.cpu.compiler import FLOAT, INDICES, INPUT, OUTPUT, WIDE_OUTPUT, compile_kernel
from loom_mesh.exact.cpu.matrix import (
    locate_element,
    measure_vectors,
    read_vector,
    stream_vector,
    sum_columns,
    sum_rows,
    view_array,
    write_vector,
)
from loom_mesh.exact.cpu.memory import allocate_matrix, allocate_tile
from loom_mesh.exact.cpu.simd import (
    LANE_COUNT,
    convert_lanes,
    find_lane_maximum,
    get_pointer,
    load_vector,
    store_vector,
)
from loom_mesh.exact.formulas import ROUNDING_OFFSET, SUM_BITS, AdamWCoefficients, select_maximum
from loom_mesh.exact.interface import FloatArray, IntegerArray, Tensor


@compile_kernel(INPUT, INDICES, WIDE_OUTPUT)
def scatter_rows(gradient: FloatArray, tokens: IntegerArray, totals: Tensor) -> None:
    source, target = view_array(gradient), view_array(totals)
    for column in range(0, source.column_count, LANE_COUNT):
        magnitudes = measure_vectors(locate_element(source, 0, column), source.row_count, source.row_stride)
        offsets = formulas.compute_step(magnitudes, SUM_BITS) * ROUNDING_OFFSET
        for row, token in enumerate(tokens):
            rounded = convert_lanes(read_vector(source, row, column) + offsets - offsets, np.float64)
            write_vector(target, token, column, read_vector(target, token, column) + rounded)


@compile_kernel(INPUT, INPUT)
def normalize_rows(inputs: FloatArray, gain: FloatArray) -> tuple[FloatArray, FloatArray]:
    outputs, inverse_rms = allocate_matrix(len(inputs), gain.size), allocate_matrix(len(inputs), 1)
    source, target, scales = view_array(inputs), view_array(outputs), get_pointer(inverse_rms)
    for start in range(0, source.row_count, LANE_COUNT):
        for row in range(start, start + LANE_COUNT):
            for column in range(0, source.column_count, LANE_COUNT):
                values = read_vector(source, row, column)
                write_vector(target, row, column, values * values)
        store_vector(scales, start, formulas.compute_inverse_rms(sum_rows(target, start), source.column_count))
        for row in range(start, start + LANE_COUNT):
            for column in range(0, source.column_count, LANE_COUNT):
                normalized = read_vector(source, row, column) * scales[row]
                write_vector(target, row, column, normalized * load_vector(get_pointer(gain), column))
    return outputs, inverse_rms


@compile_kernel(INPUT, INPUT, INPUT, INPUT, INPUT, OUTPUT)
def backpropagate_norm(
    inputs: FloatArray,
    gain: FloatArray,
    inverse_rms: FloatArray,
    output_gradient: FloatArray,
    residual_gradient: FloatArray,
    gain_gradient: FloatArray,
) -> Tensor:
    """Return the input gradient. `residual_gradient` may be empty. `gain_gradient` must be zero on entry."""
    input_gradient = allocate_matrix(len(inputs), gain.size)
    source, gradient, target = view_array(inputs), view_array(output_gradient), view_array(input_gradient)
    scales, gains, column_results = get_pointer(inverse_rms), get_pointer(gain), get_pointer(gain_gradient)
    width, projections = source.column_count, allocate_tile(np.float32)
    for row in range(source.row_count):
        for column in range(0, width, LANE_COUNT):
            products = stream_vector(gradient, row, column) * (stream_vector(source, row, column) * scales[row])
            write_vector(target, row, column, products)
            store_vector(column_results, column, select_maximum(abs(products), load_vector(column_results, column)))
    for column in range(0, width, LANE_COUNT):
        store_vector(column_results, column, sum_columns(target, column, load_vector(column_results, column)))
    for start in range(0, source.row_count, LANE_COUNT):
        for row in range(start, start + LANE_COUNT):
            for column in range(0, width, LANE_COUNT):
                scaled = read_vector(gradient, row, column) * load_vector(gains, column)
                write_vector(target, row, column, scaled * (read_vector(source, row, column) * scales[row]))
        store_vector(projections, 0, sum_rows(target, start) * (1.0 / width))
        for row in range(start, start + LANE_COUNT):
            scale, projection = scales[row], projections[row - start]
            for column in range(0, width, LANE_COUNT):
                scaled = read_vector(gradient, row, column) * load_vector(gains, column)
                values = (scaled - read_vector(source, row, column) * scale * projection) * scale
                if len(residual_gradient):
                    values += stream_vector(view_array(residual_gradient), row, column)
                write_vector(target, row, column, values)
    return input_gradient


@compile_kernel(INPUT)
def compute_swiglu(projections: FloatArray) -> Tensor:
    outputs = allocate_matrix(len(projections), projections.shape[1] // 2)
    source, target = view_array(projections), view_array(outputs)
    for row in range(target.row_count):
        for column in range(0, target.column_count, LANE_COUNT):
            gate, up = stream_vector(source, row, column), stream_vector(source, row, target.column_count + column)
            write_vector(target, row, column, formulas.compute_swiglu(gate, up))
    return outputs


@compile_kernel(INPUT, INPUT)
def backpropagate_swiglu(projections: FloatArray, output_gradient: FloatArray) -> Tensor:
    result = allocate_matrix(len(projections), projections.shape[1])
    source, gradient, target = view_array(projections), view_array(output_gradient), view_array(result)
    for row in range(gradient.row_count):
        for column in range(0, gradient.column_count, LANE_COUNT):
            gate, up = stream_vector(source, row, column), stream_vector(source, row, gradient.column_count + column)
            gate_gradient, up_gradient = formulas.compute_swiglu_gradients(
                stream_vector(gradient, row, column), gate, up
            )
            write_vector(target, row, column, gate_gradient)
            write_vector(target, row, gradient.column_count + column, up_gradient)
    return result


@compile_kernel(OUTPUT, INDICES, FLOAT, OUTPUT)
def compute_cross_entropy(logits: FloatArray, targets: IntegerArray, scale: float, probabilities: FloatArray) -> None:
    """Replace `logits` with their gradient."""
    matrix, inverse_sums = view_array(logits), allocate_tile(np.float32)
    for start in range(0, matrix.row_count, LANE_COUNT):
        for row in range(start, start + LANE_COUNT):
            maxima = read_vector(matrix, row, 0)
            for column in range(LANE_COUNT, matrix.column_count, LANE_COUNT):
                maxima = select_maximum(read_vector(matrix, row, column), maxima)
            maximum = find_lane_maximum(maxima)
            for column in range(0, matrix.column_count, LANE_COUNT):
                write_vector(matrix, row, column, formulas.compute_exp(read_vector(matrix, row, column) - maximum))
        store_vector(inverse_sums, 0, 1.0 / sum_rows(matrix, start))
        for row in range(start, start + LANE_COUNT):
            inverse_sum = inverse_sums[row - start]
            probability = probabilities[0, row] = logits[row, targets[row]] * inverse_sum
            for column in range(0, matrix.column_count, LANE_COUNT):
                write_vector(matrix, row, column, read_vector(matrix, row, column) * inverse_sum * scale)
            logits[row, targets[row]] = (probability - np.float32(1)) * scale


@compile_kernel(OUTPUT, INPUT, OUTPUT, OUTPUT, types.UniTuple(FLOAT, len(AdamWCoefficients._fields)))
def update_adamw(
    weight: FloatArray, gradient: FloatArray, mean: FloatArray, variance: FloatArray, coefficients: tuple[float, ...]
) -> None:
    weights, means, variances = get_pointer(weight), get_pointer(mean), get_pointer(variance)
    for offset in range(0, weight.size, LANE_COUNT):
        results = formulas.compute_adamw_step(
            load_vector(weights, offset),
            load_vector(get_pointer(gradient), offset),
            load_vector(means, offset),
            load_vector(variances, offset),
            AdamWCoefficients(*coefficients),
        )
        store_vector(weights, offset, results[0])
        store_vector(means, offset, results[1])
        store_vector(variances, offset, results[2])
