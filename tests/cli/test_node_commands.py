"""Follows the operator and volunteer guides with real node processes on loopback."""

import contextlib
import json
import re
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

TIMEOUT_SECONDS = 240


@pytest.fixture
def start_node():
    with contextlib.ExitStack() as cleanup:

        def start(name, options):
            command = f"-m loom_mesh node --device numpy --api 127.0.0.1:0 --data-directory {name} {options}"
            with open(f"{name}.log", "w") as log:
                process = subprocess.Popen([sys.executable, *command.split()], stderr=log)
            cleanup.enter_context(process)
            cleanup.callback(process.kill)
            return process

        yield start


def find_free_udp_port():
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def wait_for_log(process, name, pattern):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not re.search(pattern, log := Path(f"{name}.log").read_text(errors="replace")):
        assert process.poll() is None and time.monotonic() < deadline, log[-2000:]
        time.sleep(0.1)


def test_volunteer_joins_with_a_ticket_earns_credit_and_restarts(run_loom, start_node):
    address = f"127.0.0.1:{find_free_udp_port()}"
    run_loom(f"keygen --name ada --advertise {address} --data-directory ada")
    run_loom("keygen --name bob --data-directory bob")
    run_loom("keygen --name cyd --data-directory cyd")
    run_loom("init run.toml ada/member.json bob/member.json")
    assert "ok    port" in run_loom("doctor --device numpy --data-directory ada --genesis genesis.json").stdout
    founders = [start_node(name, "--genesis genesis.json") for name in ("ada", "bob")]
    wait_for_log(founders[0], "ada", "credited updates: [1-9]")

    assert run_loom("admit cyd/member.json --source ada").exit_status == 0
    assert json.loads(Path("cyd/member.ticket.json").read_bytes())["ticket"]["trusted_epoch"] > 0
    join_options = f"--ticket cyd/member.ticket.json --peer {address}"
    result = run_loom(f"doctor --device numpy --data-directory cyd {join_options}")
    assert (result.exit_status, "1 of 1 answered" in result.stdout) == (0, True), result.stdout
    for options in (join_options, ""):
        volunteer = start_node("cyd", options)
        wait_for_log(volunteer, "cyd", "in group 0; 3 nodes; credited updates: [1-9]")
        assert "cyd (node 2, registered)" in run_loom("status --data-directory cyd").stdout
        volunteer.terminate()
        assert volunteer.wait(TIMEOUT_SECONDS) == 0
    assert run_loom("verify --device numpy --workers 1 ada").exit_status == 0
