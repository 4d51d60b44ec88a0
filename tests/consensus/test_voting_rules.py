"""One real node against a script that holds all other keys."""

import dataclasses
import itertools

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.beacon import build_beacon_message
from loom_mesh.chain.bitmaps import build_mask, encode_mask
from loom_mesh.chain.checkpoints import Tip, apply_manifest, compute_weights_root
from loom_mesh.chain.records import Aggregate, Block, Certificate, Kind, Topic, hash_block
from loom_mesh.chain.signing import build_vote_message
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.chain.transition import hash_manifest
from loom_mesh.consensus.partial_timeout import PARTIAL_TIMEOUT_GROUP
from loom_mesh.consensus.vote_log import VIEWS_PER_ROUND
from loom_mesh.network.chunks import Chunk, ChunkRequest
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import (
    Contribution,
    Poll,
    PollReply,
    Proposal,
    SignatureQuery,
    SignatureReport,
    decode_message,
)
from loom_mesh.sync.compression import compress_blob
from loom_mesh.testbed.simulator.mesh import Mesh
from loom_mesh.testbed.simulator.random_scenarios import create_small_config

REGISTRY_SIZE = 7
QUORUM = compute_quorum(REGISTRY_SIZE)


class ScriptedMesh(Mesh):
    def __init__(self):
        super().__init__(create_small_config(node_count=REGISTRY_SIZE), shard_index=0)
        self.assignment = self.rules.create_initial_state().assignments[0]
        leaders = set(map(self.assignment.get_leader, range(4)))
        self.host = next(host for host in self.hosts if host.index not in leaders)
        self.peers = [host for host in self.hosts if host is not self.host]
        self.votes, self.encoded_blocks = set(), {}
        self._senders = itertools.cycle(self.peers)
        self.restart_node()

    def restart_node(self):
        self.stop_process(self.host)
        self.start_process(self.host)
        self.host.process.endpoint.send_message = self._handle_sent_message
        # The scripted blocks have no slices, which a node accepts only after it has waited for the delta itself.
        self.monitor.records.events.clear()
        while all(event.name != "delta_ready" for event in self.monitor.records.events):
            assert self.scheduler.now < 1000
            self.scheduler.advance_time(0.1)

    def _handle_sent_message(self, peer, payload, priority, **options):
        message = decode_message(payload)
        if isinstance(message, Poll):
            self._schedule_reply(PollReply(message.nonce, message.latest_epoch, 0))
        elif isinstance(message, ChunkRequest) and message.key.digest in self.encoded_blocks:
            self._schedule_reply(Chunk(message.key, compress_blob(self.encoded_blocks[message.key.digest])))
        elif isinstance(message, SignatureQuery):
            self._schedule_reply(SignatureReport(0, ()))
        elif isinstance(message, Contribution):
            self.votes.add((message.topic, message.digest))

    def _schedule_reply(self, reply):
        self.host.process.clock.call_later(0, lambda: [self.deliver_message(peer, reply) for peer in self.peers])

    def deliver_message(self, sender, message):
        peer = Peer(sender.settings.key.transport_key)
        self.host.process.core.handle_message(peer, msgspec.msgpack.encode(message))

    def deliver_messages(self, *messages):
        for message in messages:
            self.deliver_message(next(self._senders), message)
            self.scheduler.advance_time(1.5)

    def deliver_votes(self, voters, topic, digest):
        for voter in voters:
            aggregate = Aggregate(b"\1", self._sign_vote(voter, topic, digest))
            self.deliver_message(voter, Contribution(topic, digest, 0, voter.index, aggregate))
        self.scheduler.advance_time(1.5)

    def wait_for_view(self, view):
        while self.host.process.core.get_status().view < view:
            assert self.scheduler.now < 1000
            self.scheduler.advance_time(0.1)
        self.scheduler.advance_time(0.5)

    def has_voted(self, kind, view, block):
        return (Topic(kind, 1, view), hash_block(block) if block else b"") in self.votes

    def get_finalized_hash(self):
        return self.host.process.core.tip.state.block_hash

    def create_block(self, view):
        plan, run_id = self.genesis.plan, self.genesis.run_id
        manifest = ()
        checkpoint = apply_manifest(
            self.learner, Tip(self.rules.create_initial_state(), self.learner.create_initial_checkpoint()), manifest, {}
        )
        beacon = self.hosts[self.assignment.get_leader(view)].settings.key.sign_message(build_beacon_message(run_id, 1))
        weights_root = compute_weights_root(self.learner, checkpoint, plan.chunk_bytes)
        state = self.rules.create_initial_state()
        return Block(
            1,
            view,
            run_id,
            beacon,
            b"",
            b"",
            hash_manifest(manifest),
            weights_root,
            state.state_root,
            state.history_root,
        )

    def _sign_vote(self, host, topic, digest):
        return host.settings.key.sign_message(build_vote_message(self.genesis.run_id, topic, digest))

    def create_proposal(self, view, block):
        leader = self.hosts[self.assignment.get_leader(view)]
        self.encoded_blocks[hash_block(block)] = msgspec.msgpack.encode(block)
        return Proposal(view, block, self._sign_vote(leader, Topic(Kind.PROPOSE, 1, view), hash_block(block)))

    def create_certificate(self, kind, view, block=None, signer_count=QUORUM):
        topic, digest, signers = Topic(kind, 1, view), hash_block(block) if block else b"", self.peers[:signer_count]
        signature = self.rules.scheme.combine_signatures([self._sign_vote(host, topic, digest) for host in signers])
        return Certificate(topic, digest, Aggregate(encode_mask(build_mask(host.index for host in signers)), signature))


