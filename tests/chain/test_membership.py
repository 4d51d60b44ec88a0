from msgspec.structs import replace

from loom_mesh.chain.genesis import create_ticket
from loom_mesh.chain.operations import MIN_REGISTRY_SIZE, RECENT_EPOCH_COUNT
from loom_mesh.chain.records import Attendance, Identity, Join, Kind, Presence, Topic
from loom_mesh.consensus.operation_pool import MAX_SENDER_COUNT, OperationPool

MISS_COUNT = 8


def create_join(chain, name, admission_key=None, address=("127.0.0.1", 2000)):
    key, run_id = chain.create_key(name), chain.genesis.run_id
    identity = Identity(key.public_key, key.transport_key, name)
    ticket = create_ticket(run_id, admission_key or chain.admission_key, identity, 0, run_id)
    return chain.sign_operation(Join(identity, address, ticket.admission, b""), key)


def create_presence(chain, node_id, is_leaving=False):
    return chain.sign_operation(Presence(node_id, chain.state.epoch, ("127.0.0.1", 3000), is_leaving, b""))


def create_attendance(chain, absent, epoch=None):
    assignment = chain.state.find_merged_epoch(epoch or chain.state.epoch).assignment
    topic, present = Topic(Kind.HEARTBEAT, assignment.epoch), set(assignment.registry) - set(absent)
    return Attendance(assignment.epoch, chain.create_certificate(topic, b"", assignment.registry, present).aggregate)


def test_join_needs_a_ticket_its_own_signature_and_a_unicast_address(chain):
    join = create_join(chain, "joiner")
    assert not chain.is_accepted(create_join(chain, "joiner", admission_key=chain.keys[0]))
    assert not chain.is_accepted(create_join(chain, "joiner", address=("224.0.0.1", 1)))
    assert not chain.is_accepted(replace(join, address=("127.0.0.1", 1)))
    assert chain.append_block(join).registry == tuple(range(17))
    assert not chain.is_accepted(join)


def test_join_with_a_known_key_is_skipped_in_the_same_block_and_in_later_ones(create_chain):
    chain = create_chain(node_count=64)
    parent, key, other_key = chain.state, chain.create_key("joiner"), chain.create_key("other")
    duplicates = []
    for signer, transport_key in [(key, other_key.transport_key), (other_key, key.transport_key)]:
        identity = Identity(signer.public_key, transport_key, "duplicate")
        ticket = create_ticket(chain.genesis.run_id, chain.admission_key, identity, 0, chain.genesis.run_id)
        duplicates.append(chain.sign_operation(Join(identity, None, ticket.admission, b""), signer))
    assert all(map(chain.is_accepted, duplicates))
    state = chain.append_block(create_join(chain, "joiner"), *duplicates)
    assert len(state.accounts) == 65 and not any(map(chain.is_accepted, duplicates))
    assert (parent.find_node_id(key.transport_key), state.find_node_id(key.transport_key)) == (None, 64)


def test_registry_changes_at_a_bounded_rate(create_chain):
    chain = create_chain(32)
    joins = [create_join(chain, f"joiner{index}") for index in range(5)]
    leaves = [create_presence(chain, node_id, is_leaving=True) for node_id in range(5)]
    assert chain.append_block(*joins, *leaves).registry == tuple(range(2, 34))


def test_registry_keeps_its_minimum_size(create_chain):
    chain = create_chain(MIN_REGISTRY_SIZE)
    assert len(chain.append_block(create_presence(chain, 0, is_leaving=True)).registry) == MIN_REGISTRY_SIZE


def test_leave_cannot_be_forged_or_replayed(chain):
    leave = create_presence(chain, 3, is_leaving=True)
    assert not chain.is_accepted(replace(leave, node_id=4))
    assert not chain.is_accepted(replace(leave, node_id=99))
    assert 3 not in chain.append_block(leave).registry
    assert 3 in chain.append_block(create_presence(chain, 3)).registry
    assert 3 in chain.append_block(leave).registry


