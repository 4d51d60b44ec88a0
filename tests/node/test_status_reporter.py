import dataclasses

import pytest
from msgspec.structs import replace

from loom_mesh.api.status import describe_activity
from loom_mesh.chain.credit_status import get_credit_status, iterate_credited_updates
from loom_mesh.chain.records import ChangeTraining, ExpiredAccount, RemoveKey, Steering, hash_public_key
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.steering import build_steering_message
from loom_mesh.chain.transition import ChainRules
from loom_mesh.learning.data.config import DataUnavailableError
from loom_mesh.node.store_writer import StoreWriter
from loom_mesh.sync import downloads
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation
from tests.sync.test_old_epochs import create_successor, store_initial_weights


def create_simulation(*faults):
    return Simulation(create_small_config(node_count=7, faults=faults))


def submit_change(simulation, change):
    steering = Steering(1, 0, change)
    signature = simulation._admission_key.sign_message(build_steering_message(simulation.genesis.run_id, steering))
    simulation.hosts[1].process.core.membership.submit_operations([replace(steering, signatures=((0, signature),))])


def wait_for_refusals(simulation, host):
    assert simulation.run_until(lambda: host.process.core.get_status().credit_refusals)
    return host.process.core.get_status()


def test_stall_reason_tells_an_isolated_node_from_a_missing_quorum():
    simulation = create_simulation(Fault(20, "partition", (0,)), Fault(20, "crash", (1, 2)))
    for _ in range(120):
        simulation.advance_time(1)
        reasons = [host.process.core.get_status().stall_reason for host in simulation.hosts if host.process]
    assert "this node's network is down" in reasons[0]
    assert all("5 nodes must be" in reason for reason in reasons[1:]), reasons


def test_missing_quorum_names_its_remedy():
    simulation = create_simulation(Fault(20, "crash", (1, 2, 3)))
    simulation.advance_time(120)
    reason = simulation.hosts[0].process.core.get_status().stall_reason
    assert "have the stopped ones started" in reason and "No action is needed" not in reason


def test_quorum_that_answers_without_voting_is_not_reported_as_offline(monkeypatch):
    simulation = Simulation(create_small_config(node_count=4))
    assert simulation.run_to_epoch(5)
    for host in simulation.hosts[1:3]:
        monkeypatch.setattr(host.process.core.services.votes, "may_sign", lambda epoch: False)
    simulation.advance_time(90)
    reason = simulation.hosts[0].process.core.get_status().stall_reason
    assert "nodes answer, but epoch" in reason and "lacks a quorum of 3 votes" in reason and "public node" in reason


def test_long_task_is_not_reported_as_a_missing_quorum():
    simulation = create_simulation()
    simulation.run_to_epoch(8)
    for host in simulation.hosts:
        host.job_duration_factor *= 100
    core = simulation.hosts[0].process.core
    assert simulation.run_until(lambda: core.get_status().stall_reason)
    assert "the tasks take longer" in core.get_status().stall_reason


def test_successor_without_a_quorum_of_founders_asks_for_action(monkeypatch):
    simulation, learner, _ = create_successor(monkeypatch)
    for host in simulation.hosts[:2]:
        store_initial_weights(simulation, learner, host)
    for host in simulation.hosts[2:]:
        simulation.stop_process(host)
    simulation.advance_time(120)
    reason = simulation.hosts[0].process.core.get_status().stall_reason
    assert "needs its founders" in reason and "No action is needed" not in reason


def test_wrong_result_is_the_reason_for_missing_credit():
    simulation = create_simulation()
    simulation.replace_adversary(simulation.hosts[0], AdversaryConfig(("copy_update",)))
    assert "result differs" in wait_for_refusals(simulation, simulation.hosts[0]).credit_refusals[1]


def test_joiner_explains_missing_credit_only_after_it_has_synced():
    simulation = create_simulation(Fault(60, "join"))
    simulation.advance_time(61)
    status = wait_for_refusals(simulation, simulation.hosts[-1])
    assert status.is_caught_up
    recent = simulation.hosts[-1].process.core.tip.state.recent
    registries = {merged.assignment.epoch: merged.assignment.registry for merged in recent}
    for epoch, reason in status.credit_refusals.items():
        assert ("did not run the task" if status.node_id in registries[epoch] else "was not registered") in reason


@pytest.mark.slow
def test_download_of_blocks_is_no_stall():
    simulation = create_simulation(Fault(400, "join"))
    simulation.advance_time(401)
    core, reasons = simulation.hosts[-1].process.core, []
    while core.tip.state.epoch == 0:
        state = core.ledger.state
        assert simulation.run_until(lambda state=state: core.ledger.state is not state)
        reasons.append(core.get_status().stall_reason)
    assert set(reasons) == {None}


