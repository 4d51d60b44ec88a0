import dataclasses

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.records import list_part_digests
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.network.messages import PollReply, decode_message
from loom_mesh.storage.interface import StorageError
from loom_mesh.sync.catch_up.ledger import UntrustedChainError
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.campaign import run_seed
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.random_scenarios import SMALL_MESH, create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

# Its checkpoint is as large as the deltas of about 10 epochs.
SMALL_MODEL = ModelConfig(vocabulary_size=64, width=16, hidden_width=32, layer_count=1, head_count=2)
SNAPSHOT_MESH = replace(SMALL_MESH, snapshot_interval_epochs=16, traffic_fraction=4.5, uplink_bits_per_second=15_400)


def wait_for_credit(simulation, host):
    initial_credit = simulation.get_credit(host)
    return simulation.run_until(lambda: simulation.get_credit(host) > initial_credit + 4)


def has_all_slices(simulation, host, last_epoch):
    manifests = (simulation.monitor.chain[epoch].entry.manifest for epoch in range(1, last_epoch + 1))
    return all(digest in host.disk.blobs for manifest in manifests for digest in list_part_digests(manifest))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("action", "disk"),
    [
        ("crash", "intact"),
        ("crash", "old"),
        ("crash", "empty"),
        ("leave", "intact"),
        ("pause", "intact"),
        ("partition", "intact"),
        ("full_disk", "intact"),
    ],
)
def test_node_that_was_away_catches_up_and_earns_credit(action, disk):
    simulation = Simulation(create_small_config(node_count=8, faults=(Fault(20, action, (0,), 100, disk),)))
    simulation.advance_time(121)
    assert wait_for_credit(simulation, simulation.hosts[0])
    assert simulation.monitor.records.violations == []


@pytest.mark.parametrize("lost_key", ["vote_log", "latest_epoch", "entry/2", "entry/4", "entry/6", "state/3", None])
def test_node_recovers_from_a_corrupt_record_or_corrupt_slices(lost_key):
    simulation = Simulation(create_small_config(node_count=6))
    host = simulation.hosts[0]
    simulation.run_until(lambda: host.process.core.tip.state.epoch == 7)
    simulation.stop_process(host)
    if lost_key:
        del host.disk.records[lost_key]
    else:
        host.disk.blobs.clear()
    simulation.monitor.record_disk_loss(host)
    simulation.start_process(host)
    assert wait_for_credit(simulation, host)
    assert simulation.run_until(lambda: has_all_slices(simulation, host, 7))
    assert simulation.monitor.records.violations == []


def test_corrupt_entry_before_the_last_snapshot_is_fetched_again():
    simulation = Simulation(create_small_config(node_count=5))
    simulation.run_to_epoch(7)
    del simulation.hosts[0].disk.records["entry/2"]
    assert simulation.run_until(lambda: "entry/2" in simulation.hosts[0].disk.records)


@pytest.mark.slow
def test_history_outlives_all_genesis_nodes():
    simulation = Simulation(create_small_config(node_count=5))
    simulation.run_to_epoch(3)
    for original in simulation.hosts[:5]:
        joiner = simulation.admit_host()
        assert simulation.run_until(lambda: not simulation.list_lagging_hosts(3))
        simulation.stop_process(original)
        assert simulation.run_until(lambda: len(simulation.monitor.latest_state.registry) == 5)
    assert simulation.run_until(lambda: has_all_slices(simulation, joiner, 3))
    assert simulation.monitor.records.violations == []


@pytest.mark.slow
def test_small_mesh_admits_three_times_its_size_at_once():
    simulation = Simulation(create_small_config(node_count=4))
    simulation.run_to_epoch(5)
    for _ in range(12):
        simulation.admit_host()
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(5))
    assert simulation.monitor.records.violations == []


def test_joiner_refuses_a_chain_that_contradicts_its_ticket():
    simulation = Simulation(create_small_config(node_count=5))
    simulation.run_to_epoch(3)
    joiner = simulation.admit_host()
    simulation.stop_process(joiner)
    ticket = replace(joiner.settings.ticket, trusted_hash=bytes(32))
    joiner.settings = dataclasses.replace(joiner.settings, ticket=ticket)
    simulation.start_process(joiner)
    with pytest.raises(UntrustedChainError, match="epoch 3"):
        simulation.advance_time(200)


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_joiner_resyncs_from_a_snapshot_despite_corrupt_chunks_and_backfills_history(is_interrupted):
    config = create_small_config(
        node_count=8,
        run=RunConfig(model=SMALL_MODEL, mesh=SNAPSHOT_MESH),
        checkpoint_bytes=4 * SMALL_MODEL.parameter_count,
        hostile_fraction=0.25,
        adversary=AdversaryConfig(("corrupt_data",)),
    )
    simulation = Simulation(config)
    simulation.run_to_epoch(18)
    joiner = simulation.admit_host()
    if is_interrupted:
        assert simulation.run_until(lambda: len(joiner.disk.blobs) >= 2)
        simulation.stop_process(joiner)
        simulation.start_process(joiner)
    assert simulation.run_until(lambda: joiner.process.core.tip.state.epoch > 0)
    assert joiner.process.core.tip.state.epoch >= 16 and not has_all_slices(simulation, joiner, 16)
    assert wait_for_credit(simulation, joiner)
    assert simulation.run_until(lambda: has_all_slices(simulation, joiner, 16))
    assert simulation.monitor.records.violations == []


