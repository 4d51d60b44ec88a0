"""Tokenizing source files, JSON and Parquet into content-addressed shards."""

import collections
import contextlib
import functools
import hashlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

import msgspec
from tqdm import tqdm

from loom_mesh.learning.data import shard_format
from loom_mesh.learning.data.config import SOURCE_FILE_SUFFIXES, DataError
from loom_mesh.learning.data.documents import (
    JSON_SUFFIXES,
    PARQUET_SUFFIX,
    DocumentText,
    NoCorpusError,
    SingleValueError,
    UnusableFileError,
    read_documents,
)
from loom_mesh.learning.data.encoding import Document, EncodedBatch, batch_items, encode_documents
from loom_mesh.learning.data.input_files import InputFiles, open_input_files
from loom_mesh.learning.data.output_directory import create_output_directory
from loom_mesh.learning.data.sampling import count_validation_tokens
from loom_mesh.learning.data.shard_format import MAX_SHARD_TOKEN_BYTES, Manifest
from loom_mesh.learning.data.shard_writer import ShardWriter
from loom_mesh.learning.data.splits import find_non_training_files
from loom_mesh.learning.data.tokenizer import ByteTokenizer, HuggingFaceTokenizer, Tokenizer
from loom_mesh.learning.model_config import MAX_VOCABULARY_SIZE

BATCH_BYTES = 2**22
DOCUMENT_OVERHEAD_BYTES = 256  # It bounds the objects in a batch of very short documents.
CONCURRENT_BATCH_COUNT = 2  # Each needs up to 300 MB for a chunk of characters that take four tokens.
PENDING_ITEMS_PER_THREAD = 1
MAX_LISTED_ALTERATION_COUNT = 100
_SPECIAL_TOKEN_REASON = "the text encodes to a special token, such as the separator"

Item = TypeVar("Item")
Result = TypeVar("Result")


@dataclass
class PreparationSummary:
    content_hash: str = ""
    vocabulary_size: int = 0
    token_count: int = 0
    shard_count: int = 0
    document_count: int = 0
    duplicate_document_count: int = 0
    empty_document_count: int = 0
    converted_document_count: int = 0  # Their line endings were converted to LF.
    unknown_token_count: int = 0
    altered_document_count: int = 0  # Their tokens do not decode to their text.
    alteration_messages: list[str] = field(default_factory=list)
    lost_characters: collections.Counter[str] = field(default_factory=collections.Counter)
    skipped_file_errors: list[str] = field(default_factory=list)
    skipped_record_errors: list[str] = field(default_factory=list)
    omitted_file_counts: collections.Counter[str] = field(default_factory=collections.Counter)  # By suffix or kind.
    excluded_paths: list[Path] = field(default_factory=list)  # Evaluation splits and data set cards.
    included_evaluation_paths: list[Path] = field(default_factory=list)
    # In stream order, the files that lie entirely in the validation split, with their ranges of tokens.
    held_out_ranges: collections.deque[tuple[str, int, int]] = field(default_factory=collections.deque)
    _last_path: Path | None = None

    def add_tokens(self, path: Path, token_count: int) -> None:
        start = self.token_count
        if self._last_path == path and self.held_out_ranges:
            start = self.held_out_ranges.pop()[1]
        elif self._last_path == path:  # It starts in the training split.
            start = -1
        self._last_path, self.token_count = path, self.token_count + token_count
        self.held_out_ranges.append((str(path), start, self.token_count))
        training_count = self.token_count - count_validation_tokens(self.token_count)  # It never falls.
        while self.held_out_ranges and self.held_out_ranges[0][1] < training_count:
            self.held_out_ranges.popleft()

    def list_held_out_files(self) -> list[Path]:
        """Return the files that lie entirely in the validation split, the largest first."""
        return [Path(path) for path, _, _ in sorted(self.held_out_ranges, key=lambda item: item[1] - item[2])]

    def skip_record(self, path: Path, record_number: int, reason: str) -> None:
        self.skipped_record_errors.append(f"{path}, record {record_number}: {reason}")


