from types import SimpleNamespace

from loom_mesh.chain.reachability import PUBLIC, PeerEntry, PeerTable
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.known_mesh import MAX_PEER_COUNT, KnownMeshWriter


def list_recorded_keys(path, own_key, public_keys):
    jobs = []
    environment = SimpleNamespace(
        clock=SimpleNamespace(time=lambda: 0.0),
        rules=SimpleNamespace(genesis=SimpleNamespace(seed=b"seed")),
        jobs=SimpleNamespace(submit_job=lambda queue, job, on_done: jobs.append(job)),
    )
    endpoint = SimpleNamespace(
        address_book=SimpleNamespace(key=SimpleNamespace(transport_key=own_key)),
        find_contact_address=lambda key: ("192.0.2.1", 7000),
    )
    table = PeerTable(dict.fromkeys(public_keys, PeerEntry(b"", PUBLIC)))
    state = SimpleNamespace(epoch=1, block_hash=bytes(32), registry=(0,), peer_table=table)
    KnownMeshWriter(DataDirectory(path), environment, endpoint).record_state(state)
    return [key for key, _ in jobs[0].args[0].peers]


def test_restarts_are_spread_evenly_over_the_public_nodes(tmp_path):
    keys = [bytes([index]) * 32 for index in range(4 * MAX_PEER_COUNT)]
    recorded = [key for own_key in keys for key in list_recorded_keys(tmp_path, own_key, keys)]
    assert {recorded.count(key) for key in keys} == {MAX_PEER_COUNT}
