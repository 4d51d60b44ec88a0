"""A member that is absent at the end of a run, or at its migration, gets its credit when it returns."""

import functools
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from loom_mesh.api.history import NodeReader
from loom_mesh.chain import credit
from loom_mesh.chain.genesis import create_genesis
from loom_mesh.chain.records import ChangeTraining, LateProof, Upgrade
from loom_mesh.errors import CorruptRecordError
from loom_mesh.membership import joint_proofs, machine
from loom_mesh.migration.live import inherit_current_run
from loom_mesh.node.membership_store import MembershipStore
from loom_mesh.storage.archive import LATE_PROOFS_KEY, Archive
from loom_mesh.testbed.simulator import mesh
from loom_mesh.testbed.simulator.modelled_learner import HashLearner
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation
from tests.node.test_status_reporter import submit_change
from tests.sync.test_old_epochs import store_initial_weights
from tests.sync.test_retired_runs import open_reader


def start_simulation(final_epoch=None, node_count=6, **settings):
    mesh_settings = {"group_count": 1, "era_epochs": 256, "final_epoch": final_epoch}
    return Simulation(create_small_config(mesh_settings, node_count=node_count, **settings))


def crash_hosts(simulation, hosts):
    """Return the number of tasks that each has computed."""
    assert simulation.run_to_epoch(10)
    for host in hosts:
        simulation.stop_process(host)
    return [count_tasks(simulation, host) for host in hosts]


def count_tasks(simulation, host):
    events = simulation.monitor.records.events
    return sum(event.name == "task_finished" and event.host_index == host.index for event in events)


def migrate_simulation(monkeypatch, old, is_finished=False, founder_count=6, late_proofs=(), last_state=None):
    last_state = last_state or old.monitor.latest_state
    last_state = old.rules.apply_late_proofs(last_state, late_proofs)[0] if late_proofs else last_state
    state = (predecessor := inherit_current_run(old.genesis, last_state).predecessor).state
    learner = HashLearner(old.config.checkpoint_bytes)
    weights_root = old.rules.hash_checkpoint(learner, learner.create_initial_checkpoint())
    controls = replace(state.controls[-1], is_paused=True)  # No new credit is earned.
    state = replace(state, controls=(controls,), is_finished=is_finished)
    predecessor = replace(predecessor, state=state, weights_root=weights_root, late_proofs=late_proofs)
    monkeypatch.setattr(mesh, "create_genesis", functools.partial(create_genesis, predecessor=predecessor))
    simulation = start_simulation(node_count=founder_count)
    for _ in old.hosts[founder_count:]:
        simulation.admit_host()
    for old_host, host in zip(old.hosts, simulation.hosts, strict=True):
        host.retired_archives = {old.genesis.run_id: open_reader(old_host)}
        store_initial_weights(simulation, learner, host)
    return simulation


def read_credit(host, owner):
    core = host.process.core
    return NodeReader(core).add_late_credit(core.tip.state).credits[owner.index]


@pytest.mark.parametrize(("final_epoch", "outbound_only_fraction"), [(14, 0), (40, 0.5)])
def test_node_that_returns_after_the_end_gets_all_credit(final_epoch, outbound_only_fraction):
    simulation = start_simulation(final_epoch, outbound_only_fraction=outbound_only_fraction)
    *others, offline, owner = simulation.hosts
    (task_count,) = crash_hosts(simulation, [owner])
    assert simulation.run_until(lambda: all(host.process.core.tip.state.is_finished for host in (*others, offline)))
    assert simulation.get_credit(owner) < task_count
    simulation.stop_process(offline)
    simulation.start_process(owner)
    assert simulation.run_until(lambda: all(read_credit(host, owner) == task_count for host in others), 300)
    assert owner.process.core.get_status().credit == task_count
    simulation.stop_process(owner)
    for host in others:
        simulation.restart_process(host, "intact")
    simulation.start_process(offline)
    assert simulation.run_until(lambda: read_credit(offline, owner) == task_count, 300)
    assert simulation.monitor.records.violations == []


