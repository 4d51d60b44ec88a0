"""Run a scenario on real node processes, inject its faults, and check promises P1 to P6 from outside."""

import argparse
import functools
import os
import signal
import threading
import tomllib
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from loom_mesh.cli.files import convert_document, parse_toml, write_json
from loom_mesh.testbed.scenario import Scenario
from loom_mesh.testbed.simulator.options import add_output_arguments

DEFAULT_TUNNEL_PORT = 7469
_OVERRIDDEN_KEYS = ("node_count", "seed", "duration_epochs")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    subparsers = parser.add_subparsers(dest="action", required=True)
    run = subparsers.add_parser("run", help="run a scenario and write report.json", description=__doc__)
    simulate = subparsers.add_parser("simulate", help="run a scenario in virtual time, with a modelled learner")
    simulate.add_argument("--shard-count", type=int, choices=range(1, 257), default=1, metavar="N", help="processes")
    add_output_arguments(simulate)
    for subparser in (run, simulate):
        subparser.add_argument("scenario", type=Path, help="TOML file")
        for key in _OVERRIDDEN_KEYS:
            subparser.add_argument(f"--{key.replace('_', '-')}", type=int, help=f"override the scenario's {key}")
        subparser.add_argument(
            "--set", action="append", default=[], metavar="KEY=VALUE", help="override any key, in TOML syntax"
        )
    run.add_argument("--node-directory", type=Path, help="for node data (default: OUTPUT_DIRECTORY/nodes)")
    machines = run.add_argument_group("several machines", "Run the same command on each, with its own index.")
    machines.add_argument(
        "--hosts", default="", help=f"HOST[:PORT],... (default UDP and TCP port: {DEFAULT_TUNNEL_PORT})"
    )
    machines.add_argument("--machine-index", type=int, default=0, help="this machine's index in --hosts")
    machines.add_argument("--resume", action="store_true", help="rejoin the run after this machine failed")
    report = subparsers.add_parser("report", help="merge the histories of several machines into report.json")
    report.add_argument("histories", type=Path, nargs="+", help="history files, or directories that contain them")
    for subparser in (run, report):
        subparser.add_argument("--output-directory", type=Path, required=True)


def check_platform() -> None:
    if not hasattr(os, "fork"):
        raise OSError("a local mesh forks its nodes, which Windows cannot do; run it in WSL. `loom node` works here")


def run_command(arguments: argparse.Namespace) -> int:
    if arguments.action == "report":
        return write_report(arguments.histories, arguments.output_directory)

    check_platform()
    from loom_mesh.network.udp import parse_address, resolve_address

    overrides = [f"{key}={value}" for key in _OVERRIDDEN_KEYS if (value := getattr(arguments, key)) is not None]
    scenario = read_scenario(arguments.scenario, [*arguments.set, *overrides])
    if arguments.action == "simulate":
        from loom_mesh.testbed.simulator.command import print_simulation
        from loom_mesh.testbed.simulator.timeline import convert_scenario

        return print_simulation(replace(convert_scenario(scenario), shard_count=arguments.shard_count), arguments)
    addresses = [parse_address(host, DEFAULT_TUNNEL_PORT) for host in arguments.hosts.split(",") if host]

    from loom_mesh.testbed.cluster.launcher import LaunchOptions, run_machine

    stop_request = threading.Event()
    options = LaunchOptions(
        output_directory=arguments.output_directory,
        node_directory=arguments.node_directory,
        hosts=tuple(map(resolve_address, addresses)),
        machine_index=arguments.machine_index,
        resume=arguments.resume,
        log=functools.partial(print, flush=True),
        is_stop_requested=stop_request.is_set,
    )
    signal.signal(signal.SIGTERM, lambda *_: stop_request.set())  # `main` restores the previous handler.
    options.log(f"`kill {os.getpid()}` ends the run early, with a report")
    report = run_machine(scenario, options)
    if len(options.hosts) <= 1:
        return write_report(list(arguments.output_directory.glob("history-0.jsonl*")), arguments.output_directory)
    if report is None:
        print("The first machine writes the report.")
        return 0
    return _print_report(report, arguments.output_directory)


def read_scenario(path: Path, assignments: Iterable[str] = ()) -> Scenario:
    document = parse_toml(path)
    for assignment in assignments:
        try:
            _merge_tables(document, tomllib.loads(assignment))
        except tomllib.TOMLDecodeError as error:
            raise ValueError(f"--set {assignment!r} is not a TOML assignment (quote strings): {error}") from None
    return convert_document(document, Scenario, path)


def _merge_tables(table: dict[str, Any], overrides: dict[str, Any]) -> None:
    for key, value in overrides.items():
        if isinstance(value, dict) and isinstance(table.get(key), dict):
            _merge_tables(table[key], value)
        else:
            table[key] = value


def write_report(history_paths: list[Path], output_directory: Path) -> int:
    """Check the histories, write and summarize `report.json`, and return the exit status."""
    from loom_mesh.testbed.checker.history import read_history
    from loom_mesh.testbed.checker.report import build_report

    return _print_report(build_report(read_history(history_paths)), output_directory)


def _print_report(report: dict[str, Any], output_directory: Path) -> int:
    from loom_mesh.testbed.checker.report import list_failures

    write_json(output_directory / "report.json", report)
    print(_format_summary(report))
    for failure in (failures := list_failures(report)):
        print(f"FAILED    {failure}")
    print(f"Report    {output_directory / 'report.json'}")
    return 1 if failures else 0


def _format_summary(report: dict[str, Any]) -> str:
    templates = [
        "Epochs    {finalized_epoch_count} on {node_count} nodes; median {median_epoch_seconds} s, "
        "slowest {max_epoch_seconds} s, roofline {roofline_epoch_seconds} s",
        "Traffic   worst node and epoch {max_traffic_fraction:.2%} of the model size ({traffic_source} counters)",
        "Replay    {replayed_update_count} updates bit-exact, {invalid_merged_count} invalid",
        "Progress  {has_progress}; merged share of the updates {merged_update_share}",
        "Nodes     {credited_node_count} credited; {lagging_node_count} behind; {hostile_node_count} hostile; "
        "{hostile_banned_count} hostile and {honest_banned_count} honest banned",
    ]
    lines = [template.format_map(report) for template in templates]
    rate, roofline = report["merged_tokens_per_second"] or 0, report["roofline_tokens_per_second"]
    lines.insert(1, f"Tokens    {rate:,.0f} merged per second" + (f", roofline {roofline:,.0f}" if roofline else ""))
    if losses := report["validation_losses"]:
        initial_loss, bigram_loss = report["initial_validation_loss"], report["bigram_loss"]
        lines.insert(1, f"Loss      {initial_loss:.3f} -> {losses[-1]:.3f} (bigram baseline {bigram_loss:.3f})")
    if report["is_short_of_cpu"]:
        lines.append(f"CPU       short: nodes waited for a core {report['cpu_wait_share']:.0%} of the time")
    verdicts = (f"{promise} {'kept' if is_kept else 'BROKEN'}" for promise, is_kept in report["promises"].items())
    return "\n".join(["", *lines, f"Promises  {', '.join(verdicts)}"])
