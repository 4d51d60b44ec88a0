import random
from types import SimpleNamespace

import pytest

from loom_mesh.network.budget import TrafficAccount, TrafficBudget

LIMIT_BYTES = 100_000


@pytest.fixture
def counters():
    return SimpleNamespace(sent_bytes=0, received_bytes=0, count_unsent_bytes=lambda: 0)


@pytest.fixture
def budget(counters):
    budget = TrafficBudget(LIMIT_BYTES, counters)
    for account in TrafficAccount:
        budget.set_quota(account, 5000, 3000)
    return budget


@pytest.mark.parametrize("seed", range(20))
def test_traffic_stays_within_the_limit_in_any_order_of_events(budget, counters, seed):
    """CONSENSUS and TRANSPORT spend exactly their quotas, after all other accounts."""
    generator, reservations = random.Random(seed), {}
    inbound_bytes = 3000 * len(TrafficAccount)
    for key in range(2000):
        account, byte_count = generator.choice(list(TrafficAccount)[2:]), generator.randrange(1, 2000)
        match generator.randrange(4):
            case 0 if budget.try_spend(account, byte_count):
                counters.sent_bytes += byte_count
            case 1 if budget.try_reserve(account, key, byte_count):
                reservations[key] = byte_count
            case 2 if reservations:
                reply_key = generator.choice(list(reservations))
                reply_bytes = generator.randint(0, reservations.pop(reply_key))
                counters.received_bytes += reply_bytes
                budget.release_reservation(reply_key, reply_bytes)
            case 3:
                counters.received_bytes += min(byte_count // 50, inbound_bytes)
                inbound_bytes -= min(byte_count // 50, inbound_bytes)
    for account in (TrafficAccount.TRANSPORT, TrafficAccount.CONSENSUS):
        assert budget.try_spend(account, 5000)
        counters.sent_bytes += 5000
    total_bytes = counters.sent_bytes + counters.received_bytes + inbound_bytes + sum(reservations.values())
    assert 0.99 * LIMIT_BYTES < total_bytes <= LIMIT_BYTES


def test_flood_leaves_each_account_exactly_its_quota(budget, counters):
    counters.received_bytes = 10 * LIMIT_BYTES
    assert budget.try_spend(TrafficAccount.EXCHANGE, 5000)
    assert not budget.try_spend(TrafficAccount.EXCHANGE, 1)


def test_consensus_can_fill_the_window_at_the_expense_of_the_other_quotas(budget, counters):
    counters.received_bytes = 10_000
    byte_count = budget.get_available_bytes(TrafficAccount.CONSENSUS)
    assert budget.try_spend(TrafficAccount.CONSENSUS, byte_count)
    counters.sent_bytes = byte_count
    assert budget.count_window_bytes() == LIMIT_BYTES
    assert not any(budget.try_spend(account, 1) for account in TrafficAccount)


def test_transport_borrows_up_to_its_ceiling_and_the_limit(budget, counters):
    assert budget.get_available_bytes(TrafficAccount.TRANSPORT) == LIMIT_BYTES // 4
    counters.sent_bytes, counters.received_bytes = 80_000, 10_000
    assert budget.get_available_bytes(TrafficAccount.TRANSPORT) == 10_000 - 5000  # Less the quota of CONSENSUS.


def test_open_reservation_counts_against_the_next_window(budget):
    available_bytes = budget.get_available_bytes(TrafficAccount.EXCHANGE)
    assert budget.try_reserve(TrafficAccount.EXCHANGE, "part", 20_000)
    budget.start_window()
    assert budget.get_available_bytes(TrafficAccount.EXCHANGE) == available_bytes - 20_000
    budget.release_reservation("part")
    assert budget.get_available_bytes(TrafficAccount.EXCHANGE) == available_bytes


def test_lag_funds_only_downloads_of_a_resync(budget):
    sync_bytes, resync_bytes = map(budget.get_available_bytes, (TrafficAccount.SYNC, TrafficAccount.RESYNC))
    budget.set_lag(3)
    assert budget.get_available_bytes(TrafficAccount.SYNC) == sync_bytes
    assert budget.get_available_bytes(TrafficAccount.RESYNC) == resync_bytes + 3 * LIMIT_BYTES


def test_exchange_quota_that_fills_the_window_blocks_neither_serving_nor_a_resync(budget):
    budget.set_quota(TrafficAccount.SYNC, 9000, 0)
    budget.set_quota(TrafficAccount.EXCHANGE, LIMIT_BYTES, 20_000)
    assert budget.get_available_bytes(TrafficAccount.SYNC) == 9000
    assert budget.get_available_bytes(TrafficAccount.RESYNC) == 0
    budget.is_resyncing = True
    exchange_bytes = budget.get_available_bytes(TrafficAccount.EXCHANGE)
    assert budget.get_available_bytes(TrafficAccount.RESYNC) == exchange_bytes + 20_000 + 3000  # Inbound quotas.


def test_repairs_get_half_of_the_unused_bytes_once_per_window(budget, counters):
    counters.sent_bytes = 90_000
    assert budget.get_available_bytes(TrafficAccount.EXCHANGE) == 0
    budget.fund_repairs()
    assert budget.try_spend(TrafficAccount.EXCHANGE, 5000)
    budget.fund_repairs()
    assert budget.get_available_bytes(TrafficAccount.EXCHANGE) == 0
