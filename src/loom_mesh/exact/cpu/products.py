"""Exact products of whole matrices on the int8 kernels."""

import numpy as np

from loom_mesh.exact.cpu.compiler import BOOLEAN, INPUT, INTEGER, OUTPUT, WIDE_OUTPUT, compile_kernel
from loom_mesh.exact.cpu.matmul import multiply_operands
from loom_mesh.exact.cpu.matrix import view_array, view_rows
from loom_mesh.exact.cpu.memory import allocate_array
from loom_mesh.exact.cpu.quantize import STEPS_OFFSET, compute_operand_shape, quantize_columns, quantize_rows
from loom_mesh.exact.cpu.simd import LANE_COUNT
from loom_mesh.exact.formulas import OPERAND_BITS
from loom_mesh.exact.interface import FloatArray, Tensor


@compile_kernel(INPUT, OUTPUT, BOOLEAN, BOOLEAN, INTEGER, INTEGER)
def _quantize_matrix(
    values: FloatArray, operand: FloatArray, by_row: bool, is_left: bool, bits: int, limb: int
) -> None:
    source, target = view_array(values), view_array(operand)
    if by_row and bits <= OPERAND_BITS:
        quantize_rows(source, target, is_left, bits, None)
    elif by_row:
        quantize_rows(source, target, is_left, bits, limb)
    elif bits <= OPERAND_BITS:
        quantize_columns(source, target, is_left, bits, None)
    else:
        quantize_columns(source, target, is_left, bits, limb)


@compile_kernel(INPUT, INPUT, INTEGER, OUTPUT, INPUT)
def _write_product(left: FloatArray, right: FloatArray, length: int, product: FloatArray, addend: FloatArray) -> None:
    multiply_operands(view_array(left), view_array(right), 0, length, view_array(product), view_array(addend))


@compile_kernel(INPUT, INPUT, INTEGER, WIDE_OUTPUT, BOOLEAN)
def _add_limb_product(left: FloatArray, right: FloatArray, length: int, totals: Tensor, is_first: bool) -> None:
    addend = view_rows(view_array(totals), 0, 0 if is_first else len(totals))
    multiply_operands(view_array(left), view_array(right), 0, length, view_array(totals), addend)


def _create_operand(slices: FloatArray, is_left: bool, bits: int, limb: int = 0) -> FloatArray:
    """Quantize each row of `slices`. A transposed view is read without a copy."""
    operand: FloatArray = allocate_array(compute_operand_shape(*slices.shape))
    by_row = not slices.flags.f_contiguous
    _quantize_matrix(np.ascontiguousarray(slices) if by_row else slices.T, operand, by_row, is_left, bits, limb)
    if limb:
        operand[:, STEPS_OFFSET : STEPS_OFFSET + LANE_COUNT] *= 256**limb
    return operand


def compute_product(
    left: FloatArray, right: FloatArray, left_bits: int, right_bits: int, addend: FloatArray
) -> FloatArray:
    """Return `reductions.multiply_matrices` plus `addend`, which may be empty. `right_bits` is at most 8."""
    length, shape = len(right), (len(left), right.shape[1])
    right_operand = _create_operand(right.T, False, right_bits)
    product: FloatArray = allocate_array(shape)
    if left_bits <= OPERAND_BITS:
        _write_product(_create_operand(left, True, left_bits), right_operand, length, product, addend)
        return product
    totals = allocate_array(shape, np.float64)
    for limb in range(left_bits // 8 + 1):  # Two signed digits reach 32,639, so 16 bits need three.
        _add_limb_product(_create_operand(left, True, left_bits, limb), right_operand, length, totals, limb == 0)
    product[:] = totals
    if len(addend):
        product += addend
    return product
