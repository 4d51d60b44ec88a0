"""Writing weights as a Hugging Face Llama model: safetensors, configuration and tokenizer."""

import hashlib
import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import safetensors.numpy

from loom_mesh.exact.interface import FloatArray
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import load_tokenizer_definition
from loom_mesh.learning.data.output_directory import create_output_directory
from loom_mesh.learning.data.tokenizer import TokenizerDefinition, create_byte_tokenizer_definition, name_byte_markers
from loom_mesh.learning.llama_config import create_llama_config
from loom_mesh.learning.model_config import ModelConfig, split_llama_tensors

WEIGHTS_FILE_NAME = "model.safetensors"


def export_model(
    weights: Mapping[str, FloatArray],
    model: ModelConfig,
    data: DataConfig,
    output_directory: Path,
    data_location_override: str | Path | None = None,
) -> None:
    """Create `output_directory`, which `AutoModelForCausalLM` and `AutoTokenizer` load with `from_pretrained`."""
    tokenizer = load_tokenizer_definition(data, model.vocabulary_size, data_location_override)
    json_files = create_json_files(model, data, tokenizer)
    with create_output_directory(output_directory) as staging_directory:
        write_model_files(weights, model, json_files, staging_directory)


def create_json_files(model: ModelConfig, data: DataConfig, tokenizer: TokenizerDefinition) -> dict[str, object]:
    """Return the content of the configuration and tokenizer files, by name."""
    tokenizer_config = {
        "tokenizer_class": "PreTrainedTokenizerFast",
        "model_max_length": model.sequence_length,
        "model_input_names": ["input_ids", "attention_mask"],
        "clean_up_tokenization_spaces": False,
        **dict.fromkeys(("bos_token", "eos_token", "pad_token"), tokenizer.separator_token),
    }
    # Training adds no special token at the start of a document, so the exported tokenizer must not add one either.
    tokenizer_definition = json.loads(tokenizer.content) | {"post_processor": None}
    if data.source == "shards" and tokenizer == create_byte_tokenizer_definition():
        tokenizer_definition = name_byte_markers(tokenizer_definition)
    return {
        "config.json": create_llama_config(model, tokenizer.separator_token_id),
        "tokenizer_config.json": tokenizer_config,
        "tokenizer.json": tokenizer_definition,
    }


def write_model_files(
    weights: Mapping[str, FloatArray], model: ModelConfig, json_files: Mapping[str, object], directory: Path
) -> None:
    tensors = {name: np.ascontiguousarray(part) for name, part in split_llama_tensors(model, weights).items()}
    write_json_files(json_files, directory)
    write_weights_file(tensors, directory / WEIGHTS_FILE_NAME)


def write_json_files(json_files: Mapping[str, object], directory: Path) -> None:
    for file_name, content in json_files.items():
        (directory / file_name).write_text(json.dumps(content, indent=2) + "\n", encoding="utf-8", newline="\n")


def write_weights_file(tensors: dict[str, Any], path: Path) -> None:
    path.touch()
    file_mode = path.stat().st_mode  # safetensors replaces the file with one of mode 600, whatever the umask.
    try:
        safetensors.numpy.save_file(tensors, path, metadata={"format": "pt"})
    except safetensors.SafetensorError as error:
        raise OSError(f"cannot write {path}: {error}") from error
    path.chmod(file_mode)


def hash_weights_file(path: Path) -> str:
    """Return the value of `initial_weights_hash` for a run that starts from this file."""
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
