"""Runs one simulation for a command line, and prints its report."""

import argparse

import msgspec
from tqdm import trange

from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.diagnostics import format_node_states, format_trace
from loom_mesh.testbed.simulator.report import create_report, format_report
from loom_mesh.testbed.simulator.shards import open_simulation

PROGRESS_DELAY_SECONDS = 60


def print_simulation(config: SimulationConfig, options: argparse.Namespace) -> int:
    """Return exit status 1 after a violated invariant or without progress."""
    with open_simulation(config) as simulation:
        try:
            epochs = trange(1, config.epoch_count + 1, unit="epoch", delay=PROGRESS_DELAY_SECONDS, leave=False)
            is_live = all(map(simulation.run_to_epoch, epochs))
        finally:
            if options.trace:
                print(format_trace(simulation, options.trace))
    report = create_report(simulation)
    print(msgspec.json.encode(report).decode() if options.json else format_report(report))
    if not is_live and not options.json:
        print(format_node_states(simulation))
    return 1 if report.violations or not report.has_progress else 0
