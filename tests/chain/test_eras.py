import itertools

import pytest
from msgspec.structs import replace

from loom_mesh.chain.candidates import LAG_EPOCHS
from loom_mesh.chain.eras import MAX_EARLY_DRAW_COUNT, NOTICE_EPOCHS
from loom_mesh.chain.forgery_budget import compute_early_limit
from loom_mesh.chain.genesis import create_member
from loom_mesh.chain.reachability import OUTBOUND_ONLY
from loom_mesh.chain.thresholds import compute_tail_probability
from loom_mesh.chain.transition import ChainRules
from loom_mesh.migration.live import inherit_current_run
from loom_mesh.migration.successor import derive_successor


def get_latest_era(chain):
    return chain.state.assignments[-1].era


def advance_to_assignment(chain, epoch):
    while chain.state.assignments[-1].epoch < epoch:
        chain.append_block(signer_count=len(chain.state.registry) * 3 // 4 + 1)


def deplete_group(chain):
    """Leave the first group exactly its threshold."""
    era = get_latest_era(chain)
    leavers = era.groups[0][era.threshold :]
    chain.append_block(chain.create_departure(*leavers))
    return leavers


@pytest.mark.parametrize(("node_count", "era_epochs", "notice_epochs"), [(64, 128, 16), (1000, 32, 8)])
def test_scheduled_era_starts_as_it_was_announced(create_chain, node_count, era_epochs, notice_epochs):
    chain = create_chain(node_count, era_epochs=era_epochs)
    first = get_latest_era(chain)
    advance_to_assignment(chain, era_epochs - notice_epochs)
    assert chain.state.next_era is None
    announced = chain.append_block().next_era
    assert announced.start_epoch == era_epochs + 1 and announced.groups != first.groups
    chain.append_block(chain.create_departure(1, 2, 3), chain.create_presence(4, reachability=OUTBOUND_ONLY))
    advance_to_assignment(chain, era_epochs)
    assert (get_latest_era(chain), chain.state.next_era) == (first, announced)
    assert chain.append_block().next_era is None and get_latest_era(chain) == announced


def test_departures_after_the_seed_is_known_select_no_other_cut_and_no_lower_threshold(create_chain):
    chain = create_chain(256, era_epochs=32, final_epoch=1000)
    advance_to_assignment(chain, 28)
    parent, expected = chain.state, chain.append_block().next_era
    interleaved = list(itertools.chain(*zip(*expected.groups, strict=False)))  # So that every group stays viable.
    for leaver_count in (1, 9, 20, 38):
        chain.state, leavers = parent, interleaved[:leaver_count]
        era = chain.append_block(chain.create_departure(*leavers)).next_era
        assert era.groups == tuple(tuple(node for node in group if node not in leavers) for group in expected.groups)
        assert era.threshold >= expected.threshold
    chain.state = parent
    era = chain.append_block(chain.create_departure(*expected.groups[0][expected.threshold :])).next_era
    assert era.group_count < expected.group_count and era.threshold > expected.threshold  # The limit of an early draw.


def test_early_draw_has_the_strict_limit_and_keeps_the_schedule(create_chain):
    chain = create_chain(300, era_epochs=48, final_epoch=1000)
    advance_to_assignment(chain, 24)
    chain.append_block(chain.create_departure(*range(110)))
    era = get_latest_era(chain)
    assert era.start_epoch == 25
    # All 45 hostile candidates may be among the 190 that remain.
    tail = compute_tail_probability(190 - 28 + 45, 45, max(map(len, era.groups)), era.threshold)
    assert era.threshold > 28 or era.group_count * tail <= compute_early_limit(chain.genesis.config.mesh, 25, 64)
    advance_to_assignment(chain, 49)
    assert (get_latest_era(chain).start_epoch, get_latest_era(chain).early_draw_count) == (49, 0)


def test_healthy_groups_outlast_the_departure_of_a_quarter(create_chain):
    chain = create_chain(256)
    era = get_latest_era(chain)
    advance_to_assignment(chain, 20)
    chain.append_block(chain.create_departure(*itertools.chain(*(group[:7] for group in era.groups))))
    advance_to_assignment(chain, 60)
    assert get_latest_era(chain) == era


def test_depleted_group_causes_a_limited_number_of_announced_draws(create_chain):
    chain, start_epochs = create_chain(128, era_epochs=256), []
    for epoch in (20, 60, 100):
        advance_to_assignment(chain, epoch)
        era, leavers = get_latest_era(chain), deplete_group(chain)
        assert get_latest_era(chain) == era
        advance_to_assignment(chain, epoch + 1 + NOTICE_EPOCHS)
        start_epochs.append(get_latest_era(chain).start_epoch)
        chain.append_block(*map(chain.create_presence, leavers))
    assert start_epochs == [37, 77, 77] and get_latest_era(chain).early_draw_count == MAX_EARLY_DRAW_COUNT


def test_announced_era_is_replaced_after_a_mass_departure(create_chain):
    chain = create_chain(128, era_epochs=32)
    advance_to_assignment(chain, 30)
    assert chain.state.next_era is not None
    chain.append_block(chain.create_departure(*range(60)))
    advance_to_assignment(chain, 33)
    era = get_latest_era(chain)
    assert era.start_epoch == 33 and sorted(itertools.chain(*era.groups)) == list(chain.state.registry)


def test_founders_that_correct_their_reachability_keep_their_groups(create_chain):
    chain = create_chain(256)
    first = get_latest_era(chain)
    chain.append_block(*(chain.create_presence(node_id, reachability=OUTBOUND_ONLY) for node_id in range(6)))
    advance_to_assignment(chain, LAG_EPOCHS)
    era = get_latest_era(chain)
    assert era.links != first.links and (era.groups, era.threshold) == (first.groups, first.threshold)


def test_corrections_by_a_fiftieth_of_the_founders_start_no_era(create_chain):
    chain = create_chain(256)
    chain.append_block(*(chain.create_presence(node_id, reachability=OUTBOUND_ONLY) for node_id in range(5)))
    advance_to_assignment(chain, LAG_EPOCHS + 4)
    assert get_latest_era(chain).start_epoch == 1


def test_founder_that_stays_away_from_a_successor_reorders_nobody(create_chain):
    chain, orders = create_chain(128), []
    members = [create_member(key, str(index), ("127.0.0.1", 1000 + index)) for index, key in enumerate(chain.keys)]
    for founders in (members, members[1:]):
        genesis = derive_successor(inherit_current_run(chain.genesis, chain.state), founders, scheme=chain.scheme)
        era = ChainRules(replace(genesis, seed=b"seed"), chain.scheme).create_initial_state().assignments[0].era
        orders.append([founders[node_id] for node_id in itertools.chain(*era.groups)])
        assert era.threshold > chain.genesis.plan.threshold
    assert [member for member in orders[0] if member != members[0]] == orders[1]


def test_trusted_mesh_has_one_group_per_node_also_after_a_departure(create_chain):
    chain = create_chain(8, max_hostile_fraction=0, era_epochs=8)
    assert (list(map(len, get_latest_era(chain).groups)), get_latest_era(chain).threshold) == ([1] * 8, 1)
    chain.append_block(chain.create_departure(5))
    advance_to_assignment(chain, 9)
    assert sorted(get_latest_era(chain).groups) == [(node_id,) for node_id in chain.state.registry]


@pytest.mark.parametrize(("node_count", "leaver_count"), [(5, 1), (20, 5)])
def test_departures_from_a_trusted_mesh_start_one_era(create_chain, node_count, leaver_count):
    chain = create_chain(node_count, max_hostile_fraction=0.0)
    advance_to_assignment(chain, 2 * LAG_EPOCHS)
    chain.append_block(chain.create_departure(*range(leaver_count)))
    start_epochs = {chain.append_block().assignments[-1].era.start_epoch for _ in range(2 * LAG_EPOCHS)}
    assert len(chain.state.registry) == node_count - leaver_count and len(start_epochs - {1}) == 1
