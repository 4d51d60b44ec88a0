"""Real nodes of release 0.2.0 wrote `released_runs/protocol_1`, and that release wrote its export and credits.

Of five founders in two groups, node4 left and node3 was banned. node5 joined with an invitation. The run was steered,
paused and resumed, and its nodes were then killed.
"""

import contextlib
import csv
import json
import shutil
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

FINAL_CHECKPOINT = "epoch 104, hash df783e3c305d6aba203e5d7390e5959a9c5c475d6b0fad6d9f0f309072ff9663"

NODE_NAMES = ("node0", "node1", "node2", "node5")
TIMEOUT_SECONDS = 400


@pytest.fixture(autouse=True)
def copy_run(run_loom):
    shutil.copytree(Path(__file__).parent / "released_runs" / "protocol_1", ".", dirs_exist_ok=True)
    for path in Path().rglob("*.key"):
        path.chmod(0o600)  # Git does not store this mode.


def test_verify_replays_the_run(run_loom):
    result = run_loom("verify --device numpy --workers 1 node0")
    assert result.exit_status == 0, result.stderr
    assert FINAL_CHECKPOINT in result.stdout
    assert "185 updates" in result.stdout


def test_credit_and_bans_are_those_of_the_release(run_loom):
    assert run_loom("credits node0").stdout.splitlines() == Path("credits.csv").read_text().splitlines()


def test_export_has_the_weights_of_the_release(run_loom):
    assert (result := run_loom("export node0 --device numpy --output-directory model")).exit_status == 0, result.stderr
    assert Path("model/model.safetensors").read_bytes() == Path("export/model.safetensors").read_bytes()


def test_export_of_the_release_verifies(run_loom):
    assert (result := run_loom("verify node0 --device numpy --model export")).exit_status == 0, result.stderr


def wait_until(predicate, processes=()):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline and all(process.poll() is None for process in processes)
        time.sleep(0.5)


@contextlib.contextmanager
def reserve_address(address):
    """The stored run fixes its ports, which another test may be using."""

    def try_bind():
        with contextlib.suppress(OSError):
            udp_socket.bind(address)
            return True

    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        wait_until(try_bind)
        yield udp_socket


@contextlib.contextmanager
def run_nodes():
    members = [json.loads(Path(name, "member.json").read_bytes()) for name in NODE_NAMES]
    founders = json.loads(Path("genesis.json").read_bytes())["members"]
    addresses = {tuple(member["address"]) for member in founders + members if member["address"]}
    with contextlib.ExitStack() as cleanup:
        sockets = {address: cleanup.enter_context(reserve_address(address)) for address in sorted(addresses)}
        processes = []
        for name, member in zip(NODE_NAMES, members, strict=True):
            host, port = member["address"] or ("127.0.0.1", 0)
            if port:
                sockets[host, port].close()
            command = f"node --no-api --device numpy --threads 1 --listen {host}:{port} --data-directory {name}"
            process = cleanup.enter_context(subprocess.Popen([sys.executable, "-m", "loom_mesh", *command.split()]))
            cleanup.callback(process.kill)
            processes.append(process)
        yield processes


def test_run_continues_through_the_upgrade_with_its_credit_and_bans(run_loom):
    def read_output(command):
        result = run_loom(command)
        assert result.exit_status == 0, result.stderr
        return result.stdout

    def parse_accounts(text):
        return {row["key_hash"]: (int(row["credit"]), row["is_banned"]) for row in csv.DictReader(text.splitlines())}

    def has_new_credit():
        accounts = parse_accounts(read_output("credits node0"))
        # The updates of protocol 1 whose receipts were outstanding are fewer than three eras of 8 epochs.
        return all(accounts[key][0] > accounts_at_upgrade[key][0] + 24 for key in active_keys)

    released_text = Path("credits.csv").read_text()
    active_keys = [row["key_hash"] for row in csv.DictReader(released_text.splitlines()) if row["name"] in NODE_NAMES]
    with run_nodes() as processes:
        wait_until(lambda: all(Path(name, "runtime.json").exists() for name in NODE_NAMES), processes)
        read_output("steer upgrade 2 0.3.0 --source node0 --output upgrade.json")
        read_output(f"steer submit upgrade.json --data-directory node0 --timeout {TIMEOUT_SECONDS}")
        wait_until(lambda: "Protocol version 2" in " ".join(read_output("steer show node0").split()), processes)
        accounts_at_upgrade = parse_accounts(read_output("credits node0"))
        wait_until(has_new_credit, processes)
    final_accounts = parse_accounts(read_output("credits node0"))
    for key, (credit, is_banned) in parse_accounts(released_text).items():
        assert accounts_at_upgrade[key][0] >= credit and final_accounts[key][1] == is_banned
        assert key in active_keys or final_accounts[key][0] == credit
    read_output("verify --device numpy --workers 1 node5")
    read_output("verify --device numpy --model export node0")
