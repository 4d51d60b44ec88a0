"""Tasks read each data set's shuffled order without a gap or a repetition."""

import collections

import numpy as np
import pytest
from msgspec.structs import replace

from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.chain.checkpoints import create_task
from loom_mesh.chain.records import ChangeTraining
from loom_mesh.learning.data.config import DataConfig, MixtureComponent
from loom_mesh.learning.data.dataset import pin_data_config
from loom_mesh.learning.data.prepare import prepare_shards
from loom_mesh.learning.data.sampling import permute_index
from loom_mesh.learning.data.shards import ShardDataset
from loom_mesh.migration.live import inherit_current_run
from loom_mesh.migration.successor import replace_config
from tests.chain.test_steering import create_steering


@pytest.mark.parametrize(
    "mixtures", [[{"a": 1}], [{"a": 4, "b": 1}, {"a": 1, "b": 4}, {"b": 1}, {"b": 1}, {"b": 2, "a": 3}]]
)
def test_trained_windows_are_the_start_of_each_pass(create_chain, tmp_path, monkeypatch, mixtures):
    def record_windows(dataset, offsets, length):
        datasets.append(dataset)
        return np.array([[len(datasets) - 1] + [offset // (length - 1)] * (length - 1) for offset in offsets])

    for name in "ab":
        (tmp_path / f"{name}.txt").write_text(name * 1_000_000)
        prepare_shards([tmp_path / f"{name}.txt"], tmp_path / name)
    chain, datasets, windows = create_chain(group_count=2), [], collections.defaultdict(list)
    learner = create_learner(chain.genesis.config, device="numpy")
    monkeypatch.setattr(ShardDataset, "read_windows", record_windows)
    for weights in mixtures:
        mixture = tuple(MixtureComponent(*item) for item in weights.items())
        data = pin_data_config(DataConfig("shards", str(tmp_path), mixture=mixture))
        for state in (chain.append_block(create_steering(chain, ChangeTraining(data=data))), chain.append_block()):
            for group in range(2):
                task = create_task(state, state.assignments[-1].epoch, group)
                for dataset_index, window, *_ in np.concatenate(learner._sample_task_batches(task)).tolist():
                    windows[datasets[dataset_index].content_hash].append(window)
    length = chain.genesis.config.model.sequence_length
    window_count = -(-(datasets[0].training_token_count - length) // length)
    assert len(windows) == len(mixtures[0])
    for trained in windows.values():
        expected = [permute_index(index, window_count, b"loom-data-v1/pass/0") for index in range(len(trained))]
        assert sorted(trained) == sorted(expected)


def test_successor_with_other_weights_continues_each_pass(create_chain):
    def create_data(*weights):
        mixture = tuple(MixtureComponent(name, weight, name * 64) for name, weight in zip("ab", weights, strict=False))
        return DataConfig("shards", "data", mixture=mixture)

    chain = create_chain()
    inheritance = inherit_current_run(chain.genesis, chain.state)
    config, state = (
        replace(inheritance.config, data=create_data(1)),
        replace(inheritance.state, first_sequence_index=100),
    )
    successor = replace_config(
        inheritance._replace(config=config, predecessor=replace(inheritance.predecessor, state=state)),
        replace(config, data=create_data(1, 3)),
    )
    assert successor.state.controls[0].data.row_offsets == (("a" * 64, 75), ("b" * 64, -75))
