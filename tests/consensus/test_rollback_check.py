"""A snapshot of a whole disk leaves no local trace, so each start asks peers before it signs."""

import copy
import functools
from collections import Counter

import msgspec
import pytest

from loom_mesh.chain.records import Kind, Topic
from loom_mesh.consensus.service import ConsensusService
from loom_mesh.consensus.voter import Voter
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import Poll, SignatureReport, SignedVote
from loom_mesh.node.rollback_check import RollbackCheck, _select_polled_peers
from loom_mesh.node.signing_guard import SigningGuard
from loom_mesh.node.vote_store import NONCE_KEY
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


@pytest.fixture
def unrequested_reports():
    """Without this fixture peers send none, so that they hide no failure of the check."""


@pytest.fixture(autouse=True)
def _select_reports(request, monkeypatch):
    if "unrequested_reports" not in request.fixturenames:
        monkeypatch.setattr(SigningGuard, "report_signature", lambda *_: None)


@pytest.fixture(params=[False, True], ids=["check alone", "with reports"])
def both_report_modes(request, monkeypatch, _select_reports):
    """An unrequested report must not discard an intact log either."""
    if request.param:
        monkeypatch.undo()


def take_snapshots(hosts):
    for host in hosts:
        host.backup = host.disk.copy()


def list_forks(simulation):
    violations = simulation.monitor.records.violations
    return [violation for violation in violations if violation.invariant in ("fork", "double_vote")]


@pytest.mark.slow
@pytest.mark.parametrize(("epoch", "outbound_only_fraction"), [(4, 0), (4, 0.5), (0, 0)])
@pytest.mark.parametrize(("node_count", "restored_count"), [(4, 3), (13, 12), (22, 19)])
@pytest.mark.usefixtures("both_report_modes")
def test_restored_quorum_does_not_fork_while_another_member_runs(
    node_count, restored_count, epoch, outbound_only_fraction
):
    simulation = Simulation(create_small_config(node_count=node_count, outbound_only_fraction=outbound_only_fraction))
    hosts = sorted(simulation.hosts, key=lambda host: host.link.is_outbound_only)[:restored_count]
    assert simulation.run_to_epoch(epoch)
    take_snapshots(hosts)
    assert simulation.run_to_epoch(9)
    for host in hosts:
        simulation.stop_process(host)
    simulation.advance_time(40)  # The others spend the budget with which they could serve entries.
    for host in hosts:
        simulation.restart_process(host, "old")
    simulation.advance_time(120)
    # At a first start, only commit votes wait for the check.
    assert {violation.invariant for violation in list_forks(simulation)} <= (set() if epoch else {"double_vote"})
    assert max(host.process.core.ledger.certified_epoch for host in hosts) > epoch


def test_restored_quorum_does_not_fork_while_all_other_members_are_down(request):
    simulation = Simulation(create_small_config(node_count=4))
    other_host, *hosts = simulation.hosts
    assert simulation.run_to_epoch(4)
    take_snapshots(hosts)
    assert simulation.run_to_epoch(12)
    simulation.stop_process(other_host)
    for host in hosts:
        simulation.restart_process(host, "old")
    reason = "a restored quorum that reaches nobody else is indistinguishable from a restarted one"
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert not simulation.run_until(lambda: list_forks(simulation), 300)


