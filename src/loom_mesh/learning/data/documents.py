"""Reading documents from source files, JSON and Parquet."""

import codecs
import contextlib
import io
import json
import re
import sys
import zlib
from collections.abc import Collection, Generator, Iterator
from pathlib import Path
from typing import IO, Any

import msgspec

from loom_mesh.learning.data.config import DataError
from loom_mesh.learning.data.gzip_reader import GzipReader
from loom_mesh.learning.data.optional_dependency import import_data_dependency
from loom_mesh.learning.data.source_files import has_suffix

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

JSON_SUFFIXES = tuple(name + codec for name in (".jsonl", ".ndjson", ".json") for codec in ("", ".gz", ".zst", ".zstd"))
PARQUET_SUFFIX = ".parquet"
DEFAULT_TEXT_FIELDS = ("content", "text", "code")
MAX_RECORD_LENGTH = 2**26  # Of JSON. A record is parsed whole, which takes several times its size.
MAX_CHUNK_LENGTH = 2**22  # A longer document is processed in chunks.
_READ_LENGTH = 2**20
_LINE_END_LENGTH = 64
_PROGRESS_RECORD_COUNT = 256
_PARQUET_BATCH_ROWS = 4
# Unlike faster and streaming parsers, it accepts NaN, lone surrogates and huge integers, which other fields often hold.
_LENIENT_DECODER = json.JSONDecoder(parse_int=lambda digits: 0)
_NOT_WHITESPACE = re.compile(r"\S")


class UnusableFileError(DataError):
    """A source file is not UTF-8 text, or a data file has no record."""


class NoCorpusError(UnusableFileError):
    """A JSON or Parquet file holds something else than documents."""


class SingleValueError(NoCorpusError):
    """A JSON file holds no sequence of objects. Source trees are full of files like package-lock.json."""


class RecordText:
    def __init__(self, text: str) -> None:
        self.has_converted_line_endings = "\r\n" in text
        self._text = text.removeprefix("\ufeff").replace("\r\n", "\n")

    def read_chunks(self) -> Iterator[str]:
        return (self._text[start : start + MAX_CHUNK_LENGTH] for start in range(0, len(self._text), MAX_CHUNK_LENGTH))


class FileText:
    def __init__(self, path: Path) -> None:
        self.has_converted_line_endings = False  # Known after the last chunk.
        self._path = path

    def read_chunks(self) -> Iterator[str]:
        with self._path.open(encoding="utf-8-sig") as file:
            try:
                while text := file.read(MAX_CHUNK_LENGTH):
                    if "\0" in text:
                        raise UnusableFileError(f"{self._path} is not UTF-8 text: it contains NUL bytes")
                    yield text
            except UnicodeDecodeError as error:
                raise UnusableFileError(f"{self._path} is not UTF-8 text: {error}") from error
            self.has_converted_line_endings = file.newlines not in (None, "\n")


DocumentText = RecordText | FileText  # Each call of `read_chunks` yields the text anew.


def read_documents(
    path: Path, text_field: str | None, is_json: bool = False
) -> Generator[tuple[DocumentText, int], None, None]:
    """Yield each record of a JSON or Parquet file, or any other file as one document, with the bytes consumed so far.

    The suffix selects the format, unless `is_json` is set. The text has no byte order mark, and LF for line endings.
    Bytes of a record that are not UTF-8 become surrogates.
    """
    is_json, has_records = is_json or has_suffix(path.name, JSON_SUFFIXES), False
    if not (is_json or has_suffix(path.name, [PARQUET_SUFFIX])):
        yield FileText(path), path.stat().st_size
        return
    for text, offset in (_read_json if is_json else _read_parquet)(path, text_field):
        has_records = True
        yield RecordText(text or ""), offset
    if not has_records:
        raise UnusableFileError(f"{path} holds no record")