@pytest.fixture
def mesh():
    return ScriptedMesh()


@pytest.fixture(params=[False, True], ids=["running", "restarted"])
def interrupt_node(request, mesh):
    return mesh.restart_node if request.param else lambda: None


def test_each_phase_needs_a_full_quorum(mesh):
    block = mesh.create_block(0)
    mesh.deliver_messages(mesh.create_proposal(0, block), mesh.create_certificate(Kind.PREPARE, 0, block, QUORUM - 1))
    assert mesh.has_voted(Kind.PREPARE, 0, block) and not mesh.has_voted(Kind.COMMIT, 0, block)
    mesh.deliver_messages(mesh.create_certificate(Kind.PREPARE, 0, block))
    mesh.deliver_messages(mesh.create_certificate(Kind.COMMIT, 0, block, QUORUM - 1))
    assert mesh.has_voted(Kind.COMMIT, 0, block) and mesh.get_finalized_hash() == mesh.genesis.run_id
    mesh.deliver_messages(mesh.create_certificate(Kind.COMMIT, 0, block))
    mesh.restart_node()
    assert mesh.get_finalized_hash() == hash_block(block)


@pytest.mark.parametrize(
    "changes",
    [
        {"weights_root": bytes(32)},
        {"parent_hash": bytes(32)},
        {"beacon_signature": bytes(48)},
        {"manifest_digest": bytes(32)},
        {"body_digest": bytes(32)},
        {"slices": b"\1"},
        {"slices": b"\0"},
        {"slices": b"\x80"},
    ],
    ids=lambda changes: next(iter(changes)),
)
def test_invalid_or_unavailable_block_gets_no_vote(mesh, changes):
    block = replace(mesh.create_block(0), **changes)
    mesh.deliver_messages(mesh.create_proposal(0, block))
    assert not mesh.has_voted(Kind.PREPARE, 0, block)


def test_leader_cannot_use_the_beacon_value_of_another_view(mesh):
    mesh.deliver_messages(mesh.create_proposal(0, mesh.create_block(1)))
    assert not mesh.has_voted(Kind.PREPARE, 0, mesh.create_block(1))


def test_proposal_of_the_next_view_waits_for_the_end_of_the_current_view(mesh):
    block = mesh.create_block(1)
    mesh.deliver_messages(mesh.create_proposal(1, block))
    assert not mesh.has_voted(Kind.PREPARE, 1, block)
    mesh.deliver_messages(mesh.create_certificate(Kind.TIMEOUT, 0))
    assert mesh.has_voted(Kind.PREPARE, 1, block)


def test_node_casts_one_prepare_vote_per_view(mesh, interrupt_node):
    old, new = mesh.create_block(0), mesh.create_block(1)
    mesh.deliver_messages(mesh.create_certificate(Kind.TIMEOUT, 0), mesh.create_proposal(1, new))
    interrupt_node()
    mesh.deliver_messages(mesh.create_certificate(Kind.PREPARE, 0, old), mesh.create_proposal(1, old))
    assert mesh.has_voted(Kind.PREPARE, 1, new) and not mesh.has_voted(Kind.PREPARE, 1, old)


