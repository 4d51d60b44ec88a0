import random
from types import SimpleNamespace

import pytest

from loom_mesh.chain.byte_table import ViewReserve
from loom_mesh.network.budget import OPENING_BYTES, TrafficAccount, TrafficBudget

LIMIT_BYTES, CAP_BYTES = 100_000, 105_000


@pytest.fixture
def counters():
    return SimpleNamespace(sent_bytes=0, received_bytes=0, count_unsent_bytes=lambda: 0)


@pytest.fixture
def budget(counters):
    return TrafficBudget(LIMIT_BYTES, counters)


@pytest.mark.parametrize("reserve_bytes", [0, 10_000])
@pytest.mark.parametrize("seed", range(20))
def test_no_account_spends_beyond_the_cap_in_any_order_of_events(budget, counters, seed, reserve_bytes):
    budget.set_view_reserve(reserve_bytes)
    generator, reservations = random.Random(seed), {}
    for key in range(2000):
        account, byte_count, is_spent = generator.choice(list(TrafficAccount)), generator.randrange(1, 2000), False
        match generator.randrange(5):
            case 0 if is_spent := budget.try_spend(account, byte_count):
                counters.sent_bytes += byte_count
            case 1 if is_spent := budget.try_reserve(account, key, byte_count):
                reservations[key] = byte_count
            case 2 if reservations:
                reply_key = generator.choice(list(reservations))
                reply_bytes = generator.randint(0, reservations.pop(reply_key))
                counters.received_bytes += reply_bytes
                budget.release_reservation(reply_key, reply_bytes)
            case 3 if budget.find_closed_account() is None:
                counters.received_bytes += byte_count
            case 4:
                budget.refill_upkeep()
        max_bytes = LIMIT_BYTES if account >= TrafficAccount.RESYNC else CAP_BYTES - 1
        assert not is_spent or budget.count_window_bytes() + sum(reservations.values()) <= max_bytes
    assert 0.97 * LIMIT_BYTES < budget.count_window_bytes() + sum(reservations.values()) < CAP_BYTES


def test_accounts_close_in_reverse_order_of_urgency_whatever_the_guarantee(budget, counters):
    closed_accounts, budget.sync_guarantee_bytes = {}, LIMIT_BYTES
    budget.set_view_reserve(20_000)
    for counters.sent_bytes in range(0, LIMIT_BYTES, 500):
        closed_accounts[budget.find_closed_account()] = None
        is_open = [budget.get_available_bytes(account) > 0 for account in TrafficAccount]
        assert is_open == sorted(is_open, reverse=True)
    assert is_open[0] and not any(is_open[1:])
    names = " ".join(account.name for account in closed_accounts if account)
    assert names == "EXCHANGE SYNC POLLING CONSENSUS RELAYING DECISION"


def test_flood_from_many_peers_leaves_room_for_control_messages(budget, counters):
    counters.received_bytes = 10 * LIMIT_BYTES
    assert budget.get_available_bytes(TrafficAccount.TRANSPORT) == LIMIT_BYTES // 4


def test_flood_beyond_the_quota_of_a_peer_takes_nothing_from_any_account(budget, counters):
    available_bytes = list(map(budget.get_available_bytes, TrafficAccount))
    counters.received_bytes = 10 * LIMIT_BYTES
    budget.exclude_dropped(10 * LIMIT_BYTES)
    assert budget.find_closed_account() is None
    assert list(map(budget.get_available_bytes, TrafficAccount)) == available_bytes


@pytest.mark.parametrize("account", [TrafficAccount.DECISION, TrafficAccount.CONSENSUS])
def test_votes_lose_their_credit_while_the_window_still_holds_one_from_each_sender(budget, counters, account):
    closing_bytes = []
    for budget.voter_exposure_bytes in (5000, 10_000):
        counters.received_bytes = 0
        while (budget.find_closed_account() or TrafficAccount.EXCHANGE) > account:
            counters.received_bytes += 100
        closing_bytes.append(counters.received_bytes + budget.voter_exposure_bytes)
    assert closing_bytes[1] <= closing_bytes[0] <= 0.975 * LIMIT_BYTES


def test_overdue_window_opens_few_paths_and_keeps_the_last_for_votes(budget):
    def count_openings(account):
        count = 0
        while count < 100 and budget.can_open_path(account):
            budget.record_opening()
            count += 1
        return count

    assert count_openings(TrafficAccount.BLOCK_DATA) == 100
    budget.is_overdue = True
    accounts = TrafficAccount.SYNC, TrafficAccount.BLOCK_DATA, TrafficAccount.POLLING, TrafficAccount.DECISION
    counts = list(map(count_openings, accounts))
    assert counts[0] == 0 < min(counts[1:]) and sum(counts) * OPENING_BYTES < LIMIT_BYTES / 8
    budget.renew_window()
    assert count_openings(TrafficAccount.SYNC) == 100


