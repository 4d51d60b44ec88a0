import pytest
from msgspec.structs import replace

from loom_mesh.chain.task_sizes import list_task_sizes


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
    assert list_task_sizes(state, era, chain.genesis.config) == (10, 20)


def test_declared_speeds_do_not_change_a_fixed_task_size(create_chain):
    chain = create_chain(24, group_count=2)
    expected = (chain.genesis.config.training.get_sequence_count(),) * 2
    assert declare_capacities(chain, dict.fromkeys(range(24), 3)).settings.task_sizes == expected