def test_lock_yields_only_to_a_higher_lock(mesh, interrupt_node):
    locked, other = mesh.create_block(0), mesh.create_block(1)
    mesh.deliver_messages(mesh.create_proposal(0, locked), mesh.create_certificate(Kind.PREPARE, 0, locked))
    interrupt_node()
    mesh.deliver_messages(mesh.create_certificate(Kind.TIMEOUT, 0), mesh.create_proposal(1, other))
    assert not mesh.has_voted(Kind.PREPARE, 1, other)
    higher_lock = mesh.create_certificate(Kind.PREPARE, 1, other)
    mesh.deliver_messages(mesh.create_certificate(Kind.TIMEOUT, 1), higher_lock, mesh.create_proposal(2, other))
    assert mesh.has_voted(Kind.PREPARE, 2, other) and not mesh.has_voted(Kind.COMMIT, 1, other)


def test_commit_certificate_of_an_earlier_view_finalizes(mesh):
    block = mesh.create_block(0)
    mesh.deliver_messages(mesh.create_proposal(0, block), mesh.create_certificate(Kind.TIMEOUT, 0))
    mesh.deliver_messages(mesh.create_proposal(1, mesh.create_block(1)), mesh.create_certificate(Kind.COMMIT, 0, block))
    assert mesh.get_finalized_hash() == hash_block(block)


@pytest.mark.parametrize("vote_count", [QUORUM - 2, QUORUM])
def test_commit_votes_that_a_timeout_certificate_overtakes_still_finalize(mesh, vote_count):
    block, topic = mesh.create_block(0), Topic(Kind.COMMIT, 1)
    mesh.deliver_messages(mesh.create_proposal(0, block), mesh.create_certificate(Kind.PREPARE, 0, block))
    mesh.deliver_messages(mesh.create_certificate(Kind.TIMEOUT, 0))
    mesh.deliver_votes(mesh.peers[:vote_count], topic, hash_block(block))
    assert (mesh.get_finalized_hash() == hash_block(block)) == (vote_count == QUORUM)


def test_commit_vote_for_the_lock_is_repeated_after_a_vote_in_the_next_round(mesh):
    block = mesh.create_block(0)
    mesh.deliver_messages(mesh.create_proposal(0, block), mesh.create_certificate(Kind.PREPARE, 0, block))
    mesh.deliver_messages(mesh.create_certificate(Kind.TIMEOUT, VIEWS_PER_ROUND - 1))
    assert mesh.has_voted(Kind.PREPARE, VIEWS_PER_ROUND, block)
    mesh.votes.clear()
    mesh.scheduler.advance_time(30)
    assert mesh.has_voted(Kind.COMMIT, 0, block)


def test_template_that_is_missing_after_the_whole_delta_ends_its_view_sooner_than_a_missing_part():
    def measure_view_seconds(held_share):
        mesh = ScriptedMesh()
        pacemaker, start_time = mesh.host.process.core.consensus.instance.pacemaker, mesh.scheduler.now
        pacemaker.held_share = held_share
        mesh.wait_for_view(1)
        return mesh.scheduler.now - start_time

    assert measure_view_seconds(1) < measure_view_seconds(0.5)


def test_heartbeat_leaves_in_the_next_traffic_window_ahead_of_operations(mesh):
    block, process, heartbeats = mesh.create_block(0), mesh.host.process, []

    def record_heartbeat(peer, payload, priority, **options):
        if isinstance(message := decode_message(payload), Contribution) and message.topic.kind == Kind.HEARTBEAT:
            heartbeats.append((process.endpoint.budget.epoch, priority))

    mesh.deliver_messages(mesh.create_proposal(0, block))
    process.endpoint.send_message = record_heartbeat
    mesh.deliver_messages(mesh.create_certificate(Kind.COMMIT, 0, block))
    assert set(heartbeats) == {(1, Priority.VOTE)}


def test_node_with_a_full_disk_votes_only_after_it_has_synced(mesh):
    block = mesh.create_block(0)
    mesh.host.disk.is_full = True
    mesh.deliver_messages(mesh.create_proposal(0, block))
    assert not mesh.has_voted(Kind.PREPARE, 0, block)
    mesh.host.disk.is_full = False
    mesh.scheduler.advance_time(30)
    assert mesh.has_voted(Kind.PREPARE, 0, block)


