"""Compare `loom data prepare` with the tokenizer's own batch encoding, alternately and on the same cores.

The input is JSON Lines: numbered copies of the documents of a corpus that was prepared with one token per byte.
"""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.data.tokenizer import HuggingFaceTokenizer

BATCH_DOCUMENT_COUNT = 2048
WINDOW_LENGTH = 2**20
LOOM = [sys.executable, "-c", "import sys; from loom_mesh.cli.main import main; sys.exit(main())"]


def write_input(corpus_directory, path, byte_count):
    dataset = open_dataset(DataConfig("shards", str(corpus_directory)), 256)
    offsets = range(0, dataset.token_count - WINDOW_LENGTH, WINDOW_LENGTH)
    stream = b"".join(dataset.read_windows([offset], WINDOW_LENGTH).astype("u1").tobytes() for offset in offsets)
    with path.open("wb") as file:
        for index, content in enumerate(itertools.cycle(stream.split(b"\0")[:-1])):
            file.write(json.dumps({"text": f"# {index}\n{content.decode()}"}).encode() + b"\n")
            if file.tell() >= byte_count:
                return


def time_library(path, tokenizer):
    """Only the library's calls are timed."""
    seconds = 0.0
    with path.open("rb") as file:
        while texts := [json.loads(line)["text"] for line in itertools.islice(file, BATCH_DOCUMENT_COUNT)]:
            start_time = time.perf_counter()
            tokenizer.encode_batch(texts)
            seconds += time.perf_counter() - start_time
    return seconds


def time_command(path, tokenizer_name):
    """Return the seconds and the peak resident bytes of the whole command."""
    with tempfile.TemporaryDirectory() as directory:
        command = [*LOOM, "data", "prepare", path, "--tokenizer", tokenizer_name, "--output-directory", directory]
        start_time, peak_bytes = time.perf_counter(), 0
        with psutil.Popen(command, stdout=subprocess.DEVNULL) as process:
            while process.poll() is None:
                peak_bytes = max(peak_bytes, process.memory_info().rss)
                time.sleep(0.02)
        if process.returncode:
            sys.exit(process.returncode)
        return time.perf_counter() - start_time, peak_bytes


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("--tokenizer", default="HuggingFaceTB/SmolLM2-135M")
    parser.add_argument("--byte-count", type=float, default=1e9)
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "input.jsonl")
        write_input(arguments.corpus_directory, path, arguments.byte_count)
        for _ in range(arguments.repeat_count):
            library_seconds = time_library(path, HuggingFaceTokenizer(arguments.tokenizer, None))
            command_seconds, peak_bytes = time_command(path, arguments.tokenizer)
            share = library_seconds / command_seconds
            print(
                f"{library_seconds=:.1f} {command_seconds=:.1f} {share=:.0%} peak {peak_bytes / 1e6:.0f} MB", flush=True
            )


if __name__ == "__main__":
    main()
