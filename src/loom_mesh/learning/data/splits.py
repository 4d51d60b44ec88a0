"""Finds the files of a published data set that are no training data. See journal/bugs/evaluation-split-trained.md."""

import contextlib
import re
from collections import Counter
from collections.abc import Mapping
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


def get_split_path(path: Path, input_path: Path) -> Path:
    """Return the part of `path` that can name its split. An input directory counts only if that is its whole name."""
    name = input_path.name
    has_name = path == input_path or _EVALUATION_NAME.fullmatch(name) or _TRAINING_NAME.fullmatch(name)
    return path.relative_to(input_path.parent if has_name else input_path)


def find_non_training_files(split_paths: Mapping[Path, Path], text_field: str | None = None) -> NonTrainingFiles:
    """`split_paths` maps each input file to its `get_split_path`. Source code, such as `test_x.py`, is in no split."""
    text_splits = {path: _find_split(name) for path, name in split_paths.items() if has_suffix(path.name, [".txt"])}
    splits = {path: _find_split(name) for path, name in split_paths.items() if _has_records(path, text_field)}
    if _TRAINING_NAME in text_splits.values():
        splits |= {path: split for path, split in text_splits.items() if split}
    card_paths = [path for path in split_paths if _CARD_NAME.fullmatch(path.name)] if splits else []
    excess_data_bytes: Counter[Path] = Counter()  # By directory: the bytes of its data files less those of the others.
    for path in split_paths.keys() - card_paths if card_paths else ():
        excess_data_bytes.update(dict.fromkeys(path.parents, path.stat().st_size * (1 if path in splits else -1)))
    return NonTrainingFiles(
        sorted(path for path, split in splits.items() if split is _EVALUATION_NAME),
        sorted(path for path in card_paths if excess_data_bytes[path.parent] > 0),
    )


def _has_records(path: Path, text_field: str | None) -> bool:
    """Source trees are full of files like package.json, so the content of a .json file decides."""
    if has_suffix(path.name, [".json"]):
        try:
            with contextlib.closing(read_documents(path, text_field)) as documents:
                next(documents)
        except DataError as error:
            return not isinstance(error, UnusableFileError)  # A malformed data file is still a data file.
    return has_suffix(path.name, [*JSON_SUFFIXES, PARQUET_SUFFIX])


def _find_split(path: Path) -> re.Pattern[str] | None:
    """Exclusions are listed, so an evaluation name wins, unless a component below it starts with a training name."""
    for part in reversed(path.parts):
        if _EVALUATION_NAME.search(part):
            return _EVALUATION_NAME
        if _TRAINING_NAME.match(part):
            return _TRAINING_NAME
    return _TRAINING_NAME if any(map(_TRAINING_NAME.search, path.parts)) else None
