"""Random starts, crashes, moves, backups, restores and migrations of one founder, against a model of its votes."""

import contextlib
import random
import shutil
import time
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.genesis import Genesis
from loom_mesh.cli import node
from loom_mesh.cli.files import read_json, write_json
from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.first_start import use_vote_log
from loom_mesh.storage.archive import decode_value
from loom_mesh.storage.interface import VOTE_LOG_KEY

TIMESTAMP_RESOLUTION_SECONDS = 0.05
DIRECTORY = DataDirectory(Path("ada"))


def vote_once(log, has_crash):
    """Return the log that the node starts with."""
    with contextlib.suppress(SystemExit), DIRECTORY.open_store() as store, use_vote_log(DIRECTORY, store):
        initial_log = decode_value(store.read_record(VOTE_LOG_KEY) or b"", VoteLog)
        store.write_batch({VOTE_LOG_KEY: msgspec.msgpack.encode(log)})
        if has_crash:
            raise SystemExit
    return initial_log


def restore_backup(backup_path, deleted_pattern):
    for path in list(DIRECTORY.path.glob(deleted_pattern)):
        (shutil.rmtree if path.is_dir() else Path.unlink)(path)
    shutil.copytree(backup_path, DIRECTORY.path, dirs_exist_ok=True)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(12))
def test_founder_starts_with_its_latest_vote_log_or_after_a_restore_with_none(
    run_loom, create_stored_chain, monkeypatch, seed
):
    def run_command(*arguments):
        assert (result := run_loom(*arguments)).exit_status == 0, (actions, result.stderr)

    monkeypatch.setattr(node, "_run_when_allowed", lambda *arguments: None)
    generator, source, actions = random.Random(seed), create_stored_chain().append_epochs(1).directory, []
    run_command("keygen --data-directory ada --advertise 127.0.0.1:9")
    run_command("migrate --device numpy", source.path, "--members", "ada/member.json")
    write_json(Path("latest.json"), genesis := read_json(source.genesis_path, Genesis))
    backup_paths, latest_log, may_lack_log = [shutil.copytree("ada", "backup")], VoteLog(1), False
    for step in range(40):
        time.sleep(TIMESTAMP_RESOLUTION_SECONDS)
        actions.append(action := generator.choice(["start", "start", "crash", "move", "backup", "restore", "migrate"]))
        if action == "backup":
            backup_paths.append(shutil.copytree("ada", f"backup{step}"))
        elif action == "restore":
            actions.append((generator.choice(backup_paths), generator.choice(["*", "[!.]*", "store*", "nothing"])))
            restore_backup(*actions[-1])
            may_lack_log = True
        elif action == "move":
            for path in filter(Path.exists, [DIRECTORY.store_path]):
                shutil.copytree(path.rename(f"old-disk{step}"), path)
        elif action == "migrate":
            predecessor = replace(genesis.predecessor, run_id=genesis.run_id, earlier_run_ids=genesis.ancestor_run_ids)
            genesis, latest_log = replace(genesis, seed=generator.randbytes(32), predecessor=predecessor), VoteLog(1)
            write_json(Path("latest.json"), genesis)
        else:
            if DIRECTORY.genesis_path.exists():
                run_command("migrate ada --device numpy --genesis latest.json --discard-later-epochs")
            run_command("node --device numpy --data-directory ada --genesis latest.json")
            initial_log = vote_once(next_log := VoteLog(step + 2), action == "crash")
            assert initial_log == latest_log or (may_lack_log and initial_log is None), actions
            latest_log, may_lack_log = next_log, False
