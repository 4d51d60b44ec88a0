"""One value of a genesis, an export or a stored record changes. Commands then give the true result, or fail."""

import copy
import json
import random
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np
import pytest
import safetensors.numpy

from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import read_genesis
from loom_mesh.storage.disk import DATABASE_NAME
from tests.cli.test_migrate import migrate_chain

COMMANDS = {
    "export": "export --device numpy --output-directory model",
    "verify": "verify --device numpy --workers 1",
    "credits": "credits",
}


def iterate_alterations(value):
    """Yield copies of a decoded document with one leaf changed, or one list item removed, added or moved."""
    match value:
        case dict() | list():
            for key in value if isinstance(value, dict) else range(len(value)):
                for item in iterate_alterations(value[key]):
                    (altered := copy.copy(value))[key] = item
                    yield altered
            if isinstance(value, list):
                yield from (item for item in (value[:-1], value + value[:1], value[::-1]) if item != value)
        case bool() | None:
            yield not value
        case int() | float():
            yield value - 1 if value >= 1 else value + 1
        case str():
            yield ("1" if value.startswith("0") else "0") + value[1:]
        case bytes():
            yield (b"1" if value.startswith(b"0") else b"0") + value[1:]


def sample_alterations(value, count, generator):
    alterations = list(iterate_alterations(value))
    return generator.sample(alterations, min(count, len(alterations)))


def iterate_altered_stores(path, count_per_kind):
    """Yield a label after each copy of `path` to `copy` with an altered record, whose checksum is valid."""
    with closing(sqlite3.connect(path / "store" / DATABASE_NAME)) as connection:
        records = dict(connection.execute("SELECT key, value FROM records ORDER BY key"))
    generator = random.Random(0)
    for kind in ("entry/", "state/"):
        keys = [key for key in records if key.startswith(kind)]
        for index, key in enumerate(generator.choices(keys, k=count_per_kind)):
            (value,) = sample_alterations(msgspec.msgpack.decode(records[key]), 1, generator)
            with DataDirectory(copy_directory(path)).open_store() as store:
                store.write_batch({key: msgspec.msgpack.encode(value)})
            yield key, index


def copy_directory(path):
    for name in ("copy", "model"):
        shutil.rmtree(name, ignore_errors=True)
    return shutil.copytree(path, Path("copy"))


def read_result(run_loom, command, options=""):
    result = run_loom(f"{COMMANDS[command]} copy {options}")
    assert "Traceback" not in result.stderr
    return None if result.exit_status else result.stdout.partition("Time")[0]


@pytest.mark.parametrize("command", COMMANDS)
def test_altered_genesis_is_refused_under_the_run_id(run_loom, stored_chain, command):
    path, options = copy_directory(stored_chain.directory.path) / "genesis.json", f"--run-id {stored_chain.run_id}"
    original = json.loads(path.read_text())
    for altered in iterate_alterations(original):
        path.write_text(json.dumps(altered))
        assert read_result(run_loom, command, options) is None, altered
    path.write_text(json.dumps(original))
    assert read_result(run_loom, command, options)


@pytest.mark.slow
def test_altered_store_gives_the_true_successor_or_none(run_loom, stored_chain):
    def read_predecessor():
        result = migrate_chain(run_loom, stored_chain, path="copy")
        predecessor = read_genesis(DataDirectory(Path("copy"))).predecessor
        assert (result.exit_status == 0) == bool(predecessor)
        return predecessor and msgspec.json.encode(predecessor)

    copy_directory(stored_chain.directory.path)
    expected = read_predecessor()
    results = {read_predecessor(): label for label in iterate_altered_stores(stored_chain.directory.path, 20)}
    assert expected and results.keys() == {expected, None}, results.values()


@pytest.mark.slow
@pytest.mark.parametrize("command", ["export", "verify"])
def test_altered_store_of_a_release_gives_the_true_result_or_fails(run_loom, command):
    path = shutil.copytree(Path(__file__).parent / "released_runs" / "direct_exchange", Path("original"))
    copy_directory(path)
    expected = read_result(run_loom, command)
    results = {read_result(run_loom, command): label for label in iterate_altered_stores(path, 8)}
    assert expected and results.keys() | {expected} == {expected, None}, results


@pytest.mark.slow
def test_every_altered_export_fails_verification(run_loom, stored_chain):
    def is_verified():
        return run_loom("verify --model model", stored_chain.directory.path).exit_status == 0

    assert run_loom(COMMANDS["export"], stored_chain.directory.path).exit_status == 0
    contents, generator = {path: path.read_bytes() for path in sorted(Path("model").iterdir())}, random.Random(0)
    for path, content in contents.items():
        variants = [content[:-2], *(other for other in contents.values() if other != content)]
        if path.suffix == ".json":
            variants += map(msgspec.json.encode, sample_alterations(json.loads(content), 30, generator))
        else:
            tensors = safetensors.numpy.load(content)
            for name in sorted(tensors):
                (altered := tensors[name].copy()).view(np.uint8).flat[generator.randrange(altered.nbytes)] ^= 1
                variants.append(safetensors.numpy.save(tensors | {name: altered}))
                variants.append(safetensors.numpy.save({key: item for key, item in tensors.items() if key != name}))
        for variant in variants:
            path.write_bytes(variant)
            assert not is_verified(), (path, variant[:1000])
        path.unlink()
        assert not is_verified(), path
        path.write_bytes(safetensors.numpy.save(tensors) if path.suffix == ".safetensors" else content)
        assert is_verified()
