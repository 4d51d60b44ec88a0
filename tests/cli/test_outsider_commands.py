"""What a sponsor without a node can check."""

import csv
import io
from pathlib import Path

import pytest
import safetensors.numpy

from loom_mesh.api import remote_node
from loom_mesh.api.client import MeshClient


@pytest.mark.parametrize("change", ["none", "swap", "nudge", "config"])
def test_exported_weights_verify_only_unchanged(stored_chain, start_api, run_loom, change):
    url = start_api(stored_chain)
    assert run_loom(f"export {url} --epoch 5 --output-directory model").exit_status == 0
    tensors = safetensors.numpy.load_file("model/model.safetensors")
    row = tensors["lm_head.weight"][3]
    row[:2] = {"swap": row[1::-1], "nudge": row[:2] * 1.000001}.get(change, row[:2])
    if change == "config":
        (path := Path("model/config.json")).write_text(path.read_text().replace("silu", "gelu"))
    safetensors.numpy.save_file(tensors, "model/model.safetensors")
    result = run_loom(f"verify {url} --model model --trusted-checkpoint 6:{stored_chain.tip.state.block_hash.hex()}")
    assert result.exit_status == (change != "none"), result.stderr
    assert (stored_chain.tips[5].state.block_hash.hex() in result.stdout) == (change == "none")


def test_credit_table_lists_every_key_and_no_formula(create_stored_chain, start_api, run_loom):
    chain = create_stored_chain(names=("=1+1", 'a,"b"', "cyd", "dee")).append_epochs(3)
    url, keys = start_api(chain), [key.public_key.hex() for key in chain.keys]
    rows = list(csv.DictReader(io.StringIO(run_loom(f"credits {url} --first-epoch 2").stdout)))
    assert [(row["public_key"], row["name"]) for row in rows[:2]] == [(keys[0], "'=1+1"), (keys[1], 'a,"b"')]
    assert list(csv.DictReader(io.StringIO(run_loom(f"credits {url} --key {keys[2]}").stdout))) == rows[2:3]
    assert "has no account" in run_loom(f"credits {url} --key {'0' * 192}").stderr


def test_credit_table_has_no_formula_after_a_semicolon(create_stored_chain, run_loom):
    chain = create_stored_chain(names=("ada;=1+1;x", 'b;" @x', "c;d", "dee")).append_epochs(1)
    rows = csv.DictReader(io.StringIO(run_loom("credits", chain.directory.path).stdout))
    assert [row["name"] for row in rows] == ["ada;'=1+1;x", "b;'\" @x", "c;d", "dee"]


def test_interrupted_download_resumes(stored_chain, start_api, tmp_path, monkeypatch):
    mesh_client, path, byte_counts = MeshClient(start_api(stored_chain), stored_chain.run_id), tmp_path / "weights", []
    stream_response = remote_node.stream_response

    def interrupt_first_download(url, route, *limits):
        data = b"".join(stream_response(url, route, *limits))
        byte_counts.append(len(data))
        yield data[:1000]
        if len(byte_counts) == 1:
            raise ConnectionResetError
        yield data[1000:]

    monkeypatch.setattr(remote_node, "stream_response", interrupt_first_download)
    with pytest.raises(ConnectionResetError):
        mesh_client.download_weights(path)
    mesh_client.download_weights(path)
    assert byte_counts == [path.stat().st_size, path.stat().st_size - 1000]
