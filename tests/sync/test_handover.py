"""No departure or deletion leaves an epoch with too few holders. A segment has 16 epochs here."""

import math

import pytest

from loom_mesh.chain.planner import Plan
from loom_mesh.chain.records import list_part_digests
from loom_mesh.membership.machine import Membership
from loom_mesh.network.messages import MAX_EPOCH_RANGE_COUNT, CustodyReport
from loom_mesh.storage import layout
from loom_mesh.sync.history import custody, handover, replicas
from loom_mesh.sync.history import scan as history_scan
from loom_mesh.sync.history import server as history_server
from loom_mesh.sync.history.handover import Handover
from loom_mesh.sync.history.inventory import EpochSet
from loom_mesh.sync.history.repair import History
from loom_mesh.sync.service import SyncService
from loom_mesh.testbed.simulator.custody_checker import RETURN_NOTICE_EPOCHS
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation
from tests.sync.test_long_chain import has_delta, list_event_epochs, start_mesh, wait_for_registration
from tests.sync.test_old_epochs import OLD_EPOCHS, count_min_entry_holders, script_replicas, start_successor


def admit_newcomers(monkeypatch, simulation, count=3):
    """They are replicas of nothing, as most nodes of a large mesh."""
    monkeypatch.setattr(replicas, "compute_rank", lambda transport_key, epoch: math.inf)
    newcomers = [simulation.admit_host() for _ in range(count)]
    assert all(wait_for_registration(simulation, host) for host in newcomers)
    assert count_min_entry_holders(newcomers) == 0
    return newcomers


def stop_hosts(simulation, hosts, timeout_seconds=None):
    for host in hosts:
        simulation.request_leave(host)
    return simulation.run_until(lambda: not any(host.is_running for host in hosts), timeout_seconds)


def count_min_delta_holders(simulation, hosts, epochs=OLD_EPOCHS):
    return min(sum(has_delta(simulation, host, epoch) for host in hosts) for epoch in epochs)


def list_invariants(simulation):
    return sorted({violation.invariant for violation in simulation.monitor.records.violations})


@pytest.mark.slow
def test_founders_that_leave_together_hand_every_epoch_to_a_majority_of_the_rest(monkeypatch):
    simulation = start_mesh(OLD_EPOCHS[-1] + 8, node_count=7)
    newcomers = admit_newcomers(monkeypatch, simulation)
    assert stop_hosts(simulation, simulation.hosts[:7])
    assert count_min_entry_holders(newcomers) >= 2
    assert count_min_delta_holders(simulation, newcomers) >= 2
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 2)
    assert simulation.monitor.records.violations == []


@pytest.mark.slow
def test_founders_hand_over_to_newcomers_that_register_during_their_departure(monkeypatch):
    simulation = start_mesh(OLD_EPOCHS[-1] + 8)
    founders = simulation.hosts[:4]
    with monkeypatch.context() as patch:  # The departures reach a block only after the joins.
        patch.setattr(Membership, "leave_mesh", lambda self: None)
        assert not stop_hosts(simulation, founders, timeout_seconds=10)
        assert all(list_event_epochs(simulation, founder, "handed_over") for founder in founders)
        monkeypatch.setattr(replicas, "compute_rank", lambda transport_key, epoch: math.inf)
        newcomers = [simulation.admit_host() for _ in range(3)]
        assert all(wait_for_registration(simulation, host) for host in newcomers)
    for founder in founders:
        founder.process.core.membership.leave_mesh()
    assert stop_hosts(simulation, founders)
    assert count_min_delta_holders(simulation, newcomers) >= 2


def test_leaver_hands_over_the_latest_epochs_if_their_quorum_leaves_too():
    simulation = start_mesh(12, node_count=4)
    leavers = simulation.hosts[:3]
    tip_epochs = [host.process.core.tip.state.epoch for host in leavers]
    assert stop_hosts(simulation, leavers)
    for host, tip_epoch in zip(leavers, tip_epochs, strict=True):
        assert max(list_event_epochs(simulation, host, "handed_over")) >= tip_epoch


def delay_remaining_host(simulation, leavers, remaining_host):
    """It misses the epochs of the departure, which begins after the first handover."""
    for host in leavers:
        simulation.request_leave(host)
    assert simulation.run_until(lambda: all(list_event_epochs(simulation, host, "handed_over") for host in leavers))
    simulation.set_paused(remaining_host, True)
    assert simulation.run_until(lambda: all(host.process.core.membership.has_left for host in leavers if host.process))
    assert remaining_host.process.core.ledger.state.epoch < simulation.monitor.latest_state.epoch
    simulation.advance_time(5)  # Otherwise it may fetch those epochs before any leaver has exited.
    simulation.set_paused(remaining_host, False)


