"""Simulates nodes that join, or lose their disks, on a chain of a given length, and prints the time of each phase.

The first epochs are simulated. The others repeat their bodies and manifests, and are signed with the founders' keys.
Repeated deltas are downloaded only once, so use an `epoch_count` of 300 or more, at which nodes choose the snapshot.
Arguments are lines of TOML, as for the simulator, and override the defaults below.
"""

import argparse
import statistics
import sys
import tomllib
from collections import Counter

import msgspec
from msgspec.structs import replace

from loom_mesh.chain.beacon import build_beacon_message
from loom_mesh.chain.bitmaps import encode_mask
from loom_mesh.chain.checkpoints import Tip, apply_manifest, compute_weights_root
from loom_mesh.chain.records import Aggregate, Certificate, Kind, Topic, hash_block
from loom_mesh.chain.signing import build_vote_message
from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.node.vote_store import LOG_KEY
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.memory import MemoryStore
from loom_mesh.sync.compression import compress_blob
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.faults import FaultInjector
from loom_mesh.testbed.simulator.simulation import Simulation

# An audit of a repeated manifest would fail.
DEFAULTS = {"node_count": 31, "epoch_count": 300, "checkpoint_bytes": 3_300_000, "run": {"mesh": {"audit_fraction": 0}}}
SIMULATED_EPOCH_COUNT = 8
REPEATED_EPOCH_COUNT = 4
WARM_UP_EPOCH_COUNT = 8
USABLE_CAP_SHARE = 0.72  # The rest is reserved for failed views.
TIMEOUT_SECONDS = 20_000


def sign_successor(simulation, tip, template, has_snapshot):
    """Return an entry after `tip` with the body and the manifest of `template`, and its checkpoint."""
    genesis, state, epoch = simulation.genesis, tip.state, tip.state.epoch + 1
    keys = [host.settings.key for host in simulation.hosts]
    checkpoint = apply_manifest(simulation.learner, tip, template.manifest, simulation.hosts[0].disk.blobs)
    beacon_signature = keys[state.assignments[0].leader].sign_message(build_beacon_message(genesis.run_id, epoch))
    root = hash_values("unused weights root", epoch)
    if has_snapshot:
        root = compute_weights_root(simulation.learner, checkpoint, genesis.plan.chunk_bytes)
    block = replace(
        template.block,
        epoch=epoch,
        view=0,
        parent_hash=state.block_hash,
        state_root=state.state_root,
        history_root=state.history_root,
        beacon_signature=beacon_signature,
        weights_root=root,
    )
    topic = Topic(Kind.COMMIT, epoch)
    message = build_vote_message(genesis.run_id, topic, hash_block(block))
    signature = simulation.rules.scheme.combine_signatures(
        [keys[node].sign_message(message) for node in state.registry]
    )
    certificate = Certificate(topic, hash_block(block), Aggregate(encode_mask(2 ** len(state.registry) - 1), signature))
    return replace(template, block=block, certificate=certificate), checkpoint


def extend_chain(simulation, last_epoch):
    """Restart all nodes on a chain that ends with `last_epoch`."""
    first_host, monitor = simulation.hosts[0], simulation.monitor
    simulation.run_until(lambda: first_host.process.core.tip.state.epoch == SIMULATED_EPOCH_COUNT, TIMEOUT_SECONDS)
    tip, archive = first_host.process.core.tip, Archive(simulation.rules, first_host.disk)
    for host in simulation.hosts:
        simulation.stop_process(host)
    monitor._replay.check_block = lambda entry, state: ()  # The repeated deltas do not replay.
    for epoch in range(SIMULATED_EPOCH_COUNT + 1, last_epoch + 1):
        has_snapshot = epoch > last_epoch - 2 * simulation.config.run.mesh.era_epochs
        entry, checkpoint = sign_successor(
            simulation, tip, archive.read_entry(epoch - REPEATED_EPOCH_COUNT), has_snapshot
        )
        parent, tip = tip.state, Tip(simulation.rules.apply_entry(tip.state, entry), checkpoint)
        archive.write_values(*archive.encode_entry(parent, entry, tip.state))
        monitor.record_entry(simulation.scheduler.now, entry)
        if has_snapshot and archive.layout.is_snapshot_due(epoch, 0):
            archive.write_snapshot(simulation.learner, tip)
    archive.write_values({LOG_KEY: VoteLog(last_epoch + 1)})
    for host in simulation.hosts:
        own_records = {key: value for key, value in host.disk.records.items() if key.startswith(("network", "member"))}
        host.disk.restore_backup(first_host.disk)
        host.disk.records.update(own_records)
        simulation.start_process(host)


def measure_spare_rates(simulation, servers):
    """Return the bytes per second that `servers` can supply in idle time, and within the cap by slowing the epochs."""
    start_time, start_counters = simulation.scheduler.now, [host.link.read_counters() for host in servers]
    simulation.run_to_epoch(simulation.monitor.latest_state.epoch + WARM_UP_EPOCH_COUNT)
    seconds, idle_bytes, spare_bytes = simulation.scheduler.now - start_time, 0, 0
    limit_bytes = WARM_UP_EPOCH_COUNT * USABLE_CAP_SHARE * simulation.genesis.plan.traffic_cap_bytes
    for host, start in zip(servers, start_counters, strict=True):
        end = host.link.read_counters()
        sent_bytes, received_bytes = end.sent_bytes - start.sent_bytes, end.received_bytes - start.received_bytes
        served_bytes = max(0, limit_bytes - sent_bytes - received_bytes)
        idle_bytes += min(served_bytes, seconds * host.link.uplink_bytes_per_second - sent_bytes)
        busy_seconds = (sent_bytes + served_bytes) / host.link.uplink_bytes_per_second
        spare_bytes += served_bytes * min(1, seconds / busy_seconds)
    return {"idle uplink": idle_bytes / seconds, "spare traffic": spare_bytes / seconds}


