import pytest
from msgspec.structs import replace

from loom_mesh.chain.config import MeshConfig
from loom_mesh.chain.records import MAX_PACE_MILLISECONDS, ChangeTraining, Lateness, TaskDeclaration
from loom_mesh.chain.steering import change_controls
from loom_mesh.chain.task_sizes import (
    MIN_PERCENT,
    RECOVERY_EPOCHS,
    get_lateness_topic,
    get_task_seconds,
    list_task_sizes,
)


def declare_capacities(chain, capacities):
    """`capacities` maps a node id to its sequences per second."""
    length = chain.genesis.config.model.sequence_length
    for node_id, capacity in capacities.items():
        chain.append_block(chain.create_presence(node_id, tokens_per_second=max(1, capacity * length)))
    return chain.state.assignments[-1]


def test_each_group_gets_the_task_size_that_its_threshold_can_finish(create_chain):
    chain = create_chain(24, group_count=2, task_seconds=1)
    slow, fast = chain.state.assignments[-1].era.groups
    assignment = declare_capacities(
        chain, dict.fromkeys(slow, 10) | dict.fromkeys(fast, 30) | {fast[0]: 2, slow[0]: 90}
    )
    assert (assignment.settings.task_sizes, assignment.settings.sequence_count) == ((10, 30), 20)
    assert chain.append_block().assignments[-1].first_sequence_index == assignment.first_sequence_index + 40


@pytest.mark.parametrize("hostile_capacity", [0, 2**20])
def test_hostile_declarations_leave_the_task_sizes_unchanged(create_chain, hostile_capacity):
    chain = create_chain(24, group_count=2, task_seconds=1)
    hostile = chain.state.assignments[-1].era.groups[0][:4]
    capacities = dict.fromkeys(range(24), 20) | dict.fromkeys(hostile, hostile_capacity)
    assert declare_capacities(chain, capacities).settings.task_sizes == (20, 20)


def test_hostile_members_of_a_depleted_group_halve_its_task_at_most(create_chain):
    chain = create_chain(24, group_count=2, task_seconds=1)
    era = chain.state.assignments[-1].era
    declare_capacities(chain, dict.fromkeys(range(24), 20) | dict.fromkeys(era.groups[0][:3], 0))
    state = replace(chain.state, registry=(*era.groups[0][:6], *era.groups[1]))
    assert list_task_sizes(state, era, (1, 1), chain.genesis.config) == (10, 20)


def test_declared_speeds_do_not_change_a_fixed_task_size(create_chain):
    chain = create_chain(24, group_count=2)
    expected = (chain.genesis.config.training.get_sequence_count(),) * 2
    assert declare_capacities(chain, dict.fromkeys(range(24), 3)).settings.task_sizes == expected


def test_departure_changes_the_pacing_member_only_after_a_reset(create_chain):
    chain = create_chain(24, group_count=2, task_seconds=1, max_hostile_fraction=0.17)  # A threshold of five.
    era = chain.state.assignments[-1].era
    declare_capacities(chain, {node_id: 20 + index for group in era.groups for index, node_id in enumerate(group)})
    size, fastest = chain.state.assignments[-1].settings.task_sizes[0], era.groups[0][-1]
    state = chain.append_block(chain.create_departure(fastest))
    assert fastest not in state.registry
    assert list_task_sizes(state, era, (1, 1), chain.genesis.config) == (size, size)
    assert list_task_sizes(state, era, (state.epoch + 3, 1), chain.genesis.config) == (size - 1, size)


def declare_duration(chain, milliseconds, block_count, **options):
    for _ in range(block_count):
        chain.append_block(TaskDeclaration(milliseconds), **options)
    return chain.state.assignments[-1]


def test_task_duration_follows_the_declarations_up_to_the_ceiling(create_chain):
    chain = create_chain(24, group_count=2, task_seconds=1, max_task_seconds=3)
    declare_capacities(chain, dict.fromkeys(range(24), 20))
    assignment = declare_duration(chain, 2000, 15)
    assert (assignment.task_seconds, assignment.settings.task_sizes) == (2, (40, 40))
    assert declare_duration(chain, MAX_PACE_MILLISECONDS, 15).task_seconds == 3
    assert declare_duration(chain, 500, 40).settings.task_sizes == (10, 10)


@pytest.mark.parametrize(("milliseconds", "expected"), [(0, 9.524), (MAX_PACE_MILLISECONDS, 10.5)])
def test_one_honest_leader_undoes_a_false_duration(create_chain, milliseconds, expected):
    chain = create_chain(task_seconds=10, max_task_seconds=100)
    assert declare_duration(chain, milliseconds, 1).task_seconds == expected
    assert declare_duration(chain, 10_000, 1).task_seconds == 10


@pytest.mark.parametrize(
    ("max_task_seconds", "options"), [(None, {}), (100, {"view": 1}), (100, {"is_empty": True})], ids=str
)
def test_declarations_change_no_explicit_duration_and_count_only_in_healthy_blocks(
    create_chain, max_task_seconds, options
):
    chain = create_chain(task_seconds=10, max_task_seconds=max_task_seconds)
    assert declare_duration(chain, 20_000, 2, **options).task_seconds == 10


@pytest.mark.parametrize(("change", "expected"), [(ChangeTraining(task_seconds=4), 4), (ChangeTraining(7), 0)])
def test_steered_size_or_duration_ends_the_feedback(create_chain, change, expected):
    chain = create_chain(task_seconds=10, max_task_seconds=100)
    declare_duration(chain, 20_000, 2)
    chain.state = replace(chain.state, controls=change_controls(chain.state.controls, change))
    assert get_task_seconds(chain.state) == declare_duration(chain, 20_000, 2).task_seconds == expected


