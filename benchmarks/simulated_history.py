"""Replaces every simulated node several times, lets 60% leave at once, and fetches all epochs through a new node.

A tenth of the nodes serve no data. Arguments are lines of TOML, as for the simulator.
"""

import argparse
import random
import sys
import tomllib

import msgspec

from loom_mesh.audit.restore import restore_deltas
from loom_mesh.chain.records import hash_block, list_part_digests
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.modelled_learner import HashLearner
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

DEFAULTS = create_small_config(
    node_count=40, checkpoint_bytes=30_000, hostile_fraction=0.1, adversary=AdversaryConfig(("withhold_data",))
)
DEPARTURE_FRACTION = 0.6
TIMEOUT_SECONDS = 3000


def list_registered_hosts(simulation):
    state = simulation.monitor.latest_state
    keys = {state.accounts[node_id].identity.transport_key for node_id in state.registry}
    return [host for host in simulation.hosts if not host.is_leaving and host.settings.key.transport_key in keys]


def print_holder_counts(simulation, label):
    disks = [host.disk for host in list_registered_hosts(simulation) if not host.adversary]
    entry_counts, delta_counts = [], []
    for epoch in range(1, simulation.monitor.latest_state.epoch):
        digests = set(list_part_digests(simulation.monitor.chain[epoch].entry.manifest))
        entry_counts.append(sum(disk.read_record(f"entry/{epoch}") is not None for disk in disks))
        delta_counts.append(sum(disk.blobs.keys() >= digests for disk in disks))
    summaries = [
        f"{name}: {counts.count(0)} lost, holders minimum {counts[0]}, median {counts[len(counts) // 2]}"
        for name, counts in (("entries", sorted(entry_counts)), ("deltas", sorted(delta_counts)))
    ]
    header = f"{label}: {simulation.scheduler.now:.0f} s, {len(entry_counts)} epochs, {len(disks)} honest nodes"
    print(header, *summaries, sep="; ", flush=True)


def replace_nodes(simulation, churn_per_hour):
    """Start as many nodes as the mesh has. The oldest one leaves whenever the registry exceeds its first size."""
    config = simulation.config
    for index in range(config.node_count):
        simulation.admit_host(int((index + 1) * config.hostile_fraction) > int(index * config.hostile_fraction))
        simulation.advance_time(3600 / churn_per_hour / config.node_count)
        for host in list_registered_hosts(simulation)[: -config.node_count]:
            simulation.request_leave(host)


def fetch_epochs(simulation, host, last_epoch):
    """Return the number of consecutive epochs whose entry `host` has fetched. It recomputes the deltas it lacks."""
    core = host.process.core
    restored_epochs = restore_deltas(core.archive, HashLearner(simulation.config.checkpoint_bytes), lambda: False)
    for epoch in range(1, last_epoch + 1):

        def poll_entry(epoch=epoch):
            core.fetch_epoch(epoch, needs_delta=False)
            return core.archive.find_entry(epoch)

        if not (core.archive.find_entry(epoch) or simulation.run_until(poll_entry, TIMEOUT_SECONDS)):
            return epoch - 1
        expected = simulation.monitor.chain[epoch].entry
        assert hash_block(core.archive.read_entry(epoch).block) == hash_block(expected.block)
        assert epoch in restored_epochs  # This advances the replay up to `epoch`.
        assert not core.archive.list_missing_parts(expected)
    return last_epoch


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("settings", nargs="*", metavar="KEY=VALUE")
    parser.add_argument("--replacement-count", type=int, default=3)
    parser.add_argument("--churn-per-hour", type=float, default=3.0, help="replaced nodes, as a share of all")
    arguments = parser.parse_args()
    settings = msgspec.to_builtins(DEFAULTS) | tomllib.loads("\n".join(arguments.settings))
    simulation = Simulation(config := msgspec.convert(settings, SimulationConfig))
    for index in range(arguments.replacement_count):
        replace_nodes(simulation, arguments.churn_per_hour)
        print_holder_counts(simulation, f"replacement {index + 1}")
    old_count = arguments.replacement_count * config.node_count
    simulation.run_until(lambda: max(simulation.list_lagging_hosts(1), default=0) < old_count, TIMEOUT_SECONDS)
    last_epoch, departure_count = simulation.monitor.latest_state.epoch, int(DEPARTURE_FRACTION * config.node_count)
    departing_hosts = random.Random(config.seed).sample(simulation.hosts[old_count:], departure_count)
    for host in simulation.hosts[:old_count] + departing_hosts:
        simulation.request_leave(host)
    reader = simulation.admit_host()
    simulation.run_until(lambda: reader in list_registered_hosts(simulation), TIMEOUT_SECONDS)
    simulation.run_until(lambda: not any(host.is_running for host in departing_hosts), TIMEOUT_SECONDS)
    print_holder_counts(simulation, "after the departure")
    fetched_count = fetch_epochs(simulation, reader, last_epoch)
    print(f"fetched {fetched_count} of {last_epoch} epochs by {simulation.scheduler.now:.0f} s")
    violations = simulation.monitor.records.violations
    print(f"{len(violations)} violations", *violations[:10], sep="\n")
    return 1 if violations or fetched_count < last_epoch else 0


if __name__ == "__main__":
    sys.exit(main())
