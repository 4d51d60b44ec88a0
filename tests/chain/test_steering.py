import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.checkpoints import create_task
from loom_mesh.chain.records import (
    AdoptWeights,
    Authority,
    ChangeTraining,
    RemoveKey,
    Steering,
    Upgrade,
    hash_public_key,
)
from loom_mesh.chain.steering import build_steering_message


def create_steering(chain, change, epoch=0, keys=None):
    steering = Steering(chain.state.steering_count + 1, epoch, change)
    message, keys = build_steering_message(chain.genesis.run_id, steering), keys or {0: chain.admission_key}
    return replace(steering, signatures=tuple((index, key.sign_message(message)) for index, key in keys.items()))


@pytest.mark.parametrize(("epoch", "expected_epoch"), [(0, 3), (2, 3), (6, 6)])
def test_training_changes_at_the_named_epoch_but_never_in_an_assigned_one(create_chain, epoch, expected_epoch):
    chain = create_chain(pipeline_depth=2)
    states = [chain.append_block(create_steering(chain, ChangeTraining(learning_rate_scale=0.5), epoch))]
    states += [chain.append_block() for _ in range(7)]
    scales = [state.recent[-1].assignment.controls.learning_rate_scale for state in states]
    assert scales == [1.0] * (expected_epoch - 1) + [0.5] * (9 - expected_epoch)


def test_forged_altered_or_replayed_change_is_refused(chain):
    pause = create_steering(chain, ChangeTraining(is_paused=True))
    forged = create_steering(chain, pause.change, keys={0: chain.keys[0]})
    assert not any(map(chain.is_accepted, [forged, replace(pause, epoch=9), replace(pause, signatures=())]))
    chain.append_block(pause)
    chain.append_block(create_steering(chain, ChangeTraining(is_paused=False)))
    assert not chain.append_block(pause).controls.is_paused


@pytest.mark.parametrize("scale", [0.0, -1.0, 11.0, float("nan"), float("inf")])
def test_change_out_of_range_does_not_decode(scale):
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(msgspec.msgpack.encode(Steering(1, 0, ChangeTraining(None, scale))), type=Steering)


def test_pause_has_no_tasks_and_residuals_restart_after_it(create_chain):
    chain = create_chain(pipeline_depth=2)
    chain.append_block(create_steering(chain, ChangeTraining(is_paused=True)))
    paused, resumed = chain.append_block(create_steering(chain, ChangeTraining(is_paused=False))).assignments
    assert (paused.has_task, resumed.has_task, set(resumed.residual_start_epochs)) == (False, True, {4})


def test_rotation_requires_k_distinct_new_keys_and_revokes_tickets(chain):
    keys = [chain.create_key(f"holder{index}") for index in range(3)]
    chain.append_block(create_steering(chain, Authority(keys[0].public_key, tuple(key.public_key for key in keys), 2)))
    pause = ChangeTraining(is_paused=True)
    single = create_steering(chain, pause, keys={1: keys[1]})
    refused = [create_steering(chain, pause), single, replace(single, signatures=2 * single.signatures)]
    assert not any(map(chain.is_accepted, [*refused, chain.create_join("joiner")]))
    assert chain.is_accepted(create_steering(chain, pause, keys={0: keys[0], 2: keys[2]}))
    assert chain.is_accepted(chain.create_join("joiner", admission_key=keys[0]))


def test_removal_bans_a_node_but_keeps_its_credit_and_revokes_an_unused_ticket(chain):
    chain.state = replace(chain.state, credits=(7,) * 16)
    for key in (chain.keys[3], chain.create_key("joiner")):
        state = chain.append_block(create_steering(chain, RemoveKey(hash_public_key(key.public_key))))
    assert (3 in state.registry, state.banned[3].offence, state.credits[3]) == (False, "removal", 7)
    assert not any(map(chain.is_accepted, [chain.create_presence(3), chain.create_join("joiner")]))


def test_upgrade_activates_at_85_percent_and_deregisters_the_rest(create_chain):
    chain = create_chain(20)
    chain.append_block(create_steering(chain, Upgrade(3, "9.1")))
    state = chain.append_block(*(chain.create_presence(node_id, protocol_version=3) for node_id in range(16)))
    assert chain.append_block(chain.create_presence(16, protocol_version=3)).upgrade == state.upgrade
    assert chain.append_block().registry == tuple(range(17))
    assert not chain.is_accepted(chain.create_presence(17))
    assert chain.is_accepted(chain.create_presence(17, protocol_version=3))
    with pytest.raises(ValueError, match=r"install loom-mesh 9\.1 or later"):
        chain.append_block()


def test_tasks_continue_the_shuffled_data_after_a_change_of_their_size(create_chain):
    chain = create_chain(20, task_seconds=10)
    chain.append_block(*(chain.create_presence(node_id, tokens_per_second=1) for node_id in range(10)))
    states = [chain.append_block(create_steering(chain, ChangeTraining(sequence_count=count))) for count in (7, 50, 3)]
    tasks = [create_task(state, state.assignments[-1].epoch, 0) for state in states]
    offsets = [task.first_sequence_index - tasks[0].first_sequence_index for task in tasks]
    assert offsets == [count * tasks[0].settings.group_count for count in (0, 7, 57)]


def test_adoption_needs_a_restore_point_and_a_quorum_of_holders_besides_the_hostile_nodes(create_chain):
    chain = create_chain(pipeline_depth=2)
    for _ in range(40):
        chain.append_block()
    assert not any(
        chain.is_accepted(create_steering(chain, change))
        for change in (AdoptWeights(8, b"1" * 32), AdoptWeights(7, bytes(32)))
    )
    chain.append_block(create_steering(chain, change := AdoptWeights(8, bytes(32))))
    chain.append_block(*(chain.create_presence(node_id, prepared_epoch=8) for node_id in range(13)))
    assert chain.append_block(chain.create_presence(13, prepared_epoch=8)).controls.adoption is None
    assignments = [chain.append_block().assignments[-1] for _ in range(3)]
    assert [(item.adoption, item.has_task) for item in assignments] == [(change, False), (None, False), (None, True)]
    assert set(assignments[-1].residual_start_epochs) == {assignments[-1].epoch}
