"""Runs an elementwise formula on any backend: NumPy calls it, and the others compile its trace to one fused kernel.

A formula takes float32 values and returns a tuple of them. It may use + - * /, negation, `abs`, `!=` (which gives 0 or
1) and the primitives `select_maximum`, `select_minimum` and `compute_sqrt`. Its first operand is a matrix. The others
are floats, or matrices that broadcast to its shape. Integer operands are converted to float32. A result that is stored
as an integer must be one in the range of its type; see `round_to_codes`.
"""

import functools
import hashlib
import linecache
import math
import threading
from collections.abc import Callable, Sequence
from typing import Any, Literal, TypeAlias

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.formulas import MIN_MAGNITUDE, ROUNDING_OFFSET, Values, clip_values
from loom_mesh.exact.interface import Backend, Tensor
from loom_mesh.exact.streams import use_copy_stream

Formula: TypeAlias = Callable[..., tuple[Values, ...]]
# Both reduce each row to integers, so the order cannot matter. "maximum" compares the bits of non-negative floats.
_Reduction: TypeAlias = Literal["store", "maximum", "sum"]
_OperandType: TypeAlias = tuple[Any, bool, bool] | None  # The dtype, and whether rows and columns vary; None: a float.

_TRITON_BLOCK_LENGTH = 1024
_MAX_MAGNITUDE = 2.0**40
_SQUARE_SCALE = 2.0**11  # The largest square is then 2**22, which ROUNDING_OFFSET can still round.
# For each operation: the numba expression and the Triton expression.
_TEMPLATES = {
    "add": ("{} + {}",) * 2,
    "subtract": ("{} - {}",) * 2,
    "multiply": ("{} * {}",) * 2,
    "negative": ("-{}",) * 2,
    "absolute": ("abs({})", "tl.abs({})"),
    "not_equal": ("np.float32({} != {})", "({} != {}).to(tl.float32)"),
    "divide": ("{} / {}", "tl.div_rn({}, {})"),
    "sqrt": ("np.sqrt({})", "tl.sqrt_rn({})"),
    "greater": ("{} > {}",) * 2,
    "less": ("{} < {}",) * 2,
    "where": ("{1} if {0} else {2}", "tl.where({}, {}, {})"),
    "constant": ("np.float32({})", "tl.full((1,), {}, tl.float32)"),
    "load": ("np.float32({0}[{1}, {2}])", "tl.load({0} + {1} * {3} + {2} + 0 * column, mask, 1).to(tl.float32)"),
    "store": ("{}[row, column] = {}", "tl.store({} + row * width + column, {}, mask)"),
    "reduce_maximum": (
        "peak = max(peak, np.float32({1}).view(np.int32))",
        "tl.atomic_max({0} + row, tl.max(tl.where(mask, {1}.to(tl.int32, bitcast=True), 0)).to(tl.int64))",
    ),
    "reduce_sum": (
        "total += np.int32({1})",
        "tl.atomic_add({0} + row, tl.sum(tl.where(mask, {1}.to(tl.int32), 0).to(tl.int64)))",
    ),
}
_NUMBA_KERNEL = """def run_kernel({parameters}):
  for row in range(operand0.shape[0]):
   {row_lines}
   peak, total = np.int32(0), 0
   for column in range(operand0.shape[1]):
    {lines}
   {row_result}
"""
_TRITON_KERNEL = f"""def run_kernel({{parameters}}, width):
    row = tl.program_id(0).to(tl.int64)
    column = tl.program_id(1) * {_TRITON_BLOCK_LENGTH} + tl.arange(0, {_TRITON_BLOCK_LENGTH})
    mask = column < width
    {{row_lines}}
    {{lines}}
"""
_MAX_SCRATCH_LENGTH = 2**24
_MIN_STREAMED_COPY_BYTES = 2**18
_build_lock = threading.Lock()
_scratch_buffers = threading.local()


def round_to_codes(values: Values, limit: Values) -> Values:
    """Return the nearest integers, ties to even, of magnitude `limit` at most."""
    return clip_values(values, limit) + ROUNDING_OFFSET - ROUNDING_OFFSET


class _Tracer(np.lib.mixins.NDArrayOperatorsMixin):
    """One value of a formula. Creating it appends its assignment to `lines`."""

    def __init__(self, lines: list[str], is_triton: bool, operation: str, *operands: object) -> None:
        self._lines, self._is_triton, self.name = lines, is_triton, f"value{len(lines)}"
        lines.append(f"{self.name} = {_TEMPLATES[operation][is_triton].format(*operands)}")

    def __array_ufunc__(self, function: np.ufunc, method: str, *operands: Any, **options: Any) -> "_Tracer":
        return self.__array_function__(function, (), operands, options)

    def __array_function__(self, function: Any, types: Any, operands: Sequence[Any], options: Any) -> "_Tracer":
        format_constant = _TEMPLATES["constant"][self._is_triton].format
        names = [item.name if isinstance(item, _Tracer) else format_constant(float(item)) for item in operands]
        return _Tracer(self._lines, self._is_triton, function.__name__, *names)


