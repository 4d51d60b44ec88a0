"""Simulates a scenario, and prints how its registry, its eras and each restarted or new node fare under churn.

python -m benchmarks.churn scenarios/benchmark-64.toml --epochs 400
"""

import statistics
from collections import Counter, defaultdict

import msgspec

from benchmarks.epoch_time import create_config, parse_options
from loom_mesh.chain.bitmaps import decode_mask, select_members
from loom_mesh.chain.records import list_merged_groups
from loom_mesh.testbed.simulator.simulation import Simulation

REPORT_INTERVAL_EPOCHS = 32


def print_progress(simulation, first_epoch):
    items = [item for epoch, item in simulation.monitor.chain.items() if epoch >= first_epoch]
    state, era = items[-1].state, items[-1].state.assignments[0].era
    task_count = sum((last := item.state.recent[-1].assignment).has_task * last.era.group_count for item in items)
    merged_count = sum(len(list_merged_groups(item.entry.manifest)) for item in items)
    print(
        f"epoch {state.epoch} at {items[-1].time:.0f} s: {len(state.registry)} registered, {len(state.banned)} banned, "
        f"{sum(host.is_running for host in simulation.hosts)} running; era {era.start_epoch} has {era.group_count} "
        f"groups, threshold {era.threshold}; {merged_count} of {task_count} updates merged; "
        f"{len(simulation.monitor.records.violations)} violations",
        flush=True,
    )


def list_vote_times(simulation):
    """By transport key, the times of the commit certificates that hold its vote."""
    chain, times = simulation.monitor.chain, defaultdict(list)
    for epoch, item in sorted(chain.items())[1:]:
        parent = chain[epoch - 1].state
        for node_id in select_members(decode_mask(item.entry.certificate.aggregate.signers), parent.registry):
            times[parent.accounts[node_id].identity.transport_key].append(item.time)
    return times


def list_restarts(simulation):
    """Return, for each start after the genesis, its host, its time, its duration, and the seconds to each stage."""
    restarts, vote_times, latest = [], list_vote_times(simulation), {}
    for time, index, name, _ in simulation.monitor.records.events:
        if name == "started" and time:
            latest[index] = {"host": index, "start": time, "end": simulation.scheduler.now, "stages": {}, "count": 0}
            restarts.append(latest[index])
        elif restart := latest.get(index):
            restart["stages"].setdefault(name, time - restart["start"])
            restart["count"] += name == "snapshot_selected"
            restart["end"] = time
    for restart in restarts:
        times = vote_times[simulation.hosts[restart["host"]].settings.key.transport_key]
        if later := [time for time in times if restart["start"] < time <= restart["end"]]:
            restart["stages"]["voted"] = later[0] - restart["start"]
    return restarts


def print_restarts(simulation):
    restarts, names = list_restarts(simulation), ("skipped", "snapshot_selected", "finalized", "voted", "task_started")
    print("host link start_s observed_s snapshots", *names)
    for restart in restarts:
        addressing = simulation.hosts[restart["host"]].link.addressing
        link = "symmetric" if addressing.is_symmetric else "punchable" if addressing.is_outbound_only else "public"
        seconds = (f"{restart['stages'][name]:.0f}" if name in restart["stages"] else "-" for name in names)
        times = f"{restart['start']:.0f} {restart['end'] - restart['start']:.0f}"
        print(restart["host"], link, times, restart["count"], *seconds)
    for label, has_snapshot in (("with a snapshot", True), ("without a snapshot", False)):
        selected = [restart["stages"] for restart in restarts if (restart["count"] > 0) == has_snapshot]
        for name in ("voted", "task_started"):
            if seconds := [stages[name] for stages in selected if name in stages]:
                summary = f"median {statistics.median(seconds):.0f} s, at most {max(seconds):.0f} s"
                print(f"{label}: {len(seconds)} of {len(selected)} reached {name}; {summary}")
    counts, sizes = Counter(), Counter()
    for operation in (operation for item in simulation.monitor.chain.values() for operation in item.entry.body):
        counts[type(operation).__name__] += 1
        sizes[type(operation).__name__] += len(msgspec.msgpack.encode(operation))
    print("operations, count x mean bytes:", {name: f"{n} x {sizes[name] // n}" for name, n in counts.items()})
    membership_bytes = sizes["Join"] + sizes["Presence"] + sizes["Departure"]
    print(f"{membership_bytes // max(1, len(restarts))} bytes of membership operations per honest restart")


def main():
    options = parse_options()
    simulation = Simulation(create_config(options))
    for first_epoch in range(1, options.epochs + 1, REPORT_INTERVAL_EPOCHS):
        is_live = simulation.run_to_epoch(min(options.epochs, first_epoch + REPORT_INTERVAL_EPOCHS - 1))
        print_progress(simulation, min(first_epoch, simulation.monitor.latest_state.epoch))
        if not is_live:
            break
    print_restarts(simulation)
    print(*simulation.monitor.records.violations[:3], sep="\n")


if __name__ == "__main__":
    main()