def test_window_beyond_the_cap_refuses_no_vote(budget, counters):
    counters.sent_bytes = counters.received_bytes = int(0.52 * LIMIT_BYTES)
    assert budget.find_closed_account() is TrafficAccount.DECISION
    assert not budget.try_spend(TrafficAccount.CONSENSUS, 100)
    counters.received_bytes += LIMIT_BYTES // 50
    assert budget.find_closed_account() is TrafficAccount.TRANSPORT
    assert budget.try_spend(TrafficAccount.CONSENSUS, 100)


def test_window_after_an_overrun_keeps_the_cap(budget, counters):
    run_windows(budget, counters, [2 * CAP_BYTES])
    counters.sent_bytes += LIMIT_BYTES
    assert not budget.try_spend(TrafficAccount.CONSENSUS, 100)
    assert budget.find_closed_account() is TrafficAccount.DECISION


@pytest.mark.parametrize("sent_bytes", [LIMIT_BYTES, 3 * LIMIT_BYTES])
def test_renewal_frees_half_of_the_limit_and_keeps_the_reserve(budget, counters, sent_bytes):
    budget.set_view_reserve(20_000)
    counters.sent_bytes = sent_bytes
    budget.renew_window()
    assert budget.get_available_bytes(TrafficAccount.RETRY) == LIMIT_BYTES // 2 - 11_000
    assert 0 < budget.get_available_bytes(TrafficAccount.EXCHANGE) <= LIMIT_BYTES // 2 - 20_000


def test_upkeep_funds_polls_in_a_full_window_but_not_beyond_the_cap(budget, counters):
    budget.set_view_reserve(10_000)
    counters.sent_bytes = LIMIT_BYTES - 1500
    budget.refill_upkeep()
    assert budget.try_spend(TrafficAccount.POLLING, 1500)
    assert not budget.try_spend(TrafficAccount.POLLING, 1)
    counters.sent_bytes = CAP_BYTES - 500
    budget.refill_upkeep()
    assert not budget.try_spend(TrafficAccount.POLLING, 1)


def test_open_reservation_counts_against_the_next_window(budget):
    available_bytes = budget.get_available_bytes(TrafficAccount.EXCHANGE)
    assert budget.try_reserve(TrafficAccount.EXCHANGE, "part", 20_000)
    budget.start_window()
    assert budget.get_available_bytes(TrafficAccount.EXCHANGE) == available_bytes - 20_000
    budget.release_reservation("part")
    assert budget.get_available_bytes(TrafficAccount.EXCHANGE) == available_bytes


def test_lag_funds_only_downloads_of_a_resync(budget):
    sync_bytes, resync_bytes = map(budget.get_available_bytes, (TrafficAccount.SYNC, TrafficAccount.RESYNC))
    budget.lag_epoch_count = 3
    assert budget.get_available_bytes(TrafficAccount.SYNC) == sync_bytes
    assert budget.get_available_bytes(TrafficAccount.RESYNC) == resync_bytes + 3 * LIMIT_BYTES


def run_windows(budget, counters, byte_counts):
    for byte_count in byte_counts:
        counters.sent_bytes += byte_count
        budget.start_window()


def test_serving_leaves_the_reserve_and_the_rest_of_a_usual_epoch(budget, counters):
    budget.set_view_reserve(20_000)
    run_windows(budget, counters, [50_000, 50_000, 90_000, 50_000, 10_000])
    for counters.received_bytes, spare_bytes in ((0, 30_000), (50_000, 30_000), (60_000, 20_000)):
        assert budget.get_available_bytes(TrafficAccount.SYNC) == budget.count_spare_bytes() == spare_bytes


def test_served_bytes_do_not_count_as_usual_traffic(budget, counters):
    for _ in range(5):
        assert budget.try_spend(TrafficAccount.SYNC, 30_000)
        run_windows(budget, counters, [50_000])
    assert budget.count_spare_bytes() == LIMIT_BYTES - 20_000


def test_exchange_that_fills_the_window_blocks_neither_serving_nor_a_resync(budget, counters):
    run_windows(budget, counters, [LIMIT_BYTES] * 5)
    budget.sync_guarantee_bytes = 9000
    assert budget.get_available_bytes(TrafficAccount.SYNC) == 9000
    assert budget.get_available_bytes(TrafficAccount.RESYNC) == LIMIT_BYTES