@pytest.mark.parametrize("has_final_round", [True, False])
def test_leavers_that_are_a_quorum_hand_over_the_epochs_of_their_departure(monkeypatch, has_final_round):
    if not has_final_round:
        monkeypatch.setattr(Handover, "prepare_exit", lambda self: None)
    simulation = start_mesh(12, node_count=5)
    *leavers, remaining_host = simulation.hosts
    delay_remaining_host(simulation, leavers, remaining_host)
    assert simulation.run_until(lambda: not any(host.is_running for host in leavers))
    assert has_delta(simulation, remaining_host, simulation.monitor.latest_state.epoch) == has_final_round
    assert ("custody" in list_invariants(simulation)) != has_final_round


def test_last_public_node_exits_after_the_leavers_behind_nat(monkeypatch):
    simulation = Simulation(create_small_config(node_count=5, outbound_only_fraction=0.8, symmetric_nat_fraction=0.25))
    (remaining_host,) = (host for host in simulation.hosts if host.link.addressing.is_symmetric)
    (public_host,) = (host for host in simulation.hosts if not host.link.is_outbound_only)
    leavers = [host for host in simulation.hosts if host is not remaining_host]
    assert simulation.run_to_epoch(12)
    memberships = [host.process.core.membership for host in leavers if host is not public_host]
    with monkeypatch.context() as patch:  # The chain defers their departures.
        for membership in memberships:
            patch.setattr(membership, "leave_mesh", lambda: None)
        for host in leavers:
            simulation.request_leave(host)
        assert simulation.run_until(lambda: public_host.process.core.membership.has_left)
        simulation.advance_time(10)
        assert public_host.is_running and "no public node" in public_host.process.core.get_status().leave_wait_reason
    for membership in memberships:
        membership.leave_mesh()
    assert simulation.run_until(lambda: sum(host.is_running for host in leavers) <= 1)
    assert public_host.is_running
    assert simulation.run_until(lambda: not public_host.is_running)
    assert has_delta(simulation, remaining_host, simulation.monitor.latest_state.epoch)
    assert "custody" not in list_invariants(simulation)


@pytest.mark.parametrize("pause_seconds", [60, None])
def test_leaver_hands_over_to_a_lagging_member_to_which_it_cannot_connect(request, pause_seconds):
    config = create_small_config(node_count=4, outbound_only_fraction=0.75, symmetric_nat_fraction=1 / 3)
    simulation = Simulation(config)
    (lagging_host,) = (host for host in simulation.hosts if host.link.addressing.is_symmetric)
    assert simulation.run_to_epoch(20)
    simulation.set_paused(lagging_host, True)
    assert simulation.run_to_epoch(28)
    *others, last = sorted(
        set(simulation.hosts) - {lagging_host}, key=lambda host: (host.link.is_outbound_only, host.index)
    )
    stop_hosts(simulation, others, pause_seconds or 1200)
    simulation.set_paused(lagging_host, False)
    assert simulation.run_until(lambda: not any(host.is_running for host in others))
    stop_hosts(simulation, [last], timeout_seconds=600)
    if pause_seconds is None:
        reason = "the member is silent until the last public node's timeout, as a crashed one is"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert "custody" not in list_invariants(simulation)


def start_mesh_with_isolated_hosts(node_count, isolated_count):
    """Return the simulation, its only public host and those behind a symmetric NAT."""
    config = create_small_config(
        node_count=node_count,
        outbound_only_fraction=1 - 1 / node_count,
        symmetric_nat_fraction=isolated_count / (node_count - 1),
    )
    simulation = Simulation(config)
    assert simulation.run_to_epoch(12)
    (public_host,) = (host for host in simulation.hosts if not host.link.is_outbound_only)
    return simulation, public_host, [host for host in simulation.hosts if host.link.addressing.is_symmetric]


