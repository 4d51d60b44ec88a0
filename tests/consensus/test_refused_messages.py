"""A message that a budget refuses, or that arrives too early, is neither sent nor delivered."""

import pytest

from loom_mesh.chain.records import Kind, Presence, Topic
from loom_mesh.consensus.hotstuff import Consensus
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.messages import (
    Acknowledgement,
    Contribution,
    OperationAnnouncement,
    OperationPush,
    OperationRequest,
    ViewStatus,
)
from loom_mesh.node import message_sender
from loom_mesh.node.message_sender import MessageSender
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation
from tests.consensus.test_traffic_cap import drop_locks
from tests.membership.test_gossip import create_presence, find_leaf, list_forwarded

EPOCH = 8


def start_mesh(node_count):
    simulation = Simulation(create_small_config(node_count=node_count))
    assert simulation.run_to_epoch(EPOCH - 2)
    return simulation


def refuse_messages(monkeypatch, is_refused):
    """`is_refused` receives the sender's node id and the message."""
    send_copies = MessageSender._send_copies

    def send_other_copies(sender, effect):
        node_id = sender._services.local.node_id
        if is_refused(node_id, effect.message):
            return tuple(receiver for receiver in effect.receivers if receiver != node_id)
        return send_copies(sender, effect)

    monkeypatch.setattr(MessageSender, "_send_copies", send_other_copies)


def get_follower(simulation):
    """Return the core of a node that leads no view of the first round of `EPOCH`."""
    leaders = set(map(simulation.monitor.latest_state.get_assignment(EPOCH).get_leader, range(3)))
    return next(host.process.core for host in simulation.hosts if host.index not in leaders)


def test_proposal_that_precedes_its_lock_is_accepted_with_that_lock(monkeypatch):
    simulation = start_mesh(10)
    core, accept_certificate, withheld = get_follower(simulation), Consensus._accept_certificate, []

    def withhold_first_certificates(consensus, certificate, sender=None):
        if certificate.topic == Topic(Kind.PREPARE, EPOCH) and consensus is core.consensus.instance:
            withheld.append(certificate)
        elif certificate.topic.epoch != EPOCH or certificate.topic == Topic(Kind.PREPARE, EPOCH):
            accept_certificate(consensus, certificate, sender)

    monkeypatch.setattr(Consensus, "_accept_certificate", withhold_first_certificates)
    handle_proposal, proposals = Consensus.handle_proposal, []

    def record_proposal(consensus, sender, proposal):
        if consensus is core.consensus.instance and (proposal.block.epoch, proposal.view) == (EPOCH, 1):
            proposals.append(proposal)
        handle_proposal(consensus, sender, proposal)

    monkeypatch.setattr(Consensus, "handle_proposal", record_proposal)
    assert simulation.run_until(lambda: proposals)
    assert proposals[0].block.view == 0 and proposals[0] not in core.consensus.instance.list_proposals()
    accept_certificate(core.consensus.instance, withheld[0])
    assert proposals[0] in core.consensus.instance.list_proposals()


def test_node_asks_for_a_lock_although_its_peers_have_closed_the_account_of_polls(monkeypatch):
    simulation = start_mesh(4)
    core = get_follower(simulation)
    assert simulation.run_until(lambda: core.tip.state.epoch == EPOCH - 1)
    monkeypatch.setattr(Endpoint, "is_revoked", lambda _, key, account: account >= TrafficAccount.CONSENSUS)
    sent_bytes = simulation.monitor.records.sent_bytes_by_type
    previous_bytes = sent_bytes[ViewStatus.__name__]
    monkeypatch.setattr(Consensus, "_accept_certificate", lambda *_: None)
    simulation.advance_time(30)
    assert sent_bytes[ViewStatus.__name__] > previous_bytes


def test_prepare_votes_that_were_refused_leave_once_the_budget_allows_it(monkeypatch):
    """No retry would repeat them."""
    simulation, refusal_times = start_mesh(48), {}
    drop_locks(monkeypatch, view_count=1)

    def is_refused(node_id, message):
        if not (isinstance(message, Contribution) and message.topic == Topic(Kind.PREPARE, EPOCH, 1)):
            return False
        return simulation.scheduler.now < refusal_times.setdefault(node_id, simulation.scheduler.now) + 0.1

    refuse_messages(monkeypatch, is_refused)
    assert simulation.run_to_epoch(EPOCH)
    assert simulation.monitor.chain[EPOCH].entry.certificate.topic.index == 1