def pause_after_snapshot(seed):
    """Return a mesh without a quorum, and a host that has voted in the open epoch since its snapshot."""
    simulation = Simulation(create_small_config(node_count=7, seed=seed, training_seconds=20))
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(4))
    consensus = simulation.hosts[0].process.core.consensus
    host, *others = (
        host for host in simulation.hosts if host.index not in consensus.list_vote_candidates(Kind.PREPARE, 0)[:2]
    )
    take_snapshots([host])
    assert host.process.core.consensus.instance.log.prepared_view == -1
    for other in others[:3]:
        other.process.core.consensus.instance._cast_votes = lambda: None
    simulation.advance_time(60)
    assert host.process.core.consensus.instance.log.prepared_view >= 0 and simulation.monitor.latest_state.epoch == 4
    return simulation, host


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("disk", ["old", "intact"])
@pytest.mark.usefixtures("both_report_modes")
def test_node_signs_only_if_its_log_covers_the_votes_that_aggregators_hold(disk, seed):
    simulation, host = pause_after_snapshot(seed)
    simulation.restart_process(host, disk)
    core = host.process.core
    may_sign = simulation.run_until(lambda: core.consensus.instance and core.consensus.instance.voter.may_sign, 60)
    assert core.ledger.is_caught_up and may_sign == core.services.votes.has_log() == (disk == "intact")


def assert_discards_log(simulation, host):
    simulation.restart_process(host, "old")
    core = host.process.core
    assert not simulation.run_until(lambda: core.signing.may_sign(core.tip.state.epoch + 1), 120)
    assert core.ledger.is_caught_up and not core.services.votes.has_log()


def pause_with_crashes(seed, select_crashed_ids, **settings):
    """Return a mesh, and a host that has voted since its snapshot, after others had crashed."""
    simulation = Simulation(create_small_config(seed=seed, training_seconds=20, **settings))
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(4))
    host, crashed_ids = select_crashed_ids(simulation)
    take_snapshots([host])
    for node_id in crashed_ids:
        simulation.stop_process(simulation.hosts[node_id])
    simulation.advance_time(120)
    assert host.process.core.consensus.instance.log.prepared_view >= 0 and simulation.monitor.latest_state.epoch == 4
    return simulation, host


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("node_count", "crash_count"), [(5, 2), (16, 6)])
def test_restored_node_asks_the_substitutes_of_crashed_aggregators(node_count, crash_count, seed):
    def select_crashed_ids(simulation):
        candidates = simulation.hosts[0].process.core.consensus.list_vote_candidates(Kind.PREPARE, 0)
        return simulation.hosts[0], candidates[:crash_count]

    assert_discards_log(*pause_with_crashes(seed, select_crashed_ids, node_count=node_count))


@pytest.mark.parametrize("seed", range(3))
def test_restored_node_does_not_take_the_silence_of_its_peers_for_consent(seed, monkeypatch):
    simulation, host = pause_after_snapshot(seed)
    answer_query, end_time = RollbackCheck.handle_report, simulation.scheduler.now + 40
    monkeypatch.setattr(
        RollbackCheck, "handle_report", lambda *values: simulation.scheduler.now > end_time and answer_query(*values)
    )
    assert_discards_log(simulation, host)


@pytest.mark.parametrize("seed", range(3))
def test_aggregators_with_full_windows_report_signatures(seed):
    simulation, host = pause_after_snapshot(seed)
    for other in simulation.hosts:
        endpoint = other.process.endpoint
        if other.index in host.process.core.consensus.list_vote_candidates(Kind.PREPARE, 0)[:2]:
            endpoint.sent_bytes += endpoint.budget.get_available_bytes(TrafficAccount.CONSENSUS)
    assert_discards_log(simulation, host)


def test_restored_node_asks_the_aggregators_of_its_commit_vote():
    simulation = Simulation(create_small_config(node_count=16, training_seconds=20))
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(4))
    host, *others = simulation.hosts
    for other in others:
        other.process.core.consensus.instance.voter.cast_commit_vote = lambda *_: None
    instance, votes = host.process.core.consensus.instance, host.process.core.services.votes
    assert simulation.run_until(lambda: instance._get_aggregation(Kind.PREPARE, 0).has_voted)
    take_snapshots([host])
    assert not votes.get_log(5).lock and simulation.run_until(lambda: votes.get_log(5).lock)
    simulation.advance_time(1)
    assert_discards_log(simulation, host)