def measure_phases(simulation, hosts):
    """Return, by phase and host, the seconds and the received bytes until the phase had ended."""
    start_time, start_bytes = (
        simulation.scheduler.now,
        {host: host.link.read_counters().received_bytes for host in hosts},
    )
    phases, start_epoch = {"ledger": {}, "snapshot": {}, "vote": {}}, simulation.monitor.latest_state.epoch

    def record_progress():
        for host in hosts:
            core = host.process.core
            log = core.archive.read_value(LOG_KEY, VoteLog)
            conditions = (
                core.ledger.state.epoch >= start_epoch,
                core.tip.state.epoch > 0,
                log and log.lock,
            )
            received_bytes = host.link.read_counters().received_bytes - start_bytes[host]
            for ends, has_ended in zip(phases.values(), conditions, strict=True):
                if has_ended:
                    ends.setdefault(host, (simulation.scheduler.now - start_time, received_bytes))
        return len(phases["vote"]) == len(hosts)

    if not simulation.run_until(record_progress, TIMEOUT_SECONDS):
        simulation.monitor.add_violation("recovery", f"only {len(phases['vote'])} nodes voted in {TIMEOUT_SECONDS=}")
    return phases


def run_churn(simulation, config, hours):
    """Start the churn of `config`, and print the registry size after each hour."""
    simulation.config, monitor = config, simulation.monitor
    FaultInjector(simulation).start()
    for hour in range(1, hours + 1):
        simulation.advance_time(3600)
        state = monitor.latest_state
        lagging_count = len(simulation.list_lagging_hosts(state.epoch - 3))
        print(f"{hour} h of churn: epoch {state.epoch}, {len(state.registry)} registered, {lagging_count} behind")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("settings", nargs="*", metavar="KEY=VALUE")
    parser.add_argument("--empty-count", type=int, default=0, help="founders that lose their disks")
    parser.add_argument("--join-count", type=int, default=1, help="new identities")
    parser.add_argument("--churn-hours", type=int, default=0, help="of churn_per_hour, after the measurement")
    arguments = parser.parse_args()
    config = msgspec.convert(DEFAULTS | tomllib.loads("\n".join(arguments.settings)), SimulationConfig)
    simulation = Simulation(replace(config, churn_per_hour=0))
    monitor, hosts, servers = (
        simulation.monitor,
        simulation.hosts[: arguments.empty_count],
        simulation.hosts[arguments.empty_count :],
    )
    extend_chain(simulation, config.epoch_count - 2 * WARM_UP_EPOCH_COUNT)
    simulation.run_to_epoch(config.epoch_count - WARM_UP_EPOCH_COUNT)
    rates, disk = measure_spare_rates(simulation, servers), servers[0].disk
    ledger_bytes = sum(len(value) for key, value in disk.records.items() if key.startswith("entry/"))
    snapshot_bytes = sum(len(compress_blob(blob)) for blob in disk.snapshots[max(disk.snapshots)].values())
    download_count = len(hosts) + arguments.join_count
    print(
        f"ledger {ledger_bytes / 1e6:.2f} MB, snapshot {snapshot_bytes / 1e6:.2f} MB; roofline "
        + ", ".join(
            f"{download_count * snapshot_bytes / rate:.0f} s at {rate / 1e3:.1f} kB/s of {name}"
            for name, rate in rates.items()
        )
    )
    start_time, sent_bytes = simulation.scheduler.now, Counter(monitor.records.sent_bytes_by_type)
    for host in hosts:
        simulation.stop_process(host)
        host.disk.restore_backup(MemoryStore())
        monitor.record_disk_loss(host)
        simulation.start_process(host)
    hosts += [simulation.admit_host() for _ in range(arguments.join_count)]
    for phase, ends in measure_phases(simulation, hosts).items():
        seconds, byte_counts = zip(*ends.values() or [(0, 0)], strict=True)
        print(
            f"{phase}: after {statistics.median(seconds):.0f} s and {statistics.median(byte_counts) / 1e6:.2f} MB "
            f"(median), last after {max(seconds):.0f} s"
        )
    epoch_seconds = (simulation.scheduler.now - start_time) / (monitor.latest_state.epoch - config.epoch_count)
    sent_bytes = monitor.records.sent_bytes_by_type - sent_bytes
    print(f"{epoch_seconds:.1f} s per epoch; bytes sent: {dict(sent_bytes.most_common(8))}")
    run_churn(simulation, config, arguments.churn_hours)
    monitor.record_end()
    for violation in monitor.records.violations[:10]:
        print(violation)
    return 1 if monitor.records.violations else 0


if __name__ == "__main__":
    sys.exit(main())
