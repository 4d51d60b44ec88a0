"""Follows the operator and volunteer guides with real node processes on loopback."""

import contextlib
import json
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from loom_mesh import PROTOCOL_VERSION
from loom_mesh.api.client import MeshClient
from loom_mesh.cli.admit import read_latest_state

TIMEOUT_SECONDS = 240


def get_program(protocol_version):
    """Return the command line of a node that announces `protocol_version`."""
    setup = (
        "import runpy; from loom_mesh.membership.machine import Membership as M; start = M.start_epoch; "
        f"M.start_epoch = lambda self: (self.update_profile(protocol_version={protocol_version}), start(self))"
    )
    return [sys.executable, "-c", f"{setup}; runpy.run_module('loom_mesh', run_name='__main__')"]


@pytest.fixture
def start_node():
    with contextlib.ExitStack() as cleanup:

        def start(name, options, protocol_version=PROTOCOL_VERSION):
            command = f"node --device numpy --api 127.0.0.1:0 --data-directory {name} {options}"
            with open(f"{name}.log", "w") as log:
                process = subprocess.Popen([*get_program(protocol_version), *command.split()], stderr=log)
            cleanup.enter_context(process)
            cleanup.callback(process.kill)
            return process

        yield start


def wait_for_log(process, name, pattern):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not re.search(pattern, log := Path(f"{name}.log").read_text(errors="replace")):
        assert process.poll() is None and time.monotonic() < deadline, log[-2000:]
        time.sleep(0.1)


