"""Measures the latency of a vote-sized write to a DiskStore, alone and beside large writes."""

import argparse
import os
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from loom_mesh.storage.disk import DiskStore


def measure_vote_writes(store, label, run_workload):
    samples = []
    with ThreadPoolExecutor(1) as executor:
        workload_start_time = time.perf_counter()
        future = executor.submit(run_workload)
        while not future.done():
            start_time = time.perf_counter()
            store.write_batch({"vote_log": os.urandom(300)})
            samples.append(1000 * (time.perf_counter() - start_time))
            time.sleep(0.005)
        future.result()
    print(
        f"{label}: {time.perf_counter() - workload_start_time:.2f} s; vote write median "
        f"{statistics.median(samples):.2f} ms, maximum {max(samples):.1f} ms ({len(samples)} writes)"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="on the disk to measure; needs 2 GB")
    with (
        tempfile.TemporaryDirectory(dir=parser.parse_args().directory) as directory,
        DiskStore(Path(directory) / "store") as store,
    ):
        chunk = os.urandom(1 << 20)
        measure_vote_writes(store, "idle", lambda: time.sleep(2))
        slices = [index.to_bytes(4) + 4 * chunk for index in range(64)]
        measure_vote_writes(
            store,
            "16 deltas of 16 MiB",
            lambda: [store.write_batch({}, slices[start : start + 4]) for start in range(0, len(slices), 4)],
        )
        chunks = (index.to_bytes(4) + chunk for index in range(1024))
        measure_vote_writes(store, "snapshot of 1 GiB", lambda: store.write_snapshot(1, chunks))


if __name__ == "__main__":
    main()
