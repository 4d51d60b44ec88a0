"""The tasks of an absent key stay provable after later absences, migrations and the end of the run."""

from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.api.remote_node import MAX_STATE_BYTES
from loom_mesh.chain.accounts import list_all_accounts
from loom_mesh.chain.credit import hash_period_results
from loom_mesh.chain.open_credit import add_commitments, collect_open_tasks, iterate_owned_tasks
from loom_mesh.chain.records import Equivocation, Identity, Kind, RemoveKey, Topic, hash_public_key
from loom_mesh.chain.registry import EXPIRY_MARGIN_EPOCHS
from loom_mesh.chain.signing import build_vote_message
from loom_mesh.chain.state import Ban, CreditPeriod, decode_state
from loom_mesh.membership.claims import TaskResult
from loom_mesh.membership.proofs import create_late_proof, iterate_due_proofs, iterate_late_proofs
from loom_mesh.membership.removed_proofs import MAX_REPORTS_PER_SECOND, ForwardedProofs, RemovedKeyProver
from loom_mesh.network.interface import Peer
from loom_mesh.overlay.effects import Outbox
from tests.chain.test_result_proofs import append_blocks, create_proof
from tests.chain.test_successor import migrate_chain, steer_chain, use_provable_commitments

TASK_COUNT = 3


def start_chain(create_chain, **settings):
    """Node 0 computes `TASK_COUNT` tasks, and is removed later. Return its public key and its results too."""
    chain = create_chain(6, group_count=1, **settings)
    use_provable_commitments(chain)
    chain.append_block()
    chain.append_block(omitted_groups=(0,))
    append_blocks(chain, 2)
    chain.append_block(chain.create_departure(0))
    results = {epoch: TaskResult(0, chain.get_change_hash(epoch, 0)) for epoch in range(1, TASK_COUNT + 1)}
    return chain, chain.keys[0].public_key, {chain.genesis.run_id: results}


def get_credit(state, public_key):
    return next(item.credit for item in list_all_accounts(state) if item.key_hash == hash_public_key(public_key))


def assert_proof_credits_once(chain, public_key, results):
    (proof,), credit = iterate_late_proofs(chain.state, public_key, results), get_credit(chain.state, public_key)
    for _ in range(2):
        state = chain.append_block(proof, proof)
        assert get_credit(state, public_key) == credit + TASK_COUNT
        assert decode_state(state.encode_fields()).state_root == state.state_root
    assert not any(iterate_late_proofs(chain.state, public_key, results))


def finish_chain(chain):
    while not chain.state.is_finished:
        chain.append_block(is_empty=not chain.state.assignments[0].has_task)
    return chain.state


def test_later_absentees_do_not_displace_open_credit(create_chain):
    chain, public_key, results = start_chain(create_chain, era_epochs=4)
    for index in range(7):
        append_blocks(chain, 8 + EXPIRY_MARGIN_EPOCHS)
        assert chain.append_block(chain.create_join(f"visitor{index}")).registry[0] == 0
        chain.keys[0] = chain.create_key(f"visitor{index}")
        append_blocks(chain, 3)
        chain.append_block(chain.create_departure(0))
    visitor_hashes = [hash_public_key(chain.create_key(f"visitor{index}").public_key) for index in range(7)]
    assert sum(any(iterate_owned_tasks(chain.state, key_hash)) for key_hash in visitor_hashes) == 6
    local = SimpleNamespace(state=chain.state, key=SimpleNamespace(public_key=public_key), node_id=None)
    (proof,) = iterate_due_proofs(local, results[chain.genesis.run_id], is_leaving=False)
    for _ in range(2):
        local.state = state = chain.append_block(proof, proof)
        assert get_credit(state, public_key) == TASK_COUNT
        assert decode_state(state.encode_fields()).state_root == state.state_root
    assert not any(iterate_due_proofs(local, results[chain.genesis.run_id], is_leaving=False))


@pytest.mark.parametrize("behavior", ["copies", "copies between absences", "has stopped"])
def test_member_without_results_does_not_grow_the_table(create_chain, behavior):
    """A registry of four evicts nobody. No member proves anything, so the others copy."""
    chain, sizes = create_chain(4, group_count=1), []
    chain.append_block()
    for epoch in range(1000):
        is_absent = behavior == "has stopped" or (behavior == "copies between absences" and epoch % 11 < 7)
        state = chain.append_block(chain.create_attendance(absent=[0] * is_absent))
        sizes.append(len(msgspec.msgpack.encode(state.open_tasks)))
    assert max(sizes[500:]) < 1.2 * max(sizes[:500]) and len(state.open_tasks) <= 6


