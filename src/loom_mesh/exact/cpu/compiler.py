"""Compilation settings of the CPU kernels."""

import hashlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, cast

import numba
from numba import types
from numba.core.codegen import get_host_cpu_features
from numba.extending import register_jitable

from loom_mesh.exact import formulas
from loom_mesh.exact.kernel_cache import COMPILER_OPTIONS, Function, compile_cached

# Parameter types of kernels.
INPUT = types.Array(types.float32, 2, "C", readonly=True)
STRIDED_INPUT = types.Array(types.float32, 2, "A", readonly=True)
STRIDED_STACK = types.Array(types.float32, 3, "A", readonly=True)
OUTPUT = types.Array(types.float32, 2, "C")
WIDE_OUTPUT = types.Array(types.float64, 2, "C")
INDICES = types.Array(types.int64, 1, "C", readonly=True)
INTEGER, FLOAT, BOOLEAN = types.int64, types.float32, types.boolean


def _read_target_features() -> frozenset[str]:
    """Return the instruction set extensions that numba compiles for, which NUMBA_CPU_FEATURES can restrict."""
    override = vars(numba.config)["CPU_FEATURES"]
    features = get_host_cpu_features() if override is None else override
    return frozenset(feature[1:] for feature in features.split(",") if feature.startswith("+"))


def _compute_cache_key() -> str:
    sources = [Path(formulas.__file__), *sorted(Path(__file__).parent.glob("*.py"))]
    content = b"".join(map(Path.read_bytes, sources)) + ",".join(sorted(TARGET_FEATURES)).encode()
    return hashlib.sha256(content).hexdigest()[:12]


TARGET_FEATURES = _read_target_features()
_CACHE_KEY = _compute_cache_key()


def compile_kernel(*parameter_types: Any) -> Callable[[Function], Function]:
    """Compile an entry point, or load it from the disk cache. It releases the GIL and checks no bounds."""

    def compile_function(function: Function) -> Function:
        # numba names cache files after __qualname__, and does not notice changes to callees in other files.
        function.__qualname__ += f"_{_CACHE_KEY}"
        kernel: Any = compile_cached(function)
        kernel.compile(parameter_types)
        kernel.disable_compile()
        return cast(Function, kernel)

    return compile_function


def compile_inline(function: Function) -> Function:
    """Make `function` callable from kernels, inlined at each call."""
    return register_jitable(forceinline=True, **COMPILER_OPTIONS)(function)


def compile_subroutine(function: Function) -> Function:
    """Make `function` callable from kernels."""
    return register_jitable(forceinline=False, **COMPILER_OPTIONS)(function)
