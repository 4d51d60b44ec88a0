"""Tabulates where the time of a real run goes, from the event logs of its nodes. The machines' clocks must agree.

python -m benchmarks.time_table collect runs/large/nodes times-0.npz --epochs 10:700:10    # On each machine.
python -m benchmarks.time_table print scenarios/benchmark-4000.toml times-*.npz --set time_compression=6
"""

import argparse
import itertools
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np

from loom_mesh.cli.cluster import read_scenario
from loom_mesh.testbed.hosts import HostTable

PHASES = {
    "task_finished": "Task",
    "attested0": "Attestation of the sketch",
    "merged1": "First merge",
    "attested1": "Its attestation",
    "merged2": "Second merge",
    "attested2": "Its attestation",
    "delta_ready": "Delta",
    "applied": "Delta applied",
    "votedprepare": "Prepare vote",
    "locked": "Prepare certificate",
    "votedcommit": "Commit vote",
    "finalized": "Commit certificate",
}
WAITS = {
    "delta_ready": "the delta",
    "applied": "applying it",
    "votedprepare": "the block",
    "locked": "the prepare certificate",
    "votedcommit": "the pace",
    "finalized": "the commit certificate",
}
COLUMNS = (*PHASES, "start", "slot", "epoch", "view", "uptime_epochs", "sent_bytes", "training", "cpu", "disk")
ROW_TYPE = np.dtype([(name, np.float64) for name in COLUMNS])
TAIL_QUANTILE = 0.9


def read_events(directory):
    paths = [path for name in ("events.jsonl.1", "events.jsonl") if (path := directory / name).exists()]
    lines = (line for path in paths for line in path.read_bytes().splitlines(keepends=True))
    return [msgspec.json.decode(line) for line in lines if line.endswith(b"\n")]


def list_rows(events, slot, epochs):
    """Return a row for each of `epochs` that one process finalized live, as it did the epoch before."""
    times, rows = defaultdict(dict), []
    for event in events:
        times[event.get("epoch")][f"{event['event']}{event.get('stage', event.get('phase', ''))}"] = event["time"]
    tasks = np.array([(e["time"] - e["seconds"], e["time"]) for e in events if e["event"] == "task_finished"])
    samples = [(e["time"], e["cpu_seconds"], e["disk_seconds"]) for e in events if e["event"] == "usage"]
    usage = np.subtract(samples[-1], samples[0]) if len(samples) > 1 else np.full(3, np.nan)
    finalizations = [event for event in events if event["event"] == "finalized" and event["is_live"]]
    for index, (parent, event) in enumerate(itertools.pairwise(finalizations)):
        if (epoch := event["epoch"]) in epochs and epoch == parent["epoch"] + 1:
            start, end = parent["time"], event["time"]
            training_share = np.diff(tasks.reshape(-1, 2).clip(start, end)).sum() / (end - start)
            phase_times = (times[epoch].get(phase, np.nan) for phase in PHASES)
            counts = slot, epoch, event["view"], index, event["sent_bytes"] - parent["sent_bytes"]
            rows.append((*phase_times, start, *counts, training_share, *(usage[1:] / usage[0])))
    return rows


def collect_rows(options):
    epochs, rows = range(*map(int, options.epochs.split(":"))), []
    for directory in options.node_directory.glob("node*"):
        events, slot = read_events(directory), int(directory.name.removeprefix("node").partition("-")[0])
        starts = [index for index, event in enumerate(events) if event["event"] == "started"]
        for first, last in itertools.pairwise([0, *starts, len(events)]):
            rows += list_rows(events[first:last], slot, epochs)
    np.savez_compressed(options.output, rows=np.array(rows, ROW_TYPE))


def print_row(*cells):
    print("|", " | ".join(map(str, cells)), "|")


def print_header(*cells):
    print()
    print_row(*cells)
    print("|---" * len(cells) + "|")


def print_phases(epochs, compression):
    print_header("Phase; seconds after half of the nodes finalized the parent", "Half", "90%", "Last", "Tail")
    for phase, label in PHASES.items():
        offsets = [rows[phase] - np.median(rows["start"]) for rows in epochs if np.isfinite(rows[phase]).any()]
        if offsets:
            quantiles = [np.nanquantile(values, (0.5, TAIL_QUANTILE, 1)) for values in offsets]
            half, most, last = compression * np.median(quantiles, axis=0)
            print_row(label, *(f"{value:.1f}" for value in (half, most, last, last - most)))