def _print_kernel(
    formula: Formula, operand_types: tuple[_OperandType, ...], reduction: _Reduction, is_triton: bool
) -> str:
    lines: list[str] = []
    names, operands, row_lines = [f"operand{index}" for index in range(len(operand_types))], [], []
    for name, operand_type in zip(names, operand_types, strict=True):
        _, has_rows, has_columns = operand_type or (None, False, False)
        position = ("row" if has_rows else 0, *(("column", "width") if has_columns else (0, 1)))
        operands.append(_Tracer(lines, is_triton, "load" if operand_type else "constant", name, *position))
        if not has_columns:
            row_lines.append(lines[-1])
    template = _TEMPLATES[reduction if reduction == "store" else f"reduce_{reduction}"][is_triton]
    for index, result in enumerate(formula(*operands)):
        names.append(f"output{index}")
        lines.append(template.format(names[-1], result.name))
    return (_TRITON_KERNEL if is_triton else _NUMBA_KERNEL).format(
        parameters=", ".join(names),
        row_lines="; ".join(row_lines),
        lines="; ".join(line for line in lines if line not in row_lines),
        row_result="" if reduction == "store" else "output0[row, 0] = peak + total",
    )


@functools.cache
def _build_kernel(
    formula: Formula,
    operand_types: tuple[_OperandType, ...],
    output_dtypes: tuple[Any, ...],
    reduction: _Reduction,
    is_triton: bool,
) -> Any:
    source = _print_kernel(formula, operand_types, reduction, is_triton)
    name = f"{formula.__name__}_{hashlib.sha256(f'{source}{operand_types}{output_dtypes}'.encode()).hexdigest()[:12]}"
    namespace: dict[str, Any] = {"__name__": __name__, "np": np}
    if is_triton:
        import triton

        namespace["tl"] = triton.language
        linecache.cache[f"<{name}>"] = (len(source), None, source.splitlines(True), name)  # Triton reads the source.
        exec(compile(source, f"<{name}>", "exec"), namespace)
        return triton.jit(namespace["run_kernel"])
    import numba

    from loom_mesh.exact.cpu.compiler import FLOAT, compile_kernel

    exec(compile(source, __file__, "exec"), namespace)  # numba caches only the functions of an existing file.
    namespace["run_kernel"].__qualname__ = name
    return compile_kernel(
        *(numba.types.Array(numba.from_dtype(item[0]), 2, "C", True) if item else FLOAT for item in operand_types),
        *(numba.types.Array(numba.from_dtype(dtype), 2, "C") for dtype in output_dtypes),
    )(namespace["run_kernel"])


