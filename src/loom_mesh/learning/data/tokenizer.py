"""Tokenizers: one token per UTF-8 byte, or any Hugging Face tokenizer."""

import json
import os
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from loom_mesh.learning.data.config import DataError
from loom_mesh.learning.data.optional_dependency import import_data_dependency

BYTE_VOCABULARY_SIZE = 256
BYTE_SEPARATOR = "\0"
MAX_THREAD_COUNT = 4  # The allocator retains up to 60 MB for each thread of the tokenizers library.
END_OF_TEXT_TOKENS = ("<|endoftext|>", "<|end_of_text|>", "<eos>", "</s>")
# The spellings of the prefix, suffix and middle tokens. A tokenizer that has none gets the first.
FILL_IN_MIDDLE_TOKENS = [
    [pattern % part for part in ("prefix", "suffix", "middle")] for pattern in ("<fim_%s>", "<|fim_%s|>")
]


class TokenizerDefinition(NamedTuple):
    content: bytes  # A Hugging Face tokenizer.json.
    separator_token: str  # Follows each document.
    separator_token_id: int


class Tokenizer(Protocol):
    definition: TokenizerDefinition
    vocabulary_size: int
    fill_in_middle_ids: Sequence[int]
    reserved_ids: Sequence[int]  # Special tokens, which no text may produce.
    unknown_id: int | None

    def encode_texts(self, texts: Sequence[str], is_continuation: bool) -> list[NDArray[Any]]:
        """`is_continuation`: the texts do not start a document, so they get no implicit leading space."""

    def decode_tokens(self, tokens: NDArray[Any], is_continuation: bool) -> str: ...


def _describe_special_token(token: str, token_id: int) -> dict[str, Any]:
    matching_options = dict.fromkeys(("single_word", "lstrip", "rstrip", "normalized"), False)
    return {"id": token_id, "content": token, "special": True, **matching_options}


def create_byte_tokenizer_definition(vocabulary_size: int = BYTE_VOCABULARY_SIZE) -> TokenizerDefinition:
    """Return a byte-level BPE tokenizer without merges, in which each token's id is its byte value."""
    # The ByteLevel alphabet keeps printable Latin-1 characters, and numbers the other bytes from U+0100.
    remapped_bytes = [*range(0x21), *range(0x7F, 0xA1), 0xAD]
    tokens = [chr(0x100 + remapped_bytes.index(byte) if byte in remapped_bytes else byte) for byte in range(1, 256)]
    tokens = [BYTE_SEPARATOR, *tokens, *(f"<{token_id}>" for token_id in range(256, vocabulary_size))]
    byte_level = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": False, "use_regex": False}
    definition = {
        "version": "1.0",
        "added_tokens": [_describe_special_token(BYTE_SEPARATOR, 0)],
        "pre_tokenizer": byte_level,
        "decoder": byte_level,
        "model": {"type": "BPE", "vocab": dict(zip(tokens, range(vocabulary_size), strict=False)), "merges": []},
    }
    return TokenizerDefinition(json.dumps(definition).encode(), BYTE_SEPARATOR, 0)


class ByteTokenizer:
    vocabulary_size = BYTE_VOCABULARY_SIZE
    fill_in_middle_ids: Sequence[int] = (0xFD, 0xFE, 0xFF)  # UTF-8 never uses these bytes.
    reserved_ids: Sequence[int] = (0, *fill_in_middle_ids)
    unknown_id: int | None = None

    def __init__(self) -> None:
        self.definition = create_byte_tokenizer_definition()

    def encode_texts(self, texts: Sequence[str], is_continuation: bool) -> list[NDArray[Any]]:
        return [np.frombuffer(text.encode(), np.uint8) for text in texts]

    def decode_tokens(self, tokens: NDArray[Any], is_continuation: bool) -> str:
        return tokens.astype(np.uint8, copy=False).tobytes().decode(errors="replace")


def name_byte_markers(document: dict[str, Any]) -> dict[str, Any]:
    """Return the byte tokenizer `document` with the fill-in-the-middle tokens, which its stored form does not name."""
    markers = dict(zip(FILL_IN_MIDDLE_TOKENS[0], ByteTokenizer.fill_in_middle_ids, strict=True))
    vocabulary = {token: index for token, index in document["model"]["vocab"].items() if index not in markers.values()}
    return document | {
        "added_tokens": document["added_tokens"] + [_describe_special_token(*item) for item in markers.items()],
        "model": document["model"] | {"vocab": vocabulary | markers},
    }


def read_tokenizer_file(name: str | Path) -> dict[str, Any]:
    """`name` is a tokenizer.json, a directory that contains one, or a model name on the Hugging Face Hub."""
    path = Path(name, "tokenizer.json") if Path(name).is_dir() else Path(name)
    try:
        if not (path.exists() or path.is_absolute() or path.suffix == ".json"):
            path = Path(import_data_dependency("huggingface_hub").hf_hub_download(str(name), "tokenizer.json"))
        document: dict[str, Any] = json.loads(path.read_text(encoding="utf-8-sig"))
        if "vocab" not in document.get("model", ()):
            raise ValueError("the file has no model.vocab")
    except Exception as error:  # The Hub client raises the errors of its HTTP library.
        raise DataError(f"cannot load tokenizer={str(name)!r}: {error}") from error
    return document


