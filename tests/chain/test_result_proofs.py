import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain import retained_credit
from loom_mesh.chain.checkpoints import create_commitment, create_commitment_salt
from loom_mesh.chain.records import ResultProof
from loom_mesh.chain.registry import EXPIRY_MARGIN_EPOCHS
from loom_mesh.chain.result_proofs import build_proof_message
from loom_mesh.chain.state import ChainState
from loom_mesh.crypto.keys import derive_update_key, sign_with_update
from loom_mesh.learning.interface import Update
from loom_mesh.learning.window import OFFSET_WINDOW_EPOCHS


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
    signature = sign_with_update(secret, build_proof_message(chain.genesis.run_id, node_id))
    return ResultProof(node_id, epoch, 0, derive_update_key(secret), signature)


def test_proof_credits_its_author_once_for_each_task_up_to_its_epoch(chain):
    node_id = chain.state.assignments[0].groups[0][0]
    proof = create_proof(chain, node_id, 3)
    state = chain.append_block(proof, proof, create_proof(chain, node_id, 2))
    assert state.credits[node_id] == sum(state.credits) == 3
    assert not chain.is_accepted(proof)
    assert msgspec.msgpack.decode(state.encode_fields(), type=ChainState).state_root == state.state_root


def test_proof_needs_the_change_hash_and_membership_in_the_group(chain):
    (node_id, copier, *_), (outsider, *_), *_ = chain.state.assignments[0].groups
    proof = create_proof(chain, node_id, 3)
    invalid_proofs = [
        replace(proof, node_id=copier),
        replace(proof, epoch=4),
        replace(proof, group=1),
        create_proof(chain, node_id, 3, secret=bytes(32)),
        create_proof(chain, node_id, 5),
        create_proof(chain, outsider, 3),
    ]
    assert chain.is_accepted(proof) and not any(map(chain.is_accepted, invalid_proofs))


def test_proof_covers_no_task_before_the_offset_was_cleared(chain):
    while chain.state.epoch <= OFFSET_WINDOW_EPOCHS:
        chain.append_block()
    node_id = chain.state.assignments[0].groups[0][0]
    assert chain.append_block(create_proof(chain, node_id, OFFSET_WINDOW_EPOCHS + 1)).credits[node_id] == 2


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
    stale_proof = create_proof(chain, old_id, 3)
    state = chain.append_block(chain.create_join("newcomer"), stale_proof)
    assert state.accounts[old_id].identity.name == "newcomer"
    assert not any(state.credits) and not chain.is_accepted(stale_proof)
    chain.keys.append(chain.keys[old_id])
    chain.keys[old_id] = chain.create_key("newcomer")
    new_id = len(chain.append_block(chain.create_join(old_id)).accounts) - 1
    proof = create_proof(chain, new_id, 3)
    assert not chain.is_accepted(create_proof(chain, new_id, 3, secret=bytes(32)))
    assert not chain.is_accepted(create_proof(chain, new_id + 1, 3))
    for _ in range(3):
        state = chain.append_block(proof, proof)
        assert state.credits[new_id] == sum(state.credits) == 3
        assert msgspec.msgpack.decode(state.encode_fields(), type=ChainState).state_root == state.state_root
    append_blocks(chain, retained_credit.CLAIM_BLOCK_COUNT)
    assert not chain.state.absentees and min(epoch for _, epoch in chain.state.merged_results) > 100
