"""Compare the loss of a Hugging Face Llama model in exact arithmetic with its float32 loss in `transformers`."""

import argparse
import json
from pathlib import Path

import numpy as np
import torch
import transformers
from msgspec.structs import replace

from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.export import WEIGHTS_FILE_NAME, hash_weights_file
from loom_mesh.learning.exported_weights import load_exported_weights
from loom_mesh.learning.llama_config import parse_llama_config
from loom_mesh.learning.model import Decoder


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("data_directory", type=Path, help="after `loom data prepare` and `loom data import-model`")
    parser.add_argument("--sequence-count", type=int, default=8)
    parser.add_argument("--sequence-length", type=int, default=2048)
    arguments = parser.parse_args()
    model = parse_llama_config(json.loads((arguments.model_directory / "config.json").read_bytes()))
    data = DataConfig("shards", str(arguments.data_directory))
    tokens = open_dataset(data, model.vocabulary_size).get_validation_batch(
        arguments.sequence_count, arguments.sequence_length
    )
    reference = transformers.AutoModelForCausalLM.from_pretrained(arguments.model_directory, dtype=torch.float32)
    with torch.no_grad():
        expected_loss = np.mean([reference(row, labels=row).loss.item() for row in torch.from_numpy(tokens[:, None])])
    print(f"transformers: {expected_loss:.4f}")
    weights = load_exported_weights(model, data, hash_weights_file(arguments.data_directory / WEIGHTS_FILE_NAME))
    for input_bits in (8, model.input_bits):
        config = replace(model, sequence_length=arguments.sequence_length, input_bits=input_bits)
        loss = Decoder(config, select_backend("cpu", torch.get_num_threads())).compute_loss(weights, tokens)
        print(f"{input_bits=}: {loss:.4f} ({loss / expected_loss - 1:+.2%})")


if __name__ == "__main__":
    main()
