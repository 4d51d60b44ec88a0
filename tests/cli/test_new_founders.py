"""A key that has never run founds a successor, whose store is not the one that `loom keygen` wrote."""

import shutil
from pathlib import Path

import msgspec
import pytest

from loom_mesh.cli import node
from loom_mesh.cli.files import write_json
from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.first_start import use_vote_log
from loom_mesh.node.vote_store import create_initial_log
from loom_mesh.storage.archive import decode_value
from loom_mesh.storage.interface import VOTE_LOG_KEY


@pytest.fixture
def create_successor(run_loom, stored_chain):
    assert run_loom("keygen --data-directory new --advertise 127.0.0.1:9").exit_status == 0

    def migrate_run(genesis_path, *other_members):
        directory = stored_chain.directory
        write_json(directory.genesis_path, stored_chain.genesis)  # Each successor continues the first run.
        result = run_loom("migrate --device numpy", directory.path, "--members", "new/member.json", *other_members)
        assert result.exit_status == 0, result.stderr
        shutil.copy(directory.genesis_path, genesis_path)

    migrate_run("successor.json")
    return migrate_run


@pytest.fixture
def start_node(run_loom, create_successor, monkeypatch):
    """Return a function that runs `loom node` for one vote, and returns the log that the node started with."""
    logs = []

    def vote_once(options, *arguments):
        directory = DataDirectory(options.data_directory)
        with directory.open_store() as store, use_vote_log(directory, store):
            logs.append(decode_value(store.read_record(VOTE_LOG_KEY) or b"", VoteLog))
            if logs[-1]:
                store.write_batch({VOTE_LOG_KEY: msgspec.msgpack.encode(VoteLog(1, prepared_view=0))})

    def run_node(options="--genesis successor.json"):
        assert (result := run_loom(f"node --device numpy --data-directory new {options}")).exit_status == 0, result
        return logs[-1]

    monkeypatch.setattr(node, "_run_when_allowed", vote_once)
    return run_node


@pytest.mark.parametrize("is_genesis_copied", [False, True])
def test_new_founder_gets_the_initial_log_once(start_node, is_genesis_copied):
    if is_genesis_copied:
        shutil.copy("successor.json", "new/genesis.json")
    assert (start_node(), start_node()) == (VoteLog(1), VoteLog(1, prepared_view=0))
    shutil.rmtree(DataDirectory(Path("new")).store_path)
    Path("new/genesis.json").unlink()
    assert start_node() is None


@pytest.mark.parametrize("deleted_pattern", ["*", "[!.]*", "store*", "store-*"])
def test_backup_from_before_the_first_start_gives_no_second_log(start_node, deleted_pattern):
    shutil.copytree("new", "backup")
    assert start_node() == VoteLog(1)
    for path in {*Path("new").glob(deleted_pattern), Path("new/genesis.json")}:
        (shutil.rmtree if path.is_dir() else Path.unlink)(path)
    shutil.copytree("backup", "new", dirs_exist_ok=True)
    assert start_node() is None


def test_new_founder_follows_a_replacement_of_its_successor(run_loom, start_node, create_successor):
    start_node()
    first_store_path = DataDirectory(Path("new")).store_path
    run_loom("keygen --data-directory other")
    create_successor("replacement.json", "other/member.json")
    assert (result := run_loom("migrate new --device numpy --genesis replacement.json")).exit_status == 0, result
    assert start_node("") == VoteLog(1)
    shutil.rmtree(first_store_path)
    assert run_loom("migrate new --device numpy --genesis successor.json").exit_status == 0
    assert start_node() is None


def test_migrate_names_the_command_for_a_new_key(run_loom, create_successor):
    assert "loom node --genesis successor.json" in run_loom("migrate new --genesis successor.json").stderr


def test_unused_key_of_release_0_2_0_founds_a_successor_after_an_explicit_first_start(run_loom, start_node):
    """A key that has voted in a successor has the same files, once that store and genesis are deleted."""
    shutil.rmtree("new/store")
    with DataDirectory(Path("new")).open_store() as store:
        create_initial_log(store)
    assert start_node() is None
    assert run_loom("keygen --reuse-key --first-start --data-directory new").exit_status == 0
    assert start_node() == VoteLog(1)