@pytest.mark.parametrize("period_epochs", [1, 12])
def test_node_that_returns_after_a_migration_gets_all_credit(monkeypatch, period_epochs):
    monkeypatch.setattr(credit, "count_period_epochs", lambda assignment: period_epochs)
    old = start_simulation()
    (task_count,) = crash_hosts(old, [old.hosts[0]])
    assert old.run_to_epoch(50)
    old.start_process(old.hosts[0])
    simulation = migrate_simulation(monkeypatch, old)
    assert simulation.get_credit(simulation.hosts[0]) < task_count
    assert simulation.run_to_epoch(12)
    assert simulation.get_credit(simulation.hosts[0]) == task_count


@pytest.mark.parametrize("period_epochs", [1, 12])
def test_migration_gives_exact_credit_to_survivors_and_to_a_member_that_has_stopped_computing(
    monkeypatch, period_epochs
):
    monkeypatch.setattr(credit, "count_period_epochs", lambda assignment: period_epochs)
    old = start_simulation()
    assert old.run_to_epoch(10)
    (core := old.hosts[0].process.core).cancel_jobs()  # It keeps sending heartbeats.
    assert old.run_to_epoch(15) and old.run_until(lambda: not old.monitor.latest_state.missed_heartbeats)
    task_count, last_epoch = max(core.membership.results), old.monitor.latest_state.epoch
    assert task_count < last_epoch
    simulation = migrate_simulation(monkeypatch, old)
    assert simulation.run_to_epoch(12)
    assert simulation.monitor.latest_state.credits == (task_count, *[last_epoch] * 5)


def test_members_whose_stores_are_ahead_of_the_migrated_epoch_prove_its_open_tasks(monkeypatch):
    old = start_simulation()
    assert old.run_to_epoch(52)
    assert all(min(host.process.core.membership.results) > 12 for host in old.hosts)
    simulation = migrate_simulation(monkeypatch, old, last_state=old.monitor.chain[12].state)
    assert max(simulation.monitor.latest_state.credits) < 12
    assert simulation.run_to_epoch(12)
    assert simulation.monitor.latest_state.credits == (12,) * 6


def test_founders_of_a_large_successor_take_turns_with_their_proofs(monkeypatch):
    monkeypatch.setattr(machine, "EXPECTED_SENDER_COUNT", 1)
    old = start_simulation()
    assert old.run_to_epoch(10)
    last_epoch = old.monitor.latest_state.epoch
    simulation = migrate_simulation(monkeypatch, old)
    assert simulation.run_to_epoch(5)
    assert min(simulation.monitor.latest_state.credits) < last_epoch
    assert simulation.run_until(lambda: simulation.monitor.latest_state.credits == (last_epoch,) * 6, 600)


@pytest.mark.slow
def test_groups_of_a_large_successor_prove_their_inherited_tasks_jointly(monkeypatch):
    monkeypatch.setattr(joint_proofs, "MIN_PROVER_COUNT", 6)
    old = start_simulation()
    assert old.run_to_epoch(10)
    last_epoch = old.monitor.latest_state.epoch
    simulation = migrate_simulation(monkeypatch, old)
    idle_host, late_host = (simulation.hosts[index] for index in list_non_collectors(simulation)[:2])
    idle_host.retired_archives = {}
    for host in simulation.hosts:
        simulation.restart_process(host, "intact")
    monkeypatch.setattr(late_host.process.core._lifecycle._late_credit._joint, "_send_proof", lambda *_: None)
    assert simulation.run_to_epoch(28)
    bodies = (block.entry.body for block in simulation.monitor.chain.values() if block.entry)
    assert sum(isinstance(operation, LateProof) for body in bodies for operation in body) == 1
    is_credited = [simulation.get_credit(host) == last_epoch for host in simulation.hosts]
    assert is_credited == [host not in (idle_host, late_host) for host in simulation.hosts]
    assert simulation.run_until(lambda: simulation.get_credit(late_host) == last_epoch, 300)


def list_non_collectors(simulation):
    state = simulation.monitor.latest_state
    return sorted(set(state.registry) - {joint_proofs._find_collector(state, row) for row in state.open_tasks})


