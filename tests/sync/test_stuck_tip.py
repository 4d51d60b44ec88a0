"""A node that cannot apply the block after its tip must get past it."""

import pytest
from msgspec.structs import replace

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.records import AdoptWeights, Steering, list_part_digests
from loom_mesh.chain.steering import build_steering_message
from loom_mesh.learning.data.config import DataUnavailableError
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.node.assembler import BlockAssembler
from loom_mesh.storage.interface import StorageError
from loom_mesh.sync.history.repair import History
from loom_mesh.testbed.simulator.random_scenarios import SMALL_MESH, create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

# Its checkpoint is as large as the deltas of about 10 epochs.
MODEL = ModelConfig(vocabulary_size=64, width=16, hidden_width=32, layer_count=1, head_count=2)
MESH = replace(SMALL_MESH, snapshot_interval_epochs=16, traffic_fraction=4.5, uplink_bits_per_second=15_400)
SOURCE_EPOCH, ADOPTION_EPOCH = 16, 36


def create_simulation(**mesh_options):
    run = RunConfig(model=MODEL, mesh=replace(MESH, audit_fraction=0.0, **mesh_options))
    return Simulation(create_small_config(node_count=4, run=run, checkpoint_bytes=4 * MODEL.parameter_count))


def get_tip_epoch(host):
    return host.process.core.tip.state.epoch


def delete_delta(simulation, host, epoch):
    digests = list_part_digests(simulation.monitor.chain[epoch].entry.manifest)
    assert digests
    host.disk.delete_blobs(digests)


def schedule_adoption(monkeypatch, **mesh_options):
    """Return a mesh whose host 0 can neither read nor recompute the weights that `ADOPTION_EPOCH` adopts."""
    monkeypatch.setattr(History, "handle_tick", lambda *arguments: None)  # It would fetch the old delta again.
    simulation = create_simulation(**mesh_options)
    monkeypatch.setattr(simulation.monitor._replay, "check_block", lambda *arguments: ())  # It knows no adoption.
    assert simulation.run_to_epoch(SOURCE_EPOCH + 2)
    change = AdoptWeights(SOURCE_EPOCH, simulation.monitor.chain[SOURCE_EPOCH].entry.block.weights_root)
    steering = Steering(1, ADOPTION_EPOCH, change)
    signature = simulation._admission_key.sign_message(build_steering_message(simulation.genesis.run_id, steering))
    for host in simulation.hosts:
        host.process.core.membership.update_profile(prepared_epoch=SOURCE_EPOCH)
    while not simulation.monitor.latest_state.steering_count:
        simulation.hosts[1].process.core.membership.submit_steering(replace(steering, signatures=((0, signature),)))
        assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 1)
    assert simulation.run_to_epoch(ADOPTION_EPOCH - 2)
    assert simulation.monitor.latest_state.controls.adoption_epoch == ADOPTION_EPOCH
    simulation.hosts[0].disk.delete_snapshot(SOURCE_EPOCH)
    delete_delta(simulation, simulation.hosts[0], 5)
    return simulation


@pytest.mark.slow
def test_node_downloads_adopted_weights_in_a_run_that_ends_before_the_next_snapshot(monkeypatch):
    simulation = schedule_adoption(monkeypatch, final_epoch=ADOPTION_EPOCH + 2)
    # Blocks without tasks can follow until the credit is settled, and must not bring a snapshot either.
    monkeypatch.setattr(type(simulation.hosts[0].process.core.archive.layout), "is_snapshot_due", lambda *_: False)
    host = simulation.hosts[0]
    assert simulation.run_until(lambda: host.process.core.tip.state.is_finished, 3000)
    assert host.disk.list_snapshots() == [SOURCE_EPOCH, 32]
    simulation.advance_time(100)
    assert not host.disk.snapshots[SOURCE_EPOCH].keys() & host.disk.blobs.keys()
    simulation.stop_process(host)
    simulation.start_process(host)
    assert host.process.core.tip.state.is_finished and simulation.monitor.records.violations == []


@pytest.mark.parametrize("fault", [None, "restart", "failed_write", "corrupt_chunk"])
def test_quorum_that_needs_a_node_without_the_adopted_weights_continues(monkeypatch, fault):
    simulation = schedule_adoption(monkeypatch)
    host, chunks = simulation.hosts[0], simulation.hosts[1].disk.snapshots[SOURCE_EPOCH]
    simulation.stop_process(simulation.hosts[3])
    errors = [StorageError("the disk is full")] * (fault == "failed_write")
    corrupt_digests = [next(iter(chunks))] * (fault == "corrupt_chunk")
    write_snapshot, read_blob, delete_blobs = host.disk.write_snapshot, host.disk.read_blob, host.disk.delete_blobs

    def write_or_fail(epoch, blobs):
        if errors:
            raise errors.pop()
        write_snapshot(epoch, blobs)

    def delete_corrupt_blobs(digests):
        delete_blobs(digests)
        corrupt_digests.clear()

    host.disk.write_snapshot, host.disk.delete_blobs = write_or_fail, delete_corrupt_blobs
    host.disk.read_blob = lambda digest: None if digest in corrupt_digests else read_blob(digest)
    if fault == "restart":
        assert simulation.run_until(lambda: len(chunks.keys() & host.disk.blobs.keys()) >= 2, 3000)
        simulation.stop_process(host)
        stored_digests = chunks.keys() & host.disk.blobs.keys()
        simulation.start_process(host)
        simulation.advance_time(1)
        assert stored_digests <= host.disk.blobs.keys()
    assert simulation.run_until(lambda: get_tip_epoch(host) > ADOPTION_EPOCH + 2, 3000)
    assert not errors and SOURCE_EPOCH in host.disk.list_snapshots()
    assert simulation.monitor.records.violations == []


