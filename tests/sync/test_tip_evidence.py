"""A node reports that it is caught up only while it has recent evidence, and no false claim keeps it from voting."""

from unittest.mock import Mock

import msgspec
import pytest

from loom_mesh.network.messages import Poll, PollReply, UnloggedPollReply
from loom_mesh.overlay.effects import SendMessage
from loom_mesh.sync.recency import poller
from loom_mesh.sync.recency.tip_evidence import LIFETIME_EPOCHS
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

MAX_LAG_EPOCHS = 8
MAX_POLL_BYTES = 60  # A poll or a reply, at IP level.


def is_caught_up(host):
    return host.process.core.get_status().is_caught_up


@pytest.mark.slow
@pytest.mark.parametrize(("action", "nodes"), [("partition", (0,)), ("partition", (0, 1, 2)), ("full_disk", (0,))])
def test_frozen_tip_is_not_reported_as_current(action, nodes):
    simulation = Simulation(create_small_config(node_count=10))
    host = simulation.hosts[0]
    assert simulation.run_to_epoch(10) and is_caught_up(host)
    simulation.faults.schedule_fault(Fault(simulation.scheduler.now, action, nodes, 150))
    for _ in range(149):
        simulation.advance_time(1)
        lag_epochs = simulation.monitor.latest_state.epoch - host.process.core.tip.state.epoch
        assert lag_epochs <= MAX_LAG_EPOCHS or not is_caught_up(host)
    assert lag_epochs > MAX_LAG_EPOCHS
    assert simulation.run_until(lambda: is_caught_up(host))


@pytest.mark.slow
@pytest.mark.parametrize(("node_count", "stopped_count"), [(1, 0), (3, 2), (7, 0), (7, 3)])
def test_tip_stays_current_while_the_other_nodes_cannot_form_a_quorum(node_count, stopped_count):
    simulation = Simulation(create_small_config(node_count=node_count))
    assert simulation.run_to_epoch(10)
    for host in simulation.hosts[:stopped_count]:
        simulation.stop_process(host)
    simulation.advance_time(60)
    for _ in range(100):
        simulation.advance_time(1)
        assert all(map(is_caught_up, simulation.hosts[stopped_count:]))


@pytest.mark.slow
def test_node_that_signs_no_certificate_is_current_until_it_is_cut_off(monkeypatch):
    monkeypatch.setattr(poller, "MAX_WITNESS_COUNT", 0)  # As among 40 or more nodes.
    simulation = Simulation(create_small_config({"daily_traffic_bytes": 500_000_000}, node_count=16))
    host = simulation.hosts[0]
    assert simulation.run_to_epoch(8)
    host_poller = host.process.core.services.poller
    host_poller.record_commit_certificate, host_poller.send_poll = Mock(), Mock(wraps=host_poller.send_poll)
    while simulation.monitor.latest_state.epoch < 32:
        simulation.advance_time(1)
        assert is_caught_up(host)
    assert 0 < host_poller.send_poll.call_count < 24
    simulation.faults.schedule_fault(Fault(simulation.scheduler.now, "partition", (0,)))
    assert simulation.run_until(lambda: not is_caught_up(host))
    assert simulation.monitor.latest_state.epoch - host.process.core.tip.state.epoch <= LIFETIME_EPOCHS + 1


def test_member_without_a_vote_log_does_not_confirm_an_outdated_tip():
    simulation = Simulation(create_small_config(node_count=4))
    outdated_host, restored_host = simulation.hosts[:2]
    assert simulation.run_to_epoch(4)
    simulation.stop_process(outdated_host)
    assert simulation.run_to_epoch(10)
    for host in simulation.hosts:
        simulation.stop_process(host)
    simulation.start_process(outdated_host)
    simulation.restart_process(restored_host, "empty")
    assert not simulation.run_until(lambda: is_caught_up(outdated_host), 300)
    assert restored_host.process.core.ledger.state.epoch == outdated_host.process.core.ledger.state.epoch


def test_member_without_a_vote_log_says_so_in_its_reply():
    simulation = Simulation(create_small_config(node_count=4))
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(2))
    core = simulation.hosts[0].process.core
    core.services.votes.discard_log()
    core.services.poller.handle_poll(core.local.get_peer(1), Poll(5, 0), is_admitted=True)
    effects = core.outbox.take_effects()
    assert [type(effect.message) for effect in effects if isinstance(effect, SendMessage)] == [UnloggedPollReply]


def test_unverified_claim_does_not_stop_a_node_from_answering_polls():
    simulation = Simulation(create_small_config(node_count=7))
    assert simulation.run_to_epoch(4)
    for host in simulation.hosts:
        simulation.stop_process(host)
    simulation.start_process(simulation.hosts[0])
    simulation.advance_time(0.1)
    core = simulation.hosts[0].process.core
    liar, peer = core.local.get_peer(1), core.local.get_peer(2)
    for nonce in range(3):
        core.services.poller._send_times[liar.transport_key, nonce] = core.outbox.time()
        core.handle_message(liar, msgspec.msgpack.encode(PollReply(nonce, 10**6, None)))
    core.services.poller.handle_poll(peer, Poll(5, 0), is_admitted=True)
    messages = [effect.message for effect in core.outbox.take_effects() if isinstance(effect, SendMessage)]
    assert [message.latest_epoch for message in messages] == [core.ledger.state.epoch]


@pytest.mark.parametrize("symmetric_nat_fraction", [0, 1])
@pytest.mark.parametrize("epoch", [0, 6])
def test_quorum_finalizes_with_one_of_three_public_nodes(epoch, symmetric_nat_fraction):
    simulation = Simulation(
        create_small_config(node_count=10, outbound_only_fraction=0.7, symmetric_nat_fraction=symmetric_nat_fraction)
    )
    assert simulation.run_to_epoch(epoch)
    absent_hosts = [host for host in simulation.hosts if not host.link.is_outbound_only][1:]
    for host in simulation.hosts:
        simulation.stop_process(host)
        if host not in absent_hosts:
            simulation.start_process(host)
    assert simulation.run_to_epoch(epoch + 4)
    assert simulation.run_until(lambda: any(simulation.monitor.latest_state.recent[-1].commitments))


def test_minority_that_cannot_confirm_the_tip_polls_rarely():
    simulation = Simulation(create_small_config(node_count=22))
    assert simulation.run_to_epoch(6)
    for host in simulation.hosts[7:]:
        simulation.stop_process(host)
    simulation.advance_time(100)
    sent_bytes, host = simulation.monitor.records.sent_bytes_by_type, simulation.hosts[0]
    previous_bytes = sent_bytes["Poll"] + sent_bytes["PollReply"]
    simulation.advance_time(20 * host.process.core.local.timing.epoch_seconds)
    assert not is_caught_up(host)
    assert (sent_bytes["Poll"] + sent_bytes["PollReply"] - previous_bytes) / 7 / 20 < 3 * MAX_POLL_BYTES
