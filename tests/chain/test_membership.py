import pytest
from msgspec.structs import replace

from loom_mesh.audit.summaries import list_credits
from loom_mesh.chain.absence import EVICTION_LEADER_COUNT, EVICTION_MISS_COUNT, list_witnesses
from loom_mesh.chain.admission import Ticket, create_invitation, create_ticket
from loom_mesh.chain.bitmaps import encode_mask
from loom_mesh.chain.records import Absence, Identity, hash_public_key
from loom_mesh.chain.registry import EXPIRY_MARGIN_EPOCHS, MIN_REGISTRY_SIZE
from loom_mesh.chain.state import RECENT_EPOCH_COUNT, Ban
from loom_mesh.membership.pool import MAX_OPERATIONS_PER_SENDER, OperationPool


def select_body(chain, *operations):
    pool = OperationPool()
    for operation in operations:
        pool.add_operation(b"sender", operation)
    return pool.select_body(chain.rules, chain.state)


def create_invited_join(chain, name, invitation):
    return chain.create_join(name, invitation=invitation)


@pytest.fixture
def verified_messages(chain, monkeypatch):
    messages, verify_signature = [], chain.scheme.verify_signature

    def record_message(public_keys, message, signature):
        messages.append(message)
        return verify_signature(public_keys, message, signature)

    monkeypatch.setattr(chain.scheme, "verify_signature", record_message)
    return messages


def test_join_needs_a_ticket_and_its_own_signature(chain):
    join = chain.create_join("joiner")
    assert not chain.is_accepted(chain.create_join("joiner", admission_key=chain.keys[0]))
    assert not chain.is_accepted(replace(join, nonce=b"altered"))
    assert chain.append_block(join).registry == tuple(range(17))
    assert not chain.is_accepted(join)


def test_join_with_a_known_key_is_skipped_in_the_same_block_and_in_later_ones(create_chain):
    chain = create_chain(node_count=64)
    parent, join = chain.state, chain.create_join("joiner")
    duplicates = []
    for name, donor in (("joiner", "other"), ("other", "joiner")):
        key, donor_key, run_id = chain.create_key(name), chain.create_key(donor), chain.genesis.run_id
        key.transport_secret, key.transport_key = donor_key.transport_secret, donor_key.transport_key
        ticket = create_ticket(run_id, chain.admission_key, Identity(key.public_key, key.transport_key, ""), 0, run_id)
        duplicates.append(chain.create_ticket_join(key, ticket))
    assert all(map(chain.is_accepted, duplicates))
    state, transport_key = chain.append_block(join, *duplicates), join.identity.transport_key
    assert len(state.accounts) == 65 and not any(map(chain.is_accepted, duplicates))
    assert (parent.find_node_id(transport_key), state.find_node_id(transport_key)) == (None, 64)


def test_invitation_admits_one_key_until_it_expires(chain):
    invitation = create_invitation(chain.genesis.run_id, chain.admission_key, bytes(32), expiry_epoch=2)
    first, second = (create_invited_join(chain, name, invitation) for name in ("first", "second"))
    assert chain.is_accepted(second)
    chain.keys.append(chain.create_key("first"))
    assert len(chain.append_block(first, second).registry) == 17
    for _ in range(3):
        assert len(chain.append_block(create_invited_join(chain, "second", invitation)).registry) == 17
    assert chain.state.used_invitations == {}


def test_relay_cannot_use_the_invitation_in_a_join_for_its_own_key(chain):
    invitation = create_invitation(chain.genesis.run_id, chain.admission_key, bytes(32), expiry_epoch=2)
    join = create_invited_join(chain, "volunteer", invitation)
    key, run_id = chain.create_key("relay"), chain.genesis.run_id
    stolen = Ticket(run_id, key.public_key, invitation.admission, 0, run_id, invitation=join.invitation)
    assert not chain.is_accepted(chain.create_ticket_join(key, stolen))
    assert not chain.is_accepted(create_invited_join(chain, "volunteer", replace(invitation, expiry_epoch=3)))


@pytest.mark.parametrize("is_banned", [False, True])
def test_expired_account_frees_its_id_and_keeps_its_credit_and_ban(create_chain, is_banned):
    chain = create_chain(era_epochs=4)
    old_joins = chain.create_join(3), chain.create_ticket_join(chain.keys[3], None)
    chain.state = replace(chain.state, credits=(7,) * 16, banned={3: Ban("removal", 0)} if is_banned else {})
    chain.append_block(chain.create_departure(3))
    assert len(chain.append_block(chain.create_join(16)).accounts) == 17
    chain.keys.append(chain.create_key(16))
    for _ in range(2 * 4 + EXPIRY_MARGIN_EPOCHS):
        chain.append_block()
    old_key, state = chain.keys[3], chain.append_block(chain.create_join("newcomer"))
    chain.keys[3] = chain.create_key("newcomer")
    assert [state.find_node_id(key.transport_key) for key in (old_key, chain.keys[3])] == [None, 3]
    assert (state.credits[3], state.banned) == (0, {})
    assert state.find_expired_account(hash_public_key(old_key.public_key)).credit == 7
    assert (old_key.public_key.hex() in [item.public_key for item in list_credits(state)]) == is_banned
    assert not any(map(chain.is_accepted, old_joins))
    state = chain.append_block(chain.create_ticket_join(old_key, None))
    assert state.credits[17:] == (() if is_banned else (7,))


