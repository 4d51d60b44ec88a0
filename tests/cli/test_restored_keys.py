"""Only the directory in which a key was generated, or an explicit statement, makes a start the first one."""

import contextlib
import filecmp
import os
import shutil
import sys
import time
from pathlib import Path

import msgspec
import pytest

from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.filesystem import file_identity
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.first_start import transfer_vote_log, use_vote_log
from loom_mesh.node.key_file import create_key_file, read_key_file
from loom_mesh.node.vote_store import LOG_KEY
from loom_mesh.storage import files
from loom_mesh.storage.archive import decode_value
from loom_mesh.storage.disk import DiskStore

TIMESTAMP_RESOLUTION_SECONDS = 0.05


def read_log_at_start(name):
    directory = DataDirectory(Path(name))
    with directory.open_store() as store, use_vote_log(directory, store):
        return decode_value(store.read_record(LOG_KEY) or b"", VoteLog)


def write_record(name, key, value):
    with DataDirectory(Path(name)).open_store() as store:
        store.write_batch({key: msgspec.msgpack.encode(value)})


@pytest.fixture
def generate_key(run_loom):
    def generate(name):
        assert run_loom("keygen --data-directory", name).exit_status == 0
        time.sleep(TIMESTAMP_RESOLUTION_SECONDS)

    return generate


def test_copy_from_before_the_first_start_has_no_log_and_a_renamed_directory_keeps_it(generate_key):
    generate_key("ada")
    shutil.copytree("ada", "backup")
    Path("ada").rename("renamed")
    for _ in range(2):
        assert (read_log_at_start("renamed"), read_log_at_start("backup")) == (VoteLog(1), None)


def vote_in_epoch(name, epoch, on_running=lambda: None):
    directory = DataDirectory(Path(name))
    with directory.open_store() as store, use_vote_log(directory, store):
        on_running()
        store.write_batch({LOG_KEY: msgspec.msgpack.encode(VoteLog(epoch))})
    time.sleep(TIMESTAMP_RESOLUTION_SECONDS)


@pytest.mark.parametrize("path", ["ada", "ada/store"])
@pytest.mark.parametrize("is_in_place", [False, True])
@pytest.mark.parametrize("is_running", [False, True])
def test_restored_store_has_no_vote_log(run_loom, path, is_in_place, is_running):
    run_loom("keygen --data-directory ada")
    vote_in_epoch("ada", 5)
    if not is_running:
        shutil.copytree(path, "backup")
    vote_in_epoch("ada", 6, lambda: is_running and shutil.copytree(path, "backup"))
    if not is_in_place:
        shutil.rmtree(path)
    shutil.copytree("backup", path, dirs_exist_ok=True)
    assert read_log_at_start("ada") is None


@contextlib.contextmanager
def run_until_crash(name):
    """Yield a function that writes a vote log."""
    directory = DataDirectory(Path(name))
    with contextlib.suppress(SystemExit), directory.open_store() as store, use_vote_log(directory, store):
        yield lambda log: store.write_batch({LOG_KEY: msgspec.msgpack.encode(log)})
        raise SystemExit
    time.sleep(TIMESTAMP_RESOLUTION_SECONDS)


def copy_changed_file(source, target):
    if not (Path(target).exists() and filecmp.cmp(source, target, shallow=False)):
        shutil.copy2(source, target)


def replace_file(source, target):
    Path(target).unlink(missing_ok=True)
    shutil.copy2(source, target)


def delete_files_not_in_backup(name):
    for path in sorted(Path(name).rglob("*"), reverse=True):
        if not ("backup" / path.relative_to(name)).exists():
            (path.rmdir if path.is_dir() else path.unlink)()


@pytest.mark.parametrize("copy_file", [shutil.copy, shutil.copy2, copy_changed_file, replace_file])
@pytest.mark.parametrize("deletes_other_files", [False, True])
@pytest.mark.parametrize(
    "later_log", [VoteLog(10), VoteLog(9, prepared_view=0), VoteLog(9, proposed_view=0), VoteLog(9, template_epoch=10)]
)
def test_backup_of_a_running_node_restored_in_place_has_no_log(run_loom, copy_file, deletes_other_files, later_log):
    """The values of `copy_file` act like cp, cp -a, rsync --inplace and tar."""
    run_loom("keygen --data-directory ada")
    with run_until_crash("ada") as write_log:
        write_log(VoteLog(9))
        shutil.copytree("ada", "backup", ignore=shutil.ignore_patterns("*-shm"))
        write_log(later_log)
    if deletes_other_files:
        delete_files_not_in_backup("ada")
    shutil.copytree("backup", "ada", dirs_exist_ok=True, copy_function=copy_file)
    assert read_log_at_start("ada") is None


@pytest.mark.parametrize("has_birth_time", [False, True])
def test_log_survives_a_crash_and_a_change_of_owner_and_mode(run_loom, monkeypatch, has_birth_time):
    if not has_birth_time:
        monkeypatch.setattr(file_identity, "_STATX_BTIME", 0)
    run_loom("keygen --data-directory ada")
    with run_until_crash("ada") as write_log:
        write_log(VoteLog(5))
    for path in Path("ada").rglob("*"):
        path.chmod(0o700)
        if sys.platform != "win32":
            os.chown(path, os.getuid(), os.getgid())
    assert read_log_at_start("ada") == VoteLog(5)


