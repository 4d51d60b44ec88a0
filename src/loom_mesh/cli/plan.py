"""Print the groups, thresholds, byte budget, forgery bound, epoch time and resource needs of a configuration."""

import argparse
import functools
import math
from pathlib import Path

from msgspec.structs import replace

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.forgery_budget import RUN_EPOCHS, compute_run_bound
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.planner import (
    BYTES_PER_PARAMETER,
    Plan,
    PlanError,
    check_window_fits,
    create_epoch_settings,
    create_plan,
)
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.cli import resources
from loom_mesh.cli.cluster import read_scenario
from loom_mesh.cli.corpus_passes import print_with_corpus_passes
from loom_mesh.cli.files import parse_toml, read_json
from loom_mesh.cli.forecast import Forecast, estimate_join_seconds, estimate_run
from loom_mesh.cli.formatting import format_bytes, format_duration, format_rate
from loom_mesh.cli.options import parse_count, parse_path, parse_rate
from loom_mesh.cli.run_file import convert_run_file, get_planned_speed, replace_node_count
from loom_mesh.cli.speedup_model import SPEED_SIGMA, count_target_tokens, estimate_pace_share
from loom_mesh.cli.tuning import size_following_task, tune_run
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.testbed.scenario import Scenario

COMPARED_HOSTILE_FRACTIONS = (0, 0.02, 0.05, 0.1, 0.15, 0.2)
COMPARED_TRAFFIC_SHARES = (1 / 2, 1 / 4, 1 / 8)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("config", type=parse_path, metavar="CONFIG", help="TOML settings, a scenario or a genesis.json")
    parser.add_argument(
        "--node-count",
        type=parse_count,
        metavar="N",
        help="default: mesh.expected_node_count, or else the founders of a genesis",
    )
    parser.add_argument(
        "--tokens-per-second",
        type=parse_count,
        metavar="N",
        help="training speed of a typical node, as `loom doctor` measures it "
        "(default: node_tokens_per_second, or an estimate for the model)",
    )
    parser.add_argument(
        "--node-downlink", type=parse_rate, metavar="RATE", help="of a typical node (default: the run's uplink)"
    )
    parser.add_argument(
        "--downlink", type=parse_rate, metavar="RATE", help="of a newcomer, such as 100Mbit (default: --node-downlink)"
    )


def run_command(arguments: argparse.Namespace) -> int:
    config, node_count, scenario = _load_config(arguments.config, arguments.node_count)
    plan = create_plan(config, node_count)
    speed = arguments.tokens_per_second or (scenario and scenario.cpu.tokens_per_second) or get_planned_speed(config)
    downlink = arguments.node_downlink or (scenario and (scenario.network.downlink_bits_per_second or math.inf)) or 0
    forecast = estimate_run(config, plan, speed, downlink / 8)
    fields = list_plan_fields(config, plan) + list_forecast_fields(config, plan, forecast, arguments.downlink)
    fields += list_uneven_fields(config, plan, forecast) + list_traffic_fields(config, plan, forecast)
    fields += list_trust_fields(config, plan)
    if print_with_corpus_passes(fields, config, forecast):
        open_dataset(
            config.data, config.model.vocabulary_size
        )  # Otherwise the plan is for a model that cannot read it.
    check_window_fits(plan)
    return 0


def _load_config(path: Path, node_count: int | None) -> tuple[RunConfig, int, Scenario | None]:
    """Return the settings of the genesis, the number of its founders, and the scenario if `path` is one."""
    if path.suffix.lower() == ".json":
        genesis = read_json(path, Genesis)
        config = replace_node_count(genesis.config, node_count or genesis.plan.node_count, path)
        return config, len(genesis.members), None
    if (document := parse_toml(path)).keys() >= {"node_count", "duration_epochs"}:
        from loom_mesh.testbed.hosts import create_run_config  # It imports the whole node.

        scenario = read_scenario(path, [f"mesh.expected_node_count={node_count}"] if node_count else [])
        return create_run_config(replace(scenario, time_compression=1)), scenario.node_count, scenario
    config = convert_run_file(document, path, node_count=node_count)
    return config, config.mesh.expected_node_count or 0, None


