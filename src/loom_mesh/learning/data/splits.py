"""Finds the files of a published data set that are no training data. See journal/bugs/evaluation-split-trained.md."""

import contextlib
import os
import re
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

from loom_mesh.learning.data.config import DataError
from loom_mesh.learning.data.documents import JSON_SUFFIXES, PARQUET_SUFFIX, UnusableFileError, read_documents
from loom_mesh.learning.data.source_files import has_suffix

# The names that the Hugging Face `datasets` library gives to splits.
_EVALUATION_NAME = re.compile(r"(?<![a-z])(test|testing|eval|evaluation|validation|valid|val|dev)(?![a-z])", re.I)
_TRAINING_NAME = re.compile(r"(?<![a-z])(train|training)(?![a-z])", re.I)
_CARD_NAME = re.compile(r"(readme|license)\.(md|rst|txt)", re.I)


class NonTrainingFiles(NamedTuple):
    evaluation_paths: list[Path]  # Test and validation splits.
    card_paths: list[Path]  # The README and the license of a data set.


class SplitPath(NamedTuple):
    path: str
    names: Sequence[str]  # The components of `path` that can name its split. The last one is the file's name.


def list_split_prefixes(input_paths: Sequence[Path]) -> list[list[str]]:
    """Return for each input the names of the directories that can name its split, from the outermost.

    A shell expands `corpus/*/*.jsonl`, so directories above an input count too. Projects also have names like `dev`.
    Therefore a directory counts only beside `train` or a training split whose name is otherwise the same, or if it
    holds the input and a split is its whole name.
    """
    paths = [Path(os.path.abspath(path)) for path in input_paths]  # A download cache links to files without names.
    common_parents = set(paths[0].parents) if paths else set()
    for path in paths:
        common_parents.intersection_update(path.parents)

    def list_own_paths(path: Path) -> list[Path]:
        return [item for item in (*reversed(path.parents), path) if item not in common_parents]

    def mask_split_name(path: Path) -> Path:
        return path.parent / _EVALUATION_NAME.sub("*", _TRAINING_NAME.sub("*", path.name))

    training_paths = {item for path in paths for item in list_own_paths(path) if _TRAINING_NAME.search(item.name)}
    split_patterns = set(map(mask_split_name, training_paths))
    split_parents = {item.parent for item in training_paths if _TRAINING_NAME.fullmatch(item.name.partition(".")[0])}

    def list_prefix(path: Path) -> list[str]:
        directory = path if path.is_dir() else path.parent
        return [
            item.name
            for item in list_own_paths(directory)
            if item.parent in split_parents
            or mask_split_name(item) in split_patterns
            or (item == directory and (_EVALUATION_NAME.fullmatch(item.name) or _TRAINING_NAME.fullmatch(item.name)))
        ]

    return list(map(list_prefix, paths))


def find_non_training_files(
    iterate_paths: Callable[[], Iterable[SplitPath]], text_field: str | None = None
) -> NonTrainingFiles:
    """Source code, such as `test_x.py`, is in no split. The memory does not grow with the number of training files."""
    has_text_splits = any(
        has_suffix(path, [".txt"]) and _find_split(names) is _TRAINING_NAME for path, names in iterate_paths()
    )

    def is_data_file(path: str, names: Sequence[str]) -> bool:
        return (
            bool(has_text_splits and _find_split(names))
            if has_suffix(path, [".txt"])
            else _has_records(path, text_field)
        )

    evaluation_paths, card_paths, has_data_files = [], [], False
    for path, names in iterate_paths():
        is_data = is_data_file(path, names)
        has_data_files |= is_data
        if is_data and _find_split(names) is _EVALUATION_NAME:
            evaluation_paths.append(Path(path))
        elif _CARD_NAME.fullmatch(names[-1]):
            card_paths.append(path)
    # By directory of a card: the bytes of its data files less those of the others.
    excess_data_bytes = {str(Path(path).parent): 0 for path in card_paths if has_data_files}
    for path, names in iterate_paths() if excess_data_bytes else ():
        if not _CARD_NAME.fullmatch(names[-1]):
            byte_count = os.path.getsize(path) * (1 if is_data_file(path, names) else -1)
            for directory in filter(excess_data_bytes.__contains__, map(str, Path(path).parents)):
                excess_data_bytes[directory] += byte_count
    return NonTrainingFiles(
        sorted(evaluation_paths),
        sorted(path for path in map(Path, card_paths) if excess_data_bytes.get(str(path.parent), 0) > 0),
    )


def _has_records(path: str, text_field: str | None) -> bool:
    """Source trees are full of files like package.json, so the content of a .json file decides."""
    if has_suffix(path, [".json"]):
        try:
            with contextlib.closing(read_documents(Path(path), text_field)) as documents:
                next(documents)
        except DataError as error:
            return not isinstance(error, UnusableFileError)  # A malformed data file is still a data file.
    return has_suffix(path, [*JSON_SUFFIXES, PARQUET_SUFFIX])


def _find_split(names: Sequence[str]) -> re.Pattern[str] | None:
    """Exclusions are listed, so an evaluation name wins, unless a component below it starts with a training name."""
    for part in reversed(names):
        if _EVALUATION_NAME.search(part):
            return _EVALUATION_NAME
        if _TRAINING_NAME.match(part):
            return _TRAINING_NAME
    return _TRAINING_NAME if any(map(_TRAINING_NAME.search, names)) else None
