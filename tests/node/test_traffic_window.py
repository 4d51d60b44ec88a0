from types import SimpleNamespace

import pytest

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.planner import create_plan
from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.node.traffic_window import TrafficWindow

EPOCH_SECONDS = 240


@pytest.fixture
def node():
    plan, clock = create_plan(RunConfig(), 32), SimpleNamespace(time=lambda: 0)
    counters = SimpleNamespace(sent_bytes=0, received_bytes=0, count_unsent_bytes=lambda: 0)
    budget = TrafficBudget(plan.usable_traffic_bytes, counters)
    window = TrafficWindow(clock, budget, plan, epoch=5)
    return SimpleNamespace(clock=clock, counters=counters, budget=budget, window=window)


def test_paths_stay_funded_beyond_the_ceiling_of_their_account(node):
    account = TrafficAccount.TRANSPORT
    assert node.budget.try_spend(account, node.budget.get_available_bytes(account))
    assert not node.budget.try_spend(account, 100)
    node.clock.time = lambda: EPOCH_SECONDS
    node.window.refill_upkeep(is_stalled=False)
    assert node.budget.try_spend(account, 100)


@pytest.mark.parametrize("has_timed_out", [False, True])
def test_allowance_renews_two_long_epochs_after_a_timeout(node, has_timed_out):
    if has_timed_out:
        node.window.record_timeout()
    for count in range(3):
        node.clock.time = (count * EPOCH_SECONDS).__float__
        node.window.renew_allowance(EPOCH_SECONDS, certified_epoch=5)
        assert node.budget.is_extended() == (has_timed_out and count == 2)


@pytest.mark.parametrize(("seconds", "is_open"), [(386, False), (387, True)])
def test_overlong_window_reopens_the_exchange_and_still_reports_its_bytes(node, seconds, is_open):
    node.counters.sent_bytes, node.clock.time = 90_000, lambda: seconds
    node.window.restart_overlong_window(EPOCH_SECONDS, max_wait_seconds=387)
    assert node.budget.try_spend(TrafficAccount.EXCHANGE, 10_000) == is_open
    assert node.budget.count_epoch_bytes() == 90_000


def test_renewal_leaves_room_although_votes_have_exceeded_the_limit(node):
    node.counters.sent_bytes = int(1.6 * node.budget.get_limit_bytes())
    node.budget.renew_window(0.5)
    assert node.budget.try_spend(TrafficAccount.TRANSPORT, 10_000)
