"""Simulates restarts of all nodes, and prints the time from a running quorum to the next block, in usual epochs.

Arguments are lines of TOML, as for the simulator, and override the defaults below.
"""

import argparse
import multiprocessing
import random
import statistics
import sys
import tomllib

import msgspec
from msgspec.structs import replace

from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.testbed.simulator.config import Fault, SimulationConfig
from loom_mesh.testbed.simulator.simulation import Simulation

DEFAULTS = {"node_count": 31, "run": {"mesh": {"group_count": 1}}}
SPREAD_SECONDS = (0, 6, 20, 50, 100)  # The seed selects the interval over which the nodes start.
MIN_DOWNTIME_SECONDS = 5
TARGET_EPOCH_COUNT = 3


def measure_restart(config):
    """Return the time to resume in usual epochs, and the violations."""
    generator, simulation = random.Random(f"restart {config.seed}"), Simulation(config)
    monitor, spread_seconds = simulation.monitor, SPREAD_SECONDS[config.seed % len(SPREAD_SECONDS)]
    if not simulation.run_to_epoch(10):
        return float("inf"), monitor.records.violations
    epoch_seconds = (monitor.chain[10].time - monitor.chain[2].time) / 8
    simulation.advance_time(generator.uniform(0, 4 * epoch_seconds))
    downtimes = [MIN_DOWNTIME_SECONDS + generator.uniform(0, spread_seconds) for _ in simulation.hosts]
    for index, seconds in enumerate(downtimes):
        simulation.faults.schedule_fault(Fault(simulation.scheduler.now, "crash", (index,), seconds))
    simulation.advance_time(sorted(downtimes)[compute_quorum(config.node_count) - 1])
    quorum_time, epoch = simulation.scheduler.now, monitor.latest_state.epoch
    simulation.run_to_epoch(epoch + 4)
    monitor.record_end()
    end_time = monitor.chain[epoch + 1].time if epoch + 1 in monitor.chain else float("inf")
    return (end_time - quorum_time) / epoch_seconds, monitor.records.violations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("settings", nargs="*", metavar="KEY=VALUE")
    parser.add_argument("--seed-count", type=int, default=20, help="consecutive seeds, from `seed` on")
    parser.add_argument("--process-count", type=int, help="default: one per core")
    arguments = parser.parse_args()
    config = msgspec.convert(DEFAULTS | tomllib.loads("\n".join(arguments.settings)), SimulationConfig)
    seeds = range(config.seed, config.seed + arguments.seed_count)
    with multiprocessing.get_context("spawn").Pool(arguments.process_count) as pool:
        results = pool.map(measure_restart, [replace(config, seed=seed) for seed in seeds], chunksize=1)
    for seed, (duration, violations) in zip(seeds, results, strict=True):
        if duration > TARGET_EPOCH_COUNT or violations:
            print(f"seed {seed}: {duration:.2f} epochs", *violations[:1])
    durations = [duration for duration, _ in results]
    print(
        f"median {statistics.median(durations):.2f} epochs, worst {max(durations):.2f}; "
        f"{sum(duration > TARGET_EPOCH_COUNT for duration in durations)} of {len(seeds)} above {TARGET_EPOCH_COUNT}"
    )
    return 1 if any(violations for _, violations in results) else 0


if __name__ == "__main__":
    sys.exit(main())
