"""`loom export` can be interrupted, and `loom verify --model` covers everything that `transformers` loads."""

import json
from pathlib import Path

import pytest
import safetensors.numpy
from msgspec.structs import replace

from loom_mesh.api import remote_node
from loom_mesh.api.http_client import ApiError
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import pin_data_config
from loom_mesh.learning.model_config import MODEL_PRESETS


def update_json(name, **fields):
    path = Path("model", name)
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))


def add_output_layer():
    tensors = safetensors.numpy.load_file("model/model.safetensors")
    tensors["lm_head.weight"] = -tensors["model.embed_tokens.weight"]
    safetensors.numpy.save_file(tensors, "model/model.safetensors")


ALTERATIONS = {
    "lm_head.weight": add_output_layer,
    "config.json": lambda: update_json("config.json", eos_token_id=7, bos_token_id=7),
    "tokenizer.json": lambda: update_json("tokenizer.json", normalizer={"type": "Lowercase"}),
    "tokenizer_config.json": lambda: update_json("tokenizer_config.json", eos_token="a"),
    "adapter_config.json": lambda: Path("model/adapter_config.json").write_text("{}"),
    "generation_config.json": lambda: Path("model/generation_config.json").write_text("{}"),
}


@pytest.mark.parametrize("name", ALTERATIONS)
def test_altered_export_fails_verification(run_loom, create_stored_chain, monkeypatch, name):
    monkeypatch.setitem(MODEL_PRESETS, "tiny", replace(MODEL_PRESETS["tiny"], tie_embeddings=True))
    (chain := create_stored_chain()).append_epoch()
    assert run_loom("export --device numpy --output-directory model", chain.directory.path).exit_status == 0
    for documentation in ("README.md", "LICENSE", ".gitattributes"):
        Path("model", documentation).touch()
    assert run_loom("verify --model model", chain.directory.path).exit_status == 0
    ALTERATIONS[name]()
    result = run_loom("verify --model model", chain.directory.path)
    assert (result.exit_status, name in result.stderr) == (1, True)


def test_export_that_cannot_write_its_certificate_can_be_repeated(run_loom, stored_chain, monkeypatch):
    def fail_to_write(*arguments):
        raise OSError("disk full")

    command = "export --device numpy --output-directory model", stored_chain.directory.path
    with monkeypatch.context() as patch:
        patch.setattr("loom_mesh.cli.export.write_json", fail_to_write)
        assert run_loom(*command).exit_status == 2
    assert run_loom(*command).exit_status == 0


def test_download_stays_in_the_output_directory_and_resumes_after_a_new_epoch(
    run_loom, stored_chain, start_api, monkeypatch
):
    def interrupt_download(url, path, *limits, stream_response=remote_node.stream_response):
        paths.append(path)
        content = b"".join(stream_response(url, path, *limits))
        yield content[:1000] if path.endswith("offset=0") else content
        if path.endswith("offset=0"):
            raise ApiError("connection reset")

    url, paths, epoch = start_api(stored_chain), [], stored_chain.tip.state.epoch
    monkeypatch.setattr(remote_node, "stream_response", interrupt_download)
    Path("model").mkdir()
    assert run_loom("export --output-directory model", url).exit_status == 2
    assert {path.name for path in Path().iterdir()} == {"model", "run.toml"}
    stored_chain.append_epoch()
    assert f"epoch {epoch}," in run_loom("export --output-directory model", url).stdout
    assert paths[-1] == f"/v1/checkpoints/{epoch}/weights?offset=1000"
    assert list(Path("model").glob(".*")) == []


def test_download_from_another_source_does_not_select_the_epoch(run_loom, stored_chain, start_api, monkeypatch):
    def write_one_byte(node, header, epoch, weights_root, path):
        path.with_name(f"{path.name}.0.partial").write_bytes(b"x")
        raise ApiError("connection reset")

    with monkeypatch.context() as patch:
        patch.setattr(remote_node.RemoteNode, "download_checkpoint", write_one_byte)
        assert run_loom("export --epoch 2 --output-directory model", start_api(stored_chain)).exit_status == 2
    assert "epoch 6," in run_loom("export --output-directory model", start_api(stored_chain)).stdout


def test_export_proves_its_tokenizer_without_the_shards(run_loom, create_stored_chain):
    Path("input.txt").write_text("value = 1\n" * 1000)
    run_loom("data prepare input.txt --output-directory data")
    chain = create_stored_chain(data=pin_data_config(DataConfig("shards", "data"))).append_epochs(1)
    assert run_loom("export --device numpy --output-directory model", chain.directory.path).exit_status == 0
    Path("data").rename("elsewhere")
    assert run_loom("verify --model model", chain.directory.path).exit_status == 0
    manifest, tokenizer = json.loads(Path("model/certificate.json").read_text())["tokenizer_proof"]
    for proof in ([manifest, manifest], [tokenizer, tokenizer]):
        update_json("certificate.json", tokenizer_proof=proof)
        result = run_loom("verify --model model", chain.directory.path)
        assert (result.exit_status, "tokenizer_proof" in result.stderr) == (1, True)
