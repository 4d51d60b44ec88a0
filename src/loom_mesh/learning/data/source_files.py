"""Finding and reading source files."""

import codecs
import os
from collections.abc import Sequence
from pathlib import Path

from loom_mesh.learning.data.config import DataError


def find_files(directory: Path, suffixes: Sequence[str]) -> list[Path]:
    """Return the regular files with one of `suffixes`, recursively, without hidden files and directories."""

    def raise_error(error: OSError) -> None:
        raise error

    lowercase_suffixes = tuple(suffix.lower() for suffix in suffixes)
    paths = []
    for parent, directory_names, file_names in os.walk(directory, onerror=raise_error):
        directory_names[:] = [name for name in directory_names if not name.startswith(".")]
        for name in file_names:
            if not name.startswith(".") and name.lower().endswith(lowercase_suffixes) and Path(parent, name).is_file():
                paths.append(Path(parent, name))
    if not paths:
        raise DataError(f"{directory} contains no file with one of the suffixes {' '.join(suffixes)}")
    return paths


def read_source_file(path: Path) -> bytes:
    """Return the file without its byte order mark and with LF line endings, so checkouts on all platforms agree."""
    return path.read_bytes().removeprefix(codecs.BOM_UTF8).replace(b"\r\n", b"\n").replace(b"\r", b"\n")
