"""Print the groups, thresholds, byte budget, forgery bound, epoch time and resource needs of a configuration."""

import argparse
from pathlib import Path

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.planner import BYTES_PER_PARAMETER, Plan, create_plan
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.cli import resources
from loom_mesh.cli.cluster import read_scenario
from loom_mesh.cli.files import parse_toml, read_json
from loom_mesh.cli.formatting import format_bytes, format_duration, format_rate, print_fields
from loom_mesh.cli.options import parse_count, parse_path
from loom_mesh.cli.run_file import read_run_config, replace_node_count


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("config", type=parse_path, metavar="CONFIG", help="TOML settings, a scenario or a genesis.json")
    parser.add_argument("--node-count", type=parse_count, metavar="N", help="replaces mesh.expected_node_count")


def run_command(arguments: argparse.Namespace) -> int:
    config, plan = _load_plan(arguments.config, arguments.node_count)
    print_fields(list_plan_fields(config, plan))
    return 0


def _load_plan(path: Path, node_count: int | None) -> tuple[RunConfig, Plan]:
    if path.suffix.lower() == ".json":
        genesis = read_json(path, Genesis)
        if node_count is None:
            return genesis.config, genesis.plan
        config = replace_node_count(genesis.config, node_count, path)
    elif parse_toml(path).keys() >= {"node_count", "duration_epochs"}:
        scenario = read_scenario(path, [f"mesh.expected_node_count={node_count}"] if node_count else [])
        return scenario, create_plan(scenario, scenario.node_count)
    else:
        config = read_run_config(path, node_count=node_count)
    return config, create_plan(config, config.mesh.expected_node_count or 0)


def describe_task(config: RunConfig, plan: Plan) -> str:
    token_count, seconds = config.training.get_task_token_count(config.model), plan.roofline_epoch_seconds
    return f"{token_count:,} tokens: {format_duration(seconds)} at {token_count / seconds:,.0f} tokens/s"


def compute_run_forgery_bound(
    group_probability: float, group_count: int, epoch_count: int, hostile_fraction: float
) -> float:
    """Return a union bound on the probability that hostile nodes reach the threshold of any group in a run.

    Groups are drawn at most once an epoch. Beacon values are unique, so a hostile leader can only withhold its own.
    If a share `h` of the leaders is hostile, a block has `1 / (1 - h)` candidate values on average, of which
    `h / (1 - h)` are known beforehand and can be extended in private. The geometric sum is `1 / (1 - 2h)` per epoch.
    """
    return min(1.0, group_probability * group_count * epoch_count / (1 - 2 * hostile_fraction))


def list_plan_fields(config: RunConfig, plan: Plan) -> list[tuple[str, object]]:
    mesh, group_count, model_bytes = config.mesh, plan.group_count, BYTES_PER_PARAMETER * config.model.parameter_count
    cpu_memory, host_memory, gpu_memory = map(format_bytes, resources.estimate_memory_needs(config))
    epoch_count = resources.get_epoch_count(config)
    planned_bound, general_bound = (
        compute_run_forgery_bound(probability, group_count, epoch_count, mesh.max_hostile_fraction)
        for probability in (plan.forgery_probability, mesh.max_forgery_probability)
    )
    topology = plan.exchange.topology
    fan_ins = topology.fan_ins
    return [
        ("Run", config.name),
        ("Model", f"{config.model.parameter_count:,} parameters, {format_bytes(model_bytes)}"),
        ("Registry", f"{plan.node_count:,} nodes, quorum {compute_quorum(plan.node_count):,}"),
        ("Groups", f"{group_count} of up to {plan.group_size} nodes, threshold {plan.threshold}"),
        ("Gossip fan-in by round", ", ".join(map(str, fan_ins)) or "none; groups exchange whole sketches"),
        ("Forgery probability", f"with {mesh.max_hostile_fraction:.0%} hostile nodes, at most"),
        ("  per group drawn", f"{plan.forgery_probability:.2g}"),
        (f"  in {epoch_count:,} epochs", f"{planned_bound:.2g} at this registry size, {general_bound:.2g} at any size"),
        ("Sketch", format_bytes(topology.slice_count * plan.exchange.slice_bytes[0])),
        ("Delta", format_bytes(plan.exchange.delta_bytes)),
        ("Traffic cap", f"{format_bytes(plan.traffic_cap_bytes)} per node and epoch; the worst node's budget is"),
        *((f"  {purpose}", format_bytes(byte_count)) for purpose, byte_count in plan.budget_bytes.items()),
        ("Uplink", format_rate(plan.uplink_bytes_per_second)),
        ("Roofline epoch time", format_duration(plan.roofline_epoch_seconds)),
        ("Task of each group", describe_task(config, plan)),
        ("Memory", f"about {cpu_memory}, or {host_memory} and a GPU with {gpu_memory}"),
        (
            "Disk",
            f"{format_bytes(resources.estimate_disk_bytes(config, plan, epoch_count))} for {epoch_count:,} epochs",
        ),
    ]
