"""A 16-lane vector type and pointer arithmetic for numba kernels.

LLVM maps a vector to one AVX-512 register, two AVX2 registers or four SSE or NEON registers. Operators work lane by
lane. A scalar operand is first converted to the lane type, as NumPy does with Python scalars.
"""

import operator
from collections.abc import Callable, Sequence
from typing import Any, TypeAlias

from llvmlite import binding, ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable

from loom_mesh.exact import formulas
from loom_mesh.exact.cpu.compiler import compile_inline

LANE_COUNT = 16
Vector: TypeAlias = Any
Pointer: TypeAlias = Any


class VectorType(types.Type):
    def __init__(self, lane_type: Any) -> None:
        self.lane_type = lane_type
        super().__init__(f"Vector({lane_type})")


@register_model(VectorType)
class _VectorModel(models.PrimitiveModel):
    def __init__(self, manager: Any, vector_type: VectorType) -> None:
        lane_type = manager.lookup(vector_type.lane_type).get_value_type()
        super().__init__(manager, vector_type, ir.VectorType(lane_type, LANE_COUNT))  # type: ignore[no-untyped-call]


FLOAT_VECTOR, INTEGER_VECTOR = VectorType(types.float32), VectorType(types.int32)
INT32 = ir.IntType(32)
# The decorated function receives argument types, and returns a signature and a function that emits LLVM IR.
define_intrinsic: Callable[[Callable[..., Any]], Callable[..., Any]] = intrinsic
unpack_tuple: Callable[[Any, Any], list[Any]] = cgutils.unpack_tuple


def emit_call(builder: Any, name: str, result_type: Any, arguments: Sequence[Any], **options: Any) -> Any:
    function_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), arguments, **options)


def emit_assembly(builder: Any, instruction: str, constraints: str, arguments: Sequence[Any]) -> Any:
    """Emit an instruction that accesses no memory and returns the type of its first argument."""
    function_type = ir.FunctionType(arguments[0].type, [argument.type for argument in arguments])
    return builder.call(
        ir.InlineAsm(function_type, instruction, constraints), arguments, attrs=("readnone", "nounwind")
    )


def emit_shuffle(builder: Any, first: Any, second: Any, indices: Sequence[int]) -> Any:
    return builder.shuffle_vector(first, second, ir.VectorType(INT32, len(indices))(list(indices)))


def _emit_broadcast(context: Any, builder: Any, value: Any, value_type: Any, vector_type: VectorType) -> Any:
    if value_type == vector_type:
        return value
    lane = context.cast(builder, value, value_type, vector_type.lane_type)
    vector = builder.insert_element(context.get_value_type(vector_type)(None), lane, INT32(0))
    return emit_shuffle(builder, vector, vector, [0] * LANE_COUNT)


def _define_binary(function: Any, emitters: dict[VectorType, Callable[..., Any]]) -> None:
    def infer_type(left: Any, right: Any) -> Any:
        vector_types = [operand for operand in {left, right} if not isinstance(operand, types.Number)]
        return vector_types[0] if len(vector_types) == 1 and vector_types[0] in emitters else None

    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        operands = zip(arguments, signature.args, strict=True)
        vectors = (_emit_broadcast(context, builder, *operand, signature.return_type) for operand in operands)
        return emitters[signature.return_type](builder, *vectors)

    type_callable(function)(lambda context: infer_type)
    for operand_types in ((VectorType, VectorType), (VectorType, types.Number), (types.Number, VectorType)):
        lower_builtin(function, *operand_types)(emit_code)


def _define_unary(function: Any, emit_code: Callable[[Any, Any], Any]) -> None:
    type_callable(function)(lambda context: lambda values: values if values == FLOAT_VECTOR else None)
    lower_builtin(function, VectorType)(lambda context, builder, signature, arguments: emit_code(builder, *arguments))


def _define_selection(function: Any, comparison: str) -> None:
    def emit_code(builder: Any, left: Any, right: Any) -> Any:
        return builder.select(builder.fcmp_ordered(comparison, left, right), left, right)

    _define_binary(function, {FLOAT_VECTOR: emit_code})


def _define_bit_operation(function: Any, emit_operation: Any, operand: int) -> None:
    def emit_code(builder: Any, values: Any) -> Any:
        bits = builder.bitcast(values, ir.VectorType(INT32, LANE_COUNT))
        return builder.bitcast(emit_operation(builder, bits, bits.type([operand] * LANE_COUNT)), values.type)

    _define_unary(function, emit_code)


def _define_operators() -> None:
    for name in ("add", "sub", "mul", "truediv", "and", "or", "xor", "lshift", "rshift"):
        emitters = {}
        if float_instruction := {"add": "fadd", "sub": "fsub", "mul": "fmul", "truediv": "fdiv"}.get(name):
            emitters[FLOAT_VECTOR] = emitters[VectorType(types.float64)] = getattr(ir.IRBuilder, float_instruction)
        if name != "truediv":
            instruction = {"and": "and_", "or": "or_", "lshift": "shl", "rshift": "ashr"}.get(name, name)
            emitters[INTEGER_VECTOR] = getattr(ir.IRBuilder, instruction)
        _define_binary(getattr(operator, f"__{name}__"), emitters)
        _define_binary(getattr(operator, f"__i{name}__"), emitters)
    _define_unary(operator.neg, ir.IRBuilder.fneg)
    _define_unary(abs, lambda builder, values: emit_call(builder, "llvm.fabs.v16f32", values.type, [values]))


