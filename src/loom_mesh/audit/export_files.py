"""Checks that an export holds nothing else than `loom export` writes, since `transformers` would load it."""

import json
import re
from collections.abc import Mapping
from pathlib import Path

import safetensors

from loom_mesh.audit.export_certificate import CERTIFICATE_FILE_NAME
from loom_mesh.learning.data.tokenizer import create_byte_tokenizer_definition, name_byte_markers
from loom_mesh.learning.export import WEIGHTS_FILE_NAME
from loom_mesh.learning.model_config import ModelConfig

_DOCUMENTATION_NAME = re.compile(r"\..*|(README|LICENSE|NOTICE)(\.txt)?|.*\.(md|png|jpg|svg)|desktop\.ini|Thumbs\.db")


def check_export_files(directory: Path, model: ModelConfig, json_files: Mapping[str, object]) -> None:
    """Raise ValueError for an added file or tensor, or a file that differs from `json_files`."""
    for name in sorted({path.name for path in directory.iterdir()} - {WEIGHTS_FILE_NAME, CERTIFICATE_FILE_NAME}):
        if name not in json_files and not _DOCUMENTATION_NAME.fullmatch(name):
            raise ValueError(f"{name!r} is no part of an export, and could change what `transformers` loads")
    with safetensors.safe_open(directory / WEIGHTS_FILE_NAME, "numpy") as file:
        added_names = set(file.keys()) - {part.llama_name for parts in model.weight_parts.values() for part in parts}
    if added_names:
        raise ValueError(f"the weights have the tensor {min(added_names)!r}, which the run's model lacks")
    # Release 0.2.0 exported the byte tokenizer without the names of the fill-in-the-middle tokens.
    byte_tokenizer = json.loads(create_byte_tokenizer_definition().content) | {"post_processor": None}
    for name, expected in json_files.items():
        content = json.loads((directory / name).read_bytes())
        if content != expected and (content, expected) != (byte_tokenizer, name_byte_markers(byte_tokenizer)):
            raise ValueError(f"{name} describes another model or tokenizer than the genesis")