def prepare_shards(
    input_paths: Sequence[Path],
    output_directory: Path,
    *,
    tokenizer: str | Path | None = None,
    separator_token: str | None = None,
    text_field: str | None = None,
    fill_in_middle_rate: float | None = None,
    file_suffixes: Sequence[str] = (*SOURCE_FILE_SUFFIXES, *JSON_SUFFIXES, PARQUET_SUFFIX),
    keep_all_splits: bool = False,
    shard_bytes: int = MAX_SHARD_TOKEN_BYTES,
    show_progress: bool = False,
) -> PreparationSummary:
    """Tokenize files, and directories' files with `file_suffixes`, dropping empty and duplicate documents.

    `tokenizer` is a tokenizer.json, its directory, or a Hugging Face Hub name; None selects one token per byte.
    Any `fill_in_middle_rate`, 0 included, gives the tokenizer the three tokens that mark the parts of a document.
    Evaluation splits and data set cards are excluded, unless `keep_all_splits` is set or no other input remains.
    The output depends only on the inputs' relative paths and content.
    """
    if not 0 < shard_bytes <= MAX_SHARD_TOKEN_BYTES or shard_bytes % 4:
        raise DataError(f"{shard_bytes=} must be a multiple of 4 in [4, {MAX_SHARD_TOKEN_BYTES}]")
    if tokenizer is None and separator_token is not None:
        raise DataError(f"{separator_token=} requires a tokenizer")
    if not 0 <= (fill_in_middle_rate or 0) <= 1:
        raise DataError(f"{fill_in_middle_rate=} must be between 0 and 1")
    summary = PreparationSummary()
    encoder: Tokenizer = ByteTokenizer()
    if tokenizer is not None:
        encoder = HuggingFaceTokenizer(tokenizer, separator_token, fill_in_middle_rate is not None)
    if (vocabulary_size := encoder.vocabulary_size) > MAX_VOCABULARY_SIZE:
        raise DataError(f"tokenizer={str(tokenizer)!r} has {vocabulary_size=}, above {MAX_VOCABULARY_SIZE=} of a model")
    summary.vocabulary_size = encoder.vocabulary_size
    token_width_bytes = shard_format.compute_token_width(encoder.vocabulary_size)
    encode_batch = functools.partial(encode_documents, encoder, fill_in_middle_rate or 0.0)

    with contextlib.ExitStack() as cleanup:
        files = cleanup.enter_context(open_input_files())
        files.add_inputs(input_paths, file_suffixes, summary.omitted_file_counts)
        _exclude_non_training_files(files, text_field, keep_all_splits, summary)
        staging_directory = cleanup.enter_context(create_output_directory(output_directory))
        records = _read_files(files, set(input_paths), text_field, summary, show_progress)
        documents = _deduplicate_documents(records, encode_batch, summary)
        token_chunks = _collect_tokens(
            _map_ahead(encode_batch, _batch_documents(documents), CONCURRENT_BATCH_COUNT), summary
        )
        with contextlib.closing(ShardWriter(staging_directory, token_width_bytes, shard_bytes)) as writer:
            collections.deque(_map_ahead(writer.write_tokens, token_chunks, 1), 0)
            shards = writer.finish_shards()
        if not shards:
            causes = [
                f"the {files.count_files()} input files contain no text",
                *(f"{path} is read only with --keep-all-splits" for path in summary.excluded_paths[:3]),
                *(summary.skipped_file_errors + summary.skipped_record_errors)[:3],
            ]
            raise DataError("; ".join(causes))
        manifest = Manifest(
            format_version=shard_format.FORMAT_VERSION,
            vocabulary_size=encoder.vocabulary_size,
            token_width_bytes=token_width_bytes,
            tokenizer_hash=hashlib.sha256(encoder.definition.content).hexdigest(),
            separator_token=encoder.definition.separator_token,
            separator_token_id=encoder.definition.separator_token_id,
            shards=shards,
        )
        manifest_content = msgspec.json.format(msgspec.json.encode(manifest), indent=1) + b"\n"
        (staging_directory / shard_format.TOKENIZER_FILE_NAME).write_bytes(encoder.definition.content)
        (staging_directory / shard_format.MANIFEST_FILE_NAME).write_bytes(manifest_content)

    summary.content_hash = hashlib.sha256(manifest_content).hexdigest()
    summary.shard_count = len(shards)
    return summary


def _exclude_non_training_files(
    files: InputFiles, text_field: str | None, keep_all_splits: bool, summary: PreparationSummary
) -> None:
    evaluation_paths, card_paths = find_non_training_files(files.iterate_split_paths, text_field)
    if keep_all_splits or len(evaluation_paths) + len(card_paths) == files.count_files():
        summary.included_evaluation_paths, evaluation_paths = evaluation_paths, []
    summary.excluded_paths = [] if keep_all_splits else evaluation_paths + card_paths
    files.remove_files(summary.excluded_paths)


