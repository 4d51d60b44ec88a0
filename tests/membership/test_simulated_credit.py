import pytest
from msgspec.structs import replace

from loom_mesh.chain import credit
from loom_mesh.chain.credit_status import iterate_credited_updates
from loom_mesh.chain.reachability import can_connect
from loom_mesh.chain.records import LateProof, Receipt, list_merged_groups
from loom_mesh.membership import pool
from loom_mesh.membership.claims import list_collectors
from loom_mesh.membership.gossip import OperationGossip
from loom_mesh.membership.machine import Membership
from loom_mesh.membership.quotas import Quotas
from loom_mesh.membership.routine_rate import RoutineRate
from loom_mesh.network.messages import OperationPush
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

EXCHANGE_SETTINGS = {"direct": {"max_direct_group_count": 4}, "gossip": {"max_direct_group_count": 0}}


@pytest.fixture(params=[1, 12])
def period_epochs(request, monkeypatch):
    """Long periods are those of a large mesh."""
    monkeypatch.setattr(credit, "count_period_epochs", lambda assignment: request.param)


def start_mesh(mesh_settings, **settings):
    simulation = Simulation(create_small_config({"group_count": 2, "era_epochs": 256} | mesh_settings, **settings))
    assert simulation.run_to_epoch(10)
    return simulation


def assert_merged_tasks_are_credited(simulation, hosts, last_epoch):
    monitor, indices = simulation.monitor, {host.index for host in hosts}
    groups = {
        (event.fields["epoch"], event.host_index): event.fields["group"]
        for event in monitor.records.events
        if event.name == "task_finished"
    }
    merged = {
        (epoch, index)
        for (epoch, index), group in groups.items()
        if index in indices and epoch <= last_epoch and group in list_merged_groups(monitor.chain[epoch].entry.manifest)
    }
    credited = {update for block in monitor.chain.values() for update in iterate_credited_updates(block.state)}
    assert {index for _, index in merged} == indices
    assert merged - credited == credited - groups.keys() == set()
    assert sum(monitor.latest_state.credits) == len(credited)
    assert monitor.records.violations == []


@pytest.mark.parametrize("exchange", EXCHANGE_SETTINGS)
def test_survivors_of_a_group_below_its_threshold_get_all_credit(period_epochs, exchange):
    simulation = start_mesh(EXCHANGE_SETTINGS[exchange], node_count=8)
    era = simulation.monitor.latest_state.assignments[0].era
    assert len(era.groups[0]) - 2 < era.threshold
    for node_id in era.groups[0][:2]:
        simulation.stop_process(simulation.hosts[node_id])
    assert simulation.run_to_epoch(50)
    assert_merged_tasks_are_credited(simulation, [host for host in simulation.hosts if host.process], 20)


def test_members_that_reach_no_collector_get_all_credit():
    simulation = start_mesh({}, node_count=8, outbound_only_fraction=0.875, symmetric_nat_fraction=0.6)
    assert simulation.run_to_epoch(45)
    state = simulation.monitor.latest_state
    groups = [[state.accounts[node].profile.reachability for node in nodes] for nodes in state.assignments[0].groups]
    assert any(not can_connect(min(classes), max(classes)) for classes in groups)
    assert_merged_tasks_are_credited(simulation, simulation.hosts, 25)
    delays = {}
    for epoch, block in sorted(simulation.monitor.chain.items()):
        for update in iterate_credited_updates(block.state):
            delays.setdefault(update, epoch - update[0])
    assert sum(delay > 5 for delay in delays.values()) < 0.05 * len(delays)  # They prove their tasks at once.


@pytest.mark.slow
@pytest.mark.parametrize(("node_count", "leaver_count"), [(4, 1), (10, 1), (10, 5)])
def test_leavers_and_remaining_nodes_get_all_credit(period_epochs, node_count, leaver_count):
    simulation = start_mesh({}, node_count=node_count)
    leavers = simulation.hosts[:leaver_count]
    for host in leavers:
        simulation.request_leave(host)
    assert simulation.run_to_epoch(24)
    assert not any(host.process for host in leavers)
    assert simulation.run_to_epoch(50)
    assert_merged_tasks_are_credited(simulation, simulation.hosts, 24)


def test_mesh_without_faults_needs_no_result_proof():
    simulation = start_mesh({}, node_count=8)
    assert simulation.run_to_epoch(30)
    bodies = [block.entry.body for block in simulation.monitor.chain.values()]
    assert not any(isinstance(operation, LateProof) for body in bodies for operation in body)