def test_joins_have_a_bounded_rate_and_departures_have_none(create_chain):
    chain = create_chain(32)
    joins = [chain.create_join(f"joiner{index}") for index in range(6)]
    assert chain.append_block(*joins, chain.create_departure(*range(25))).registry == tuple(range(25, 36))


@pytest.mark.parametrize(("leaver_count", "expected_size"), [(12, 4), (13, MIN_REGISTRY_SIZE), (14, 16), (16, 16)])
def test_registry_keeps_its_minimum_size_and_all_nodes_if_the_whole_mesh_stops(chain, leaver_count, expected_size):
    state = chain.append_block(chain.create_departure(*range(leaver_count)))
    assert len(state.registry) == expected_size
    assert state.retained_leavers == tuple(node_id for node_id in state.registry if node_id < leaver_count)


def test_departure_cannot_be_forged_or_replayed(chain):
    departure = chain.create_departure(3)
    assert not chain.is_accepted(replace(departure, aggregate=replace(departure.aggregate, signers=b"\x10")))
    assert not chain.is_accepted(replace(departure, epoch=1))
    assert 3 not in chain.append_block(departure).registry
    assert 3 in chain.append_block(chain.create_presence(3)).registry
    assert 3 in chain.append_block(departure).registry


@pytest.mark.parametrize("step", [1, -1])
def test_presence_of_a_restarted_node_cancels_its_departure_of_the_same_epoch(create_chain, step):
    chain = create_chain(10)
    operations = chain.create_departure(0, 1, 2, 3), chain.create_presence(3)
    assert chain.append_block(*operations[::step]).registry == tuple(range(3, 10))
    assert not chain.is_accepted(operations[0])


def test_body_holds_the_departures_of_an_epoch_as_one_aggregate(chain):
    departures = [chain.create_departure(*node_ids) for node_ids in [(1, 2), (2,), (3,), (4, 5, 6)]]
    assert select_body(chain, *departures) == (chain.create_departure(*range(1, 7)),)


@pytest.mark.parametrize("is_registered", [False, True])
def test_presence_expires(chain, is_registered):
    chain.append_block(chain.create_departure(4 if is_registered else 3))
    presence = chain.create_presence(3)
    for _ in range(RECENT_EPOCH_COUNT + is_registered * EVICTION_MISS_COUNT):
        assert chain.is_accepted(presence)
        chain.append_block()
    assert not chain.is_accepted(presence)


@pytest.mark.parametrize("is_empty", [False, True])
def test_eviction_takes_consecutive_misses_under_distinct_leaders(create_chain, is_empty):
    chain, leaders = create_chain(24), []
    chain.append_block()
    while 3 in chain.state.registry and len(leaders) < 4 * EVICTION_MISS_COUNT:
        leaders.append(chain.state.assignments[0].leader)
        chain.append_block(chain.create_attendance([3]), is_empty=is_empty)
    assert len(leaders) == EVICTION_MISS_COUNT and len(set(leaders)) >= EVICTION_LEADER_COUNT


def test_misses_under_too_few_distinct_leaders_evict_nobody(create_chain):
    chain = create_chain(24)
    chain.append_block()
    for leader in [*range(EVICTION_LEADER_COUNT - 1)] * 3 + [EVICTION_LEADER_COUNT]:
        assert 20 in chain.state.registry
        current, *later = chain.state.assignments
        chain.state = replace(chain.state, assignments=(replace(current, leader=leader), *later))
        chain.append_block(chain.create_attendance([20]))
    assert 20 not in chain.state.registry


def create_absences(chain, suspect):
    assignment = chain.state.recent[-1].assignment
    suspects = encode_mask(1 << assignment.registry.index(suspect))
    return [chain.sign_operation(Absence(node, assignment.epoch, suspects, b"")) for node in list_witnesses(assignment)]


def count_misses(chain, node_id, miss_count):
    chain.append_block()
    for _ in range(miss_count):
        chain.append_block(chain.create_attendance([node_id]))
    return chain


