"""Finding and reading source files."""

import codecs
import os
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

from loom_mesh.learning.data.config import DataError


def has_suffix(file_name: str, suffixes: Sequence[str]) -> bool:
    return file_name.lower().endswith(tuple(map(str.lower, suffixes)))


def find_files(directory: Path, suffixes: Sequence[str], omitted_counts: Counter[str] | None = None) -> list[Path]:
    return list(iterate_files(directory, suffixes, Counter() if omitted_counts is None else omitted_counts))


def iterate_files(directory: Path, suffixes: Sequence[str], omitted_counts: Counter[str]) -> Iterator[Path]:
    """Yield the regular files with one of `suffixes`, recursively. Count all other entries by kind."""

    def raise_error(error: OSError) -> None:
        raise error

    has_files = False
    for parent, directory_names, file_names in os.walk(directory, onerror=raise_error):
        for name in [*directory_names, *file_names]:
            path = Path(parent, name)
            if name.startswith("."):
                omitted_counts["hidden"] += 1
            elif path.is_file():
                if has_suffix(name, suffixes):
                    has_files = True
                    yield path
                else:
                    omitted_counts[path.suffix.lower() or "without a suffix"] += 1
            elif path.is_symlink() or not path.is_dir():
                omitted_counts["links or special files"] += 1
        directory_names[:] = [name for name in directory_names if not name.startswith(".")]
    if not has_files:
        raise DataError(f"{directory} contains no file with one of the suffixes {' '.join(suffixes)}")


def normalize_content(content: bytes) -> bytes:
    """Remove the byte order mark and convert line endings to LF, so that checkouts on all platforms agree."""
    return content.removeprefix(codecs.BOM_UTF8).replace(b"\r\n", b"\n").replace(b"\r", b"\n")


def read_source_file(path: Path) -> bytes:
    return normalize_content(path.read_bytes())
