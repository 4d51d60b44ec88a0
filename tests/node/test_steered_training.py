"""Accepted changes must not stop training."""

import shutil

import pytest
from msgspec.structs import replace

from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.records import AdoptWeights, ChangeTraining, Steering, list_part_digests
from loom_mesh.chain.steering import build_steering_message
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import pin_data_config
from loom_mesh.learning.data.prepare import prepare_shards
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Task
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.node import steering_inputs
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.simulation import run_simulation


@pytest.mark.parametrize("group_count", [1, 2])
@pytest.mark.parametrize("factor", [10, 100])
def test_much_larger_task_loses_no_epoch(group_count, factor):
    run = RunConfig(mesh=MeshConfig(group_count=group_count, max_hostile_fraction=0))
    config = SimulationConfig(node_count=4, epoch_count=8, run=run, training_seconds=2, stall_seconds=1000)
    simulation = run_simulation(config)
    steering = Steering(1, 0, ChangeTraining(factor * run.training.get_sequence_count()))
    signature = simulation._admission_key.sign_message(build_steering_message(simulation.genesis.run_id, steering))
    simulation.hosts[0].process.core.membership.submit_operations([replace(steering, signatures=((0, signature),))])
    for epoch in range(9, 23):
        assert simulation.run_to_epoch(epoch)
        assert all(simulation.monitor.latest_state.recent[-1].commitments), epoch
    assert (
        simulation.monitor.latest_state.recent[-4].assignment.settings.sequence_count == steering.change.sequence_count
    )


@pytest.mark.parametrize("source", ["shards", "directory"])
@pytest.mark.parametrize("names", [("old", "new"), ("new", "old")])
def test_node_uses_its_copies_of_the_original_and_the_steered_data(tmp_path, source, names):
    configs = {}
    for name in names:
        (text_path := tmp_path / "operator" / "directory" / name / "input.txt").parent.mkdir(parents=True)
        text_path.write_text(f"{name} text " * 3000)
        prepare_shards([text_path], tmp_path / "operator" / "shards" / name)
        configs[name] = pin_data_config(DataConfig(source, str(tmp_path / "operator" / source / name)))
    config = RunConfig(model=MODEL_PRESETS["tiny"], data=configs["old"])

    def compute_change_hash(locations):
        learner = create_learner(config, locations, "numpy")
        task = Task(1, 0, b"seed", EpochSettings(1, 1, 200, 0, 0, 4, data=configs["new"]))
        return learner.compute_update(learner.create_initial_checkpoint(), task, None).change_hash

    expected_hash = compute_change_hash(None)
    shutil.move(tmp_path / "operator", tmp_path / "copy")
    assert compute_change_hash([str(tmp_path / "copy" / source / name) for name in names]) == expected_hash


@pytest.mark.parametrize("source_epoch", [2, 6])
@pytest.mark.parametrize("is_pruned", [True, False])
def test_adopted_weights_come_from_the_source_that_has_them(create_stored_chain, start_api, source_epoch, is_pruned):
    chain, peer = create_stored_chain().append_epochs(6), create_stored_chain().append_epochs(6 * is_pruned)
    if is_pruned:
        chain.archive.store.delete_blobs(list_part_digests(chain.archive.read_entry(source_epoch).manifest))
    change = AdoptWeights(source_epoch, chain.archive.read_weights_root(source_epoch), start_api(peer))
    checkpoint = steering_inputs.obtain_adopted_checkpoint(chain.archive, chain.learner, change)
    assert chain.archive.rules.hash_checkpoint(chain.learner, checkpoint) == change.weights_root