class _JsonLinesReader:
    def __init__(self, stream: IO[bytes]) -> None:
        self._stream, self.line_number = stream, 0
        self._line_end = b""

    def read_later_lines(self) -> bytes:
        """Return the end of the current line, and whole lines of at least `_READ_LENGTH` bytes after it."""
        while not self._line_end.endswith(b"\n") and (remainder := self._stream.readline(_READ_LENGTH)):
            self._line_end = (self._line_end + remainder)[-_LINE_END_LENGTH:]
        return self._line_end + self._stream.read(_READ_LENGTH) + self._stream.readline(MAX_RECORD_LENGTH)

    def __iter__(self) -> Iterator[Any]:
        while line := self._stream.readline(MAX_RECORD_LENGTH + 1):
            self.line_number, self._line_end = self.line_number + 1, line[-_LINE_END_LENGTH:]
            _check_record_length(len(line))
            try:
                yield msgspec.json.decode(line)
            except ValueError:
                if text := line.decode("utf-8-sig", "surrogateescape").strip():
                    yield _LENIENT_DECODER.decode(text)


class _JsonArrayReader:
    """Reads the elements of an array in bounded memory."""

    def __init__(self, stream: IO[bytes]) -> None:
        self._stream = io.TextIOWrapper(stream, encoding="utf-8-sig", errors="surrogateescape")
        self._buffer, self._offset = "", 0
        self.line_number = 1

    def _advance_to(self, offset: int) -> None:
        self.line_number += self._buffer.count("\n", self._offset, offset)
        self._offset = offset

    def _extend_buffer(self) -> bool:
        remainder = self._buffer[self._offset :]
        _check_record_length(len(remainder))
        text = self._stream.read(max(_READ_LENGTH, min(len(remainder), MAX_RECORD_LENGTH - len(remainder))))
        self._buffer, self._offset = remainder + text, 0
        return bool(text)

    def _peek_character(self) -> str:
        while not (match := _NOT_WHITESPACE.search(self._buffer, self._offset)):
            self._advance_to(len(self._buffer))
            if not self._extend_buffer():
                return ""
        self._advance_to(match.start())
        return match[0]

    def _skip_character(self, character: str) -> bool:
        is_found = self._peek_character() == character
        self._offset += is_found
        return is_found

    def _read_value(self) -> Any:
        self._peek_character()
        while True:
            try:
                value, end_offset = _LENIENT_DECODER.raw_decode(self._buffer, self._offset)
            except json.JSONDecodeError as error:
                if "\n" in self._buffer[error.pos :] or not self._extend_buffer():  # No token spans lines.
                    raise ValueError(error.msg) from None
            else:
                self._advance_to(end_offset)
                return value

    def __iter__(self) -> Iterator[Any]:
        while self._peek_character():
            if not self._skip_character("["):
                raise ValueError("Extra data after the array")
            if not self._skip_character("]"):
                yield self._read_value()
                while self._skip_character(","):
                    yield self._read_value()
                if not self._skip_character("]"):
                    raise ValueError("Expecting ',' or ']'")


def _check_record_length(length: int) -> None:
    if length > MAX_RECORD_LENGTH:
        raise ValueError(f"the record is longer than {MAX_RECORD_LENGTH} bytes; split it, or store it as a .txt file")


def _resembles_corpus(head: bytes, text_field: str | None, is_malformed: bool) -> bool:
    """Return whether a file that starts with `head` holds documents, although its first record is unusable."""
    names = DEFAULT_TEXT_FIELDS if text_field is None else [text_field]
    for line in re.findall(rb"\n(\{.*)", head):
        with contextlib.suppress(ValueError, RecursionError):
            if sum(isinstance(value, str) for value in map(json.loads(line).get, names)) == 1:
                return True
    field = rb'"(?:%b)"\s*:\s*"' % "|".join(map(re.escape, names)).encode()
    is_configuration = re.search(rb"\n[ \t]*/[/*]|[^\\]\",\s*(?:[}\]]|//)", head)  # Comments or trailing commas.
    return is_malformed and not is_configuration and bool(re.match(rb"(?s)\s*\[\s*\{.*" + field, head))


