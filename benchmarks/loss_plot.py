"""Draws the README's plot of loss against time. It needs `pip install matplotlib`.

python -m benchmarks.loss_plot add "64 nodes" runs/64/report.json    # Replaces that curve in loss_curves.csv.
python -m benchmarks.loss_plot draw docs/loss.png
"""

import argparse
import csv
import json
import tomllib
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.baselines.cost_model import create_schedule
from benchmarks.baselines.report import RECORDS_PATH, TARGETS_PATH
from benchmarks.baselines.settings import Record

CURVES_PATH = Path(__file__).parent / "loss_curves.csv"
DATASET = "code_report"
TOKENS_PER_SECOND = 256
MAX_LOSS = 1.3


def read_curves():
    """Return the (hours, loss) points of each stored run, by label."""
    curves = {}
    with CURVES_PATH.open() as file:
        for row in csv.DictReader(file):
            curves.setdefault(row["label"], []).append((float(row["hours"]), float(row["loss"])))
    return curves


def extract_curve(report):
    """Return the (hours, loss) points of a run's report, in true time, up to its last merged block."""
    hours = np.cumsum(report["epoch_durations_seconds"][: report["last_merged_epoch"]])
    hours *= report["time_compression"] / 3600
    points = zip(hours, report["validation_losses"], strict=False)
    return [(round(float(time), 3), round(loss, 4)) for time, loss in points if loss and loss <= MAX_LOSS]


def add_curve(options):
    curves = read_curves() | {options.label: extract_curve(json.loads(options.report.read_bytes()))}
    with CURVES_PATH.open("w") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(("label", "hours", "loss"))
        writer.writerows((label, *point) for label, points in curves.items() for point in points)


def list_single_node_points():
    targets = tomllib.loads(TARGETS_PATH.read_text())
    hours = np.array(targets["token_counts"]) / TOKENS_PER_SECOND / 3600
    return list(zip(hours, targets[DATASET]["target_losses"], strict=True))


def list_sparseloco_points():
    records = msgspec.json.Decoder(Record).decode_lines(RECORDS_PATH.read_bytes())
    return [
        (create_schedule(settings).compute_elapsed_seconds() / 3600, record.validation_loss)
        for record in records
        if (settings := record.settings).method == "sparseloco"
        and (settings.dataset, settings.tokens_per_second, settings.peer_count) == (DATASET, TOKENS_PER_SECOND, 8)
    ]


def draw_plot(options):
    from matplotlib.figure import Figure

    figure = Figure(figsize=(8, 4.5), dpi=110, layout="constrained")
    axes = figure.subplots()
    for label, points in read_curves().items():
        axes.plot(*zip(*points, strict=True), label=label)
    axes.plot(*zip(*list_single_node_points(), strict=True), "k.--", label="One tuned node (one run per point)")
    axes.plot(*zip(*list_sparseloco_points(), strict=True), "k*", label="SparseLoCo, 8 trusted peers (simulated time)")
    axes.set(xscale="log", xlim=(0.5, 24), ylim=(0.95, MAX_LOSS), xlabel="Hours", ylabel="Validation loss")
    axes.set_xticks((0.5, 1, 2, 4, 8, 16), ("0.5", "1", "2", "4", "8", "16"))
    axes.minorticks_off()
    axes.grid(alpha=0.3)
    axes.legend(fontsize="small")
    figure.savefig(options.output)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    add_parser, draw_parser = commands.add_parser("add"), commands.add_parser("draw")
    add_parser.add_argument("label")
    add_parser.add_argument("report", type=Path)
    add_parser.set_defaults(run=add_curve)
    draw_parser.add_argument("output", type=Path)
    draw_parser.set_defaults(run=draw_plot)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
