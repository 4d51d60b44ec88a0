"""A newcomer takes its weights from a mirror, or from its peers if that fails."""

import pytest
from msgspec.structs import replace

from loom_mesh.api import checkpoint_mirror
from loom_mesh.api.checkpoint_mirror import INDEX_FILE_NAME, CheckpointMirror
from loom_mesh.api.mirror_publication import publish_checkpoint
from loom_mesh.chain.config import RunConfig
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.sync.catch_up.snapshot_download import SnapshotDownload
from loom_mesh.testbed.simulator.jobs import VirtualJobRunner
from loom_mesh.testbed.simulator.random_scenarios import SMALL_MESH, create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

# Its checkpoint is as large as the deltas of about 10 epochs.
MODEL = ModelConfig(vocabulary_size=64, width=16, hidden_width=32, layer_count=1, head_count=2)
MESH = replace(SMALL_MESH, snapshot_interval_epochs=16, traffic_fraction=4.5, uplink_bits_per_second=15_400)
MIRRORED_EPOCH = 37


@pytest.mark.parametrize("fault", [None, "restart", "altered", "missing", "future", "hanging"])
def test_newcomer_uses_the_mirror_unless_it_fails(tmp_path, monkeypatch, fault):
    run = RunConfig(model=MODEL, mesh=MESH)
    simulation = Simulation(create_small_config(node_count=4, run=run, checkpoint_bytes=4 * MODEL.parameter_count))
    core, genesis = simulation.hosts[0].process.core, simulation.genesis
    assert simulation.run_until(lambda: core.tip.state.epoch == MIRRORED_EPOCH)
    monkeypatch.setattr(checkpoint_mirror, "FILE_BYTES", genesis.plan.chunk_bytes)
    root, buffers = (
        core.archive.read_weights_root(MIRRORED_EPOCH),
        simulation.learner.serialize_checkpoint(core.tip.checkpoint),
    )
    epoch = 10**6 if fault == "future" else MIRRORED_EPOCH
    publish_checkpoint(tmp_path, genesis.run_id, epoch, root, genesis.plan.chunk_bytes, buffers)
    path = tmp_path / f"epoch-{epoch}" / "1"
    if fault == "altered":
        path.write_bytes(b"x")
    elif fault == "missing":
        path.unlink()
    elif fault == "hanging":  # The queue of the first request never runs another job.
        continue_job, fetch_blobs, requests = VirtualJobRunner._continue_job, CheckpointMirror.fetch_blobs, []

        def record_request(*arguments):
            requests.append(arguments)
            yield from fetch_blobs(*arguments)

        monkeypatch.setattr(CheckpointMirror, "fetch_blobs", record_request)
        monkeypatch.setattr(
            VirtualJobRunner, "_continue_job", lambda *rest: requests.clear() if requests else continue_job(*rest)
        )
    peer_epochs, request_chunks = set(), SnapshotDownload.request_chunks
    monkeypatch.setattr(
        SnapshotDownload, "request_chunks", lambda self: (peer_epochs.add(self.epoch), request_chunks(self))
    )

    joiner = simulation.admit_host()
    joiner.process.core.services.sync.weights.mirror = mirror = CheckpointMirror(str(tmp_path), genesis.run_id)
    first_digest = (tmp_path / f"epoch-{epoch}" / INDEX_FILE_NAME).read_bytes()[:32]
    if fault == "restart":
        write_batch = joiner.disk.write_batch

        def stop_after_first_file(records, blobs=()):
            write_batch(records, blobs)
            if joiner.disk.has_blob(first_digest):
                simulation.stop_process(joiner)

        with monkeypatch.context() as patch:
            patch.setattr(joiner.disk, "write_batch", stop_after_first_file)
            assert simulation.run_until(lambda: not joiner.is_running, 300)
        path.with_name("0").unlink()
        simulation.start_process(joiner)
        joiner.process.core.services.sync.weights.mirror = mirror
    assert simulation.run_until(lambda: joiner.process.core.tip.state.epoch >= MIRRORED_EPOCH)
    uses_mirror = fault in (None, "restart")
    assert (MIRRORED_EPOCH in joiner.disk.list_snapshots(), not peer_epochs) == (uses_mirror, uses_mirror)
    assert simulation.run_until(lambda: simulation.get_credit(joiner) > 0)
    assert not joiner.disk.has_blob(first_digest) and simulation.monitor.records.violations == []
