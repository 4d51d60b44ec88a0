"""Instructions on words: int32 lanes that each hold four int8 codes. This is the only processor-specific module."""

from collections.abc import Callable
from typing import Any, NamedTuple

from llvmlite import ir

from loom_mesh.exact.cpu.compiler import TARGET_FEATURES
from loom_mesh.exact.cpu.simd import INTEGER_VECTOR, LANE_COUNT, define_intrinsic, emit_call, emit_shuffle

CODES_PER_WORD = 4


def _emit_view(builder: Any, words: Any, lane_bits: int) -> Any:
    return builder.bitcast(words, ir.VectorType(ir.IntType(lane_bits), words.type.count * 32 // lane_bits))


def _emit_vnni(builder: Any, totals: Any, left: Any, right: Any) -> Any:
    return emit_call(builder, f"llvm.x86.avx512.vpdpbusd.{32 * totals.type.count}", totals.type, [totals, right, left])


def _emit_avx2(builder: Any, totals: Any, left: Any, right: Any) -> Any:
    # vpmaddubsw saturates at 32,767. Moving the sign of `left` to `right` bounds a pair by 2 * 128 * 127 = 32,512.
    left, right = _emit_view(builder, left, 8), _emit_view(builder, right, 8)
    magnitudes = emit_call(builder, "llvm.abs.v32i8", left.type, [left, ir.IntType(1)(0)])
    signed = emit_call(builder, "llvm.x86.avx2.psign.b", left.type, [right, left])
    pairs = emit_call(builder, "llvm.x86.avx2.pmadd.ub.sw", ir.VectorType(ir.IntType(16), 16), [magnitudes, signed])
    return builder.add(totals, emit_call(builder, "llvm.x86.avx2.pmadd.wd", totals.type, [pairs, pairs.type([1] * 16)]))


def _emit_neon(builder: Any, totals: Any, left: Any, right: Any) -> Any:
    operands = [totals, _emit_view(builder, right, 8), _emit_view(builder, left, 8)]
    return emit_call(builder, "llvm.aarch64.neon.sdot.v4i32.v16i8", totals.type, operands)


def _emit_portable(builder: Any, totals: Any, left: Any, right: Any) -> Any:
    def split_lanes(values: Any) -> tuple[Any, Any]:
        """Return the sign-extended low and high half of each lane."""
        shift = values.type([values.type.element.width // 2] * values.type.count)
        return builder.ashr(builder.shl(values, shift), shift), builder.ashr(values, shift)

    products = map(builder.mul, split_lanes(_emit_view(builder, left, 16)), split_lanes(_emit_view(builder, right, 16)))
    pairs = builder.bitcast(builder.add(*products), totals.type)
    return builder.add(totals, builder.add(*split_lanes(pairs)))


class InstructionSet(NamedTuple):
    name: str  # The LLVM target feature.
    emit_products: Callable[[Any, Any, Any, Any], Any]
    register_lane_count: int
    # The tile of accumulators that fits in the registers.
    tile_row_count: int
    tile_vector_count: int
    has_unsigned_right: bool = False  # The right operand must be stored as code + 128.


_ACCELERATED_SETS = (
    InstructionSet("avx512vnni", _emit_vnni, 16, 8, 2, has_unsigned_right=True),
    InstructionSet("avxvnni", _emit_vnni, 8, 4, 1, has_unsigned_right=True),
    InstructionSet("avx2", _emit_avx2, 8, 4, 1),
    InstructionSet("dotprod", _emit_neon, 4, 4, 1),
)
INSTRUCTION_SET = next(
    (candidate for candidate in _ACCELERATED_SETS if candidate.name in TARGET_FEATURES),
    InstructionSet("portable", _emit_portable, 4, 2, 1),
)


@define_intrinsic
def add_dot_products(typing_context: Any, totals: Any, left: Any, right: Any) -> Any:
    """Add to each lane of `totals` the dot product of that word of `left` and `right`. No right code is -128."""

    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        count = arguments[0].type.count
        if count == INSTRUCTION_SET.register_lane_count:
            return INSTRUCTION_SET.emit_products(builder, *arguments)
        low, high = (
            emit_code(
                context, builder, signature, [emit_shuffle(builder, vector, vector, half) for vector in arguments]
            )
            for half in (range(count // 2), range(count // 2, count))
        )
        return emit_shuffle(builder, low, high, range(count))

    return INTEGER_VECTOR(INTEGER_VECTOR, INTEGER_VECTOR, INTEGER_VECTOR), emit_code


@define_intrinsic
def transpose_codes(typing_context: Any, tile: Any) -> Any:
    """Transpose 16 x 16 codes. In the tuple `tile`, byte b of lane c of vector v is the code at [4 * v + b, c]."""

    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        # Transpose the 4 x 4 bytes within each 128-bit group, then the 4 x 4 groups by interleaving them twice.
        byte_order = [16 * group + 4 * lane + byte for group in range(4) for byte in range(4) for lane in range(4)]
        lane_order = [16 * source + 4 * group + lane for group in range(4) for source in range(2) for lane in range(4)]
        vectors = []
        for index in range(4):
            words = builder.extract_value(arguments[0], index)
            codes = _emit_view(builder, words, 8)
            vectors.append(builder.bitcast(emit_shuffle(builder, codes, codes, byte_order), words.type))
        for _ in range(2):
            vectors = [
                emit_shuffle(builder, vectors[index], vectors[index + 2], half)
                for index in range(2)
                for half in (lane_order[:LANE_COUNT], lane_order[LANE_COUNT:])
            ]
        return context.make_tuple(builder, tile, vectors)

    return tile(tile), emit_code
