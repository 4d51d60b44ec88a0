"""Runs one simulation and prints its report. Exit status 1 means a violated invariant or no progress."""

import argparse
import re
import sys
import tomllib
from collections.abc import Sequence

import msgspec
from tqdm import trange

from loom_mesh.chain.planner import create_plan
from loom_mesh.testbed.simulator.config import HOME_LINK_SETTINGS, SimulationConfig
from loom_mesh.testbed.simulator.diagnostics import format_node_states, format_trace
from loom_mesh.testbed.simulator.report import create_report, format_report
from loom_mesh.testbed.simulator.shards import open_simulation

PROGRESS_DELAY_SECONDS = 60


def main(arguments: Sequence[str] | None = None) -> int:
    parser = argparse.ArgumentParser(prog="python -m loom_mesh.testbed.simulator", description=__doc__)
    parser.add_argument("settings", nargs="*", help="lines of TOML, such as node_count=64 run.mesh.pipeline_depth=1")
    parser.add_argument("--home-links", action="store_true", help=f"start from {HOME_LINK_SETTINGS}")
    parser.add_argument("--trace", metavar="REGEX", help="print the matching events of shard 0")
    parser.add_argument("--json", action="store_true", help="print the report as JSON")
    options = parser.parse_intermixed_args(arguments)
    try:
        pattern = re.compile(options.trace) if options.trace else None
        defaults = HOME_LINK_SETTINGS if options.home_links else {}
        config = msgspec.convert(defaults | tomllib.loads("\n".join(options.settings)), SimulationConfig)
        create_plan(config.run, config.node_count)
    except (ValueError, msgspec.ValidationError, re.error) as error:
        parser.error(str(error))
    with open_simulation(config) as simulation:
        try:
            epochs = trange(1, config.epoch_count + 1, unit="epoch", delay=PROGRESS_DELAY_SECONDS, leave=False)
            is_live = all(map(simulation.run_to_epoch, epochs))
        finally:
            if pattern:
                print(format_trace(simulation, pattern))
    report = create_report(simulation)
    print(msgspec.json.encode(report).decode() if options.json else format_report(report))
    if not is_live and not options.json:
        print(format_node_states(simulation))
    return 1 if report.violations or not report.has_progress else 0


if __name__ == "__main__":
    sys.exit(main())
