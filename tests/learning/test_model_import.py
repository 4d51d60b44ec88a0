import json
import os
import tomllib

import msgspec
import numpy as np
import pytest

from loom_mesh.cli.main import main
from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.data.config import DataConfig, DataError
from loom_mesh.learning.data.prepare import prepare_shards
from loom_mesh.learning.data.tokenizer import create_byte_tokenizer_definition
from loom_mesh.learning.export import export_model
from loom_mesh.learning.exported_weights import load_exported_weights
from loom_mesh.learning.model import Decoder
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.model_import import import_model

torch, transformers = pytest.importorskip("torch"), pytest.importorskip("transformers")
safetensors_torch = pytest.importorskip("safetensors.torch")
TOKENS = np.random.default_rng(0).integers(256, size=(4, 33))


@pytest.fixture(autouse=True)
def write_inputs(tmp_path):
    """Write prepared data, and a model in bfloat16, in several files, with grouped queries and tied embeddings."""
    torch.manual_seed(0)
    shape = {"vocab_size": 256, "hidden_size": 48, "intermediate_size": 80, "num_hidden_layers": 2}
    heads = {"num_attention_heads": 6, "num_key_value_heads": 2, "rope_theta": 50.0, "max_position_embeddings": 32}
    config = transformers.LlamaConfig(
        **shape, **heads, tie_word_embeddings=True, initializer_range=0.2, rms_norm_eps=0.05
    )
    transformers.LlamaForCausalLM(config).bfloat16().save_pretrained(tmp_path / "model", max_shard_size="40KB")
    (tmp_path / "model/tokenizer.json").write_bytes(create_byte_tokenizer_definition().content)
    (tmp_path / "input.py").write_text("value = 1\n")
    prepare_shards([tmp_path / "input.py"], tmp_path / "data")


def compute_transformers_losses(directory):
    model = transformers.AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)
    return [model(row, labels=row).loss.item() for row in torch.from_numpy(TOKENS[:, None])]


def test_imported_model_keeps_its_loss_and_exports_again(tmp_path, capsys):
    assert main(["data", "import-model", str(tmp_path / "model"), str(tmp_path / "data")]) == 0
    settings, data = tomllib.loads(capsys.readouterr().out), DataConfig("shards", str(tmp_path / "data"))
    model = msgspec.convert(settings["model"], ModelConfig)
    weights = load_exported_weights(model, data, settings["initial_weights_hash"])
    losses = [Decoder(model, select_backend("cpu")).compute_loss(weights, row) for row in TOKENS[:, None]]
    expected_losses = compute_transformers_losses(tmp_path / "model")
    assert losses == pytest.approx(expected_losses, rel=0.005)

    previous_umask = os.umask(0o027)
    try:
        export_model(weights, model, data, tmp_path / "export")
    finally:
        os.umask(previous_umask)
    assert {path.stat().st_mode & 0o777 for path in (tmp_path / "export").iterdir()} == {0o640}
    assert compute_transformers_losses(tmp_path / "export") == pytest.approx(expected_losses, rel=1e-6)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("file_name", "fields", "message"),
    [
        ("config.json", {"model_type": "gemma"}, "model_type='gemma' is not supported"),
        ("config.json", {"rope_scaling": {"rope_type": "llama3"}}, "rope_type='llama3'"),
        ("config.json", {"head_dim": 16}, "head_dim=16"),
        ("config.json", {"hidden_size": None}, "hidden_size.* missing"),
        ("config.json", {"tie_word_embeddings": False}, "lack the tensor lm_head"),
        ("tokenizer.json", {"model": {"vocab": {"a": 0}}}, "another tokenizer"),
    ],
)
def test_unsupported_model_is_refused_without_output(tmp_path, file_name, fields, message):
    path = tmp_path / "model" / file_name
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))
    with pytest.raises(DataError, match=message):
        import_model(tmp_path / "model", tmp_path / "data")
    assert {path.name for path in (tmp_path / "data").iterdir()} == {"manifest.json", "tokenizer.json", "shards"}


def rewrite_weights(directory, change_tensors):
    tensors = {}
    for path in directory.glob("model*.safetensors*"):
        tensors |= safetensors_torch.load_file(path) if path.suffix == ".safetensors" else {}
        path.unlink()
    safetensors_torch.save_file(tensors | change_tensors(tensors), directory / "model.safetensors", {"format": "pt"})


@pytest.mark.parametrize("is_trained", [False, True])
def test_stored_output_layer_of_a_tied_model_keeps_the_logits(tmp_path, is_trained):
    def add_output_layer(tensors):
        return {"lm_head.weight": tensors["model.embed_tokens.weight"].roll(int(is_trained), 0)}

    rewrite_weights(tmp_path / "model", add_output_layer)
    model, weights_hash = import_model(tmp_path / "model", tmp_path / "data")
    data = DataConfig("shards", str(tmp_path / "data"))
    export_model(load_exported_weights(model, data, weights_hash), model, data, tmp_path / "export")
    source, exported = (
        transformers.AutoModelForCausalLM.from_pretrained(tmp_path / name, dtype=torch.float32)
        for name in ("model", "export")
    )
    torch.testing.assert_close(exported(torch.from_numpy(TOKENS)).logits, source(torch.from_numpy(TOKENS)).logits)
    assert model.tie_embeddings != is_trained


def test_weight_that_no_node_accepts_is_refused(tmp_path):
    rewrite_weights(tmp_path / "model", lambda tensors: {"model.norm.weight": 2000 * tensors["model.norm.weight"]})
    with pytest.raises(DataError, match=r"model\.norm\.weight .*2000"):
        import_model(tmp_path / "model", tmp_path / "data")


def test_data_with_another_pre_tokenizer_is_refused(tmp_path):
    path = tmp_path / "model/tokenizer.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"pre_tokenizer": {"type": "Whitespace"}}))
    with pytest.raises(DataError, match="another tokenizer"):
        import_model(tmp_path / "model", tmp_path / "data")


def test_own_export_and_its_resaved_tokenizer_are_accepted(tmp_path):
    model, weights_hash = import_model(tmp_path / "model", tmp_path / "data")
    data = DataConfig("shards", str(tmp_path / "data"))
    export_model(load_exported_weights(model, data, weights_hash), model, data, tmp_path / "export")
    for _ in range(2):
        (tmp_path / "data/model.safetensors").unlink()
        assert import_model(tmp_path / "export", tmp_path / "data")[0] == model
        transformers.AutoTokenizer.from_pretrained(tmp_path / "export").save_pretrained(tmp_path / "export")


@pytest.mark.parametrize(
    ("model_tokens", "data_tokens"), [(["<tool>", "    "], ["    "]), (["    "], []), ([], ["    "])]
)
def test_other_added_tokens_are_refused(tmp_path, model_tokens, data_tokens):
    for name, tokens in (("model", model_tokens), ("data", data_tokens)):
        document = json.loads((path := tmp_path / name / "tokenizer.json").read_text())
        template = document["added_tokens"][0] | {"special": False}
        document["added_tokens"] += [
            template | {"id": index, "content": text} for index, text in enumerate(tokens, 256)
        ]
        path.write_text(json.dumps(document))
    with pytest.raises(DataError, match="another tokenizer"):
        import_model(tmp_path / "model", tmp_path / "data")
