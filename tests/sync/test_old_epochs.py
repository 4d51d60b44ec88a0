"""P1 for the epochs whose voters have all left. A segment has 16 epochs here."""

import asyncio
import functools
import math

import pytest

from loom_mesh.api import restoration
from loom_mesh.api.history import NodeReader
from loom_mesh.audit.checkpoint_builder import ArchiveCheckpointBuilder
from loom_mesh.audit.summaries import summarize_entry
from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.genesis import Predecessor, create_genesis
from loom_mesh.chain.planner import Plan
from loom_mesh.chain.records import list_part_digests
from loom_mesh.storage import layout
from loom_mesh.sync.history import replicas
from loom_mesh.sync.history import server as history_server
from loom_mesh.sync.history.inventory import EpochSet
from loom_mesh.sync.history.repair import History
from loom_mesh.testbed.simulator import mesh
from loom_mesh.testbed.simulator.modelled_learner import HashLearner
from tests.sync.test_long_chain import has_delta, list_event_epochs, start_mesh, wait_for_registration

OLD_EPOCHS = range(1, 65)


def script_replicas(monkeypatch, simulation, replica_count, node_count):
    """Of any `node_count` consecutive hosts, `replica_count` hold a segment. The first ones hold the first segment."""

    def compute_rank(transport_key, epoch):
        index = [host.settings.key.transport_key for host in simulation.hosts].index(transport_key)
        return 0 if (index + epoch // 16) % node_count < replica_count else math.inf

    script_ranks(monkeypatch, compute_rank)


def script_ranks(monkeypatch, compute_rank):
    """`compute_rank` receives a node's transport key as its seed."""
    monkeypatch.setattr(replicas, "find_seed", lambda state, transport_key, default=b"": transport_key)
    monkeypatch.setattr(replicas, "compute_rank", compute_rank)


def replace_founders(simulation):
    """Each founder leaves once its replacement has registered, whatever that has repaired by then."""
    founders = list(simulation.hosts)
    for founder in founders:
        assert wait_for_registration(simulation, simulation.admit_host())
        simulation.request_leave(founder)
    assert simulation.run_until(lambda: not any(founder.is_running for founder in founders))
    return simulation.hosts[len(founders) :]


def omit_from_handovers(monkeypatch, simulation, host_index, epochs):
    """A leaver also asks other nodes than the replicas, so timing would decide whether any host lacks `epochs`."""
    request_handover = History.request_handover

    def request_others(history, leaver, missing):
        hosts = simulation.hosts[host_index : host_index + 1]
        if any(host.process.core.services.sync.history is history for host in hosts):
            missing -= EpochSet.from_range(epochs)
        request_handover(history, leaver, missing)

    monkeypatch.setattr(History, "request_handover", request_others)


def count_min_entry_holders(hosts):
    return min(sum(f"entry/{epoch}" in host.disk.records for host in hosts) for epoch in OLD_EPOCHS)


async def fetch_epochs(simulation, core, epochs):
    """Fetch each entry and delta as the HTTP API does. Virtual time advances only between steps of the replay."""

    def fetch_epoch(epoch, needs_delta):
        may_wait = core.fetch_epoch(epoch, needs_delta)
        simulation.advance_time(1)
        return may_wait

    builder = ArchiveCheckpointBuilder(core.archive, lambda: HashLearner(simulation.config.checkpoint_bytes))
    restorer = restoration.DeltaRestorer(NodeReader(core), lambda: builder, fetch_epoch)
    for epoch in epochs:
        assert simulation.run_until(
            lambda epoch=epoch: core.archive.find_entry(epoch) or not core.fetch_epoch(epoch, False), 600
        )
        if core.archive.list_missing_parts(entry := core.archive.read_entry(epoch)):
            await restorer.restore_delta(summarize_entry(entry), asyncio.get_running_loop().time() + 60)
    restorer.close()


@pytest.mark.slow
@pytest.mark.parametrize("replica_count", [4, 3])
def test_every_old_epoch_is_fetched_or_recomputed_after_all_founders_have_left(monkeypatch, replica_count):
    monkeypatch.setattr(restoration, "POLL_INTERVAL_SECONDS", 0)
    simulation, lost_epochs = start_mesh(OLD_EPOCHS[-1] + 8), (3, 20, OLD_EPOCHS[-1])
    chain = simulation.monitor.chain
    script_replicas(monkeypatch, simulation, replica_count, 4)
    if replica_count < 4:
        omit_from_handovers(monkeypatch, simulation, 6, range(17, 33))  # The segment of which it is no replica.
    hosts = replace_founders(simulation)
    assert count_min_entry_holders(hosts) > (len(hosts) - 1) // 3
    assert simulation.run_until(lambda: count_min_entry_holders(hosts) >= replica_count)
    for host in hosts:
        for epoch in lost_epochs:
            host.disk.delete_blobs(list_part_digests(chain[epoch].entry.manifest))
    entry_counts = {host: sum(f"entry/{epoch}" in host.disk.records for epoch in OLD_EPOCHS) for host in hosts}
    reader = min(hosts, key=entry_counts.get)
    assert (entry_counts[reader] == len(OLD_EPOCHS)) == (replica_count == len(hosts))

    # In descending order, the first replay must fetch the earlier entries itself.
    asyncio.run(fetch_epochs(simulation, reader.process.core, reversed(OLD_EPOCHS)))
    for epoch in OLD_EPOCHS:
        assert reader.process.core.archive.read_entry(epoch).block == chain[epoch].entry.block
        assert has_delta(simulation, reader, epoch)
    assert simulation.monitor.records.violations == []


@pytest.mark.slow
def test_entry_backfill_is_not_limited_by_the_scan_rate(monkeypatch):
    monkeypatch.setattr("loom_mesh.storage.layout.MAX_STRIPE_BYTES", 0)  # Two epochs per tick, as from 5.6 MB on.
    simulation = start_mesh(OLD_EPOCHS[-1] + 8)
    joiner = simulation.admit_host()
    assert wait_for_registration(simulation, joiner)
    assert joiner.process.core.archive.read_first_epoch() >= OLD_EPOCHS[-1]
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + len(OLD_EPOCHS) // 2)
    assert all(map(joiner.process.core.archive.find_entry, OLD_EPOCHS))


@pytest.mark.slow
def test_newcomers_without_the_ledger_register_only_while_a_quorum_holds_it(monkeypatch):
    simulation = start_mesh(OLD_EPOCHS[-1] + 8)
    with monkeypatch.context() as patch:
        patch.setattr(Plan, "history_peer_bytes", 0)
        assert wait_for_registration(simulation, first := simulation.admit_host())
        second = simulation.admit_host()
        assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 40)
        assert second.process.core.ledger.is_caught_up
        assert len(simulation.monitor.latest_state.registry) == 5
    assert wait_for_registration(simulation, second)
    assert count_min_entry_holders([first, second]) >= 1
    assert simulation.monitor.records.violations == []