def test_restored_sole_public_node_asks_the_members_behind_nat():
    simulation = Simulation(create_small_config(node_count=5, training_seconds=20, outbound_only_fraction=0.8))
    (host,) = (host for host in simulation.hosts if not host.link.is_outbound_only)
    core = host.process.core
    assert simulation.run_until(lambda: core.tip.state.epoch > 3 and core.consensus.instance)
    take_snapshots([host])
    simulation.stop_process(simulation.hosts[-1])  # The lock then needs this node's vote.
    instance = core.consensus.instance
    instance.voter.cast_commit_vote = lambda *_: None
    assert simulation.run_until(lambda: instance.log.lock)
    simulation.advance_time(1)
    assert_discards_log(simulation, host)


@pytest.mark.parametrize("node_count", [3, 5])
@pytest.mark.usefixtures("both_report_modes")
def test_sole_public_node_signs_once_the_members_behind_nat_have_started_too(node_count):
    simulation = Simulation(create_small_config(node_count=node_count, outbound_only_fraction=1 - 1 / node_count))
    (host,) = (host for host in simulation.hosts if not host.link.is_outbound_only)
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(4))
    for other in simulation.hosts:
        simulation.stop_process(other)
    simulation.restart_process(host, "intact")
    simulation.advance_time(300)
    assert not host.process.core.signing.may_sign(host.process.core.tip.state.epoch + 1)
    epoch = simulation.monitor.latest_state.epoch
    for other in simulation.hosts:
        if other is not host:
            simulation.restart_process(other, "intact")
    assert simulation.run_until(lambda: simulation.monitor.latest_state.epoch > epoch, 60)


@pytest.mark.parametrize(("node_count", "outbound_only_fraction"), [(60, 0.8), (60, 0.95), (100, 0)])
@pytest.mark.usefixtures("both_report_modes")
def test_two_public_nodes_ask_each_member_after_a_restart_of_all(node_count, outbound_only_fraction):
    simulation = Simulation(create_small_config(node_count=node_count, outbound_only_fraction=outbound_only_fraction))
    public_hosts = [host for host in simulation.hosts if not host.link.is_outbound_only]
    counts = Counter(peer for host in public_hosts for peer in _select_polled_peers(host.process.core.local, []))
    counts.update(Peer(host.settings.key.transport_key) for host in public_hosts)
    assert len(counts) == node_count and min(counts.values()) >= 2


def test_forged_report_does_not_discard_a_vote_log(monkeypatch):
    simulation, host = pause_after_snapshot(0)
    topic, other_host = Topic(Kind.PREPARE, 9), simulation.hosts[host.index - 1]
    vote = SignedVote(topic, bytes(32), other_host.process.core.local.sign_vote(topic, bytes(32)))
    monkeypatch.setattr(ConsensusService, "_create_signature_report", lambda *_: SignatureReport(2**30, (vote,)))
    simulation.restart_process(host, "intact")
    core = host.process.core
    assert simulation.run_until(lambda: core.consensus.instance and core.consensus.instance.voter.may_sign, 60)


def test_member_that_joined_after_the_snapshot_can_prove_the_rollback():
    simulation = Simulation(create_small_config(node_count=4))
    hosts = simulation.hosts[:3]
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(4))
    take_snapshots(hosts)
    later_core = simulation.admit_host().process.core
    assert simulation.run_to_epoch(8)
    for host in simulation.hosts:
        simulation.stop_process(host)
    for host in hosts:
        simulation.restart_process(host, "old")
    core, peer = hosts[0].process.core, Peer(later_core.local.key.transport_key)
    assert simulation.run_until(lambda: core.signing.is_checking_rollback)
    certificate = simulation.monitor.chain[core.tip.state.epoch + 1].entry.certificate
    for message in (later_core.services.tickets._proof, Poll(1, 8), SignatureReport(0, (), 8, False, certificate)):
        core.handle_message(peer, msgspec.msgpack.encode(message))
    assert not simulation.run_until(lambda: list_forks(simulation), 120)


