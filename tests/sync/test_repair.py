"""Repair finishes whatever the size of the state, and whether or not the chain grows. A segment has 16 epochs here."""

import dataclasses
import math
import random
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.planner import Plan, create_plan
from loom_mesh.chain.records import Identity
from loom_mesh.chain.registry import EXPIRY_MARGIN_EPOCHS
from loom_mesh.chain.state import STATE_CHUNK_BYTES, Account
from loom_mesh.chain.transition import ChainRules
from loom_mesh.cli.resources import estimate_disk_bytes
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import CustodyQuery
from loom_mesh.storage import layout
from loom_mesh.sync.downloads import Channel
from loom_mesh.sync.history import replicas
from loom_mesh.sync.history import scan as history_scan
from loom_mesh.sync.history.repair import SHARE_EPOCH_KEY
from tests.sync.test_long_chain import has_delta, list_event_epochs, start_mesh, wait_for_registration
from tests.sync.test_old_epochs import (
    OLD_EPOCHS,
    count_min_entry_holders,
    create_successor,
    script_ranks,
    start_successor,
    store_initial_weights,
)


@pytest.fixture
def large_state(monkeypatch):
    """Add 4,000 accounts of departed volunteers, which make the state over twelve times the stand-in's cap."""
    create_state, draw_bytes = ChainRules.create_initial_state, random.Random(0).randbytes
    identities = (Identity(draw_bytes(96), draw_bytes(32), draw_bytes(16).hex()) for _ in range(4000))
    accounts = [Account(identity, 0, nonce=draw_bytes(8), possession_proof=draw_bytes(80)) for identity in identities]

    def create_large_state(rules):
        state = create_state(rules)
        return replace(state, accounts=(*state.accounts, *accounts), credits=state.credits + (0,) * len(accounts))

    monkeypatch.setattr(ChainRules, "create_initial_state", create_large_state)


def count_state_chunks(host):
    return sum(key.startswith("state_chunk/") and len(value) > 1 for key, value in host.disk.records.items())


def admit_archive_node(simulation):
    host = simulation.admit_host()
    simulation.stop_process(host)
    host.settings = dataclasses.replace(host.settings, keeps_history=True)
    simulation.start_process(host)
    return host


def finish_run(node_count):
    simulation = start_mesh(1, node_count=node_count, final_epoch=60)
    assert simulation.run_until(lambda: all(host.process.core.tip.state.is_finished for host in simulation.hosts))
    return simulation


@pytest.mark.slow
def test_repair_downloads_a_state_of_4000_accounts_and_keeps_its_chunks_across_a_restart(monkeypatch, large_state):
    simulation = start_mesh(52)
    host, fetch_blob, received = simulation.hosts[0], Channel.fetch_blob, []

    def record_blob(channel, epoch, digest, max_bytes, on_received):
        fetch_blob(channel, epoch, digest, max_bytes, lambda blob: (received.append(digest), on_received(blob)))

    monkeypatch.setattr(Channel, "fetch_blob", record_blob)
    state_bytes = len(host.disk.records.pop("state/32"))
    assert state_bytes > 12 * simulation.genesis.plan.traffic_cap_bytes
    assert simulation.run_until(lambda: count_state_chunks(host) > 150)
    simulation.restart_process(host, "intact")
    assert simulation.run_until(lambda: "state/32" in host.disk.records and not count_state_chunks(host))
    assert len(received) < 1.1 * state_bytes / STATE_CHUNK_BYTES
    assert not list_event_epochs(simulation, host, "repair_failed")
    assert simulation.monitor.records.violations == []


@pytest.mark.slow
def test_newcomer_skips_to_a_state_of_4000_accounts(large_state):
    simulation = start_mesh(52)
    for host in simulation.hosts:  # On a long chain, the entries would take longer than the state.
        del host.disk.records["entry/2"]
    joiner = simulation.admit_host()
    assert wait_for_registration(simulation, joiner)
    assert len(list_event_epochs(simulation, joiner, "skipped")) == 1


@pytest.mark.slow
def test_unobtainable_share_is_not_stored_as_complete_and_is_fetched_once_a_holder_returns():
    simulation = start_mesh(OLD_EPOCHS[-1] + 8)
    entries = [host.disk.records.pop("entry/20") for host in simulation.hosts]
    joiner = simulation.admit_host()
    core = joiner.process.core
    assert simulation.run_until(lambda: list_event_epochs(simulation, joiner, "repair_failed"))
    assert simulation.run_until(lambda: not core.services.sync.history.lacks_ledger_share())
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 2)
    assert core.archive.read_value(SHARE_EPOCH_KEY, int) is None
    assert core.get_status().lacks_history
    simulation.hosts[0].disk.records["entry/20"] = entries[0]
    assert simulation.run_until(lambda: not core.get_status().lacks_history)
    assert core.archive.read_value(SHARE_EPOCH_KEY, int) == core.ledger.first_epoch
    assert count_min_entry_holders([joiner]) == 1


