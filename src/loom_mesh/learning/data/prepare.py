"""Tokenizing source files, JSON Lines and Parquet into content-addressed shards."""

import collections
import hashlib
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from tqdm import tqdm

from loom_mesh.learning.data import shard_format
from loom_mesh.learning.data.config import SOURCE_FILE_SUFFIXES, DataError
from loom_mesh.learning.data.documents import JSON_LINES_SUFFIXES, PARQUET_SUFFIX, SourceEncodingError, read_documents
from loom_mesh.learning.data.output_directory import create_output_directory
from loom_mesh.learning.data.shard_format import MAX_SHARD_TOKEN_BYTES, Manifest, Shard
from loom_mesh.learning.data.source_files import find_files, has_suffix
from loom_mesh.learning.data.tokenizer import ByteTokenizer, HuggingFaceTokenizer, Tokenizer

BATCH_BYTES = 2**22
CONCURRENT_BATCH_COUNT = 4


@dataclass
class PreparationSummary:
    content_hash: str = ""
    vocabulary_size: int = 0
    token_count: int = 0
    shard_count: int = 0
    document_count: int = 0
    duplicate_document_count: int = 0
    empty_document_count: int = 0
    skipped_file_errors: list[str] = field(default_factory=list)  # One message per source file that is not UTF-8.


def prepare_shards(
    input_paths: Sequence[Path],
    output_directory: Path,
    *,
    tokenizer: str | Path | None = None,
    separator_token: str | None = None,
    text_field: str | None = None,
    file_suffixes: Sequence[str] = (*SOURCE_FILE_SUFFIXES, *JSON_LINES_SUFFIXES, PARQUET_SUFFIX),
    shard_bytes: int = MAX_SHARD_TOKEN_BYTES,
    show_progress: bool = False,
) -> PreparationSummary:
    """Tokenize files, and directories' files with `file_suffixes`, dropping empty and duplicate documents.

    `tokenizer` is a tokenizer.json, its directory, or a Hugging Face Hub name; None selects one token per byte.
    The output depends only on the inputs' relative paths and content.
    """
    if not 0 < shard_bytes <= MAX_SHARD_TOKEN_BYTES or shard_bytes % 4:
        raise DataError(f"{shard_bytes=} must be a multiple of 4 in [4, {MAX_SHARD_TOKEN_BYTES}]")
    if tokenizer is None and separator_token is not None:
        raise DataError(f"{separator_token=} requires a tokenizer")
    paths = _list_input_files(input_paths, file_suffixes)
    encoder: Tokenizer = ByteTokenizer() if tokenizer is None else HuggingFaceTokenizer(tokenizer, separator_token)
    token_width_bytes = shard_format.compute_token_width(encoder.vocabulary_size)
    summary = PreparationSummary(vocabulary_size=encoder.vocabulary_size)

    with create_output_directory(output_directory) as staging_directory:
        documents = _deduplicate_documents(_read_files(paths, text_field, summary, show_progress), summary)
        token_chunks = _encode_batches(_batch_documents(documents), encoder, token_width_bytes)
        shards = tuple(
            _write_shard(staging_directory, token_bytes, token_width_bytes)
            for token_bytes in _resize_chunks(token_chunks, shard_bytes)
        )
        if not shards:
            causes = [f"the {len(paths)} input files contain no text", *summary.skipped_file_errors[:3]]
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
    summary.token_count, summary.shard_count = sum(shard.token_count for shard in shards), len(shards)
    return summary


def _list_input_files(input_paths: Sequence[Path], file_suffixes: Sequence[str]) -> list[Path]:
    """Order files by the hash of their relative path, so that the validation split is a random sample of files."""
    sort_keys = {}
    for input_path in input_paths:
        root_directory = input_path if input_path.is_dir() else input_path.parent
        for path in find_files(input_path, file_suffixes) if input_path.is_dir() else [input_path]:
            if not path.exists():
                raise FileNotFoundError(f"input path {path} does not exist")
            if not has_suffix(path.name, file_suffixes):
                raise DataError(f"input file {path} has none of the suffixes {' '.join(file_suffixes)}")
            relative_path = path.relative_to(root_directory).as_posix()
            sort_keys[path] = hashlib.sha256(relative_path.encode(errors="surrogateescape")).digest()
    return sorted(sort_keys, key=sort_keys.__getitem__)


def _read_files(
    paths: Sequence[Path], text_field: str | None, summary: PreparationSummary, show_progress: bool
) -> Iterator[bytes]:
    file_sizes = [path.stat().st_size for path in paths]
    with tqdm(desc="tokenize", total=sum(file_sizes), unit="B", unit_scale=True, disable=not show_progress) as progress:
        for path, file_size in zip(paths, file_sizes, strict=True):
            file_offset = 0
            try:
                for document in read_documents(path, text_field):
                    yield document.content
                    progress.update(document.file_offset - file_offset)
                    file_offset = document.file_offset
            except SourceEncodingError as error:
                summary.skipped_file_errors.append(str(error))
            progress.update(file_size - file_offset)


def _deduplicate_documents(documents: Iterable[bytes], summary: PreparationSummary) -> Iterator[bytes]:
    digests = set()
    for document in documents:
        if not document or document.isspace():
            summary.empty_document_count += 1
        elif (digest := hashlib.sha256(document).digest()[:15]) in digests:
            summary.duplicate_document_count += 1
        else:
            digests.add(digest)
            summary.document_count += 1
            yield document


def _batch_documents(documents: Iterable[bytes]) -> Iterator[list[str]]:
    batch, byte_count = [], 0
    for document in documents:
        batch.append(document.decode())
        byte_count += len(document)
        if byte_count >= BATCH_BYTES:
            yield batch
            batch, byte_count = [], 0
    if batch:
        yield batch


def _encode_batches(batches: Iterable[list[str]], encoder: Tokenizer, token_width_bytes: int) -> Iterator[bytes]:
    """Encode several batches at once, so that reading, writing and a batch's longest document leave no core idle."""

    def encode_batch(batch: list[str]) -> bytes:
        return encoder.encode_documents(batch).astype(f"<u{token_width_bytes}").tobytes()

    pending: collections.deque[Future[bytes]] = collections.deque()
    with ThreadPoolExecutor(CONCURRENT_BATCH_COUNT) as executor:
        for batch in batches:
            pending.append(executor.submit(encode_batch, batch))
            if len(pending) > CONCURRENT_BATCH_COUNT:
                yield pending.popleft().result()
        yield from (future.result() for future in pending)


def _resize_chunks(chunks: Iterable[bytes], chunk_bytes: int) -> Iterator[bytes]:
    buffer = bytearray()
    for chunk in chunks:
        buffer += chunk
        while len(buffer) >= chunk_bytes:
            yield bytes(memoryview(buffer)[:chunk_bytes])
            del buffer[:chunk_bytes]
    if buffer:
        yield bytes(buffer)


def _write_shard(directory: Path, token_bytes: bytes, token_width_bytes: int) -> Shard:
    shard, levels = shard_format.encode_shard(token_bytes, token_width_bytes)
    path = directory / shard.file_name
    path.parent.mkdir(exist_ok=True)
    with path.open("wb") as file:
        file.writelines(levels)
    return shard
