"""What hostile members achieve with false profiles and invalid operations."""

import random
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.admission import create_invitation, create_ticket
from loom_mesh.chain.joins import create_join, derive_credential, sign_join_fields
from loom_mesh.chain.reachability import OUTBOUND_ONLY, PUBLIC, combine_levels
from loom_mesh.chain.records import ExpiredAccount, InvitationProof, Profile, hash_public_key
from loom_mesh.chain.registry import RegistryEditor
from loom_mesh.membership.pool import MAX_OPERATIONS_PER_SENDER, OperationPool
from loom_mesh.sync.history.replicas import Holder, find_seed, is_replica


def test_classes_that_only_hostile_nodes_declare_do_not_shrink_the_exchange(create_chain):
    chain = create_chain(node_count=200)
    first_era = chain.state.assignments[0].era
    levels = enumerate([PUBLIC] + [OUTBOUND_ONLY] * 19)
    chain.append_block(*(chain.create_presence(node, reachability=combine_levels(0, level)) for node, level in levels))
    while (era := chain.state.assignments[-1].era) is first_era:
        chain.append_block()
    assert era.exchange == first_era.exchange


def test_invalid_operations_of_many_senders_exclude_no_valid_one(chain):
    chain.append_block()
    pool, attendance = OperationPool(), chain.create_attendance([3])
    for index in range(400):
        aggregate = replace(chain.create_attendance([]).aggregate, signature=index.to_bytes(48))
        pool.add_operation(index.to_bytes(2), replace(attendance, aggregate=aggregate))
    pool.add_operation(b"honest", attendance)
    assert pool.select_body(chain.rules, chain.state) == (attendance,)


def test_pool_verifies_one_invalid_departure_per_sender(chain, monkeypatch):
    pool, departure, results = OperationPool(), chain.create_departure(3), []
    for index in range(MAX_OPERATIONS_PER_SENDER):
        aggregate = replace(chain.create_departure(4, 5).aggregate, signature=index.to_bytes(48))
        pool.add_operation(b"hostile", replace(departure, aggregate=aggregate))
    pool.add_operation(b"honest", departure)
    verify_signature = chain.scheme.verify_signature

    def record_result(*arguments):
        results.append(verify_signature(*arguments))
        return results[-1]

    monkeypatch.setattr(chain.scheme, "verify_signature", record_result)
    assert pool.select_body(chain.rules, chain.state) == (departure,)
    assert results.count(False) == 1


def select_body(chain, operations):
    pool = OperationPool()
    for index, operation in enumerate(operations):
        pool.add_operation(bytes([index]), operation)
    return pool.select_body(chain.rules, chain.state)


def test_joins_that_arrive_first_do_not_fill_every_body(chain):
    pool, generator, joins = OperationPool(), random.Random(0), [chain.create_join(name) for name in "abc"]
    for join in joins:
        pool.add_operation(join.identity.transport_key, join)
    bodies = set()
    for _ in range(20):
        pool.shuffle_senders(generator)
        bodies.add(pool.select_body(chain.rules, chain.state))
    assert max(map(len, bodies)) < len(joins) and set().union(*bodies) == set(joins)


def test_late_heartbeats_of_colluders_do_not_displace_the_attendance_that_counts(create_chain):
    chain = create_chain(node_count=30)
    chain.append_block()
    for _ in range(3):
        chain.append_block(chain.create_attendance([0, 1, 2, 9]))
    late = [chain.create_attendance({0, 1, 2, 9} - {node_id}, epoch=1 + node_id) for node_id in range(3)]
    assert chain.append_block(*select_body(chain, [*late, chain.create_attendance([9])])).missed_heartbeats[9] == 4


def test_heartbeats_below_a_quorum_prevent_an_eviction_by_those_who_hold_the_only_quorum(create_chain):
    chain, colluders, victims, dropped = create_chain(node_count=30), range(3), range(3, 9), range(9, 17)
    chain.append_block()
    honest_attendances = []
    for _ in range(20):
        honest_attendances = [*honest_attendances[-1:], chain.create_attendance([*colluders, *dropped])]
        chain.append_block(*select_body(chain, [chain.create_attendance(victims), *honest_attendances]))
    assert len(chain.state.registry) == 30


