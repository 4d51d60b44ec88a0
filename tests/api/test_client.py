import contextlib
import copy
import gc
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from loom_mesh.api import client as client_module
from loom_mesh.api import remote_node
from loom_mesh.api.client import MeshClient
from loom_mesh.api.http_client import ApiError
from loom_mesh.api.remote_node import RemoteNode
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.errors import ChainError


def test_client_returns_verified_weights_and_credits(stored_chain, start_api):
    client = MeshClient(start_api(stored_chain), stored_chain.run_id)
    np.testing.assert_equal(
        client.fetch_weights(3), dict(stored_chain.learner.get_weights(stored_chain.tips[3].checkpoint))
    )
    gate_up = client.fetch_weights(3)["layers.1.gate_up"]
    np.testing.assert_equal(client.fetch_llama_weights(3)["model.layers.1.mlp.up_proj.weight"], np.split(gate_up, 2)[1])
    stored_chain.append_epoch()
    assert client.fetch_checkpoint().hash == stored_chain.tips[7].state.block_hash.hex()
    assert [node.name for node in client.fetch_credits().nodes] == ["ada", "bob", "cyd", "dee"]


def test_client_refuses_another_run_or_history(stored_chain, start_api):
    url = start_api(stored_chain)
    with pytest.raises(ChainError, match=f"serves run {stored_chain.run_id}"):
        MeshClient(url, "00" * 32)
    with pytest.raises(ChainError, match=r"epoch 2: .*expected 0{64}"):
        MeshClient(url, stored_chain.run_id, (2, "00" * 32))


def test_client_refuses_an_invalid_certificate_of_an_earlier_epoch(stored_chain, start_api):
    entry, other_entry = map(stored_chain.archive.read_entry, (2, 3))
    certificate = replace(entry.certificate, aggregate=other_entry.certificate.aggregate)
    stored_chain.archive.write_values({"entry/2": replace(entry, certificate=certificate)})
    with pytest.raises(ChainError, match="epoch 2: the certificate"):
        MeshClient(start_api(stored_chain), stored_chain.run_id).fetch_checkpoint(5)


@pytest.mark.parametrize(
    ("alter_weights", "error_type"),
    [
        (lambda data: data[:-1] + bytes([data[-1] ^ 1]), ChainError),
        (lambda data: b"", ChainError),
        (lambda data: data * 100, ApiError),
    ],
)
def test_altered_weights_leave_no_file(create_stored_chain, start_api, tmp_path, alter_weights, error_type):
    chain = create_stored_chain().append_epochs(1)
    altered = alter_weights(b"".join(chain.learner.serialize_checkpoint(chain.tip.checkpoint)))
    chain.learner.serialize_checkpoint = lambda checkpoint: [altered]
    with pytest.raises(error_type):
        MeshClient(start_api(chain), chain.run_id).download_weights(tmp_path / "weights.safetensors")
    assert not list(tmp_path.glob("weights*"))


def test_remote_blob_must_match_its_digest(create_stored_chain, start_api):
    chain = create_stored_chain().append_epochs(4)
    chain.archive.store.read_blob = lambda digest: b"other bytes"
    with pytest.raises(ChainError, match=r"epoch 4: .*does not match"):
        RemoteNode(start_api(chain)).fetch_part(4, bytes(32), 2**20)


def test_download_deletes_the_partial_files_of_other_epochs(stored_chain, start_api, tmp_path):
    (directory := tmp_path / "downloads").mkdir()
    other_names = {"[a].notes.partial", "[a].b.0123456789abcdef.partial", "a.0123456789abcdef.partial"}
    for name in ("[a].0123456789abcdef.partial", *other_names):
        (directory / name).write_bytes(b"x")
    MeshClient(start_api(stored_chain), stored_chain.run_id).download_weights(directory / "[a]")
    assert {path.name for path in directory.iterdir()} == {"[a]", *other_names}


