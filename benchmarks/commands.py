"""Times each command, process start included, on a small input and on one ten times as large.

    python benchmarks/commands.py CORPUS_DIRECTORY

The commands that read a chain use one with a single group and short tasks. The small chain is its first tenth.
"""

import argparse
import contextlib
import itertools
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from loom_mesh.chain.genesis import create_member
from loom_mesh.cli.files import write_json
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.node.data_directory import DataDirectory

LOOM = [sys.executable, "-m", "loom_mesh"]
SCALES = (1, 10)
SMALL_MEMBER_COUNT = 400
SMALL_EPOCH_COUNT = 10
SMALL_MESH_EPOCH_COUNT = 3
CHAIN_CONFIG = "training.local_step_count = 32\nmesh = {final_epoch = 100, uplink_bits_per_second = 1e7}"
SCENARIO = "node_count = 16\nseed = 1\ntime_compression = 8\nnetwork.mode = 'process'"


def time_command(command, working_directory):
    """Return wall-clock seconds and CPU seconds, those of worker processes included."""
    start_time, start_usage = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
    result = subprocess.run([*LOOM, *map(str, command)], cwd=working_directory, capture_output=True, text=True)
    if result.returncode:
        sys.exit(result.stdout + result.stderr)
    return time.monotonic() - start_time, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - sum(start_usage[:2])


def print_timings(commands, root, repeat_count):
    """`commands` holds the arguments by scale and name."""
    for name in commands[SCALES[0]]:
        samples = {scale: [] for scale in SCALES}
        for scale in repeat_count * SCALES:
            samples[scale].append(time_command(commands[scale][name], tempfile.mkdtemp(dir=root)))
        cells = [
            f"{statistics.median(wall):6.2f} {max(wall):6.2f} {statistics.median(cpu):6.1f}"
            for wall, cpu in (zip(*pairs, strict=True) for pairs in samples.values())
        ]
        print(f"{name:<17}", *cells, sep=" | ", flush=True)


def list_mesh_commands(scenario, scale):
    epoch_count = SMALL_MESH_EPOCH_COUNT * scale
    return {
        "demo": ["demo", "--duration-epochs", epoch_count],
        "cluster run": ["cluster", "run", scenario, "--duration-epochs", epoch_count, "--output-directory", "."],
    }


@contextlib.contextmanager
def serve_chain(directory):
    """Run a mesh of one node on loopback to its end, and yield its URL."""
    directory.mkdir()
    (directory / "run.toml").write_text(CHAIN_CONFIG)
    time_command(["keygen", "--advertise", "127.0.0.1:17470", "--data-directory", "."], directory)
    time_command(["init", "run.toml", "member.json"], directory)
    command = [*LOOM, "node", "--data-directory", directory, "--api", "127.0.0.1:0"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            log = "".join(itertools.takewhile(lambda line: ": finished" not in line, process.stderr))
            if not (info := DataDirectory(directory).read_runtime_info()):
                sys.exit(log)
            yield info.api_url
        finally:
            process.terminate()


def prepare_commands(directory, node_directory, url, corpus_directory, scale):
    epoch, member_count = SMALL_EPOCH_COUNT * scale, SMALL_MEMBER_COUNT * scale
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
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    print("Median, worst and CPU seconds, for the small and for the large input")
    with tempfile.TemporaryDirectory() as root:
        scenario = Path(root, "scenario.toml")
        scenario.write_text(SCENARIO)
        commands = {scale: list_mesh_commands(scenario, scale) for scale in SCALES}
        print_timings(commands, root, arguments.repeat_count)
        node_directory = Path(root, "node")
        with serve_chain(node_directory) as url:
            inputs = node_directory, url, arguments.corpus_directory
            commands = {scale: prepare_commands(Path(root, str(scale)), *inputs, scale) for scale in SCALES}
            print_timings(commands, root, arguments.repeat_count)


if __name__ == "__main__":
    main()
