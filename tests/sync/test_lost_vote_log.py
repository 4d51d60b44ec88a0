"""A node without a vote log meets peers that present an old epoch as the latest one."""

import secrets
from unittest.mock import Mock

import msgspec
import pytest

from loom_mesh.chain.records import Join, Presence
from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.network.messages import PollReply, SyncMessage, decode_message
from loom_mesh.node.vote_store import LOG_KEY, NONCE_KEY, VoteStore
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def falsify_poll_replies(core, lying_hosts, get_false_epoch):
    """Deliver only downloads, and the poll replies of `lying_hosts` with the epoch `get_false_epoch()`."""
    handle_message, lying_keys = core.handle_message, {host.settings.key.transport_key for host in lying_hosts}

    def filter_message(peer, payload):
        message = decode_message(payload)
        if isinstance(message, PollReply) and peer.transport_key in lying_keys:
            handle_message(peer, msgspec.msgpack.encode(PollReply(message.nonce, get_false_epoch(), 0)))
        elif isinstance(message, SyncMessage):
            handle_message(peer, payload)

    core.handle_message = filter_message


def wait_for_vote(simulation, host):
    core, epoch = host.process.core, simulation.monitor.latest_state.epoch

    def has_voted():
        log = core.archive.read_value(LOG_KEY, VoteLog)
        return log and log.epoch > epoch and log.prepared_digest

    return simulation.run_until(has_voted)


@pytest.mark.parametrize("is_founder", [True, False])
def test_node_signs_no_old_epoch_even_if_every_peer_confirms_it(is_founder, restart_with_empty_disk):
    simulation = Simulation(create_small_config(node_count=7))
    host = simulation.hosts[0] if is_founder else simulation.admit_host()
    assert simulation.run_to_epoch(8) and wait_for_vote(simulation, host)
    restart_with_empty_disk(simulation, host, downtime_seconds=3)
    core, false_epoch = host.process.core, 1
    falsify_poll_replies(core, simulation.hosts, lambda: false_epoch)
    assert simulation.run_until(lambda: core.ledger.is_caught_up and core.tip.state.epoch == 1)
    false_epoch = 2
    assert simulation.run_until(lambda: core.tip.state.epoch == 2)
    simulation.advance_time(10)
    assert LOG_KEY not in host.disk.records
    del core.handle_message
    assert wait_for_vote(simulation, host)


def test_f_lying_peers_do_not_make_a_node_train_on_an_old_base(restart_with_empty_disk):
    simulation = Simulation(create_small_config(node_count=13))
    simulation.run_to_epoch(6)
    host = simulation.hosts[0]
    restart_with_empty_disk(simulation, host, downtime_seconds=3)
    core = host.process.core
    falsify_poll_replies(core, simulation.hosts[1:5], lambda: 2)
    assert simulation.run_until(lambda: core.ledger.is_caught_up and core.tip.state.epoch == 2)
    simulation.advance_time(20)
    assert simulation.monitor.records.violations == []


def test_nonce_is_not_reused_after_a_second_loss_of_the_log(restart_with_empty_disk):
    simulation = Simulation(create_small_config(node_count=4))
    simulation.run_to_epoch(2)
    host = simulation.hosts[0]
    restart_with_empty_disk(simulation, host)
    assert wait_for_vote(simulation, host)
    bodies = [item.entry.body for epoch, item in simulation.monitor.chain.items() if epoch]
    (used_nonce,) = {item.nonce for body in bodies for item in body if isinstance(item, Presence) and item.nonce}
    del host.disk.records[LOG_KEY]
    votes = VoteStore(host.process.core.archive, host.settings.key.transport_key, Mock(), secrets.token_bytes)
    assert votes.get_recovery_nonce() not in (None, used_nonce)


def test_f_empty_disks_vote_again_while_a_bare_quorum_finalizes(restart_with_empty_disk):
    simulation = Simulation(create_small_config(node_count=10))
    simulation.run_to_epoch(6)
    for host in simulation.hosts[:3]:
        restart_with_empty_disk(simulation, host)
    assert all(wait_for_vote(simulation, host) for host in simulation.hosts[:3])
    assert simulation.monitor.records.violations == []