def test_leaver_of_a_successor_does_not_wait_for_its_turn_and_stays_until_its_proof_is_final(monkeypatch):
    monkeypatch.setattr(machine.Membership, "_is_drawn_as_sender", lambda self, state, sender_count: sender_count <= 2)
    old = start_simulation()
    assert old.run_to_epoch(10)
    last_epoch = old.monitor.latest_state.epoch
    simulation = migrate_simulation(monkeypatch, old)
    assert simulation.run_to_epoch(5)
    owner = simulation.hosts[-1]
    assert simulation.get_credit(owner) < last_epoch
    (core := owner.process.core).leave_mesh()
    assert simulation.run_until(lambda: core.has_left, 600)
    assert core.get_status().credit == last_epoch


@pytest.mark.parametrize("is_finished", [False, True])
def test_followers_restore_late_credit_that_the_migrating_node_did_not_know(monkeypatch, is_finished):
    old = start_simulation(final_epoch=14)
    (task_count,) = crash_hosts(old, [owner := old.hosts[5]])
    assert old.run_until(lambda: old.monitor.latest_state.is_finished)
    old.start_process(owner)
    assert old.run_until(lambda: read_credit(old.hosts[1], owner) == task_count, 300)
    simulation = migrate_simulation(monkeypatch, old, is_finished)
    simulation.stop_process(simulation.hosts[5])
    assert simulation.get_credit(owner) < task_count
    assert simulation.run_until(lambda: read_credit(simulation.hosts[0], owner) == task_count, 60)
    assert is_finished or simulation.run_until(lambda: simulation.get_credit(owner) == task_count, 60)


def test_credit_does_not_fall_in_a_successor_whose_genesis_lacks_late_proofs(monkeypatch):
    old = start_simulation(final_epoch=14)
    (task_count,) = crash_hosts(old, [old.hosts[5]])
    assert old.run_until(lambda: old.monitor.latest_state.is_finished)
    old.start_process(old.hosts[5])
    assert old.run_until(lambda: all(read_credit(host, old.hosts[5]) == task_count for host in old.hosts), 300)
    simulation = migrate_simulation(monkeypatch, old)
    for host in simulation.hosts:
        simulation.restart_process(host, "intact")
    simulation.advance_time(0.1)
    owner, reader = simulation.hosts[5], NodeReader(simulation.hosts[0].process.core)
    assert simulation.get_credit(owner) < task_count

    def is_credit_complete():
        assert owner.process.core.get_status().credit == task_count
        assert reader.read_credits(reader.node.tip.state.epoch)[owner.index].credit == task_count
        return reader.node.tip.state.credits[owner.index] == task_count

    assert simulation.run_until(is_credit_complete, 60)
    assert reader.read_credits(0)[owner.index].credit == task_count


def test_proof_after_the_end_of_a_successor_changes_none_of_its_earlier_epochs(monkeypatch):
    old = start_simulation()
    (task_count,) = crash_hosts(old, [old.hosts[5]])
    assert old.run_to_epoch(16)
    old.start_process(old.hosts[5])
    simulation = migrate_simulation(monkeypatch, old)
    simulation.stop_process(owner := simulation.hosts[5])
    assert simulation.run_to_epoch(4)
    submit_change(simulation, ChangeTraining(final_epoch=18, is_paused=False))
    core = simulation.hosts[0].process.core
    assert simulation.run_until(lambda: core.tip.state.is_finished)
    credit = NodeReader(core).read_credits(3)[5].credit
    simulation.start_process(owner)
    assert simulation.run_until(lambda: read_credit(simulation.hosts[0], owner) >= task_count, 300)
    assert NodeReader(core).read_credits(3)[5].credit == credit < task_count


