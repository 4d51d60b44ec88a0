"""Commands on the directory of a node that joined after a migration."""

import contextlib
import shutil
import sqlite3
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.audit.summaries import summarize_predecessor
from loom_mesh.cli.files import write_json
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import read_genesis
from loom_mesh.node.retired_archives import open_retired_archives
from loom_mesh.storage.disk import DATABASE_NAME
from loom_mesh.storage.retired_store import RetiredStore
from loom_mesh.sync.history.run_summary import SUMMARY_KEY, create_summary


@pytest.mark.parametrize("command", ["verify ada", "export ada --output-directory model", "credits ada"])
def test_retired_run_without_a_store_is_no_mismatch(run_loom, create_stored_chain, command):
    chain = create_stored_chain().append_epochs(1)
    retired_run = DataDirectory(shutil.copytree(chain.directory.path, Path("ada")), chain.genesis.run_id)
    write_json(Path("0.json"), chain.genesis.members[0])
    assert run_loom("migrate --device numpy ada --members 0.json").exit_status == 0
    shutil.rmtree(retired_run.store_path)
    retired_run.genesis_path.unlink()
    result = run_loom(f"{command} --run-id {chain.genesis.run_id.hex()}")
    assert result.exit_status == 2 and "use the URL" in result.stderr
    assert run_loom(f"{command} --run-id {'0' * 64}").exit_status == 1


def replace_store_by_downloads(directory, missing_key=None, keeps_genesis=False):
    """Store the predecessor as the repair does. Return its run id."""
    predecessor = read_genesis(directory).predecessor
    retired_run = DataDirectory(directory.path, predecessor.run_id)
    with contextlib.ExitStack() as resources:
        summary = create_summary(
            open_retired_archives(directory, resources)[predecessor.run_id], summarize_predecessor(predecessor)
        )
        database = resources.enter_context(contextlib.closing(sqlite3.connect(retired_run.store_path / DATABASE_NAME)))
        rows = database.execute("SELECT key, value FROM records WHERE key LIKE 'entry/%' OR key LIKE 'state/%'")
        records = {key: value for key, value in rows if key != missing_key}
        blobs = [blob for (blob,) in database.execute("SELECT value FROM blobs")]
        store = RetiredStore(predecessor.run_id, resources.enter_context(directory.open_store()), {})
        store.write_batch(records | {SUMMARY_KEY: msgspec.msgpack.encode(summary)}, blobs)
    shutil.rmtree(retired_run.store_path)
    if not keeps_genesis:  # A backup has it.
        retired_run.genesis_path.unlink()
    return predecessor.run_id.hex()


@pytest.fixture(params=["current", "released"])
def migrated(request, run_loom, create_stored_chain):
    if request.param == "current":
        chain = create_stored_chain().append_epochs(3)
        write_json(Path("0.json"), chain.genesis.members[0])
        source, options = chain.directory.path, "--members 0.json"
    else:
        source, options = Path(__file__).parent / "released_runs/one_group", ""
    directory = DataDirectory(shutil.copytree(source, Path("ada")))
    directory.key_path.unlink(missing_ok=True)
    assert run_loom(f"migrate --device numpy ada {options}").exit_status == 0
    return directory


@pytest.mark.slow
def test_downloaded_run_opens_as_a_directory(run_loom, migrated):
    options = f"ada --device numpy --run-id {(predecessor := read_genesis(migrated).predecessor).run_id.hex()}"
    assert run_loom(f"export {options} --output-directory expected").exit_status == 0
    replace_store_by_downloads(migrated)
    result = run_loom(f"verify {options} --workers 1")
    assert result.exit_status == 0 and predecessor.block_hash.hex() in result.stdout, result.stderr
    assert run_loom(f"export {options} --output-directory actual").exit_status == 0
    assert Path("actual/model.safetensors").read_bytes() == Path("expected/model.safetensors").read_bytes()


def test_partly_downloaded_run_is_neither_invalid_nor_shorter(run_loom, migrated):
    options = f"ada --device numpy --run-id {replace_store_by_downloads(migrated, missing_key='entry/3')}"
    for command in (f"verify {options} --workers 1", f"export {options} --output-directory model"):
        result = run_loom(command)
        assert result.exit_status == 2 and "lacks the data of epoch 3" in result.stderr, result.stderr
    assert run_loom(f"verify {options} --workers 1 --last-epoch 2").exit_status == 0


@pytest.mark.slow
@pytest.mark.parametrize("has_damaged_store", [False, True])
def test_restored_directory_opens_the_downloaded_run_beside_its_genesis(run_loom, migrated, has_damaged_store):
    predecessor = read_genesis(migrated).predecessor
    replace_store_by_downloads(migrated, keeps_genesis=True)
    if has_damaged_store:
        migrated.first_store_path.mkdir()
        (migrated.first_store_path / DATABASE_NAME).write_bytes(b"damaged" * 1000)
    result = run_loom(f"verify ada --device numpy --workers 1 --run-id {predecessor.run_id.hex()}")
    assert result.exit_status == 0 and predecessor.block_hash.hex() in result.stdout, result.stderr


def test_missing_store_of_a_later_run_does_not_hide_an_earlier_one(run_loom, create_stored_chain):
    chain = create_stored_chain().append_epochs(2)
    directory = DataDirectory(shutil.copytree(chain.directory.path, Path("ada")))
    write_json(Path("0.json"), chain.genesis.members[0])
    assert run_loom("migrate --device numpy ada --members 0.json").exit_status == 0
    first_successor, store_path = read_genesis(directory), directory.store_path
    write_json(DataDirectory(directory.path, first_successor.run_id).genesis_path, first_successor)
    predecessor = replace(first_successor.predecessor, run_id=first_successor.run_id, earlier_run_ids=())
    write_json(directory.genesis_path, replace(first_successor, seed=b"second", predecessor=predecessor))
    store_path.rename(directory.store_path)
    result = run_loom(f"credits ada --run-id {chain.run_id}")
    assert result.exit_status == 0 and chain.tip.state.block_hash.hex() in result.stderr, result.stderr


def test_restored_directory_without_the_download_names_the_missing_store(run_loom, migrated):
    shutil.rmtree(migrated.first_store_path)
    result = run_loom(f"verify ada --run-id {read_genesis(migrated).predecessor.run_id.hex()}")
    assert (
        result.exit_status == 2 and "use the URL" in result.stderr and str(migrated.first_store_path) in result.stderr
    )