def _run_formula(
    backend: Backend, formula: Formula, operands: Sequence[Any], outputs: Sequence[Tensor], reduction: _Reduction
) -> None:
    if backend.name == "numpy":
        results = formula(*(np.asarray(operand, np.float32) for operand in operands))
        if reduction == "maximum":
            results = (results[0].view(np.int32).max(1, keepdims=True),)
        elif reduction == "sum":
            results = (results[0].astype(np.int64).sum(1, keepdims=True),)
        for output, result in zip(outputs, results, strict=True):
            output[...] = result
        return
    is_triton = backend.name == "cuda"
    if is_triton:
        operands = [upload_tensor(backend, item) if isinstance(item, np.ndarray) else item for item in operands]
    types = [None if type(item) is float else (item.dtype, len(item) > 1, item.shape[1] > 1) for item in operands]
    with _build_lock:
        kernel = _build_kernel(formula, tuple(types), tuple([item.dtype for item in outputs]), reduction, is_triton)
    if is_triton:
        from loom_mesh.exact.cuda.arithmetic import launch_kernel

        row_count, width = operands[0].shape
        operands = [item if type(item) is float else item.contiguous() for item in operands]
        launch_kernel(kernel, (row_count, -(-width // _TRITON_BLOCK_LENGTH)), *operands, *outputs, width)
    else:
        kernel(*operands, *outputs)


def allocate_tensor(backend: Backend, shape: tuple[int, ...], dtype: str) -> Tensor:
    """Return an uninitialized tensor in the backend's memory."""
    if backend.name != "cuda":
        return np.empty(shape, dtype)
    import torch

    return backend.create_zeros((0,)).new_empty(shape, dtype=getattr(torch, dtype))


def get_scratch_matrix(backend: Backend, name: str, shape: tuple[int, ...]) -> Tensor:
    """Return an uninitialized float32 matrix, which the calling thread's next call with `name` may overwrite.

    The C library maps each large array anew, and unmaps it while the caller holds the GIL.
    """
    buffers, length = vars(_scratch_buffers), math.prod(shape)
    if backend.name == "cuda" or length > _MAX_SCRATCH_LENGTH:
        return allocate_tensor(backend, shape, "float32")
    if len(buffers.get(name, ())) < length:
        buffers[name] = np.empty(length, np.float32)
    return buffers[name][:length].reshape(shape)


def upload_tensor(backend: Backend, values: NDArray[Any]) -> Tensor:
    """Return `values` in the backend's memory, with their dtype. On a CPU, that is `values` itself."""
    if backend.name != "cuda":
        return values
    copy_tensor(values, result := allocate_tensor(backend, values.shape, values.dtype.name))
    return result


def download_tensor(values: Tensor) -> NDArray[Any]:
    if isinstance(values, np.ndarray):
        return values
    copy_tensor(values, result := np.empty(values.shape, get_dtype(values)))
    return result


def copy_tensor(source: Tensor, target: Tensor) -> None:
    """Each is a tensor or a NumPy array. An array is free for other uses on return."""
    if isinstance(source, np.ndarray) and isinstance(target, np.ndarray):
        target[...] = source
        return
    import torch

    is_download = isinstance(target, np.ndarray)
    source, target = (torch.from_numpy(item) if isinstance(item, np.ndarray) else item for item in (source, target))
    if source.is_cuda != target.is_cuda and source.nbytes >= _MIN_STREAMED_COPY_BYTES and source.is_contiguous():
        with use_copy_stream():
            target.copy_(source)
    else:  # A blocking upload would wait for every queued kernel. The driver stages pageable memory before it returns.
        target.copy_(source, non_blocking=not is_download)


def get_dtype(values: Tensor) -> np.dtype[Any]:
    return values.dtype if isinstance(values, np.ndarray) else np.dtype(str(values.dtype).removeprefix("torch."))


def gather_elements(values: Tensor, indices: Tensor) -> NDArray[Any]:
    """Return the entries of the flattened `values` at int64 `indices`, which are in the same memory."""
    return download_tensor(values.take(indices))


def scatter_elements(target: Tensor, indices: Tensor, values: Tensor) -> None:
    """Set the entries of the flattened `target` at distinct `indices`. `values` may be a number."""
    target.reshape(-1)[indices] = values


def map_elements(
    backend: Backend, formula: Formula, operands: Sequence[Any], *outputs: Tensor | str
) -> Sequence[Tensor]:
    """Return the results of `formula`. Each of `outputs` is a contiguous tensor to fill, or the dtype of a new one.

    Matrices among `operands` are contiguous, and in the backend's memory or in NumPy arrays.
    """
    tensors = [allocate_tensor(backend, operands[0].shape, item) if type(item) is str else item for item in outputs]
    _run_formula(backend, formula, operands, tensors, "store")
    return tensors


def measure_row_maxima(backend: Backend, formula: Formula, operands: Sequence[Any]) -> Tensor:
    """Return the float32 column of the largest result of `formula` in each row. No result may be negative."""
    totals = allocate_tensor(backend, (len(operands[0]), 1), "int64")
    totals[:] = 0
    _run_formula(backend, formula, operands, [totals], "maximum")
    if isinstance(totals, np.ndarray):
        return totals.astype(np.int32).view(np.float32)
    import torch

    return totals.int().view(torch.float32)


def scale_values(values: Values, row_scale: Values, column_scale: Values) -> Values:
    """Return a finite product, even if `values` has infinities or NaN."""
    return clip_values(values, _MAX_MAGNITUDE) * (row_scale * column_scale)


def _compute_magnitude(values: Values, row_scale: Values, column_scale: Values) -> tuple[Values]:
    return (abs(scale_values(values, row_scale, column_scale)),)


def _compute_square(values: Values, row_scale: Values, column_scale: Values, scale: Values) -> tuple[Values]:
    scaled = scale_values(values, row_scale, column_scale) * scale
    return (scaled * scaled + ROUNDING_OFFSET - ROUNDING_OFFSET,)


def measure_rms(backend: Backend, values: Tensor, row_scales: Any = 1.0, column_scales: Any = 1.0) -> float:
    """Return the RMS of `scale_values`, or MIN_MAGNITUDE if that is larger."""
    operands, totals = (values, row_scales, column_scales), allocate_tensor(backend, (len(values), 1), "int64")
    totals[:] = 0
    _run_formula(backend, _compute_magnitude, operands, [totals], "maximum")
    magnitude_bound = math.ldexp(1, (int(totals.max()) >> 23) - 126)
    scale = _SQUARE_SCALE / max(magnitude_bound, MIN_MAGNITUDE)
    totals[:] = 0
    _run_formula(backend, _compute_square, (*operands, scale), [totals], "sum")
    return max(math.sqrt(int(totals.sum()) / math.prod(values.shape)) / scale, MIN_MAGNITUDE)
