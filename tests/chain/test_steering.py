import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.absence import EVICTION_MISS_COUNT
from loom_mesh.chain.checkpoints import create_task
from loom_mesh.chain.reachability import PUNCHABLE
from loom_mesh.chain.records import (
    AdoptWeights,
    Authority,
    ChangeTraining,
    RemoveKey,
    RevokeInvitation,
    Steering,
    Upgrade,
    Verdict,
    hash_public_key,
)
from loom_mesh.chain.steering import build_steering_message, explain_missing_founders
from loom_mesh.chain.steering_outcome import explain_failed_change, explain_futile_change, explain_futile_schedule
from loom_mesh.learning.hyperparameters import compute_rate_share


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


def test_upgrade_ends_the_run_at_85_percent(create_chain):
    chain, upgrade = create_chain(20), Upgrade(5, "9.1")
    chain.append_block(create_steering(chain, upgrade))
    chain.append_block(*(chain.create_presence(node_id, protocol_version=5) for node_id in range(16)))
    state = chain.append_block(chain.create_presence(16, protocol_version=5))
    assert (state.upgrade, state.is_finished) == (None, False)
    state = chain.append_block()
    assert (state.upgrade, state.is_finished, state.registry) == (upgrade, True, tuple(range(20)))


def test_node_that_has_staged_another_protocol_is_not_ready(create_chain):
    chain = create_chain(4)
    chain.append_block(create_steering(chain, Upgrade(5, "9.1")))
    chain.append_block(*(chain.create_presence(node_id, protocol_version=5 + (node_id == 3)) for node_id in range(4)))
    assert not chain.append_block().upgrade
    chain.append_block(chain.create_presence(3, protocol_version=5))
    assert chain.append_block().upgrade


def test_upgrade_waits_for_a_ready_public_node(create_chain):
    chain = create_chain(8)
    chain.append_block(create_steering(chain, Upgrade(5, "9.1")))
    chain.append_block(
        *(chain.create_presence(index, protocol_version=5, reachability=PUNCHABLE) for index in range(7))
    )
    assert not chain.append_block().upgrade
    chain.append_block(chain.create_presence(7, protocol_version=5))
    assert chain.append_block().upgrade


def test_upgrade_waits_until_a_quorum_of_its_founders_has_no_misses(create_chain):
    chain = create_chain(7)
    chain.append_block(*(chain.create_presence(node_id, protocol_version=5) for node_id in range(6)))
    chain.append_block()
    chain.append_block(chain.create_attendance(absent=[4, 5]))
    assert not chain.append_block(create_steering(chain, Upgrade(5, "9.1"))).upgrade
    assert not chain.append_block(chain.create_attendance(absent=[5])).upgrade
    assert chain.append_block().upgrade


def test_upgrade_waits_for_a_ready_public_node_without_misses(create_chain):
    chain = create_chain(8)
    chain.append_block(
        chain.create_presence(7, protocol_version=5),
        *(chain.create_presence(index, protocol_version=5, reachability=PUNCHABLE) for index in range(7)),
    )
    chain.append_block()
    chain.append_block(chain.create_attendance(absent=[7]))
    assert not chain.append_block(create_steering(chain, Upgrade(5, "9.1"))).upgrade
    chain.append_block(chain.create_attendance(absent=[]))
    assert chain.append_block().upgrade


def test_upgrade_that_is_pending_in_a_finished_run_is_futile(create_chain):
    chain = create_chain(4)
    state = chain.append_block(create_steering(chain, Upgrade(5, "9.1")))
    assert explain_futile_schedule(state) == {}
    assert explain_futile_schedule(replace(state, is_finished=True)) == {1: "the run finished at epoch 1"}


def test_stopped_node_that_the_smallest_registry_cannot_evict_does_not_delay_an_upgrade(create_chain):
    chain = create_chain(4)
    chain.append_block(create_steering(chain, Upgrade(5, "9.1")))
    chain.append_block(*(chain.create_presence(node_id, protocol_version=5) for node_id in range(3)))
    for _ in range(EVICTION_MISS_COUNT):
        assert not chain.append_block(chain.create_attendance(absent=[3])).upgrade
    assert chain.append_block().upgrade and 3 in chain.state.registry