@pytest.mark.parametrize("inbound_bytes", [0, 90_000])
def test_traffic_of_earlier_windows_takes_nothing_from_uploads(budget, counters, inbound_bytes):
    budget.set_view_reserve(20_000)
    for _ in range(5):
        counters.received_bytes += inbound_bytes
        budget.start_window()
    assert budget.try_spend(TrafficAccount.EXCHANGE, 44_000)
    counters.sent_bytes += 44_000
    assert budget.get_available_bytes(TrafficAccount.EXCHANGE) == 0
    assert budget.get_available_bytes(TrafficAccount.BLOCK_DATA) == 45_000


def test_operations_keep_their_guarantee_in_a_window_without_spare_bytes(budget, counters):
    run_windows(budget, counters, [LIMIT_BYTES] * 5)
    assert budget.get_available_bytes(TrafficAccount.MEMBERSHIP) == 0.16 * LIMIT_BYTES


def test_datagrams_for_the_previous_process_count_only_in_the_first_window_and_within_a_bound(budget):
    counted_bytes = []
    for _ in range(2):
        for _ in range(1000):
            budget.record_undecryptable(1000)
        counted_bytes.append(LIMIT_BYTES - budget.get_available_bytes(TrafficAccount.BLOCK_DATA))
        budget.start_window()
    assert counted_bytes == [15_000, 0]


def test_other_roles_lower_the_room_for_uploads_but_repairs_do_not(budget, counters):
    budget.set_view_reserve(25_000)
    room_bytes = []
    for role_bytes, repair_bytes in ((30_000, 0), (30_000, 25_000), (50_000, 0), (90_000, 0)):
        for _ in range(7):
            assert budget.try_spend(TrafficAccount.BLOCK_DATA, repair_bytes)
            run_windows(budget, counters, [role_bytes + repair_bytes])
        room_bytes.append(budget.count_upload_room())
    assert room_bytes == [50_000, 50_000, 30_000, 10_000]


def test_new_role_takes_the_spare_bytes_before_its_traffic_is_measured(budget):
    budget.set_view_reserve(30_000)
    assert budget.get_available_bytes(TrafficAccount.SYNC) == 30_000
    budget.role_bytes = 65_000
    assert budget.get_available_bytes(TrafficAccount.SYNC) == 5000


def test_aggregator_reports_the_votes_that_arrive_after_their_revocation(budget, counters):
    budget.set_view_reserve(30_000)
    budget.voter_exposure_bytes, counters.received_bytes = 8000, 90_000
    assert budget.find_closed_account() is TrafficAccount.DECISION
    assert budget.get_available_bytes(TrafficAccount.DECISION) == 6400
    assert not budget.get_available_bytes(TrafficAccount.RELAYING)


def test_public_node_closes_earlier_once_it_is_overdue(budget, counters):
    budget.set_view_reserve(30_000)
    budget.contact_exposure_bytes, counters.received_bytes = 5000, 90_000
    assert budget.find_closed_account() is TrafficAccount.RELAYING
    budget.is_overdue = True
    assert budget.find_closed_account() is TrafficAccount.DECISION


@pytest.mark.parametrize("name", ["RELAYING", "MEMBERSHIP", "BLOCK_DATA", "SYNC", "EXCHANGE"])
def test_bytes_that_other_nodes_can_carry_leave_the_whole_reserve_of_an_aggregator(budget, counters, name):
    budget.set_view_reserve(30_000)
    budget.node_reserve, budget.sync_guarantee_bytes = ViewReserve(12_000, 30_000), LIMIT_BYTES
    counters.sent_bytes, budget.is_overdue = 55_000, True
    assert budget.get_available_bytes(TrafficAccount[name]) == 5000
    counters.sent_bytes = 60_000
    assert budget.find_closed_account() is TrafficAccount.BLOCK_DATA
    assert budget.try_spend(TrafficAccount.CONSENSUS, 1000) and not budget.try_spend(TrafficAccount[name], 1)


def test_aggregator_whose_overdue_vote_lacks_a_part_may_spend_its_reserve_on_it(budget, counters):
    budget.set_view_reserve(30_000)
    budget.node_reserve, budget.is_overdue, counters.sent_bytes = ViewReserve(12_000, 30_000), True, 85_000
    budget.set_lacking_block_data(True)
    assert budget.find_closed_account() > TrafficAccount.BLOCK_DATA
    assert budget.get_available_bytes(TrafficAccount.BLOCK_DATA) == 5000


def test_later_parts_and_operations_leave_room_for_the_due_ones(budget, counters):
    budget.set_view_reserve(30_000)
    budget.due_bytes, counters.received_bytes = 15_000, 68_000
    assert budget.find_closed_account() is TrafficAccount.BLOCK_DATA
    assert budget.get_available_bytes(TrafficAccount.MEMBERSHIP) == 500