def test_nodes_that_lack_the_history_register_only_while_its_holders_stay_a_quorum(create_chain):
    chain = create_chain(node_count=19)
    chain.append_block(chain.create_departure(16, 17, 18))
    chain.append_block(*(chain.create_presence(node_id, lacks_history=True) for node_id in range(4)))
    chain.append_block(*(chain.create_presence(node_id, lacks_history=True) for node_id in (16, 17)))
    assert chain.state.registry == tuple(range(17))
    chain.append_block(chain.create_presence(17, lacks_history=True), chain.create_presence(18))
    assert chain.state.registry == (*range(17), 18)


def test_invalid_operations_of_many_senders_cost_a_leader_few_verifications(chain, monkeypatch, request):
    chain.append_block()
    pool, attendance = OperationPool(), chain.create_attendance([])
    for index in range(400):
        aggregate = replace(attendance.aggregate, signature=index.to_bytes(48))
        pool.add_operation(index.to_bytes(2), replace(attendance, aggregate=aggregate))
    monkeypatch.setattr(chain.scheme, "verify_signature", verify := Mock(wraps=chain.scheme.verify_signature))
    assert pool.select_body(chain.rules, chain.state) == () and 0 < verify.call_count <= 400
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason="each sender costs one"))
    assert verify.call_count <= 100


def test_attendances_and_departures_of_a_hostile_tenth_leave_half_of_a_body(create_chain):
    chain, generator, operations = create_chain(node_count=1000), random.Random(0), []
    node_ids = generator.sample(range(1000), 1000)
    leavers, absent, honest = node_ids[:80], node_ids[80:100], node_ids[100:]
    for index in range(8):  # Each epoch has its own aggregate of departures.
        operations.append(chain.create_departure(*leavers[index::8]))
        chain.append_block(*[chain.create_attendance(absent)] if index > 5 else ())
    for index in range(3):  # Each cancels another miss, and omits scattered signers to lengthen its bitmap.
        operations.append(chain.create_attendance([*generator.sample(honest, 300), *absent[index + 1 :]]))
    body_bytes = len(msgspec.msgpack.encode(select_body(chain, operations)))
    assert body_bytes <= chain.genesis.plan.body_bytes / 2


def test_newcomers_cannot_choose_to_be_the_replicas_of_a_segment(create_chain):
    chain = create_chain(node_count=640)  # A tenth of the nodes are replicas.
    names = [name for name in range(1000, 1200) if is_replica(chain.state, chain.create_key(name).transport_key, 0)]
    for name in names[:10]:
        chain.append_block(chain.create_join(name))
        chain.keys.append(chain.create_key(name))
    keys = [account.identity.transport_key for account in chain.state.accounts[640:]]
    assert len(keys) == 10
    assert sum(is_replica(chain.state, find_seed(chain.state, key), 0) for key in keys) <= 5


@pytest.mark.parametrize("is_invited", [False, True])
def test_newcomer_knows_its_seed_before_its_join(chain, is_invited):
    key, run_id = chain.create_key(1000), chain.genesis.run_id
    ticket = create_ticket(run_id, chain.admission_key, identity := chain.create_join(1000).identity, 0, run_id)
    if is_invited:
        invitation = create_invitation(run_id, chain.admission_key, bytes(32), expiry_epoch=9)
        ticket = replace(ticket, admission=invitation.admission, invitation=invitation.sign_identity(run_id, identity))
    holder = Holder(run_id, key.public_key, key.transport_key, derive_credential(run_id, key, ticket))
    chain.append_block()
    join = create_join(run_id, key, "name", ticket, chain.state.epoch, Profile(tokens_per_second=1), b"nonce")
    expected_seed = holder.find_seed(chain.state)
    chain.append_block(join)
    assert expected_seed == chain.state.accounts[-1].admission_id == find_seed(chain.state, holder.transport_key)
    assert len({account.admission_id for account in chain.state.accounts}) == len(chain.state.accounts)


@pytest.mark.parametrize("admission_id", [b"12345678", b""])
def test_expired_account_cannot_choose_its_seed_with_an_unverified_admission(chain, admission_id):
    join = chain.create_ticket_join(key := chain.create_key(1000), None)
    expired = ExpiredAccount(hash_public_key(key.public_key), 1, False, admission_id)
    state = replace(chain.state, expired_accounts={expired.key_hash[0]: (expired,)})
    seeds = set()
    for invitation in (None, *(InvitationProof(bytes([index]) * 32, 9, b"") for index in range(2))):
        editor = RegistryEditor(chain.genesis, chain.rules.scheme, state)
        assert editor.apply_join(sign_join_fields(replace(join, invitation=invitation), key))
        seeds.add(editor.build_state(state, 0).accounts[-1].admission_id)
    (seed,) = seeds
    assert seed == admission_id or not admission_id
