"""Full bodies neither let open credit expire nor spend bytes on expired evidence."""

import pytest
from msgspec.structs import replace

from loom_mesh.chain.open_credit import (
    MAX_EXPIRY_DELAY_EPOCHS,
    MAX_PRESENT_VISIT_COUNT,
    VISIT_INTERVAL_EPOCHS,
    iterate_owned_tasks,
)
from loom_mesh.chain.records import FalseResult, Kind, LateProof, Presence, Topic
from loom_mesh.chain.registry import MAX_PENDING_EPOCHS
from loom_mesh.chain.state import RECENT_EPOCH_COUNT, decode_state
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.membership import pool
from loom_mesh.membership.gossip import OperationGossip
from loom_mesh.membership.proofs import ProofSchedule
from loom_mesh.membership.routine_rate import RoutineRate
from tests.chain.conftest import ChainBuilder
from tests.chain.test_credit_and_bans import DIGESTS, create_receipt
from tests.chain.test_result_proofs import append_blocks, create_proof
from tests.chain.test_successor import use_provable_commitments
from tests.membership.test_gossip import deliver_operations, get_core
from tests.membership.test_simulated_credit import assert_merged_tasks_are_credited, start_mesh

EXPIRY_EPOCHS = MAX_PRESENT_VISIT_COUNT * VISIT_INTERVAL_EPOCHS
TASK_COUNT = 4


def create_chain_with_open_credit(node_count, task_count=TASK_COUNT):
    """Every node has `task_count` tasks in the table of open credit."""
    chain = ChainBuilder(node_count, group_count=1, era_epochs=256)
    use_provable_commitments(chain)
    append_blocks(chain, task_count)
    while chain.state.credit_periods:
        chain.append_block(is_empty=True)
    return chain


def select_full_body(chain, operations):
    """Profile declarations fill the bytes that `operations` of a higher priority leave."""
    presences = [chain.create_presence(node, prepared_epoch=chain.state.epoch) for node in chain.state.registry[:40]]
    body = pool.OperationPool().select_body(chain.rules, chain.state, (), [*operations, *presences])
    assert not set(presences) <= set(body)
    return body


