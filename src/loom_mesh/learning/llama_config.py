"""Conversion between `ModelConfig` and the config.json of a Hugging Face Llama model."""

from typing import Any

import msgspec

from loom_mesh.learning.model_config import ModelConfig

_LLAMA_KEYS = {
    "vocabulary_size": "vocab_size",
    "width": "hidden_size",
    "hidden_width": "intermediate_size",
    "layer_count": "num_hidden_layers",
    "head_count": "num_attention_heads",
    "key_value_head_count": "num_key_value_heads",
    "sequence_length": "max_position_embeddings",
    "tie_embeddings": "tie_word_embeddings",
    "rotary_base": "rope_theta",
    "norm_epsilon": "rms_norm_eps",
}
_FIXED_SETTINGS = {"model_type": "llama", "hidden_act": "silu", "attention_bias": False, "mlp_bias": False}
_LLAMA_DEFAULTS = {
    "num_key_value_heads": 0,
    "max_position_embeddings": 2048,
    "tie_word_embeddings": False,
    "rope_theta": 1e4,
    "rms_norm_eps": 1e-6,
}
IMPORTED_INPUT_BITS = 15
MAX_IMPORTED_SEQUENCE_LENGTH = 2048


def create_llama_config(model: ModelConfig, separator_token_id: int) -> dict[str, object]:
    return {
        "architectures": ["LlamaForCausalLM"],
        **_FIXED_SETTINGS,
        **{key: getattr(model, field) for field, key in _LLAMA_KEYS.items()},
        "num_key_value_heads": model.key_value_width // model.head_width,
        "bos_token_id": separator_token_id,
        "eos_token_id": separator_token_id,
        "torch_dtype": "float32",
    }


def parse_llama_config(document: dict[str, Any]) -> ModelConfig:
    """Raise ValueError for a model whose function `ModelConfig` cannot express."""
    settings = _LLAMA_DEFAULTS | _FIXED_SETTINGS | {key: value for key, value in document.items() if value is not None}
    # transformers 5 moved rope_theta into rope_parameters, and renamed rope_scaling to that.
    rotary = msgspec.convert(settings.get("rope_scaling") or settings.get("rope_parameters", {}), dict[str, Any])
    settings |= {"rope_type": rotary.get("type", "default"), **rotary}
    for key, expected in (_FIXED_SETTINGS | {"rope_type": "default", "partial_rotary_factor": 1}).items():
        if settings.get(key, expected) != expected:
            raise ValueError(f"{key}={settings[key]!r} is not supported; expected {expected!r}")
    if missing_keys := sorted(set(_LLAMA_KEYS.values()) - set(settings)):
        raise ValueError(f"the keys {missing_keys} are missing")
    fields = {field: settings[key] for field, key in _LLAMA_KEYS.items()} | {"input_bits": IMPORTED_INPUT_BITS}
    fields["sequence_length"] = min(msgspec.convert(fields["sequence_length"], int), MAX_IMPORTED_SEQUENCE_LENGTH)
    model = msgspec.convert(fields, ModelConfig)
    if (head_dim := settings.get("head_dim", model.head_width)) != model.head_width:
        raise ValueError(f"{head_dim=} is not supported; expected hidden_size / num_attention_heads")
    return model