class HuggingFaceTokenizer:
    """Works with tokenizers 1, and with the earlier releases that `transformers` requires.

    The stored definition is edited as JSON, because release 1 saves a format that the earlier ones cannot load.
    """

    def __init__(self, name: str | Path, separator_token: str | None, has_fill_in_middle: bool = False) -> None:
        os.environ.setdefault("RAYON_NUM_THREADS", str(min(MAX_THREAD_COUNT, os.cpu_count() or 1)))
        self._name, self._library = str(name), import_data_dependency("tokenizers")
        self._is_compiled = hasattr(self._library, "CompiledTokenizer")
        document: dict[str, Any] = read_tokenizer_file(name) | {"truncation": None, "padding": None}
        self._tokenizer = self._load_document(document)
        vocabulary: dict[str, int] = self._tokenizer.get_vocab()
        candidates = END_OF_TEXT_TOKENS if separator_token is None else (separator_token,)
        separator = next((token for token in candidates if token in vocabulary), None)
        if separator is None:
            raise DataError(
                f"tokenizer={self._name!r} has no token {' or '.join(candidates)}; "
                "set separator_token to its end-of-text token"
            )
        added_tokens, model = document.setdefault("added_tokens", []), document["model"]
        self.fill_in_middle_ids: Sequence[int] = (
            _add_fill_in_middle_tokens(vocabulary, added_tokens) if has_fill_in_middle else ()
        )
        self.vocabulary_size = max(vocabulary.values()) + 1
        self.definition = TokenizerDefinition(json.dumps(document).encode(), separator, vocabulary[separator])
        self.unknown_id: int | None = model.get("unk_id", vocabulary.get(model.get("unk_token")))
        special_ids = {vocabulary[token["content"]] for token in added_tokens if token["special"]} - {self.unknown_id}
        self.reserved_ids: Sequence[int] = sorted({*special_ids, vocabulary[separator], *self.fill_in_middle_ids})
        if isinstance(model["vocab"], list):  # A Unigram model would match its own special tokens in text.
            for token_id in {*self.reserved_ids, self.unknown_id} & set(range(len(model["vocab"]))):
                model["vocab"][token_id][0] = f"\0reserved {token_id}"
            ordinary_tokens = [token for token in added_tokens if not token["special"]]
            if all(token["id"] < len(model["vocab"]) for token in ordinary_tokens):  # Later ids would shift.
                document |= {"added_tokens": ordinary_tokens, "post_processor": None}
                self._tokenizer = self._load_document(document)
        steps = {name: _remove_prefix_space(document.get(name)) for name in ("normalizer", "pre_tokenizer", "decoder")}
        # After a pre-tokenizer that removes whitespace, the prefix stands for the space before every word.
        marks_words = '"type": "Whitespace' in json.dumps(steps["pre_tokenizer"])
        has_prefix_space = not marks_words and any(step != document.get(name) for name, step in steps.items())
        self._continuation = self._load_document(document | steps) if has_prefix_space else self._tokenizer

    def _load_document(self, document: dict[str, Any]) -> Any:
        try:
            tokenizer = self._library.Tokenizer.from_str(json.dumps(document))
            if self._is_compiled:
                return tokenizer.compile()
        except Exception as error:  # The library raises the base class.
            raise DataError(f"cannot load tokenizer={self._name!r}: {error}") from error
        tokenizer.encode_special_tokens = True  # Source code may spell a special token; encode that as text.
        return tokenizer

    def encode_batch(self, texts: Sequence[str], is_continuation: bool = False) -> Any:
        """Return the library's encodings."""
        tokenizer = self._continuation if is_continuation else self._tokenizer
        if self._is_compiled:
            return tokenizer.encode_batch(texts, add_special_tokens=False, encode_special_tokens=True)
        return tokenizer.encode_batch_fast(texts, add_special_tokens=False)

    def encode_texts(self, texts: Sequence[str], is_continuation: bool) -> list[NDArray[Any]]:
        return [
            np.from_dlpack(item.ids_dlpack) if self._is_compiled else np.array(item.ids, np.uint32)
            for item in self.encode_batch(texts, is_continuation)
        ]

    def decode_tokens(self, tokens: NDArray[Any], is_continuation: bool) -> str:
        tokenizer = self._continuation if is_continuation else self._tokenizer
        return str(tokenizer.decode(tokens.tolist(), skip_special_tokens=False))


def create_tokenizer(definition: TokenizerDefinition) -> Tokenizer:
    """Return the tokenizer that prepared data stores as `definition`."""
    if definition == create_byte_tokenizer_definition():
        return ByteTokenizer()
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "tokenizer.json").write_bytes(definition.content)
        return HuggingFaceTokenizer(directory, definition.separator_token)


def _remove_prefix_space(step: Any) -> Any:
    """Return a normalizer, pre-tokenizer or decoder that neither adds nor strips a space at the start of a text."""
    match step:
        case list():
            return [item for item in map(_remove_prefix_space, step) if item is not None]
        case {"type": "Sequence"}:
            return {name: _remove_prefix_space(value) for name, value in step.items()}
        case {"type": "Prepend"} | {"type": "Strip", "start": _}:
            return None
        case {"type": "Metaspace"}:
            return {name: value for name, value in step.items() if name != "add_prefix_space"} | {
                "prepend_scheme": "never"
            }
        case {"type": "ByteLevel"}:
            return {**step, "add_prefix_space": False}
    return step


def _add_fill_in_middle_tokens(vocabulary: dict[str, int], added_tokens: list[dict[str, Any]]) -> list[int]:
    tokens = next((names for names in FILL_IN_MIDDLE_TOKENS if names[0] in vocabulary), FILL_IN_MIDDLE_TOKENS[0])
    for token in tokens:
        if token not in vocabulary:
            vocabulary[token] = max(vocabulary.values()) + 1
            added_tokens.append(_describe_special_token(token, vocabulary[token]))
    return [vocabulary[token] for token in tokens]
