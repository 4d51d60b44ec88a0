"""`loom steer remove` keeps the credit of every task up to the ban, and gives none for a later one."""

import pytest
from msgspec.structs import replace

from loom_mesh.api.history import NodeReader
from loom_mesh.chain import credit, registry
from loom_mesh.chain.records import RemoveKey, hash_public_key
from loom_mesh.chain.state import Ban
from loom_mesh.membership import banned_senders
from loom_mesh.membership.banned_senders import PROOF_WINDOW_EPOCHS, BannedSenderFilter
from loom_mesh.network.messages import OperationPush, Poll
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation
from tests.chain.test_open_credit import get_credit
from tests.membership.test_late_credit import crash_hosts, migrate_simulation, start_simulation
from tests.node.test_status_reporter import submit_change


def remove_host(simulation, host):
    """Return the epoch of the ban."""
    submit_change(simulation, RemoveKey(hash_public_key(host.settings.key.public_key)))
    assert simulation.run_until(lambda: host.index in simulation.monitor.latest_state.banned)
    return simulation.monitor.latest_state.banned[host.index].epoch


@pytest.mark.parametrize(
    ("node_count", "period_epochs", "nat_fraction"), [(4, 1, 0), (6, 1, 0), (6, 12, 0), (8, 12, 0.5)]
)
def test_removed_node_gets_credit_up_to_its_ban(monkeypatch, node_count, period_epochs, nat_fraction):
    monkeypatch.setattr(credit, "count_period_epochs", lambda assignment: period_epochs)
    config = create_small_config({"group_count": 1}, node_count=node_count, outbound_only_fraction=nat_fraction)
    simulation = Simulation(config)
    assert simulation.run_to_epoch(14)
    ban_epoch = remove_host(simulation, owner := simulation.hosts[-1])
    assert simulation.run_until(lambda: simulation.monitor.latest_state.epoch > ban_epoch + 40)
    assert simulation.get_credit(owner) == ban_epoch


@pytest.mark.slow
@pytest.mark.parametrize("return_epoch", [60, 60 + PROOF_WINDOW_EPOCHS])
def test_node_that_was_removed_while_offline_proves_its_tasks_when_it_returns(return_epoch):
    simulation = start_simulation()
    (task_count,) = crash_hosts(simulation, [owner := simulation.hosts[-1]])
    task_count = min(task_count, remove_host(simulation, owner))  # The last task follows the ban.
    assert simulation.run_to_epoch(return_epoch)
    assert simulation.get_credit(owner) < task_count
    simulation.start_process(owner)
    assert simulation.run_until(lambda: simulation.get_credit(owner) == task_count, 300)
    assert owner.index not in simulation.monitor.latest_state.registry


@pytest.mark.slow
@pytest.mark.parametrize("event", ["end", "migration", "expiry"])
def test_removed_node_proves_its_tasks_without_getting_the_chain(monkeypatch, event):
    monkeypatch.setattr(banned_senders, "PROOF_WINDOW_EPOCHS", 8)
    monkeypatch.setattr(registry, "EXPIRY_MARGIN_EPOCHS", 24)
    mesh_settings = {"group_count": 1, "era_epochs": 8, "final_epoch": 30 if event == "end" else None}
    simulation = Simulation(create_small_config(mesh_settings, node_count=6))
    (task_count,) = crash_hosts(simulation, [owner := simulation.hosts[-1]])
    task_count, key = min(task_count, remove_host(simulation, owner)), owner.settings.key
    assert simulation.run_until(
        lambda: (state := simulation.monitor.latest_state).is_finished or state.epoch > 60, 3000
    )
    if event == "expiry":
        simulation.admit_host()
        assert simulation.run_until(lambda: not simulation.monitor.latest_state.has_public_key(key.public_key))
    simulation.start_process(owner)
    if event == "migration":
        simulation = migrate_simulation(monkeypatch, simulation, founder_count=5)
        owner = simulation.hosts[-1]
    member, stored_epoch = simulation.hosts[0].process.core, owner.process.core.ledger.state.epoch

    def read_credit():
        return get_credit(NodeReader(member).add_late_credit(member.tip.state), key.public_key)

    assert read_credit() < task_count
    assert simulation.run_until(lambda: read_credit() == task_count, 300)
    simulation.advance_time(60)
    assert (read_credit(), owner.process.core.ledger.state.epoch) == (task_count, stored_epoch)


def test_only_a_removed_node_with_open_credit_may_send_and_only_within_the_window():
    simulation = start_simulation()
    assert simulation.run_to_epoch(5)
    state, poll, sender_filter = (
        replace(simulation.monitor.latest_state, banned={0: Ban("removal", 5)}),
        Poll(0, 0),
        BannedSenderFilter(),
    )
    assert sender_filter.is_allowed(state, 0, poll)
    assert not sender_filter.is_allowed(state, 0, OperationPush(RemoveKey(bytes(16))))
    for late_filter in (sender_filter, BannedSenderFilter()):
        assert not late_filter.is_allowed(replace(state, epoch=state.epoch + PROOF_WINDOW_EPOCHS + 1), 0, poll)
    for changes in ({"banned": {0: Ban("forgery", 5)}}, {"credit_periods": ()}):
        assert not BannedSenderFilter().is_allowed(replace(state, **changes), 0, poll)
