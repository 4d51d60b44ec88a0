"""Tokenizers: one token per UTF-8 byte, or any Hugging Face tokenizer."""

import json
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from loom_mesh.learning.data.config import DataError
from loom_mesh.learning.data.optional_dependency import import_data_dependency

BYTE_VOCABULARY_SIZE = 256
BYTE_SEPARATOR = "\0"
END_OF_TEXT_TOKENS = ("<|endoftext|>", "<|end_of_text|>", "<eos>", "</s>")


class TokenizerDefinition(NamedTuple):
    content: bytes  # A Hugging Face tokenizer.json.
    separator_token: str  # Follows each document.
    separator_token_id: int


class Tokenizer(Protocol):
    definition: TokenizerDefinition
    vocabulary_size: int

    def encode_documents(self, documents: Sequence[str]) -> NDArray[Any]:
        """Return the concatenated tokens, with the separator after each document."""


def create_byte_tokenizer_definition(vocabulary_size: int = BYTE_VOCABULARY_SIZE) -> TokenizerDefinition:
    """Return a byte-level BPE tokenizer without merges, in which each token's id is its byte value."""
    # The ByteLevel alphabet keeps printable Latin-1 characters, and numbers the other bytes from U+0100.
    remapped_bytes = [*range(0x21), *range(0x7F, 0xA1), 0xAD]
    tokens = [chr(0x100 + remapped_bytes.index(byte) if byte in remapped_bytes else byte) for byte in range(1, 256)]
    tokens = [BYTE_SEPARATOR, *tokens, *(f"<{token_id}>" for token_id in range(256, vocabulary_size))]
    byte_level = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": False, "use_regex": False}
    matching_options = dict.fromkeys(("single_word", "lstrip", "rstrip", "normalized"), False)
    definition = {
        "version": "1.0",
        "added_tokens": [{"id": 0, "content": BYTE_SEPARATOR, "special": True, **matching_options}],
        "pre_tokenizer": byte_level,
        "decoder": byte_level,
        "model": {"type": "BPE", "vocab": dict(zip(tokens, range(vocabulary_size), strict=False)), "merges": []},
    }
    return TokenizerDefinition(json.dumps(definition).encode(), BYTE_SEPARATOR, 0)


class ByteTokenizer:
    def __init__(self) -> None:
        self.definition = create_byte_tokenizer_definition()
        self.vocabulary_size = BYTE_VOCABULARY_SIZE

    def encode_documents(self, documents: Sequence[str]) -> NDArray[Any]:
        return np.frombuffer(b"".join((document + BYTE_SEPARATOR).encode() for document in documents), dtype=np.uint8)


class HuggingFaceTokenizer:
    def __init__(self, name: str | Path, separator_token: str | None) -> None:
        """`name` is a tokenizer.json, a directory that contains one, or a model name on the Hugging Face Hub."""
        tokenizer_class = import_data_dependency("tokenizers").Tokenizer
        path = Path(name, "tokenizer.json") if Path(name).is_dir() else Path(name)
        try:
            if path.exists() or path.is_absolute() or path.suffix == ".json":
                self._tokenizer = tokenizer_class.from_str(path.read_text(encoding="utf-8-sig"))
            else:
                self._tokenizer = tokenizer_class.from_pretrained(str(name))
        except Exception as error:  # The library raises the base class.
            raise DataError(f"cannot load tokenizer={str(name)!r}: {error}") from error
        self._tokenizer.no_truncation()
        self._tokenizer.no_padding()
        self._tokenizer.encode_special_tokens = True  # Source code may spell a special token; encode that as text.

        vocabulary: dict[str, int] = self._tokenizer.get_vocab()
        candidates = END_OF_TEXT_TOKENS if separator_token is None else (separator_token,)
        separator = next((token for token in candidates if token in vocabulary), None)
        if separator is None:
            raise DataError(
                f"tokenizer={str(name)!r} has no token {' or '.join(candidates)}; "
                "set separator_token to its end-of-text token"
            )
        self.vocabulary_size = max(vocabulary.values()) + 1
        self.definition = TokenizerDefinition(self._tokenizer.to_str().encode(), separator, vocabulary[separator])

    def encode_documents(self, documents: Sequence[str]) -> NDArray[Any]:
        encodings = self._tokenizer.encode_batch_fast(documents, add_special_tokens=False)  # Runs on all cores.
        suffix = [self.definition.separator_token_id]
        return np.concatenate([np.array(encoding.ids + suffix, dtype=np.uint32) for encoding in encodings])