def test_log_survives_a_crash_before_its_marker_is_renamed(run_loom, monkeypatch):
    run_loom("keygen --data-directory ada")
    with run_until_crash("ada") as write_log, monkeypatch.context() as patch:
        write_log(VoteLog(9, prepared_view=3))
        patch.setattr(Path, "rename", lambda *paths: sys.exit())
        write_log(VoteLog(10))
    assert read_log_at_start("ada") == VoteLog(10)


def test_store_restored_after_the_key_has_run_with_another_store_has_no_log(run_loom):
    run_loom("keygen --data-directory ada")
    vote_in_epoch("ada", 5)
    shutil.copytree("ada/store", "backup")
    shutil.rmtree("ada/store")
    vote_in_epoch("ada", 9)
    shutil.rmtree("ada/store")
    shutil.copytree("backup", "ada/store")
    assert read_log_at_start("ada") is None


@pytest.mark.parametrize("log", [VoteLog(1), VoteLog(5)])
def test_store_without_a_recorded_origin_has_no_vote_log(run_loom, log):
    """Release 0.2.0 recorded none."""
    create_key_file(Path("ada/node.key"))
    write_record("ada", LOG_KEY, log)
    shutil.copytree("ada", "restored")
    assert read_log_at_start("restored") is None
    assert not migrate("ada")


def test_log_survives_a_move_of_the_stopped_store(run_loom):
    run_loom("keygen --data-directory ada")
    vote_in_epoch("ada", 5)
    shutil.copytree("ada/store", "large-disk")
    shutil.rmtree("ada/store")
    Path("ada/store").symlink_to(Path("large-disk").absolute())
    assert read_log_at_start("ada") == VoteLog(5)


@pytest.mark.parametrize("has_started", [False, True])
def test_moved_directory_keeps_its_log_after_an_explicit_statement(run_loom, has_started):
    run_loom("keygen --data-directory ada")
    vote_in_epoch("ada", 5)
    shutil.copytree("ada", "moved")
    assert not has_started or read_log_at_start("moved") is None
    assert run_loom("keygen --reuse-key --moved --data-directory moved").exit_status == 0
    assert read_log_at_start("moved") == VoteLog(5)


def test_key_restored_over_a_new_one_does_not_inherit_its_log(generate_key):
    generate_key("ada")
    generate_key("new")
    shutil.copy2("ada/node.key", "new/node.key")
    assert read_log_at_start("new") is None


def test_votes_of_another_key_are_discarded(generate_key):
    generate_key("ada")
    generate_key("bob")
    read_log_at_start("bob")
    write_record("bob", LOG_KEY, VoteLog(7))
    assert read_log_at_start("bob") == VoteLog(7)
    shutil.copy2("ada/node.key", "bob/node.key")
    assert read_log_at_start("bob") is None


def test_reused_key_needs_an_explicit_first_start(generate_key, run_loom):
    generate_key("ada")
    shutil.rmtree("ada/store")
    assert run_loom("keygen --reuse-key --data-directory ada").exit_status == 0
    assert read_log_at_start("ada") is None
    assert run_loom("keygen --reuse-key --first-start --data-directory ada").exit_status == 0
    assert read_log_at_start("ada") == VoteLog(1)


def test_explicit_first_start_resets_no_log_and_is_refused_beside_a_chain(run_loom):
    run_loom("keygen --data-directory ada")
    write_record("ada", LOG_KEY, VoteLog(1, prepared_view=0))
    run_loom("keygen --reuse-key --first-start --data-directory ada")
    assert read_log_at_start("ada") == VoteLog(1, prepared_view=0)
    write_record("ada", LOG_KEY, None)
    write_record("ada", "latest_epoch", 3)
    result = run_loom("keygen --reuse-key --first-start --data-directory ada")
    assert result.exit_status == 2 and "no first start" in result.stderr
    assert read_log_at_start("ada") is None


def migrate(name):
    directory = DataDirectory(Path(name))
    with DiskStore(directory.get_successor_store_path(b"seed")) as store:
        return transfer_vote_log(directory, store, b"run id")


@pytest.mark.parametrize("has_database", [False, True])
def test_backup_from_before_a_migration_gives_the_successor_no_second_log(run_loom, has_database):
    run_loom("keygen --data-directory ada")
    vote_in_epoch("ada", 5)
    shutil.copytree("ada", "backup", ignore=None if has_database else shutil.ignore_patterns("index.*"))
    assert migrate("ada")
    delete_files_not_in_backup("ada")
    shutil.copytree("backup", "ada", dirs_exist_ok=True)
    assert not migrate("ada")


def test_migration_transfers_a_log_once_and_creates_none(generate_key):
    generate_key("ada")
    assert migrate("ada") and migrate("ada")
    shutil.rmtree(DataDirectory(Path("ada")).get_successor_store_path(b"seed"))
    assert not migrate("ada")
    generate_key("bob")
    shutil.rmtree("bob/store")
    assert not migrate("bob")


def test_key_that_appears_during_a_creation_is_not_replaced(tmp_path, monkeypatch):
    path = tmp_path / "node.key"

    def create_other_key(file):
        monkeypatch.undo()
        create_key_file(path, bytes(32))

    monkeypatch.setattr(files, "sync_file", create_other_key)
    with pytest.raises(FileExistsError, match="already exists"):
        create_key_file(path)
    assert read_key_file(path) == bytes(32)