def test_last_public_node_votes_while_it_waits_for_a_crashed_member():
    simulation, public_host, (crashed_host, running_host) = start_mesh_with_isolated_hosts(4, 2)
    simulation.stop_process(crashed_host)
    assert simulation.run_to_epoch(18)
    core = public_host.process.core
    simulation.request_leave(public_host)
    assert simulation.run_until(lambda: core.membership.has_left)
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 16)
    assert simulation.run_until(lambda: "symmetric NAT" in core.get_status().leave_wait_reason)
    assert simulation.run_until(lambda: core.services.votes.has_stopped)
    simulation.set_paused(running_host, True)
    simulation.advance_time(10)
    simulation.set_paused(running_host, False)
    assert simulation.run_until(lambda: not public_host.is_running)
    assert has_delta(simulation, running_host, simulation.monitor.latest_state.epoch)


def test_last_public_node_does_not_wait_for_a_member_that_has_long_been_absent(monkeypatch):
    monkeypatch.setattr(handover, "MAX_RELAY_WAIT_HOPS", 512)
    simulation, public_host, (crashed_host,) = start_mesh_with_isolated_hosts(4, 1)
    timeout_seconds = handover.MAX_RELAY_WAIT_HOPS * public_host.process.core.local.timing.hop_seconds
    simulation.stop_process(crashed_host)
    simulation.advance_time(2 * timeout_seconds)
    assert stop_hosts(simulation, [public_host], timeout_seconds / 2)


def test_leaver_that_has_stopped_voting_names_its_departure_as_the_cause_of_the_stall():
    simulation, public_host, (isolated_host,) = start_mesh_with_isolated_hosts(4, 1)
    core = public_host.process.core
    simulation.request_leave(public_host)
    assert simulation.run_until(lambda: not core.services.votes.may_sign(core.tip.state.epoch + 2))
    simulation.set_paused(isolated_host, True)
    assert simulation.run_until(lambda: core.get_status().stall_reason)
    assert "is leaving" in core.get_status().stall_reason


def start_finished_mesh(node_count):
    simulation = start_mesh(OLD_EPOCHS[-1], node_count, final_epoch=OLD_EPOCHS[-1] + 24)
    return simulation, lambda: all(host.process.core.tip.state.is_finished for host in simulation.hosts)


@pytest.mark.slow
def test_leaver_of_a_finished_run_asks_a_holder_again_after_a_long_silence(monkeypatch):
    simulation, is_finished = start_finished_mesh(4)
    admit_newcomers(monkeypatch, simulation, count=2)
    monkeypatch.setattr(History, "request_handover", lambda *arguments: None)
    assert simulation.run_until(is_finished)
    simulation.stop_process(holder := simulation.hosts[0])
    assert not stop_hosts(simulation, simulation.hosts[3:4], timeout_seconds=300)
    simulation.start_process(holder)
    assert stop_hosts(simulation, simulation.hosts[3:4], timeout_seconds=300)


@pytest.mark.parametrize(("outage_seconds", "holder_count"), [(12, 2), (300, 1)])
def test_leaver_of_a_finished_run_reports_the_holders_that_silence_has_cost(outage_seconds, holder_count):
    simulation, is_finished = start_finished_mesh(4)
    assert simulation.run_until(is_finished)
    *silent_hosts, _, leaver = simulation.hosts
    for host in silent_hosts:
        simulation.set_paused(host, True)
    stop_hosts(simulation, [leaver], outage_seconds)
    for host in silent_hosts:
        simulation.set_paused(host, False)
    assert simulation.run_until(lambda: not leaver.is_running)
    *_, fields = (event.fields for event in simulation.monitor.records.events if event.name == "handed_over")
    assert (fields["holder_count"], fields.get("expected_count")) == (holder_count, 2)


@pytest.mark.slow
def test_checker_fails_departures_without_a_handover(monkeypatch):
    monkeypatch.setattr(SyncService, "_list_successors", lambda self: [])
    simulation = start_mesh(OLD_EPOCHS[-1] + 8)
    admit_newcomers(monkeypatch, simulation)
    assert stop_hosts(simulation, simulation.hosts[:4])
    assert list_invariants(simulation) == ["custody"]


@pytest.mark.slow
def test_initial_weights_are_handed_over(monkeypatch):
    simulation, _, predecessor = start_successor(monkeypatch)
    assert simulation.run_to_epoch(OLD_EPOCHS[-1])
    newcomers = admit_newcomers(monkeypatch, simulation)
    assert stop_hosts(simulation, simulation.hosts[:4])
    archives = [host.process.core.archive for host in newcomers]
    assert sum(not any(archive.iterate_missing_blobs(predecessor.weights_root)) for archive in archives) >= 2