def test_round_without_a_proposal_causes_one_timeout_vote(mesh):
    mesh.scheduler.advance_time(60)
    assert mesh.votes == {(Topic(Kind.TIMEOUT, 1, VIEWS_PER_ROUND - 1), b"")}


@pytest.mark.parametrize("has_lock", [False, True])
def test_view_without_a_leader_gets_a_vote_for_the_lock_or_the_default_block(mesh, interrupt_node, has_lock):
    block = mesh.create_block(0) if has_lock else replace(mesh.create_block(VIEWS_PER_ROUND), beacon_signature=b"")
    if has_lock:
        mesh.deliver_messages(mesh.create_proposal(0, block), mesh.create_certificate(Kind.PREPARE, 0, block))
    interrupt_node()
    proposal = mesh.create_proposal(VIEWS_PER_ROUND, mesh.create_block(VIEWS_PER_ROUND))
    mesh.deliver_messages(proposal, mesh.create_certificate(Kind.TIMEOUT, VIEWS_PER_ROUND - 1))
    assert mesh.has_voted(Kind.PREPARE, VIEWS_PER_ROUND, block)
    assert not mesh.has_voted(Kind.PREPARE, VIEWS_PER_ROUND, proposal.block)
    mesh.deliver_messages(mesh.create_certificate(Kind.COMMIT, VIEWS_PER_ROUND, block))
    assert mesh.get_finalized_hash() == hash_block(block)


def test_polls_of_unknown_keys_leave_reply_budget_for_voters(mesh):
    process, receivers = mesh.host.process, []
    process.endpoint.send_message = lambda peer, *_, **__: receivers.append(peer.transport_key)
    voter_key = mesh.peers[0].settings.key.transport_key
    for key in [*(index.to_bytes(32) for index in range(1000)), voter_key]:
        process.core.handle_message(Peer(key), msgspec.msgpack.encode(Poll(nonce=0, latest_epoch=0)))
    assert voter_key in receivers


def test_proposal_that_conflicts_with_the_lock_ends_its_view_at_once(mesh):
    lock = mesh.create_certificate(Kind.PREPARE, 0, mesh.create_block(0))
    mesh.deliver_messages(lock, mesh.create_certificate(Kind.TIMEOUT, 0), mesh.create_proposal(1, mesh.create_block(1)))
    assert mesh.host.process.core.get_status().view == 2


def test_silent_leader_is_replaced_without_any_vote(mesh):
    block = mesh.create_block(1)
    mesh.deliver_messages(mesh.create_proposal(1, block))
    mesh.wait_for_view(1)
    assert mesh.votes == {(Topic(Kind.PREPARE, 1, 1), hash_block(block))}


def test_late_proposal_still_gets_a_vote_while_no_later_one_exists(mesh):
    mesh.wait_for_view(2)
    mesh.deliver_messages(mesh.create_proposal(0, mesh.create_block(0)))
    assert mesh.has_voted(Kind.PREPARE, 0, mesh.create_block(0))


@pytest.mark.parametrize("is_locked", [True, False])
def test_vote_for_a_late_block_awaits_its_lock_before_the_open_view_gets_one(mesh, is_locked):
    late, new = mesh.create_block(0), mesh.create_block(1)
    mesh.wait_for_view(1)
    mesh.deliver_messages(mesh.create_proposal(0, late))
    mesh.deliver_message(mesh.peers[0], mesh.create_proposal(1, new))
    mesh.scheduler.advance_time(0.2)
    assert mesh.has_voted(Kind.PREPARE, 0, late) and not mesh.has_voted(Kind.PREPARE, 1, new)
    mesh.deliver_messages(*[mesh.create_certificate(Kind.PREPARE, 0, late)] * is_locked)
    mesh.wait_for_view(2)
    assert (mesh.has_voted(Kind.COMMIT, 0, late), mesh.has_voted(Kind.PREPARE, 1, new)) == (is_locked, not is_locked)