def test_node_that_follows_the_blocks_without_their_weights_is_stalled(monkeypatch):
    simulation = create_simulation(Fault(100, "join"))
    simulation.advance_time(100.001)
    core = simulation.hosts[-1].process.core
    monkeypatch.setattr(downloads.Channel, "fetch_blob", lambda *arguments: None)  # No peer has the data.
    # The download of the old blocks is progress, and its duration depends on the draws.
    assert simulation.run_until(lambda: core.ledger.state.epoch >= simulation.monitor.latest_state.epoch - 2, 150)
    first_epoch = simulation.monitor.latest_state.epoch + 10
    for epoch in range(first_epoch, first_epoch + 5):
        assert simulation.run_to_epoch(epoch)
        assert core.tip.state.epoch == 0 and core.ledger.state.epoch >= epoch - 5
        assert "slow to send" in core.get_status().stall_reason


@pytest.mark.slow
def test_paused_node_still_lists_its_missed_epochs_much_later():
    simulation = create_simulation(Fault(20, "pause", (0,), duration_seconds=90))
    simulation.advance_time(110)
    core, resume_epoch = simulation.hosts[0].process.core, simulation.monitor.latest_state.epoch
    pause_epoch = core.tip.state.epoch
    assert simulation.run_to_epoch(resume_epoch + 40)
    assert simulation.run_until(lambda: core.tip.state.epoch == simulation.monitor.latest_state.epoch)
    status = core.get_status()
    assert min(status.credit_refusals) > pause_epoch - 5 and resume_epoch - 5 in status.credit_refusals
    credited, unknown = list_credited_epochs(simulation, 0), set(status.unknown_credit_epochs)
    # A node lists no epoch before its credit is due, even if the first receipt has omitted it.
    due_epoch = core.tip.state.epoch - simulation.genesis.config.mesh.pipeline_depth - 2
    missed = {epoch for epoch in list_credited_epochs(simulation, 1) - credited if epoch <= due_epoch}
    pending = {epoch for epoch in missed if get_credit_status(core.tip.state, epoch, 0) == "pending"}
    assert set(status.credit_refusals) == missed - pending - unknown
    assert all(abs(epoch - pause_epoch) <= 5 for epoch in unknown)


def list_credited_epochs(simulation, node_id):
    updates = (update for item in simulation.monitor.chain.values() for update in iterate_credited_updates(item.state))
    return {epoch for epoch, member in updates if member == node_id}


@pytest.mark.slow
@pytest.mark.parametrize("pause_time", [19, 20, 21, 22])
def test_credit_that_a_snapshot_skips_is_not_denied(pause_time):
    simulation = create_simulation(Fault(pause_time, "pause", (0,), duration_seconds=120))
    simulation.advance_time(200)
    core = simulation.hosts[0].process.core  # Its status cannot reflect a block that it has not finalized yet.
    assert simulation.run_until(lambda: core.tip.state.epoch == simulation.monitor.latest_state.epoch)
    status = wait_for_refusals(simulation, simulation.hosts[0])
    assert not list_credited_epochs(simulation, 0) & set(status.credit_refusals)


@pytest.mark.slow
def test_node_without_its_store_reports_its_earlier_credit_as_unknown():
    simulation = create_simulation(Fault(150, "crash", (0,), duration_seconds=5, disk="empty"))
    simulation.advance_time(250)
    status = simulation.hosts[0].process.core.get_status()
    assert status.is_caught_up and not list_credited_epochs(simulation, 0) & set(status.credit_refusals)
    assert 5 in status.unknown_credit_epochs


def test_restarted_node_without_stored_reasons_says_where_its_list_of_refusals_starts(monkeypatch):
    monkeypatch.setattr(StoreWriter, "defer_values", lambda *_: None)
    simulation = create_simulation(Fault(40, "crash", (0,), duration_seconds=5))
    simulation.advance_time(39)
    epoch = simulation.hosts[0].process.core.tip.state.epoch
    simulation.advance_time(40)
    assert epoch <= simulation.hosts[0].process.core.get_status().first_listed_epoch <= epoch + 2


def test_refused_joiner_is_told_to_ask_the_operator(monkeypatch):
    monkeypatch.setattr("loom_mesh.sync.catch_up.admission.verify_admission", lambda *arguments: False)
    simulation = create_simulation(Fault(20, "join"))
    simulation.advance_time(90)
    assert "invitation is used, expired or revoked" in simulation.hosts[-1].process.core.get_status().stall_reason


