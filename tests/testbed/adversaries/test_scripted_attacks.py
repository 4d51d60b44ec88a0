"""Attacks that consist of valid messages. journal/adversarial-review.md gives the effect that each had."""

import dataclasses
import functools
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.admission import create_invitation, create_ticket
from loom_mesh.chain.records import Block, Identity, Join, Kind, Presence, Profile, Topic
from loom_mesh.chain.state import RECENT_EPOCH_COUNT
from loom_mesh.chain.transition import hash_body
from loom_mesh.chain.vote_tree import MAX_FLAT_SIZE
from loom_mesh.crypto.signatures import BLS, GROUP_ORDER
from loom_mesh.membership.machine import Membership
from loom_mesh.membership.pool import OperationPool
from loom_mesh.membership.registration import Applicant, create_registration
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import InvitationQuery, OperationPush, Poll, PollReply, Proposal, TicketProof
from loom_mesh.node.assembler import BlockAssembler
from loom_mesh.overlay.broadcast import get_signed_content
from loom_mesh.sync.catch_up import admission
from loom_mesh.sync.catch_up.admission import MAX_KEYS_PER_CREDENTIAL
from loom_mesh.testbed.adversaries.behavior import Behavior
from loom_mesh.testbed.adversaries.catalog import BEHAVIORS
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

FALSE_EPOCH = 10**6


@pytest.fixture
def start_attack(monkeypatch):
    def replace_nodes(simulation, behavior_type, node_ids):
        monkeypatch.setitem(BEHAVIORS, "scripted", behavior_type)
        for node_id in node_ids:
            simulation.hosts[node_id].link.uplink_bytes_per_second *= 50
            simulation.replace_adversary(simulation.hosts[node_id], AdversaryConfig(("scripted",)))

    return replace_nodes


class VoteForUnusedTopic(Behavior):
    def handle_tick(self):
        topic, node_id = Topic(Kind.TIMEOUT, 1, 3), self.context.node_id
        receivers = self.core.consensus._aggregators.vote_tree.cells[node_id].aggregators
        self.context.send_message(receivers, self.create_vote(topic, b"", node_id))


def test_votes_of_keys_that_cancel_get_no_honest_aggregator_ignored(monkeypatch, start_attack):
    create_key, verify_signature = Simulation._create_key, functools.cache(BLS.verify_signature)
    signer_counts = set()

    def create_opposite_key(simulation, name):
        key = create_key(simulation, name)
        if scalar := {"node0": 5, "node2": GROUP_ORDER - 5}.get(name):
            key._signing_secret = (scalar - 1).to_bytes(32)
            key.public_key = BLS.derive_public_key(key._signing_secret)
        return key

    def record_verification(public_keys, message, signature):
        signer_counts.add(len(public_keys))
        return verify_signature(tuple(public_keys), message, signature)

    monkeypatch.setattr(Simulation, "_create_key", create_opposite_key)
    monkeypatch.setattr(BLS, "verify_signature", record_verification)
    config = create_small_config(node_count=MAX_FLAT_SIZE + 1, real_signatures=True, training_seconds=600)
    start_attack(simulation := Simulation(config), VoteForUnusedTopic, (0, 2))  # They share a cell.
    assert simulation.run_until(lambda: 2 in signer_counts, 100)
    simulation.advance_time(5)
    assert not any(host.process.core.router.ignored_keys for host in simulation.hosts)


class PublishBodyEarly(Behavior):
    def alter_body(self, epoch, body):
        return (Presence(self.context.node_id, FALSE_EPOCH, bytes(48)),)

    def handle_tick(self):
        exchange = self.core.exchange.epochs.get(self.context.state.assignments[-1].epoch)
        if exchange and exchange.assignment.get_leader(1) == self.context.node_id:
            self.context.clock.call_later(2, lambda: self._publish_proposal(exchange.assignment.epoch))

    def _publish_proposal(self, epoch):
        body = self.core.membership.provide_body(epoch, 1)
        block = Block(epoch, 1, b"", bytes(48), hash_body(body), b"", bytes(32), bytes(32), b"", b"")
        proposal = Proposal(1, block, b"", body)
        proposal = replace(proposal, signature=self.context.sign_vote(*get_signed_content(proposal)))
        self.context.send_message(self.context.state.registry, proposal)


