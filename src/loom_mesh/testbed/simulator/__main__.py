"""Runs one simulation and prints its report. Exit status 1 means that an invariant was violated."""

import argparse
import gc
import re
import sys
import tomllib
from collections import Counter
from collections.abc import Sequence

import msgspec

from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.report import create_report, format_report
from loom_mesh.testbed.simulator.simulation import Simulation

MAX_PRINTED_STATES = 12


def print_trace(simulation: Simulation, pattern: re.Pattern[str]) -> None:
    for time, host_index, name, fields in simulation.monitor.events:
        line = f"{time:9.3f} node{host_index} {name} " + " ".join(f"{key}={value}" for key, value in fields.items())
        if pattern.search(line):
            print(line)


def print_node_states(simulation: Simulation) -> None:
    statuses = [host.process.core.get_status() for host in simulation.hosts if host.process and not host.adversary]
    states = Counter((item.finalized_epoch, item.view, item.phase, item.stall_reason) for item in statuses)
    for (epoch, view, phase, stall_reason), count in states.most_common(MAX_PRINTED_STATES):
        print(f"{count} nodes: {epoch=} {view=} {phase=} {stall_reason=}")


def main(arguments: Sequence[str] | None = None) -> int:
    parser = argparse.ArgumentParser(prog="python -m loom_mesh.testbed.simulator", description=__doc__)
    parser.add_argument("settings", nargs="*", help="lines of TOML, such as node_count=64 run.mesh.pipeline_depth=1")
    parser.add_argument("--trace", metavar="REGEX", help="print the matching events")
    parser.add_argument("--json", action="store_true", help="print the report as JSON")
    options = parser.parse_intermixed_args(arguments)
    try:
        pattern = re.compile(options.trace) if options.trace else None
        simulation = Simulation(msgspec.convert(tomllib.loads("\n".join(options.settings)), SimulationConfig))
    except (ValueError, msgspec.ValidationError, re.error) as error:
        parser.error(str(error))
    try:
        is_live = simulation.run_to_epoch(simulation.config.epoch_count)
    finally:
        if pattern:
            print_trace(simulation, pattern)
    report = create_report(simulation)
    print(msgspec.json.encode(report).decode() if options.json else format_report(report))
    if not is_live and not options.json:
        print_node_states(simulation)
    return 1 if report.violations else 0


if __name__ == "__main__":
    gc.set_threshold(200_000, 20, 100)  # Full collections of a large mesh's heap would take a third of the time.
    sys.exit(main())