def describe_task(config: RunConfig, forecast: Forecast) -> str:
    token_count, first_count = forecast.task_token_count, config.training.get_task_token_count(config.model)
    speed = forecast.tokens_per_second
    text = f"{token_count:,} tokens: {format_duration(forecast.task_seconds)} at {speed:,.0f} tokens/s"
    return text if first_count == token_count else f"{text}; {first_count:,} until the nodes have measured their speed"


def list_forecast_fields(
    config: RunConfig, plan: Plan, forecast: Forecast, newcomer_bits_per_second: float | None
) -> list[tuple[str, object]]:
    epoch_count = resources.get_epoch_count(config)
    limit, daily_count = max(forecast.epoch_limits, key=forecast.epoch_limits.__getitem__), forecast.epochs_per_day
    typical, worst = map(format_bytes, (forecast.typical_bytes_per_day, daily_count * plan.busiest_node_bytes))
    duration, token_count = (
        format_duration(epoch_count * forecast.epoch_seconds),
        epoch_count * forecast.tokens_per_epoch,
    )
    target_count = count_target_tokens(config.model)
    speedup = target_count / forecast.tokens_per_second / forecast.target_seconds
    downlink = (newcomer_bits_per_second or 0) / 8 or forecast.downlink_bytes_per_second
    join_seconds = estimate_join_seconds(config, plan, forecast, downlink)
    join_time = format_duration(join_seconds)
    downlink_text = f"a downlink of {format_rate(downlink)}" if math.isfinite(downlink) else "an unlimited downlink"
    if not math.isfinite(join_seconds):
        join_time = "never, since the deltas fill the links,"
    return [
        ("Task of each group", describe_task(config, forecast)),
        ("Estimated epoch time", f"{format_duration(forecast.epoch_seconds)}, limited by {limit}"),
        ("  share in training", f"{forecast.task_seconds / forecast.epoch_seconds:.0%}"),
        *((f"  {cause}", format_duration(seconds)) for cause, seconds in forecast.fixed_seconds.items()),
        ("  tokens per day", f"{forecast.tokens_per_day:,.0f}"),
        ("  time to finish", f"{duration} for {epoch_count:,} epochs and {token_count:,} tokens"),
        ("  traffic per day", f"{typical} for a typical node, {worst} for the busiest"),
        ("  time to join", f"{join_time} with {downlink_text}"),
        ("", "plus its share of the old epochs, if their holders would be no quorum, as in a small mesh"),
        ("Target loss", f"that of one tuned node after {target_count:,.0f} tokens"),
        (
            "  extrapolated time",
            f"{format_duration(forecast.target_seconds)}, {speedup:.1f} times as fast as that node",
        ),
    ]


def describe_progress(forecast: Forecast) -> str:
    return f"{format_duration(forecast.target_seconds)} to the target, {forecast.tokens_per_day:,.0f} tokens per day"


def list_uneven_fields(config: RunConfig, plan: Plan, forecast: Forecast) -> list[tuple[str, object]]:
    share = estimate_pace_share(plan)
    uneven = estimate_run(config, plan, share * forecast.tokens_per_second, forecast.downlink_bytes_per_second)
    return [
        ("Uneven speeds", f"log-normal with sigma {SPEED_SIGMA} and the same mean"),
        (f"  groups train at {share:.0%}", describe_progress(uneven)),
    ]