def test_stalled_node_that_has_discarded_its_log_names_the_migration():
    simulation, host = pause_after_snapshot(0)
    simulation.restart_process(host, "old")
    assert simulation.run_until(lambda: "loom migrate" in (host.process.core.get_status().stall_reason or ""), 400)


def copy_sessions(source, target):
    for session in source._sessions:
        copied, keys = target._sessions.open_session(session.transport_key), (session.keys, session.receive_keys)
        copied.keys, copied.receive_keys = copy.deepcopy(keys)
        for name in ("session_id", "next_sequence", "highest_sequence", "received_mask"):
            setattr(copied, name, getattr(session, name))


def take_memory_snapshot(simulation, host, keeps_sessions=False):
    """Freeze the process and let a new one continue. Return a function that restores the frozen one with its disk.

    With `keeps_sessions`, the new one uses up the sequence numbers of the frozen one, as if no restart had occurred.
    """
    process, receiver = host.process, host.link.receiver
    process.clock.set_paused(True)
    take_snapshots([host])
    simulation.start_process(host)
    if keeps_sessions:
        copy_sessions(process.endpoint, host.process.endpoint)

    def restore_snapshot():
        simulation.stop_process(host)
        host.disk.restore_backup(host.backup)
        simulation.monitor.record_disk_loss(host)
        host.process, host.link.receiver, host.is_running = process, receiver, True
        simulation.monitor.record_start(host, process.core.tip.state.epoch)
        process.clock.set_paused(False)

    return restore_snapshot


@pytest.mark.parametrize("keeps_sessions", [False, True])
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("node_count", "restored_count"), [(4, 3), (13, 12)])
@pytest.mark.usefixtures("both_report_modes")
def test_quorum_restored_with_its_memory_does_not_fork_while_another_member_runs(
    node_count, restored_count, seed, keeps_sessions
):
    simulation = Simulation(create_small_config(node_count=node_count, seed=seed))
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(4))
    hosts = simulation.hosts[:restored_count]
    restorations = [take_memory_snapshot(simulation, host, keeps_sessions) for host in hosts]
    assert simulation.run_to_epoch(16)
    for restore_snapshot in restorations:
        restore_snapshot()
    assert not simulation.run_until(lambda: list_forks(simulation), 120)


@pytest.mark.parametrize("keeps_sessions", [False, True])
@pytest.mark.parametrize(("seed", "has_clock_advanced"), [(0, True), (1, True), (2, True), (0, False)])
def test_node_restored_with_its_memory_signs_nothing_in_an_epoch_where_it_has_voted_since(
    seed, has_clock_advanced, keeps_sessions, monkeypatch
):
    if not has_clock_advanced:
        monkeypatch.undo()  # Only unrequested reports reveal that restore.
    simulation = Simulation(create_small_config(node_count=7, seed=seed, training_seconds=20))
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(4))
    aggregators = simulation.hosts[0].process.core.consensus.list_vote_candidates(Kind.PREPARE, 0)[:2]
    host, *others = (host for host in simulation.hosts if host.index not in aggregators)
    restore_snapshot = take_memory_snapshot(simulation, host, keeps_sessions)
    for other in others[:3]:
        other.process.core.consensus.instance._cast_votes = lambda: None
    simulation.advance_time(120)
    assert host.process.core.consensus.instance.log.prepared_view >= 0 and simulation.monitor.latest_state.epoch == 4
    restore_snapshot()
    if not has_clock_advanced:
        host.process.clock._offset_seconds -= 120
    written_logs = []
    monkeypatch.setattr(host.process.core.services.votes, "write_log", written_logs.append)
    simulation.advance_time(120)
    assert written_logs == [] and not host.process.core.services.votes.has_log()


