"""Instructions on words: int32 lanes that each hold four int8 codes. This is the only processor-specific module.

On processors without an int8 dot product, operands are widened to two int16 codes per word.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

from llvmlite import ir
from numba import types

from loom_mesh.exact.cpu.compiler import TARGET_FEATURES
from loom_mesh.exact.cpu.simd import (
    INT32,
    INTEGER_VECTOR,
    LANE_COUNT,
    define_intrinsic,
    emit_assembly,
    emit_call,
    emit_shuffle,
    unpack_tuple,
)

CODES_PER_WORD = 4


def _emit_view(builder: Any, words: Any, lane_bits: int) -> Any:
    return builder.bitcast(words, ir.VectorType(ir.IntType(lane_bits), words.type.count * 32 // lane_bits))


def _emit_vnni(builder: Any, totals: Any, left: Any, right: Any) -> Any:
    return emit_call(builder, f"llvm.x86.avx512.vpdpbusd.{32 * totals.type.count}", totals.type, [totals, right, left])


def _emit_avx2(builder: Any, totals: Any, left: Any, right: Any) -> Any:
    operands = [_emit_view(builder, left, 16), _emit_view(builder, right, 16)]
    return builder.add(totals, emit_call(builder, "llvm.x86.avx2.pmadd.wd", totals.type, operands))


def _emit_neon(builder: Any, totals: Any, left: Any, right: Any) -> Any:
    operands = [totals, _emit_view(builder, right, 8), _emit_view(builder, left, 8)]
    return emit_call(builder, "llvm.aarch64.neon.sdot.v4i32.v16i8", totals.type, operands)


def _emit_portable(builder: Any, totals: Any, left: Any, right: Any) -> Any:
    count = 2 * totals.type.count
    products = builder.mul(
        *(builder.sext(_emit_view(builder, words, 16), ir.VectorType(INT32, count)) for words in (left, right))
    )
    even, odd = (emit_shuffle(builder, products, products, range(start, count, 2)) for start in range(2))
    return builder.add(totals, builder.add(even, odd))


class InstructionSet(NamedTuple):
    name: str  # The LLVM target feature.
    emit_products: Callable[[Any, Any, Any, Any], Any]
    register_lane_count: int
    # The tile of accumulators that fits in the registers.
    tile_row_count: int
    tile_vector_count: int
    has_unsigned_right: bool = False  # The right operand must be stored as code + 128.
    has_wide_codes: bool = False


_ACCELERATED_SETS = (
    InstructionSet("avx512vnni", _emit_vnni, 16, 8, 2, has_unsigned_right=True),
    InstructionSet("avxvnni", _emit_vnni, 8, 4, 1, has_unsigned_right=True),
    InstructionSet("avx2", _emit_avx2, 8, 4, 1, has_wide_codes=True),
    InstructionSet("dotprod", _emit_neon, 4, 4, 1),
)
INSTRUCTION_SET = next(
    (candidate for candidate in _ACCELERATED_SETS if candidate.name in TARGET_FEATURES),
    InstructionSet("portable", _emit_portable, 4, 2, 1, has_wide_codes=True),
)
CODE_BYTES = 2 if INSTRUCTION_SET.has_wide_codes else 1


@define_intrinsic
def add_dot_products(typing_context: Any, totals: Any, left: Any, right: Any) -> Any:
    """Add to each lane of `totals` the dot product of that word of `left` and `right`."""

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
def encode_words(typing_context: Any, words: Any) -> Any:
    """Return the tuple of vectors in which `add_dot_products` expects the codes of `words`."""

    def emit_code(context: Any, builder: Any, signature: Any, vectors: Any) -> Any:
        if INSTRUCTION_SET.has_wide_codes:
            pairs = _emit_view(builder, vectors[0], 16)
            shift = pairs.type([8] * pairs.type.count)
            vectors = [
                builder.bitcast(builder.ashr(codes, shift), vectors[0].type)
                for codes in (builder.shl(pairs, shift), pairs)
            ]
        return context.make_tuple(builder, signature.return_type, vectors)

    return types.UniTuple(INTEGER_VECTOR, CODE_BYTES)(INTEGER_VECTOR), emit_code


def _emit_byte_shuffle(builder: Any, first: Any, second: Any, indices: list[int]) -> Any:
    if "avx512vbmi" in TARGET_FEATURES:  # LLVM would choose three instructions.
        return emit_assembly(builder, "vpermt2b $2, $1, $0", "=v,v,v,0", [first.type(indices), second, first])
    return emit_shuffle(builder, first, second, indices)


def _define_packing(locate_lane: Callable[[int, int], tuple[int, int]]) -> Callable[..., Any]:
    """Return an intrinsic that packs the low bytes of four vectors. `locate_lane(word, byte)` is (vector, lane)."""
    sources = [locate_lane(word, byte) for word in range(LANE_COUNT) for byte in range(CODES_PER_WORD)]
    pair_order = [(vector % 2 * LANE_COUNT + lane) * CODES_PER_WORD for vector, lane in sources]
    final_order = [vector // 2 * len(sources) + index for index, (vector, _) in enumerate(sources)]

    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        codes = [_emit_view(builder, vector, 8) for vector in unpack_tuple(builder, arguments[0])]
        low, high = (_emit_byte_shuffle(builder, codes[index], codes[index + 1], pair_order) for index in (0, 2))
        return builder.bitcast(emit_shuffle(builder, low, high, final_order), ir.VectorType(INT32, LANE_COUNT))

    return define_intrinsic(lambda typing_context, quad: (INTEGER_VECTOR(quad), emit_code))


# Word `c` holds column `c` of a quad.
pack_columns = _define_packing(lambda word, byte: (byte, word))
# Word `4 * q + r` holds quarter `q` of row `r` of a quad.
pack_rows = _define_packing(lambda word, byte: (word % CODES_PER_WORD, word - word % CODES_PER_WORD + byte))