def create_successor(monkeypatch):
    """No host has the initial weights yet."""
    original = start_mesh(0)
    learner = HashLearner(original.config.checkpoint_bytes)
    checkpoint = learner.create_initial_checkpoint()
    predecessor = Predecessor(
        bytes(32),
        9,
        bytes(32),
        original.rules.hash_checkpoint(learner, checkpoint),
        (),
        original.genesis.inherited_state,
    )
    monkeypatch.setattr(mesh, "create_genesis", functools.partial(create_genesis, predecessor=predecessor))
    return start_mesh(0), learner, predecessor


def store_initial_weights(simulation, learner, host):
    tip = Tip(simulation.rules.create_initial_state(), learner.create_initial_checkpoint())
    host.process.core.archive.write_snapshot(learner, tip)
    simulation.restart_process(host, "intact")


def start_successor(monkeypatch):
    simulation, learner, predecessor = create_successor(monkeypatch)
    for host in simulation.hosts:
        store_initial_weights(simulation, learner, host)
    assert simulation.run_to_epoch(40)
    return simulation, learner, predecessor


@pytest.mark.slow
def test_initial_weights_of_a_successor_outlive_all_founders(monkeypatch):
    simulation, learner, predecessor = start_successor(monkeypatch)
    hosts = replace_founders(simulation)
    archives = [host.process.core.archive for host in hosts]
    assert not any(0 in archive.store.list_snapshots() for archive in archives)
    holders = [archive for archive in archives if not any(archive.iterate_missing_blobs(predecessor.weights_root))]
    assert len(holders) > (len(hosts) - 1) // 3
    restored = holders[0].read_snapshot(learner, 0).checkpoint
    assert simulation.rules.hash_checkpoint(learner, restored) == predecessor.weights_root


@pytest.mark.slow
def test_lost_segment_blocks_no_join_and_no_other_segment():
    simulation = start_mesh(OLD_EPOCHS[-1] + 8)
    for host in simulation.hosts:
        del host.disk.records["entry/20"]
    joiners = [simulation.admit_host() for _ in range(2)]
    for joiner in joiners:
        assert wait_for_registration(simulation, joiner)
    assert any(17 in list_event_epochs(simulation, joiner, "repair_failed") for joiner in joiners)
    for joiner in joiners:
        assert all(map(joiner.process.core.archive.find_entry, [*range(1, 20), *OLD_EPOCHS[32:]]))


@pytest.mark.parametrize("withholder_count", [1, 2])
def test_old_deltas_are_deleted_only_after_a_quorum_of_their_replicas_shows_custody(monkeypatch, withholder_count):
    monkeypatch.setattr(layout, "RETAINED_DELTA_SNAPSHOTS", 0.004)
    simulation = start_mesh(16, node_count=8)
    script_replicas(monkeypatch, simulation, 6, 8)
    withholders = {host.settings.key.transport_key for host in simulation.hosts[:withholder_count]}
    compute_proof = history_server.compute_custody_proof
    monkeypatch.setattr(
        history_server,
        "compute_custody_proof",
        lambda archive, replica, key: key.digest if replica in withholders else compute_proof(archive, replica, key),
    )
    assert simulation.run_to_epoch(44)
    holders = [host for host in simulation.hosts if has_delta(simulation, host, 10)]
    assert holders == simulation.hosts[: 6 if withholder_count == 1 else 8]
