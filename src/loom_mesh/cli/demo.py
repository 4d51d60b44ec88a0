"""Train on a local mesh with a forging node and a crash, then replay the chain. It needs no privileges."""

import argparse
import functools
import time
from pathlib import Path

from loom_mesh.cli.cluster import check_platform, write_report


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--output-directory", type=Path, help="default: runs/demo-TIMESTAMP")
    parser.add_argument("--node-count", type=int, help="default: derived from the core count")
    parser.add_argument("--duration-epochs", type=int, default=16, help="default: %(default)s")


def run_command(arguments: argparse.Namespace) -> int:
    check_platform()
    from loom_mesh.exact.machine_limits import count_usable_cores
    from loom_mesh.testbed.cluster.demo import DemoProgress, create_demo_scenario
    from loom_mesh.testbed.cluster.launcher import LaunchOptions, run_machine

    scenario = create_demo_scenario(count_usable_cores(), arguments.node_count, arguments.duration_epochs)
    output_directory = arguments.output_directory or Path("runs") / time.strftime("demo-%Y%m%d-%H%M%S")
    print(
        f"Training on {scenario.node_count} node processes, {scenario.hostile_node_count} of them forging updates; "
        f"links run at {scenario.time_compression:g} times the true rate"
    )
    log = functools.partial(print, flush=True)
    run_machine(scenario, LaunchOptions(output_directory, log=log, on_epoch=DemoProgress().log_epoch))
    return write_report([output_directory], output_directory)
