"""Compares simulated meshes in which a fifth of the nodes are ten times slower and no audit finishes with even ones."""

import argparse
import multiprocessing
import statistics
import sys

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.report import create_report
from loom_mesh.testbed.simulator.simulation import run_simulation

MAX_GROWTH = 0.15


def run_mesh(seed, is_slow, options):
    """Return the report and the largest audit backlog. Both variants make the same random draws."""
    config = SimulationConfig(
        seed=seed,
        node_count=options.node_count,
        epoch_count=options.epoch_count,
        run=RunConfig(mesh=MeshConfig(audit_fraction=options.audit_fraction, audit_run_epochs=1)),
        training_seconds=options.training_seconds,
        slow_fraction=0.2,
        slow_factor=10 if is_slow else 1,
        stall_audits=is_slow,
    )
    simulation = run_simulation(config)
    return create_report(simulation), max(len(item.state.audits.pending) for item in simulation.monitor.chain.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node-count", type=int, default=64)
    parser.add_argument("--epoch-count", type=int, default=40)
    parser.add_argument("--seed-count", type=int, default=5)
    parser.add_argument("--training-seconds", type=float, default=2.0, help="of one task on a fast node")
    parser.add_argument("--audit-fraction", type=float, default=0.1)
    parser.add_argument("--process-count", type=int)
    options = parser.parse_args()
    with multiprocessing.Pool(options.process_count) as pool:
        runs = [(seed, is_slow, options) for seed in range(options.seed_count) for is_slow in (False, True)]
        results = pool.starmap(run_mesh, runs, 1)
    growths = []
    for seed, ((even, _), (slow, backlog)) in enumerate(zip(results[::2], results[1::2], strict=True)):
        growths.append(slow.median_epoch_seconds / even.median_epoch_seconds - 1)
        print(
            f"{seed=}: median epoch {even.median_epoch_seconds:.2f} -> {slow.median_epoch_seconds:.2f} s "
            f"({growths[-1]:+.1%}), merged {slow.merged_fraction:.1%}, {backlog=}, violations={slow.violations}"
        )
    print(f"mean growth {statistics.fmean(growths):+.1%}")
    return int(statistics.fmean(growths) >= MAX_GROWTH or any(report.violations for report, _ in results))


if __name__ == "__main__":
    sys.exit(main())