def measure_delay_after_leaders_crash(seed):
    simulation, delays = start_mesh({}, node_count=16, seed=seed), {}
    state = simulation.monitor.latest_state
    for node_id in {state.next_leader, *(assignment.leader for assignment in state.assignments)}:
        simulation.stop_process(simulation.hosts[node_id])
    assert simulation.run_to_epoch(24)
    for epoch, block in sorted(simulation.monitor.chain.items()):
        for update in iterate_credited_updates(block.state):
            delays.setdefault(update, epoch - update[0])
    assert len(delays) > 100
    return max(delays.values())


@pytest.mark.slow
def test_credit_arrives_within_five_epochs_although_leaders_crash():
    assert max(map(measure_delay_after_leaders_crash, range(4))) <= 5


def test_credit_arrives_within_five_epochs_although_both_collectors_crash():
    simulation = start_mesh({}, node_count=16)
    state = simulation.monitor.latest_state
    period = replace(state.credit_periods[-1], last_epoch=(epoch := state.epoch + 2))
    collectors = list_collectors(state, period, 0)
    for node_id in collectors:
        simulation.stop_process(simulation.hosts[node_id])
    assert simulation.run_to_epoch(epoch + 5)
    credited = set(iterate_credited_updates(simulation.monitor.chain[epoch + 5].state))
    assert all((epoch, node_id) in credited for node_id in period.members if node_id not in collectors)


def restart_first_host(simulation):
    """Run until 20 epochs after its catch-up."""
    simulation.start_process(host := simulation.hosts[0])
    assert simulation.run_until(lambda: host.process.core.tip.state.epoch >= simulation.monitor.latest_state.epoch)
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 20)


@pytest.mark.slow
def test_node_that_returns_after_its_periods_have_expired_gets_all_credit():
    simulation = start_mesh({}, node_count=8)
    simulation.stop_process(simulation.hosts[0])
    simulation.run_to_epoch(35)
    removal_epoch = simulation.monitor.latest_state.removal_epochs.get(0, 20)  # It can replay later tasks too.
    restart_first_host(simulation)
    assert_merged_tasks_are_credited(simulation, simulation.hosts[:1], min(20, removal_epoch + 2))


@pytest.mark.slow
@pytest.mark.parametrize(("exchange", "return_epoch"), [("direct", 28), ("gossip", 90)])
def test_tasks_before_a_crash_are_credited_whenever_the_node_returns(period_epochs, exchange, return_epoch):
    simulation = start_mesh(EXCHANGE_SETTINGS[exchange], node_count=8)
    simulation.stop_process(simulation.hosts[0])
    events = (event for event in simulation.monitor.records.events if event.host_index == 0)
    last_epoch = max(event.fields["epoch"] for event in events if event.name == "task_finished")
    assert simulation.run_to_epoch(return_epoch)
    restart_first_host(simulation)
    assert_merged_tasks_are_credited(simulation, simulation.hosts[:1], last_epoch)


@pytest.mark.slow
def test_crashed_node_proves_a_last_task_that_its_block_omitted(period_epochs):
    simulation, omitted_epoch = start_mesh({"group_count": 1, "era_epochs": 32}, node_count=5), 14
    for exchange in (host.process.core.exchange for host in simulation.hosts):
        exchange.submit_update = lambda epoch, *arguments, submit=exchange.submit_update: (
            epoch != omitted_epoch and submit(epoch, *arguments)
        )
    assert simulation.run_until(lambda: omitted_epoch in simulation.hosts[0].process.core.membership.results)
    simulation.stop_process(simulation.hosts[0])
    assert simulation.run_to_epoch(48)
    restart_first_host(simulation)
    chain = simulation.monitor.chain
    assert not list_merged_groups(chain[omitted_epoch].entry.manifest)
    assert any((omitted_epoch, 0) in iterate_credited_updates(block.state) for block in chain.values())


def test_deregistered_leaver_rations_the_proofs_that_no_block_takes(monkeypatch):
    simulation = start_mesh({"group_count": 1, "era_epochs": 4}, node_count=5)
    select_body, leaver, pushes = Membership.select_body, simulation.hosts[0], []
    monkeypatch.setattr(
        Membership,
        "select_body",
        lambda *arguments: tuple(item for item in select_body(*arguments) if not isinstance(item, LateProof)),
    )
    (membership := leaver.process.core.membership).send_claims = lambda: None
    assert simulation.run_to_epoch(28)
    simulation.request_leave(leaver)
    assert simulation.run_until(lambda: 0 not in simulation.monitor.latest_state.registry)
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 8)
    with monkeypatch.context() as patch:
        patch.setattr(membership, "_send_message", lambda receivers, message: pushes.append(message))
        assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 16)
    assert 0 < len(pushes) <= 8
    monkeypatch.undo()
    assert simulation.run_until(lambda: not leaver.is_running)
    assert_merged_tasks_are_credited(simulation, [leaver], simulation.monitor.latest_state.epoch)


