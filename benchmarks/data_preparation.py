"""Time preparing, verifying and sampling a corpus of source files, and a corpus 10 times larger."""

import argparse
import json
import tempfile
import time
from pathlib import Path

import pyarrow
import pyarrow.parquet

from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset, pin_data_config
from loom_mesh.learning.data.prepare import prepare_shards


def write_inputs(documents, directory):
    (directory / "source").mkdir()
    for index, document in enumerate(documents):
        (directory / "source" / f"{index}.py").write_bytes(document.encode())
    (directory / "input.jsonl").write_text("".join(json.dumps({"text": document}) + "\n" for document in documents))
    pyarrow.parquet.write_table(pyarrow.table({"text": documents}), directory / "input.parquet")


def time_call(function, *arguments, **options):
    start_time = time.perf_counter()
    return function(*arguments, **options), time.perf_counter() - start_time


def measure_input(input_path, tokenizer):
    with tempfile.TemporaryDirectory() as output_directory:
        summary, prepare_seconds = time_call(prepare_shards, [input_path], Path(output_directory), tokenizer=tokenizer)
        config, verify_seconds = time_call(pin_data_config, DataConfig("shards", output_directory))
        dataset, open_seconds = time_call(open_dataset, config, summary.vocabulary_size)
        _, sample_seconds = time_call(dataset.sample_batch, b"", 1000, 2048)
    print(
        f"{input_path.name} {tokenizer or 'bytes'}: {summary.token_count} tokens, {prepare_seconds=:.2f} "
        f"{verify_seconds=:.2f} {open_seconds=:.4f} {sample_seconds=:.3f} per 1000 sequences of 2048"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("--tokenizer", default="openai-community/gpt2")
    arguments = parser.parse_args()
    documents = [path.read_text(encoding="utf-8") for path in sorted(arguments.corpus_directory.rglob("*.py"))]
    for copy_count in (1, 10):
        with tempfile.TemporaryDirectory() as directory:
            write_inputs([f"# {index}\n{text}" for index in range(copy_count) for text in documents], Path(directory))
            for input_name in ("source", "input.jsonl", "input.parquet"):
                measure_input(Path(directory, input_name), None)
            measure_input(Path(directory, "source"), arguments.tokenizer)


if __name__ == "__main__":
    main()
