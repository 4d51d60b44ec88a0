"""Encoding documents as one token stream, with separators and fill-in-the-middle."""

import itertools
import os
import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from loom_mesh.learning.data.shard_format import compute_token_width
from loom_mesh.learning.data.tokenizer import Tokenizer

MAX_PIECE_LENGTH = 2**16
CALL_SIZE = 2**18  # UTF-8 bytes or tokens per call of a tokenizer, which needs over 200 bytes of memory for each.
_LONG_TEXT_LENGTH = 2**20  # The tokens of a longer text leave memory only for pieces of MAX_PIECE_LENGTH bytes.
_EXCERPT_LENGTH = 12
_WORD_BOUNDARY = re.compile(r"(?<=\w) \w")

Item = TypeVar("Item")


class Document(NamedTuple):
    """A whole document, or one chunk of a long one."""

    text: str
    digest: bytes  # SHA-256 of the text. It makes the random choices, so they do not depend on the order of the input.
    path: Path
    record_number: int
    is_first_chunk: bool
    is_last_chunk: bool


class Alteration(NamedTuple):
    """The tokens of `document` do not decode to its text."""

    document: Document
    description: str
    lost_characters: Counter[str]


class EncodedBatch(NamedTuple):
    token_bytes: bytes
    unknown_token_count: int
    dropped_documents: list[Document]  # Their text would have produced a special token.
    alterations: list[Alteration]
    file_token_counts: Counter[Path]


def batch_items(items: Iterable[Item], get_size: Callable[[Item], int], batch_size: int) -> Iterator[list[Item]]:
    """End each batch with the item that raises its total size to `batch_size`."""
    batch, size = [], 0
    for item in items:
        batch.append(item)
        size += get_size(item)
        if size >= batch_size:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch


def _split_document(document: Document, fill_in_middle_rate: float) -> list[str]:
    """Return the whole text, or its prefix, middle and suffix, cut at two random characters."""
    text, digest = document.text, document.digest
    if int.from_bytes(digest[:4]) >= fill_in_middle_rate * 2**32 or not (
        document.is_first_chunk and document.is_last_chunk
    ):
        return [text]
    start, stop = sorted(int.from_bytes(digest[offset : offset + 8]) % (len(text) + 1) for offset in (4, 12))
    return [text[:start], text[start:stop], text[stop:]]


