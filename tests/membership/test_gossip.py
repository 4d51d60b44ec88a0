import dataclasses
import random
import statistics
from collections import Counter

import msgspec
import pytest
from msgspec.structs import asdict, replace

from loom_mesh.chain.absence import EVICTION_MISS_COUNT
from loom_mesh.chain.broadcast_trees import Stream
from loom_mesh.chain.records import Attendance, Equivocation, Kind, PaceDeclaration, Presence, Profile, Topic
from loom_mesh.chain.relay_tree import RelayTree
from loom_mesh.consensus.hotstuff import Consensus
from loom_mesh.membership.gossip import OperationGossip
from loom_mesh.membership.pool import SHORT_OPERATION_BYTES, OperationPool
from loom_mesh.membership.quotas import GUARANTEED_SHARE, TOTAL_QUOTA
from loom_mesh.membership.routine_rate import READINESS_SHARE, TARGET_SHARE, RoutineRate, compute_routine_weight
from loom_mesh.network.interface import Priority
from loom_mesh.network.messages import OPERATION_ID_BYTES, OperationAnnouncement, OperationRequest
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def start_mesh(**settings):
    simulation = Simulation(create_small_config(**{"node_count": 16} | settings))
    assert simulation.run_to_epoch(3)
    return simulation


def get_core(simulation, node_id):
    return simulation.hosts[node_id].process.core


def list_forwarded(core, operation_type):
    items = core.membership._gossip._forwarded.values()
    return [item.operation for item in items if isinstance(item.operation, operation_type)]


def create_presence(simulation, node_id, **profile):
    local = get_core(simulation, node_id).local
    return local.sign_operation(Presence(node_id, local.state.epoch, b"", Profile(**profile)))


def deliver_operations(simulation, sender, receiver, operations):
    core = get_core(simulation, receiver)
    for operation in operations:
        core.membership._gossip.handle_operation(core.local.get_peer(sender).transport_key, operation)
    core.apply_effects()


def find_leaf(simulation):
    tree = get_core(simulation, 0).consensus.broadcast._trees.trees[Stream.OPERATIONS]
    leaf = max(range(simulation.config.node_count), key=tree.get_arrival_time)
    return leaf, get_core(simulation, leaf).consensus.broadcast.get_neighbors(Stream.OPERATIONS).parents[0]


def test_operation_of_a_leaf_reaches_every_node_about_once_and_becomes_final(monkeypatch):
    simulation, counts, handle_operation = start_mesh(node_count=24), Counter(), OperationGossip.handle_operation
    leaf, _ = find_leaf(simulation)
    presence = create_presence(simulation, leaf, prepared_epoch=7)

    def count_copy(gossip, sender_key, operation):
        counts[gossip] += operation == presence
        handle_operation(gossip, sender_key, operation)

    monkeypatch.setattr(OperationGossip, "handle_operation", count_copy)
    get_core(simulation, leaf).membership.submit_operations([presence])
    get_core(simulation, leaf).apply_effects()
    assert simulation.run_to_epoch(7)
    assert any(presence in block.entry.body for block in simulation.monitor.chain.values())
    assert len(+counts) >= 23 and counts.total() <= 1.25 * 24


def test_two_versions_of_one_report_collapse():
    simulation = start_mesh(training_seconds=60)
    local, topic, digests = get_core(simulation, 5).local, Topic(Kind.PREPARE, 2), (bytes(32), b"\1" * 32)
    for reporter, order in ((1, digests), (2, digests[::-1])):
        signatures = tuple(local.sign_vote(topic, digest) for digest in order)
        get_core(simulation, reporter).membership._gossip.submit_operation(Equivocation(5, topic, order, signatures))
        get_core(simulation, reporter).apply_effects()
    simulation.advance_time(10)
    assert [len(list_forwarded(get_core(simulation, node), Equivocation)) for node in range(16)] == [1] * 16