@pytest.mark.parametrize("is_locked", [True, False])
def test_vote_for_one_of_two_blocks_awaits_its_lock_before_the_next_view_gets_one(mesh, is_locked):
    first, new = mesh.create_block(0), mesh.create_block(1)
    for view, block in [(0, first), (0, replace(first, weights_root=bytes(32))), (1, new)]:
        mesh.deliver_message(mesh.peers[0], mesh.create_proposal(view, block))
        mesh.scheduler.advance_time(0.1)
    assert mesh.host.process.core.get_status().view == 1 and mesh.has_voted(Kind.PREPARE, 0, first)
    mesh.deliver_messages(*[mesh.create_certificate(Kind.PREPARE, 0, first)] * is_locked)
    mesh.wait_for_view(2)
    assert (mesh.has_voted(Kind.COMMIT, 0, first), mesh.has_voted(Kind.PREPARE, 1, new)) == (is_locked, not is_locked)


@pytest.mark.parametrize("block_count", [1, 2])
def test_aggregator_creates_no_lock_once_it_holds_two_blocks_of_that_leader(mesh, block_count):
    block = mesh.create_block(0)
    for item in [block, replace(block, weights_root=bytes(32))][:block_count]:
        mesh.deliver_messages(mesh.create_proposal(0, item))
    mesh.deliver_votes(mesh.peers[:QUORUM], Topic(Kind.PREPARE, 1), hash_block(block))
    assert bool(mesh.host.process.core.consensus.instance.log.lock) == (block_count == 1)


def test_second_leader_may_hold_its_delta_one_and_a_half_planned_transfers_later(mesh):
    pacemaker = mesh.host.process.core.consensus.instance.pacemaker
    pacemaker.held_share = 1
    timing = dataclasses.replace(pacemaker.local.timing, spread_seconds=0.1, hop_seconds=0.1)
    pacemaker.local = dataclasses.replace(pacemaker.local, timing=timing)
    pacemaker.open_view(1)
    end_time = pacemaker.compute_stall_time(0)
    assert end_time > mesh.host.process.core.outbox.time() + 1.5 * mesh.genesis.plan.roofline_epoch_seconds


def test_view_with_a_block_ends_much_sooner_once_the_next_view_has_a_proposal():
    def measure_view_seconds(has_later_proposal):
        mesh = ScriptedMesh()
        start_time = mesh.scheduler.now
        mesh.deliver_message(mesh.peers[0], mesh.create_proposal(0, mesh.create_block(0)))
        mesh.deliver_messages(*[mesh.create_proposal(1, mesh.create_block(1))] * has_later_proposal)
        mesh.wait_for_view(1)
        assert mesh.has_voted(Kind.PREPARE, 0, mesh.create_block(0))
        return mesh.scheduler.now - start_time

    assert measure_view_seconds(False) > 1.5 * measure_view_seconds(True)


def test_leader_after_a_silent_one_gets_no_time_to_await_a_lock():
    def measure_view_seconds(has_first_block):
        mesh = ScriptedMesh()
        pacemaker = mesh.host.process.core.consensus.instance.pacemaker
        pacemaker.held_share = 1
        invalid_block = replace(mesh.create_block(0), weights_root=bytes(32))
        mesh.deliver_messages(*[mesh.create_proposal(0, invalid_block)] * has_first_block)
        pacemaker.open_view(1)
        return (pacemaker.compute_stall_time(0) - mesh.scheduler.now) / pacemaker.get_phase_seconds()

    assert measure_view_seconds(True) - measure_view_seconds(False) == pytest.approx(1, abs=0.1)


def test_lock_keeps_its_view_twice_as_long_while_no_later_view_has_a_proposal():
    def measure_view_seconds(has_later_proposal):
        mesh = ScriptedMesh()
        block = mesh.create_block(0)
        mesh.deliver_messages(mesh.create_proposal(0, block))
        start_time = mesh.scheduler.now
        mesh.deliver_message(mesh.peers[0], mesh.create_certificate(Kind.PREPARE, 0, block))
        mesh.deliver_messages(*[mesh.create_proposal(1, mesh.create_block(1))] * has_later_proposal)
        mesh.wait_for_view(1)
        return mesh.scheduler.now - start_time

    assert measure_view_seconds(False) > 2 * measure_view_seconds(True)


