from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from loom_mesh.chain.checkpoints import create_commitment, create_commitment_salt
from loom_mesh.chain.credit import MAX_OMITTED_EPOCHS, find_period
from loom_mesh.chain.open_credit import MAX_PRESENT_VISIT_COUNT, VISIT_INTERVAL_EPOCHS, iterate_owned_tasks
from loom_mesh.chain.records import hash_public_key
from loom_mesh.chain.registry import EXPIRY_MARGIN_EPOCHS
from loom_mesh.chain.result_proofs import build_late_proof_message
from loom_mesh.chain.state import decode_state
from loom_mesh.crypto.keys import derive_update_key, sign_with_update
from loom_mesh.learning.interface import Update
from loom_mesh.learning.window import OFFSET_WINDOW_EPOCHS
from loom_mesh.membership.claims import TaskResult
from loom_mesh.membership.proofs import create_late_proof, has_pending_credit, iterate_due_proofs
from tests.chain.test_credit_and_bans import create_receipt
from tests.chain.test_successor import use_provable_commitments


@pytest.fixture
def chain(chain):
    chain.create_commitment = lambda *task: create_commitment(
        Update(chain.get_change_hash(*task), (), None, create_commitment_salt(*task))
    )
    for _ in range(4):
        chain.append_block()
    return chain


def create_proof(chain, node_id, epoch, secret=None):
    secret = secret or chain.get_change_hash(epoch, 0)
    return create_late_proof(hash_public_key(chain.keys[node_id].public_key), epoch, TaskResult(0, secret))


def test_proof_credits_its_author_once_for_each_task_up_to_its_epoch(chain):
    node_id = chain.state.assignments[0].groups[0][0]
    proof = create_proof(chain, node_id, 3)
    state = chain.append_block(proof, proof, create_proof(chain, node_id, 2))
    assert state.credits[node_id] == sum(state.credits) == 3
    assert not chain.is_accepted(proof)
    assert decode_state(state.encode_fields()).state_root == state.state_root


def test_proof_needs_the_change_hash_and_membership_in_the_group(chain):
    (node_id, copier, *_), (outsider, *_), *_ = chain.state.assignments[0].groups
    proof = create_proof(chain, node_id, 3)
    invalid_proofs = [
        replace(proof, key_hash=chain.state.get_key_hash(copier)),
        replace(proof, epoch=4),
        replace(proof, group=1),
        create_proof(chain, node_id, 3, secret=bytes(32)),
        create_proof(chain, node_id, 5),
        create_proof(chain, outsider, 3),
    ]
    assert chain.is_accepted(proof) and not any(map(chain.is_accepted, invalid_proofs))


def test_proof_covers_no_task_before_the_offset_was_cleared(chain):
    while chain.state.epoch <= OFFSET_WINDOW_EPOCHS + 1:
        chain.append_block()
    node_id = chain.state.assignments[0].groups[0][0]
    assert chain.append_block(create_proof(chain, node_id, OFFSET_WINDOW_EPOCHS + 2)).credits[node_id] == 2


def append_blocks(chain, count):
    for _ in range(count):
        chain.append_block()


def test_proof_needs_no_sketch(chain):
    chain.create_commitment = lambda *task: create_commitment(
        Update(chain.get_change_hash(*task), (b"unknown to a newcomer",), None, create_commitment_salt(*task))
    )
    node_id = chain.append_block().assignments[0].groups[0][0]
    assert chain.append_block(create_proof(chain, node_id, 5)).credits[node_id] == 5


def test_key_proves_its_tasks_once_after_its_account_has_expired(chain):
    old_id = chain.state.assignments[0].groups[0][0]
    chain.append_block(chain.create_departure(old_id))
    append_blocks(chain, 2 * chain.genesis.config.mesh.era_epochs + EXPIRY_MARGIN_EPOCHS)
    state = chain.append_block(chain.create_join("newcomer"))
    assert state.accounts[old_id].identity.name == "newcomer"
    chain.keys.append(chain.keys[old_id])
    chain.keys[old_id] = chain.create_key("newcomer")
    new_id = len(chain.append_block(chain.create_ticket_join(chain.keys[-1], None)).accounts) - 1
    proof = create_proof(chain, new_id, 3)
    assert not chain.is_accepted(create_proof(chain, old_id, 3))
    assert not chain.is_accepted(create_late_proof(bytes(16), 3, TaskResult(0, chain.get_change_hash(3, 0))))
    assert not chain.is_accepted(create_proof(chain, new_id, 3, secret=bytes(32)))
    for _ in range(3):
        state = chain.append_block(proof, proof)
        assert state.credits[new_id] == sum(state.credits) == 3
        assert decode_state(state.encode_fields()).state_root == state.state_root
    append_blocks(chain, (MAX_PRESENT_VISIT_COUNT + 1) * VISIT_INTERVAL_EPOCHS)
    assert min(row.first_epoch for row in chain.state.open_tasks) > 100


def test_proof_in_the_block_that_reuses_its_node_id_credits_the_expired_account(chain):
    node_id = chain.state.assignments[0].groups[0][0]
    chain.append_block(chain.create_departure(node_id))
    append_blocks(chain, 2 * chain.genesis.config.mesh.era_epochs + EXPIRY_MARGIN_EPOCHS)
    proof = create_proof(chain, node_id, 3)
    state = chain.append_block(chain.create_join("newcomer"), proof)
    assert not any(state.credits) and state.find_expired_account(proof.key_hash).credit == 3


