"""A node of release 0.2.0 exits at the upgrade, and later proves its open tasks under the keys of their periods."""

from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.archived_credit import iterate_owned_tasks
from loom_mesh.chain.checkpoints import create_commitment, create_commitment_salt
from loom_mesh.chain.credit import derive_period_secret, locate_attempt
from loom_mesh.chain.genesis import INITIAL_UPGRADES
from loom_mesh.chain.records import Upgrade, hash_public_key
from loom_mesh.chain.state import ChainState
from loom_mesh.learning.interface import Update
from loom_mesh.membership.claims import TaskResult
from loom_mesh.membership.late_proofs import iterate_late_proofs
from loom_mesh.membership.proofs import iterate_due_proofs
from tests.chain.test_archived_credit import finish_chain, get_credit
from tests.chain.test_credit_and_bans import create_receipt
from tests.chain.test_successor import migrate_chain, steer_chain


def append_credited_blocks(chain, count, absent=(0,), omitted_epoch=None):
    """Each due period but that of `omitted_epoch` gets a receipt that credits all members except `absent`."""
    for _ in range(count):
        receipts = []
        for period in chain.state.credit_periods:
            is_due = not period.key and locate_attempt(period, chain.state.epoch)[0] >= 0
            if is_due and omitted_epoch not in period.epochs:
                hashes = {epoch: chain.get_change_hash(epoch, period.group) for epoch in period.epochs}
                mask = sum(1 << index for index, node_id in enumerate(period.members) if node_id not in absent)
                secret = derive_period_secret(period, hashes, period.epoch_mask)
                receipts.append(create_receipt(chain, period, mask, secret=secret))
        chain.append_block(*receipts, is_empty=not chain.state.assignments[0].has_task)


@pytest.fixture
def upgrade_chain(create_chain, monkeypatch):
    """Return a function that deregisters node 0 by an upgrade, and returns the chain."""
    monkeypatch.setitem(INITIAL_UPGRADES, create_chain(8).genesis.version, INITIAL_UPGRADES[3])

    def create_upgraded_chain(node_count, initial_block_count=4, **settings):
        chain = create_chain(node_count, group_count=1, **settings)

        def create_task_commitment(*task):
            salt = create_commitment_salt(*task) if chain.state.assignments[0].settings.has_protocol_2 else b""
            return create_commitment(Update(chain.get_change_hash(*task), (), None, salt))

        chain.create_commitment = create_task_commitment
        chain.append_block(*(chain.create_presence(node_id, protocol_version=2) for node_id in range(1, node_count)))
        append_credited_blocks(chain, initial_block_count)
        state = chain.append_block(steer_chain(chain, Upgrade(2, "0.3.0")))
        assert state.upgrade.protocol_version == 2 and 0 not in state.registry and not state.has_protocol_2
        return chain

    return create_upgraded_chain


def create_results(chain, last_epoch):
    return {epoch: TaskResult(0, chain.get_change_hash(epoch, 0)) for epoch in range(1, last_epoch + 1)}


def list_proofs(chain, results):
    local = SimpleNamespace(state=chain.state, node_id=0, run_id=chain.genesis.run_id)
    return list(iterate_due_proofs(local, results, is_leaving=False))


@pytest.mark.parametrize("later_task_count", [0, 1, 2])
@pytest.mark.parametrize("initial_block_count", [4, 5, 6])
@pytest.mark.parametrize("node_count", [8, 40], ids=["periods of one epoch", "periods of three epochs"])
def test_deregistered_node_gets_exactly_the_tasks_that_it_ran(
    upgrade_chain, node_count, initial_block_count, later_task_count
):
    chain = upgrade_chain(node_count, initial_block_count)
    results = create_results(chain, chain.state.epoch + later_task_count)
    append_credited_blocks(chain, 45)
    assert chain.state.credits[0] == 0 and all(
        period.first_epoch > max(results) for period in chain.state.credit_periods
    )
    assert msgspec.msgpack.decode(chain.state.encode_fields(), type=ChainState).state_root == chain.state.state_root
    proofs = list_proofs(chain, results)
    for _ in range(2):
        assert chain.append_block(*proofs, *proofs).credits[0] == len(results)
    assert not list_proofs(chain, results)


@pytest.mark.parametrize("node_count", [8, 40])
def test_upgrade_credits_each_task_of_the_other_members_once(upgrade_chain, node_count):
    chain = upgrade_chain(node_count, final_epoch=20)
    append_credited_blocks(chain, 20)
    assert set(finish_chain(chain).credits[1:]) == {20}


def test_period_key_credits_neither_a_wrong_result_nor_a_copied_proof(upgrade_chain):
    chain = upgrade_chain(8)
    results = create_results(chain, chain.state.epoch)
    append_credited_blocks(chain, 30, absent=(0, 1))
    assert not list_proofs(chain, dict.fromkeys(results, TaskResult(0, bytes(32))))
    proof, *_ = list_proofs(chain, results)
    changes = [{"node_id": 1}, {"epoch": proof.epoch + 1}, {"epoch": proof.epoch - 1}, {"signature": b""}]
    assert chain.is_accepted(proof) and not any(chain.is_accepted(replace(proof, **change)) for change in changes)


@pytest.mark.parametrize("node_count", [8, 40])
@pytest.mark.parametrize("is_finished", [False, True], ids=["migrated", "finished"])
def test_deregistered_node_proves_its_archived_tasks(upgrade_chain, node_count, is_finished):
    chain = upgrade_chain(node_count, final_epoch=20 if is_finished else None)
    results, public_key = create_results(chain, chain.state.epoch), chain.keys[0].public_key
    results_by_run = {chain.genesis.run_id: results}
    append_credited_blocks(chain, 20 if is_finished else 45)
    if is_finished:
        state, _ = chain.rules.apply_late_proofs(finish_chain(chain), ())
    else:
        migrate_chain(chain, chain.keys[1:])
        state = chain.state
    assert get_credit(state, public_key) == 0
    proofs = list(iterate_late_proofs(state, public_key, results_by_run))
    state = chain.rules.apply_late_proofs(state, proofs * 2)[0] if is_finished else chain.append_block(*proofs * 2)
    assert get_credit(state, public_key) == len(results)


def test_later_result_proves_an_archived_task_between_two_periods_with_keys(upgrade_chain):
    chain = upgrade_chain(8, initial_block_count=2, final_epoch=20, era_epochs=256)
    omitted_epoch, public_key = chain.state.epoch + 1, chain.keys[0].public_key
    append_credited_blocks(chain, 20, omitted_epoch=omitted_epoch)
    state, _ = chain.rules.apply_late_proofs(finish_chain(chain), ())
    epochs = [epoch for _, owned in iterate_owned_tasks(state, hash_public_key(public_key)) for epoch in owned]
    assert {omitted_epoch - 1, omitted_epoch, omitted_epoch + 1} <= set(epochs)
    proofs = list(iterate_late_proofs(state, public_key, {chain.genesis.run_id: create_results(chain, 20)}))
    assert get_credit(chain.rules.apply_late_proofs(state, proofs)[0], public_key) == len(set(epochs))
