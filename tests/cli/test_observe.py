import argparse
import re
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.transition import ChainRules
from loom_mesh.cli import observe
from loom_mesh.cli.files import write_json
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.first_start import is_local_store
from loom_mesh.node.identity import read_genesis
from loom_mesh.node.options import NodeOptions
from loom_mesh.observer.runtime import create_follower
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.memory import MemoryStore


def test_invalid_options_are_refused_before_anything_is_stored(run_loom, stored_chain, start_api):
    url, run_id = start_api(stored_chain), stored_chain.run_id
    run_loom("keygen --data-directory member")
    for options, expected_status, expected_text in (
        (f"--observe {url}", 2, "needs --run-id"),
        (f"--observe 127.0.0.1:8470 --run-id {run_id}", 2, "not a node's URL"),
        (f"--observe {url} --run-id {'0' * 64}", 1, f"holds run {run_id}"),
        (f"--observe {url} --run-id {run_id} --trusted-checkpoint 3:{run_id}", 1, "epoch 3"),
        (f"--observe {url} --run-id {run_id} --hours 22:00-07:00", 2, "--hours is for a member"),
        (f"--observe {url} --run-id {run_id} --data-directory member", 2, "holds a member's key"),
        (f"--trusted-checkpoint 3:{run_id}", 2, "needs --observe"),
    ):
        result = run_loom(f"node {options}")
        assert (result.exit_status, expected_text in result.stderr) == (expected_status, True), result.stderr
    assert not Path("default").exists()


@pytest.mark.slow
def test_observer_process_keeps_a_history_that_verifies_and_restarts_after_a_kill(run_loom, stored_chain, start_api):
    command = f"node --observe {start_api(stored_chain)} --keep-history --device numpy --api 127.0.0.1:0".split()
    for options, is_killed in ((["--run-id", stored_chain.run_id], True), ([], False)):
        epoch = stored_chain.append_epochs(2).tip.state.epoch
        arguments = [sys.executable, "-m", "loom_mesh", *command, *options]
        with subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True) as process:
            try:
                assert any(re.search(rf"epoch {epoch} \w+: observing", line) for line in process.stderr)
                while "History" in (status := run_loom("status").stdout):
                    assert process.poll() is None
                assert stored_chain.tip.state.block_hash.hex() in status and "Votes" not in status
            finally:
                (process.kill if is_killed else process.terminate)()
            assert is_killed or process.wait(60) == 0
    assert run_loom(f"verify default --device numpy --workers 1 --run-id {stored_chain.run_id}").exit_status == 0
    assert not Path("default/node.key").exists()
    directory = DataDirectory(Path("default"))
    assert is_local_store(directory, directory.store_path)


def test_first_start_does_not_wait_for_a_source_that_is_catching_up(
    stored_chain, create_stored_chain, start_api, monkeypatch
):
    (lagging := create_stored_chain()).status_fields = {"is_caught_up": False}
    monkeypatch.setattr(observe, "FIRST_TURN_SECONDS", 0.01)  # The healthy source then needs several turns too.
    urls, checkpoint = [start_api(lagging), start_api(stored_chain)], (5, stored_chain.tips[5].state.block_hash)
    arguments = argparse.Namespace(observe=urls, run_id=stored_chain.run_id, trusted_checkpoint=checkpoint)
    assert observe._fetch_genesis(arguments) == stored_chain.genesis


@pytest.fixture
def successor_genesis(run_loom, stored_chain):
    write_json(Path("member.json"), stored_chain.genesis.members[0])
    assert run_loom("migrate", stored_chain.directory.path, "--device=numpy", "--members=member.json").exit_status == 0
    return read_genesis(stored_chain.directory)


def test_genesis_with_an_oversized_integer_has_no_run_id(successor_genesis):
    document = msgspec.json.decode(msgspec.json.encode(successor_genesis))
    document["predecessor"]["state"]["controls"][0][0] = 10**30
    with pytest.raises(ValueError, match="64 bits"):
        _ = msgspec.json.decode(msgspec.json.encode(document), type=Genesis).run_id


@pytest.mark.xfail(strict=True, reason="An observer downloads no run that its own continues")
def test_observer_of_a_successor_serves_the_predecessor(successor_genesis, stored_chain, start_api, tmp_path):
    with stored_chain.directory.open_store() as store:
        archive = Archive(ChainRules(successor_genesis), store)
        options = NodeOptions(tmp_path, keeps_history=True)
        follower = create_follower(archive, stored_chain.learner, [start_api(stored_chain)], None, options)
        follower.poll_source(follower.sources[0])
        while follower.advance_history():
            pass
        assert follower.find_retired_run(stored_chain.genesis.run_id)


@pytest.mark.parametrize("keeps_history", [False, True])
def test_observer_refers_a_request_for_the_predecessor_to_a_member(
    run_loom, successor_genesis, stored_chain, start_api, tmp_path, keeps_history
):
    archive = Archive(ChainRules(successor_genesis), MemoryStore())
    options = NodeOptions(tmp_path, keeps_history=keeps_history)
    follower = create_follower(archive, stored_chain.learner, [start_api(stored_chain)], None, options)
    follower.learner = stored_chain.learner
    result = run_loom(f"credits {start_api(follower)} --run-id {stored_chain.run_id}")
    assert (result.exit_status, "stores no earlier run; ask a member" in result.stderr) == (2, True), result.stderr