@pytest.mark.slow
def test_node_names_unobtainable_adopted_weights_and_takes_a_later_snapshot(monkeypatch):
    simulation = schedule_adoption(monkeypatch)
    host = simulation.hosts[0]
    core = host.process.core
    channel = core.services.sync.weights._channel
    fetch_blob = channel.fetch_blob
    channel.fetch_blob = lambda epoch, *arguments: None if epoch == SOURCE_EPOCH else fetch_blob(epoch, *arguments)
    assert simulation.run_until(lambda: core.get_status().stall_reason, 3000)
    status = core.get_status()
    assert "epoch 36 adopts the weights of epoch 16" in status.stall_reason and status.data_error is None
    assert simulation.run_until(lambda: get_tip_epoch(host) > ADOPTION_EPOCH, 3000)
    assert simulation.run_until(lambda: core.get_status().stall_reason is None)


def test_node_takes_a_later_snapshot_if_one_block_needs_unavailable_data(monkeypatch):
    simulation = create_simulation()
    host, compute_checkpoint = simulation.hosts[0], BlockAssembler._compute_checkpoint
    core = host.process.core

    def compute_or_fail(assembler, manifest):
        if assembler._outbox is core.outbox and assembler._epoch == 5:
            raise DataUnavailableError("status 404", retry_after_seconds=5)
        return compute_checkpoint(assembler, manifest)

    monkeypatch.setattr(BlockAssembler, "_compute_checkpoint", compute_or_fail)
    assert simulation.run_until(lambda: core.get_status().data_error == "status 404")
    assert simulation.run_until(lambda: get_tip_epoch(host) >= 5, 3000)
    assert simulation.run_until(lambda: core.get_status().data_error is None, 20)


def test_node_takes_a_later_snapshot_if_no_peer_holds_the_next_delta():
    simulation = create_simulation()
    host = simulation.hosts[0]
    assert simulation.run_to_epoch(3)
    simulation.stop_process(host)
    assert simulation.run_to_epoch(12)
    for other in simulation.hosts:
        delete_delta(simulation, other, 9)
    simulation.start_process(host)
    assert simulation.run_until(lambda: get_tip_epoch(host) == 8)
    assert simulation.run_until(lambda: get_tip_epoch(host) > 8, 3000)


def test_newcomer_joins_after_a_snapshot_only_once_it_can_read_the_training_data(monkeypatch):
    run = RunConfig(mesh=replace(SMALL_MESH, snapshot_interval_epochs=2))
    simulation = Simulation(create_small_config(node_count=2, run=run, checkpoint_bytes=3000, training_seconds=5))
    assert simulation.run_to_epoch(12)
    newcomer, learner = simulation.admit_host(), simulation.learner
    newcomer.is_mirror_down = True

    def require_mirror(method):
        def call_or_fail(*arguments):
            if learner.cost.is_mirror_down:
                raise DataUnavailableError("status 500", retry_after_seconds=5)
            return method(*arguments)

        return call_or_fail

    for name in ("apply_delta", "prefetch_batches"):
        monkeypatch.setattr(learner, name, require_mirror(getattr(learner, name)))
    assert simulation.run_to_epoch(40)
    assert get_tip_epoch(newcomer) >= 12 and len(simulation.monitor.latest_state.registry) == 2
    newcomer.is_mirror_down = False
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(40))


@pytest.mark.parametrize("is_restarted", [False, True])
def test_newcomer_that_needs_no_data_to_follow_names_the_mirror_and_does_not_join(monkeypatch, is_restarted):
    def prefetch_batches(*arguments):
        if simulation.learner.cost.is_mirror_down:
            raise DataUnavailableError("status 500", retry_after_seconds=5)

    run = RunConfig(mesh=replace(SMALL_MESH, snapshot_interval_epochs=2))
    simulation = Simulation(create_small_config(node_count=2, run=run, checkpoint_bytes=3000, training_seconds=5))
    assert simulation.run_to_epoch(12)
    newcomer = simulation.admit_host()
    newcomer.is_mirror_down = True
    monkeypatch.setattr(simulation.learner, "prefetch_batches", prefetch_batches)  # Blocks need none, as in a pause.
    assert simulation.run_to_epoch(21)
    if is_restarted:
        monkeypatch.setattr(
            "loom_mesh.sync.catch_up.weights.WeightSync._select_base", lambda *arguments: None
        )  # No snapshot.
        simulation.restart_process(newcomer, "intact")
    assert simulation.run_to_epoch(40)
    assert get_tip_epoch(newcomer) >= 38 and len(simulation.monitor.latest_state.registry) == 2
    assert newcomer.process.core.get_status().data_error == "status 500"
    newcomer.is_mirror_down = False
    assert simulation.run_until(lambda: len(simulation.monitor.latest_state.registry) == 3)
    assert newcomer.process.core.get_status().data_error is None