def test_node_forwards_no_declaration_and_nothing_after_an_invalid_signature():
    simulation = start_mesh(node_count=8)
    presences = [create_presence(simulation, node, prepared_epoch=7) for node in range(3)]
    forged = replace(presences[0], signature=presences[1].signature)
    deliver_operations(simulation, 6, 7, [PaceDeclaration(1), forged, presences[1]])
    deliver_operations(simulation, 5, 7, [presences[2]])
    assert list_forwarded(get_core(simulation, 7), Presence | PaceDeclaration) == [presences[2]]


def test_flood_of_valid_operations_is_bounded_and_displaces_no_other_kind():
    simulation = start_mesh(node_count=32, training_seconds=60)
    leaf, parent = find_leaf(simulation)
    core, topic, digests = get_core(simulation, leaf), Topic(Kind.PREPARE, 2), (bytes(32), b"\1" * 32)
    signatures = tuple(get_core(simulation, 5).local.sign_vote(topic, digest) for digest in digests)
    flood = [create_presence(simulation, node, prepared_epoch=7) for node in range(32)]
    deliver_operations(simulation, parent, leaf, [*flood, Equivocation(5, topic, digests, signatures)])
    forwarded_bytes = len(msgspec.msgpack.encode(list_forwarded(core, Presence)[1:]))
    assert GUARANTEED_SHARE < forwarded_bytes / core.local.plan.body_bytes <= TOTAL_QUOTA
    assert len(list_forwarded(core, Presence)) < len(flood) and list_forwarded(core, Equivocation)


def test_authors_own_copy_climbs_although_a_source_has_passed_the_operation_down():
    simulation = start_mesh(training_seconds=60)
    leaf, parent = find_leaf(simulation)
    neighbors = get_core(simulation, leaf).consensus.broadcast.get_neighbors()
    author = min(set(range(16)) - {leaf, *neighbors.sources, *neighbors.subscribers})
    presence = create_presence(simulation, author, prepared_epoch=7)
    for sender in (parent, author):
        deliver_operations(simulation, sender, leaf, [presence])
    simulation.advance_time(15)
    assert all(presence in list_forwarded(get_core(simulation, node), Presence) for node in range(16) if node != parent)


@pytest.mark.slow
def test_backlog_is_not_spread_again_while_default_blocks_take_none_of_it(monkeypatch):
    simulation, sent_bytes, push_operation = start_mesh(), Counter(), OperationGossip._push_operation

    def count_bytes(gossip, item, node_ids, *arguments):
        copy_count = isinstance(item.operation, Presence) * len(set(node_ids) - item.holders)
        sent_bytes[gossip._local.state.epoch] += copy_count * len(msgspec.msgpack.encode(item.operation))
        push_operation(gossip, item, node_ids, *arguments)

    monkeypatch.setattr(OperationGossip, "_push_operation", count_bytes)
    with monkeypatch.context() as patch:
        patch.setattr(Consensus, "sign_template", lambda *_: None)
        patch.setattr(Consensus, "_send_proposal", lambda *_: None)
        for host in simulation.hosts:
            host.process.core.membership.update_profile(prepared_epoch=7)
        assert simulation.run_to_epoch(11)
    chain = simulation.monitor.chain
    first_epoch = min(epoch for epoch, block in chain.items() if not block.entry.block.beacon_signature)
    assert first_epoch <= 6 and not any(chain[epoch].entry.body for epoch in range(first_epoch, 12))
    assert sum(sent_bytes[epoch] for epoch in range(first_epoch + 1, 11)) < 0.5 * sent_bytes.total()
    assert sent_bytes.total() < 1.5 * 16 * 16 * len(msgspec.msgpack.encode(create_presence(simulation, 0)))
    assert simulation.run_to_epoch(18)
    assert all(account.profile.prepared_epoch == 7 for account in simulation.monitor.latest_state.accounts)


def test_only_a_declaration_of_readiness_gets_the_larger_share():
    simulation = start_mesh()
    state = simulation.monitor.latest_state
    for changes, share in [
        ({"prepared_epoch": 7}, READINESS_SHARE),
        ({"protocol_version": 99}, READINESS_SHARE),
        ({"tokens_per_second": 12345}, TARGET_SHARE),
    ]:
        presence = replace(create_presence(simulation, 0), profile=replace(state.accounts[0].profile, **changes))
        assert TARGET_SHARE / compute_routine_weight(state, presence) == pytest.approx(share)


