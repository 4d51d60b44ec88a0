"""numba's disk cache with checksums. A corrupt, truncated or unwritable cache only costs a compilation."""

import contextlib
import hashlib
import pickle
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
from numba.core import serialize
from numba.core.caching import FunctionCache

Function = TypeVar("Function", bound=Callable[..., Any])

# fastmath stays off: it would permit FMA contraction and reassociation.
COMPILER_OPTIONS: dict[str, Any] = {"nogil": True, "error_model": "numpy", "no_cfunc_wrapper": True}
_CHECKSUM_BYTES = 32


class _CheckedFiles:
    """Replaces numba's index with one file per overload. Its checksum also covers the key and `version`."""

    def __init__(self, path_prefix: Path, version: str) -> None:
        self._path_prefix, self._version = path_prefix, version

    def _get_path(self, key: object) -> Path:
        return Path(f"{self._path_prefix}.{hashlib.sha256(repr(key).encode()).hexdigest()[:16]}.nbc")

    def _compute_checksum(self, key: object, payload: bytes) -> bytes:
        return hashlib.sha256(f"{key!r} {self._version}".encode() + payload).digest()

    def load(self, key: object) -> Any:
        content = self._get_path(key).read_bytes()
        checksum, payload = content[:_CHECKSUM_BYTES], content[_CHECKSUM_BYTES:]
        return pickle.loads(payload) if checksum == self._compute_checksum(key, payload) else None

    def save(self, key: object, compiled_code: object) -> None:
        payload, temporary_path = serialize.dumps(compiled_code), self._path_prefix.with_name(uuid.uuid4().hex)
        try:
            temporary_path.write_bytes(self._compute_checksum(key, payload) + payload)
            temporary_path.replace(self._get_path(key))
        finally:
            temporary_path.unlink(missing_ok=True)


class _CheckedCache(FunctionCache):
    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function)  # type: ignore[no-untyped-call]
        version = f"{numba.__version__} {self._impl.locator.get_source_stamp()!r}"
        self._cache_file: Any = _CheckedFiles(Path(self.cache_path, self._impl.filename_base), version)

    def _guard_against_spurious_io_errors(self) -> Any:
        return contextlib.suppress(OSError)


def compile_cached(function: Function) -> Function:
    """Use this instead of `numba.njit(cache=True)`. The function compiles at its first call and releases the GIL."""
    create_kernel: Any = numba.njit(**COMPILER_OPTIONS)
    kernel = create_kernel(function)
    with contextlib.suppress(RuntimeError):  # No cache directory is writable.
        kernel._cache = _CheckedCache(function)
    return cast(Function, kernel)
