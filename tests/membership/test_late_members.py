"""In long periods, the members that train behind share one receipt, and the others do not wait for it."""

from types import SimpleNamespace

import pytest

from loom_mesh.chain import credit
from loom_mesh.chain.credit_status import iterate_credited_updates
from loom_mesh.chain.records import LateProof, Receipt
from loom_mesh.membership import pool
from loom_mesh.membership.claims import ClaimCollector, list_collectors
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation
from tests.chain.conftest import ChainBuilder
from tests.chain.test_credit_and_bans import create_receipt, sign_tally
from tests.chain.test_result_proofs import append_blocks

PERIOD_EPOCHS = 16  # The only group's first period ends with this epoch.
NODE_COUNT = 10
ATTEMPT_EPOCHS = 2 + credit.RECEIPT_DELAY_EPOCHS


@pytest.fixture
def simulation(monkeypatch):
    for module in credit, pool:
        monkeypatch.setattr(module, "count_period_epochs", lambda assignment: PERIOD_EPOCHS)
    monkeypatch.setattr(credit, "CLAIMS_PER_EPOCH", NODE_COUNT // 2)
    mesh_settings = {"group_count": 1, "era_epochs": 256}
    return Simulation(create_small_config(mesh_settings, node_count=NODE_COUNT, training_seconds=10))


def list_operations(simulation, kind):
    return [item for block in simulation.monitor.chain.values() for item in block.entry.body if isinstance(item, kind)]


def list_receipts(simulation):
    return [item for item in list_operations(simulation, Receipt) if item.last_epoch == PERIOD_EPOCHS]


def find_credit_delays(simulation):
    """Return the epochs from the end of the first period to its complete credit, by node."""
    delays = {}
    for epoch, block in sorted(simulation.monitor.chain.items()):
        updates = set(iterate_credited_updates(block.state))
        for node_id in range(NODE_COUNT):
            if all((task, node_id) in updates for task in range(1, PERIOD_EPOCHS + 1)):
                delays.setdefault(node_id, epoch - PERIOD_EPOCHS)
    return delays


def drop_claims(simulation, monkeypatch, max_count):
    """Each collector of the first attempt loses the first `max_count` claims of one member. Return its id."""
    assert simulation.run_to_epoch(PERIOD_EPOCHS)
    state = simulation.monitor.latest_state
    (period,) = state.credit_periods
    collectors, add_claim = list_collectors(state, period, 0), ClaimCollector.add_claim
    member = next(node_id for node_id in period.members[1::2] if node_id not in collectors)
    remaining_counts = dict.fromkeys(collectors, max_count)

    def add_other_claim(collector, local, sender, claim):
        if sender == member and remaining_counts.get(local.node_id):
            remaining_counts[local.node_id] -= 1
        else:
            add_claim(collector, local, sender, claim)

    monkeypatch.setattr(ClaimCollector, "add_claim", add_other_claim)
    return member


def test_members_with_different_backlogs_share_one_further_receipt(simulation):
    assert simulation.run_to_epoch(6)
    late_hosts = simulation.hosts[-3:]
    for host, factor in zip(late_hosts, (3, 5, 8), strict=True):
        host.job_duration_factor = factor
    assert simulation.run_to_epoch(PERIOD_EPOCHS + 2)
    for host in late_hosts:
        host.job_duration_factor = 1
    assert simulation.run_to_epoch(PERIOD_EPOCHS + credit.MAX_ATTEMPT_COUNT * ATTEMPT_EPOCHS)
    delays = find_credit_delays(simulation)
    assert len(delays) == NODE_COUNT and len(list_receipts(simulation)) == 2
    assert {node_id for node_id, delay in delays.items() if delay > ATTEMPT_EPOCHS} == {
        host.index for host in late_hosts
    }
    assert not list_operations(simulation, LateProof)


def test_task_that_is_finished_in_time_is_credited_within_the_promised_delay(simulation):
    """The delay is `count_credit_delay_epochs`, which is 39 among 4,000 nodes."""
    assert simulation.run_to_epoch(6)
    host = simulation.hosts[-1]
    assert 1 in host.process.core.membership.results
    host.job_duration_factor = 3
    assert simulation.run_to_epoch(PERIOD_EPOCHS + 2)
    host.job_duration_factor = 1
    assert simulation.run_until(lambda: simulation.get_credit(host))
    chain = simulation.monitor.chain
    epoch = min(epoch for epoch, block in chain.items() if (1, host.index) in iterate_credited_updates(block.state))
    max_delay_epochs = credit.count_credit_delay_epochs(chain[1].state.assignments[0])
    assert epoch - 1 <= max_delay_epochs


def test_one_lost_claim_costs_no_further_receipt(simulation, monkeypatch):
    drop_claims(simulation, monkeypatch, max_count=1)
    assert simulation.run_to_epoch(PERIOD_EPOCHS + ATTEMPT_EPOCHS)
    assert len(find_credit_delays(simulation)) == NODE_COUNT and len(list_receipts(simulation)) == 1


def test_member_that_keeps_pace_and_is_omitted_does_not_wait_for_the_late_attempt(simulation, monkeypatch):
    member = drop_claims(simulation, monkeypatch, max_count=1000)
    assert simulation.run_to_epoch(PERIOD_EPOCHS + 2 * ATTEMPT_EPOCHS)
    assert ATTEMPT_EPOCHS < find_credit_delays(simulation)[member] <= 2 * ATTEMPT_EPOCHS


@pytest.mark.parametrize("newcomer_count", [0, 4, 15])
def test_oldest_task_of_4000_nodes_waits_at_most_39_epochs(newcomer_count):
    """Among 4,000 real nodes, 98% of the first receipts were final within nine blocks of their last claims."""
    era = SimpleNamespace(group_count=64, candidate_count=4000)
    assignment = SimpleNamespace(era=era, groups=[range(63 + newcomer_count)])
    last_claim_offset = credit.count_claim_epochs(63 + newcomer_count) - 1
    assert credit.count_period_epochs(assignment) - 1 + last_claim_offset + 9 <= 39
    assert credit.count_credit_delay_epochs(assignment) == 39


def test_receipt_of_the_last_attempt_can_take_another_attempt_to_reach_its_block(simulation):
    chain = ChainBuilder(NODE_COUNT, group_count=1, era_epochs=256)
    append_blocks(chain, PERIOD_EPOCHS + (credit.MAX_ATTEMPT_COUNT + 1) * ATTEMPT_EPOCHS - 2)
    period = chain.state.credit_periods[0]
    assert period.last_epoch == PERIOD_EPOCHS
    assert chain.append_block(create_receipt(chain, period, 1)).credits[period.members[0]] == PERIOD_EPOCHS


def test_receipt_that_completes_two_members_has_the_priority_of_a_first_one(simulation):
    chain = ChainBuilder(NODE_COUNT, group_count=1, era_epochs=256)
    append_blocks(chain, PERIOD_EPOCHS)
    (period,) = chain.state.credit_periods
    tally = credit.create_tally(period, dict.fromkeys(range(2), period.epoch_mask >> 1))
    state = chain.append_block(sign_tally(chain, period, tally))
    assert [pool._is_minor_receipt(state, create_receipt(chain, period, mask)) for mask in (1, 3)] == [True, False]
