"""Runs each adversary behavior on a tenth of a simulated mesh, with replenishment, and prints a Markdown table."""

import argparse
import multiprocessing
import statistics
import sys
from collections import Counter

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.testbed.adversaries.catalog import BEHAVIOR_NAMES
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.report import create_report
from loom_mesh.testbed.simulator.simulation import run_simulation

ATTACK_NAMES = ("none", *BEHAVIOR_NAMES, "twins")
AUDIT_FRACTION = 0.1  # Ten times the default, so that short runs have audits.


def run_attack(name, seed, options):
    config = SimulationConfig(
        seed=seed,
        node_count=options.node_count,
        epoch_count=options.epoch_count,
        run=RunConfig(mesh=MeshConfig(audit_fraction=AUDIT_FRACTION)),
        hostile_fraction=0.0 if name == "none" else 0.1,
        adversary=AdversaryConfig((name,) if name in BEHAVIOR_NAMES else (), seed),
        twin_count=options.node_count if name == "twins" else 0,
        replenish_hostile=True,
        churn_per_hour=options.churn_per_hour,
    )
    return create_report(run_simulation(config))


def format_row(name, reports):
    violations = Counter(violation.invariant for report in reports for violation in report.violations)
    cells = [
        f"`{name}`",
        f"{statistics.fmean(report.mean_epoch_seconds for report in reports):.1f}",
        f"{max(max(report.epoch_durations_seconds, default=0) for report in reports):.1f}",
        f"{statistics.fmean(report.merged_fraction for report in reports):.1%}",
        f"{statistics.fmean(report.credited_fraction or 0 for report in reports):.1%}",
        f"{max(report.max_window_bytes for report in reports) / 1000:.1f}",
        f"{sum(report.banned_count for report in reports)}",
        ", ".join(f"{count} {invariant}" for invariant, count in violations.items()) or "none",
    ]
    return f"| {' | '.join(cells)} |"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--attacks", nargs="+", choices=ATTACK_NAMES, default=ATTACK_NAMES, metavar="NAME")
    parser.add_argument("--node-count", type=int, default=64)
    parser.add_argument("--epoch-count", type=int, default=30)
    parser.add_argument("--seed-count", type=int, default=3)
    parser.add_argument("--churn-per-hour", type=float, default=0.3)
    parser.add_argument("--process-count", type=int)
    options = parser.parse_args()
    print("| Attack | Mean epoch, s | Slowest, s | Merged | Credited | Worst traffic, kB | Bans | Violations |")
    print("|---|---|---|---|---|---|---|---|")
    has_violations = False
    with multiprocessing.Pool(options.process_count) as pool:
        results = {
            name: [pool.apply_async(run_attack, (name, seed, options)) for seed in range(options.seed_count)]
            for name in options.attacks
        }
        for name, pending in results.items():
            reports = [result.get() for result in pending]
            has_violations |= any(report.violations for report in reports)
            print(format_row(name, reports), flush=True)
    return int(has_violations)


if __name__ == "__main__":
    sys.exit(main())
