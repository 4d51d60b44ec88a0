"""Runs one simulation and prints its report. Exit status 1 means a violated invariant or no progress."""

import argparse
import sys
import tomllib
from collections.abc import Sequence

import msgspec

from loom_mesh.chain.planner import create_plan
from loom_mesh.testbed.simulator.command import print_simulation
from loom_mesh.testbed.simulator.config import HOME_LINK_SETTINGS, SimulationConfig
from loom_mesh.testbed.simulator.options import add_output_arguments


def main(arguments: Sequence[str] | None = None) -> int:
    parser = argparse.ArgumentParser(prog="python -m loom_mesh.testbed.simulator", description=__doc__)
    parser.add_argument("settings", nargs="*", help="lines of TOML, such as node_count=64 run.mesh.pipeline_depth=1")
    parser.add_argument("--home-links", action="store_true", help=f"start from {HOME_LINK_SETTINGS}")
    add_output_arguments(parser)
    options = parser.parse_intermixed_args(arguments)
    try:
        defaults = HOME_LINK_SETTINGS if options.home_links else {}
        config = msgspec.convert(defaults | tomllib.loads("\n".join(options.settings)), SimulationConfig)
        create_plan(config.run, config.node_count)
    except (ValueError, msgspec.ValidationError) as error:
        parser.error(str(error))
    return print_simulation(config, options)


if __name__ == "__main__":
    sys.exit(main())
