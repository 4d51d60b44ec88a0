"""Tokenizing a user's file or directory for evaluation, in order and without deduplication."""

import re
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from tqdm import tqdm

from loom_mesh.learning.data.config import SOURCE_FILE_SUFFIXES, DataError
from loom_mesh.learning.data.documents import JSON_SUFFIXES, PARQUET_SUFFIX, UnusableFileError, read_documents
from loom_mesh.learning.data.encoding import Document, batch_items, encode_documents
from loom_mesh.learning.data.prepare import BATCH_BYTES, DOCUMENT_OVERHEAD_BYTES
from loom_mesh.learning.data.shard_format import MANIFEST_FILE_NAME, TOKENIZER_FILE_NAME, compute_token_width
from loom_mesh.learning.data.source_files import find_files, has_suffix
from loom_mesh.learning.data.tokenizer import Tokenizer

FILE_SUFFIXES = (*SOURCE_FILE_SUFFIXES, *JSON_SUFFIXES, PARQUET_SUFFIX)
_JSON_RECORD_START = re.compile(r'\s*(\[\s*)?\{\s*"')


class EvaluationSet(NamedTuple):
    path: Path
    tokens: NDArray[Any]  # A separator, then each document and its separator.
    byte_count: int  # Of the documents in UTF-8.


class _EncodedText(NamedTuple):
    token_bytes: bytes
    byte_count: int
    alterations: list[str]


def read_evaluation_set(
    path: Path, tokenizer: Tokenizer, text_field: str | None, warn: Callable[[str], None]
) -> EvaluationSet:
    """In a directory, a file that holds no text or documents is skipped with a warning."""
    if (path / MANIFEST_FILE_NAME).is_file() and (path / TOKENIZER_FILE_NAME).is_file():
        raise DataError(f"{path} holds the output of `loom data prepare`; pass the original files")
    omitted_counts: Counter[str] = Counter()
    file_paths = sorted(find_files(path, FILE_SUFFIXES, omitted_counts)) if path.is_dir() else [path]
    if omitted_counts:
        warn(f"not read in {path}: " + ", ".join(f"{count:,} {kind}" for kind, count in omitted_counts.most_common()))
    parts: list[_EncodedText] = []
    with tqdm(desc="tokenize", unit="B", unit_scale=True, leave=False, disable=None) as progress:
        for file_path in file_paths:
            try:
                parts += list(_encode_file(file_path, tokenizer, text_field, progress.update))
            except UnusableFileError as error:
                if not path.is_dir():
                    raise
                warn(f"skipped {error}")
    if not (byte_count := sum(part.byte_count for part in parts)):
        raise DataError(f"{path} contains no text")
    if alterations := [message for part in parts for message in part.alterations]:
        warn(f"the tokenizer alters documents ({len(alterations):,}), so bits per byte are inexact; {alterations[0]}")
    dtype = f"<u{compute_token_width(tokenizer.vocabulary_size)}"
    separator = np.array(tokenizer.definition.separator_token_id, dtype).tobytes()
    tokens = np.frombuffer(b"".join([separator, *(part.token_bytes for part in parts)]), dtype)
    return EvaluationSet(path, tokens, byte_count)


def _encode_file(
    path: Path, tokenizer: Tokenizer, text_field: str | None, on_bytes: Callable[[int], object]
) -> Iterator[_EncodedText]:
    chunks = _read_chunks(path, text_field)
    for documents in batch_items(chunks, lambda item: len(item.text) + DOCUMENT_OVERHEAD_BYTES, BATCH_BYTES):
        byte_count = sum(map(_count_bytes, documents))
        batch = encode_documents(tokenizer, 0.0, documents)
        if batch.dropped_documents:
            origin = _describe_origin(batch.dropped_documents[0])
            raise DataError(f"{origin}: the text encodes to a special token, such as the separator")
        on_bytes(byte_count)
        alterations = [f"{_describe_origin(item.document)}: {item.description}" for item in batch.alterations]
        yield _EncodedText(batch.token_bytes, byte_count, alterations)


def _read_chunks(path: Path, text_field: str | None) -> Iterator[Document]:
    """Read each document once, so that `path` may be a pipe. Without a known suffix, `text_field` selects JSON."""
    has_known_format = has_suffix(path.name, FILE_SUFFIXES)
    is_json = text_field is not None and not has_known_format
    for record_number, (document, _) in enumerate(read_documents(path, text_field, is_json), start=1):
        chunks, is_first_chunk = document.read_chunks(), True
        text = next(chunks, None)
        if text and not (has_known_format or is_json) and _JSON_RECORD_START.match(text):
            raise DataError(
                f"{path} starts like JSON records, but has no known suffix; pass --text-field to read the records, "
                "or save it as a .txt file to read it whole"
            )
        while text:
            next_text = next(chunks, None)
            yield Document(text, b"", path, record_number, is_first_chunk, next_text is None)
            text, is_first_chunk = next_text, False


def _count_bytes(document: Document) -> int:
    try:
        return len(document.text.encode())
    except UnicodeEncodeError:
        raise DataError(f"{_describe_origin(document)}: the text is not valid UTF-8") from None


def _describe_origin(document: Document) -> str:
    return f"{document.path}, record {document.record_number}"
