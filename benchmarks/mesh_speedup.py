"""Prints the speed-up over one tuned node of real runs, one Markdown row for each `report.json`.

    python -m benchmarks.mesh_speedup runs/64/report.json runs/512/report.json

Times are true ones: those of the run, multiplied by its time compression. A run that broke a promise has no valid time.
"""

import argparse
import json
from pathlib import Path

import numpy as np

from benchmarks.baselines.report import compute_single_node_tokens

COLUMNS = (
    "Nodes | Seed | Epochs | Epoch, s: median; 99%; roofline | Tokens/s | Merged | Hours | Loss | `S` | "
    "`S` at the last target | Worst window, of the cap | CPU per node and epoch, s; waiting | Broken"
)


def format_row(report):
    scenario, compression = report["scenario"], report["time_compression"]
    dataset = f"code_{Path(scenario['data']['location']).name}"

    def compute_speedup(loss, run_seconds):
        single_node_seconds = compute_single_node_tokens(dataset, loss) / scenario["cpu"]["tokens_per_second"]
        return single_node_seconds / (run_seconds * compression)

    durations = report["epoch_durations_seconds"][: report["last_merged_epoch"]]
    losses = [loss for loss in report["validation_losses"][: len(durations)] if loss] or [np.inf]
    target_times = [(float(loss), seconds) for loss, seconds in report["time_to_target_seconds"].items() if seconds]
    epoch_seconds = [*np.percentile(durations, (50, 99)), report["roofline_epoch_seconds"]]
    broken = [f"{promise} {count} times" for promise, count in report["violation_counts"].items()]
    broken += ["progress"] * (not report["has_progress"]) + ["a node exited"] * bool(report["unexpected_exits"])
    cap_share = report["max_traffic_fraction"] / scenario["mesh"]["traffic_fraction"]
    cells = [
        report["node_count"],
        scenario["seed"],
        len(durations),
        "; ".join(f"{seconds * compression:.1f}" for seconds in epoch_seconds),
        f"{report['merged_token_count'] / sum(durations) / compression:.0f}",
        f"{report['merged_update_share']:.0%}",
        f"{sum(durations) * compression / 3600:.2f}",
        f"{losses[-1]:.4f}",
        f"{compute_speedup(losses[-1], sum(durations)):.2f}",
        f"{compute_speedup(*min(target_times)):.2f} at {min(target_times)[0]}" if target_times else "",
        f"{cap_share:.0%}",
        f"{report['cpu_seconds_per_node_epoch']:.2f}; {report['cpu_wait_share']:.0%}",
        ", ".join(broken) or "Nothing",
    ]
    return f"| {' | '.join(map(str, cells))} |"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path, nargs="+")
    paths = parser.parse_args().reports
    print(f"| {COLUMNS} |", "|---" * (COLUMNS.count("|") + 1) + "|", sep="\n")
    for path in paths:
        print(format_row(json.loads(path.read_bytes())))


if __name__ == "__main__":
    main()
