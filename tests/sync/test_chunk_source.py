import pytest

from loom_mesh.chain.records import list_part_digests
from loom_mesh.network.chunks import ChunkKey
from loom_mesh.sync import chunk_source
from loom_mesh.sync.streams import Stream
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import run_simulation


def test_size_of_a_large_blob_is_estimated_without_reading_it(monkeypatch):
    archive = run_simulation(create_small_config(node_count=4, epoch_count=6)).hosts[0].process.core.archive
    monkeypatch.setattr(chunk_source, "MAX_MEASURED_BLOB_BYTES", 0)
    source = chunk_source.ChunkSource(archive)
    part_digest = list_part_digests(archive.read_entry(4).manifest)[0]
    keys = ChunkKey(Stream.DELTA, 4, part_digest), ChunkKey(Stream.SNAPSHOT, 4, archive.read_weights_root(4))
    with monkeypatch.context() as patch:
        patch.setattr(archive.store, "read_blob", pytest.fail)
        sizes = list(map(source.estimate_size, keys))
        assert source.estimate_size(ChunkKey(Stream.DELTA, 4, bytes(32))) is None
        assert source.estimate_size(ChunkKey(Stream.SNAPSHOT, 8, bytes(32))) is None
    assert all(len(source.read_chunk(key)) <= size + 1 for key, size in zip(keys, sizes, strict=True))
