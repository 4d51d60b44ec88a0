"""A data set's evaluation splits and description do not become training data unnoticed."""

import json
from pathlib import Path

import pytest


def create_files(names):
    for name in names:
        (path := Path("corpus", name)).parent.mkdir(parents=True, exist_ok=True)
        text = f"<{name}>" * (10 if ".json" in name else 5)
        path.write_text(json.dumps({"text": text}) if ".json" in name else text)


def list_stored_names(names):
    tokens = b"".join(path.read_bytes() for path in Path("shards").rglob("*.bin")).replace(b"\0", b"")
    return [name for name in names if f"<{name}>".encode() in tokens]


@pytest.mark.parametrize("has_glob", [False, True])
@pytest.mark.parametrize(
    ("training_names", "excluded_names"),
    [
        (["data/train-00000.jsonl"], ["data/test-00000.jsonl", "data/validation-00000.jsonl", "README.md"]),
        (["train/0.jsonl", "load.py"], ["test/0.jsonl", "py/Valid/0.jsonl", "LICENSE.txt"]),
        (["latest.jsonl", "devices.jsonl", "dev/train.jsonl"], ["python_test_0.jsonl", "c4-validation.0.json"]),
        (["train_sft/0.jsonl"], ["test_sft/0.jsonl"]),
        (["train/pre-training-0.jsonl"], ["test/pre-training-0.jsonl"]),
        (["wiki.train.txt"], ["wiki.test.txt", "wiki.valid.txt", "README.md"]),
        (["README.md", "test/test_x.py", "test/notes.txt", "requirements-dev.txt", "a.jsonl"], []),
        (["README.md", *(f"module{index}.py" for index in range(9)), "sets/train.jsonl"], ["sets/README.md"]),
    ],
)
def test_prepare_excludes_and_names_them(run_loom, training_names, excluded_names, has_glob):
    create_files(names := training_names + excluded_names)
    inputs = sorted(Path("corpus").iterdir()) if has_glob else ["corpus"]
    result = run_loom("data prepare --output-directory shards", *inputs)
    assert list_stored_names(names) == training_names
    assert ("Excluded" in result.stdout) == bool(excluded_names)
    assert all(str(Path("corpus", name)) in result.stdout for name in excluded_names)


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [("corpus --keep-all-splits", ["train.jsonl", "test.jsonl", "README.md"]), ("corpus/test.jsonl", ["test.jsonl"])],
)
def test_prepare_reads_a_requested_split_with_a_warning(run_loom, arguments, expected):
    create_files(names := ["train.jsonl", "test.jsonl", "README.md"])
    result = run_loom(f"data prepare {arguments} --output-directory shards")
    assert list_stored_names(names) == expected
    assert f"includes test or validation splits: {Path('corpus/test.jsonl')}" in result.stderr


def test_project_under_dev_is_no_split_of_an_unrelated_training_directory(run_loom):
    create_files(names := ["dev/project/0.jsonl", "training-data/0.jsonl"])
    run_loom("data prepare corpus/dev/project corpus/training-data --output-directory shards")
    assert list_stored_names(names) == names


def test_init_warns_of_a_split_in_a_directory_source(run_loom):
    create_files(["train.txt", "test.txt"])
    Path("corpus/train.txt").write_text("x" * 2000)
    Path("run.toml").write_text(Path("run.toml").read_text() + '[data]\nsource = "directory"\nlocation = "corpus"\n')
    assert run_loom("keygen --name ada --data-directory ada --advertise 192.0.2.1:7000").exit_status == 0
    result = run_loom("init run.toml ada/member.json")
    assert result.exit_status == 0 and "validation splits" in result.stderr and "test.txt" in result.stderr


@pytest.mark.parametrize(
    ("pattern", "training_names", "excluded_names"),
    [
        ("*/*.jsonl", ["train/0.jsonl"], ["test/0.jsonl", "validation/0.jsonl"]),
        ("*/*.jsonl", ["train/0.jsonl"], ["test_matched/0.jsonl", "validation_matched/0.jsonl"]),
        ("*", ["train.jsonl"], ["dev-clean/0.jsonl"]),
        ("*/*.jsonl", ["main/0.jsonl"], ["test/0.jsonl"]),
        ("*/*/*.jsonl", ["train_sft/py/0.jsonl"], ["test_sft/py/0.jsonl"]),
        ("*/*", ["train/py/0.jsonl"], ["test/py/0.jsonl"]),
        ("**/*.jsonl", ["train.jsonl"], ["test/0.jsonl", "test/1.jsonl"]),
        ("*/*", ["dev/project/0.jsonl", "data/1.jsonl"], []),
    ],
)
def test_directories_above_expanded_inputs_name_their_split(run_loom, pattern, training_names, excluded_names):
    create_files(names := training_names + excluded_names)
    assert run_loom("data prepare --output-directory shards", *Path("corpus").glob(pattern)).exit_status == 0
    assert list_stored_names(names) == training_names


def test_current_directory_names_its_split(run_loom, monkeypatch):
    create_files(names := ["train/0.jsonl", "test/0.jsonl"])
    with monkeypatch.context() as context:
        context.chdir("corpus/test")
        assert run_loom("data prepare . ../train --output-directory ../../shards").exit_status == 0
    assert list_stored_names(names) == names[:1]