def restore_just_before_vote(keeps_sessions):
    """Return a mesh, and a host whose restored process votes before any datagram arrives. Its clock has stood still."""
    simulation = Simulation(create_small_config(node_count=7, training_seconds=20))
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(4))
    aggregators = simulation.hosts[0].process.core.consensus.list_vote_candidates(Kind.PREPARE, 0)[:2]
    host, *others = (host for host in simulation.hosts if host.index not in aggregators)
    start_time, restore_snapshot = simulation.scheduler.now, take_memory_snapshot(simulation, host, keeps_sessions)
    for other in others[:3]:
        other.process.core.consensus.instance._cast_votes = lambda: None
    assert simulation.run_until(lambda: host.process.core.services.votes.get_log(5).prepared_view == 0, 120)
    simulation.advance_time(1)
    restore_snapshot()
    host.process.clock._offset_seconds -= simulation.scheduler.now - start_time
    host.process.core.consensus.instance.voter.cast_prepare_vote(0, bytes(32))
    host.process.core.apply_effects()
    return simulation, host


@pytest.mark.parametrize("keeps_sessions", [False, True])
def test_no_honest_peer_receives_a_vote_that_precedes_the_proof_of_a_restore(keeps_sessions, unrequested_reports):
    simulation, host = restore_just_before_vote(keeps_sessions)
    simulation.advance_time(120)
    for other in simulation.hosts:
        assert bytes(32) not in [
            vote.digest for vote in other.process.core.consensus._recent_votes.list_votes(host.index)
        ]
        assert not other.process.core.consensus._recent_votes._conflicting_senders
    assert not host.process.core.services.votes.has_log()


def test_restored_process_signs_nothing_before_its_first_datagram_arrives(request, unrequested_reports):
    simulation, _ = restore_just_before_vote(keeps_sessions=True)
    simulation.advance_time(5)
    reason = "until a datagram arrives or its clock jumps, a restored process equals the original"
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert not list_forks(simulation)


def test_restored_node_signs_nothing_although_the_holders_of_its_signatures_withhold_them(request, unrequested_reports):
    simulation, host = pause_after_snapshot(0)
    for other in simulation.hosts:
        if other.process.core.consensus.list_latest_signatures(host.index):
            other.process.core.consensus._create_signature_report = lambda *_: SignatureReport(0, ())
    reason = "a peer that withholds a signature equals one that never received it"
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert_discards_log(simulation, host)


@pytest.mark.parametrize("paused_count", [1, 3, 7])
@pytest.mark.usefixtures("both_report_modes")
def test_suspended_nodes_keep_their_logs_and_sign_again(paused_count):
    simulation = Simulation(create_small_config(node_count=7))
    assert simulation.run_to_epoch(4)
    hosts = simulation.hosts[:paused_count]
    for host in hosts:
        host.process.clock.resume_time = simulation.scheduler.now + 15
    cores = [host.process.core for host in hosts]
    simulation.advance_time(15.001)
    epoch = simulation.monitor.latest_state.epoch
    assert not any(core.signing.may_sign(core.tip.state.epoch + 1) for core in cores)
    assert not simulation.run_until(lambda: not all(core.services.votes.has_log() for core in cores), 60)
    assert all(core.services.votes.get_log_epoch() > epoch + 1 for core in cores)


def test_snapshot_with_a_pending_nonce_is_checked_too():
    simulation = Simulation(create_small_config(node_count=7))
    assert simulation.run_to_epoch(4)
    host = simulation.hosts[0]
    simulation.restart_process(host, "empty")
    assert simulation.run_until(lambda: host.process.core.archive.read_value(NONCE_KEY, bytes))
    take_snapshots([host])
    assert not host.process.core.services.votes.has_log()
    assert simulation.run_until(host.process.core.services.votes.has_log)
    simulation.restart_process(host, "old")
    assert simulation.run_until(lambda: host.process.core.signing.is_checking_rollback, 60)


