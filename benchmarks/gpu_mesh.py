"""Run `loom node` processes, each on its own device, and summarize their event logs.

`loom cluster run` forks single-threaded nodes from one process, which suits neither CUDA nor large models. On loopback,
each node's own pacer limits its uplink and its own meter counts its bytes. For separate machines, create the run with
`--hosts`, copy its directory to each host, and repeat the command there with `--node-index`. The exit status is 1
unless all local nodes finalize the same hashes.
"""

import argparse
import bisect
import json
import subprocess
import sys
import time
from pathlib import Path

import msgspec

from loom_mesh.learning.model_config import MODEL_PRESETS

# The `loom` command, plus records of its phases, its peak memory and the kernel's traffic counters.
LOOM_SCRIPT = """
import json, psutil, resource, sys, threading, time
from loom_mesh.cli.main import main

def record_usage(path):
    while not time.sleep(1):
        cuda = sys.modules.get("torch.cuda") if "loom_mesh.exact.cuda.layers" in sys.modules else None
        peaks = {"host": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024}
        if cuda:
            peaks |= {"gpu_allocated": cuda.max_memory_allocated(), "gpu_reserved": cuda.max_memory_reserved()}
        traffic = {name: item.bytes_sent + item.bytes_recv for name, item in psutil.net_io_counters(True).items()}
        with open(path, "a") as file:
            print(json.dumps({"time": time.time(), "peaks": peaks, "traffic": traffic}), file=file)

def record_calls(owner, name):
    function = getattr(owner, name)
    def call_function(*arguments, **options):
        start, result = time.time(), function(*arguments, **options)
        with open(sys.argv[-1] + "/calls.jsonl", "a") as file:
            print(json.dumps({"name": name, "start": start, "seconds": time.time() - start}), file=file)
        return result
    setattr(owner, name, call_function)

if "cuda" in sys.argv:  # What a 24 GB card leaves after the CUDA context.
    import torch
    torch.cuda.set_per_process_memory_fraction(min(1.0, 23e9 / torch.cuda.mem_get_info()[1]))
if sys.argv[1] == "node":
    from loom_mesh.learning import learner
    from loom_mesh.storage.archive import Archive
    for name in ("create_initial_checkpoint", "compute_update", "refresh_factors", "apply_delta"):
        record_calls(learner.SketchLearner, name)
    record_calls(Archive, "write_snapshot")
    threading.Thread(target=record_usage, args=[sys.argv[-1] + "/usage.jsonl"], daemon=True).start()
sys.exit(main())
"""
LOOM = [sys.executable, "-c", LOOM_SCRIPT]
LINGER_SECONDS = 60  # Nodes on other hosts may still need the last delta.


def create_run(arguments, directories):
    tables = {
        "model": msgspec.structs.asdict(MODEL_PRESETS[arguments.model]),
        "mesh": {"final_epoch": arguments.epoch_count, "uplink_bits_per_second": arguments.uplink_bits_per_second},
    }
    lines = [
        f"{table}.{key} = {json.dumps(value)}" for table, values in tables.items() for key, value in values.items()
    ]
    config_path = arguments.output_directory / "run.toml"
    arguments.output_directory.mkdir(parents=True)
    config_path.write_text("\n".join(lines + arguments.set))
    for directory, (host, port) in directories.items():
        options = ["--name", directory.name, "--advertise", f"{host}:{port}", "--data-directory", directory]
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
        for directory, (host, port) in directories.items():
            device, listen_host = directory.name.partition("-")[0], "0.0.0.0" if arguments.hosts else host
            options = ["--genesis", arguments.output_directory / "genesis.json", "--listen", f"{listen_host}:{port}"]
            options += ["--threads", str(arguments.thread_count)] if arguments.thread_count else []
            command = [*LOOM, "node", *options, "--no-api", "--device", device, "--data-directory", directory]
            with open(directory / "node.log", "w") as log:
                processes.append(subprocess.Popen(command, stdout=log, stderr=log))
        while time.monotonic() < deadline and all(process.poll() is None for process in processes):
            if all(len(read_events(directory, "finalized")) >= arguments.epoch_count for directory in directories):
                time.sleep(LINGER_SECONDS if arguments.hosts else 0)
                break
            time.sleep(1)
    finally:
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()


def print_summary(directory, interface):
    samples = read_records(directory / "usage.jsonl")
    peaks = samples[-1]["peaks"] if samples else {}
    print(directory.name, "peak GB:", {name: round(size / 1e9, 1) for name, size in peaks.items()})

    def count_interface_bytes(end_time):
        return samples[max(0, bisect.bisect(samples, end_time, key=lambda item: item["time"]) - 1)]["traffic"][
            interface
        ]

    previous_bytes, times = 0, [event["time"] for event in read_events(directory, "task_started")[:1]]
    for event in read_events(directory, "finalized"):
        epoch, total_bytes = event["epoch"], event["sent_bytes"] + event["received_bytes"]
        text = (
            f"  epoch {epoch} {event['hash'][:12]} view {event['view']}, {(total_bytes - previous_bytes) / 1e6:.3f} MB"
        )
        text += f", {event['time'] - times[-1]:.1f} s" if times else ""
        if interface and times:
            text += (
                f", {(count_interface_bytes(event['time']) - count_interface_bytes(times[-1])) / 1e6:.1f} MB by kernel"
            )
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
    calls = read_records(directory / "calls.jsonl")
    for name in dict.fromkeys(call["name"] for call in calls):
        print(f"  {name} seconds:", *(f"{call['seconds']:.1f}" for call in calls if call["name"] == name))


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
    parser.add_argument("--thread-count", type=int)
    parser.add_argument("--hosts", nargs="+", help="one for each device")
    parser.add_argument("--node-index", type=int, help="run only this node of an existing run")
    parser.add_argument("--interface", help="network interface whose kernel counters to report")
    parser.add_argument("--verify", action="store_true", help="then replay every merged update on the CPU")
    arguments = parser.parse_args()
    hosts = arguments.hosts or ["127.0.0.1"] * len(arguments.devices)
    directories = {
        arguments.output_directory / f"{device}-{index}": (host, arguments.first_port + index)
        for index, (device, host) in enumerate(zip(arguments.devices, hosts, strict=True))
    }
    if arguments.node_index is not None:
        directories = dict([list(directories.items())[arguments.node_index]])
    else:
        create_run(arguments, directories)
        if arguments.hosts:
            return
    run_nodes(arguments, directories)
    for directory in directories:
        print_summary(directory, arguments.interface)
    chains = {
        tuple(event["hash"] for event in read_events(directory, "finalized")[: arguments.epoch_count])
        for directory in directories
    }
    if [len(chain) for chain in chains] != [arguments.epoch_count]:
        sys.exit(f"the nodes did not all finalize the same {arguments.epoch_count} epochs; see their node.log")
    if arguments.verify:
        for directory in directories:
            if not any(event["in_time"] for event in read_events(directory, "task_finished")):
                sys.exit(f"{directory.name} finished no task in time")
        sys.exit(subprocess.run([*LOOM, "verify", "--device", "cpu", directory], check=False).returncode)


if __name__ == "__main__":
    main()