@pytest.mark.parametrize(("node_count", "body_bytes"), [(512, 1400), (4000, 2900)])
def test_authors_of_routine_operations_converge_on_their_share_of_a_body(node_count, body_bytes):
    rate, generator, shares = RoutineRate(body_bytes), random.Random(0), []
    for _ in range(60):
        sender_count = sum(generator.random() < rate.get_probability(node_count) for _ in range(node_count // 2))
        forwarded_bytes = min(70 * sender_count, body_bytes)
        rate.record_epoch(forwarded_bytes, forwarded_bytes + body_bytes // 3, node_count)
        shares.append(70 * sender_count / body_bytes)
    assert max(shares[4:]) < 1 and TARGET_SHARE / 2 < statistics.fmean(shares[4:]) < 1.25 * TARGET_SHARE


@pytest.mark.slow
def test_node_whose_sources_all_eclipse_it_and_whose_heartbeats_are_lost_stays_registered(monkeypatch):
    simulation = start_mesh(node_count=24)
    leaf, _ = find_leaf(simulation)
    consensus = get_core(simulation, leaf).consensus
    attackers = list(consensus.broadcast.sources)
    for node_id in attackers:
        simulation.replace_adversary(simulation.hosts[node_id], AdversaryConfig(("eclipse",)))
    monkeypatch.setattr(consensus.broadcast._sources, "_draw_backups", lambda _: list(attackers))
    # As the next leader, the node would add a root as a source, which ends the eclipse.
    update_sources = consensus.broadcast._sources.handle_finalization
    monkeypatch.setattr(
        consensus.broadcast._sources, "handle_finalization", lambda local, trees, _: update_sources(local, trees, ())
    )
    list_sources = RelayTree.list_sources
    monkeypatch.setattr(
        RelayTree,
        "list_sources",
        lambda tree, node_id: attackers[:1] if node_id == leaf else list_sources(tree, node_id),
    )
    monkeypatch.setattr(consensus, "_send_heartbeat", lambda epoch: None)
    for epoch in range(2, 2 * EVICTION_MISS_COUNT + 1):
        assert simulation.run_to_epoch(epoch) and set(consensus.broadcast.sources) <= set(attackers)
    states = [block.state for block in simulation.monitor.chain.values()]
    assert any(state.missed_heartbeats.get(leaf, 0) >= 3 for state in states)
    assert all(leaf in state.registry for state in states) and simulation.monitor.records.violations == []


@pytest.mark.slow
@pytest.mark.parametrize("stream", Stream)
@pytest.mark.parametrize("behavior", ["announce_falsely", "eclipse"])
def test_hostile_roots_fail_no_view_of_an_honest_leader_and_keep_no_operation_out(behavior, stream):
    simulation = start_mesh(node_count=24)
    attackers = get_core(simulation, 0).consensus.broadcast.get_neighbors(stream).roots[:2]
    for node_id in attackers:
        simulation.replace_adversary(simulation.hosts[node_id], AdversaryConfig((behavior,)))
    assert simulation.run_to_epoch(6)
    for host in simulation.hosts:
        host.process.core.membership.update_profile(prepared_epoch=7)
    assert simulation.run_to_epoch(20)
    chain, state = simulation.monitor.chain, simulation.monitor.latest_state
    honest_epochs = [
        epoch for epoch in range(8, 21) if chain[epoch].state.recent[-1].assignment.leader not in attackers
    ]
    assert [chain[epoch].entry.block.view for epoch in honest_epochs] == [0] * len(honest_epochs)
    assert all(state.accounts[node].profile.prepared_epoch == 7 for node in range(24) if node not in attackers)
    assert simulation.monitor.records.violations == []


def test_leader_of_a_later_view_names_no_operation_of_the_failing_epoch():
    simulation = start_mesh(node_count=24, training_seconds=200)
    simulation.advance_time(20)
    membership, state = get_core(simulation, 0).membership, simulation.monitor.latest_state
    presence = create_presence(simulation, 1, **asdict(state.accounts[1].profile) | {"prepared_epoch": 7})
    deliver_operations(simulation, 1, 0, [presence])
    simulation.advance_time(20)
    assert simulation.monitor.latest_state is state and presence in membership.select_body(state.epoch + 1)
    membership.handle_view(1)
    assert presence not in membership.select_body(state.epoch + 1)


def test_operations_that_have_not_spread_take_a_bounded_part_of_an_outline():
    simulation, pool = start_mesh(node_count=8), OperationPool()
    local = get_core(simulation, 0).local
    presences = [create_presence(simulation, node, prepared_epoch=7) for node in range(8)]
    for index, presence in enumerate(presences[3:]):
        pool.add_operation(bytes([index]), presence)
    body = pool.select_body(local.rules, local.state, (), presences[:3], 2 * len(msgspec.msgpack.encode(presences[0])))
    assert len(body) == 5 and set(body) > set(presences[:3])


def test_operation_that_waits_for_room_in_a_body_travels_once(monkeypatch):
    simulation, counts, push_operation = start_mesh(node_count=24), Counter(), OperationGossip._push_operation
    presence, select_body = create_presence(simulation, 5, prepared_epoch=7), OperationGossip.select_body

    def count_copies(gossip, item, node_ids, *arguments):
        counts.update(set(node_ids) - item.holders if item.operation == presence else ())
        push_operation(gossip, item, node_ids, *arguments)

    def omit_presences(*arguments):
        return tuple(item for item in select_body(*arguments) if not isinstance(item, Presence))

    monkeypatch.setattr(OperationGossip, "_push_operation", count_copies)
    with monkeypatch.context() as patch:
        patch.setattr(OperationGossip, "select_body", omit_presences)
        get_core(simulation, 5).membership.submit_operations([presence])
        assert simulation.run_to_epoch(11)
    assert simulation.run_to_epoch(14) and counts.total() <= 1.4 * 24
    assert any(presence in block.entry.body for block in simulation.monitor.chain.values())


def test_attendance_keeps_its_priority_after_a_body_of_other_operations(monkeypatch):
    simulation = start_mesh()
    core = get_core(simulation, 0)
    gossip, priorities = core.membership._gossip, []
    attendance = next(item for item in gossip._forwarded.values() if isinstance(item.operation, Attendance))
    presence = dataclasses.replace(attendance, operation=create_presence(simulation, 0))
    monkeypatch.setattr(gossip._outbox, "send_message", lambda *arguments, **_: priorities.append(arguments[3]))
    gossip.handle_finalization(core.local, has_failed_round=False)
    for item in (*[presence] * 16, attendance):
        gossip._push_operation(dataclasses.replace(item, holders=set()), [1, 2])
    assert priorities[-2:] == [Priority.GOSSIP, Priority.CONTROL]


def test_node_requests_about_one_body_of_announced_operations_per_epoch(monkeypatch):
    simulation = start_mesh(training_seconds=60)
    core, requested_ids = get_core(simulation, find_leaf(simulation)[0]), set()
    gossip, send_message = core.membership._gossip, core.services.outbox.send_message

    def record_request(receivers, message, *arguments, **options):
        requested_ids.update(message.operation_ids if isinstance(message, OperationRequest) else ())
        send_message(receivers, message, *arguments, **options)

    monkeypatch.setattr(gossip._outbox, "send_message", record_request)
    for source in gossip._get_neighbors().sources:
        ids = tuple(bytes([source, index]).ljust(OPERATION_ID_BYTES) for index in range(16))
        gossip.handle_announcement(source, OperationAnnouncement(ids))
    core.apply_effects()
    simulation.advance_time(5)
    assert 0 < len(requested_ids) <= core.local.plan.body_bytes / SHORT_OPERATION_BYTES
