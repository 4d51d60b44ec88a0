"""Measure the time until a mesh of real node processes finalizes a checkpoint with the target loss.

Prints one row per run; docs/performance.md describes the columns. Run it on an idle machine with one core per node.
The exit status is 1 if a run broke a promise or failed.
"""

import argparse
import fnmatch
import itertools
import json
import math
import os
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
SCENARIO_PATH = ROOT / "scenarios" / "time-to-target.toml"
SETTINGS_PATH = ROOT / "benchmarks" / "time_to_target.toml"
TARGETS = tomllib.loads((ROOT / "benchmarks" / "targets.toml").read_text())
TARGET_NAMES = [f"{token_count >> 20}M" for token_count in TARGETS["token_counts"]]
CONDITIONS = {"attack": [], "fault-free": ["hostile.share=0", "churn.rate_per_hour=0"]}
DATA_CONFIGS = {
    "synthetic": {},
    "code": {
        "source": "directory",
        "location": str(ROOT / ".corpus" / "report"),
        "content_hash": TARGETS["code_report"]["content_hash"],
    },
}
COLUMN_WIDTHS = {
    "case": 25,
    "condition": 10,
    "seed": 4,
    "seconds": 7,
    "epochs": 6,
    "loss": 6,
    "core_tokens/s": 13,
    "merged_tokens/s": 15,
    "traffic": 7,
    "payload": 7,
    "median_epoch": 12,
    "max_epoch": 9,
    "epoch/roofline": 14,
    "failed_views": 12,
    "promises": 8,
    "curve": 0,
}
CURVE_POINT_COUNT = 8
TRAFFIC_FRACTION_LIMIT = 0.02


def flatten_table(table, prefix=""):
    """Yield the table's entries as arguments of `loom cluster run --set`."""
    for key, value in table.items():
        if isinstance(value, dict):
            yield from flatten_table(value, f"{prefix}{key}.")
        else:
            yield f"{prefix}{key}={json.dumps(value)}"


def get_target_loss(dataset, target_name):
    return TARGETS[f"{dataset}_report"]["target_losses"][TARGET_NAMES.index(target_name)]


def load_cases(settings_path):
    """Return the scenario assignments of each case, by case name."""
    cases = {}
    for schedule, datasets in tomllib.loads(settings_path.read_text()).items():
        defaults = datasets.pop("defaults", {})
        for dataset, targets in datasets.items():
            for target_name, settings in targets.items():
                workload = {"data": DATA_CONFIGS[dataset], "target_losses": [get_target_loss(dataset, target_name)]}
                assignments = [item for table in (workload, defaults, settings) for item in flatten_table(table)]
                cases[f"{schedule}.{dataset}.{target_name}"] = assignments
    return cases


def run_mesh(checkout, assignments, run_directory):
    """Return the report of one run, or None if it wrote none."""
    command = [sys.executable, "-m", "loom_mesh", "cluster", "run", SCENARIO_PATH, "--output-directory", run_directory]
    command += [f"--set={assignment}" for assignment in assignments]
    variables = {"PYTHONPATH": str(checkout.resolve() / "src"), "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
    with (run_directory / "launcher.log").open("w") as log_file:
        subprocess.run(command, env=os.environ | variables, stdout=log_file, check=False)
    report_path = run_directory / "report.json"
    return json.loads(report_path.read_bytes()) if report_path.exists() else None


def summarize_report(report):
    """Return the measured columns. A missed target gives a lower bound, and a broken promise gives no time."""
    ((target_loss, target_seconds),) = report["time_to_target_seconds"].items()
    failures = [promise for promise, is_kept in report["promises"].items() if not is_kept]
    if report["max_literal_traffic_fraction"] >= TRAFFIC_FRACTION_LIMIT:  # P5 permits this during a pause.
        failures.append("traffic")
    if report["unexpected_exits"]:
        failures.append("exit")
    losses = report["validation_losses"]
    if not losses:
        return {"promises": ",".join(failures) or "failed"}
    epoch_count = next((epoch for epoch, loss in enumerate(losses, 1) if loss <= float(target_loss)), len(losses))
    curve = list(zip(itertools.accumulate(report["epoch_durations_seconds"]), losses[:epoch_count], strict=False))
    seconds = f">{math.floor(curve[-1][0])}" if target_seconds is None else f"{target_seconds:.1f}"
    sampled_curve = reversed(curve[:: -math.ceil(epoch_count / CURVE_POINT_COUNT)])
    training_seconds = report["replayed_update_count"] * (report["median_task_seconds"] or 0)
    return {
        "seconds": "-" if failures else seconds,
        "epochs": epoch_count,
        "loss": f"{curve[-1][1]:.4f}",
        "core_tokens/s": round(report["merged_token_count"] / training_seconds) if training_seconds else "-",
        "merged_tokens/s": round(report["merged_tokens_per_second"]),
        "traffic": f"{report['max_literal_traffic_fraction']:.2%}",
        "payload": f"{report['payload_share'] or 0:.0%}",
        "median_epoch": f"{report['median_epoch_seconds']:.1f}",
        "max_epoch": f"{report['max_epoch_seconds']:.1f}",
        "epoch/roofline": f"{report['median_epoch_seconds'] / report['roofline_epoch_seconds']:.2f}",
        "failed_views": report["view_change_count"],
        "promises": ",".join(failures) or "kept",
        "curve": ",".join(f"{time:.0f}:{loss:.3f}" for time, loss in sampled_curve),
    }


def print_row(row):
    print(*(f"{row.get(name, '-'):<{width}}" for name, width in COLUMN_WIDTHS.items()), flush=True)


def parse_rows(text):
    """Invert `print_row`. Headers, empty lines and lines that start with # are skipped."""
    lines = [line for line in text.splitlines() if line and not line.startswith(("#", "case "))]
    return [dict(zip(COLUMN_WIDTHS, line.split(), strict=True)) for line in lines]


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="+", metavar="CASE", help="SCHEDULE.DATASET.TARGET; * matches any text")
    parser.add_argument("--seeds", type=int, nargs="+", default=[11, 12, 13])
    parser.add_argument("--conditions", nargs="+", choices=CONDITIONS, default=list(CONDITIONS))
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="override a scenario key")
    parser.add_argument("--settings", type=Path, default=SETTINGS_PATH, help="TOML file that defines the cases")
    parser.add_argument("--checkout", type=Path, default=ROOT, help="run the nodes of another checkout")
    parser.add_argument("--output-directory", type=Path, default=ROOT / "runs", help="gets one directory per run")
    return parser


def main():
    parser = create_parser()
    arguments = parser.parse_args()
    if not (arguments.checkout / "src" / "loom_mesh").is_dir():
        parser.error(f"--checkout {arguments.checkout} does not contain src/loom_mesh")
    cases, names = load_cases(arguments.settings), []
    for pattern in arguments.patterns:
        names += fnmatch.filter(cases, pattern) or parser.error(f"{pattern!r} matches none of {', '.join(cases)}")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    print_row({name: name for name in COLUMN_WIDTHS})
    has_failed = False
    for seed, name, condition in itertools.product(arguments.seeds, names, arguments.conditions):
        run_directory = Path(tempfile.mkdtemp(prefix=f"{name}-{condition}-{seed}-", dir=arguments.output_directory))
        assignments = [*cases[name], *CONDITIONS[condition], f"seed={seed}", *arguments.set]
        report = run_mesh(arguments.checkout, assignments, run_directory)
        summary = summarize_report(report) if report else {"promises": "failed"}
        print_row({"case": name, "condition": condition, "seed": seed, **summary})
        has_failed |= summary["promises"] != "kept"
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
