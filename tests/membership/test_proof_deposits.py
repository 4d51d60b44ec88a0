"""A node that loses its store gets its open credit from the proofs that it has deposited with its neighbors."""

import pytest

from loom_mesh.chain.credit_status import iterate_credited_updates
from loom_mesh.chain.records import ChangeTraining, LateProof
from loom_mesh.membership import machine
from loom_mesh.membership.proof_deposits import MAX_DEPOSITS_PER_OWNER, ProofDeposits
from loom_mesh.network.interface import Peer
from loom_mesh.node import services
from loom_mesh.node.deposit_exchange import DepositExchange
from tests.membership.test_late_credit import (
    count_tasks,
    migrate_simulation,
    read_credit,
    start_simulation,
)
from tests.node.test_status_reporter import submit_change


def crash_hosts(simulation, hosts):
    """Return the number of tasks that each has computed. Their last datagrams leave first."""
    assert simulation.run_to_epoch(10)
    for host in hosts:
        host.process.core.cancel_jobs()
    simulation.advance_time(2)
    for host in hosts:
        simulation.stop_process(host)
    return [count_tasks(simulation, host) for host in hosts]


def list_credited_epochs(simulation, host):
    states = (block.state for block in simulation.monitor.chain.values())
    return {epoch for state in states for epoch, node_id in iterate_credited_updates(state) if node_id == host.index}


def list_holders(simulation, owner):
    key_hash = simulation.monitor.latest_state.get_key_hash(owner.index)
    hosts = [host for host in simulation.hosts if host.is_running]
    proofs = {host: DepositExchange(host.process.core.services, ()).list_proofs() for host in hosts}
    return [host for host in hosts if any(proof.key_hash == key_hash for proof in proofs[host])]


def assert_return_restores_credit(simulation, owner, task_count):
    assert max(list_credited_epochs(simulation, owner)) < task_count
    simulation.restart_process(owner, "empty")
    assert simulation.run_until(lambda: owner.process.core.services.votes.has_log())
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 8)
    assert set(range(1, task_count + 1)) <= list_credited_epochs(simulation, owner)


def test_node_that_returns_without_its_store_gets_all_credit():
    simulation = start_simulation()
    (task_count,) = crash_hosts(simulation, [owner := simulation.hosts[0]])
    assert simulation.run_to_epoch(34)
    assert_return_restores_credit(simulation, owner, task_count)
    assert task_count + 1 not in list_credited_epochs(simulation, owner)


def test_node_that_crashes_amid_its_tasks_and_returns_without_its_store_gets_all_credit():
    simulation = start_simulation()
    assert simulation.run_to_epoch(10)
    simulation.stop_process(owner := simulation.hosts[0])
    task_count = count_tasks(simulation, owner)
    assert simulation.run_to_epoch(34)
    simulation.restart_process(owner, "empty")
    assert simulation.run_until(lambda: count_tasks(simulation, owner) > task_count + 8)
    assert set(range(1, task_count + 1)) <= list_credited_epochs(simulation, owner)


def test_holder_needs_no_draw_and_keeps_deposits_across_a_restart(monkeypatch):
    monkeypatch.setattr(machine.Membership, "_is_drawn_as_sender", lambda self, state, sender_count: sender_count <= 2)
    simulation = start_simulation()
    (task_count,) = crash_hosts(simulation, [owner := simulation.hosts[0]])
    assert simulation.run_to_epoch(34)
    for host in list_holders(simulation, owner):
        simulation.restart_process(host, "intact")
    assert_return_restores_credit(simulation, owner, task_count)