@pytest.mark.slow
def test_share_is_not_given_up_while_peers_hold_it(monkeypatch):
    simulation = start_mesh(OLD_EPOCHS[-1] + 8)
    monkeypatch.setattr(Plan, "history_peer_bytes", 0)
    assert wait_for_registration(simulation, joiner := simulation.admit_host())
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 180)
    assert simulation.monitor.latest_state.accounts[joiner.index].profile.lacks_history


@pytest.mark.slow
def test_entries_are_fetched_beyond_the_replicas(monkeypatch):
    simulation = start_mesh(OLD_EPOCHS[-1] + 8)
    monkeypatch.setattr(replicas, "REPLICA_COUNT", 0)
    monkeypatch.setattr(replicas, "compute_rank", lambda transport_key, epoch: 0.5)
    joiner = simulation.admit_host()
    assert simulation.run_until(lambda: count_min_entry_holders([joiner]))
    assert list_event_epochs(simulation, joiner, "skipped")
    assert not has_delta(simulation, joiner, 20)


@pytest.mark.parametrize("content", ["entries", "deltas"])
def test_old_segment_of_a_large_mesh_is_assigned_to_over_a_third_of_the_nodes(content):
    archive, draw_bytes = start_mesh(0).hosts[0].process.core.archive, random.Random(0).randbytes
    state = replace(archive.rules.create_initial_state(), registry=tuple(range(400)), epoch=1000)
    keys = [draw_bytes(32) for _ in state.registry]
    holders = {key for key in keys if replicas.is_replica(state, key, 0)}
    if content == "entries":
        holders |= {key for key in keys if history_scan.list_extra_entries(archive.layout, state, key, 16)}
    else:
        extra = {key: history_scan.list_extra_deltas(archive.layout, state, key) for key in keys}
        holders |= {key for key in keys if any(1 in holding.epochs for holding in extra[key])}
    assert len(holders) > (len(keys) - 1) // 3


@pytest.mark.slow
def test_extra_holders_keep_and_fetch_deltas_that_other_nodes_prune(monkeypatch):
    monkeypatch.setattr(layout, "MAX_REPLICA_ONLY_NODE_COUNT", 0)
    monkeypatch.setattr(layout, "RETAINED_DELTA_SNAPSHOTS", 0)
    monkeypatch.setattr(replicas, "REPLICA_COUNT", 1)
    simulation = start_mesh(0, node_count=8)
    extra_holder, pruner, *others = simulation.hosts
    ranks = {host.settings.key.transport_key: 0.9 * (host is pruner) for host in (pruner, *others)}
    script_ranks(monkeypatch, lambda transport_key, epoch: ranks.get(transport_key, 0.4))
    assert simulation.run_to_epoch(OLD_EPOCHS[-1])
    assert simulation.run_until(lambda: not has_delta(simulation, pruner, 3))
    joiner = simulation.admit_host()
    assert simulation.run_until(lambda: has_delta(simulation, joiner, 3))
    assert list_event_epochs(simulation, joiner, "skipped")
    assert not list_event_epochs(simulation, extra_holder, "pruned")


def test_deltas_of_a_long_run_are_assigned_to_over_a_third_of_the_nodes():
    archive, draw_bytes = start_mesh(0).hosts[0].process.core.archive, random.Random(0).randbytes
    epoch = 10**11 // archive.layout.delta_bytes
    state = replace(archive.rules.create_initial_state(), registry=tuple(range(400)), epoch=epoch)
    assert sum(replicas.is_delta_holder(archive.layout, state, draw_bytes(32), 0) for _ in state.registry) > 399 // 3


def test_no_node_is_assigned_more_deltas_than_the_planned_disk_holds():
    config = RunConfig(model=MODEL_PRESETS["1.3b"])
    plan, draw_bytes = create_plan(config, 4000), random.Random(0).randbytes
    storage, epoch_count = layout.StorageLayout(config, plan), 50_000
    state = SimpleNamespace(registry=range(plan.node_count), epoch=epoch_count)
    planned_bytes = estimate_disk_bytes(config, plan, epoch_count) - estimate_disk_bytes(config, plan, 256)
    for key in (draw_bytes(32) for _ in range(100)):
        segments = storage.list_segments(epoch_count)
        held_count = sum(len(item) for item in segments if replicas.is_delta_holder(storage, state, key, item[0] - 1))
        assert 0.7 * planned_bytes < held_count * storage.delta_bytes < planned_bytes


