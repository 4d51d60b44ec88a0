"""Messages between members behind symmetric NATs, through a public node that the chain does not list."""

from types import SimpleNamespace

import pytest

from loom_mesh.chain.reachability import OUTBOUND_ONLY, PUBLIC, PUNCHABLE, PeerEntry, PeerTable
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Priority
from loom_mesh.network.sessions import Path
from tests.network.test_connectivity import add_home_node, is_delivered, start_hosts


def start_relayed_mesh(network, reachability):
    lost, relay = network.add_node(PUBLIC, is_founder=True), network.add_node(None)
    sender, receiver = (add_home_node(network, reachability) for _ in range(2))
    network.registry[relay.key[:4]] = [relay.key]  # It holds a ticket.
    network.get_delays = lambda packet: [] if packet.destination == lost.address else [0.05]
    for host in (sender, receiver):
        host.endpoint.address_book.hints[relay.key] = [relay.address]
    for host in (relay, sender, receiver):
        host.endpoint.set_stalled(True)
    start_hosts(network, (relay, sender, receiver), seconds=40)
    return SimpleNamespace(relay=relay, sender=sender, receiver=receiver)


@pytest.fixture
def mesh(network):
    return start_relayed_mesh(network, OUTBOUND_ONLY)


def capture_envelope(mesh):
    assert is_delivered(mesh.sender, mesh.receiver, byte_count=1)
    mesh.receiver.payloads.clear()
    envelopes = []
    mesh.relay.endpoint._relay.handle_envelope = lambda sender, envelope: envelopes.append(envelope)
    mesh.sender.endpoint.send_message(mesh.receiver.peer, b"plain text", Priority.CONTROL)
    mesh.sender.network.advance_time(2)
    del mesh.relay.endpoint._relay.handle_envelope
    (envelope,) = envelopes
    return envelope


def send_envelopes(mesh, envelopes):
    for envelope in envelopes:
        mesh.relay.endpoint.send_message(mesh.receiver.peer, envelope, Priority.CONTROL)
    mesh.relay.network.advance_time(10)


@pytest.mark.parametrize("byte_count", [100, 1500])
def test_relayed_message_arrives_under_the_key_of_its_author(mesh, byte_count):
    assert is_delivered(mesh.sender, mesh.receiver, byte_count=byte_count)
    assert mesh.receiver.senders == [mesh.sender.peer] and not mesh.relay.payloads


def test_relay_cannot_read_alter_or_repeat_a_message(mesh):
    envelope = capture_envelope(mesh)
    assert b"plain text" not in envelope
    send_envelopes(mesh, [envelope[:-1] + bytes([envelope[-1] ^ 1]), *(envelope[:end] for end in (1, 5, 6, 20))])
    assert mesh.receiver.payloads == []
    send_envelopes(mesh, [envelope, envelope])
    assert mesh.receiver.payloads == [b"plain text"]


def test_restarted_receiver_drops_a_relayed_replay_and_gets_the_next_message(mesh):
    send_envelopes(mesh, [envelope := capture_envelope(mesh)])
    receiver = mesh.receiver
    receiver.endpoint.close()
    receiver.restart_endpoint()
    receiver.endpoint.address_book.hints[mesh.relay.key] = [mesh.relay.address]
    receiver.endpoint.set_stalled(True)
    start_hosts(receiver.network, [receiver], seconds=40)
    assert receiver.endpoint.has_relay(mesh.sender.key)
    send_envelopes(mesh, [envelope])
    assert receiver.payloads == [b"plain text"]
    assert is_delivered(mesh.sender, receiver, byte_count=100)


def test_relayed_bytes_neither_need_nor_spend_the_budget_of_the_relay(mesh):
    budget = mesh.relay.endpoint.budget
    assert budget.try_spend(TrafficAccount.CONSENSUS, budget.get_available_bytes(TrafficAccount.CONSENSUS))
    previous_bytes = budget.count_window_bytes()
    assert is_delivered(mesh.sender, mesh.receiver, byte_count=1500)
    assert budget.count_window_bytes() - previous_bytes < 1500


def test_punchable_members_keep_trying_to_connect_while_they_use_the_relay(network):
    mesh = start_relayed_mesh(network, PUNCHABLE)
    session = mesh.sender.endpoint._sessions.open_session(mesh.receiver.key)
    session.path = Path(attempt_count=4)
    assert mesh.sender.endpoint.has_relay(mesh.receiver.key)
    assert is_delivered(mesh.sender, mesh.receiver, byte_count=100, timeout_seconds=3)
    assert mesh.sender.endpoint.is_connected(mesh.receiver.key)


def test_relay_and_receiver_that_know_its_registration_still_answer_a_sender_that_does_not(mesh, network):
    assert is_delivered(mesh.sender, mesh.receiver, byte_count=100)
    table = PeerTable({**network.table.entries, mesh.relay.key: PeerEntry(mesh.relay.node_key.public_key, PUBLIC)})
    for host in (mesh.relay, mesh.receiver):
        host.endpoint.address_book.get_peer_table = lambda: table
    network.advance_time(3)
    assert not any(host.endpoint.address_book.lacks_public_nodes for host in (mesh.relay, mesh.receiver))
    assert is_delivered(mesh.sender, mesh.receiver, byte_count=101)
    assert is_delivered(mesh.receiver, mesh.sender, byte_count=102)
