"""Samples the node processes of a running `loom cluster run` on this machine until they have all exited."""

import argparse
import contextlib
import re
import statistics
import time
from pathlib import Path

import psutil

from loom_mesh.node.data_directory import DataDirectory


def sample_node(directory):
    info = directory.read_runtime_info()
    with contextlib.suppress(psutil.Error, OSError):
        log = directory.event_log_path.read_text().rpartition('"started"')[2]
        epochs = re.findall(r'"finalized".*?"epoch":(\d+)', log)
        if info and epochs:
            process = psutil.Process(info.pid)
            threads = process.threads()
            loop_thread = next(thread for thread in threads if thread.id == info.pid)
            return {
                "epoch": int(epochs[-1]),
                "age_epochs": len(epochs),
                "private_MiB": process.memory_full_info().uss / 2**20,
                "threads": len(threads),
                "descriptors": process.num_fds(),
                "loop_ms_per_epoch": 1000 * (loop_thread.user_time + loop_thread.system_time) / len(epochs),
            }
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="of the running cluster")
    parser.add_argument("--interval-seconds", type=float, default=30)
    arguments = parser.parse_args()
    print("median/maximum over the nodes")
    while True:
        time.sleep(arguments.interval_seconds)
        directories = map(DataDirectory, arguments.output_directory.glob("nodes/*"))
        samples = list(filter(None, map(sample_node, directories)))
        if not samples:
            return
        columns = {name: [sample[name] for sample in samples] for name in samples[0]}
        print(*(f"{name}={statistics.median(row):.0f}/{max(row):.0f}" for name, row in columns.items()), flush=True)


if __name__ == "__main__":
    main()