def run_doctor(run_loom, options, timeout_pattern):
    """Return the first result that does not match `timeout_pattern`. A node on a saturated machine can reply late."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while re.search(timeout_pattern, (result := run_loom(f"doctor --device numpy {options}")).stdout):
        assert time.monotonic() < deadline, result.stdout
    return result


@pytest.mark.slow
def test_volunteer_joins_with_a_ticket_earns_credit_and_restarts(run_loom, start_node, reserve_port):
    address = f"127.0.0.1:{reserve_port()}"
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
    result = run_doctor(run_loom, f"--data-directory cyd {join_options}", "no answer from|of the planned tasks")
    assert (result.exit_status, "1 of 1 answered" in result.stdout) == (0, True), result.stdout
    assert re.search("speed .* of the run: ", result.stdout), result.stdout
    for options in (join_options, ""):
        volunteer = start_node("cyd", options)
        wait_for_log(volunteer, "cyd", "in group 0; 3 nodes; credited updates: [1-9]")
        assert "cyd (node 2, registered)" in run_loom("status --data-directory cyd").stdout
        volunteer.terminate()
        assert volunteer.wait(TIMEOUT_SECONDS) == 0
    assert run_loom("verify --device numpy --workers 1 ada").exit_status == 0


@pytest.fixture
def founder(run_loom, start_node, reserve_port):
    run_loom(f"keygen --name ada --advertise 127.0.0.1:{reserve_port()} --data-directory ada")
    assert run_loom("init run.toml ada/member.json").exit_status == 0
    process = start_node("ada", "--genesis genesis.json")
    wait_for_log(process, "ada", "credited updates: [1-9]")
    return process


def submit_change(run_loom, change):
    Path("change.json").unlink(missing_ok=True)
    assert run_loom(f"steer {change} --source ada --output change.json").exit_status == 0
    return run_loom(f"steer submit change.json --data-directory ada --timeout {TIMEOUT_SECONDS}")


@pytest.mark.slow
def test_volunteer_joins_a_single_founder_with_one_invitation_that_admits_nobody_else(run_loom, start_node, founder):
    used, revoked = run_loom("invite --count 2 --source ada").stdout.split()
    Path("mail.txt").write_text(f"{used[:70]}\n{used[70:]}\n", encoding="utf-8-sig", newline="\r\n")
    wait_for_log(start_node("bob", "--invitation mail.txt --name bob"), "bob", "2 nodes; credited updates: [1-9]")
    assert "bob (node 1, registered)" in run_loom("status --data-directory bob").stdout
    assert submit_change(run_loom, f"revoke {revoked}").exit_status == 0
    for name, process in [
        (name, start_node(name, f"--invitation {line}")) for name, line in [("cyd", used), ("dan", revoked)]
    ]:
        wait_for_log(process, name, "invitation")
    assert re.findall(r"; (\d+) nodes;", Path("ada.log").read_text())[-1] == "2"
    assert "damaged" in run_loom(f"node --invitation {used[:-9]}").stderr


@pytest.mark.slow
@pytest.mark.parametrize("invitation_state", ["used", "revoked", "rotated", "rotated ticket"])
def test_doctor_fails_an_invitation_that_admits_no_key(run_loom, start_node, founder, invitation_state):
    def check_admission(name):
        result = run_doctor(run_loom, f"--data-directory {name} {option}", "no peer has reported|unless it is revoked")
        return re.findall(r"^(\w+) +admission ", result.stdout, re.MULTILINE)

    invitation = run_loom("invite --source ada").stdout.strip()
    option, checked_name = f"--invitation {invitation}", "cyd"
    if invitation_state == "rotated ticket":
        assert run_loom("keygen --data-directory bob").exit_status == 0
        assert run_loom("admit bob/member.json --source ada").exit_status == 0
        option, checked_name = "--ticket bob/member.ticket.json", "bob"
    assert check_admission("bob") == ["ok"]
    if invitation_state.startswith("rotated"):
        key = run_loom("steer keygen new.key").stdout.strip()
        rotation = f"rotate --admission-key {key} --steering-keys {key} --threshold 1"
        assert submit_change(run_loom, rotation).exit_status == 0
    elif invitation_state == "used":
        shutil.copytree("bob", "backup")
        wait_for_log(start_node("bob", f"--invitation {invitation}"), "bob", "2 nodes")
        assert check_admission("backup") == ["ok"]
    else:
        assert submit_change(run_loom, f"revoke {invitation}").exit_status == 0
    assert check_admission(checked_name) == ["FAIL"]


@pytest.mark.slow
def test_steered_and_upgraded_run_keeps_one_chain_that_verifies(run_loom, start_node, founder):
    keys = [run_loom(f"steer keygen {index}.key").stdout.strip() for index in range(3)]
    Path("new.toml").write_text("[data]\nseed = 7")
    rotation = f"rotate --admission-key {keys[0]} --steering-keys {' '.join(keys)} --threshold 2"
    for change in ("pause", "train --learning-rate-scale 0.5 --sequence-count 6 --data new.toml", "resume", rotation):
        assert (result := submit_change(run_loom, change)).exit_status == 0, result.stderr
    assert "sequence_count=6, learning_rate_scale=0.5" in run_loom("steer show ada").stdout
    assert "out of sequence" in run_loom("steer submit change.json --data-directory ada").stderr
    assert "learning_rate_scale=0.0 is invalid" in run_loom("steer train --learning-rate-scale 0 --number 9").stderr

    assert "it has 1 signatures, but threshold=2" in submit_change(run_loom, "upgrade 5 9.1 --key 1.key").stderr
    assert run_loom("steer sign change.json --key 2.key").exit_status == 0
    assert "0 of 1" in run_loom("steer submit change.json --data-directory ada").stdout
    founder.terminate()
    assert founder.wait(TIMEOUT_SECONDS) == 0
    ready = start_node("ada", "", protocol_version=5)
    wait_for_log(ready, "ada", "finished")
    assert "protocol 5 (release 9.1)" in run_loom("steer show ada").stdout.partition("Ended for")[2]
    assert (result := run_loom("verify --device numpy --workers 1 ada")).exit_status == 0, result.stderr


@pytest.mark.slow
def test_run_resumes_when_its_only_public_node_moves_and_peers_report_wrong_options(run_loom, start_node, reserve_port):
    names, ports = ("ada", "bob", "cyd"), [reserve_port() for _ in range(3)]
    for name, options in zip(names, [f"--advertise 127.0.0.1:{ports[0]}", "", ""], strict=True):
        run_loom(f"keygen --data-directory {name} {options}")
    run_loom("init run.toml", *(f"{name}/member.json" for name in names))
    processes = [start_node(name, "--genesis genesis.json" + " --outbound-only" * (name != "ada")) for name in names]
    wait_for_log(processes[0], "ada", "credited updates: [1-9]")
    for process in processes:
        process.kill()
        process.wait()
    log = Path("ada.log").read_text()
    epoch, key = int(re.findall(r"epoch (\d+) \w{12}", log)[-1]), re.search(r"(\w{64})@", log)[1]
    peer_option = f"--peer {key}@localhost:{ports[1]}"
    closed_port_options = f"{peer_option} --listen 127.0.0.1:0 --advertise 127.0.0.1:{ports[2]}"
    moved = start_node("ada", f"--advertise 127.0.0.1:{ports[1]}")
    wait_for_log(moved, "ada", "peer address")
    report = run_doctor(run_loom, f"--data-directory cyd {closed_port_options}", r"\n\w+ +port +(?! |IPv4)").stdout
    assert re.search("warn +port +IPv4 public.*no peer reached the advertised address", report), report
    start_node("bob", f"{peer_option} --outbound-only")
    wait_for_log(start_node("cyd", closed_port_options), "cyd", "no peer reached the advertised address")
    wait_for_log(moved, "ada", rf"epoch ({'|'.join(map(str, range(epoch + 20, epoch + 500)))}) ")
    assert "IPv4 punchable" in run_loom("status --data-directory bob").stdout


def wait_for_state(is_expected):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_expected(state := read_latest_state("ada", None)):
        assert time.monotonic() < deadline, Path("ada.log").read_text()[-2000:]
        time.sleep(0.2)
    return state


@pytest.mark.slow
def test_run_adopts_the_weights_of_an_older_epoch_and_verifies(run_loom, founder):
    wait_for_state(lambda state: state.epoch >= 20)
    assert (result := submit_change(run_loom, "adopt 20")).exit_status == 0, result.stderr
    controls = wait_for_state(lambda state: 0 < state.controls.adoption_epoch < state.epoch - 6).controls
    runtime = json.loads(Path("ada/runtime.json").read_text())
    client = MeshClient(runtime["api_url"], runtime["run_id"])
    epochs = (
        controls.adoption.source_epoch,
        controls.adoption_epoch,
        controls.adoption_epoch - 1,
        controls.adoption_epoch + 6,
    )
    source, adopted, before, after = (client.fetch_weights(epoch)["embedding"].tobytes() for epoch in epochs)
    assert before != source == adopted != after
    assert run_loom("verify --device numpy --workers 1 ada").exit_status == 0