def test_tasks_expire_only_after_48_blocks_at_which_their_owner_is_present(create_chain):
    chain, public_key, _ = start_chain(create_chain, era_epochs=4)
    append_blocks(chain, 100)
    proof = create_last_proof(chain, public_key)
    chain.append_block(chain.create_presence(0))
    append_blocks(chain, 47)
    assert chain.is_accepted(proof)
    append_blocks(chain, 17)
    assert not chain.is_accepted(proof)


def test_inherited_tasks_do_not_expire(create_chain):
    chain, public_key, results = start_chain(create_chain)
    migrate_chain(chain)
    chain.get_change_hash = lambda epoch, group: b"%32d" % epoch
    append_blocks(chain, 200)
    assert_proof_credits_once(chain, public_key, results)


def test_inherited_task_is_provable_with_the_secret_of_its_period(create_chain):
    """A run of release 0.2.0 has such commitments."""
    chain = create_chain(6, group_count=1)
    change_hashes = {epoch: chain.get_change_hash(epoch, 0) for epoch in range(1, TASK_COUNT + 1)}
    chain.get_change_hash = lambda epoch, group: hash_period_results(change_hashes, range(1, epoch + 1))
    use_provable_commitments(chain)
    append_blocks(chain, TASK_COUNT)
    results = {chain.genesis.run_id: {epoch: TaskResult(0, item) for epoch, item in change_hashes.items()}}
    migrate_chain(chain)
    chain.create_commitment = lambda epoch, group: bytes(8)
    public_key = chain.keys[0].public_key
    for epoch in change_hashes:  # The secret covers the result of every task of the period.
        false_results = {run_id: items | {epoch: TaskResult(0, bytes(32))} for run_id, items in results.items()}
        assert all(proof.epoch < epoch for proof in iterate_late_proofs(chain.state, public_key, false_results))
    (proof,) = iterate_late_proofs(chain.state, public_key, results)
    other_hash = hash_public_key(chain.keys[1].public_key)
    changes = [{"key_hash": other_hash}, {"epoch": proof.epoch + 1}, {"epoch": proof.epoch - 1}, {"signature": b""}]
    assert not any(chain.is_accepted(replace(proof, **change)) for change in changes)
    assert_proof_credits_once(chain, public_key, results)


@pytest.mark.parametrize("migration_count", [1, 2])
@pytest.mark.parametrize("first_founder", [0, 1])
def test_successor_credits_the_tasks_of_an_absent_key(create_chain, migration_count, first_founder):
    chain, public_key, results = start_chain(create_chain)
    append_blocks(chain, 30)
    founders = chain.keys[first_founder:]
    for _ in range(migration_count):
        migrate_chain(chain, founders)
    assert_proof_credits_once(chain, public_key, results)


def test_member_proves_its_open_tasks_once_after_a_migration(create_chain):
    chain, _, results = start_chain(create_chain)
    migrate_chain(chain)
    assert_proof_credits_once(chain, chain.keys[1].public_key, results)


def test_migration_credits_no_unprovable_task_after_an_unnoticed_crash(create_chain):
    chain, _, _ = start_chain(create_chain)
    chain.state = replace(chain.state, open_tasks=())  # No commitment has reached the chain.
    migrate_chain(chain)  # Node 1 has crashed after `TASK_COUNT` tasks, and no block holds its first miss yet.
    assert get_credit(chain.state, chain.keys[1].public_key) == 0


@pytest.mark.parametrize("node_id", [0, 1], ids=["departed", "silent"])
def test_migration_credits_an_absent_member_only_with_its_proof(create_chain, node_id):
    chain, _, results = start_chain(create_chain)
    chain.append_block(chain.create_attendance(absent=[1]))
    assert 1 in chain.state.missed_heartbeats
    migrate_chain(chain)
    public_key = chain.keys[node_id].public_key
    assert get_credit(chain.state, public_key) == 0
    assert_proof_credits_once(chain, public_key, results)


@pytest.mark.parametrize("node_id", [0, 1], ids=["departed", "silent"])
def test_removal_before_a_migration_creates_no_credit(create_chain, node_id):
    chain, _, _ = start_chain(create_chain)
    public_key = chain.keys[node_id].public_key
    chain.append_block(chain.create_attendance(absent=[1]))
    chain.append_block(steer_chain(chain, RemoveKey(hash_public_key(public_key))))
    migrate_chain(chain, chain.keys[2:])
    assert get_credit(chain.state, public_key) == 0