@pytest.mark.parametrize("prover_count", [1, 80, 110, pytest.param(200, marks=pytest.mark.slow)])
def test_open_credit_does_not_expire_in_full_bodies(prover_count):
    chain = create_chain_with_open_credit(max(40, prover_count), task_count=1)
    proofs = [create_proof(chain, node_id, 1) for node_id in range(prover_count)]
    for _ in range(max(EXPIRY_EPOCHS, VISIT_INTERVAL_EPOCHS + prover_count // 2)):
        chain.append_block(*select_full_body(chain, proofs), is_empty=True)
    assert chain.state.credits[:prover_count] == (1,) * prover_count
    for _ in range((prover_count > 1) * (MAX_EXPIRY_DELAY_EPOCHS + VISIT_INTERVAL_EPOCHS)):
        chain.append_block(is_empty=True)
    assert not chain.state.open_tasks


def test_open_credit_does_not_expire_in_default_blocks():
    chain = create_chain_with_open_credit(8, task_count=1)
    for _ in range(EXPIRY_EPOCHS):
        chain.append_block(is_empty=True, view=VIEWS_PER_ROUND)
    assert chain.append_block(create_proof(chain, 0, 1), is_empty=True).credits[0] == 1


@pytest.mark.parametrize("era_epochs", [4, 256])
def test_evidence_outlasts_the_recent_epochs_in_a_large_mesh(era_epochs):
    chain, evidence = ChainBuilder(160, era_epochs=era_epochs), {}
    for epoch in range(1, 41):
        assignment, topic = chain.append_block().recent[-1].assignment, Topic(Kind.ATTEST, epoch, 0, 0)
        attesters, task_id = assignment.era.get_attesters(0), assignment.task_id
        attestation = chain.create_certificate(topic, DIGESTS[0], attesters, attesters, task_id)
        evidence[epoch] = FalseResult(5, DIGESTS[1], chain.sign_vote(5, topic, DIGESTS[1] + task_id), attestation)
    chain.state = decode_state(chain.state.encode_fields())
    accepted = [epoch for epoch, item in evidence.items() if chain.is_accepted(item)]
    assert accepted == list(range(23, 41))
    assert accepted == [
        epoch for epoch, item in evidence.items() if not pool.expires_before_block(chain.state, item, 41)
    ]
    assert len(chain.state.past_eras) <= 4


def test_receipts_that_fill_a_body_leave_room_for_a_join():
    chain = ChainBuilder(16)
    append_blocks(chain, 8)
    receipts = [create_receipt(chain, period, 1) for period in chain.state.credit_periods]
    joins = [chain.create_join(f"joiner{index}") for index in range(4)]
    body = pool.OperationPool().select_body(chain.rules, chain.state, (), [*receipts, *joins])
    assert len(set(joins) & set(body)) == 1 and 2 < len(body) < len(receipts)


def test_flood_of_expiring_proofs_displaces_no_attendance_join_or_presence():
    chain = create_chain_with_open_credit(40)
    chain.append_block(*map(chain.create_presence, range(40)), is_empty=True)  # A first presence ties with a join.
    for _ in range(VISIT_INTERVAL_EPOCHS):
        chain.append_block(is_empty=True)
    proofs = [create_proof(chain, node_id, epoch) for node_id in range(40) for epoch in range(1, TASK_COUNT + 1)]
    attendance, join = chain.create_attendance([9]), chain.create_join("joiner")
    body = select_full_body(chain, [*proofs, attendance, join])
    assert {attendance, join} < set(body) and sum(isinstance(item, Presence) for item in body) >= 4
    expected_proofs = [create_proof(chain, node_id, TASK_COUNT) for node_id in range(2)]
    assert [item for item in body if isinstance(item, LateProof)] == expected_proofs


def test_applied_proof_gets_no_priority_from_another_row():
    chain = create_chain_with_open_credit(90)
    assert len(chain.state.open_tasks) > 1
    proofs = [create_proof(chain, node_id, TASK_COUNT) for node_id in range(8)]
    for _ in range(VISIT_INTERVAL_EPOCHS + len(proofs)):
        chain.append_block(*select_full_body(chain, proofs), is_empty=True)
    assert all(chain.state.credits[: len(proofs)])


def fill_bodies(simulation, monkeypatch):
    """Limit each body to 600 bytes, and offer its leader a new profile of every other node."""
    select_body = pool.OperationPool.select_body
    monkeypatch.setattr(pool, "ARRAY_HEADER_BYTES", simulation.genesis.plan.body_bytes - 600)

    def select_with_presences(self, rules, state, declarations, spread, *arguments):
        presences = [
            get_core(simulation, node_id).local.sign_operation(
                Presence(node_id, state.epoch, b"", replace(account.profile, prepared_epoch=state.epoch))
            )
            for node_id, account in enumerate(state.accounts)
            if node_id
        ]
        return select_body(self, rules, state, declarations, [*spread, *presences], *arguments)

    monkeypatch.setattr(pool.OperationPool, "select_body", select_with_presences)


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["full bodies", "lost slots"])
def test_node_that_returns_gets_its_credit_without_winning_a_draw(monkeypatch, fault):
    monkeypatch.setattr(RoutineRate, "get_probability", lambda *_: 0)
    simulation = start_mesh({"group_count": 1}, node_count=12)
    simulation.stop_process(owner := simulation.hosts[0])
    events = (event for event in simulation.monitor.records.events if event.host_index == 0)
    last_epoch = max(event.fields["epoch"] for event in events if event.name == "task_finished")
    assert simulation.run_to_epoch(45)
    if fault == "full bodies":
        fill_bodies(simulation, monkeypatch)
    else:
        monkeypatch.setattr(ProofSchedule, "try_take_slot", lambda *_: False)
    simulation.start_process(owner)

    def has_open_task():
        state = simulation.monitor.latest_state
        return any(epochs[0] <= last_epoch for _, epochs in iterate_owned_tasks(state, state.get_key_hash(0)))

    assert has_open_task() and simulation.run_until(lambda: not has_open_task())
    assert_merged_tasks_are_credited(simulation, [owner], last_epoch)


def test_leader_omits_a_false_result_that_expires_before_its_block(monkeypatch):
    simulation = start_mesh({"group_count": 1}, node_count=8)
    local = get_core(simulation, 0).local
    epoch = local.state.epoch + 1 - RECENT_EPOCH_COUNT
    assignment, topic = local.state.find_assignment(epoch), Topic(Kind.ATTEST, epoch, 0, 0)
    signer = ChainBuilder(8)
    signer.scheme = local.rules.scheme
    signer.sign_vote = lambda node_id, *vote: get_core(simulation, node_id).local.sign_vote(*vote)
    attesters = assignment.era.get_attesters(0)
    attestation = signer.create_certificate(topic, DIGESTS[0], attesters, attesters, assignment.task_id)
    evidence = FalseResult(5, DIGESTS[1], signer.sign_vote(5, topic, DIGESTS[1] + assignment.task_id), attestation)
    deliver_operations(simulation, 1, 0, [evidence])
    monkeypatch.setattr(OperationGossip, "list_spread_operations", OperationGossip.list_operations)
    membership = get_core(simulation, 0).membership
    assert evidence in membership.select_body(local.state.epoch + 1)
    assert evidence not in membership.select_body(local.state.epoch + 2)


@pytest.mark.parametrize("is_newcomer", [True, False])
def test_registration_outlasts_its_way_to_a_leader_and_its_wait_in_full_bodies(is_newcomer):
    chain = ChainBuilder(32)
    chain.append_block(chain.create_departure(3))
    registration = chain.create_join("joiner") if is_newcomer else chain.create_presence(3)
    for _ in range(RECENT_EPOCH_COUNT + MAX_PENDING_EPOCHS):
        assert chain.is_accepted(registration)
        assert not pool.expires_before_block(chain.state, registration, chain.state.epoch + 1)
        chain.append_block()
    assert not chain.is_accepted(registration)
    assert pool.expires_before_block(chain.state, registration, chain.state.epoch + 1)


def test_presence_from_before_a_departure_gets_no_longer_validity():
    chain = ChainBuilder(32)
    presence = chain.create_presence(3)
    chain.append_block(chain.create_departure(3))
    append_blocks(chain, RECENT_EPOCH_COUNT - 1)
    assert not chain.is_accepted(presence)


def test_state_forgets_a_key_that_never_returns(request):
    chain = create_chain_with_open_credit(8, task_count=1)
    key_hash = chain.append_block(chain.create_departure(3), is_empty=True).get_key_hash(3)
    for _ in range(4 * EXPIRY_EPOCHS):
        chain.append_block(is_empty=True)
    reason = "its owner may still prove its tasks, and no store besides the state keeps them"
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert not any(iterate_owned_tasks(chain.state, key_hash))
