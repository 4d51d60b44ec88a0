"""The input files of `loom data prepare`. A source tree can have millions, so their list is a temporary database."""

import contextlib
import hashlib
import os
import sqlite3
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from loom_mesh.learning.data.config import DataError
from loom_mesh.learning.data.source_files import has_suffix, iterate_files
from loom_mesh.learning.data.splits import SplitPath, list_split_prefixes

_INSERT_FILE = (
    "INSERT INTO files VALUES (?, ?, ?, ?) "
    "ON CONFLICT (path) DO UPDATE SET split_name = excluded.split_name, sort_key = excluded.sort_key"
)


class InputFiles:
    def __init__(self, database: sqlite3.Connection) -> None:
        self._database = database
        database.execute("CREATE TABLE files (path BLOB UNIQUE, split_name BLOB, sort_key BLOB, size INTEGER)")

    def add_inputs(self, input_paths: Sequence[Path], suffixes: Sequence[str], omitted_counts: Counter[str]) -> None:
        for input_path, prefix in zip(input_paths, list_split_prefixes(input_paths), strict=True):
            if is_directory := input_path.is_dir():
                paths: Iterable[Path] = iterate_files(input_path, suffixes, omitted_counts)
            else:
                _check_named_file(input_path, suffixes)
                paths = [input_path]
            for path in paths:
                relative_path = path.relative_to(input_path).as_posix() if is_directory else path.name
                sort_key = hashlib.sha256(relative_path.encode(errors="surrogateescape")).digest()
                split_name = os.fsencode("/".join((*prefix, relative_path)))
                self._database.execute(_INSERT_FILE, (os.fsencode(path), split_name, sort_key, path.stat().st_size))

    def remove_files(self, paths: Iterable[Path]) -> None:
        self._database.executemany("DELETE FROM files WHERE path = ?", ((os.fsencode(path),) for path in paths))

    def count_files(self) -> int:
        return int(self._database.execute("SELECT count(*) FROM files").fetchone()[0])

    def count_bytes(self) -> int:
        return int(self._database.execute("SELECT total(size) FROM files").fetchone()[0])

    def iterate_split_paths(self) -> Iterator[SplitPath]:
        for path, name in self._database.execute("SELECT path, split_name FROM files"):
            yield SplitPath(os.fsdecode(path), os.fsdecode(name).split("/"))

    def iterate_sizes(self) -> Iterator[tuple[Path, int]]:
        """Order files by the hash of their relative path, so that the validation split is a random sample of files."""
        for path, size in self._database.execute("SELECT path, size FROM files ORDER BY sort_key, rowid"):
            yield Path(os.fsdecode(path)), size


@contextlib.contextmanager
def open_input_files() -> Iterator[InputFiles]:
    try:
        with contextlib.closing(sqlite3.connect("")) as database:
            yield InputFiles(database)
    except sqlite3.Error as error:
        raise OSError(f"cannot store the list of input files in the temporary directory (TMPDIR): {error}") from None


def _check_named_file(path: Path, suffixes: Sequence[str]) -> None:
    if not path.exists():
        raise FileNotFoundError(f"input path {path} does not exist")
    if not path.is_file():
        raise DataError(f"input path {path} is not a regular file, so it cannot be read twice; save its content first")
    if not has_suffix(path.name, suffixes):
        raise DataError(f"input file {path} has none of the suffixes {' '.join(suffixes)}")