def _read_json(path: Path, text_field: str | None) -> Iterator[tuple[str | None, int]]:
    try:
        yield from _read_json_records(path, text_field)
    except (EOFError, zlib.error, zstd.ZstdError) as error:
        raise DataError(f"cannot read {path}: {error}") from error


def _read_json_records(path: Path, text_field: str | None) -> Iterator[tuple[str | None, int]]:
    with path.open("rb", buffering=0) as file:
        stream: Any = file
        if has_suffix(path.name, [".gz"]):
            if path.is_file() and not path.stat().st_size:
                raise DataError(f"cannot read {path}: it is empty, which no gzip file is")
            stream = GzipReader(file)
        elif has_suffix(path.name, [".zst", ".zstd"]):
            stream = zstd.ZstdFile(file, options={zstd.DecompressionParameter.window_log_max: 31})
        stream = io.BufferedReader(stream, _READ_LENGTH)
        head, has_records = stream.peek().removeprefix(codecs.BOM_UTF8), False
        reader = _JsonArrayReader(stream) if head.lstrip().startswith(b"[") else _JsonLinesReader(stream)
        try:
            if head.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
                raise DataError(f"{path} is UTF-16 text; save it as UTF-8")
            for record_index, record in enumerate(reader):
                origin = f"{path}, line {reader.line_number}"
                if not isinstance(record, dict):
                    raise ValueError(f"found {type(record).__name__}")
                text_field = _select_text_field(record, text_field, origin)
                if record_index % _PROGRESS_RECORD_COUNT == 0:
                    file_offset = file.tell() if file.seekable() else 0
                yield _validate_text(record[text_field], text_field, origin), file_offset
                has_records = True
        except (ValueError, RecursionError) as error:
            message, is_malformed = str(error), not isinstance(error, DataError)
            if is_malformed:
                message = f"{path}, line {reader.line_number}: expected one JSON object per record: {error}"
            is_plain_json = has_suffix(path.name, [".json"])
            has_long_record = is_malformed and not is_plain_json and b"\n" not in head and len(head) > _READ_LENGTH // 2
            if isinstance(reader, _JsonLinesReader) and not has_records:  # The first record may fill `head`.
                head = reader.read_later_lines()
            is_corpus = has_records or has_long_record or _resembles_corpus(head, text_field, is_malformed)
            has_objects = not is_plain_json or re.search(rb"\}\s*\n\{|\A\s*\[\s*\{", head)
            raise (DataError if is_corpus else NoCorpusError if has_objects else SingleValueError)(message) from error


def _read_parquet(path: Path, text_field: str | None) -> Iterator[tuple[str | None, int]]:
    pyarrow, parquet = import_data_dependency("pyarrow"), import_data_dependency("pyarrow.parquet")
    file_size, row_number = path.stat().st_size, 0
    try:
        options = {"page_checksum_verification": True, "pre_buffer": False, "buffer_size": _READ_LENGTH}
        with parquet.ParquetFile(path, **options) as file:
            try:
                text_field = _select_text_field(file.schema_arrow.names, text_field, str(path))
            except DataError as error:
                raise NoCorpusError(str(error)) from None
            row_count = file.metadata.num_rows
            for batch in file.iter_batches(batch_size=_PARQUET_BATCH_ROWS, columns=[text_field], use_threads=False):
                for value in batch.column(0):
                    row_number += 1
                    text = _validate_text(value.as_py(), text_field, f"{path}, row {row_number}")
                    yield text, file_size * row_number // row_count
    except (pyarrow.ArrowException, OSError, UnicodeDecodeError) as error:
        raise DataError(f"cannot read {path} as Parquet after {row_number} rows: {error}") from error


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