def test_leader_of_a_later_view_does_not_select_the_body_of_an_honest_leader(start_attack):
    simulation = Simulation(create_small_config(node_count=8, training_seconds=10))
    assignment = simulation.monitor.latest_state.assignments[-1]
    start_attack(simulation, PublishBodyEarly, [assignment.get_leader(1)])
    assert simulation.run_to_epoch(assignment.epoch)
    entry = simulation.monitor.chain[assignment.epoch].entry
    assert entry.block.view == 0
    assert not any(isinstance(operation, Presence) and operation.epoch == FALSE_EPOCH for operation in entry.body)


class PromptPolls(Behavior):
    def accept_inbound(self, peer, message):
        if isinstance(message, Poll):
            self.context.send_to_peer(peer, PollReply(message.nonce, FALSE_EPOCH, 0))
        return not isinstance(message, Poll)

    def handle_tick(self):
        if self.context.random.random() < 0.1:  # More would exceed its quota at the receiver.
            self.context.send_message([1], self.create_vote(Topic(Kind.COMMIT, FALSE_EPOCH), b"", 0))


def test_peer_that_prompts_its_own_polls_does_not_decide_the_reported_epoch(start_attack):
    simulation = Simulation(create_small_config(training_seconds=60))
    assert simulation.run_to_epoch(3)
    start_attack(simulation, PromptPolls, [0])
    misled_seconds = 0
    for _ in range(300):
        simulation.advance_time(1)
        misled_seconds += simulation.hosts[1].process.core.ledger.reported_epoch == FALSE_EPOCH
    assert misled_seconds == 0


def test_one_invitation_makes_peers_admit_few_transport_keys():
    simulation = Simulation(create_small_config(node_count=4))
    run_id, tickets = simulation.genesis.run_id, simulation.hosts[0].process.core.services.tickets

    def is_admitted(name, secret):
        key, invitation = simulation._create_key(name), create_invitation(run_id, simulation._admission_key, secret, 9)
        proof = invitation.sign_identity(run_id, Identity(key.public_key, key.transport_key, ""))
        tickets.handle_proof(Peer(key.transport_key), TicketProof(key.public_key, invitation.admission, proof))
        return tickets.is_admitted(key.transport_key)

    assert sum(is_admitted(f"hostile{index}", bytes(32)) for index in range(20)) == MAX_KEYS_PER_CREDENTIAL
    assert is_admitted("volunteer", b"\1" * 32)


def test_invitation_queries_beyond_the_reply_limit_cost_no_verification(monkeypatch):
    simulation = Simulation(create_small_config(node_count=4))
    run_id, tickets = simulation.genesis.run_id, simulation.hosts[0].process.core.services.tickets
    key, invitation = simulation._create_key("new"), create_invitation(run_id, simulation._admission_key, bytes(32), 9)
    proof = invitation.sign_identity(run_id, Identity(key.public_key, key.transport_key, ""))
    monkeypatch.setattr(admission, "verify_admission", verify := Mock(wraps=admission.verify_admission))
    query = InvitationQuery(proof, key.public_key, key.transport_key, invitation.admission)
    for _ in range(admission.MAX_VERIFICATIONS_PER_SECOND):
        tickets.handle_query(Peer(key.transport_key), query)
    assert verify.call_count == admission.MAX_REFUSALS_PER_EPOCH
    tickets.handle_proof(Peer(key.transport_key), TicketProof(key.public_key, invitation.admission, proof))
    assert tickets.is_admitted(key.transport_key)


def test_heartbeats_of_consecutive_epochs_have_independent_aggregators():
    """Otherwise a few hostile ones would supply every attendance that an eviction takes."""
    simulation, aggregator_sets = Simulation(create_small_config({"era_epochs": 256})), set()
    consensus = simulation.hosts[0].process.core.consensus
    for epoch in range(1, 9):
        assert simulation.run_until(lambda epoch=epoch: epoch in consensus._heartbeats)
        tree = consensus._heartbeats[epoch].tree
        aggregator_sets.add(frozenset(tree.list_candidates(tree.vote_tree.root)[: tree.count_max_copies()]))
    assert len(aggregator_sets) >= 6


def create_join(simulation, key, epoch):
    identity, run_id = Identity(key.public_key, key.transport_key, ""), simulation.genesis.run_id
    applicant = Applicant("", create_ticket(run_id, simulation._admission_key, identity, 0, run_id), Profile())
    local = dataclasses.replace(simulation.hosts[0].process.core.local, key=key)
    return create_registration(local, replace(local.state, epoch=epoch), applicant, b"", -1).operation


