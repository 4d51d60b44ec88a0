"""Simulates hours of churn on uneven links, and prints how the registry, the epochs and the replicas of history fare.

Arguments are lines of TOML, as for the simulator, and override the defaults below.
"""

import argparse
import statistics
import sys
import tomllib
from collections import Counter

import msgspec

from loom_mesh.chain.records import list_part_digests
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.simulation import Simulation

DEFAULTS = {
    "node_count": 128,
    "epoch_count": 600,
    "checkpoint_bytes": 5_000_000,
    "uplink_sigma": 0.6,
    "cpu_sigma": 0.7,
    "loss_fraction": 0.005,
    "outbound_only_fraction": 0.25,
    "churn_per_hour": 0.3,
    "churn_replacement_fraction": 0.825,
}
SYNC_MESSAGE_PREFIXES = ("Chunk", "TicketProof")


def count_replicas(simulation):
    """Return, per epoch, the least number of running reachable hosts that hold one of its parts."""
    disks = [host.disk.blobs for host in simulation.hosts if host.is_running and not host.link.is_outbound_only]
    manifests = (item.entry.manifest for item in simulation.monitor.chain.values())
    return [
        min(sum(digest in disk for disk in disks) for digest in digests)
        for digests in map(list_part_digests, manifests)
        if digests
    ]


def list_resyncs(events, start_times):
    """Return the seconds and bytes from each start on an empty disk to the first live finalization."""
    resyncs = []
    for time, host_index, name, fields in events:
        if name == "started" and time and not fields["epoch"]:
            start_times[host_index] = time
        elif name == "finalized" and fields["is_live"] and host_index in start_times:
            resyncs.append((time - start_times.pop(host_index), fields["received_bytes"]))
    return resyncs


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("settings", nargs="*", metavar="KEY=VALUE")
    parser.add_argument("--interval-epochs", type=int, default=50)
    arguments = parser.parse_args()
    config = msgspec.convert(DEFAULTS | tomllib.loads("\n".join(arguments.settings)), SimulationConfig)
    simulation, interval, start_times = Simulation(config), arguments.interval_epochs, {}
    records = simulation.monitor.records
    for epoch in range(interval, config.epoch_count + 1, interval):
        start_time, sent_bytes = simulation.scheduler.now, Counter(records.sent_bytes_by_type)
        if not simulation.run_to_epoch(epoch):
            break
        sent_bytes = records.sent_bytes_by_type - sent_bytes
        sync_bytes = sum(count for name, count in sent_bytes.items() if name.startswith(SYNC_MESSAGE_PREFIXES))
        seconds, byte_counts = zip(*list_resyncs(records.events, start_times) or [(0, 0)], strict=True)
        registry = simulation.monitor.latest_state.registry
        print(
            f"epoch {epoch}, {simulation.scheduler.now / 3600:.1f} h: "
            f"{(simulation.scheduler.now - start_time) / interval:.1f} s per epoch, {len(registry)} registered, "
            f"{sum(node_id < config.node_count for node_id in registry)} of the genesis, "
            f"{len(simulation.list_lagging_hosts(epoch - 3))} behind; {sum(map(bool, seconds))} resyncs, "
            f"median {statistics.median(seconds):.0f} s and {statistics.median(byte_counts) / 1e6:.2f} MB, "
            f"longest {max(seconds):.0f} s; {sync_bytes / interval / config.node_count / 1e3:.1f} kB served and "
            f"{statistics.mean(records.window_bytes) / 1e3:.0f} kB used per node and epoch; "
            f"fewest replicas {min(count_replicas(simulation))}; {len(records.violations)} violations",
            flush=True,
        )
        records.events.clear()
        records.window_bytes.clear()
    simulation.monitor.record_end()
    for violation in records.violations[:10]:
        print(violation)
    return 1 if records.violations else 0  # A stall is a violation too.


if __name__ == "__main__":
    sys.exit(main())
