"""P1 while members lose their disks one at a time. A segment has 16 epochs here."""

import functools

import pytest

from loom_mesh.chain.planner import Plan
from loom_mesh.network.messages import CustodyQuery, RetiredRunMessage
from loom_mesh.storage.interface import VOTE_LOG_KEY
from loom_mesh.sync.chunk_source import ReplicaChunkSource
from loom_mesh.sync.history.retired_replica import RetiredReplica
from tests.sync import test_retired_runs
from tests.sync.test_long_chain import has_delta, list_event_epochs, start_mesh
from tests.sync.test_old_epochs import OLD_EPOCHS, count_min_entry_holders


def has_vote_log(host):
    return len(host.disk.records.get(VOTE_LOG_KEY, b"")) > 1


def advance_epochs(simulation, epoch_count):
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + epoch_count)


@pytest.mark.slow
def test_restored_member_votes_without_its_share_only_while_a_quorum_holds_theirs(monkeypatch):
    simulation = start_mesh(OLD_EPOCHS[-1] + 8)
    first, second, *_ = simulation.hosts
    with monkeypatch.context() as patch:
        patch.setattr(Plan, "history_peer_bytes", 0)
        simulation.restart_process(first, "empty")
        assert simulation.run_until(lambda: has_vote_log(first))
        simulation.restart_process(second, "empty")
        assert simulation.run_until(lambda: second.process.core.get_status().is_caught_up)
        advance_epochs(simulation, 16)
        assert all(list_event_epochs(simulation, host, "skipped") for host in (first, second))
        assert not has_vote_log(second)
        assert "restore no other node" in second.process.core.get_status().stall_reason
        assert second.index in simulation.monitor.latest_state.missed_heartbeats
    assert simulation.run_until(lambda: has_vote_log(second))
    assert count_min_entry_holders(simulation.hosts) >= 3
    assert simulation.monitor.records.violations == []


def is_restore_permitted(host):
    status = host.process.core.get_status()
    return status.phase != "syncing" and not (status.stall_reason or status.lacks_history)


def list_missing_deltas(simulation, hosts, epochs=OLD_EPOCHS):
    return [epoch for epoch in epochs if not any(has_delta(simulation, host, epoch) for host in hosts)]


def test_status_permits_no_further_restore_while_a_restored_member_abstains():
    simulation = start_mesh(6)
    simulation.restart_process(host := simulation.hosts[0], "empty")
    assert simulation.run_until(lambda: is_restore_permitted(host))
    assert host.process.core.services.votes.has_log()


@pytest.mark.slow
@pytest.mark.parametrize("restarts", [False, True])
def test_status_permits_no_restore_after_a_snapshot_until_the_passed_deltas_are_fetched(restarts):
    """The member keeps its vote log and its registration, so its ledger does not skip."""
    simulation = start_mesh(OLD_EPOCHS[-1] - 24, checkpoint_bytes=3000)
    host, core = simulation.hosts[0], simulation.hosts[0].process.core
    simulation.set_paused(host, True)
    assert simulation.run_to_epoch(OLD_EPOCHS[-1])
    simulation.set_paused(host, False)
    if restarts:
        assert simulation.run_until(lambda: core.tip.state.epoch >= OLD_EPOCHS[-1])
        assert list_missing_deltas(simulation, [host])
        simulation.restart_process(host, "intact")
        core = host.process.core
        assert core.get_status().lacks_history
    assert simulation.run_until(lambda: core.tip.state.epoch >= OLD_EPOCHS[-1] and is_restore_permitted(host))
    assert list_event_epochs(simulation, host, "snapshot_selected") and not core.ledger.first_epoch
    assert list_missing_deltas(simulation, [host]) == []


@pytest.mark.slow
@pytest.mark.parametrize("follows_status", [True, False])
def test_restores_of_all_members_keep_every_delta(request, follows_status):
    simulation, epochs = start_mesh(28, checkpoint_bytes=10_000), range(1, 29)
    is_ready = is_restore_permitted if follows_status else has_vote_log
    for host in simulation.hosts:
        simulation.restart_process(host, "empty")
        assert simulation.run_until(functools.partial(is_ready, host))
        assert list_event_epochs(simulation, host, "snapshot_selected")
    if not follows_status:
        reason = "every disk is erased before the deltas have been copied, although `History` warns"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert list_missing_deltas(simulation, simulation.hosts, epochs) == []


def test_restored_member_also_waits_for_its_share_of_a_retired_run(monkeypatch):
    monkeypatch.setattr(test_retired_runs, "LAST_EPOCH", 8)
    simulation = test_retired_runs.migrate_mesh(monkeypatch, start_mesh(8))
    first, second, *_ = simulation.hosts
    advance_epochs(simulation, 8)
    with monkeypatch.context() as patch:
        patch.setattr(ReplicaChunkSource, "estimate_size", hide_retired_run(ReplicaChunkSource.estimate_size))
        first.retired_archives = second.retired_archives = {}
        simulation.restart_process(first, "empty")
        assert simulation.run_until(lambda: has_vote_log(first))
        simulation.restart_process(second, "empty")
        advance_epochs(simulation, 32)
        assert second.process.core.get_status().is_caught_up and not has_vote_log(second)
    assert simulation.run_until(lambda: has_vote_log(second))


def hide_retired_run(estimate_size):
    return lambda source, key: None if isinstance(source._replica, RetiredReplica) else estimate_size(source, key)


def test_lost_retired_run_delays_a_registration_only_once(monkeypatch):
    """A peer's query restarts the download of the summary, and any peer can send one."""
    monkeypatch.setattr(test_retired_runs, "LAST_EPOCH", 2)
    simulation = test_retired_runs.migrate_mesh(monkeypatch, start_mesh(2), holder_count=0)
    sync = simulation.hosts[0].process.core.services.sync
    assert simulation.run_until(lambda: not sync.lacks_ledger_share())
    sync.handle_retired_message(
        simulation.hosts[1].settings.key.transport_key, RetiredRunMessage(0, CustodyQuery(False, (), ()))
    )
    assert sync.lacks_history() and not sync.lacks_ledger_share()


@pytest.mark.slow
def test_departure_beside_waiting_members_keeps_a_quorum_of_voters(monkeypatch):
    simulation = start_mesh(40, node_count=7)
    voters, waiting, leaver = simulation.hosts[:2], simulation.hosts[2:4], simulation.hosts[-1]
    monkeypatch.setattr(Plan, "history_peer_bytes", 0)
    for host in voters:
        simulation.restart_process(host, "empty")
    assert simulation.run_until(lambda: all(map(has_vote_log, voters)))
    for host in waiting:
        simulation.restart_process(host, "empty")
    assert simulation.run_until(lambda: all(host.process.core.get_status().is_caught_up for host in waiting))
    advance_epochs(simulation, 6)
    assert not any(map(has_vote_log, waiting))
    simulation.announce_departure(leaver)
    leaver.process.clock.call_later(0, leaver.process.core.request_deregistration)
    assert simulation.run_until(lambda: leaver.index not in simulation.monitor.latest_state.registry)
    advance_epochs(simulation, 4)