def _define_formulas() -> None:
    _define_selection(formulas.select_maximum, ">")
    _define_selection(formulas.select_minimum, "<")
    _define_unary(
        formulas.compute_sqrt, lambda builder, values: emit_call(builder, "llvm.sqrt.v16f32", values.type, [values])
    )
    _define_bit_operation(formulas.clear_mantissa, ir.IRBuilder.and_, formulas.EXPONENT_MASK)
    _define_bit_operation(formulas.shift_into_exponent, ir.IRBuilder.shl, 23)
    for formula in (
        formulas.clip_values,
        formulas.compute_step,
        formulas.compute_exp,
        formulas.compute_inverse_rms,
        formulas.compute_sigmoid,
        formulas.compute_swiglu,
        formulas.compute_swiglu_gradients,
        formulas.rotate_pair,
    ):
        compile_inline(formula)


binding.initialize_native_asmparser()
_define_operators()
_define_formulas()


@define_intrinsic
def prevent_inlining(typing_context: Any) -> Any:
    """Keep LLVM from copying the calling subroutine into its callers, which only lengthens compilation."""
    return types.void(), lambda context, builder, signature, arguments: builder.function.attributes.add("noinline")


@define_intrinsic
def hide_value(typing_context: Any, value: Any) -> Any:
    """Return a pointer or integer unchanged, as a value whose origin LLVM does not know.

    LLVM otherwise keeps one induction variable per row of a tile and partially unrolls the enclosing loop. In short
    loops, spilling and updating these takes more instructions than the arithmetic.
    """

    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return emit_assembly(builder, "", "=r,0", arguments)

    return value(value), emit_code


@define_intrinsic
def get_pointer(typing_context: Any, array: Any) -> Any:
    """The pointer does not keep `array` alive, so `array` must be an argument of the kernel."""

    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return context.make_array(array)(context, builder, arguments[0]).data

    return types.CPointer(array.dtype)(array), emit_code


def emit_load(context: Any, builder: Any, address: Any, vector_type: VectorType) -> Any:
    return builder.load(builder.bitcast(address, context.get_value_type(vector_type).as_pointer()), align=1)


def emit_store(builder: Any, address: Any, vector: Any) -> None:
    builder.store(vector, builder.bitcast(address, vector.type.as_pointer()), align=1)


@define_intrinsic
def load_vector(typing_context: Any, pointer: Any, offset: Any) -> Any:
    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return emit_load(context, builder, builder.gep(arguments[0], arguments[1:]), signature.return_type)

    return VectorType(pointer.dtype)(pointer, types.intp), emit_code


@define_intrinsic
def store_vector(typing_context: Any, pointer: Any, offset: Any, values: Any) -> Any:
    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        emit_store(builder, builder.gep(arguments[0], arguments[1:2]), arguments[2])

    return types.void(pointer, types.intp, VectorType(pointer.dtype)), emit_code


@define_intrinsic
def fill_vector(typing_context: Any, value: Any) -> Any:
    """Return an int32 vector for an integer `value`, and a float32 vector for a float."""
    result = INTEGER_VECTOR if isinstance(value, types.Integer) else FLOAT_VECTOR

    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return _emit_broadcast(context, builder, arguments[0], value, result)

    return result(value), emit_code


def _emit_bitcast(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    return builder.bitcast(arguments[0], context.get_value_type(signature.return_type))


@define_intrinsic
def view_as_integers(typing_context: Any, values: Any) -> Any:
    return INTEGER_VECTOR(FLOAT_VECTOR), _emit_bitcast


@define_intrinsic
def view_as_floats(typing_context: Any, values: Any) -> Any:
    return FLOAT_VECTOR(INTEGER_VECTOR), _emit_bitcast


def emit_larger(builder: Any, left: Any, right: Any) -> Any:
    bits = [builder.bitcast(vector, ir.VectorType(INT32, LANE_COUNT)) for vector in (left, right)]
    return builder.bitcast(emit_call(builder, "llvm.smax.v16i32", bits[0].type, bits), left.type)


@define_intrinsic
def select_larger(typing_context: Any, left: Any, right: Any) -> Any:
    """Return the maximum of two vectors of magnitudes. They are compared as integers, so NaN is the largest."""
    return FLOAT_VECTOR(FLOAT_VECTOR, FLOAT_VECTOR), lambda context, builder, signature, arguments: emit_larger(
        builder, *arguments
    )


def _emit_conversion(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    source, target = signature.args[0], signature.return_type
    if source == target:
        return arguments[0]
    convert = (
        builder.sitofp if source == INTEGER_VECTOR else builder.fpext if source == FLOAT_VECTOR else builder.fptrunc
    )
    return convert(arguments[0], context.get_value_type(target))


@define_intrinsic
def convert_lanes(typing_context: Any, values: Any, target: Any) -> Any:
    """Convert to the float type `target`, or to the element type of `target` if it is a pointer."""
    return VectorType(target.dtype)(values, target), _emit_conversion


@define_intrinsic
def find_lane_maximum(typing_context: Any, values: Any) -> Any:
    def emit_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return emit_call(builder, "llvm.vector.reduce.fmax.v16f32", ir.FloatType(), arguments, fastmath=("nnan",))

    return types.float32(FLOAT_VECTOR), emit_code
