import re
import subprocess
import sys
from pathlib import Path

import pytest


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