def test_node_that_was_banned_while_offline_says_so():
    simulation = create_simulation(Fault(10, "crash", (0,), duration_seconds=90))
    simulation.advance_time(15)
    public_key = simulation.monitor.latest_state.accounts[0].identity.public_key
    submit_change(simulation, RemoveKey(hash_public_key(public_key)))
    simulation.advance_time(160)
    assert 0 in simulation.monitor.latest_state.banned
    assert "this node is banned" in simulation.hosts[0].process.core.get_status().stall_reason


def test_missing_shared_batch_is_the_stall_reason(monkeypatch):
    def raise_unavailable(*arguments):
        raise DataUnavailableError("status 503", retry_after_seconds=5)

    simulation = create_simulation()
    assert simulation.run_to_epoch(3)
    core = simulation.hosts[0].process.core
    with monkeypatch.context() as outage:
        monkeypatch.setattr(simulation.monitor._replay, "check_block", lambda *arguments: ())
        outage.setattr(simulation.learner, "apply_delta", raise_unavailable)
        simulation.advance_time(60)
        assert "without the training data" in core.get_status().stall_reason
        assert core.get_status().data_error == "status 503"
    assert simulation.run_to_epoch(core.tip.state.epoch + 5)
    assert core.get_status().data_error is None


def test_data_error_ends_with_the_last_task():
    simulation = create_simulation()
    assert simulation.run_to_epoch(3)
    core = simulation.hosts[0].process.core
    submit_change(simulation, ChangeTraining(is_paused=True))
    assert simulation.run_to_epoch(15) and not core.get_status().has_task
    assert describe_activity(core.get_status()) == "only voting, because the operator has paused the run"
    core.services.trainer.data_error = "status 503"
    assert simulation.run_to_epoch(17)
    assert core.get_status().data_error is None


def test_stalled_node_shows_no_quorum_of_an_earlier_phase(monkeypatch):
    simulation = create_simulation(Fault(10, "crash", (1, 2, 3)))
    simulation.advance_time(60)
    core = simulation.hosts[0].process.core
    monkeypatch.setattr(core.consensus.instance, "count_votes", lambda: 5)
    assert core.get_status().votes_held < core.get_status().votes_needed


def test_intact_vote_log_is_not_reported_as_lost_after_a_restart_of_all_nodes():
    simulation, reasons = create_simulation(), set()
    assert simulation.run_to_epoch(12)
    simulation.stop_process(simulation.hosts[-1])
    for host in simulation.hosts[:-1]:
        simulation.restart_process(host, "intact")
    while simulation.monitor.latest_state.epoch < 14:
        simulation.advance_time(0.1)
        for host in simulation.hosts[:-1]:
            # The rollback check outlasts three epochs of a fast mesh.
            host.process.core.services.progress.finalization_time -= 100
            reasons.add(host.process.core.get_status().stall_reason or "")
            host.process.core.services.progress.finalization_time += 100
    assert not any("was lost" in reason for reason in reasons) and any("rolled back" in reason for reason in reasons)


def test_leaving_node_says_so():
    simulation = create_simulation()
    assert simulation.run_to_epoch(3)
    core = simulation.hosts[0].process.core
    core.leave_mesh()
    assert simulation.run_until(lambda: 0 not in core.tip.state.registry)
    assert describe_activity(core.get_status()) == "leaving the mesh"


def test_finished_successor_is_not_caught_up_without_its_weights(monkeypatch):
    def create_finished_state(rules, create_state=ChainRules.create_initial_state):
        return replace(create_state(rules), is_finished=True)

    monkeypatch.setattr(ChainRules, "create_initial_state", create_finished_state)
    simulation, learner, _ = create_successor(monkeypatch)
    simulation.advance_time(60)
    core = simulation.hosts[0].process.core
    assert (core.get_status().is_caught_up, core.get_status().phase) == (False, "syncing")
    for host in simulation.hosts[1:]:
        store_initial_weights(simulation, learner, host)
    simulation.advance_time(3600)
    assert (core.get_status().is_caught_up, core.get_status().phase) == (True, "finished")


def test_status_shows_the_credit_of_an_expired_account(monkeypatch):
    simulation = create_simulation()
    core = simulation.admit_host().process.core
    account = ExpiredAccount(hash_public_key(core.local.key.public_key), 16, False)
    monkeypatch.setattr(ChainState, "find_expired_account", {account.key_hash: account}.get)
    assert (core.get_status().node_id, core.get_status().credit) == (None, 16)


def test_ban_of_a_key_without_an_account_is_reported(monkeypatch):
    core = create_simulation().admit_host().process.core
    account = ExpiredAccount(hash_public_key(core.local.key.public_key), 16, is_banned=True)
    monkeypatch.setattr(ChainState, "find_expired_account", {account.key_hash: account}.get)
    assert core.get_status().phase == "banned" and "is banned" in core.get_status().stall_reason


