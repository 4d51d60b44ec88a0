"""Joining without the old ledger, and keeping that ledger fetchable. A segment has 16 epochs here."""

import dataclasses

import pytest
from msgspec.structs import replace

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.planner import create_plan
from loom_mesh.chain.records import list_part_digests
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.network.chunks import ChunkRequest
from loom_mesh.network.messages import decode_message
from loom_mesh.node.core import NodeCore
from loom_mesh.storage import layout
from loom_mesh.sync.catch_up.server import SyncServer
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def start_mesh(epoch, node_count=4, checkpoint_bytes=30_000, final_epoch=None, **settings):
    mesh = {"snapshot_interval_epochs": 2, "final_epoch": final_epoch}
    simulation = Simulation(
        create_small_config(mesh, node_count=node_count, checkpoint_bytes=checkpoint_bytes, **settings)
    )
    assert simulation.run_to_epoch(epoch)
    return simulation


def wait_for_registration(simulation, host):
    epoch = simulation.monitor.latest_state.epoch
    return simulation.run_until(lambda: host.index not in simulation.list_lagging_hosts(epoch))


def list_event_epochs(simulation, host, name):
    events = simulation.monitor.records.events
    return [event.fields["epoch"] for event in events if (event.host_index, event.name) == (host.index, name)]


def has_delta(simulation, host, epoch):
    return host.disk.blobs.keys() >= set(list_part_digests(simulation.monitor.chain[epoch].entry.manifest))


@pytest.mark.slow
@pytest.mark.parametrize(("ticket_epoch", "min_join_epoch"), [(20, 0), (68, 128)])
def test_old_epochs_and_an_old_ticket_outlive_all_founders(ticket_epoch, min_join_epoch):
    old_epochs = range(1, ticket_epoch + 5)
    simulation = start_mesh(old_epochs[-1], training_seconds=20)
    for founder in simulation.hosts[:4]:
        joiner = simulation.admit_host()
        assert wait_for_registration(simulation, joiner)
        assert list_event_epochs(simulation, joiner, "skipped")[0] >= ticket_epoch
        assert simulation.run_until(
            lambda: all(has_delta(simulation, simulation.hosts[-1], epoch) for epoch in old_epochs)
        )
        simulation.request_leave(founder)
        assert simulation.run_until(lambda: len(simulation.monitor.latest_state.registry) == 4)
    archive, chain = joiner.process.core.archive, simulation.monitor.chain
    for epoch in old_epochs[1:]:
        simulation.rules.verify_entry(chain[epoch - 1].state, archive.read_entry(epoch))

    assert simulation.run_to_epoch(min_join_epoch)
    # A download of the whole ledger could otherwise overtake the skip.
    hidden_entries = {host: host.disk.records.pop("entry/2") for host in simulation.hosts}
    late = simulation.admit_host()
    simulation.stop_process(late)
    ticket = replace(
        late.settings.ticket, trusted_epoch=ticket_epoch, trusted_hash=chain[ticket_epoch].state.block_hash
    )
    late.settings = dataclasses.replace(late.settings, ticket=ticket)
    simulation.start_process(late)
    assert simulation.run_until(lambda: list_event_epochs(simulation, late, "skipped"))
    for host, entry in hidden_entries.items():
        host.disk.records["entry/2"] = entry
    assert wait_for_registration(simulation, late)
    assert simulation.monitor.records.violations == []


def test_requested_epoch_is_fetched_with_its_proof_ahead_of_the_others():
    simulation = start_mesh(50)
    joiner = simulation.admit_host()
    core = joiner.process.core
    assert simulation.run_until(lambda: core.ledger.first_epoch > 36)
    assert core.archive.find_entry(30) is None and core.archive.find_entry(36) is None
    assert simulation.run_until(lambda: core.fetch_epoch(36, True) and has_delta(simulation, joiner, 36))
    assert core.archive.read_ancestor_block(core.tip.state, 36) == simulation.monitor.chain[36].entry.block
    assert core.archive.find_entry(30) is None


