"""Replaces every simulated node several times, lets 60% leave at once, and downloads every epoch through the others.

Nodes leave on schedule, the oldest first, whatever their replacements have fetched. A tenth of the nodes serve no data.
No delta is recomputed. Arguments are lines of TOML, as for the simulator. Only the disks of shard 0 are inspected.
"""

import argparse
import random
import sys
import tomllib

import msgspec

from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.config import Fault, SimulationConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.shards import open_simulation

DEFAULTS = create_small_config(
    {"era_epochs": 64},
    node_count=40,
    checkpoint_bytes=30_000,
    hostile_fraction=0.1,
    adversary=AdversaryConfig(("withhold_data",)),
)
DEPARTURE_FRACTION = 0.6
JOIN_SECONDS = 300  # A node leaves this long after its replacement has started.
TIMEOUT_SECONDS = 6000  # Without a fetched epoch.


def create_faults(config, replacement_count, lifetime_seconds):
    faults, count, fraction = [], replacement_count * config.node_count, config.hostile_fraction
    for index in range(count):
        time = (index + 1) * lifetime_seconds / config.node_count
        faults.append(Fault(time, "join", is_hostile=int((index + 1) * fraction) > int(index * fraction)))
        faults.append(Fault(time + JOIN_SECONDS, "leave", (index,)))
    departure_count = int(DEPARTURE_FRACTION * config.node_count)
    indices = random.Random(config.seed).sample(range(count, count + config.node_count), departure_count)
    return (*faults, Fault(faults[-1].start_seconds, "leave", tuple(indices)))


def list_honest_cores(simulation):
    return [host.process.core for host in simulation.hosts if host.process and not (host.adversary or host.is_leaving)]


def has_epoch(simulation, core, epoch):
    entry = core.archive.find_entry(epoch)
    is_expected = entry is not None and entry.block == simulation.monitor.chain[epoch].entry.block
    return is_expected and not core.archive.list_missing_parts(entry)


def print_holder_counts(simulation, label):
    cores, state = list_honest_cores(simulation), simulation.monitor.latest_state
    epochs = range(1, state.epoch)
    entry_counts = sorted(sum(bool(core.archive.find_entry(epoch)) for core in cores) for epoch in epochs)
    delta_counts = sorted(sum(has_epoch(simulation, core, epoch) for core in cores) for epoch in epochs)
    lacking_count = sum(state.accounts[node_id].profile.lacks_history for node_id in state.registry)
    summaries = [
        f"{name}: {counts.count(0)} without a holder, holders minimum {counts[0]}, median {counts[len(counts) // 2]}"
        for name, counts in (("entries", entry_counts), ("deltas", delta_counts))
    ]
    header = f"{label}: {simulation.scheduler.now:.0f} s, {state.epoch} epochs, {len(state.registry)} registered"
    print(f"{header}, {lacking_count=}, {len(cores)} honest disks", *summaries, sep="; ", flush=True)


def count_fetched_epochs(simulation, last_epoch):
    """Each epoch is downloaded by a node that lacks it, unless all hold it."""
    cores = [core for core in list_honest_cores(simulation) if core.ledger.is_caught_up]
    if not cores:
        return 0
    queues = {core: [] for core in cores}
    for epoch in range(last_epoch, 0, -1):
        if readers := [core for core in cores if not has_epoch(simulation, core, epoch)]:
            queues[readers[(epoch - 1) * len(readers) // last_epoch]].append(epoch)
    print(f"downloading {sum(map(len, queues.values()))} epochs", flush=True)

    def poll_readers():
        for core, epochs in queues.items():
            while epochs and has_epoch(simulation, core, epochs[-1]):
                epochs.pop()
            if epochs:
                core.fetch_epoch(epochs[-1], needs_delta=True)
        return sum(map(len, queues.values()))

    while missing_count := poll_readers():
        if not simulation.run_until(lambda: poll_readers() < missing_count, TIMEOUT_SECONDS):
            break
    return last_epoch - missing_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("settings", nargs="*", metavar="KEY=VALUE")
    parser.add_argument("--replacement-count", type=int, default=3)
    parser.add_argument("--churn-per-hour", type=float, default=3.0, help="replaced nodes, as a share of all")
    arguments = parser.parse_args()
    settings = msgspec.to_builtins(DEFAULTS) | tomllib.loads("\n".join(arguments.settings))
    config, lifetime_seconds = msgspec.convert(settings, SimulationConfig), 3600 / arguments.churn_per_hour
    faults = create_faults(config, arguments.replacement_count, lifetime_seconds)
    with open_simulation(msgspec.structs.replace(config, faults=faults)) as simulation:
        simulation.advance_time(JOIN_SECONDS - 10)
        for index in range(arguments.replacement_count):
            simulation.advance_time(lifetime_seconds)
            print_holder_counts(simulation, f"replacement {index + 1}")
        last_epoch = simulation.monitor.latest_state.epoch
        simulation.run_until(lambda: not any(simulation.hosts[index].is_running for index in faults[-1].nodes))
        print_holder_counts(simulation, "after the departure")
        fetched_count = count_fetched_epochs(simulation, last_epoch)
        print(f"fetched {fetched_count} of {last_epoch} epochs by {simulation.scheduler.now:.0f} s")
    violations = simulation.monitor.records.violations
    print(f"{len(violations)} violations", *violations[:10], sep="\n")
    return 1 if violations or fetched_count < last_epoch else 0


if __name__ == "__main__":
    sys.exit(main())