def test_restarted_node_does_not_deny_a_task_that_it_computed():
    simulation = create_simulation()
    host = simulation.hosts[0]
    assert simulation.run_to_epoch(10)
    core = host.process.core
    assert simulation.run_until(lambda: max(core.membership._log.results) > core.tip.state.epoch)
    simulation.advance_time(0.1)
    simulation.restart_process(host, "intact")
    core = host.process.core
    epoch = max(core.membership._log.results)
    core.services.trainer.start_next_task = core.membership.send_claims = lambda: None
    assert simulation.run_until(lambda: epoch in core.get_status().credit_refusals)
    assert "did not run" not in core.get_status().credit_refusals[epoch]


def test_expired_account_without_a_ticket_is_no_observer(monkeypatch):
    core = create_simulation().admit_host().process.core
    account = ExpiredAccount(hash_public_key(core.local.key.public_key), 16, False)
    core.services.reporter._settings = dataclasses.replace(core.settings, ticket=None)
    core.services.reporter._get_phase = lambda *arguments: "registering"
    assert "only observes" in core.get_status().stall_reason
    monkeypatch.setattr(ChainState, "find_expired_account", {account.key_hash: account}.get)
    assert core.get_status().stall_reason is None


def test_node_does_not_deny_a_task_whose_result_was_lost():
    simulation = create_simulation()
    host = simulation.hosts[0]
    assert simulation.run_to_epoch(10)
    host.process.core.membership.send_claims = lambda: None
    assert simulation.run_to_epoch(14)
    epoch = 13
    assert epoch in host.process.core.membership._log.results
    simulation.restart_process(host, "empty")
    core = host.process.core
    assert simulation.run_until(lambda: epoch in core.get_status().credit_refusals)
    assert "a restart lost the result" in core.get_status().credit_refusals[epoch]


def test_newcomer_in_a_paused_mesh_is_not_told_that_it_lost_a_vote_log():
    simulation = create_simulation(Fault(60, "join"))
    simulation.advance_time(60.1)
    core = simulation.hosts[-1].process.core
    core.membership.submit_registration = lambda state, nonce: None  # Its Join could be final before it has caught up.

    def holds_last_block():
        """Early in a pause, peers send no delta to an unregistered node. Without a lock, no further block is final."""
        locks = (event for event in simulation.monitor.records.events if event.name == "locked")
        return all(event.fields["epoch"] <= core.ledger.tip_epoch for event in locks)

    assert simulation.run_until(lambda: core.get_status().phase == "registering")
    for host in simulation.hosts:  # An unregistered node polls for blocks, so it stays behind short epochs.
        host.job_duration_factor *= 16
    assert simulation.run_until(lambda: core.get_status().phase == "registering" and holds_last_block())
    core.services.votes._log = None  # As after `loom node --invitation`, which creates a key and no log.
    for host in simulation.hosts[:3]:
        simulation.stop_process(host)
    simulation.advance_time(60)
    assert core.get_status().phase == "registering"
    assert "5 nodes must be online" in core.get_status().stall_reason


def test_node_without_a_recent_task_is_not_called_too_slow(monkeypatch):
    simulation = create_simulation()
    assert simulation.run_to_epoch(3)
    core = simulation.hosts[0].process.core
    assert "too slow" in describe_activity(replace(core.get_status(), epoch_seconds=1e-6))
    with monkeypatch.context() as patch:
        patch.setattr(core.services.trainer, "_select_step", lambda: None)
        assert simulation.run_to_epoch(10)
        activity = describe_activity(replace(status := core.get_status(), epoch_seconds=1e-6))
        assert "too slow" not in activity and f"no task for {status.idle_epoch_count} epochs" in activity
        assert status.task_seconds == 0
    assert simulation.run_until(lambda: core.get_status().task_seconds)
    assert "no task" not in describe_activity(core.get_status())


def test_restart_keeps_the_reasons_for_epochs_without_credit():
    simulation = create_simulation(Fault(10, "crash", (0,), duration_seconds=10))
    simulation.advance_time(21)
    host = simulation.hosts[0]
    host.process.core.cancel_jobs()
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 16)
    refusals = wait_for_refusals(simulation, host).credit_refusals
    simulation.restart_process(host, "intact")
    host.process.core.cancel_jobs()  # A replay would earn the credit.
    simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 10)
    status = host.process.core.get_status()
    assert status.first_listed_epoch == 1 and len(refusals) > 8 and refusals.keys() <= status.credit_refusals.keys()
    assert status.credit_refusals[min(refusals)] == refusals[min(refusals)] and not status.unknown_credit_epochs