@pytest.mark.slow
def test_leaver_waits_while_nothing_can_be_fetched_and_serves_its_epochs_after_a_forced_stop(monkeypatch):
    simulation = start_mesh(OLD_EPOCHS[-1] + 8)
    with monkeypatch.context() as patch:
        newcomers, founders = admit_newcomers(patch, simulation, 4), simulation.hosts[:4]
        patch.setattr(Plan, "history_peer_bytes", 0)
        assert not stop_hosts(simulation, founders, timeout_seconds=80)
        assert len(simulation.monitor.latest_state.registry) == 8
        for count, founder in enumerate(founders):
            assert "too few" in founder.process.core.get_status().leave_wait_reason
            simulation.stop_process(founder)
            assert simulation.run_until(lambda count=count: len(simulation.monitor.latest_state.registry) == 7 - count)
    assert simulation.run_until(lambda: all(list_event_epochs(simulation, host, "repair_failed") for host in newcomers))
    simulation.start_process(founders[0])
    assert simulation.run_until(lambda: count_min_delta_holders(simulation, newcomers) >= 2)


@pytest.mark.slow
def test_leaver_does_not_wait_for_data_that_is_corrupt_on_every_holder(monkeypatch):
    simulation = start_mesh(OLD_EPOCHS[-1] + 8)
    newcomers = admit_newcomers(monkeypatch, simulation)
    corrupt = set(list_part_digests(simulation.monitor.chain[3].entry.manifest))
    for host in simulation.hosts[:4]:
        read_blob = host.disk.read_blob
        host.disk.read_blob = lambda digest, read_blob=read_blob: None if digest in corrupt else read_blob(digest)
    assert corrupt
    assert stop_hosts(simulation, simulation.hosts[:4])
    assert count_min_delta_holders(simulation, newcomers, set(OLD_EPOCHS) - {3}) >= 2


@pytest.mark.parametrize("is_simultaneous", [True, False])
def test_whole_mesh_can_stop(is_simultaneous):
    simulation = start_mesh(20, node_count=6)
    for hosts in [simulation.hosts] if is_simultaneous else [[host] for host in simulation.hosts]:
        assert stop_hosts(simulation, hosts, timeout_seconds=120)
    assert "custody" not in list_invariants(simulation)


@pytest.mark.parametrize("needs_reports", [True, False])
def test_segment_is_not_deleted_while_its_replicas_lack_one_of_its_epochs(monkeypatch, needs_reports):
    monkeypatch.setattr(layout, "RETAINED_DELTA_SNAPSHOTS", 0.004)
    simulation = start_mesh(16, node_count=8)
    script_replicas(monkeypatch, simulation, 6, 8)
    monkeypatch.setattr(history_scan, "find_missing_data", lambda *arguments: None)
    for module in (custody, history_server):  # Every challenge draws one of the slices that its replica holds.
        monkeypatch.setattr(module, "compute_custody_proof", lambda archive, replica, key: key.digest)
    if not needs_reports:
        monkeypatch.setattr(custody.Custody, "handle_report", lambda self, replica, held: self._reporters.add(replica))
    for host in simulation.hosts[:6]:
        host.disk.delete_blobs(list_part_digests(simulation.monitor.chain[10].entry.manifest))
    assert simulation.run_to_epoch(44)
    assert count_min_delta_holders(simulation, simulation.hosts, [10]) == (2 if needs_reports else 0)
    assert list_invariants(simulation) == ([] if needs_reports else ["custody"])


def start_pruning_mesh(monkeypatch):
    """Hosts 0 to 5 are the replicas of the first segment, and hosts 7 and 0 to 4 those of the second."""
    monkeypatch.setattr(layout, "RETAINED_DELTA_SNAPSHOTS", 0.004)
    simulation = start_mesh(16, node_count=8)
    script_replicas(monkeypatch, simulation, 6, 8)
    return simulation


def test_slice_that_a_retained_epoch_shares_is_not_deleted(monkeypatch):
    simulation = start_pruning_mesh(monkeypatch)
    monkeypatch.setattr(history_scan, "find_missing_data", lambda *arguments: None)
    assert simulation.run_to_epoch(20)
    host, chain = simulation.hosts[7], simulation.monitor.chain
    shared = list_part_digests(chain[10].entry.manifest)[:1]
    monkeypatch.setattr(
        custody, "list_part_digests", lambda item: list_part_digests(item) + shared * (item == chain[20].entry.manifest)
    )
    assert simulation.run_until(lambda: not has_delta(simulation, host, 11))
    assert shared[0] in host.disk.blobs