def list_traffic_fields(config: RunConfig, plan: Plan, forecast: Forecast) -> list[tuple[str, object]]:
    """Show the runs that lower values of `mesh.daily_traffic_bytes` would give, with a derived task and payload."""
    fields: list[tuple[str, object]] = [("Lower traffic limits", "mesh.daily_traffic_bytes gives")]
    names = "payload_bytes", "max_payload_bytes", "task_seconds", "min_task_seconds", "max_task_seconds"
    speed = forecast.tokens_per_second
    size_task = functools.partial(size_following_task, tokens_per_second=speed)
    for share in COMPARED_TRAFFIC_SHARES:
        daily_bytes = max(1, int(share * forecast.epochs_per_day * plan.busiest_node_bytes))
        mesh = replace(config.mesh, daily_traffic_bytes=daily_bytes, **dict.fromkeys(names))
        try:
            _, limited_plan, limited = tune_run(replace(config, mesh=mesh), plan.node_count, speed, size_task)
            payload, seconds = format_bytes(limited_plan.exchange.payload_bytes), format_duration(limited.epoch_seconds)
            text = f"{describe_progress(limited)}, a payload of {payload} every {seconds}"
        except PlanError as error:
            text = f"no plan: {error}"
        fields.append((f"  {format_bytes(daily_bytes)}", text))
    return fields


def list_trust_fields(config: RunConfig, plan: Plan) -> list[tuple[str, object]]:
    """Show the groups that other values of `mesh.max_hostile_fraction` would give, without `mesh.group_count`."""
    fields: list[tuple[str, object]] = [("Other hostile bounds", "mesh.max_hostile_fraction gives")]
    for fraction in sorted({*COMPARED_HOSTILE_FRACTIONS, config.mesh.max_hostile_fraction}):
        mesh = replace(config.mesh, max_hostile_fraction=fraction, group_count=None)
        try:
            text = describe_groups(create_plan(replace(config, mesh=mesh), plan.node_count))
        except PlanError as error:
            text = f"no plan: {error}"
        fields.append((f"  {fraction:g}", text))
    return fields


def describe_groups(plan: Plan) -> str:
    return f"{plan.group_count} of up to {plan.group_size} nodes, threshold {plan.threshold}"


def list_plan_fields(config: RunConfig, plan: Plan) -> list[tuple[str, object]]:
    mesh, model_bytes = config.mesh, BYTES_PER_PARAMETER * config.model.parameter_count
    memory_needs = resources.estimate_memory_needs(config, create_epoch_settings(config, plan.exchange))
    cpu_memory, host_memory, gpu_memory, _ = map(format_bytes, memory_needs)
    epoch_count = resources.get_epoch_count(config)
    topology = plan.exchange.topology
    fan_ins, fullest = topology.fan_ins, plan.windows.find_fullest()
    return [
        ("Run", config.name),
        ("Model", f"{config.model.parameter_count:,} parameters, {format_bytes(model_bytes)}"),
        ("Registry", f"{plan.node_count:,} nodes, quorum {compute_quorum(plan.node_count):,}"),
        ("Groups", describe_groups(plan)),
        ("Gossip fan-in by round", ", ".join(map(str, fan_ins)) or "none; groups exchange whole sketches"),
        ("Forgery probability", f"with {mesh.max_hostile_fraction:.0%} hostile nodes, at most"),
        ("  per group drawn", f"{plan.forgery_probability:.2g}"),
        (f"  in {RUN_EPOCHS:,} epochs", f"{float(compute_run_bound(mesh)):.2g}, at any registry size"),
        ("Sketch", format_bytes(topology.slice_count * plan.exchange.slice_bytes[0])),
        ("Delta", format_bytes(plan.exchange.delta_bytes)),
        ("Traffic cap", f"{format_bytes(plan.traffic_cap_bytes)} per node and epoch"),
        *((f"  {window.role_name}", format_bytes(window.total_bytes)) for window in plan.windows),
        ("Fullest window", f"{fullest.role_name}, up to {format_bytes(plan.usable_traffic_bytes)}"),
        *(
            (f"  {purpose}", format_bytes(byte_count))
            for purpose, byte_count in (fullest.fixed_bytes | fullest.exchange_bytes).items()
            if byte_count
        ),
        ("Uplink", format_rate(plan.uplink_bytes_per_second)),
        ("Roofline epoch time", format_duration(plan.roofline_epoch_seconds)),
        ("Memory", f"about {cpu_memory}, or {host_memory} and a GPU with {gpu_memory}"),
        (
            "Disk",
            f"{format_bytes(resources.estimate_disk_bytes(config, plan, epoch_count))} for {epoch_count:,} epochs",
        ),
    ]