def test_departure_waits_for_over_a_third_of_a_large_registry(request):
    simulation = start_mesh(1)
    handover, draw_bytes = simulation.hosts[0].process.core.services.sync._handover, random.Random(0).randbytes
    peers = [draw_bytes(32) for _ in range(399)]
    handover._list_peers = lambda: peers
    request.applymarker(
        pytest.mark.xfail(strict=True, raises=AssertionError, reason="under churn, the uplinks cannot restore f + 1")
    )
    assert handover._select_candidates()[1] > len(peers) // 3


def test_damaged_initial_weights_are_fetched_again(monkeypatch):
    simulation, _, predecessor = start_successor(monkeypatch)
    disk = simulation.hosts[0].disk
    digest = next(iter(disk.snapshots[0]))
    del disk.snapshots[0][digest]
    assert digest != predecessor.weights_root
    assert disk.read_blob(digest) is None
    assert simulation.run_until(lambda: disk.read_blob(digest), 300)


@pytest.mark.slow
def test_archive_node_fetches_the_initial_weights_although_it_is_no_replica(monkeypatch):
    simulation, _, predecessor = start_successor(monkeypatch)
    monkeypatch.setattr(replicas, "compute_rank", lambda transport_key, epoch: math.inf)
    archive = admit_archive_node(simulation).process.core.archive
    assert simulation.run_until(archive.read_first_epoch)
    assert simulation.run_until(lambda: not any(archive.iterate_missing_blobs(predecessor.weights_root, True)), 300)


def test_founders_download_the_initial_weights_from_a_node_that_is_no_founder(monkeypatch):
    simulation, learner, _ = create_successor(monkeypatch)
    store_initial_weights(simulation, learner, simulation.admit_host())
    assert simulation.run_to_epoch(3)


@pytest.mark.parametrize("is_finished", [True, False])
def test_history_is_copied_from_the_last_node_of_a_finished_or_halted_run(is_finished):
    simulation = finish_run(5) if is_finished else start_mesh(62, node_count=5)
    last_node = simulation.hosts[0].process.core  # It must hold the epoch that the ticket of `copy` names.
    assert simulation.run_until(lambda: last_node.tip.state.epoch == simulation.monitor.latest_state.epoch)
    for host in simulation.hosts[1:]:
        simulation.stop_process(host)
    copy = admit_archive_node(simulation)
    assert simulation.run_until(lambda: list_event_epochs(simulation, copy, "skipped"))
    assert simulation.run_until(lambda: "entry/20" in copy.disk.records)
    assert copy.process.core.get_status().lacks_history
    simulation.request_leave(simulation.hosts[0])
    if is_finished:
        assert simulation.run_until(lambda: not simulation.hosts[0].is_running, 6000)
    else:  # The halted run may need its vote, so after the handover it waits for a second signal.
        assert simulation.run_until(last_node.membership._leaver.explain_departure_wait, 6000)
        assert simulation.hosts[0].is_running
    assert all(has_delta(simulation, copy, epoch) for epoch in range(1, 61))


def test_damaged_snapshot_of_a_finished_run_is_recomputed_for_a_newcomer():
    simulation = finish_run(1)
    simulation.advance_time(10)
    snapshots = simulation.hosts[0].disk.snapshots
    del snapshots[max(snapshots)][next(iter(snapshots[max(snapshots)]))]
    core = simulation.admit_host().process.core
    assert simulation.run_until(lambda: core.tip.state.is_finished)


@pytest.mark.slow
def test_node_returns_after_it_slept_until_its_account_expired():
    simulation = start_mesh(4, node_count=5)
    sleeper, monitor = simulation.hosts[0], simulation.monitor
    key = sleeper.settings.key.transport_key
    simulation.set_paused(sleeper, True)
    assert simulation.run_until(lambda: len(monitor.latest_state.registry) == 4)
    assert simulation.run_to_epoch(monitor.latest_state.epoch + 16 + EXPIRY_MARGIN_EPOCHS)
    assert wait_for_registration(simulation, simulation.admit_host())
    assert monitor.latest_state.find_node_id(key) is None
    simulation.set_paused(sleeper, False)
    assert simulation.run_until(lambda: sleeper.process.core.ledger.state.find_node_id(key) is None, 100)
    assert simulation.run_until(lambda: monitor.latest_state.find_node_id(key) is not None)


def test_leaver_cannot_offer_initial_weights_of_a_run_without_predecessor():
    simulation = start_mesh(4)
    sender, receiver = simulation.hosts[:2]
    query = msgspec.msgpack.encode(CustodyQuery(True, ((0, 1),), ()))
    receiver.process.core.handle_message(Peer(sender.settings.key.transport_key), query)
    assert simulation.run_to_epoch(12)
