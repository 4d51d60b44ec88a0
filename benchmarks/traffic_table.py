"""Itemizes the traffic windows of a real run, from the `traffic_window` events of its nodes.

python -m benchmarks.traffic_table collect runs/large/nodes windows-0.jsonl.gz    # On each machine.
python -m benchmarks.traffic_table print windows-*.jsonl.gz --epochs 9 16
"""

import argparse
import gzip
from collections import Counter
from pathlib import Path

import msgspec

from loom_mesh.node.traffic_log import LOGGED_WINDOW_INTERVAL

ITEM_COUNT = 16


def collect_windows(nodes_directory, output_path):
    with gzip.open(output_path, "wb") as output:
        for path in sorted(nodes_directory.rglob("events.jsonl*")):
            for line in path.read_bytes().splitlines(keepends=True):
                if line.startswith(b'{"event":"traffic_window"') and line.endswith(b"\n"):
                    output.write(msgspec.json.encode(msgspec.json.decode(line) | {"node": path.parent.name}) + b"\n")


def count_bytes(window):
    return window["sent"] + window["received"]


def format_mean(windows):
    items = Counter()
    for window in windows:
        items.update(window["messages"])
        for side in ("sent", "received"):
            message_bytes = sum(count for name, count in window["messages"].items() if name.startswith(side))
            items[f"{side} transport"] += window[side] - message_bytes
    kilobytes = (f"{name} {count / len(windows) / 1000:.1f}" for name, count in items.most_common(ITEM_COUNT))
    return f"{sum(map(count_bytes, windows)) / len(windows) / 1000:.1f} kB: {', '.join(kilobytes)}"


def print_windows(paths, first_epoch, last_epoch, worst_count):
    """Windows of nodes that catch up are left out."""
    windows = [msgspec.json.decode(line) for path in paths for line in gzip.decompress(path.read_bytes()).splitlines()]
    windows = [window for window in windows if first_epoch <= window["epoch"] <= last_epoch and not window["lag"]]
    windows.sort(key=count_bytes, reverse=True)
    if sample := [window for window in windows if window["epoch"] % LOGGED_WINDOW_INTERVAL == 0]:
        print(f"mean of {len(sample)} windows, {format_mean(sample)}")
        print(f"mean of the fullest 1%, {format_mean(sample[: 1 + len(sample) // 100])}")
    for window in windows[:worst_count]:
        print(f"{window['node']} in epoch {window['epoch']}, {format_mean([window])}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    collect, table = commands.add_parser("collect"), commands.add_parser("print")
    collect.add_argument("nodes_directory", type=Path)
    collect.add_argument("output_path", type=Path)
    table.add_argument("paths", type=Path, nargs="+")
    table.add_argument("--epochs", type=int, nargs=2, default=(0, 2**32), help="the first and the last")
    table.add_argument("--worst-count", type=int, default=10)
    options = parser.parse_args()
    if options.command == "collect":
        collect_windows(options.nodes_directory, options.output_path)
    else:
        print_windows(options.paths, *options.epochs, options.worst_count)


if __name__ == "__main__":
    main()
