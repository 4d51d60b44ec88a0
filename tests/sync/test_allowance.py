import itertools

import pytest

from loom_mesh.sync.allowance import REPEAT_SHARE, DownloadAllowance
from loom_mesh.sync.budget import SpareBudget
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

BLOB_BYTES = 4000
UNIQUE_INDICES = itertools.count()


@pytest.fixture
def context():
    return Simulation(create_small_config(node_count=4)).hosts[0].process.core.context


def create_budget(context, inbound_bytes=0):
    return SpareBudget(context, lambda: inbound_bytes, lambda: None)


def request_until_refused(allowance, key=None):
    """Return the bytes requested from distinct servers, none of which replies."""
    for request_count in range(1000):
        server_key = next(UNIQUE_INDICES).to_bytes(32)
        keys = [key or server_key]
        if not allowance.allows_request(keys, BLOB_BYTES):
            return request_count * BLOB_BYTES
        allowance.add_request((server_key, keys[0]), keys, BLOB_BYTES)
    raise AssertionError("the allowance refused none of 1000 requests")


@pytest.mark.parametrize("epoch_count", [1, 2, 10])
def test_unanswered_requests_fit_the_cap_of_the_covered_epochs(context, epoch_count):
    allowance = DownloadAllowance(context, create_budget(context))
    allowance.extend_to_epoch(epoch_count)
    assert 0.6 < request_until_refused(allowance) / (epoch_count * context.plan.traffic_cap_bytes) < 0.8


def test_open_requests_count_against_the_next_window(context):
    budget = create_budget(context)
    allowance = DownloadAllowance(context, budget)
    assert request_until_refused(allowance)
    budget.start_window(is_live=True)
    allowance.reset(1)
    assert request_until_refused(allowance) == 0 and not allowance.is_exhausted()


def test_repeated_requests_are_bounded_however_many_epochs_are_covered(context):
    allowance = DownloadAllowance(context, create_budget(context))
    allowance.extend_to_epoch(100)
    repeated_bytes = request_until_refused(allowance, key=b"k" * 32) - BLOB_BYTES
    assert 0 < repeated_bytes <= REPEAT_SHARE * context.plan.traffic_cap_bytes


def test_serving_leaves_room_for_the_missing_parts_of_the_live_epoch(context):
    assert create_budget(context).fits_batch(BLOB_BYTES)
    assert not create_budget(context, int(0.85 * context.plan.traffic_cap_bytes)).fits_batch(BLOB_BYTES)


def test_own_download_renews_no_spare_traffic(context):
    budget = create_budget(context)
    budget.charge_bytes(BLOB_BYTES)
    spare_bytes = budget.get_spare_bytes()
    for _ in range(4):
        budget.extend_download_window()
        assert budget.get_spare_bytes() == spare_bytes
