"""Quads: tuples of four vectors, from the same 16 columns of four adjacent rows.

Reducing four rows together takes a quarter of the shuffles per row, and their int8 codes fill one vector.
"""

from collections.abc import Callable
from typing import Any, TypeAlias

from llvmlite import ir
from numba import types

from loom_mesh.exact.cpu.compiler import compile_inline
from loom_mesh.exact.cpu.matrix import Matrix, locate_element
from loom_mesh.exact.cpu.simd import (
    LANE_COUNT,
    Vector,
    VectorType,
    define_intrinsic,
    emit_larger,
    emit_shuffle,
    emit_store,
    hide_value,
    load_vector,
    select_larger,
    unpack_tuple,
)

QUAD_SIZE = 4
Quad: TypeAlias = tuple[Vector, Vector, Vector, Vector]


@compile_inline
def read_quad(matrix: Matrix, row: int, column: int) -> Quad:
    pointer, stride = hide_value(locate_element(matrix, row, column)), matrix.row_stride
    first, second = load_vector(pointer, 0), load_vector(pointer, stride)
    return first, second, load_vector(pointer, 2 * stride), load_vector(pointer, 3 * stride)


@compile_inline
def measure_quad(quad: Quad) -> Vector:
    """Return the largest magnitude of each column."""
    return select_larger(select_larger(abs(quad[0]), abs(quad[1])), select_larger(abs(quad[2]), abs(quad[3])))


def _define_reduction(emit_operation: Callable[[Any, Any, Any], Any]) -> Callable[..., Any]:
    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        def emit_stage(first: Any, second: Any, bit: int) -> Any:
            lanes = [lane + LANE_COUNT * bool(lane & bit) for lane in range(LANE_COUNT)]
            partners = emit_shuffle(builder, first, second, [lane ^ bit for lane in lanes])
            return emit_operation(builder, emit_shuffle(builder, first, second, lanes), partners)

        rows = unpack_tuple(builder, arguments[0])
        result = emit_stage(emit_stage(rows[0], rows[1], 1), emit_stage(rows[2], rows[3], 1), 2)
        result = emit_stage(result, result, 4)
        return emit_stage(result, result, 8)

    return define_intrinsic(lambda typing_context, quad: (quad.dtype(quad), emit_code))


# In both results, lane `index` holds the value of row `index % 4`.
find_row_maxima = _define_reduction(emit_larger)
sum_integer_rows = _define_reduction(ir.IRBuilder.add)


@define_intrinsic
def broadcast_rows(typing_context: Any, values: Any) -> Any:
    """Return the quad whose row `index` is filled with lane `index` of `values`."""

    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        rows = [emit_shuffle(builder, arguments[0], arguments[0], [row] * LANE_COUNT) for row in range(QUAD_SIZE)]
        return context.make_tuple(builder, signature.return_type, rows)

    return types.UniTuple(values, QUAD_SIZE)(values), emit_code


@define_intrinsic
def store_quarter(typing_context: Any, pointer: Any, offset: Any, values: Any, quarter: Any) -> Any:
    """Store the four lanes from `4 * quarter`, which must be a literal."""
    if not isinstance(quarter, types.IntegerLiteral):
        return None

    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        lanes = [QUAD_SIZE * quarter.literal_value + lane for lane in range(QUAD_SIZE)]
        address = builder.gep(arguments[0], arguments[1:2])
        emit_store(builder, address, emit_shuffle(builder, arguments[2], arguments[2], lanes))

    return types.void(pointer, types.intp, VectorType(pointer.dtype), quarter), emit_code