def test_second_download_to_one_path_waits_for_the_first(stored_chain, start_api, tmp_path, monkeypatch):
    url, stream_response, barrier = start_api(stored_chain), remote_node.stream_response, threading.Barrier(2)

    def stream_together(url, route, *limits):
        if "/weights" in route:
            with contextlib.suppress(threading.BrokenBarrierError):
                barrier.wait(1)
        return stream_response(url, route, *limits)

    monkeypatch.setattr(remote_node, "stream_response", stream_together)
    (directory := tmp_path / "downloads").mkdir()
    clients = [MeshClient(url, stored_chain.run_id) for _ in range(2)]
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(lambda client: client.download_weights(directory / "weights"), clients))
    expected = b"".join(stored_chain.learner.serialize_checkpoint(stored_chain.tip.checkpoint))
    assert [path.read_bytes() for path in directory.iterdir()] == [expected]


def test_false_partial_file_is_not_blamed_on_the_node(stored_chain, start_api, tmp_path):
    (tmp_path / f"weights.{stored_chain.archive.read_weights_root(6)[:8].hex()}.partial").write_bytes(b"false bytes")
    assert MeshClient(start_api(stored_chain), stored_chain.run_id).download_weights(tmp_path / "weights").epoch == 6


def test_client_refuses_a_node_that_has_continued_in_another_run(stored_chain, create_stored_chain, start_api):
    client = MeshClient(start_api(stored_chain), stored_chain.run_id)
    client.fetch_credits()
    successor = create_stored_chain(names=("a", "b", "c", "d")).append_epochs(1)
    client._node.url = client._reader.source.url = start_api(successor)
    with pytest.raises(ChainError, match=f"serves run {successor.run_id}"):
        client.fetch_credits()


def test_genesis_that_cannot_be_hashed_is_an_api_error(monkeypatch):
    monkeypatch.setattr(remote_node, "fetch_json", lambda *_: b"{}")
    monkeypatch.setattr(remote_node, "open_run_reader", lambda *_: hash_values("genesis", 10**30))
    with pytest.raises(ApiError, match="unexpected response"):
        MeshClient("http://127.0.0.1:1", "00" * 32)


@pytest.mark.parametrize("device", ["disk", "cpu"])
def test_files_of_an_offloaded_model_last_as_long_as_the_model(stored_chain, start_api, monkeypatch, device):
    class Model:
        def __init__(self, directory):
            self.path, self.hf_device_map = Path(directory, "model.safetensors"), {"lm_head": device}

    transformers = SimpleNamespace(AutoModelForCausalLM=SimpleNamespace(from_pretrained=Model))
    monkeypatch.setattr(client_module, "_import_transformers", lambda *_: transformers)
    model = MeshClient(start_api(stored_chain), stored_chain.run_id).fetch_model()
    assert (path := model.path).exists() == (device == "disk")
    del model
    gc.collect()
    assert not path.parent.exists()


def test_threads_share_a_client(stored_chain, start_api, monkeypatch):
    client, fetch_entry = MeshClient(start_api(stored_chain), stored_chain.run_id), RemoteNode.fetch_entry
    barrier = threading.Barrier(2)

    def fetch_together(node, epoch):
        with contextlib.suppress(threading.BrokenBarrierError):
            barrier.wait(1)
        return fetch_entry(node, epoch)

    monkeypatch.setattr(RemoteNode, "fetch_entry", fetch_together)
    with ThreadPoolExecutor(2) as executor:
        assert [item.epoch for item in executor.map(client.fetch_checkpoint, (5, 6))] == [5, 6]
    assert copy.copy(client).fetch_checkpoint().epoch == 6


def test_client_repeats_a_proof_from_a_node_that_was_catching_up(stored_chain, start_api, monkeypatch):
    client = MeshClient(start_api(stored_chain), stored_chain.run_id)
    client.fetch_checkpoint(6)
    old_paths = [stored_chain.archive.read_history_path(1, stored_chain.tips[2].state)]
    fetch_path = RemoteNode.fetch_history_path
    monkeypatch.setattr(
        RemoteNode, "fetch_history_path", lambda *query: old_paths.pop() if old_paths else fetch_path(*query)
    )
    assert client.fetch_checkpoint(1).hash == stored_chain.tips[1].state.block_hash.hex()
    monkeypatch.setattr(RemoteNode, "fetch_history_path", lambda *_: [])
    with pytest.raises(ChainError, match="precedes epoch 6 is invalid"):
        client.fetch_checkpoint(1)
