"""Times each command, process start included, on a small input and on one ten times as large.

    python benchmarks/commands.py NODE_DIRECTORY CORPUS_DIRECTORY

NODE_DIRECTORY belongs to a running node of a finished run. The small chain is the first tenth of its epochs.
"""

import argparse
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from loom_mesh.api.client import RemoteArchive
from loom_mesh.chain.genesis import create_member
from loom_mesh.cli.files import write_json
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.node.data_directory import DataDirectory

SMALL_MEMBER_COUNT = 400


def time_command(command, working_directory):
    """Return wall-clock seconds and CPU seconds, those of worker processes included."""
    start_time, start_usage = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
    arguments = [sys.executable, "-m", "loom_mesh", *map(str, command)]
    result = subprocess.run(arguments, cwd=working_directory, capture_output=True, text=True)
    if result.returncode:
        sys.exit(result.stdout + result.stderr)
    return time.monotonic() - start_time, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - sum(start_usage[:2])


def prepare_commands(directory, node_directory, corpus_directory, scale):
    url = DataDirectory(node_directory).read_runtime_info().api_url
    epoch, member_count = RemoteArchive(url).read_latest_epoch() * scale // 10, SMALL_MEMBER_COUNT * scale
    corpus, config = directory / "corpus", directory / "run.toml"
    corpus.mkdir(parents=True)
    for index, path in enumerate(sorted(filter(Path.is_file, corpus_directory.rglob("*")))[:: 10 // scale]):
        shutil.copy(path, corpus / f"{index}{path.suffix}")
    config.write_text("")
    members = [directory / f"{index}.json" for index in range(member_count)]
    for index, path in enumerate(members):
        write_json(path, create_member(NodeKey(index.to_bytes(32)), path.stem, ("127.0.0.1", 10_000 + index)))
    time_command(["init", config, *members], directory)
    return {
        "--help": ["--help"],
        "status": ["status", "--data-directory", node_directory],
        "keygen": ["keygen", "--data-directory", "node"],
        "doctor": ["doctor", "--data-directory", node_directory],
        "plan": ["plan", config, "--node-count", member_count],
        "init": ["init", config, *members],
        "admit": ["admit", members[0], "--run-directory", directory],
        "data prepare": ["data", "prepare", corpus, "--output-directory", "shards"],
        "export URL": ["export", url, "--epoch", epoch, "--output-directory", "model"],
        "export DIRECTORY": ["export", node_directory, "--epoch", epoch, "--output-directory", "model"],
        "replay URL": ["replay", url, "--epoch", epoch],
        "replay DIRECTORY": ["replay", node_directory, "--epoch", epoch],
        "verify": ["verify", node_directory, "--last-epoch", epoch],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("node_directory", type=Path)
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    inputs = arguments.node_directory.absolute(), arguments.corpus_directory
    with tempfile.TemporaryDirectory() as root:
        commands = {scale: prepare_commands(Path(root, str(scale)), *inputs, scale) for scale in (1, 10)}
        for name in commands[1]:
            samples = {scale: [] for scale in commands}
            for scale in arguments.repeat_count * list(commands):
                samples[scale].append(time_command(commands[scale][name], tempfile.mkdtemp(dir=root)))
            for scale, pairs in samples.items():
                wall_seconds, cpu_seconds = zip(*pairs, strict=True)
                print(
                    f"{name:<17} x{scale:<2} median {statistics.median(wall_seconds):6.2f} s, "
                    f"worst {max(wall_seconds):6.2f} s, CPU {statistics.median(cpu_seconds):6.2f} s",
                    flush=True,
                )


if __name__ == "__main__":
    main()