def test_tasks_continue_the_shuffled_data_after_a_change_of_their_size(create_chain):
    chain = create_chain(20, task_seconds=10)
    chain.append_block(*(chain.create_presence(node_id, tokens_per_second=1) for node_id in range(10)))
    states = [chain.append_block(create_steering(chain, ChangeTraining(sequence_count=count))) for count in (7, 50, 3)]
    tasks = [create_task(state, state.assignments[-1].epoch, 0) for state in states]
    offsets = [task.first_sequence_index - tasks[0].first_sequence_index for task in tasks]
    # Two sequences of each task size stand for the shared batch.
    assert offsets == [count * tasks[0].settings.group_count for count in (0, 5, 53)]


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


@pytest.mark.parametrize("has_new_signers", [True, False])
def test_new_steering_keys_withdraw_the_changes_that_the_old_ones_scheduled(chain, has_new_signers):
    old_authority, new_key = chain.state.authority, chain.create_key("new").public_key
    scheduled = replace(old_authority, steering_keys=(chain.create_key("scheduled").public_key,))
    chain.append_block(create_steering(chain, scheduled, epoch=6))
    new_authority = Authority(new_key, (new_key,) if has_new_signers else old_authority.steering_keys, 1)
    chain.append_block(create_steering(chain, new_authority))
    for _ in range(6):
        chain.append_block()
    expected = new_authority if has_new_signers else replace(scheduled, admission_key=new_key)
    assert chain.state.authority == replace(expected, retired_keys=(old_authority.admission_key,))


def finish_run(chain, changes):
    """Return the assignments of all blocks. `changes` is by the epoch of the block that holds each."""
    assignments = []
    while not chain.state.is_finished:
        assert chain.state.epoch < 100
        assignments.append(chain.state.assignments[0])
        change = changes.get(chain.state.epoch + 1)
        verdicts = [
            chain.sign_operation(Verdict(node_id, case.epoch, case.group, None, b""))
            for case in chain.state.audits.pending
            for node_id in case.auditors
        ]
        chain.append_block(*([create_steering(chain, change)] if change else []), *verdicts, is_empty=True)
    return assignments


@pytest.mark.parametrize("depth", [1, 2, 3])
@pytest.mark.parametrize("pause_epoch", [1, 7, 9, 10])
def test_pause_changes_neither_the_number_of_tasks_nor_their_rates_and_data(create_chain, depth, pause_epoch):
    def list_tasks(changes):
        chain = create_chain(final_epoch=10, pipeline_depth=depth)
        config = chain.genesis.config
        tasks = [
            (compute_rate_share(config.model, config.training, item.settings, item.epoch), item.first_sequence_index)
            for item in finish_run(chain, changes)
            if item.has_task
        ]
        assert chain.state.steering_count == len(changes) and len(tasks) == 10
        return tasks

    changes = {pause_epoch: ChangeTraining(is_paused=True), 30: ChangeTraining(is_paused=False)}
    assert list_tasks(changes) == list_tasks({})


@pytest.mark.parametrize("ready_epoch", [6, 9, 10, 20])
def test_run_does_not_finish_before_its_adoption(create_chain, ready_epoch):
    chain, change = create_chain(final_epoch=10), AdoptWeights(4, bytes(32))
    for epoch in range(1, ready_epoch):
        operations = [create_steering(chain, change, epoch=11)] if epoch == 5 else []
        assert not chain.append_block(*operations, is_empty=True).is_finished
    chain.append_block(*(chain.create_presence(node_id, prepared_epoch=4) for node_id in range(16)), is_empty=True)
    assert change in [assignment.adoption for assignment in finish_run(chain, {})]