def test_report_that_arrives_after_the_check_has_ended_still_discards_the_log(monkeypatch):
    simulation, host = pause_after_snapshot(0)
    handle_report, late_answers = RollbackCheck.handle_report, []

    def delay_signatures(check, local, peer, report):
        if check._needs_answer:
            handle_report(check, local, peer, SignatureReport(0, ()))
        else:
            late_answers.append((check, local, peer, report))

    monkeypatch.setattr(RollbackCheck, "handle_report", delay_signatures)
    monkeypatch.setattr(Voter, "_write_log", lambda *_: None)  # A new vote would make the log cover the reported one.
    simulation.restart_process(host, "old")
    core = host.process.core
    assert simulation.run_until(lambda: late_answers and not core.signing.is_checking_rollback, 60)
    assert core.services.votes.has_log()
    for arguments in late_answers:
        handle_report(*arguments)
    assert not core.services.votes.has_log()


@pytest.mark.parametrize("seed", range(3))
def test_holder_whose_answers_are_lost_reports_the_signature_without_a_query(seed, unrequested_reports):
    simulation, host = pause_after_snapshot(seed)
    for other in simulation.hosts:
        if (consensus := other.process.core.consensus).list_latest_signatures(host.index):
            consensus._report_counts[host.index] = 2**30  # It answers no query.
            consensus._report_counts.clear = lambda: None
    assert_discards_log(simulation, host)


@pytest.mark.parametrize("keeps_sessions", [False, True])
def test_process_restored_without_a_jump_of_its_clock_registers_again(keeps_sessions, unrequested_reports):
    simulation = Simulation(create_small_config(node_count=7))
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(4))
    host, start_time = simulation.hosts[0], simulation.scheduler.now
    votes, restore_snapshot = host.process.core.services.votes, take_memory_snapshot(simulation, host, keeps_sessions)
    assert simulation.run_to_epoch(12)
    restore_snapshot()
    host.process.clock._offset_seconds -= simulation.scheduler.now - start_time
    assert simulation.run_until(lambda: not votes.has_log(), 10)
    assert simulation.run_until(lambda: votes.has_votes() and votes.get_log_epoch() > 12, 120)
    assert list_forks(simulation) == []


def test_forged_unrequested_report_changes_nothing():
    simulation = Simulation(create_small_config(node_count=4))
    assert simulation.run_to_epoch(4)
    (core, forger), topic = (host.process.core for host in simulation.hosts[:2]), Topic(Kind.PREPARE, 9)
    vote = SignedVote(topic, bytes(32), forger.local.sign_vote(topic, bytes(32)))
    report = SignatureReport(0, (vote,), is_requested=False)
    core.handle_message(Peer(forger.local.key.transport_key), msgspec.msgpack.encode(report))
    assert core.signing.may_sign(core.tip.state.epoch + 1)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the restored nodes sign before the running one answers")
def test_quorum_restored_without_a_jump_of_its_clocks_does_not_fork(unrequested_reports):
    for seed in range(8):
        simulation = Simulation(create_small_config(node_count=13, seed=seed))
        assert simulation.run_until(lambda simulation=simulation: not simulation.list_lagging_hosts(4))
        hosts, start_time = simulation.hosts[:12], simulation.scheduler.now
        restorations = [take_memory_snapshot(simulation, host, keeps_sessions=True) for host in hosts]
        assert simulation.run_to_epoch(16)
        for host, restore_snapshot in zip(hosts, restorations, strict=True):
            restore_snapshot()
            host.process.clock._offset_seconds -= simulation.scheduler.now - start_time
        assert not simulation.run_until(functools.partial(list_forks, simulation), 60)


def test_unrequested_report_holds_a_commit_vote_of_an_earlier_view():
    simulation = Simulation(create_small_config(node_count=4))
    consensus = simulation.hosts[0].process.core.consensus
    topics = [Topic(Kind.COMMIT, 1, 0), Topic(Kind.PREPARE, 1, 2)]
    consensus._recent_votes.list_votes = lambda _: [SignedVote(topic, bytes(32), bytes(48)) for topic in topics]
    assert [vote.topic for vote in consensus.list_latest_signatures(1)] == topics