def _read_files(
    files: InputFiles,
    named_paths: set[Path],
    text_field: str | None,
    summary: PreparationSummary,
    show_progress: bool,
) -> Iterator[tuple[DocumentText, Path, int]]:
    """Skip a file that is no corpus, unless it is in `named_paths`, or such files are most of the input."""
    total_bytes, skipped_bytes = files.count_bytes(), 0
    with tqdm(
        desc="tokenize", total=total_bytes, unit="B", unit_scale=True, disable=None if show_progress else True
    ) as progress:
        for path, file_size in files.iterate_sizes():
            file_offset = 0
            try:
                for record_number, (source, end_offset) in enumerate(read_documents(path, text_field), start=1):
                    yield source, path, record_number
                    if end_offset > file_offset:
                        progress.update(end_offset - file_offset)
                        file_offset = end_offset
            except UnusableFileError as error:
                if isinstance(error, NoCorpusError):
                    skipped_bytes += 0 if isinstance(error, SingleValueError) else file_size
                    if path in named_paths or 2 * skipped_bytes > total_bytes:
                        raise DataError(f"{error}; if it is no corpus, leave it out with --suffixes") from error
                summary.skipped_file_errors.append(str(error))
            progress.update(file_size - file_offset)


def _deduplicate_documents(
    records: Iterable[tuple[DocumentText, Path, int]],
    encode_batch: Callable[[list[Document]], EncodedBatch],
    summary: PreparationSummary,
) -> Iterator[Document]:
    digests = set()
    for source, path, record_number in records:
        hasher, chunk_count, is_empty = hashlib.sha256(), 0, True
        try:
            for text in source.read_chunks():
                hasher.update(content := text.encode())
                chunk_count, is_empty = chunk_count + 1, is_empty and content.isspace()
        except UnicodeEncodeError:
            summary.skip_record(path, record_number, "the text is not valid UTF-8")
            continue
        except UnusableFileError as error:
            summary.skipped_file_errors.append(str(error))
            continue
        if is_empty:
            summary.empty_document_count += 1
        elif (digest := hasher.digest())[:15] in digests:
            summary.duplicate_document_count += 1
        else:
            digests.add(digest[:15])
            document = Document(text, digest, path, record_number, True, True)
            if chunk_count > 1 and any(  # Stored chunks cannot be taken back, so these are encoded twice.
                encode_batch([chunk]).dropped_documents for chunk in _iterate_chunks(document, source, chunk_count)
            ):
                summary.skip_record(path, record_number, _SPECIAL_TOKEN_REASON)
                continue
            summary.document_count += 1
            summary.converted_document_count += source.has_converted_line_endings
            yield from [document] if chunk_count == 1 else _iterate_chunks(document, source, chunk_count)


def _iterate_chunks(document: Document, source: DocumentText, chunk_count: int) -> Iterator[Document]:
    for index, text in enumerate(source.read_chunks()):
        yield document._replace(text=text, is_first_chunk=index == 0, is_last_chunk=index == chunk_count - 1)


def _batch_documents(documents: Iterable[Document]) -> Iterator[list[Document]]:
    return batch_items(documents, lambda document: len(document.text.encode()) + DOCUMENT_OVERHEAD_BYTES, BATCH_BYTES)


def _map_ahead(function: Callable[[Item], Result], items: Iterable[Item], thread_count: int) -> Iterator[Result]:
    """Like `Executor.map`, but with a bounded number of items in memory."""
    pending: collections.deque[Future[Result]] = collections.deque()
    with ThreadPoolExecutor(thread_count) as executor:
        for item in items:
            pending.append(executor.submit(function, item))
            if len(pending) > PENDING_ITEMS_PER_THREAD * thread_count:
                yield pending.popleft().result()
        yield from (future.result() for future in pending)


def _collect_tokens(batches: Iterable[EncodedBatch], summary: PreparationSummary) -> Iterator[bytes]:
    altered_digest = b""
    for batch in batches:
        summary.unknown_token_count += batch.unknown_token_count
        for path, token_count in batch.file_token_counts.items():
            summary.add_tokens(path, token_count)
        summary.document_count -= len(batch.dropped_documents)
        for document in batch.dropped_documents:
            summary.skip_record(document.path, document.record_number, _SPECIAL_TOKEN_REASON)
        for document, description, lost_characters in batch.alterations:
            summary.lost_characters.update(lost_characters)
            summary.altered_document_count += document.digest != altered_digest
            altered_digest = document.digest
            if len(summary.alteration_messages) < MAX_LISTED_ALTERATION_COUNT:
                summary.alteration_messages.append(f"{document.path}, record {document.record_number}: {description}")
        yield batch.token_bytes