def test_proof_in_the_format_of_genesis_5_credits_only_the_key_that_it_signs(chain):
    """Nodes forward the proofs that they have stored for an earlier run."""
    append_blocks(chain, 3)
    node_id, other_id = chain.state.assignments[0].groups[0][:2]
    proof, secret = create_proof(chain, node_id, 3), chain.get_change_hash(3, 0)
    signature = sign_with_update(secret, build_late_proof_message(proof.key_hash))
    proof = replace(proof, key=derive_update_key(secret), signature=signature)
    changes = [{"key_hash": chain.state.get_key_hash(other_id)}, {"key": b""}, {"signature": b""}]
    assert not any(chain.is_accepted(replace(proof, **change)) for change in changes)
    assert chain.append_block(proof).credits[node_id] == 3


def test_leaver_proves_the_task_that_its_removal_block_assigned_after_its_period_has_expired(chain):
    node_id = chain.state.assignments[0].groups[0][0]
    state = chain.append_block(chain.create_departure(node_id))
    last_epoch = state.assignments[-1].epoch
    assert node_id not in state.registry and state.assignments[-1].find_group(node_id) == 0
    append_blocks(chain, 200)
    assert chain.append_block(create_proof(chain, node_id, last_epoch)).credits[node_id] == last_epoch
    assert not any(iterate_owned_tasks(chain.state, state.get_key_hash(node_id)))


@pytest.mark.parametrize("omitted_epoch", [5, OFFSET_WINDOW_EPOCHS])
def test_first_receipt_supplies_the_commitment_of_an_omitted_task(create_chain, omitted_epoch):
    use_provable_commitments(chain := create_chain(era_epochs=256))
    append_blocks(chain, omitted_epoch - 1)
    chain.append_block(omitted_groups=[0])
    period = find_period(chain.append_block().credit_periods, 0, omitted_epoch + 1)
    receipt, proof = create_receipt(chain, period, 0b10), create_proof(chain, period.members[0], omitted_epoch)
    assert not chain.is_accepted(proof)
    assert not any(chain.is_accepted(replace(receipt, commitments=item)) for item in (b"", bytes(6)))
    chain.append_block(receipt)
    append_blocks(chain, 30)
    assert chain.append_block(proof).credits[period.members[0]] == omitted_epoch


def test_omitted_result_is_pending_until_its_residual_is_cleared(chain):
    node_id, results = chain.state.assignments[0].groups[0][0], {5: TaskResult(0, chain.get_change_hash(5, 0))}

    def is_pending():
        state = chain.append_block(omitted_groups=[0])
        return has_pending_credit(SimpleNamespace(state=state, node_id=node_id, key=chain.keys[node_id]), results)

    assert is_pending() and is_pending()
    assert not all(is_pending() for _ in range(MAX_OMITTED_EPOCHS))


def create_due_proof(chain, node_id, last_epoch):
    """Return the proof of a member that ran the tasks up to `last_epoch`."""
    results = {epoch: TaskResult(0, chain.get_change_hash(epoch, 0)) for epoch in range(1, last_epoch + 1)}
    local = SimpleNamespace(state=chain.state, node_id=node_id, key=chain.keys[node_id])
    return next(iterate_due_proofs(local, results, is_leaving=True))


@pytest.mark.parametrize(("first_wait", "second_wait"), [(1, 0), (1, 100), (30, 0)])
def test_proof_of_a_partner_makes_an_omitted_task_provable_without_a_receipt(chain, first_wait, second_wait):
    owner, partner, *_ = chain.append_block(omitted_groups=[0]).assignments[0].groups[0]
    chain.append_block(chain.create_departure(owner))
    append_blocks(chain, first_wait)
    assert create_due_proof(chain, owner, 5).epoch == 4
    proof = create_due_proof(chain, partner, 6)
    assert not any(chain.is_accepted(replace(proof, witnessed_commitments=item)) for item in (b"", bytes(7)))
    assert chain.append_block(proof).credits[partner] == 6 and not chain.is_accepted(proof)
    append_blocks(chain, second_wait)
    assert not chain.is_accepted(create_proof(chain, owner, 5, secret=bytes(32)))
    assert chain.append_block(create_due_proof(chain, owner, 5)).credits[owner] == 5
    assert decode_state(chain.state.encode_fields()).state_root == chain.state.state_root


def test_partner_witnesses_an_omitted_task_although_another_proof_has_credited_it(chain):
    owner, partner, *_ = chain.append_block(omitted_groups=[0]).assignments[0].groups[0]
    chain.append_block()
    proof = create_due_proof(chain, partner, 6)
    assert chain.append_block(create_proof(chain, partner, 6), proof).credits[partner] == 6
    assert chain.append_block(create_proof(chain, owner, 5)).credits[owner] == 5


@pytest.mark.parametrize("packed", [b"\x04" + bytes(6), b"\x03" + bytes(6), b"\xff" + bytes(6), bytes(3)])
def test_false_witness_blocks_no_proof_that_an_attested_commitment_allows(chain, packed):
    owner, witness, member, *_ = chain.append_block(omitted_groups=[0]).assignments[0].groups[0]
    append_blocks(chain, 30)
    chain.append_block(
        create_late_proof(chain.state.get_key_hash(witness), 6, TaskResult(0, chain.get_change_hash(6, 0)), packed)
    )
    append_blocks(chain, VISIT_INTERVAL_EPOCHS)
    credits = chain.append_block(create_due_proof(chain, owner, 5), create_due_proof(chain, member, 6)).credits
    assert credits[owner] >= 4 and credits[member] == 6


def test_omitted_task_has_a_proof_although_no_partner_proves_a_later_one(request, chain):
    node_id = chain.append_block(omitted_groups=[0]).assignments[0].groups[0][0]
    append_blocks(chain, 30)
    reason = "only a receipt or a partner's proof supplies the commitment of an omitted task"
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert chain.is_accepted(create_proof(chain, node_id, 5))