def test_interrupted_download_resumes_its_snapshot_and_leaves_no_loose_chunk():
    simulation = start_mesh(70, checkpoint_bytes=200_000)
    joiner = simulation.admit_host()
    assert simulation.run_until(lambda: sum(len(blob) == 4096 for blob in joiner.disk.blobs.values()) > 40)
    simulation.stop_process(joiner)
    simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 4)
    selected_epoch = list_event_epochs(simulation, joiner, "snapshot_selected")[-1]
    simulation.start_process(joiner)
    assert wait_for_registration(simulation, joiner)
    assert selected_epoch in list_event_epochs(simulation, joiner, "finalized")
    assert not any(len(blob) == 4096 for blob in joiner.disk.blobs.values())


@pytest.mark.slow
@pytest.mark.parametrize(("join_epoch", "newcomer_count"), [(27, 4), (28, 10)])
def test_node_that_missed_ten_epochs_votes_within_ten_while_newcomers_download(join_epoch, newcomer_count):
    simulation = start_mesh(20, node_count=12, checkpoint_bytes=1_000_000)
    host = simulation.hosts[0]
    simulation.stop_process(host)
    simulation.run_to_epoch(join_epoch)
    newcomers = [simulation.admit_host() for _ in range(newcomer_count)]
    simulation.run_to_epoch(30)
    simulation.start_process(host)
    min_tip_epochs = {}  # Of the newcomers, by the mesh's epoch.
    for epoch in range(31, 41):
        simulation.run_to_epoch(epoch)
        min_tip_epochs[epoch] = min(newcomer.process.core.tip.state.epoch for newcomer in newcomers)
    vote_epochs = [epoch for epoch in list_event_epochs(simulation, host, "locked") if epoch > 30]
    vote_epochs = [epoch for epoch in vote_epochs if host.index in simulation.monitor.chain[epoch - 1].state.registry]
    assert vote_epochs
    # Four newcomers can finish before epoch 40, but must still download when the node votes.
    assert min_tip_epochs[40 if newcomer_count == 10 else vote_epochs[0]] < 20


def test_large_snapshots_stay_within_the_write_budget_while_every_interval_has_holders():
    config = RunConfig(model=MODEL_PRESETS["1.3b"], mesh=MeshConfig(payload_bytes=5_000_000))
    plan = create_plan(config, 4000)
    storage, epochs = layout.StorageLayout(config, plan), range(32, int(86_400 / plan.roofline_epoch_seconds), 32)
    assert sum(storage.is_snapshot_due(epoch, 7) for epoch in epochs) * storage.snapshot_bytes < 205e9
    assert all(sum(storage.is_snapshot_due(epoch, node) for node in range(4000)) >= 64 for epoch in epochs[:50])


def test_newcomer_with_one_live_peer_queries_no_departed_founder(monkeypatch):
    simulation, handle_message = start_mesh(8, node_count=20), NodeCore.handle_message
    joiner = simulation.admit_host()
    joiner_key, live_key = joiner.settings.key.transport_key, joiner.settings.bootstrap_peers[0].transport_key
    lost_messages = []

    def handle_unless_departed(core, peer, payload):
        if peer.transport_key != joiner_key or core.local.key.transport_key == live_key:
            handle_message(core, peer, payload)
        elif joiner.process.core.services.sync._sources.claimants:
            lost_messages.append(decode_message(payload))

    monkeypatch.setattr(NodeCore, "handle_message", handle_unless_departed)
    with monkeypatch.context() as patch:
        patch.setattr(SyncServer, "handle_request", lambda *_: True)  # Other newcomers hold its slots.
        assert simulation.run_until(lambda: joiner.process.core.services.sync._sources.claimants)
        assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 2)
        lost_messages.clear()
        assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 4)
        assert not any(isinstance(message, ChunkRequest) for message in lost_messages)
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 6)
    assert joiner.process.core.ledger.has_trusted_epoch()
