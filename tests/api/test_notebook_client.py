import shutil
import sys
import time

import numpy as np
import pytest

from loom_mesh.api.client import MeshClient
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.config import DataConfig, DataError
from loom_mesh.learning.data.dataset import pin_data_config
from loom_mesh.learning.data.prepare import prepare_shards


def test_client_returns_the_status_losses_and_configuration(create_stored_chain, start_api):
    chain = create_stored_chain().append_epochs(1)
    client = MeshClient(start_api(chain), chain.run_id)
    assert client.fetch_status().finalized_epoch == 1
    assert client.get_config()["model"]["width"] == chain.genesis.config.model.width
    while (losses := client.fetch_losses()).pending_count:
        assert losses.error is None
        time.sleep(0.05)
    assert [point.epoch for point in losses.points] == [0, 1]
    expected_loss = chain.learner.compute_validation_loss(chain.learner.get_weights(chain.tip.checkpoint), 128)
    assert losses.points[1].loss == pytest.approx(expected_loss)


@pytest.mark.parametrize("method", [MeshClient.fetch_status, MeshClient.fetch_losses])
def test_reports_of_another_run_are_refused(create_stored_chain, start_api, method):
    chain = create_stored_chain()
    client = MeshClient(start_api(chain), chain.run_id)
    chain.status_fields["run_id"] = "ab" * 32
    with pytest.raises(ChainError, match="serves run abab"):
        method(client)


@pytest.mark.slow
def test_model_has_the_weights_of_its_epoch_and_generates(stored_chain, start_api):
    torch, _ = pytest.importorskip("torch"), pytest.importorskip("transformers")
    client = MeshClient(start_api(stored_chain), stored_chain.run_id)
    model, tokenizer = client.fetch_model(3), client.fetch_tokenizer()
    np.testing.assert_equal(
        {name: item.numpy() for name, item in model.state_dict().items()}, client.fetch_llama_weights(3)
    )
    tokens = model.generate(**tokenizer("café", return_tensors="pt"), min_new_tokens=3, max_new_tokens=3)[0].tolist()
    assert (bytes(tokens[:5]).decode(), len(tokens)) == ("café", 8)
    assert client.fetch_model(dtype=torch.bfloat16).dtype == torch.bfloat16


def test_model_with_other_weights_is_refused(create_stored_chain, start_api):
    pytest.importorskip("transformers")
    chain = create_stored_chain().append_epochs(1)
    earlier_content = b"".join(chain.learner.serialize_checkpoint(chain.tips[0].checkpoint))
    chain.learner.serialize_checkpoint = lambda checkpoint: [earlier_content]
    with pytest.raises(ChainError, match="do not match weights_root"):
        MeshClient(start_api(chain), chain.run_id).fetch_model()


def test_tokenizer_of_prepared_data_is_verified(create_stored_chain, start_api, tmp_path):
    pytest.importorskip("transformers")
    (tmp_path / "source.py").write_text("print(1)\n" * 500)
    prepare_shards([tmp_path / "source.py"], tmp_path / "data")
    chain = create_stored_chain(data=pin_data_config(DataConfig("shards", str(tmp_path / "data"))))
    url, copy_directory = start_api(chain), shutil.move(tmp_path / "data", tmp_path / "copy")
    with pytest.raises(DataError, match="training_data=LOCATION"):
        MeshClient(url, chain.run_id).fetch_tokenizer()
    client = MeshClient(url, chain.run_id, training_data=copy_directory)
    assert client.fetch_tokenizer()("a<fim_middle>").input_ids == [97, 255]
    path = tmp_path / "copy" / "tokenizer.json"
    path.write_bytes(path.read_bytes().replace(b'"a": 97', b'"a": 98'))
    with pytest.raises(DataError, match=r"tokenizer\.json"):
        client.fetch_tokenizer()


@pytest.mark.parametrize(
    ("method", "module_name"), [(MeshClient.fetch_model, "torch"), (MeshClient.fetch_tokenizer, "transformers")]
)
def test_missing_package_names_the_extra(create_stored_chain, start_api, monkeypatch, method, module_name):
    chain = create_stored_chain()
    monkeypatch.setitem(sys.modules, module_name, None)
    with pytest.raises(DataError, match=rf"cannot import {module_name} .*loom-mesh\[transformers\]"):
        method(MeshClient(start_api(chain), chain.run_id))
