"""Makes a published Hugging Face Llama model the initial weights of a run."""

import contextlib
import json
import tempfile
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import safetensors
from msgspec.structs import replace

from loom_mesh.filesystem.directories import sync_directory, sync_tree
from loom_mesh.learning.data.config import DataError
from loom_mesh.learning.data.shard_format import MANIFEST_FILE_NAME, decode_manifest
from loom_mesh.learning.data.tokenizer import (
    HuggingFaceTokenizer,
    create_byte_tokenizer_definition,
    name_byte_markers,
    read_tokenizer_file,
)
from loom_mesh.learning.export import WEIGHTS_FILE_NAME, hash_weights_file, write_weights_file
from loom_mesh.learning.exported_weights import read_llama_tensors
from loom_mesh.learning.llama_config import parse_llama_config
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.weights import MAX_WEIGHT

IMPORTED_LEARNING_RATE_SCALE = 0.1  # The default rates are for random weights. See journal/model-import.md.
_EMBEDDING = "model.embed_tokens.weight"
_OUTPUT_LAYER = "lm_head.weight"
_SAMPLE_TEXT = (
    "def get_Value(self, x=1024):\n\n    # It's the caller's 100% of 3.14159, in 2024.  \n\treturn x[10:20] != 'None'\n"
    "Größe cafe\u0301 \ufb01n 你好 😀\n"
)


def import_model(model_directory: Path, data_directory: Path) -> tuple[ModelConfig, str]:
    """Write the model's weights as one file in `data_directory`. Return its settings and the file's SHA-256."""
    config_path, target_path = model_directory / "config.json", data_directory / WEIGHTS_FILE_NAME
    try:
        model = parse_llama_config(msgspec.json.decode(config_path.read_text("utf-8-sig"), type=dict[str, Any]))
    except ValueError as error:
        raise DataError(f"cannot import {config_path}: {error}") from error
    _check_tokenizers(model, model_directory, data_directory)
    if target_path.exists():
        raise FileExistsError(f"{target_path} exists; a run may start from it")
    paths = sorted(model_directory.glob(WEIGHTS_FILE_NAME)) or sorted(model_directory.glob("model-*.safetensors"))
    if not paths:
        raise DataError(f"{model_directory} has no {WEIGHTS_FILE_NAME} and no model-*.safetensors")
    tensors = _read_tensors(model, paths)
    model = replace(model, tie_embeddings=_OUTPUT_LAYER not in tensors)
    with tempfile.TemporaryDirectory(prefix=".partial-", dir=data_directory) as directory:
        write_weights_file(tensors, Path(directory, WEIGHTS_FILE_NAME))
        sync_tree(Path(directory))
        Path(directory, WEIGHTS_FILE_NAME).rename(target_path)
    sync_directory(data_directory)
    return model, hash_weights_file(target_path)


def _read_tensors(model: ModelConfig, paths: list[Path]) -> dict[str, Any]:
    """`transformers` uses a stored output layer that differs from the embedding, even if the settings tie them."""
    is_tied = model.tie_embeddings and not any(map(_has_output_layer, paths))
    tensors = dict(read_llama_tensors(replace(model, tie_embeddings=is_tied), paths))
    if model.tie_embeddings and not is_tied and np.array_equal(tensors[_OUTPUT_LAYER], tensors[_EMBEDDING]):
        del tensors[_OUTPUT_LAYER]
    for name, tensor in tensors.items():
        if (magnitude := float(np.abs(tensor).max())) > MAX_WEIGHT:
            raise DataError(f"{name} has a weight of {magnitude=}, above {MAX_WEIGHT=}")
    return tensors


def _has_output_layer(path: Path) -> bool:
    with contextlib.suppress(safetensors.SafetensorError), safetensors.safe_open(path, "numpy") as file:
        return _OUTPUT_LAYER in file.keys()  # noqa: SIM118
    return False  # Reading the tensors reports the damage.


def _read_vocabulary_and_merges(document: dict[str, Any]) -> tuple[object, object]:
    byte_tokenizer, model = json.loads(create_byte_tokenizer_definition().content), document["model"]
    is_exported = model["vocab"] == name_byte_markers(byte_tokenizer)["model"]["vocab"]
    merges = [item if isinstance(item, str) else " ".join(item) for item in model.get("merges", ())]
    return byte_tokenizer["model"]["vocab"] if is_exported else model["vocab"], merges


def _have_same_added_tokens(first: dict[str, Any], second: dict[str, Any]) -> bool:
    """No text encodes to a special token, so one of the tokenizers may lack it. Its id must have no other meaning."""
    first_tokens, second_tokens = (
        {item["id"]: item for item in document.get("added_tokens", ())} for document in (first, second)
    )
    return all(
        first_tokens[token_id]["content"] == second_tokens[token_id]["content"]
        if token_id in first_tokens and token_id in second_tokens
        else token["special"]
        for token_id, token in (first_tokens | second_tokens).items()
    )


def _have_same_tokenizer(directories: tuple[Path, Path], separator_token: str) -> bool:
    """One normalizer or pre-tokenizer has several stored forms, so those are compared by their results."""
    first, second = map(read_tokenizer_file, directories)
    if _read_vocabulary_and_merges(first) != _read_vocabulary_and_merges(second):
        return False
    if not _have_same_added_tokens(first, second):
        return False
    if all(first.get(name) == second.get(name) for name in ("normalizer", "pre_tokenizer")):
        return True
    tokenizers = (HuggingFaceTokenizer(directory, separator_token) for directory in directories)
    first_ids, second_ids = (tokenizer.encode_texts([_SAMPLE_TEXT], False)[0] for tokenizer in tokenizers)
    return np.array_equal(first_ids, second_ids)


def _check_tokenizers(model: ModelConfig, model_directory: Path, data_directory: Path) -> None:
    advice = f"run `loom data prepare` with --tokenizer {model_directory}"
    manifest_paths = [*data_directory.glob(MANIFEST_FILE_NAME), *data_directory.glob(f"*/{MANIFEST_FILE_NAME}")]
    if not manifest_paths:
        raise DataError(f"{data_directory} has no prepared data; first {advice}")
    for path in manifest_paths:
        manifest = decode_manifest(path.read_bytes())
        if not _have_same_tokenizer((path.parent, model_directory), manifest.separator_token):
            raise DataError(f"the data in {path.parent} has another tokenizer than the model; {advice}")
        if (token_count := manifest.vocabulary_size) > model.vocabulary_size:
            raise DataError(
                f"the data in {path.parent} has {token_count} token ids, but the model has {model.vocabulary_size}; "
                f"{advice} and without --fill-in-middle-rate"
            )
