"""Colluding leaders try every input that they control on the real state transition, and keep the best outcome."""

import itertools
import random

import pytest

from loom_mesh.chain.assignment import MAX_OMISSION_COUNT
from loom_mesh.chain.candidates import LAG_EPOCHS
from loom_mesh.chain.reachability import OUTBOUND_ONLY
from loom_mesh.chain.thresholds import FIRST_EMPTY_VIEW, compute_quorum, compute_tail_probability, count_hostile_nodes


def select_steering_attendance(chain, hostile, generator):
    """Omit the heartbeats that make colluders lead, and then those of the nodes that are closest to eviction."""
    state, assignment = chain.state, chain.state.recent[-1].assignment
    spare_count = len(assignment.registry) - compute_quorum(len(assignment.registry))
    victims = sorted(set(state.registry) - hostile, key=lambda node_id: -state.missed_heartbeats.get(node_id, 0))
    outcomes, obstacles = [], []
    for _ in range(16):
        attendance = chain.create_attendance(list(dict.fromkeys(obstacles + victims))[:spare_count])
        successor = chain.rules.apply_entry(state, chain.create_entry((attendance,), signer_count=1))
        leaders = {successor.assignments[-1].leader, successor.next_leader}
        outcomes.append((len(leaders & hostile), attendance))
        obstacles += [*(leaders - hostile), generator.choice(victims)]
    return max(outcomes, key=lambda outcome: outcome[0])[1]


def test_leaders_that_select_heartbeats_gain_no_turn_and_evict_nobody(create_chain):
    chain, hostile, generator = create_chain(60), set(range(6)), random.Random(0)
    control = create_chain(60)
    for _ in range(150):
        assert chain.state.assignments[0].leader == control.state.assignments[0].leader
        control.append_block()
        if chain.state.epoch and chain.state.assignments[0].leader in hostile:
            chain.append_block(select_steering_attendance(chain, hostile, generator))
            assert chain.state.missed_heartbeats
        else:
            chain.append_block(chain.create_attendance([], chain.state.epoch or 1))
    assert len(chain.state.registry) == 60


def test_departures_shift_nobody_in_any_draw(create_chain):
    leavers, draws = {0, 7, 21, 40}, []
    for has_departure in (False, True):
        chain = create_chain(64, era_epochs=4, pipeline_depth=2, audit_fraction=1.0)
        chain.append_block()
        chain.append_block()
        state = chain.append_block(*[chain.create_departure(*leavers)] * has_departure)
        assignment = state.assignments[-1]
        assert assignment.era.start_epoch == assignment.epoch
        auditors = [case.auditors for case in state.audits.pending if case.epoch == 2]
        leaders = tuple(dict.fromkeys(map(assignment.get_leader, range(64))))
        draws.append([*assignment.era.groups, *assignment.draw_committees(5, 8, "test"), *auditors, leaders])
    assert [tuple(node for node in committee if node not in leavers) for committee in draws[0]] == draws[1]


def test_newcomer_trains_at_once_but_is_drawn_only_after_the_lag(create_chain):
    chain = create_chain(era_epochs=4)
    chain.keys.append(chain.create_key("joiner"))
    assignments = [chain.append_block(chain.create_join("joiner")).assignments[-1] for _ in range(LAG_EPOCHS + 4)]
    assert all(assignment.find_group(16) is not None for assignment in assignments)
    is_drawn = [16 in assignment.draw_committees(1, 17, "test")[0] for assignment in assignments]
    assert is_drawn == [False] * LAG_EPOCHS + [True] * 4
    is_attester = [16 in itertools.chain(*assignment.era.groups) for assignment in assignments]
    assert is_attester[-1] and not any(is_attester[:LAG_EPOCHS])


def test_members_of_one_group_cannot_end_the_era_or_change_groups_by_leaving(create_chain):
    chain = create_chain(64)
    era = chain.state.assignments[-1].era
    leavers = era.groups[0][:7]
    chain.append_block(chain.create_departure(*leavers))
    assignment = chain.append_block(*map(chain.create_presence, leavers)).assignments[-1]
    assert (assignment.era, assignment.groups) == (era, era.groups)
    assert chain.append_block(chain.create_departure(*range(13))).assignments[-1].era != era


@pytest.mark.parametrize("pipeline_depth", [1, 2, 3])
def test_omissions_under_distinct_leaders_reset_only_the_omitted_group(create_chain, pipeline_depth):
    chain, leaders = create_chain(pipeline_depth=pipeline_depth), set()
    era = chain.state.assignments[0].era
    while len(leaders) < MAX_OMISSION_COUNT:
        assert set(chain.state.assignments[-1].residual_start_epochs) == {1}
        leaders.add(chain.state.assignments[0].leader)
        reset = chain.append_block(omitted_groups=[0]).assignments[-1]
    for _ in range(pipeline_depth + 1):
        latest = chain.append_block(omitted_groups=[0]).assignments[-1]
        assert (latest.era, latest.residual_start_epochs) == (era, (reset.epoch, *[1] * (era.group_count - 1)))


@pytest.mark.parametrize(
    ("node_count", "remaining_count", "group_count"), [(20, 8, 4), (300, 90, None), (1000, 300, None)]
)
def test_every_group_can_attest_after_a_mass_departure(create_chain, node_count, remaining_count, group_count):
    chain = create_chain(node_count, group_count=group_count)
    chain.append_block()
    eras = [chain.append_block(chain.create_departure(*range(remaining_count, node_count))).assignments[-1].era]
    eras += [chain.append_block().assignments[-1].era for _ in range(LAG_EPOCHS)]
    hostile_count = count_hostile_nodes(remaining_count, chain.genesis.config.mesh)
    for era in eras:
        sizes = [len(era.get_attesters(group)) for group in range(era.group_count)]
        assert min(sizes) >= era.threshold and sum(map(len, era.groups)) == remaining_count
        assert compute_tail_probability(remaining_count, hostile_count, max(sizes), era.threshold) <= 1e-9
    assert eras[-1].candidate_count == remaining_count and 1 < eras[-1].group_count < chain.genesis.plan.group_count


def test_group_count_follows_a_registry_that_grows_from_one_founder(create_chain):
    chain = create_chain(1, expected_node_count=4000)
    while len(chain.state.registry) < 200:
        names = range(len(chain.keys), len(chain.keys) + max(1, len(chain.keys) // 8))
        era = chain.append_block(*map(chain.create_join, names)).assignments[-1].era
        chain.keys += map(chain.create_key, names)
        assert min(map(len, era.groups)) >= era.threshold
    for _ in range(LAG_EPOCHS):
        chain.append_block()
    assert chain.state.assignments[-1].era.group_count >= 3


def test_corrected_reachability_of_one_node_ends_an_era_only_at_the_start_of_a_run(create_chain):
    chain, start_epochs = create_chain(30, pipeline_depth=2), set()
    for epoch in range(40):
        presences = [chain.create_presence(epoch, reachability=OUTBOUND_ONLY)] if epoch in (1, 20) else []
        start_epochs.add(chain.append_block(*presences).assignments[-1].era.start_epoch)
    assert start_epochs == {1, 6}


@pytest.mark.parametrize(("view", "is_reset"), [(FIRST_EMPTY_VIEW - 1, True), (FIRST_EMPTY_VIEW, False)])
def test_block_without_any_update_resets_the_residuals_unless_a_round_had_failed(chain, view, is_reset):
    chain.append_block()
    latest = chain.append_block(is_empty=True, view=view).assignments[-1]
    assert set(latest.residual_start_epochs) == {latest.epoch if is_reset else 1}