def test_refused_retries_make_no_aggregator_silent(monkeypatch):
    simulation, accept_certificate = start_mesh(48), Consensus._accept_certificate

    def drop_commit(consensus, certificate, sender=None):
        if certificate.topic != Topic(Kind.COMMIT, EPOCH):
            accept_certificate(consensus, certificate, sender)

    monkeypatch.setattr(Consensus, "_accept_certificate", drop_commit)
    refuse_messages(
        monkeypatch, lambda _, item: isinstance(item, Acknowledgement) or getattr(item, "needs_acknowledgement", False)
    )
    services = [host.process.core.consensus for host in simulation.hosts]
    assert simulation.run_until(lambda: any(item.instance and item.instance.view for item in services))
    assert not any(item._aggregators.routes.silent_nodes for item in services)


@pytest.mark.parametrize(
    "refused_types", [(OperationPush,), (OperationPush, OperationAnnouncement), (OperationRequest,)]
)
def test_operation_spreads_after_the_budgets_have_refused_it_for_an_epoch(monkeypatch, refused_types):
    simulation = start_mesh(10)
    leaf, _ = find_leaf(simulation)
    presence, core = create_presence(simulation, leaf, prepared_epoch=7), simulation.hosts[leaf].process.core

    def is_refused(node_id, message):
        is_pushed = message == OperationPush(presence) and node_id == leaf
        return simulation.monitor.latest_state.epoch < EPOCH - 1 and (is_pushed or isinstance(message, refused_types))

    refuse_messages(monkeypatch, is_refused)
    monkeypatch.setattr(message_sender, "TURNOVER_HOPS", 0)
    core.membership._gossip.submit_operation(presence)
    core.apply_effects()
    cores = [host.process.core for host in simulation.hosts if host.index != leaf]
    assert simulation.run_until(lambda: any(presence in list_forwarded(item, Presence) for item in cores), 20)


def test_last_leader_that_holds_the_whole_delta_proposes_it_after_two_failed_views(monkeypatch):
    simulation = start_mesh(10)
    drop_locks(monkeypatch, view_count=2)
    assert simulation.run_to_epoch(EPOCH)
    entry, previous = (simulation.monitor.chain[epoch].entry for epoch in (EPOCH, EPOCH - 1))
    assert entry.block.view == 2 and len(entry.manifest) == len(previous.manifest) > 0


def test_prepare_votes_of_a_failing_view_go_once_to_the_aggregators_of_a_healthy_tree(monkeypatch):
    simulation, messages = start_mesh(48), []
    drop_locks(monkeypatch, view_count=3)
    refuse_messages(monkeypatch, lambda _, message: messages.append(message))
    assert simulation.run_to_epoch(EPOCH)
    topics = [Topic(Kind.PREPARE, EPOCH, view) for view in range(3)]
    messages = [message for message in messages if getattr(message, "topic", None) in topics]
    assert {message.topic for message in messages} == set(topics)
    assert all(isinstance(message, Contribution) and not message.needs_acknowledgement for message in messages)


def test_lock_that_crosses_the_next_proposal_costs_no_third_view(monkeypatch, request):
    """Half of the nodes get the lock of view 0 just before the proposal of view 1, and the others just after it."""
    simulation, withheld = start_mesh(10), []
    accept_certificate, handle_proposal = Consensus._accept_certificate, Consensus.handle_proposal

    def withhold_lock(consensus, certificate, sender=None):
        if certificate.topic == Topic(Kind.PREPARE, EPOCH) and consensus.log.prepared_view < 1:
            withheld.append(certificate)
        else:
            accept_certificate(consensus, certificate, sender)

    def deliver_lock_first(consensus, sender, proposal):
        if (proposal.block.epoch, proposal.view) == (EPOCH, 1) and consensus.local.node_id % 2:
            accept_certificate(consensus, withheld[0], sender)
        handle_proposal(consensus, sender, proposal)

    monkeypatch.setattr(Consensus, "_accept_certificate", withhold_lock)
    monkeypatch.setattr(Consensus, "handle_proposal", deliver_lock_first)
    assert simulation.run_to_epoch(EPOCH)
    reason = "a node that has voted in view 1 may not commit the lock of view 0"
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert simulation.monitor.chain[EPOCH].entry.certificate.topic.index <= 1
