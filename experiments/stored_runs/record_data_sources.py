"""Run in release 0.3.0's source directory, with its interpreter. Writes the fixture `data_sources` to `argv[1]`."""

import contextlib
import random
import shutil
import sys
from pathlib import Path

from msgspec.structs import replace

from loom_mesh.chain.records import ChangeTraining, Steering
from loom_mesh.chain.steering import build_steering_message
from loom_mesh.cli.main import main
from loom_mesh.learning.data.config import DataConfig, MixtureComponent
from loom_mesh.learning.data.dataset import pin_data_config
from loom_mesh.learning.export import export_model, hash_weights_file
from loom_mesh.learning.model import initialize_weights
from loom_mesh.learning.model_config import MODEL_PRESETS
from tests import conftest
from tests.audit.test_repeated_adoptions import adopt_next_restore_point

output = Path(sys.argv[1]).resolve()
for seed, name in enumerate(("first", "second", "text")):
    (output / name).mkdir(parents=True)
    words = random.Random(seed).choices(["def", "return", "if", "value", "index", "(", ")", ":\n", name], k=1200)
    (output / name / "source.txt").write_text(" ".join(words))
for name in ("first", "second"):
    assert main(["data", "prepare", str(output / name), "--output-directory", str(output / "shards" / name)]) == 0
    shutil.rmtree(output / name)
components = MixtureComponent("first", 2.0), MixtureComponent("second", 1.0)
mixture = replace(pin_data_config(DataConfig("shards", str(output / "shards"), mixture=components)), location="/shards")
text = replace(pin_data_config(DataConfig("directory", str(output / "text"))), location="/text")
export_model(initialize_weights(MODEL_PRESETS["tiny"], 7), MODEL_PRESETS["tiny"], DataConfig(), output / "initial")
weights_hash = hash_weights_file(Path(shutil.move(output / "initial/model.safetensors", output / "shards")))
shutil.rmtree(output / "initial")

locations = [str(output / "shards"), str(output / "text")]
create_config, create_learner = conftest.RunConfig, conftest.create_learner
conftest.RunConfig = lambda **fields: create_config(**fields, initial_weights_hash=weights_hash)
conftest.create_learner = lambda config, device: create_learner(config, locations, device)
chain = conftest.StoredChain(output / "node0", data=mixture, snapshot_interval_epochs=1000).append_epochs(2)
for data in (text, mixture):  # The return to the mixture sets its row offsets.
    steering = Steering(chain.tip.state.steering_count + 1, 0, ChangeTraining(data=data))
    signature = chain.keys[0].sign_message(build_steering_message(chain.genesis.run_id, steering))
    chain.append_epoch(body=(replace(steering, signatures=((0, signature),)),))
    chain.append_epochs(5)
    assert chain.tip.state.recent[-1].assignment.settings.data.source == data.source
adopt_next_restore_point(chain)
chain.append_epoch(body=tuple(map(chain.create_receipt, chain.tip.state.credit_periods[:2])))
chain.archive.store.close()

source, options = str(output / "node0"), [f"--training-data={location}" for location in locations]
assert main(["export", source, "--output-directory", str(output / "export"), *options]) == 0
for name, command in (("verify.txt", ["verify", "--workers=1", *options]), ("credits.csv", ["credits"])):
    with (output / name).open("w") as file, contextlib.redirect_stdout(file):
        assert main([*command, source]) == 0