def test_leaver_of_three_nodes_gets_all_credit(period_epochs):
    simulation = start_mesh({"group_count": 1}, node_count=3)
    simulation.request_leave(simulation.hosts[0])
    assert simulation.run_to_epoch(50) and not simulation.hosts[0].process
    assert_merged_tasks_are_credited(simulation, simulation.hosts, 24)


@pytest.mark.slow
def test_member_keeps_earning_credit_with_few_proofs_after_a_load_spike():
    """It is as fast as the others, so it stays about 15 epochs behind."""
    mesh_settings = {"group_count": 1, "era_epochs": 256}
    simulation = Simulation(create_small_config(mesh_settings, node_count=6, training_seconds=10, epoch_count=80))
    host = simulation.hosts[-1]
    assert simulation.run_to_epoch(8)
    host.job_duration_factor = 6
    assert simulation.run_to_epoch(26)
    host.job_duration_factor = 1
    assert simulation.run_to_epoch(62)
    bodies = (item.entry.body for item in simulation.monitor.chain.values())
    assert simulation.get_credit(host) >= 35
    assert sum(isinstance(operation, LateProof) for body in bodies for operation in body) <= 3


@pytest.mark.parametrize("period_epochs", [12], indirect=True)
def test_leaver_of_a_large_mesh_sends_one_proof_after_its_last_task(period_epochs, monkeypatch):
    monkeypatch.setattr(pool, "count_period_epochs", credit.count_period_epochs)
    simulation = start_mesh({}, node_count=10)
    simulation.request_leave(simulation.hosts[0])
    assert simulation.run_until(lambda: not simulation.hosts[0].process)
    operations = [operation for block in simulation.monitor.chain.values() for operation in block.entry.body]
    proofs = [operation for operation in operations if isinstance(operation, LateProof)]
    assert 0 < len(proofs) <= 2  # Its tasks can lie in two rows of the table of open credit.


def test_tasks_before_a_crash_do_not_expire_while_their_owner_loses_every_draw(monkeypatch):
    """Among 4,000 nodes with full bodies, the probability of a routine operation is 0.1% per epoch."""
    monkeypatch.setattr(RoutineRate, "get_probability", lambda *_: 0)
    simulation = start_mesh({}, node_count=8)
    simulation.stop_process(simulation.hosts[0])
    events = (event for event in simulation.monitor.records.events if event.host_index == 0)
    last_epoch = max(event.fields["epoch"] for event in events if event.name == "task_finished")
    assert simulation.run_to_epoch(35)
    restart_first_host(simulation)
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 8)
    assert_merged_tasks_are_credited(simulation, simulation.hosts[:1], last_epoch)


def is_trusted_credit_prompt(**settings):
    simulation = Simulation(create_small_config({"max_hostile_fraction": 0, "era_epochs": 256}, **settings))
    assert simulation.run_to_epoch(24)
    return all(
        {(epoch, host.index) for host in simulation.hosts}
        <= set(iterate_credited_updates(simulation.monitor.chain[epoch + 5].state))
        for epoch in range(1, 20)
    )


@pytest.mark.parametrize("node_count", [10, pytest.param(16, marks=pytest.mark.slow)])
def test_trusted_mesh_credits_every_task_within_five_epochs(node_count):
    assert is_trusted_credit_prompt(node_count=node_count, training_seconds=10)


@pytest.mark.slow
def test_trusted_mesh_credits_short_tasks_within_five_epochs(request):
    is_prompt = all(is_trusted_credit_prompt(node_count=10, training_seconds=0.5, seed=seed) for seed in range(5))
    reason = "a few receipts take four epochs if the network paces them"
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert is_prompt


def test_leader_includes_an_overdue_receipt_that_exceeds_its_quota(monkeypatch):
    simulation, receipts = start_mesh({}, node_count=8), []
    monkeypatch.setattr(OperationGossip, "submit_operation", lambda _, operation, *__: receipts.append(operation))
    with monkeypatch.context() as patch:
        patch.setattr(OperationGossip, "handle_operation", lambda *_: None)
        assert simulation.run_to_epoch(15)
    receipt = next(item for item in receipts if isinstance(item, Receipt) and item.last_epoch == 11)
    monkeypatch.setattr(Quotas, "has_room", lambda *_: False)
    leader, collector = (host.process.core for host in simulation.hosts[:2])
    leader.membership.handle_message(collector.local.key.transport_key, OperationPush(receipt))
    assert receipt in leader.membership.select_body(leader.tip.state.epoch + 1)
