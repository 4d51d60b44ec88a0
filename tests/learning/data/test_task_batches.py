"""Sampling without replacement, and mixtures."""

import msgspec
import numpy as np
import pytest

from loom_mesh.learning.data.config import DataConfig, MixtureComponent
from loom_mesh.learning.data.dataset import open_dataset, pin_data_config
from loom_mesh.learning.data.mixture import MixtureDataset
from loom_mesh.learning.data.prepare import prepare_shards
from loom_mesh.learning.data.sampling import TokenStreamDataset, permute_index


class OffsetDataset(TokenStreamDataset):
    """Each token is its offset plus `first_token`."""

    def __init__(self, token_count, first_token=0):
        super().__init__(token_count)
        self.first_token = first_token

    def read_windows(self, offsets, length):
        return np.add.outer(offsets, np.arange(length)) + self.first_token


def sample_epochs(dataset, epochs):
    return np.concatenate(
        [
            dataset.sample_task_batch(b"%d" % epoch, 20 * epoch, group, [4, 2, 6, 3, 5], 128)
            for epoch in epochs
            for group in range(5)
        ]
    )


@pytest.mark.parametrize("count", [1, 2, 3, 64, 65, 1000])
def test_indices_form_a_permutation(count):
    assert sorted(permute_index(index, count, b"key") for index in range(count)) == list(range(count))


def test_each_pass_covers_the_training_split_in_another_order():
    dataset = OffsetDataset(128 * 1000 * 100 // 95)
    passes = [sample_epochs(dataset, range(start, start + 50)) for start in (0, 50)]
    for rows in passes:
        assert len(np.unique(rows[:, 1:])) > 0.98 * dataset.training_token_count
        assert rows.max() < dataset.training_token_count
    assert abs(np.corrcoef(passes[0][:, 0], passes[1][:, 0])[0, 1]) < 0.1


def test_seed_selects_a_stored_batch():
    batches = [OffsetDataset(10**12).sample_task_batch(seed, 7, 0, [2], 2048)[:, 0].tolist() for seed in (b"a", b"b")]
    assert batches == [[982384244746, 71854944355], [982384244791, 71854944371]]


def test_mixture_follows_its_weights_and_uses_up_each_component():
    components = [OffsetDataset(128 * 100 * 100 // 95, index * 10**6) for index in range(3)]
    dataset = MixtureDataset(components, [0.7, 0.2, 0.1])
    starts = sample_epochs(dataset, range(50))[:, 0]
    np.testing.assert_allclose(np.bincount(starts // 10**6), [700, 200, 100], atol=1)
    assert len(np.unique(starts[starts >= 2 * 10**6] // 128)) >= 99
    for rows in (dataset.sample_batch(b"", 2000, 8), dataset.get_validation_batch(2000, 8)):
        np.testing.assert_allclose(np.bincount(rows[:, 0] // 10**6), [1400, 400, 200], rtol=0.2)
    assert np.array_equal(dataset.get_validation_batch(9, 8), rows[:9])


def test_mixture_is_pinned_and_checked_by_component(tmp_path):
    for name in ("a", "b", "c"):
        (tmp_path / "input.txt").write_text(name * 1000)
        prepare_shards([tmp_path / "input.txt"], tmp_path / name)
    config = pin_data_config(
        DataConfig("shards", str(tmp_path), mixture=(MixtureComponent("a", 3), MixtureComponent("b", 1)))
    )
    assert sorted(open_dataset(config, 256).sample_task_batch(b"", 1, 0, [4], 8)[:, 0]) == list(b"aaab")
    (tmp_path / "c/manifest.json").replace(tmp_path / "b/manifest.json")
    with pytest.raises(OSError, match=config.mixture[1].content_hash):
        open_dataset(config, 256)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"mixture": [{"directory": "../a", "weight": 1}]}, "subdirectory"),
        ({"mixture": [{"directory": "a", "weight": 0}]}, "weight=0"),
        ({"mixture": [{"directory": "a", "weight": 1}] * 2}, "twice"),
        ({"mirrors": ["/srv/data"]}, "URLs"),
    ],
)
def test_invalid_settings_are_refused(fields, message):
    with pytest.raises(msgspec.ValidationError, match=message):
        msgspec.convert({"source": "shards", "location": "data"} | fields, DataConfig)