def test_migration_credits_no_task_after_a_crash_that_the_chain_has_not_noticed(create_chain):
    chain, _, _ = start_chain(create_chain)
    migrate_chain(chain)  # Node 1 has crashed after `TASK_COUNT` tasks, and no block holds its first miss yet.
    credit = get_credit(chain.state, chain.keys[1].public_key)
    assert credit <= TASK_COUNT


def test_finished_run_credits_a_late_proof_once_across_a_migration(create_chain):
    chain, public_key, results = start_chain(create_chain, final_epoch=8)
    state, _ = chain.rules.apply_late_proofs(finish_chain(chain), ())
    (proof,) = iterate_late_proofs(state, public_key, results)
    assert get_credit(state, public_key) == 0
    chain.state, accepted = chain.rules.apply_late_proofs(chain.state, [proof, proof])
    assert accepted == [proof] and sum(chain.state.credits) == get_credit(chain.state, public_key) == TASK_COUNT
    migrate_chain(chain)
    state, accepted = chain.rules.apply_late_proofs(chain.state, [proof])
    assert not accepted and get_credit(state, public_key) == TASK_COUNT


def test_task_with_a_result_proof_is_not_archived(create_chain):
    chain, public_key, results = start_chain(create_chain)
    append_blocks(chain, 30)
    assert chain.append_block(create_proof(chain, 0, TASK_COUNT)).credits[0] == TASK_COUNT
    migrate_chain(chain)
    assert not any(iterate_late_proofs(chain.state, public_key, results))


def test_late_proof_needs_the_change_hash_and_an_unbanned_owner(create_chain):
    chain, public_key, results = start_chain(create_chain)
    chain.append_block(chain.create_departure(1))
    append_blocks(chain, 30)
    migrate_chain(chain)
    (proof,), other_hash = (
        iterate_late_proofs(chain.state, public_key, results),
        hash_public_key(chain.keys[1].public_key),
    )
    false_results = {run_id: {TASK_COUNT: TaskResult(0, bytes(32))} for run_id in results}
    assert any(iterate_owned_tasks(chain.state, other_hash)) and not any(
        iterate_late_proofs(chain.state, public_key, false_results)
    )
    changes = [
        {"key_hash": other_hash},
        {"epoch": 2},
        {"epoch": 4},
        {"group": 1},
        {"key": bytes(32)},
        {"signature": b""},
    ]
    assert chain.is_accepted(proof) and not any(chain.is_accepted(replace(proof, **change)) for change in changes)
    state = chain.state
    chain.state = replace(state, banned={0: Ban("equivocation", state.epoch)})
    assert get_credit(chain.append_block(proof), public_key) == 0
    chain.state = state
    chain.append_block(steer_chain(chain, RemoveKey(proof.key_hash)))
    assert get_credit(chain.append_block(proof), public_key) == TASK_COUNT