@pytest.mark.parametrize("is_migrated", [False, True])
def test_omitted_last_task_earns_credit_although_its_group_produces_no_receipt(monkeypatch, is_migrated):
    monkeypatch.setattr(machine.Membership, "send_claims", lambda self: None)
    simulation, omitted_epoch = start_simulation(), 14
    for exchange in (host.process.core.exchange for host in simulation.hosts):
        exchange.submit_update = lambda epoch, *arguments, submit=exchange.submit_update: (
            epoch != omitted_epoch and submit(epoch, *arguments)
        )
    owner = simulation.hosts[5]
    assert simulation.run_until(lambda: omitted_epoch in owner.process.core.membership.results)
    simulation.stop_process(owner)
    assert simulation.run_to_epoch(omitted_epoch + 2)
    assert not simulation.monitor.chain[omitted_epoch].entry.manifest
    submit_change(simulation, ChangeTraining(is_paused=True))  # The owner earns no further credit.
    assert is_migrated or simulation.run_to_epoch(48)
    simulation.start_process(owner)
    owner.process.core.cancel_jobs()
    if is_migrated:
        simulation = migrate_simulation(monkeypatch, simulation)
    assert simulation.run_until(lambda: simulation.get_credit(owner) == omitted_epoch, 300)


@pytest.mark.parametrize("is_inherited", [False, True])
def test_all_nodes_serve_the_late_proofs_of_a_retired_run_that_its_successor_inherited(monkeypatch, is_inherited):
    old = start_simulation(final_epoch=14)
    (task_count,) = crash_hosts(old, [owner := old.hosts[5]])
    assert old.run_until(lambda: old.monitor.latest_state.is_finished)
    old.start_process(owner)
    assert old.run_until(lambda: read_credit(old.hosts[1], owner) == task_count, 300)
    proofs = old.hosts[1].process.core.archive.read_late_proofs() * is_inherited
    simulation = migrate_simulation(monkeypatch, old, late_proofs=tuple(proofs))
    cores = simulation.hosts[1].process.core, simulation.admit_host().process.core
    assert simulation.run_until(lambda: cores[1].find_retired_run(old.genesis.run_id), 600)
    assert [core.find_retired_run(old.genesis.run_id).reader.archive.read_late_proofs() for core in cores] == [
        proofs
    ] * 2


@pytest.mark.slow
@pytest.mark.parametrize("is_migrated", [False, True])
def test_node_that_is_killed_on_a_full_disk_keeps_the_credit_of_its_last_tasks(monkeypatch, is_migrated):
    simulation = Simulation(create_small_config({"group_count": 1, "era_epochs": 8}, node_count=6))
    assert simulation.run_to_epoch(10)
    core = (owner := simulation.hosts[-1]).process.core
    # On a full disk, it finalizes no block, and so finishes only the tasks that it already has.
    owner.job_duration_factor = 8  # Its task then outlasts the finalization of its base.
    assert simulation.run_until(lambda: core.services.trainer.is_training(core.tip.state.assignments[-1].epoch))
    owner.disk.is_full, owner.job_duration_factor = True, 1
    assert simulation.run_to_epoch(core.tip.state.epoch + 4)
    archive = owner.process.core.archive
    (task_count,) = crash_hosts(simulation, [owner])
    assert max(archive.read_value("membership_log", machine.MembershipLog).results) < task_count
    submit_change(simulation, ChangeTraining(is_paused=True))  # The owner earns no further credit.
    assert simulation.run_to_epoch(40)
    owner.disk.is_full = False
    simulation.start_process(owner)
    if is_migrated:
        simulation = migrate_simulation(monkeypatch, simulation)
    assert simulation.run_until(lambda: simulation.get_credit(owner) == task_count, 600)


@pytest.mark.parametrize("final_epoch", [14, None])
def test_node_that_is_killed_before_its_next_transaction_keeps_the_credit_of_its_last_task(monkeypatch, final_epoch):
    simulation = start_simulation(final_epoch)
    assert simulation.run_to_epoch(10)
    core, task_count = (owner := simulation.hosts[-1]).process.core, count_tasks(simulation, owner)
    with monkeypatch.context() as patch:
        patch.setattr(MembershipStore, "write_log", lambda store, log: None)
        assert simulation.run_until(lambda: count_tasks(simulation, owner) > task_count)
    (task_count,) = crash_hosts(simulation, [owner])
    assert max(core.archive.read_value("membership_log", machine.MembershipLog).results) < task_count
    if not final_epoch:
        submit_change(simulation, ChangeTraining(is_paused=True))  # The owner earns no further credit.
    assert simulation.run_until(lambda: (state := simulation.monitor.latest_state).is_finished or state.epoch > 40)
    simulation.start_process(owner)
    assert simulation.run_until(lambda: read_credit(simulation.hosts[0], owner) == task_count, 300)