@pytest.mark.slow
def test_node_that_keeps_only_its_vote_log_gets_all_credit_without_a_routine_draw(monkeypatch):
    is_admitted = machine.Membership._is_admitted
    monkeypatch.setattr(
        machine.Membership,
        "_is_admitted",
        lambda self, state, item: not isinstance(item, LateProof) and is_admitted(self, state, item),
    )
    simulation = start_simulation()
    (task_count,) = crash_hosts(simulation, [owner := simulation.hosts[0]])
    submit_change(simulation, ChangeTraining(is_paused=True))  # Each further open task would restart the visits.
    assert simulation.run_to_epoch(20)
    monkeypatch.setattr(services, "read_membership_log", lambda _: machine.MembershipLog())
    simulation.start_process(owner)
    owner.process.core.cancel_jobs()
    assert simulation.run_to_epoch(100) and not simulation.monitor.latest_state.accounts[0].nonce
    assert set(range(1, task_count + 1)) <= list_credited_epochs(simulation, owner)


def test_leaving_holders_pass_the_deposits_on():
    simulation = start_simulation(node_count=9)
    (task_count,) = crash_hosts(simulation, [owner := simulation.hosts[0]])
    assert simulation.run_to_epoch(34)
    for host in list_holders(simulation, owner):
        (core := host.process.core).leave_mesh()
        assert simulation.run_until(lambda core=core: core.has_left, 600)
        simulation.stop_process(host)
    assert_return_restores_credit(simulation, owner, task_count)


def test_holders_that_leave_together_pass_the_deposits_to_a_node_that_stays(monkeypatch):
    simulation = start_simulation(node_count=9)
    (task_count,) = crash_hosts(simulation, [owner := simulation.hosts[0]])
    assert simulation.run_to_epoch(34)
    cores, list_peers = [host.process.core for host in list_holders(simulation, owner)], DepositExchange._list_holders
    keys = {core.local.key.transport_key for core in cores}

    def prefer_leavers(exchange):
        others = (Peer(key) for key in sorted(keys) if key != exchange._services.local.key.transport_key)
        return [*others, *list_peers(exchange)]

    monkeypatch.setattr(DepositExchange, "_list_holders", prefer_leavers)
    for core in cores:
        core.request_deregistration()
    assert len(cores) > 1 and simulation.run_until(lambda: all(core.membership.has_left for core in cores), 600)
    for core in cores:
        simulation.stop_process(simulation.hosts[core.local.node_id])
    assert_return_restores_credit(simulation, owner, task_count)


@pytest.mark.parametrize("outbound_only_fraction", [0, 0.5])
def test_finished_run_credits_a_node_that_never_returns(outbound_only_fraction):
    simulation = start_simulation(final_epoch=14, outbound_only_fraction=outbound_only_fraction)
    *others, owner = simulation.hosts
    (task_count,) = crash_hosts(simulation, [owner])
    assert simulation.run_until(lambda: all(host.process.core.tip.state.is_finished for host in others))
    assert simulation.get_credit(owner) < task_count
    assert simulation.run_until(lambda: all(read_credit(host, owner) == task_count for host in others), 300)


def test_node_that_follows_a_migration_without_its_store_gets_all_credit(monkeypatch):
    old = start_simulation()
    (task_count,) = crash_hosts(old, [old.hosts[5]])
    assert old.run_to_epoch(20)
    old.start_process(old.hosts[5])
    simulation = migrate_simulation(monkeypatch, old, founder_count=5)
    (owner := simulation.hosts[5]).retired_archives = {}
    simulation.restart_process(owner, "empty")
    account = simulation.genesis.predecessor.accounts[5]
    assert account.credit < task_count and simulation.run_until(lambda: owner.process.core.local.node_id, 600)
    assert simulation.run_until(lambda: simulation.get_credit(owner) == task_count, 600)


def test_false_deposits_are_bounded_and_replace_no_proof_of_another_key():
    simulation = start_simulation()
    assert simulation.run_to_epoch(4)
    state, deposits = simulation.monitor.latest_state, ProofDeposits(())
    for epoch in range(1000):
        for node_id in (0, 1):
            deposits.add_proof(state, 0, LateProof(state.get_key_hash(node_id), epoch, 0, b"", bytes(64)))
    assert {item.proof.key_hash for item in deposits.list_deposits()} == {state.get_key_hash(0)}
    assert len(deposits.list_deposits()) == MAX_DEPOSITS_PER_OWNER
    deposits.drop_settled_proofs(state)
    assert len(deposits.list_deposits()) < 16
