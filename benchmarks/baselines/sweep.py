"""Run baselines in parallel, one core per peer, and print one JSON record per run.

A grid is "method=single dataset=code_tune mebitoken_count=4 learning_rate=0.001,0.002": commas multiply out.
In "BASE; CHANGE; CHANGE", each change is applied to the base alone, and an empty change runs the base.
"""

import argparse
import itertools
import os
import subprocess
import sys
import time

import msgspec

from benchmarks.baselines.settings import Settings


def expand_grid(grid):
    base, *changes = grid.split(";")
    for change in changes or [""]:
        fields = dict(assignment.split("=") for assignment in f"{base} {change}".split())
        for values in itertools.product(*(value.split(",") for value in fields.values())):
            yield msgspec.convert(dict(zip(fields, values, strict=True)), Settings, strict=False)


def run_sweep(all_settings, core_count):
    """Return the number of failed runs."""
    core_counts = {}
    for settings in all_settings:
        run_core_count = min(settings.peer_count, core_count)
        while sum(count for run, count in core_counts.items() if run.poll() is None) + run_core_count > core_count:
            time.sleep(0.2)
        command = [sys.executable, "-m", "benchmarks.baselines.train", msgspec.json.encode(settings).decode()]
        core_counts[subprocess.Popen(command)] = run_core_count
    return sum(run.wait() != 0 for run in core_counts)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("grids", nargs="+")
    parser.add_argument("--core-count", type=int, default=os.cpu_count())
    parser.add_argument("--part-index", type=int, default=0, help="run every PART_COUNT-th run, from this one")
    parser.add_argument("--part-count", type=int, default=1)
    arguments = parser.parse_args()
    all_settings = list(dict.fromkeys(settings for grid in arguments.grids for settings in expand_grid(grid)))
    if failure_count := run_sweep(all_settings[arguments.part_index :: arguments.part_count], arguments.core_count):
        sys.exit(f"{failure_count} runs failed")


if __name__ == "__main__":
    main()
