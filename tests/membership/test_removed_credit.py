"""`loom steer remove` keeps the credit of every task up to the ban, and gives none for a later one."""

import pytest
from msgspec.structs import replace

from loom_mesh.chain import credit
from loom_mesh.chain.records import RemoveKey, hash_public_key
from loom_mesh.chain.state import Ban
from loom_mesh.membership.banned_senders import PROOF_WINDOW_EPOCHS, BannedSenderFilter
from loom_mesh.network.messages import Poll, Submission
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation
from tests.membership.test_late_credit import crash_hosts, start_simulation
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


@pytest.mark.parametrize("return_epoch", [60, 60 + PROOF_WINDOW_EPOCHS])
def test_node_that_was_removed_while_offline_proves_its_tasks_when_it_returns(return_epoch, request):
    simulation = start_simulation()
    (task_count,) = crash_hosts(simulation, [owner := simulation.hosts[-1]])
    task_count = min(task_count, remove_host(simulation, owner))  # The last task follows the ban.
    assert simulation.run_to_epoch(return_epoch)
    assert simulation.get_credit(owner) < task_count
    simulation.start_process(owner)
    if return_epoch > PROOF_WINDOW_EPOCHS:
        reason = "a proof needs the chain, which a removed key gets only for a limited time"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert simulation.run_until(lambda: simulation.get_credit(owner) == task_count, 300)
    assert owner.index not in simulation.monitor.latest_state.registry


def test_only_a_removed_node_with_open_credit_may_send_and_only_within_the_window():
    simulation = start_simulation()
    assert simulation.run_to_epoch(5)
    state, poll, sender_filter = (
        replace(simulation.monitor.latest_state, banned={0: Ban("removal", 5)}),
        Poll(0, 0),
        BannedSenderFilter(),
    )
    assert sender_filter.is_allowed(state, 0, poll)
    assert not sender_filter.is_allowed(state, 0, Submission(RemoveKey(bytes(16))))
    for late_filter in (sender_filter, BannedSenderFilter()):
        assert not late_filter.is_allowed(replace(state, epoch=state.epoch + PROOF_WINDOW_EPOCHS + 1), 0, poll)
    for changes in ({"banned": {0: Ban("forgery", 5)}}, {"credit_periods": ()}, {"has_left_protocol_1": False}):
        assert not BannedSenderFilter().is_allowed(replace(state, **changes), 0, poll)
