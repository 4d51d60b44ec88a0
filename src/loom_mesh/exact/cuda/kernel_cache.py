"""Triton's disk cache with checksums. A corrupt, truncated or unwritable cache only costs a compilation."""

import functools
import hashlib
import tempfile
from pathlib import Path
from typing import Any

from triton.runtime.cache import FileCacheManager

_CHECKSUM_SUFFIX = ".sha256"


@functools.cache
def _get_temporary_directory() -> tempfile.TemporaryDirectory[str]:
    """Triton reads its results back from files, so it cannot compile without a directory."""
    return tempfile.TemporaryDirectory(prefix="loom-triton-")


def _compute_checksum(path: str) -> bytes:
    return hashlib.sha256(Path(path).read_bytes()).digest()


def _is_intact(path: str) -> bool:
    try:
        return _compute_checksum(path) == Path(path + _CHECKSUM_SUFFIX).read_bytes()
    except OSError:
        return False


class CheckedCacheManager(FileCacheManager):  # type: ignore[misc]
    def __init__(self, key: str, **options: bool) -> None:
        self.cache_dir: str
        try:
            super().__init__(key, **options)
            tempfile.TemporaryFile(dir=self.cache_dir).close()
        except OSError:
            self.cache_dir = str(Path(_get_temporary_directory().name, key))
            Path(self.cache_dir).mkdir(exist_ok=True)

    def get_file(self, filename: str) -> str | None:
        path: str | None = super().get_file(filename)
        return path if path and _is_intact(path) else None

    def get_group(self, filename: str) -> dict[str, str] | None:
        paths = super().get_group(filename) if self.get_file(f"__grp__{filename}") else None
        return paths if paths and all(map(_is_intact, paths.values())) else None

    def put(self, data: Any, filename: str, binary: bool = True) -> str:
        path: str = super().put(data, filename, binary)
        super().put(_compute_checksum(path), filename + _CHECKSUM_SUFFIX)
        return path