def _cut_pieces(text: str) -> Iterator[str]:
    """Cut before a space between two words if possible, where most tokenizers start a new token anyway."""
    start, length = 0, MAX_PIECE_LENGTH
    if len(text) > _LONG_TEXT_LENGTH:
        length //= len(text.encode()) // len(text)
    while start < len(text):
        stop = start + length
        if stop < len(text) and (match := _WORD_BOUNDARY.search(text, start + length // 2, stop)):
            stop = match.start()
        yield text[start:stop]
        start = stop


def _encode_pieces(
    tokenizer: Tokenizer, pieces: list[str], is_continuation: bool, dtype: np.dtype[Any]
) -> Iterator[NDArray[Any]]:
    for batch in batch_items(pieces, lambda piece: len(piece.encode()), CALL_SIZE):
        yield from [tokens.astype(dtype) for tokens in tokenizer.encode_texts(batch, is_continuation)]


def _encode_splits(
    tokenizer: Tokenizer, documents: Sequence[Document], splits: Sequence[list[str]], dtype: np.dtype[Any]
) -> list[list[list[NDArray[Any]]]]:
    """Return the tokens by document, text and piece. Only the first piece of a document gets an implicit space."""
    pieces: dict[bool, list[str]] = {False: [], True: []}
    flag_lists: list[list[bool]] = []  # By text and piece: whether it is a continuation.
    for document, texts in zip(documents, splits, strict=True):
        is_continuation = not document.is_first_chunk
        for text in texts:
            flag_lists.append([])
            for piece in _cut_pieces(text):
                pieces[is_continuation].append(piece)
                flag_lists[-1].append(is_continuation)
                is_continuation = True
    encodings = {flag: _encode_pieces(tokenizer, texts, flag, dtype) for flag, texts in pieces.items()}
    results = ([next(encodings[flag]) for flag in flags] for flags in flag_lists)
    return [[next(results) for _ in texts] for texts in splits]


def _decode_pieces(tokenizer: Tokenizer, pieces: Iterable[NDArray[Any]], is_continuation: bool) -> Iterator[str]:
    """A decoder treats the first token differently, so each later batch is decoded behind the piece before it."""
    context: list[NDArray[Any]] = []
    for batch in batch_items(pieces, len, CALL_SIZE // 2):
        start = len(tokenizer.decode_tokens(context[0], is_continuation)) if context else 0
        yield tokenizer.decode_tokens(np.concatenate(context + batch), is_continuation)[start:]
        context = batch[-1:]


def _find_alteration(tokenizer: Tokenizer, document: Document, pieces: Iterable[NDArray[Any]]) -> Alteration | None:
    text, decoded = document.text, "".join(_decode_pieces(tokenizer, pieces, not document.is_first_chunk))
    if decoded == text:
        return None
    index = len(os.path.commonprefix([text, decoded]))  # noqa: RUF071
    excerpt = slice(max(0, index - _EXCERPT_LENGTH), index + _EXCERPT_LENGTH)
    description = f"the tokenizer stores {text[excerpt]!r} as {decoded[excerpt]!r}"
    return Alteration(document, description, Counter(text) - Counter(decoded))


def encode_documents(tokenizer: Tokenizer, fill_in_middle_rate: float, documents: Sequence[Document]) -> EncodedBatch:
    dtype = np.dtype(f"<u{compute_token_width(tokenizer.vocabulary_size)}")
    splits = [_split_document(document, fill_in_middle_rate) for document in documents]
    encoded_splits = _encode_splits(tokenizer, documents, splits, dtype)
    separator, *markers = np.array([tokenizer.definition.separator_token_id, *tokenizer.fill_in_middle_ids], dtype)[
        :, None
    ]
    parts: list[NDArray[Any]] = []
    lengths, special_counts = [], []
    for document, encodings in zip(documents, encoded_splits, strict=True):
        first_index = len(parts)
        if len(encodings) == 1:
            parts += encodings[0]
        else:
            prefix, middle, suffix = encodings
            parts += (markers[0], *prefix, markers[1], *suffix, markers[2], *middle)
        parts += [separator] * document.is_last_chunk
        lengths.append(sum(map(len, parts[first_index:])))
        special_counts.append(len(parts) - first_index - sum(map(len, encodings)))
    tokens = np.concatenate(parts, dtype=dtype, casting="unsafe")

    is_reserved = np.zeros(tokenizer.vocabulary_size, np.bool_)
    is_reserved[list(tokenizer.reserved_ids)] = True
    # Reserved ids are usually adjacent, and comparisons are ten times as fast as a table lookup.
    positions = np.flatnonzero((tokens >= min(tokenizer.reserved_ids)) & (tokens <= max(tokenizer.reserved_ids)))
    cumulative_counts = np.searchsorted(positions[is_reserved[tokens[positions]]], np.cumsum(lengths))
    is_kept = np.diff(cumulative_counts, prepend=0) == special_counts
    dropped_documents = [documents[index] for index in np.flatnonzero(~is_kept).tolist()]
    if dropped_documents:
        tokens = tokens[np.repeat(is_kept, lengths)]
    unknown_count = (
        0
        if tokenizer.unknown_id is None or is_reserved[tokenizer.unknown_id]
        else int(np.count_nonzero(tokens == tokenizer.unknown_id))
    )
    alterations = (
        _find_alteration(tokenizer, documents[index], itertools.chain(*encoded_splits[index]))
        for index in np.flatnonzero(is_kept).tolist()
    )
    file_counts: Counter[Path] = Counter()
    for document, length in itertools.compress(zip(documents, lengths, strict=True), is_kept.tolist()):
        file_counts[document.path] += length
    return EncodedBatch(
        tokens.tobytes(), unknown_count, dropped_documents, list(filter(None, alterations)), file_counts
    )