@pytest.mark.parametrize("is_lock_first", [True, False])
def test_lock_and_a_later_proposal_of_another_block_open_the_third_view_within_three_phases(mesh, is_lock_first):
    locked, pacemaker = mesh.create_block(0), mesh.host.process.core.consensus.instance.pacemaker
    pacemaker.held_share = 1
    messages = [mesh.create_certificate(Kind.PREPARE, 0, locked), mesh.create_proposal(1, mesh.create_block(1))]
    mesh.create_proposal(0, locked)  # Peers then serve the block.
    if not is_lock_first:
        mesh.wait_for_view(1)
    start_time = mesh.scheduler.now
    for message in messages if is_lock_first else reversed(messages):
        mesh.deliver_message(mesh.peers[0], message)
        mesh.scheduler.advance_time(0.1)
    assert mesh.has_voted(Kind.PREPARE, 1, mesh.create_block(1)) != is_lock_first
    mesh.scheduler.advance_time(start_time + 3 * pacemaker.get_phase_seconds() - mesh.scheduler.now)
    assert pacemaker.view == 2


def test_node_casts_no_vote_in_a_view_before_its_latest_prepare_vote(mesh, interrupt_node):
    old, new = mesh.create_block(0), mesh.create_block(1)
    mesh.wait_for_view(1)
    mesh.deliver_messages(mesh.create_proposal(1, new))
    interrupt_node()
    mesh.deliver_messages(mesh.create_proposal(0, old), mesh.create_certificate(Kind.PREPARE, 0, old))
    mesh.scheduler.advance_time(60)
    assert mesh.has_voted(Kind.PREPARE, 1, new)
    assert not mesh.has_voted(Kind.PREPARE, 0, old) and not mesh.has_voted(Kind.COMMIT, 0, old)


@pytest.mark.parametrize("kind", [Kind.PROPOSE, Kind.PREPARE, Kind.COMMIT, Kind.TIMEOUT])
def test_sender_of_invalid_signatures_costs_one_verification(mesh, monkeypatch, kind):
    block, verified = mesh.create_block(0), []
    verify_signature = mesh.rules.scheme.verify_signature
    monkeypatch.setattr(
        mesh.rules.scheme, "verify_signature", lambda *items: verified.append(items) or verify_signature(*items)
    )
    for index in range(50):
        if kind == Kind.PROPOSE:
            message = replace(mesh.create_proposal(0, block), block=replace(block, weights_root=index.to_bytes(32)))
        else:
            message = replace(mesh.create_certificate(kind, 0, block), digest=index.to_bytes(32))
        mesh.deliver_message(mesh.peers[-1], message)
    assert len(verified) == 1
    mesh.deliver_messages(mesh.create_proposal(0, block), mesh.create_certificate(Kind.COMMIT, 0, block))
    assert mesh.get_finalized_hash() == hash_block(block)


@pytest.mark.parametrize("signer_count", [REGISTRY_SIZE - QUORUM, REGISTRY_SIZE - QUORUM + 1])
def test_timeouts_of_over_a_third_open_the_last_view_of_the_round(mesh, signer_count):
    last_view = VIEWS_PER_ROUND - 1
    block, timeouts = mesh.create_block(last_view), mesh.create_certificate(Kind.TIMEOUT, last_view, None, signer_count)
    partial_timeout = replace(timeouts, topic=replace(timeouts.topic, group=PARTIAL_TIMEOUT_GROUP))
    mesh.deliver_messages(mesh.create_proposal(last_view, block), partial_timeout)
    assert mesh.has_voted(Kind.PREPARE, last_view, block) == (3 * signer_count > REGISTRY_SIZE)
    assert not mesh.has_voted(Kind.TIMEOUT, last_view, None)
    assert mesh.host.process.core.consensus.instance.log.timeout_certificate is None


def test_timeouts_of_over_a_third_do_not_end_the_wait_for_a_task(mesh):
    mesh.stop_process(mesh.host)
    mesh.start_process(mesh.host)
    mesh.host.process.endpoint.send_message = mesh._handle_sent_message
    mesh.scheduler.advance_time(0.1)
    instance = mesh.host.process.core.consensus.instance
    timeouts = mesh.create_certificate(Kind.TIMEOUT, VIEWS_PER_ROUND - 1, None, REGISTRY_SIZE - QUORUM + 1)
    mesh.deliver_message(mesh.peers[0], replace(timeouts, topic=replace(timeouts.topic, group=PARTIAL_TIMEOUT_GROUP)))
    assert (instance.view, instance.pacemaker.is_ready) == (0, False)
    while not instance.pacemaker.is_ready:
        assert mesh.scheduler.now < 1000
        mesh.scheduler.advance_time(0.1)
    assert instance.view == VIEWS_PER_ROUND - 1