@pytest.mark.parametrize("settings", [{}, {"task_seconds": 1}, {"task_seconds": 1, "max_task_seconds": 3}], ids=str)
@pytest.mark.parametrize(("seconds", "expected"), [(40, 1280), (1 / 16, 2)])
def test_steered_duration_sets_the_task_size_without_a_limit(create_chain, settings, seconds, expected):
    chain = create_chain(24, group_count=2, **settings)
    controls = change_controls(chain.state.controls, ChangeTraining(task_seconds=seconds))
    chain.state = replace(chain.state, controls=controls)
    assert declare_capacities(chain, dict.fromkeys(range(24), 32)).settings.task_sizes == (expected, expected)


def test_steered_duration_keeps_the_speed_of_nodes_that_have_declared_none(create_chain):
    chain = create_chain(24, group_count=2, task_seconds=1)
    size = chain.state.controls.sequence_count
    chain.state = replace(chain.state, controls=change_controls(chain.state.controls, ChangeTraining(task_seconds=40)))
    assert chain.append_block().assignments[-1].settings.task_sizes == (40 * size, 40 * size)


@pytest.mark.parametrize(("capacities", "expected"), [((1, 2, 3), (2, 4, 6)), ((900, 1000, 10**5), (900, 1000, 8000))])
def test_groups_far_from_the_configured_speed_get_proportional_tasks(create_chain, capacities, expected):
    chain = create_chain(36, group_count=3, max_hostile_fraction=0.0, task_seconds=1, max_task_seconds=3)
    groups = zip(chain.state.assignments[-1].era.groups, capacities, strict=True)
    assignment = declare_capacities(chain, {node_id: capacity for group, capacity in groups for node_id in group})
    assert assignment.settings.task_sizes == expected


def test_merged_token_count_excludes_the_shared_batches(create_chain):
    chain = create_chain(24, group_count=2)
    for _ in range(20):
        state = chain.append_block()
    sequence_count = state.assignments[0].first_sequence_index
    assert state.merged_token_count == sequence_count * chain.genesis.config.model.sequence_length


def create_lateness(chain, assignment, group, missing_count=0):
    attesters, topic = assignment.era.get_attesters(group), get_lateness_topic(assignment, group)
    signers = attesters[: assignment.era.threshold - missing_count]
    return Lateness(
        assignment.epoch, group, chain.create_certificate(topic, assignment.task_id, attesters, signers).aggregate
    )


def test_lateness_needs_the_threshold_and_counts_once_per_task_size(create_chain):
    chain = create_chain(24, group_count=2, task_seconds=1)
    assignment = declare_capacities(chain, dict.fromkeys(range(24), 100))
    lateness = create_lateness(chain, assignment, 0)
    invalid = [create_lateness(chain, assignment, 0, 1), *(replace(lateness, group=group) for group in (1, 2))]
    assert not any(map(chain.is_accepted, [*invalid, replace(lateness, epoch=lateness.epoch - 1)]))
    assert chain.append_block(lateness, lateness).assignments[-1].settings.task_sizes in ((92, 100), (93, 100))
    assert not chain.is_accepted(create_lateness(chain, chain.state.assignments[-1], 0))
    assert chain.is_accepted(create_lateness(chain, chain.append_block().assignments[-1], 0))
    for _ in range(8 * RECOVERY_EPOCHS):
        chain.append_block()
    assert chain.state.assignments[-1].settings.task_sizes == (100, 100)


def test_lateness_halves_a_task_at_most_and_ends_with_its_era(create_chain):
    chain = create_chain(24, group_count=2, task_seconds=1, era_epochs=64)
    declare_capacities(chain, dict.fromkeys(range(24), 100))
    sizes = []
    while (assignment := chain.state.assignments[-1]).era.start_epoch == 1:
        sizes.append(assignment.settings.task_sizes)
        chain.append_block(create_lateness(chain, assignment, 0))
    assert (min(sizes), assignment.settings.task_sizes) == ((MIN_PERCENT, 100), (100, 100))


def test_omissions_shrink_a_task_until_its_reset_is_pending(create_chain):
    chain = create_chain(24, group_count=2, task_seconds=1)
    declare_capacities(chain, dict.fromkeys(range(24), 100))
    while chain.state.assignments[-1].residual_start_epochs[1] == 1:
        sizes = chain.append_block(omitted_groups=[1]).assignments[-1].settings.task_sizes
    assert sizes[0] == 100 > sizes[1] >= 80
    assert chain.append_block(omitted_groups=[1]).assignments[-1].settings.task_sizes >= sizes


def test_reset_that_lowers_the_pace_replaces_the_correction_and_voids_earlier_lateness(create_chain):
    chain = create_chain(24, group_count=2, task_seconds=1, max_hostile_fraction=0.17)  # Seven members keep the pace.
    members = chain.state.assignments[-1].era.groups[1]
    declare_capacities(chain, dict.fromkeys(range(24), 100) | dict.fromkeys(members[7:], 80))
    assignment = chain.append_block(chain.create_departure(members[0])).assignments[-1]
    while chain.state.assignments[-1].residual_start_epochs[1] == 1:
        sizes = chain.append_block(omitted_groups=[1]).assignments[-1].settings.task_sizes
    assert (assignment.settings.task_sizes, sizes) == ((100, 100), (100, 80))
    assert not chain.is_accepted(create_lateness(chain, chain.state.assignments[0], 1))


def test_first_guess_above_the_ceiling_is_refused():
    with pytest.raises(ValueError, match="task_seconds=5 exceeds max_task_seconds=4"):
        MeshConfig(task_seconds=5, max_task_seconds=4)