@pytest.mark.parametrize(
    ("earlier", "change", "epoch", "reason"),
    [
        ([], ChangeTraining(sequence_count=3), 20, None),
        ([], ChangeTraining(sequence_count=3), 21, "all tasks up to final_epoch=20"),
        ([], ChangeTraining(final_epoch=40), 21, None),
        ([], ChangeTraining(final_epoch=40), 22, "training ends with epoch 20"),
        ([], RemoveKey(bytes(16)), 20, None),
        ([], RemoveKey(bytes(16)), 21, "training ends with epoch 20"),
        ([(ChangeTraining(is_paused=True), 10)], ChangeTraining(is_paused=False), 90, None),
        ([(ChangeTraining(is_paused=True), 10), (ChangeTraining(is_paused=False), 15)], RemoveKey(bytes(16)), 25, None),
        ([(ChangeTraining(is_paused=True), 10), (ChangeTraining(is_paused=False), 15)], RemoveKey(bytes(16)), 26, "25"),
        ([(Authority(bytes(96), (bytes(96),), 1), 10)], RemoveKey(bytes(16)), 11, "retires its steering keys"),
        ([(RevokeInvitation(bytes(8), 99), 0)], RevokeInvitation(bytes(8), 99), 0, "already used or revoked"),
        ([], Upgrade(4, "0.5.0"), 0, "not above the active 4"),
    ],
)
def test_change_is_futile_if_it_cannot_take_effect(create_chain, earlier, change, epoch, reason):
    chain = create_chain(final_epoch=20)
    for arguments in earlier:
        chain.append_block(create_steering(chain, *arguments), is_empty=True)
    explanation = explain_futile_change(chain.state, steering := create_steering(chain, change, epoch))
    assert reason in explanation if reason else explanation is None
    chain.append_block(steering, is_empty=True)
    finish_run(chain, {})
    assert reason or not chain.state.pending_steering
    assert "finished" in explain_futile_change(chain.state, create_steering(chain, change))


def test_change_fails_if_its_block_also_holds_an_earlier_one(chain):
    parent = chain.state
    body = tuple(create_steering(chain, ChangeTraining(sequence_count=count)) for count in (3, 4))
    first, second = (explain_failed_change(parent, body, chain.append_block(*body), item) for item in body)
    assert first is None and "another change took number=1" in second


@pytest.mark.parametrize(("final_epoch", "has_cooled_down"), [(None, True), (110, True), (200, False), (0, False)])
def test_extension_of_the_run_moves_its_cooldown(create_chain, final_epoch, has_cooled_down):
    chain = create_chain(final_epoch=120)
    model, training = chain.genesis.config.model, replace(chain.genesis.config.training, cooldown_end_epoch=100)
    settings = (
        chain.append_block(create_steering(chain, ChangeTraining(final_epoch=final_epoch))).assignments[-1].settings
    )
    assert (compute_rate_share(model, training, settings, 105) < 0.1) == has_cooled_down


def test_banned_node_of_the_smallest_registry_does_not_delay_an_upgrade(create_chain):
    chain = create_chain(4)
    chain.append_block(create_steering(chain, RemoveKey(hash_public_key(chain.keys[3].public_key))))
    chain.append_block(*(chain.create_presence(node_id, protocol_version=5) for node_id in range(3)))
    assert chain.append_block(create_steering(chain, Upgrade(5, "9.1"))).upgrade and 3 in chain.state.registry


def test_upgrade_waits_for_the_weights_of_a_scheduled_adoption(create_chain):
    chain = create_chain(8)
    for _ in range(8):
        chain.append_block()
    chain.append_block(create_steering(chain, AdoptWeights(8, bytes(32)), epoch=1000))
    chain.append_block(*(chain.create_presence(node_id, protocol_version=5) for node_id in range(8)))
    chain.append_block(create_steering(chain, upgrade := Upgrade(5, "9.1")))
    assert "the adoption of epoch 8" in explain_missing_founders(chain.state, upgrade)
    assert not chain.append_block().upgrade
    chain.append_block(*(chain.create_presence(node_id, protocol_version=5, prepared_epoch=8) for node_id in range(7)))
    assert chain.append_block().upgrade


def test_rotation_never_restores_a_retired_admission_key(chain):
    first, second = chain.state.authority, chain.create_key("second").public_key
    scheduled = create_steering(chain, first, epoch=chain.state.epoch + 4)
    chain.append_block(scheduled)
    chain.append_block(create_steering(chain, replace(first, admission_key=second)))
    assert not chain.is_accepted(create_steering(chain, first))
    while chain.state.pending_steering:
        chain.append_block()
    assert chain.state.authority.admission_key == second
    assert not chain.is_accepted(chain.create_join("joiner"))