def test_join_passes_relays_that_receive_two_hostile_joins_first_in_every_epoch(monkeypatch):
    simulation = Simulation(create_small_config(node_count=8))
    keys, start_epoch = [simulation._create_key(f"hostile{index}") for index in range(2)], Membership.start_epoch

    def use_relay_quota(membership):
        start_epoch(membership)
        state, gossip = membership._local.state, membership._gossip
        with monkeypatch.context() as patch:  # They reach no leader, so the same admissions serve in every epoch.
            patch.setattr(gossip, "_forwarded", {})
            patch.setattr(gossip, "_waiting", OperationPool())
            patch.setattr(gossip, "_push_operation", lambda *_: None)
            for key in keys:
                gossip.handle_operation(key.transport_key, create_join(simulation, key, state.epoch))

    monkeypatch.setattr(Membership, "start_epoch", use_relay_quota)
    assert simulation.run_to_epoch(1)
    newcomer = simulation.admit_host()
    assert simulation.run_to_epoch(16)
    assert simulation.monitor.latest_state.has_public_key(newcomer.settings.key.public_key)


def test_joins_that_would_expire_before_their_block_take_no_room_in_it(start_attack):
    simulation = Simulation(create_small_config(node_count=10))
    keys = [simulation._create_key(f"unused{index}") for index in range(4)]

    class SubmitExpiringJoins(Behavior):
        submitted_epoch = 0

        def accept_inbound(self, peer, message):
            return not isinstance(message, OperationPush)

        def handle_tick(self):
            state = self.context.state
            for key in keys if state.epoch > self.submitted_epoch else ():
                message = OperationPush(create_join(simulation, key, state.epoch + 1 - RECENT_EPOCH_COUNT))
                self.context.send_message([state.assignments[1].leader], message)
            self.submitted_epoch = state.epoch

    assert simulation.run_to_epoch(8)
    start_attack(simulation, SubmitExpiringJoins, [0])
    assert simulation.run_to_epoch(24)
    assert not any(isinstance(item, Join) for epoch in simulation.monitor.chain.values() for item in epoch.entry.body)


@pytest.mark.slow
def test_registrations_bypass_exhausted_relays_if_the_cap_is_large(monkeypatch):
    monkeypatch.setattr("loom_mesh.membership.machine.ENTRY_RELAY_COUNT", 0)  # As if attackers used up their quotas.
    simulation = Simulation(create_small_config({"traffic_fraction": 26}, node_count=8))  # The cap of 1.3B parameters.
    assert simulation.run_to_epoch(1)
    newcomer = simulation.admit_host()
    assert simulation.run_to_epoch(16)
    assert simulation.monitor.latest_state.has_public_key(newcomer.settings.key.public_key)


def test_polls_of_unknown_keys_leave_replies_for_a_ticket_holder():
    simulation, receivers = Simulation(create_small_config(node_count=4)), []
    process, settings = simulation.hosts[0].process, simulation.admit_host().settings
    process.endpoint.send_message = lambda peer, *_, **__: receivers.append(peer)
    holder, proof = Peer(settings.key.transport_key), TicketProof(settings.key.public_key, settings.ticket.admission)
    process.core.handle_message(holder, msgspec.msgpack.encode(proof))
    for peer in [*(Peer(index.to_bytes(32)) for index in range(100)), holder]:
        process.core.handle_message(peer, msgspec.msgpack.encode(Poll(0, 0)))
    assert holder in receivers


@pytest.mark.parametrize("hostile_view", [0, 1])
def test_empty_block_of_one_hostile_leader_resets_no_residual(monkeypatch, hostile_view):
    """The other one of the first two leaders has crashed."""
    simulation, build_block = Simulation(create_small_config({"era_epochs": 256})), BlockAssembler.build_block
    assert simulation.run_to_epoch(5)
    assignment = simulation.monitor.latest_state.assignments[-1]

    def build_empty_block(assembler, view, is_empty, on_built):
        build_block(assembler, view, is_empty or (assembler._epoch, view) == (assignment.epoch, hostile_view), on_built)

    monkeypatch.setattr(BlockAssembler, "build_block", build_empty_block)
    simulation.hosts[assignment.leader].process.core.consensus.publish_template = lambda *arguments: None
    simulation.stop_process(simulation.hosts[assignment.get_leader(1 - hostile_view)])
    assert simulation.run_to_epoch(assignment.epoch)
    assert set(simulation.monitor.latest_state.assignments[-1].residual_start_epochs) == {1}
