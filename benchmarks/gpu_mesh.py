"""Run `loom node` processes on loopback, each on its own device, and summarize their event logs.

`loom cluster run` forks its nodes from one process, which CUDA does not allow. Here each node's own pacer limits its
uplink and its own meter counts its bytes. The exit status is 1 unless all nodes finalize the same hashes.
"""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path

import msgspec

from loom_mesh.learning.model_config import MODEL_PRESETS

# The `loom` command, plus the process's peak memory in a file that stays current until the process is killed.
LOOM_SCRIPT = """
import json, resource, sys, threading, time
from loom_mesh.cli.main import main

def record_memory(path):
    while not time.sleep(1):
        cuda = sys.modules.get("torch.cuda") if "loom_mesh.exact.cuda.layers" in sys.modules else None
        peaks = {"host": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024}
        if cuda:
            peaks |= {"gpu_allocated": cuda.max_memory_allocated(), "gpu_reserved": cuda.max_memory_reserved()}
        with open(path, "a") as file:
            print(json.dumps({name: round(size / 1e9, 1) for name, size in peaks.items()}), file=file)

if "cuda" in sys.argv:  # What a 24 GB card leaves after the CUDA context.
    import torch
    torch.cuda.set_per_process_memory_fraction(min(1.0, 23e9 / torch.cuda.mem_get_info()[1]))
if sys.argv[1] == "node":
    threading.Thread(target=record_memory, args=[sys.argv[-1] + "/memory.jsonl"], daemon=True).start()
sys.exit(main())
"""
LOOM = [sys.executable, "-c", LOOM_SCRIPT]


def create_run(arguments, directories):
    tables = {
        "model": msgspec.structs.asdict(MODEL_PRESETS[arguments.model]),
        "mesh": {"final_epoch": arguments.epoch_count, "uplink_bits_per_second": arguments.uplink_bits_per_second},
    }
    lines = [f"{table}.{key} = {value}" for table, values in tables.items() for key, value in values.items()]
    config_path = arguments.output_directory / "run.toml"
    arguments.output_directory.mkdir(parents=True)
    config_path.write_text("\n".join(lines + arguments.set))
    for port, directory in enumerate(directories, arguments.first_port):
        options = ["--name", directory.name, "--advertise", f"127.0.0.1:{port}", "--data-directory", directory]
        subprocess.run([*LOOM, "keygen", *options], check=True, stdout=subprocess.DEVNULL)
    members = [directory / "member.json" for directory in directories]
    command = [*LOOM, "init", config_path, *members, "--output-directory", arguments.output_directory]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def read_records(path):
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []


def read_events(directory, name):
    return [event for event in read_records(directory / "events.jsonl") if event["event"] == name]


def run_nodes(arguments, directories):
    processes, deadline = [], time.monotonic() + arguments.timeout_seconds
    try:
        for port, (device, directory) in enumerate(
            zip(arguments.devices, directories, strict=True), arguments.first_port
        ):
            options = ["--genesis", arguments.output_directory / "genesis.json", "--listen", f"127.0.0.1:{port}"]
            command = [*LOOM, "node", *options, "--no-api", "--device", device, "--data-directory", directory]
            with open(directory / "node.log", "w") as log:
                processes.append(subprocess.Popen(command, stdout=log, stderr=log))
        while time.monotonic() < deadline and all(process.poll() is None for process in processes):
            if all(len(read_events(directory, "finalized")) >= arguments.epoch_count for directory in directories):
                break
            time.sleep(1)
    finally:
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()


def print_summary(directory):
    print(directory.name, "peak GB:", *read_records(directory / "memory.jsonl")[-1:])
    previous_bytes, times = 0, [event["time"] for event in read_events(directory, "task_started")[:1]]
    for event in read_events(directory, "finalized"):
        epoch, total_bytes = event["epoch"], event["sent_bytes"] + event["received_bytes"]
        text = (
            f"  epoch {epoch} {event['hash'][:12]} view {event['view']}, {(total_bytes - previous_bytes) / 1e6:.3f} MB"
        )
        text += f", {event['time'] - times[-1]:.1f} s" if times else ""
        for name, field in [
            ("task_finished", "seconds"),
            ("merged", "seconds"),
            ("applied", "seconds"),
            ("delta_ready", "slice_count"),
        ]:
            text += "".join(
                f", {name} {field}={item[field]:.3g}" for item in read_events(directory, name) if item["epoch"] == epoch
            )
        print(text)
        previous_bytes = total_bytes
        times.append(event["time"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--model", default="1m", choices=MODEL_PRESETS)
    parser.add_argument("--devices", nargs="+", default=["cuda", "cpu", "cpu", "cpu"])
    parser.add_argument("--epoch-count", type=int, default=3)
    parser.add_argument("--uplink-bits-per-second", type=float, default=20e6)
    parser.add_argument("--set", nargs="+", default=[], help="settings in TOML, such as mesh.group_count=2")
    parser.add_argument("--first-port", type=int, default=27_470)
    parser.add_argument("--timeout-seconds", type=float, default=600)
    arguments = parser.parse_args()
    directories = [arguments.output_directory / f"{device}-{index}" for index, device in enumerate(arguments.devices)]
    create_run(arguments, directories)
    run_nodes(arguments, directories)
    for directory in directories:
        print_summary(directory)
    chains = {tuple(event["hash"] for event in read_events(directory, "finalized")) for directory in directories}
    if [len(chain) for chain in chains] != [arguments.epoch_count]:
        sys.exit(f"the nodes did not all finalize the same {arguments.epoch_count} epochs; see their node.log")


if __name__ == "__main__":
    main()