@pytest.mark.parametrize("remaining_count", [5, 1, 0])
def test_leaver_of_a_finished_run_hands_over_its_late_credit(remaining_count):
    simulation = start_simulation(final_epoch=14)
    *others, owner = simulation.hosts
    (task_count,) = crash_hosts(simulation, [owner])
    assert simulation.run_until(lambda: all(host.process.core.tip.state.is_finished for host in others))
    simulation.start_process(owner)
    assert simulation.run_until(lambda: owner.process.core.get_status().credit == task_count, 300)
    for host in others[remaining_count:]:
        simulation.stop_process(host)
    assert all(read_credit(host, owner) < task_count for host in others[:remaining_count])
    (core := owner.process.core).request_deregistration()
    assert simulation.run_until(lambda: core.membership.has_left, 300)
    simulation.stop_process(owner)
    assert sum(read_credit(host, owner) == task_count for host in others[:remaining_count]) >= min(3, remaining_count)
    assert any(event.name == "late_proofs_kept" for event in simulation.monitor.records.events) == (not remaining_count)


@pytest.mark.parametrize("period_epochs", [1, 12])
def test_members_get_all_credit_of_a_run_that_an_upgrade_ends(monkeypatch, period_epochs):
    monkeypatch.setattr(credit, "count_period_epochs", lambda assignment: period_epochs)
    simulation = start_simulation(final_epoch=70, node_count=8)
    *others, outdated = hosts = simulation.hosts
    assert simulation.run_to_epoch(14)
    submit_change(simulation, Upgrade(5, "9.1"))
    for host in others:
        host.process.core.membership.update_profile(protocol_version=5)
    assert simulation.run_until(lambda: all(host.process.core.tip.state.is_finished for host in hosts))
    state = outdated.process.core.tip.state
    assert state.upgrade == Upgrade(5, "9.1") and simulation.get_credit(outdated) < state.epoch < 70
    assert simulation.run_until(lambda: {read_credit(a, b) for a in hosts for b in hosts} == {state.epoch}, 300)
    assert simulation.monitor.latest_state.epoch == state.epoch and simulation.monitor.records.violations == []


def finish_with_late_credit():
    """Return a finished simulation whose last host has proved tasks after the end, and that host's credit."""
    simulation = start_simulation(14)
    *others, owner = simulation.hosts
    (task_count,) = crash_hosts(simulation, [owner])
    assert simulation.run_until(lambda: all(host.process.core.tip.state.is_finished for host in others))
    assert simulation.get_credit(owner) < task_count
    simulation.start_process(owner)
    assert simulation.run_until(lambda: all(read_credit(host, owner) == task_count for host in others), 300)
    return simulation, task_count


def is_reporting_final_credit(host):
    status = host.process.core.get_status()
    return status.phase == "finished" and not status.awaits_late_proofs


def test_node_with_an_empty_store_reports_final_credit_only_with_the_late_proofs():
    simulation, task_count = finish_with_late_credit()
    host, *_, owner = simulation.hosts
    simulation.restart_process(host, "empty")
    assert simulation.run_until(lambda: is_reporting_final_credit(host), 300)
    assert read_credit(host, owner) == task_count


@pytest.mark.parametrize("is_damaged", [False, True])
def test_last_running_node_reports_final_credit_unless_its_proofs_are_damaged(monkeypatch, is_damaged):
    simulation, task_count = finish_with_late_credit()
    host, peer, *_, owner = simulation.hosts
    for item in simulation.hosts:
        simulation.stop_process(item)
    with monkeypatch.context() as patch:
        if is_damaged:
            patch.setattr(Archive, "read_late_proofs", Mock(side_effect=CorruptRecordError(0, "corrupt")))
        simulation.start_process(host)
        assert simulation.run_until(lambda: is_reporting_final_credit(host), 60) != is_damaged
    if is_damaged:
        host.process.core.archive.write_values({LATE_PROOFS_KEY: []})
        simulation.start_process(peer)
    assert simulation.run_until(lambda: is_reporting_final_credit(host) and read_credit(host, owner) == task_count, 300)