def test_joiner_loads_its_snapshot_again_after_a_failed_write(monkeypatch):
    run = RunConfig(model=SMALL_MODEL, mesh=replace(SNAPSHOT_MESH, final_epoch=16))
    simulation = Simulation(
        create_small_config(node_count=5, run=run, checkpoint_bytes=4 * SMALL_MODEL.parameter_count)
    )
    simulation.run_to_epoch(16)
    joiner = simulation.admit_host()

    def fail_first_write(epoch, blobs):
        monkeypatch.undo()
        raise StorageError("the disk is full")

    monkeypatch.setattr(joiner.disk, "write_snapshot", fail_first_write)
    assert simulation.run_until(lambda: joiner.process.core.tip.state.epoch >= 16)
    assert joiner.disk.write_snapshot is not fail_first_write and not has_all_slices(simulation, joiner, 16)


def test_joiner_uses_deltas_if_no_peer_holds_the_last_snapshot():
    run = RunConfig(model=SMALL_MODEL, mesh=replace(SNAPSHOT_MESH, final_epoch=16))
    config = create_small_config(node_count=8, run=run, checkpoint_bytes=4 * SMALL_MODEL.parameter_count)
    simulation = Simulation(config)
    assert simulation.run_until(lambda: all(16 in host.disk.list_snapshots() for host in simulation.hosts))
    for host in simulation.hosts:
        host.disk.delete_snapshot(16)
    joiner = simulation.admit_host()
    assert simulation.run_until(lambda: joiner.process.core.tip.state.epoch >= 16)


@pytest.mark.slow
def test_nodes_that_request_old_slices_without_end_cannot_block_a_joiner():
    adversary = AdversaryConfig(("drain_servers",))
    simulation = Simulation(create_small_config(node_count=8, hostile_fraction=0.25, adversary=adversary))
    simulation.run_to_epoch(20)
    joiner = simulation.admit_host()
    assert simulation.run_until(lambda: joiner.index not in simulation.list_lagging_hosts(20))


def test_repeated_replies_of_one_peer_are_no_majority(restart_with_empty_disk):
    simulation = Simulation(create_small_config())
    simulation.run_to_epoch(3)
    joiner = simulation.admit_host()
    restart_with_empty_disk(simulation, joiner)
    poller = joiner.process.core.services.poller
    peer = joiner.settings.bootstrap_peers[0]
    for nonce in range(3):
        poller._send_times[peer.transport_key, nonce] = 0
        poller.handle_reply(peer, PollReply(nonce, 1, 0))
    assert not poller.has_majority_claim()


def test_one_false_poll_reply_does_not_replace_the_lost_vote_log_of_a_joiner(restart_with_empty_disk):
    simulation = Simulation(create_small_config(node_count=5))
    joiner = simulation.admit_host()
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(4))
    # Replies to the old process's polls would be ignored, false or not.
    restart_with_empty_disk(simulation, joiner, downtime_seconds=3)
    core, false_epochs = joiner.process.core, [1]
    handle_message = core.handle_message

    def delay_honest_replies(peer, payload):
        if not isinstance(message := decode_message(payload), PollReply):
            handle_message(peer, payload)
        elif false_epochs:
            handle_message(peer, msgspec.msgpack.encode(replace(message, latest_epoch=false_epochs.pop())))

    core.handle_message = delay_honest_replies
    assert simulation.run_until(lambda: core.tip.state.epoch == 1)
    assert "vote_log" not in joiner.disk.records


def test_joiner_registers_after_peers_reported_an_extreme_latency():
    simulation = Simulation(create_small_config(node_count=7))
    joiner = simulation.admit_host()
    core = joiner.process.core
    handle_message = core.handle_message

    def inflate_latency(peer, payload):
        if isinstance(message := decode_message(payload), PollReply):
            payload = msgspec.msgpack.encode(replace(message, epoch_milliseconds=2**30))
        handle_message(peer, payload)

    core.handle_message = inflate_latency
    assert simulation.run_until(lambda: core.local.timing.epoch_seconds > 1000)
    del core.handle_message
    assert simulation.run_until(lambda: joiner.index not in simulation.list_lagging_hosts(3))


def test_finished_run_stays_fetchable():
    simulation = Simulation(create_small_config({"final_epoch": 5}, node_count=5))
    simulation.advance_time(200)
    joiner = simulation.admit_host()
    assert simulation.run_until(lambda: joiner.process.core.get_status().phase == "finished")
    assert simulation.monitor.latest_state.is_finished and has_all_slices(simulation, joiner, 5)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_random_faults_with_lost_disks(seed):
    assert run_seed("recovery", seed).violations == []


def test_confirmations_of_epoch_zero_do_not_confirm_epoch_one(restart_with_empty_disk):
    simulation = Simulation(create_small_config())
    simulation.run_to_epoch(6)
    host = simulation.hosts[0]
    restart_with_empty_disk(simulation, host)
    core = host.process.core
    for node_id in range(1, 5):
        if node_id == 4:
            core.ledger.append_entry(simulation.monitor.chain[1].entry)
        peer = core.local.get_peer(node_id)
        core.services.poller._send_times[peer.transport_key, 0] = core.outbox.time()
        core.services.poller.handle_reply(peer, PollReply(0, 0, None))
    assert not core.ledger.is_caught_up