def admit_joiner_to_bare_quorum(restart_with_empty_disk):
    simulation = Simulation(create_small_config(node_count=4))
    simulation.run_to_epoch(2)
    simulation.stop_process(simulation.hosts[0])
    joiner = simulation.admit_host()
    restart_with_empty_disk(simulation, joiner)
    return simulation, joiner


def test_joiner_without_a_log_votes_as_soon_as_the_quorum_needs_it(restart_with_empty_disk):
    simulation, joiner = admit_joiner_to_bare_quorum(restart_with_empty_disk)
    assert simulation.run_until(lambda: len(simulation.monitor.latest_state.accounts) == 5)
    assert wait_for_vote(simulation, joiner)
    assert simulation.monitor.records.violations == []


def test_joiner_without_a_log_votes_after_a_restart_during_its_registration(restart_with_empty_disk):
    simulation, joiner = admit_joiner_to_bare_quorum(restart_with_empty_disk)
    membership = simulation.hosts[1].process.core.membership
    assert simulation.run_until(
        lambda: any(isinstance(item, Join) for body in membership._bodies.values() for item in body)
    )
    simulation.stop_process(joiner)
    simulation.start_process(joiner)
    assert wait_for_vote(simulation, joiner)
    assert simulation.monitor.records.violations == []


def create_mesh_with_a_late_joiner():
    simulation = Simulation(create_small_config({"snapshot_interval_epochs": 4}, node_count=3, checkpoint_bytes=4000))
    assert simulation.run_to_epoch(40)
    return simulation, simulation.admit_host()


@pytest.mark.slow
def test_joiner_keeps_its_vote_log_when_it_skips_to_its_ticket_again():
    simulation, joiner = create_mesh_with_a_late_joiner()
    assert simulation.run_to_epoch(100) and wait_for_vote(simulation, joiner)
    simulation.stop_process(simulation.hosts[0])
    joiner.backup.write_batch({LOG_KEY: joiner.disk.read_record(LOG_KEY)})
    simulation.restart_process(joiner, "old")
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 4)
    assert joiner.process.core.ledger.first_epoch


@pytest.mark.slow
def test_joiner_keeps_its_nonce_when_its_join_was_finalized_long_ago():
    simulation, joiner = create_mesh_with_a_late_joiner()
    membership = simulation.hosts[1].process.core.membership
    assert simulation.run_until(
        lambda: any(isinstance(item, Join) and item.nonce for body in membership._bodies.values() for item in body)
    )
    simulation.stop_process(joiner)
    assert simulation.run_to_epoch(140)
    simulation.stop_process(simulation.hosts[0])
    simulation.start_process(joiner)
    ledger = joiner.process.core.ledger
    ledger._request_entries = lambda: None  # The state arrives before any entry.
    simulation.advance_time(30)
    del ledger._request_entries
    assert simulation.run_to_epoch(145)


@pytest.mark.parametrize("downtime_seconds", [0, 300])
def test_only_public_founder_without_a_ledger_learns_its_peers_from_their_polls(downtime_seconds):
    simulation = Simulation(create_small_config(node_count=1))
    simulation.config = msgspec.structs.replace(simulation.config, outbound_only_fraction=1)
    founder = simulation.hosts[0]
    assert simulation.run_to_epoch(3)
    for _ in range(3):
        simulation.admit_host()
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(30))
    simulation.stop_process(founder)
    simulation.advance_time(downtime_seconds)
    founder.backup.write_batch({LOG_KEY: founder.disk.read_record(LOG_KEY)})
    simulation.restart_process(founder, "old")
    epoch = simulation.monitor.latest_state.epoch + 3
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(epoch))


def test_nonce_is_submitted_only_after_it_is_stored(restart_with_empty_disk):
    simulation = Simulation(create_small_config(node_count=4))
    assert simulation.run_to_epoch(3)
    host = simulation.hosts[0]
    restart_with_empty_disk(simulation, host)
    write_batch = host.disk.write_batch

    def fail_at_nonce(records, blobs=()):
        host.disk.is_full |= NONCE_KEY in records
        write_batch(records, blobs)

    host.disk.write_batch = fail_at_nonce
    assert simulation.run_until(lambda: host.disk.is_full)
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 8)
    assert not simulation.monitor.latest_state.accounts[0].nonce
