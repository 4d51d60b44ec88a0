"""Runs each adversary behavior on a tenth of a simulated mesh with the real learner, and prints a Markdown table.

The exit status is 1 if an invariant is violated, or if an attack misses a limit on the loss or on credit.
"""

import argparse
import multiprocessing
import statistics
import sys
from collections import Counter
from typing import NamedTuple

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.testbed.adversaries.catalog import BEHAVIOR_NAMES
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.report import Report, create_report
from loom_mesh.testbed.simulator.simulation import run_simulation

ATTACK_NAMES = (*BEHAVIOR_NAMES, "twins")
AUDIT_FRACTION = 0.1  # Ten times the default, so that short runs have audits.
MAX_LOSS_INCREASE = 0.02
MIN_CREDITED_FRACTION = 0.95
COLUMNS = (
    "Behavior",
    "Loss",
    "Against `none`",
    "Mean epoch, s",
    "Slowest, s",
    "Merged",
    "Credited",
    "Worst traffic, kB",
    "Bans",
    "Hostile share",
    "Hostile credit",
    "Failures",
)


class Outcome(NamedTuple):
    report: Report
    loss: float
    hostile_share: float  # Of the registry, averaged over the epochs.
    hostile_credit_share: float


def run_attack(name, seed, options):
    config = SimulationConfig(
        seed=seed,
        node_count=options.node_count,
        epoch_count=options.epoch_count,
        run=RunConfig(mesh=MeshConfig(audit_fraction=AUDIT_FRACTION, audit_run_epochs=1)),
        real_learner=True,
        hostile_fraction=0.0 if name == "none" else 0.1,
        adversary=AdversaryConfig((name,) if name in BEHAVIOR_NAMES else (), seed),
        twin_count=options.node_count if name == "twins" else 0,
        replenish_hostile=True,
        churn_per_hour=options.churn_per_hour,
    )
    simulation = run_simulation(config)
    simulation.monitor.record_end()
    tips = (host.process.core.tip for host in simulation.hosts if host.process and not host.adversary)
    tip = max(tips, key=lambda tip: tip.state.epoch)
    hostile_keys = [host.settings.key.transport_key for host in simulation.hosts if host.adversary]
    hostile_ids = set(map(tip.state.find_node_id, hostile_keys)) - {None}
    registries = [item.state.registry for item in simulation.monitor.chain.values()]
    return Outcome(
        create_report(simulation),
        simulation.learner.compute_validation_loss(simulation.learner.get_weights(tip.checkpoint)),
        statistics.fmean(len(hostile_ids.intersection(registry)) / len(registry) for registry in registries),
        sum(tip.state.credits[node_id] for node_id in hostile_ids) / max(1, sum(tip.state.credits)),
    )


def summarize_attack(name, outcomes, reference_outcomes):
    """Return the cells of one row but the last, and the failures."""
    reports = [outcome.report for outcome in outcomes]
    loss = statistics.fmean(outcome.loss for outcome in outcomes)
    loss_increase = loss / statistics.fmean(outcome.loss for outcome in reference_outcomes) - 1
    credited_fraction = statistics.fmean(report.credited_fraction or 0 for report in reports)
    violations = Counter((seed, item.invariant) for seed, report in enumerate(reports) for item in report.violations)
    failures = [f"{count} {invariant} with {seed=}" for (seed, invariant), count in violations.items()]
    failures += ["loss"] * (loss_increase > MAX_LOSS_INCREASE) + ["credit"] * (
        credited_fraction < MIN_CREDITED_FRACTION
    )
    cells = [
        f"`{name}`",
        f"{loss:.3f}",
        f"{loss_increase:+.1%}",
        f"{statistics.fmean(report.mean_epoch_seconds for report in reports):.1f}",
        f"{max(max(report.epoch_durations_seconds, default=0) for report in reports):.1f}",
        f"{statistics.fmean(report.merged_fraction for report in reports):.1%}",
        f"{credited_fraction:.1%}",
        f"{max(report.max_window_bytes for report in reports) / 1000:.1f}",
        f"{sum(report.banned_count for report in reports)}",
        f"{statistics.fmean(outcome.hostile_share for outcome in outcomes):.1%}",
        f"{statistics.fmean(outcome.hostile_credit_share for outcome in outcomes):.1%}",
    ]
    return cells, failures


def print_row(cells):
    print(f"| {' | '.join(cells)} |", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--attacks", nargs="+", choices=ATTACK_NAMES, default=ATTACK_NAMES, metavar="NAME")
    parser.add_argument("--node-count", type=int, default=64)
    parser.add_argument("--epoch-count", type=int, default=30)
    parser.add_argument("--seed-count", type=int, default=3)
    parser.add_argument("--churn-per-hour", type=float, default=0.3)
    parser.add_argument("--process-count", type=int)
    options = parser.parse_args()
    print_row(COLUMNS)
    print_row(["---"] * len(COLUMNS))
    has_failures = False
    with multiprocessing.Pool(options.process_count, maxtasksperchild=1) as pool:
        results = {
            name: pool.starmap_async(run_attack, [(name, seed, options) for seed in range(options.seed_count)], 1)
            for name in ("none", *options.attacks)
        }
        for name, result in results.items():
            cells, failures = summarize_attack(name, result.get(), results["none"].get())
            has_failures |= bool(failures)
            print_row([*cells, ", ".join(failures) or "none"])
    return int(has_failures)


if __name__ == "__main__":
    sys.exit(main())
