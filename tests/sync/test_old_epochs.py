"""P1 for the epochs whose voters have all left. A segment has 16 epochs here."""

import asyncio

import pytest

from loom_mesh.api import restoration
from loom_mesh.chain.records import list_part_digests
from loom_mesh.sync import history, replicas
from loom_mesh.testbed.simulator.modelled_learner import HashLearner
from tests.sync.test_long_chain import has_delta, start_mesh, wait_for_registration

OLD_EPOCHS = range(1, 65)


def replace_founders(simulation):
    """Each founder leaves 20 epochs after its replacement has registered, whatever that has repaired by then."""
    founders = list(simulation.hosts)
    for founder in founders:
        assert wait_for_registration(simulation, simulation.admit_host())
        assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 20)
        simulation.request_leave(founder)
    assert simulation.run_until(lambda: not any(founder.is_running for founder in founders))
    return simulation.hosts[len(founders) :]


def count_min_entry_holders(hosts):
    return min(sum(f"entry/{epoch}" in host.disk.records for host in hosts) for epoch in OLD_EPOCHS)


async def fetch_epochs(simulation, core, epochs):
    """Fetch each entry and delta as the HTTP API does. Virtual time advances only between steps of the replay."""

    def fetch_epoch(epoch, needs_delta):
        core.fetch_epoch(epoch, needs_delta)
        simulation.advance_time(1)

    restorer = restoration.DeltaRestorer(core.archive, HashLearner(simulation.config.checkpoint_bytes), fetch_epoch)
    for epoch in epochs:
        assert simulation.run_until(
            lambda epoch=epoch: core.archive.find_entry(epoch) or not core.fetch_epoch(epoch, False), 600
        )
        if core.archive.list_missing_parts(entry := core.archive.read_entry(epoch)):
            await restorer.restore_delta(entry, asyncio.get_running_loop().time() + 60)
    restorer.close()


@pytest.mark.parametrize("entry_replica_count", [64, 3])
def test_every_old_epoch_is_fetched_or_recomputed_after_all_founders_have_left(monkeypatch, entry_replica_count):
    monkeypatch.setattr(replicas, "MAX_REPLICA_COUNT", entry_replica_count)
    monkeypatch.setattr(restoration, "POLL_INTERVAL_SECONDS", 0)
    simulation, lost_epochs = start_mesh(OLD_EPOCHS[-1] + 8), (3, 20, OLD_EPOCHS[-1])
    chain = simulation.monitor.chain
    hosts = replace_founders(simulation)
    expected_holder_count = min(entry_replica_count, len(hosts))
    assert simulation.run_until(lambda: count_min_entry_holders(hosts) >= expected_holder_count)
    for host in hosts:
        for epoch in lost_epochs:
            host.disk.delete_blobs(list_part_digests(chain[epoch].entry.manifest))
    entry_counts = {host: sum(f"entry/{epoch}" in host.disk.records for epoch in OLD_EPOCHS) for host in hosts}
    reader = min(hosts, key=entry_counts.get)
    assert (entry_counts[reader] == len(OLD_EPOCHS)) == (expected_holder_count == len(hosts))

    # In descending order, the first replay must fetch the earlier entries itself.
    asyncio.run(fetch_epochs(simulation, reader.process.core, reversed(OLD_EPOCHS)))
    for epoch in OLD_EPOCHS:
        assert reader.process.core.archive.read_entry(epoch).block == chain[epoch].entry.block
        assert has_delta(simulation, reader, epoch)
    assert simulation.monitor.records.violations == []


def test_entry_backfill_is_not_limited_by_the_scan_rate(monkeypatch):
    monkeypatch.setattr(history, "MAX_SCANNED_BYTES", 0)  # Two epochs per tick, as with deltas of over 5.6 MB.
    simulation = start_mesh(OLD_EPOCHS[-1] + 8)
    joiner = simulation.admit_host()
    assert wait_for_registration(simulation, joiner)
    assert joiner.process.core.archive.read_first_epoch() >= OLD_EPOCHS[-1]
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + len(OLD_EPOCHS) // 2)
    assert all(map(joiner.process.core.archive.find_entry, OLD_EPOCHS))
