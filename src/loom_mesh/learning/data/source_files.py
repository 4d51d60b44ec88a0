"""Finding and reading source files."""

import codecs
import os
from collections.abc import Sequence
from pathlib import Path

from loom_mesh.learning.data.config import DataError


def has_suffix(file_name: str, suffixes: Sequence[str]) -> bool:
    return file_name.lower().endswith(tuple(map(str.lower, suffixes)))


def find_files(directory: Path, suffixes: Sequence[str]) -> list[Path]:
    """Return the regular files with one of `suffixes`, recursively, without hidden files and directories."""

    def raise_error(error: OSError) -> None:
        raise error

    paths = []
    for parent, directory_names, file_names in os.walk(directory, onerror=raise_error):
        directory_names[:] = [name for name in directory_names if not name.startswith(".")]
        for name in file_names:
            if not name.startswith(".") and has_suffix(name, suffixes) and Path(parent, name).is_file():
                paths.append(Path(parent, name))
    if not paths:
        raise DataError(f"{directory} contains no file with one of the suffixes {' '.join(suffixes)}")
    return paths


def normalize_content(content: bytes) -> bytes:
    """Remove the byte order mark and convert line endings to LF, so that checkouts on all platforms agree."""
    return content.removeprefix(codecs.BOM_UTF8).replace(b"\r\n", b"\n").replace(b"\r", b"\n")


def read_source_file(path: Path) -> bytes:
    return normalize_content(path.read_bytes())
