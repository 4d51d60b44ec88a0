"""Prints the timeline of each epoch of a simulation, and the bytes that a node sends per epoch by message type.

python benchmarks/exchange_timeline.py scenarios/benchmark-512.toml --epochs 30 --set mesh.payload_bytes=12000
python benchmarks/exchange_timeline.py home_long_tasks --seed 3
"""

import argparse
import itertools
import statistics
from collections import Counter, defaultdict
from pathlib import Path

from msgspec.structs import replace

from loom_mesh.cli.cluster import read_scenario
from loom_mesh.testbed.checker.progress import count_merged_updates
from loom_mesh.testbed.simulator.diagnostics import format_trace
from loom_mesh.testbed.simulator.random_scenarios import SCENARIO_FAMILIES
from loom_mesh.testbed.simulator.shards import open_simulation
from loom_mesh.testbed.simulator.timeline import convert_scenario

COLUMNS = (
    "task_finished",
    "attested 0",
    "merged 1",
    "attested 1",
    "merged 2",
    "attested 2",
    "delta_ready",
    "finalized",
)
WARM_UP_EPOCHS = 8


def format_quantiles(values):
    values = sorted(values)
    return " ".join(f"{values[int(share * len(values))]:.0f}" for share in (0.1, 0.5, 0.9)) if values else "-"


def print_timeline(simulation):
    """Each cell has the 10th, 50th and 90th percentile of an event, in seconds from the epoch's first finalization."""
    times, chain = defaultdict(list), simulation.monitor.chain
    for time, _, name, fields in simulation.monitor.records.events:
        if fields.get("epoch") in chain:
            column = f"{name} {fields['stage']}" if "stage" in fields else name
            times[fields["epoch"], column].append(time - chain[fields["epoch"]].time)
    columns = [column for column in COLUMNS if any(column == other for _, other in times)]
    print("epoch   time period view merged nodes", *(f"{column:>14}" for column in columns))
    for epoch, (time, entry, state) in chain.items():
        period = time - chain[epoch - 1].time if epoch > 1 else time
        merged_count, group_count = count_merged_updates(entry, state)
        era_mark = "*" if state.recent[-1].assignment.era.start_epoch == epoch else " "
        print(
            f"{epoch:4}{era_mark} {time:6.0f} {period:6.1f} {entry.certificate.topic.index:4} "
            f"{merged_count:3.3g}/{group_count:<2} {len(state.registry):5}",
            *(f"{format_quantiles(times[epoch, column]):>14}" for column in columns),
        )


def print_summary(simulation):
    monitor = simulation.monitor
    records, times = monitor.records, [item.time for item in monitor.chain.values()][WARM_UP_EPOCHS:]
    periods = [second - first for first, second in itertools.pairwise(times)] or [0]
    honest_count = sum(host.adversary is None for host in simulation.hosts[: simulation.config.node_count])
    node_epoch_count = honest_count * max(1, len(monitor.chain))
    print({name: count // node_epoch_count for name, count in records.sent_bytes_by_type.most_common(24)})
    print(records.worst_window, *records.violations[:2], sep="\n")
    print(monitor.latest_state.assignments[0].era.exchange, f"{simulation.genesis.plan.roofline_epoch_seconds=:.1f}")
    print(
        f"RESULT epochs={len(monitor.chain)} mean={statistics.fmean(periods):.1f} "
        f"median={statistics.median(periods):.1f} max={max(periods):.0f} "
        f"tokens/s={monitor.latest_state.merged_token_count / max(times, default=1):.0f} "
        f"merged={monitor.judge_progress().merged_share or 0:.3f} "
        f"sent={records.sent_bytes_by_type.total() // node_epoch_count} "
        f"worst={max(records.window_bytes, default=0)} {dict(Counter(item.invariant for item in records.violations))}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", help="TOML file, or a family of the campaign")
    parser.add_argument("--epochs", type=int, default=32)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--shard-count", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--trace", metavar="REGEX")
    options = parser.parse_args()
    if options.scenario in SCENARIO_FAMILIES:
        config = SCENARIO_FAMILIES[options.scenario](options.seed)
        print(config.scenario and (config.scenario.cpu, config.scenario.hostile, config.scenario.faults))
    else:
        overrides = ["time_compression=1", f"seed={options.seed}", *options.set]
        config = convert_scenario(read_scenario(Path(options.scenario), overrides))
    with open_simulation(replace(config, shard_count=options.shard_count)) as simulation:
        simulation.run_to_epoch(options.epochs)
    if options.trace:
        print(format_trace(simulation, options.trace))
    print_timeline(simulation)
    print_summary(simulation)


if __name__ == "__main__":
    main()