def test_archive_of_the_largest_run_fits_a_client(chain):
    """In each of 50,000 epochs, 14 of 4,000 nodes crash for good with 32 open tasks. This samples 256 epochs."""
    first, epochs = replace(chain.state.assignments[0], residual_start_epochs=(1,) * 64), range(1000, 1256)
    accounts = [
        replace(chain.state.accounts[0], identity=Identity(b"%d" % index, b"", ""))
        for index in range(14 * epochs.start, 14 * epochs.stop)
    ]
    periods = []
    for node_id in range(len(accounts)):
        epoch = epochs[node_id // 14]
        periods.append(CreditPeriod(node_id % 64, epoch, epoch + 31, epoch + 31, (node_id,), 1, 1, (0,)))
    state = replace(chain.state, epoch=2000, accounts=tuple(accounts), credit_periods=tuple(periods))
    for epoch in range(epochs.start, epochs.stop + 32):
        state = add_commitments(state, replace(first, epoch=epoch), dict.fromkeys(range(64), bytes(range(8))))
    state = collect_open_tasks(chain.genesis.run_id, state)
    assert sum(len(epochs) for _, epochs in iterate_owned_tasks(state, hash_public_key(b"14000"))) == 32
    assert len(msgspec.msgpack.encode(state.open_tasks)) * 50_000 / len(epochs) < MAX_STATE_BYTES / 5


def test_successor_credits_the_open_tasks_of_a_removed_key(create_chain):
    chain, public_key, results = start_chain(create_chain)
    append_blocks(chain, 30)
    chain.append_block(steer_chain(chain, RemoveKey(hash_public_key(public_key))))
    migrate_chain(chain, chain.keys[1:])
    (proof,) = iterate_late_proofs(chain.state, public_key, results)
    state = chain.append_block(proof)
    assert get_credit(state, public_key) == TASK_COUNT


def create_last_proof(chain, public_key, epoch=TASK_COUNT):
    return create_late_proof(hash_public_key(public_key), epoch, TaskResult(0, chain.get_change_hash(epoch, 0)))


@pytest.mark.parametrize("expiry", [None, "before the removal", "after the removal"])
def test_removed_key_proves_its_retained_tasks_once(create_chain, expiry):
    chain, public_key, _ = start_chain(create_chain, era_epochs=4)
    proof = create_last_proof(chain, public_key)
    for step in ("before the removal", "after the removal"):
        if step == "after the removal":
            chain.append_block(steer_chain(chain, RemoveKey(proof.key_hash)))
        append_blocks(chain, 8 + EXPIRY_MARGIN_EPOCHS)
        if step == expiry:
            assert not chain.append_block(chain.create_join("visitor")).has_public_key(public_key)
            chain.keys[0] = chain.create_key("visitor")
    changes = [{"key_hash": bytes(16)}, {"epoch": 4}, {"group": 1}, {"key": bytes(32)}, {"signature": b""}]
    assert not any(chain.is_accepted(replace(proof, **change)) for change in changes)
    for _ in range(2):
        assert get_credit(chain.append_block(proof, proof), public_key) == TASK_COUNT
    migrate_chain(chain, chain.keys[1:6])
    assert not chain.is_accepted(proof) and get_credit(chain.state, public_key) == TASK_COUNT
    assert chain.state.find_expired_account(proof.key_hash).is_banned


def test_removed_key_cannot_prove_a_task_after_its_ban(create_chain):
    chain, _, _ = start_chain(create_chain)
    public_key = chain.keys[1].public_key
    ban_epoch = chain.append_block(steer_chain(chain, RemoveKey(hash_public_key(public_key)))).banned[1].epoch
    append_blocks(chain, 40)
    proofs = [create_last_proof(chain, public_key, epoch) for epoch in range(ban_epoch + 4, 0, -1)]
    assert get_credit(chain.append_block(*proofs), public_key) == ban_epoch


@pytest.mark.parametrize("is_archived", [False, True])
def test_ban_for_an_offence_voids_open_tasks_also_in_a_successor(create_chain, is_archived):
    chain, public_key, _ = start_chain(create_chain)
    proof = create_last_proof(chain, public_key)
    append_blocks(chain, 30)
    if is_archived:
        migrate_chain(chain)
    assert chain.is_accepted(proof)
    topic, digests = Topic(Kind.PREPARE, 1), (bytes(32), bytes([1]) * 32)
    signatures = tuple(
        chain.keys[0].sign_message(build_vote_message(chain.genesis.run_id, topic, item)) for item in digests
    )
    assert chain.append_block(Equivocation(0, topic, digests, signatures)).banned[0].offence == "equivocation"
    migrate_chain(chain, chain.keys[1:])
    assert not chain.is_accepted(proof) and get_credit(chain.append_block(proof), public_key) == 0


def test_forwarded_proofs_are_valid_distinct_and_rate_limited(create_chain):
    chain, public_key, _ = start_chain(create_chain)
    append_blocks(chain, 30)
    proof, forwarded = create_last_proof(chain, public_key), ForwardedProofs(())
    forwarded.add_proofs(chain.state, [replace(proof, signature=bytes(64)), proof, proof, replace(proof, epoch=4)])
    assert forwarded.proofs == forwarded.select_proofs(chain.state) == [proof]
    assert forwarded.select_proofs(chain.append_block(proof)) == forwarded.proofs == []
    assert sum(forwarded.try_count_report(1.5) for _ in range(100)) == MAX_REPORTS_PER_SECOND
    assert forwarded.try_count_report(2.0)


def test_removed_key_serves_its_refusers_in_turn():
    outbox, hostile, honest = Outbox(lambda: 0.0), Peer(b"hostile"), Peer(b"honest")
    local = SimpleNamespace(key=SimpleNamespace(public_key=b"key"), timing=SimpleNamespace(epoch_seconds=1.0))
    prover, results = RemovedKeyProver(outbox), {b"run": {epoch: TaskResult(0, bytes(32)) for epoch in range(1, 7)}}
    reports = []
    for _ in range(4):
        for peer in (hostile, honest):
            prover.handle_refusal(local, peer, results)
        message, timer = outbox.take_effects()
        reports.append((*message.receivers, [proof.epoch for proof in message.message.proofs]))
        timer.handle_expiry()
    assert reports == [(peer, epochs) for peer in (hostile, honest) for epochs in ([6, 5, 4, 3], [2, 1])]