def test_proof_of_a_replica_that_has_since_lost_its_store_permits_no_deletion(monkeypatch):
    simulation = start_pruning_mesh(monkeypatch)
    monkeypatch.setattr(history_scan, "find_missing_data", lambda *arguments: None)
    host = simulation.hosts[7]
    check = host.process.core.services.sync._custody
    assert simulation.run_until(lambda: len(check._provers & check._reporters) == 2)
    check._delay_ticks = 24  # In a large mesh, a check takes about a hundred epochs.
    for replica in simulation.hosts[:6]:
        if replica.settings.key.transport_key in check._provers:
            simulation.restart_process(replica, "empty")
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 32)
    assert not list_event_epochs(simulation, host, "pruned")


def test_message_holds_the_earliest_ranges_and_no_epoch_beyond_the_ledger():
    epochs = EpochSet(entries=0b1110011, deltas=sum(1 << epoch for epoch in range(1, 100, 2)))
    report = CustodyReport(False, *epochs.encode_ranges())
    assert report.entries == ((0, 2), (4, 7))
    assert EpochSet.from_message(report, 100) == epochs & EpochSet.from_range(range(2 * MAX_EPOCH_RANGE_COUNT))
    assert EpochSet.from_message(CustodyReport(False, ((2, 2**31 - 1), (2**31 - 1, 0)), ()), 3) == EpochSet(0b1100)


@pytest.mark.slow
@pytest.mark.parametrize("rechecks_leavers", [True, False])
def test_waiting_leavers_hand_over_to_a_leaver_that_restarts_and_stays(monkeypatch, rechecks_leavers):
    if not rechecks_leavers:
        monkeypatch.setattr(Handover, "_recheck_leavers", lambda self: None)
    simulation = start_mesh(OLD_EPOCHS[-1] + 8)
    founders = simulation.hosts[:4]
    (newcomer,) = admit_newcomers(monkeypatch, simulation, count=1)
    with monkeypatch.context() as patch:  # The chain defers the departures.
        patch.setattr(Membership, "leave_mesh", lambda self: None)
        assert not stop_hosts(simulation, simulation.hosts, timeout_seconds=10)
        simulation.restart_process(newcomer, "intact")
        assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + RETURN_NOTICE_EPOCHS + 1)
    for founder in founders:
        if not founder.process.core.services.sync.explain_handover_wait():
            founder.process.core.membership.leave_mesh()
    assert stop_hosts(simulation, founders)
    assert count_min_delta_holders(simulation, [newcomer]) == rechecks_leavers
    assert ("custody" in list_invariants(simulation)) != rechecks_leavers


def test_public_leaver_hands_over_to_members_behind_nat_before_its_reachability_test_ends():
    simulation = Simulation(create_small_config(node_count=4, outbound_only_fraction=0.75))
    (leaver,) = (host for host in simulation.hosts if not host.link.is_outbound_only)
    assert simulation.run_to_epoch(8)
    simulation.restart_process(leaver, "intact")
    assert leaver.process.endpoint.get_reachability() is None
    simulation.request_leave(leaver)
    assert simulation.run_until(lambda: not leaver.is_running)
    events = (event for event in simulation.monitor.records.events if event.name == "handed_over")
    assert next(events).fields["holder_count"] == 2


@pytest.mark.slow
def test_epochs_with_one_holder_are_handed_over_again_if_a_leaver_returns_during_the_round(monkeypatch):
    simulation = start_mesh(OLD_EPOCHS[-1] + 8)
    founders = simulation.hosts[:4]
    staying, returning = admit_newcomers(monkeypatch, simulation, count=2)
    with monkeypatch.context() as patch:  # The chain defers the departures.
        patch.setattr(Membership, "leave_mesh", lambda self: None)
        for host in (*founders, returning):
            simulation.request_leave(host)
        assert simulation.run_until(lambda: count_min_delta_holders(simulation, [staying], range(1, 17)))
        assert not any(list_event_epochs(simulation, founder, "handed_over") for founder in founders)
        simulation.restart_process(returning, "intact")
        assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + RETURN_NOTICE_EPOCHS + 1)
    for founder in founders:
        if not founder.process.core.services.sync.explain_handover_wait():
            founder.process.core.membership.leave_mesh()
    assert stop_hosts(simulation, founders)
    assert count_min_delta_holders(simulation, [staying, returning]) == 2