def test_presence_expires(chain):
    presence = create_presence(chain, 3)
    for _ in range(RECENT_EPOCH_COUNT):
        assert chain.is_accepted(presence)
        chain.append_block()
    assert not chain.is_accepted(presence)


def test_eviction_takes_consecutive_misses_under_distinct_leaders(create_chain):
    chain, leaders = create_chain(24), []
    chain.append_block()
    while 3 in chain.state.registry:
        leaders.append(chain.state.assignments[0].leader)
        chain.append_block(*(create_attendance(chain, [3], item.assignment.epoch) for item in chain.state.recent[-2:]))
    assert len(set(leaders[:-1])) + 1 == len(set(leaders)) == MISS_COUNT


def test_body_holds_no_departure_beyond_the_removal_limit(chain):
    pool = OperationPool(chain.rules)
    for node_id in (3, 4, 5):
        pool.add_operation(b"relay", create_presence(chain, node_id, is_leaving=True))
    assert [len(chain.append_block(*pool.select_body(chain.state, ())).registry) for _ in range(3)] == [15, 14, 13]


def test_leader_clears_late_heartbeats_and_then_counts_the_newest_attendance(chain):
    chain.append_block()
    chain.append_block(create_attendance(chain, [3]))
    chain.append_block()
    pool = OperationPool(chain.rules)
    for epoch, absent in [(1, []), (2, []), (3, [3, 4])]:
        pool.add_operation(b"root", create_attendance(chain, absent, epoch))
    state = chain.append_block(*pool.select_body(chain.state, ()))
    assert (state.attendance_epoch, state.missed_heartbeats) == (3, {3: 1, 4: 1})


def test_body_holds_a_repeated_presence_once(chain):
    pool, first = OperationPool(chain.rules), create_presence(chain, 3)
    chain.append_block()
    for presence in (first, create_presence(chain, 3)):
        pool.add_operation(b"author", presence)
    assert pool.select_body(chain.state, ()) == (first,)


def test_heartbeat_or_presence_cancels_an_eviction(chain):
    chain.append_block()
    for _ in range(MISS_COUNT - 1):
        chain.append_block(create_attendance(chain, [3, 4]))
    state = chain.append_block(create_attendance(chain, [3]), create_presence(chain, 3))
    assert (len(state.registry), state.missed_heartbeats) == (16, {})


def test_attendance_needs_a_quorum(chain):
    chain.append_block()
    assert chain.is_accepted(create_attendance(chain, range(5)))
    assert not chain.is_accepted(create_attendance(chain, range(6)))


def test_nodes_that_keep_leaving_and_returning_block_neither_joins_nor_evictions(chain):
    chain.keys.append(chain.create_key("joiner"))
    chain.append_block(create_presence(chain, 0, is_leaving=True))
    for _ in range(3 * MISS_COUNT):
        pool = OperationPool(chain.rules)
        for node_id in (0, 1):
            pool.add_operation(b"hostile", create_presence(chain, node_id, node_id in chain.state.registry))
        pool.add_operation(b"relay", create_attendance(chain, [9, 16]))
        pool.add_operation(b"relay", create_join(chain, "joiner"))
        chain.append_block(*pool.select_body(chain.state, ()))
    assert (len(chain.state.accounts), 9 in chain.state.registry) == (17, False)


def test_unknown_keys_cannot_fill_the_operation_pool(chain):
    pool, presence = OperationPool(chain.rules), create_presence(chain, 3)
    join = create_join(chain, "joiner")
    for index in range(MAX_SENDER_COUNT):
        key = index.to_bytes(32)
        pool.add_join(key, join if index % 2 else replace(join, identity=replace(join.identity, transport_key=key)))
    pool.add_join(join.identity.transport_key, join)
    pool.add_operation(chain.keys[3].transport_key, presence)
    assert pool.select_body(chain.state, ()) == (presence, join)
