"""Encoding documents as one token stream, with separators and fill-in-the-middle."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from loom_mesh.learning.data.shard_format import compute_token_width
from loom_mesh.learning.data.tokenizer import Tokenizer


class Document(NamedTuple):
    text: str
    digest: bytes  # SHA-256 of the text. It makes the random choices, so they do not depend on the order of the input.
    path: Path
    record_number: int


class EncodedBatch(NamedTuple):
    token_bytes: bytes
    unknown_token_count: int
    dropped_documents: list[Document]  # Their text would have produced a special token.


def _split_document(document: Document, fill_in_middle_rate: float) -> list[str]:
    """Return the whole text, or its prefix, suffix and middle, cut at two random characters."""
    text, digest = document.text, document.digest
    if int.from_bytes(digest[:4]) >= fill_in_middle_rate * 2**32:
        return [text]
    start, stop = sorted(int.from_bytes(digest[offset : offset + 8]) % (len(text) + 1) for offset in (4, 12))
    return [text[:start], text[stop:], text[start:stop]]


def encode_documents(tokenizer: Tokenizer, fill_in_middle_rate: float, documents: Sequence[Document]) -> EncodedBatch:
    dtype = np.dtype(f"<u{compute_token_width(tokenizer.vocabulary_size)}")
    splits = [_split_document(document, fill_in_middle_rate) for document in documents]
    encodings = tokenizer.encode_texts([text for texts in splits for text in texts])
    separator, *markers = np.array([tokenizer.definition.separator_token_id, *tokenizer.fill_in_middle_ids], dtype)[
        :, None
    ]
    parts: list[NDArray[Any]] = []
    remaining_encodings, lengths, special_counts = iter(encodings), [], []
    for texts in splits:
        first_index = len(parts)
        if len(texts) == 1:
            parts += (next(remaining_encodings), separator)
        else:
            parts += (*(part for marker in markers for part in (marker, next(remaining_encodings))), separator)
        lengths.append(sum(map(len, parts[first_index:])))
        special_counts.append(len(parts) - first_index - len(texts))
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
    return EncodedBatch(tokens.tobytes(), unknown_count, dropped_documents)
