"""What follows from the markers that a node leaves in its store."""

import contextlib
import itertools
import shutil
from pathlib import Path

import msgspec
import pytest

from loom_mesh.audit.live_reader import LiveReader
from loom_mesh.cli import sources
from loom_mesh.cli.files import write_json
from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.errors import MissingRecordError
from loom_mesh.node import first_start
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.first_start import use_vote_log
from loom_mesh.node.key_file import create_key_file
from loom_mesh.storage.interface import VOTE_LOG_KEY


@pytest.fixture
def skipped_chain(stored_chain, monkeypatch):
    def fail_to_link(*arguments):
        raise MissingRecordError(1, "the founders have left")

    archive, directory = stored_chain.archive, stored_chain.directory
    archive.write_values(archive.encode_skip(stored_chain.tips[3].state) | {"latest_epoch": 6})
    create_key_file(directory.key_path, bytes(range(32)))
    monkeypatch.setattr(sources, "verify_block_hash", fail_to_link)
    monkeypatch.setattr(LiveReader, "can_skip_to_epoch", lambda *arguments: False)
    return stored_chain


def test_skip_is_trusted_only_in_the_store_that_the_node_wrote(run_loom, skipped_chain):
    archive, directory = skipped_chain.archive, skipped_chain.directory
    with use_vote_log(directory, archive.store):
        assert run_loom("credits", directory.path).exit_status == 0
        assert "--trusted-checkpoint" in run_loom("credits --run-id", skipped_chain.run_id, directory.path).stderr
        assert "--trusted-checkpoint" in run_loom("credits", shutil.copytree(directory.path, "copy")).stderr


@pytest.mark.parametrize(
    "command",
    [
        "invite --run-directory {0} --source {0}",
        "admit member.json --run-directory {0} --source {0}",
        "steer pause --run-directory {0} --source {0}",
        "steer show {0}",
        "migrate {0} --members member.json",
    ],
)
def test_operator_commands_trust_the_skip_of_a_copy_only_with_a_checkpoint(run_loom, skipped_chain, command):
    directory, error = skipped_chain.directory, "lacks the entries that link"
    with use_vote_log(directory, skipped_chain.archive.store):
        shutil.copytree(directory.path, "copy")
    assert error not in run_loom(command.format(directory.path)).stderr
    result = run_loom(command.format("copy"))
    assert result.exit_status == 2 and error in result.stderr
    command = f"{command.format('copy')} --trusted-checkpoint 5:"
    assert "epoch 5: the source has hash" in run_loom(command + "00" * 32).stderr
    stderr = run_loom(command + skipped_chain.tips[5].state.block_hash.hex()).stderr
    assert error not in stderr and "epoch 5:" not in stderr


def test_local_successor_does_not_vouch_for_a_copied_predecessor(run_loom, skipped_chain):
    directory = DataDirectory(Path(shutil.copytree(skipped_chain.directory.path, "copy")))
    write_json(Path("member.json"), skipped_chain.genesis.members[0])
    checkpoint = f"5:{skipped_chain.tips[5].state.block_hash.hex()}"
    assert (
        run_loom("migrate copy --device numpy --members member.json --trusted-checkpoint", checkpoint).exit_status == 0
    )
    with directory.open_store() as store, use_vote_log(directory, store):
        assert "lacks the entries that link" in run_loom("credits copy").stderr


def test_store_can_move_after_an_interrupted_start(run_loom):
    assert run_loom("keygen --data-directory ada").exit_status == 0
    directory = DataDirectory(Path("ada"))
    with contextlib.suppress(KeyboardInterrupt), directory.open_store() as store, use_vote_log(directory, store):
        log = store.read_record(VOTE_LOG_KEY)
        raise KeyboardInterrupt
    for path in directory.store_path.glob(".marker-*"):  # A move to another disk makes them copies.
        path.unlink()
    with directory.open_store() as store, use_vote_log(directory, store):
        assert store.read_record(VOTE_LOG_KEY) == log


def test_moved_store_keeps_its_log_after_a_crash_in_its_first_start(run_loom, monkeypatch):
    def crash_process(*arguments):
        raise SystemExit

    assert run_loom("keygen --data-directory ada").exit_status == 0
    directory = DataDirectory(Path("ada"))
    shutil.copytree(directory.store_path.rename("old"), directory.store_path)
    with monkeypatch.context() as patch, pytest.raises(SystemExit), directory.open_store() as store:
        patch.setattr(first_start, "write_atomic_file", crash_process)
        use_vote_log(directory, store).__enter__()
    with directory.open_store() as store, use_vote_log(directory, store):
        assert store.read_record(VOTE_LOG_KEY) == msgspec.msgpack.encode(VoteLog(1))


@pytest.mark.parametrize("later_logs", [[], [VoteLog(9)], [VoteLog(9), None]])
def test_copy_of_a_crashed_store_keeps_its_log_only_if_that_is_the_latest(run_loom, later_logs):
    assert run_loom("keygen --data-directory ada").exit_status == 0
    directory, encode_log = DataDirectory(Path("ada")), msgspec.msgpack.encode
    with contextlib.suppress(SystemExit), directory.open_store() as store, use_vote_log(directory, store):
        store.write_batch({VOTE_LOG_KEY: encode_log(VoteLog(5))})
        shutil.copytree(directory.store_path, "copy")
        for log in later_logs:
            store.write_batch({VOTE_LOG_KEY: encode_log(log)})
        raise SystemExit
    shutil.rmtree(directory.store_path)
    Path("copy").rename(directory.store_path)
    with directory.open_store() as store, use_vote_log(directory, store):
        assert store.read_record(VOTE_LOG_KEY) == encode_log(None if later_logs else VoteLog(5))


@pytest.mark.parametrize("stat_index", range(4))
def test_store_stays_local_while_its_node_renames_the_markers(run_loom, monkeypatch, stat_index):
    """The node votes just before call number `stat_index` that inspects a marker."""
    assert run_loom("keygen --data-directory ada").exit_status == 0
    directory, read_status, indices = DataDirectory(Path("ada")), Path.stat, itertools.count()

    def vote_and_read_status(path, **options):
        if path.name.startswith(".marker-") and next(indices) == stat_index:
            store.write_batch({VOTE_LOG_KEY: msgspec.msgpack.encode(VoteLog(5))})
        return read_status(path, **options)

    with directory.open_store() as store, use_vote_log(directory, store), monkeypatch.context() as patch:
        patch.setattr(Path, "stat", vote_and_read_status)
        assert first_start.is_local_store(directory, directory.store_path)


def test_absent_node_of_the_history_tree_is_no_failed_check(run_loom, skipped_chain, monkeypatch):
    monkeypatch.setattr(sources, "verify_block_hash", lambda reader, epoch: reader.archive.read_blob(epoch, bytes(32)))
    result = run_loom("credits", skipped_chain.directory.path)
    assert (result.exit_status, "--trusted-checkpoint" in result.stderr) == (2, True)