@pytest.mark.parametrize(
    ("miss_count", "report_count", "is_cancelled", "is_evicted"),
    [(3, 6, False, True), (2, 10, False, False), (3, 5, False, False), (3, 10, True, False)],
)
def test_six_witnesses_evict_at_the_fourth_miss(create_chain, miss_count, report_count, is_cancelled, is_evicted):
    chain = count_misses(create_chain(40), 3, miss_count)
    operations = create_absences(chain, 3)[:report_count] * 2 + [chain.create_presence(3)] * is_cancelled
    assert (3 not in chain.append_block(chain.create_attendance([3]), *operations).registry) == is_evicted


def test_reports_of_other_nodes_epochs_or_blocks_do_not_add_up(create_chain):
    chain = count_misses(create_chain(40), 3, 3)
    earlier = create_absences(chain, 3)
    outsider = min(set(range(40)) - {absence.node_id for absence in earlier})
    assert not chain.is_accepted(chain.sign_operation(replace(earlier[0], node_id=outsider)))
    assert not chain.is_accepted(replace(earlier[0], signature=earlier[1].signature))
    chain.append_block(chain.create_attendance([3]), *earlier[:5])
    assert 3 in chain.append_block(chain.create_attendance([3]), *earlier[5:], *create_absences(chain, 3)[:5]).registry


def test_block_counts_one_miss_however_many_attendances_it_holds(chain):
    for _ in range(3):
        chain.append_block()
    assert chain.append_block(*(chain.create_attendance([3], epoch) for epoch in (1, 2, 3))).missed_heartbeats == {3: 1}


def test_leader_clears_late_heartbeats_and_then_counts_the_newest_attendance(chain):
    chain.append_block()
    chain.append_block(chain.create_attendance([3]))
    chain.append_block()
    attendances = [chain.create_attendance(absent, epoch) for epoch, absent in [(1, []), (2, []), (3, [3, 4])]]
    state = chain.append_block(*select_body(chain, *attendances))
    assert (state.attendance_epoch, state.missed_heartbeats) == (3, {3: 1, 4: 1})


def test_body_holds_only_the_latest_version_of_a_repeated_presence(chain):
    pool = OperationPool()
    for sender_key in (b"author", b"relay"):
        pool.add_operation(sender_key, presence := chain.create_presence(3))
        chain.append_block()
    assert pool.select_body(chain.rules, chain.state) == (presence,)


def test_heartbeat_or_presence_cancels_an_eviction(chain):
    chain.append_block()
    for _ in range(EVICTION_MISS_COUNT - 1):
        chain.append_block(chain.create_attendance([3, 4]))
    state = chain.append_block(chain.create_attendance([3]), chain.create_presence(3))
    assert (len(state.registry), state.missed_heartbeats) == (16, {})


def test_attendance_needs_a_quorum(chain):
    chain.append_block()
    assert chain.is_accepted(chain.create_attendance(range(5)))
    assert not chain.is_accepted(chain.create_attendance(range(6)))


def test_nodes_that_keep_leaving_and_returning_block_neither_joins_nor_evictions(chain):
    chain.keys.append(chain.create_key("joiner"))
    chain.append_block(chain.create_departure(0, 1))
    for _ in range(3 * EVICTION_MISS_COUNT):
        hostile = [
            (chain.create_departure if node in chain.state.registry else chain.create_presence)(node)
            for node in range(4)
        ]
        chain.append_block(*select_body(chain, *hostile, chain.create_attendance([9]), chain.create_join("joiner")))
    assert (len(chain.state.accounts), 9 in chain.state.registry) == (17, False)


def test_block_of_invalid_attendances_costs_few_verifications(chain, verified_messages):
    chain.append_block()
    entry = chain.create_entry((replace(chain.create_attendance([]), epoch=2),) * 1000)
    verified_messages.clear()
    assert chain.rules.apply_entry(chain.state, entry).attendance_epoch == 0
    assert len(verified_messages) == 1


def test_pool_ignores_a_sender_after_one_invalid_signature(chain, verified_messages):
    pool, presence = OperationPool(), chain.create_presence(15)
    for node_id in range(MAX_OPERATIONS_PER_SENDER):
        pool.add_operation(b"hostile", replace(presence, node_id=node_id))
    pool.add_operation(b"honest", presence)
    assert pool.select_body(chain.rules, chain.state) == (presence,)
    assert len(verified_messages) == 2


def test_joiners_that_fill_a_body_do_not_displace_the_cancellation_of_an_eviction(create_chain):
    chain = create_chain(64)
    chain.append_block(chain.create_presence(3))
    chain.append_block(chain.create_attendance([3]))
    joins, presence = [chain.create_join(f"joiner{index}") for index in range(8)], chain.create_presence(3)
    body = select_body(chain, *joins, presence)
    assert body[0] == presence and len(body) <= len(joins)
