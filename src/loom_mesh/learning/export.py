"""Writing weights as a Hugging Face Llama model: safetensors, configuration and tokenizer."""

import json
from collections.abc import Mapping
from pathlib import Path

import numpy as np
import safetensors.numpy

from loom_mesh.exact.formulas import NORM_EPSILON
from loom_mesh.exact.interface import FloatArray
from loom_mesh.exact.rotary import ROTARY_BASE
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import load_tokenizer_definition
from loom_mesh.learning.data.output_directory import create_output_directory
from loom_mesh.learning.model_config import ModelConfig

WEIGHTS_FILE_NAME = "model.safetensors"

# A fused weight is split evenly along its first axis into the modules listed for it.
_LLAMA_MODULE_NAMES = {
    "embedding": ["model.embed_tokens"],
    "attention_norm": ["model.{layer}.input_layernorm"],
    "query_key_value": [f"model.{{layer}}.self_attn.{projection}_proj" for projection in "qkv"],
    "attention_output": ["model.{layer}.self_attn.o_proj"],
    "mlp_norm": ["model.{layer}.post_attention_layernorm"],
    "gate_up": ["model.{layer}.mlp.gate_proj", "model.{layer}.mlp.up_proj"],
    "down": ["model.{layer}.mlp.down_proj"],
    "final_norm": ["model.norm"],
    "head": ["lm_head"],
}


def export_model(
    weights: Mapping[str, FloatArray],
    model: ModelConfig,
    data: DataConfig,
    output_directory: Path,
    data_location_override: str | Path | None = None,
) -> None:
    """Create `output_directory`, which `AutoModelForCausalLM` and `AutoTokenizer` load with `from_pretrained`."""
    tokenizer = load_tokenizer_definition(data, model.vocabulary_size, data_location_override)
    tensors = _convert_weights(weights, model)
    tokenizer_config = {
        "tokenizer_class": "PreTrainedTokenizerFast",
        "model_max_length": model.sequence_length,
        "model_input_names": ["input_ids", "attention_mask"],
        "clean_up_tokenization_spaces": False,
        **dict.fromkeys(("bos_token", "eos_token", "pad_token"), tokenizer.separator_token),
    }
    # Training adds no special token at the start of a document, so the exported tokenizer must not add one either.
    tokenizer_definition = json.loads(tokenizer.content) | {"post_processor": None}
    json_files = {
        "config.json": _create_llama_config(model, tokenizer.separator_token_id),
        "tokenizer_config.json": tokenizer_config,
        "tokenizer.json": tokenizer_definition,
    }
    with create_output_directory(output_directory) as staging_directory:
        for file_name, content in json_files.items():
            (staging_directory / file_name).write_text(json.dumps(content, indent=2) + "\n", encoding="utf-8")
        try:
            safetensors.numpy.save_file(tensors, staging_directory / WEIGHTS_FILE_NAME, metadata={"format": "pt"})
        except safetensors.SafetensorError as error:
            raise OSError(f"cannot write {output_directory / WEIGHTS_FILE_NAME}: {error}") from error


def list_llama_names(weight_name: str) -> list[str]:
    layer, _, role = weight_name.rpartition(".")
    return [module_name.format(layer=layer) + ".weight" for module_name in _LLAMA_MODULE_NAMES[role]]


def _convert_weights(weights: Mapping[str, FloatArray], model: ModelConfig) -> dict[str, FloatArray]:
    tensors = {}
    for name, expected_shape in model.weight_shapes.items():
        if (shape := np.shape(weights.get(name, ()))) != expected_shape:
            raise ValueError(f"cannot export weight {name!r} with {shape=}; expected {expected_shape}")
        part_names = list_llama_names(name)
        for part_name, part in zip(part_names, np.split(weights[name], len(part_names)), strict=True):
            tensors[part_name] = np.ascontiguousarray(part)
    return tensors


def _create_llama_config(model: ModelConfig, separator_token_id: int) -> dict[str, object]:
    return {
        "architectures": ["LlamaForCausalLM"],
        "model_type": "llama",
        "vocab_size": model.vocabulary_size,
        "hidden_size": model.width,
        "intermediate_size": model.hidden_width,
        "num_hidden_layers": model.layer_count,
        "num_attention_heads": model.head_count,
        "num_key_value_heads": model.head_count,
        "max_position_embeddings": model.sequence_length,
        "hidden_act": "silu",
        "rms_norm_eps": NORM_EPSILON,
        "rope_theta": float(ROTARY_BASE),
        "tie_word_embeddings": False,
        "bos_token_id": separator_token_id,
        "eos_token_id": separator_token_id,
        "torch_dtype": "float32",
    }