def print_shares(rows, uplinks):
    durations = rows["finalized"] - rows["start"]
    print_header("The first 90% of the nodes", "Share of their time")
    print_row("Training", f"{np.average(rows['training'], weights=durations):.0%}")
    print_row("Sending", f"{(rows['sent_bytes'] / uplinks).sum() / durations.sum():.0%}")
    print_row("On a core", f"{np.nanmean(rows['cpu']):.1%}")
    print_row("Writing to disk", f"{np.nanmean(rows['disk']):.1%}")
    previous_times = rows["start"]
    for phase, label in WAITS.items():
        times = np.fmin(np.fmax(rows[phase], previous_times), rows["finalized"])
        print_row(f"Meanwhile, the voter waits for {label}", f"{(times - previous_times).sum() / durations.sum():.0%}")
        previous_times = times


def print_tail(rows, is_last, profiles):
    uplinks = np.array([profile.link.uplink_bytes_per_second for profile in profiles])
    slowdowns = np.array([profile.slowdown for profile in profiles])
    reachabilities = np.array([profile.link.addressing.reachability & 3 for profile in profiles])
    certificate_times = np.where(np.isnan(rows["locked"]), np.inf, rows["locked"])
    causes = {
        "Slowest tenth of the uplinks": uplinks <= np.quantile(uplinks, 0.1),
        "Slowest tenth of the processors": slowdowns >= np.quantile(slowdowns, 0.9),
        "Behind a symmetric NAT": reachabilities == 1,
        "Tenth that sent most": rows["sent_bytes"] >= np.quantile(rows["sent_bytes"], 0.9),
        "Within five epochs of a start": rows["uptime_epochs"] < 5,
        "Missed the prepare certificate": np.isinf(certificate_times),
        "Delta came after that certificate, or not live": ~(rows["delta_ready"] <= certificate_times),
    }
    print_header("Share of the nodes that finalized", "In the first 90%", "Later")
    for label, has_cause in causes.items():
        print_row(label, f"{has_cause[~is_last].mean():.0%}", f"{has_cause[is_last].mean():.0%}")


def print_tables(options):
    hosts = HostTable(read_scenario(options.scenario, options.set))
    rows, compression = (
        np.concatenate([np.load(path)["rows"] for path in options.files]),
        hosts.scenario.time_compression,
    )
    rows = rows[[not hosts.profiles[int(slot)].adversary for slot in rows["slot"]]]
    epochs = [rows[rows["epoch"] == epoch] for epoch in np.unique(rows["epoch"])]
    rows = np.concatenate(epochs)
    is_last = np.concatenate([item["finalized"] > np.quantile(item["finalized"], TAIL_QUANTILE) for item in epochs])
    profiles = [hosts.profiles[int(slot)] for slot in rows["slot"]]
    uplinks = np.array([profile.link.uplink_bytes_per_second for profile in profiles])
    durations = [compression * (np.median(item["finalized"]) - np.median(item["start"])) for item in epochs]
    print(
        f"{len(epochs)} epochs of {len(rows) // len(epochs)} honest nodes, in true seconds: "
        f"median {np.median(durations):.1f}, mean {np.mean(durations):.1f}, 99% {np.quantile(durations, 0.99):.1f}. "
        f"{sum(item['view'].max() > 0 for item in epochs)} had a failed view. A node sent "
        f"{rows['sent_bytes'].mean():.0f} bytes an epoch, which takes the mean uplink "
        f"{compression * rows['sent_bytes'].mean() / uplinks.mean():.1f} s."
    )
    print_phases(epochs, compression)
    print_shares(rows[~is_last], uplinks[~is_last])
    print_tail(rows, is_last, profiles)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    collect_parser, print_parser = commands.add_parser("collect"), commands.add_parser("print")
    collect_parser.add_argument("node_directory", type=Path)
    collect_parser.add_argument("output", type=Path)
    collect_parser.add_argument("--epochs", default="2:100", metavar="START:STOP[:STEP]")
    collect_parser.set_defaults(run=collect_rows)
    print_parser.add_argument("scenario", type=Path)
    print_parser.add_argument("files", type=Path, nargs="+")
    print_parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as in the run")
    print_parser.set_defaults(run=print_tables)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
