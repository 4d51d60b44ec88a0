import codecs
import hashlib
import math
import shutil
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from loom_mesh.learning.data import directory
from loom_mesh.learning.data.bigram import compute_bigram_loss
from loom_mesh.learning.data.config import DataConfig, DataError
from loom_mesh.learning.data.dataset import open_dataset, pin_data_config


def write_source_files(source_directory, transform=bytes):
    source_directory.mkdir()
    for file_index in range(40):
        lines = (f"def función_{file_index}_{index}():\n    return {index}\n" for index in range(20))
        (source_directory / f"module_{file_index}.py").write_bytes(transform("".join(lines).encode()))
    return DataConfig("directory", str(source_directory))


@pytest.fixture(params=["synthetic", "directory"])
def config(request, tmp_path):
    return DataConfig() if request.param == "synthetic" else write_source_files(tmp_path / "código fuente")


def test_batches_match_stored_digests(config):
    """Checkpoint hashes and benchmarks/targets.toml depend on these tokens."""
    dataset = open_dataset(config, 256)
    tokens = np.concatenate([dataset.sample_batch(b"seed", 8, 128), dataset.get_validation_batch(8, 128)])
    expected = {"synthetic": "4257607f63c8a2cd", "directory": "4f386335889b7020"}
    assert hashlib.sha256(tokens.astype("u1").tobytes()).hexdigest()[:16] == expected[config.source]


def test_smaller_batch_is_a_prefix(config):
    dataset = open_dataset(config, 256)
    assert dataset.sample_batch(b"a", 9, 32).shape == (9, 33)
    assert np.array_equal(dataset.sample_batch(b"a", 9, 32)[:2], dataset.sample_batch(b"a", 2, 32))
    assert np.array_equal(dataset.get_validation_batch(9, 32)[:2], dataset.get_validation_batch(2, 32))


def test_batches_depend_on_the_seed_but_not_the_thread(config):
    dataset = open_dataset(config, 256)
    with ThreadPoolExecutor(4) as executor:
        batches = list(executor.map(lambda index: dataset.sample_batch(bytes(index % 8), 4, 64).tobytes(), range(64)))
    assert len(set(batches)) == 8
    assert batches == batches[:8] * 8


@pytest.mark.parametrize("vocabulary_size", [3, 256, 50_000])
@pytest.mark.parametrize("sequence_length", [1, 2, 300])
def test_synthetic_tokens_are_in_range(vocabulary_size, sequence_length):
    tokens = open_dataset(DataConfig(), vocabulary_size).sample_batch(b"", 50, sequence_length)
    assert 0 <= tokens.min() < tokens.max() < vocabulary_size


def test_validation_tokens_are_held_out(tmp_path):
    (tmp_path / "data.txt").write_bytes(b"t" * 190 + b"v" * 10)
    dataset = open_dataset(DataConfig("directory", str(tmp_path)), 256)
    assert set(dataset.sample_batch(b"", 5000, 9).ravel()) == {ord("t")}
    assert set(dataset.get_validation_batch(100, 9).ravel()) == {ord("v")}
    with pytest.raises(DataError, match="validation split has 10 of the data's 200 tokens"):
        dataset.get_validation_batch(1, 10)


def test_hash_ignores_line_endings_names_duplicates_and_other_files(tmp_path):
    clean = pin_data_config(write_source_files(tmp_path / "clean"))
    copy = tmp_path / "copy"
    config = write_source_files(copy, lambda content: codecs.BOM_UTF8 + content.replace(b"\n", b"\r\n"))
    (copy / "module_0.py").rename(copy / "RENAMED.PY")
    shutil.copy(copy / "module_1.py", copy / "duplicate.py")
    (copy / ".venv").mkdir()
    for name in (".venv/library.py", "._module_2.py", "module.pyc"):
        (copy / name).write_text("ignored")
    assert pin_data_config(config).content_hash == clean.content_hash


def test_different_data_is_refused(tmp_path):
    config = pin_data_config(write_source_files(tmp_path / "original"))
    write_source_files(tmp_path / "modified", bytes.upper)
    with pytest.raises(DataError, match=f"modified has hash .* data.content_hash={config.content_hash}"):
        open_dataset(config, 256, tmp_path / "modified")


def test_unusable_directory_is_refused(tmp_path, monkeypatch):
    with pytest.raises(DataError, match="contains no file"):
        open_dataset(DataConfig("directory", str(tmp_path)), 256)
    config = write_source_files(tmp_path / "source")
    with pytest.raises(FileNotFoundError, match="missing"):
        open_dataset(config, 256, tmp_path / "missing")
    with pytest.raises(DataError, match="vocabulary_size=255"):
        open_dataset(config, 255)
    monkeypatch.setattr(directory, "MAX_DIRECTORY_BYTES", 100)
    with pytest.raises(DataError, match="loom data prepare"):
        open_dataset(config, 256)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"location": "code"}, "set data.source"),
        ({"source": "shards"}, "requires data.location"),
        ({"source": "shards", "location": "data", "content_hash": "abc"}, "64 lowercase"),
        ({"seed": -1}, "data.seed=-1"),
        ({"path": "code"}, "unknown field `path`"),
    ],
)
def test_invalid_config_is_refused(fields, message):
    with pytest.raises(msgspec.ValidationError, match=message):
        msgspec.convert(fields, DataConfig)


def test_bigram_loss_equals_the_entropy_of_a_markov_chain(tmp_path):
    steps = np.random.default_rng(0).integers(1, 3, 100_000)
    (tmp_path / "chain.txt").write_bytes((65 + steps.cumsum() % 20).astype("u1").tobytes())
    dataset = open_dataset(DataConfig("directory", str(tmp_path)), 256)
    assert compute_bigram_loss(dataset, 256, 32, training_token_count=2**17) == pytest.approx(math.log(2), abs=0.005)
