"""Reading documents from source files, JSON Lines and Parquet."""

import gzip
import io
import zlib
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from loom_mesh.learning.data.config import DataError
from loom_mesh.learning.data.optional_dependency import import_data_dependency
from loom_mesh.learning.data.source_files import has_suffix, normalize_content

JSON_LINES_SUFFIXES = (".jsonl", ".ndjson", ".jsonl.gz", ".ndjson.gz", ".json.gz")
PARQUET_SUFFIX = ".parquet"
DEFAULT_TEXT_FIELDS = ("content", "text", "code")


class SourceEncodingError(DataError):
    """A source file is not UTF-8 text."""


class Document(NamedTuple):
    content: bytes  # Valid UTF-8; empty for a null value.
    file_offset: int  # Bytes of the file consumed so far, for progress reports.


def read_documents(path: Path, text_field: str | None) -> Iterator[Document]:
    """Yield each record of a JSON Lines or Parquet file, or any other file as one document."""
    if has_suffix(path.name, JSON_LINES_SUFFIXES):
        records = _read_json_lines(path, text_field)
    elif has_suffix(path.name, [PARQUET_SUFFIX]):
        records = _read_parquet(path, text_field)
    else:
        records = _read_source_file(path)
    for text, file_offset in records:
        yield Document(normalize_content((text or "").encode()), file_offset)


def _read_source_file(path: Path) -> Iterator[tuple[str | None, int]]:
    content = path.read_bytes()
    try:
        text = content.decode()
    except UnicodeDecodeError as error:
        raise SourceEncodingError(f"{path} is not UTF-8 text: {error}") from error
    if "\0" in text:
        raise SourceEncodingError(f"{path} is not UTF-8 text: it contains NUL bytes")
    yield text, len(content)


def _read_json_lines(path: Path, text_field: str | None) -> Iterator[tuple[str | None, int]]:
    decoder = msgspec.json.Decoder(dict[str, Any])
    with path.open("rb") as file:
        stream = gzip.GzipFile(fileobj=file) if path.suffix.lower() == ".gz" else file
        try:
            for line_number, line in enumerate(io.TextIOWrapper(stream, encoding="utf-8-sig"), start=1):
                if line.isspace():
                    continue
                origin = f"{path}, line {line_number}"
                try:
                    record = decoder.decode(line)
                except msgspec.DecodeError as error:
                    raise DataError(f"{origin}: expected one JSON object per line: {error}") from error
                text_field = _select_text_field(record, text_field, origin)
                yield _validate_text(record[text_field], text_field, origin), file.tell()
        except (UnicodeDecodeError, EOFError, gzip.BadGzipFile, zlib.error) as error:
            raise DataError(f"cannot read {path} as UTF-8 JSON Lines: {error}") from error


def _read_parquet(path: Path, text_field: str | None) -> Iterator[tuple[str | None, int]]:
    pyarrow, parquet = import_data_dependency("pyarrow"), import_data_dependency("pyarrow.parquet")
    file_size, row_number = path.stat().st_size, 0
    try:
        with parquet.ParquetFile(path) as file:
            text_field = _select_text_field(file.schema_arrow.names, text_field, str(path))
            row_count = file.metadata.num_rows
            for batch in file.iter_batches(batch_size=1024, columns=[text_field]):
                for value in batch.column(0).to_pylist():
                    row_number += 1
                    text = _validate_text(value, text_field, f"{path}, row {row_number}")
                    yield text, file_size * row_number // row_count
    except (pyarrow.ArrowException, OSError, UnicodeDecodeError) as error:
        raise DataError(f"cannot read {path} as Parquet: {error}") from error


def _select_text_field(field_names: Collection[str], text_field: str | None, origin: str) -> str:
    candidates = DEFAULT_TEXT_FIELDS if text_field is None else (text_field,)
    matches = [name for name in candidates if name in field_names]
    if len(matches) != 1:
        raise DataError(
            f"{origin}: expected exactly one field named {' or '.join(map(repr, candidates))}, but the fields are "
            f"{list(field_names)}; set text_field to the one that holds the document"
        )
    return matches[0]


def _validate_text(value: object, text_field: str, origin: str) -> str | None:
    if value is None or isinstance(value, str):
        return value
    raise DataError(f"{origin}: {text_field=} has type {type(value).__name__}; expected a string")
