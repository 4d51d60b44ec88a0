from pathlib import Path

import pytest

from loom_mesh.learning.data.prepare import prepare_shards
from loom_mesh.learning.export import hash_weights_file, write_weights_file
from loom_mesh.learning.model import initialize_weights
from loom_mesh.learning.model_config import MODEL_PRESETS, split_llama_tensors


@pytest.mark.parametrize(("value", "expected_status"), [(1023, 0), (2000, 2)])
def test_init_refuses_a_weight_that_no_checkpoint_can_hold(run_loom, value, expected_status):
    Path("input.txt").write_text("some text " * 3000)
    prepare_shards([Path("input.txt")], Path("shards"))
    tensors = split_llama_tensors(MODEL_PRESETS["tiny"], initialize_weights(MODEL_PRESETS["tiny"], 0))
    tensors["model.norm.weight"][0] = value
    write_weights_file(tensors, path := Path("shards/model.safetensors"))
    settings = (
        f'initial_weights_hash = "{hash_weights_file(path)}"\ndata = {{source = "shards", location = "shards"}}\n'
    )
    Path("run.toml").write_text(settings + Path("run.toml").read_text())
    assert run_loom("keygen --name ada --data-directory ada --advertise 127.0.0.1:27000").exit_status == 0
    result = run_loom("init run.toml ada/member.json")
    assert (result.exit_status, "MAX_WEIGHT" in result.stderr) == (expected_status, bool(expected_status))
