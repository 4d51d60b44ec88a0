"""Two builds with different protocol numbers perform an upgrade on real processes. Volunteers only stage a release."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

import loom_mesh
from loom_mesh import PROTOCOL_VERSION
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.records import Join, LedgerEntry, Presence, list_part_digests
from loom_mesh.chain.transition import ChainRules
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import read_genesis
from loom_mesh.node.known_mesh import _add_checksum, read_known_mesh
from loom_mesh.storage.archive import Archive

pytestmark = [pytest.mark.slow, pytest.mark.skipif(sys.platform == "win32", reason="the builds are shell scripts")]

TIMEOUT_SECONDS = 300
NEXT_PROTOCOL = PROTOCOL_VERSION + 1
# A node that was started with HELD_STEP never passes that step of the upgrade, so that a test can kill it there.
BUILD_SCRIPT = """#!/bin/sh
case "$HELD_STEP $1" in
    "takeover --version") exit 1;;
    "start node") exec sleep 3600;;
esac
PYTHONPATH="{directory}" exec "{python}" -m loom_mesh "$@"
"""
HELD_COMMIT = """
if os.environ.get("HELD_STEP") == "commit":
    import time
    commit_successor = lambda *arguments: time.sleep(3600)
"""


def create_build(directory, protocol_version):
    """Return the `loom` of a copy of the package that has another protocol number and release."""
    package = shutil.copytree(Path(loom_mesh.__file__).parent, directory / "loom_mesh")
    (package / "__init__.py").write_text(
        f'__version__ = "9.{protocol_version}"\nPROTOCOL_VERSION = {protocol_version}\n'
    )
    with (package / "cli/migration/switch.py").open("a") as module:
        module.write(HELD_COMMIT)
    executable = directory / "loom"
    executable.write_text(BUILD_SCRIPT.format(directory=directory, python=sys.executable))
    executable.chmod(0o755)
    return executable


class Mesh:
    def __init__(self, run_loom, reserve_port, cleanup):
        self._run_loom, self._reserve_port, self._cleanup = run_loom, reserve_port, cleanup
        self.processes, self._options = {}, {}

    def run_command(self, command, *arguments):
        result = self._run_loom(command, *arguments)
        assert result.exit_status == 0, result.stderr
        return result.stdout

    def create_key(self, name, is_public, options="--genesis genesis.json"):
        address_option = f"--advertise 127.0.0.1:{self._reserve_port()}" if is_public else ""
        self.run_command(f"keygen --name {name} --data-directory {name} {address_option}")
        self._options[name] = options + " --outbound-only" * (not is_public)

    def start_nodes(self, *names, held_step=""):
        """Every start uses this build, and the options of the first one."""
        for name in names:
            command = f"node --device numpy --api 127.0.0.1:0 --data-directory {name} {self._options[name]}"
            arguments = [sys.executable, "-m", "loom_mesh", *command.split()]
            with open(f"{name}.log", "w") as log:
                process = subprocess.Popen(arguments, stderr=log, env=os.environ | {"HELD_STEP": held_step})
            self.processes[name] = self._cleanup.enter_context(process)
            self._cleanup.callback(process.kill)

    def kill_nodes(self, *names):
        for name in names:
            (process := self.processes.pop(name)).kill()
            process.wait()

    def wait_until(self, condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            is_running = all(process.poll() is None for process in self.processes.values())
            assert is_running and time.monotonic() < deadline, "\n".join(
                f"{name}: {Path(f'{name}.log').read_text()[-1500:]}" for name in self.processes
            )
            time.sleep(0.2)

    def wait_for_log(self, name, pattern):
        self.wait_until(lambda: re.search(pattern, Path(f"{name}.log").read_text(errors="replace"), re.DOTALL))

    def read_status(self, name):
        result = self._run_loom(f"status --json --data-directory {name}")
        return json.loads(result.stdout) if result.stdout else {}

    def wait_for_credit(self, name, run_id):
        """Wait until the node has earned further credit in run `run_id`."""
        self.wait_until(lambda: self.read_status(name).get("run_id") == run_id.hex())
        self.wait_until(lambda: self.read_status(name).get("is_caught_up"))
        credit = self.read_status(name).get("credit", 0)
        self.wait_until(lambda: self.read_status(name).get("credit", 0) > credit)

    def stage_release(self, executable, *names):
        for name in names:
            self.run_command(f"stage --data-directory {name}", executable)

    def submit_upgrade(self, name, protocol_version):
        change = f"upgrade {protocol_version} 9.{protocol_version} --source {name} --output {protocol_version}.json"
        self.run_command(f"steer {change}")
        self.run_command(f"steer submit {protocol_version}.json --data-directory {name}")

    def show_steering(self, name):
        return " ".join(self._run_loom(f"steer show {name}").stdout.split())


@pytest.fixture
def mesh(run_loom, reserve_port):
    with contextlib.ExitStack() as cleanup:
        yield Mesh(run_loom, reserve_port, cleanup)


def read_run(name):
    return read_genesis(DataDirectory(Path(name)))


def find_nonce_epoch(name, observer):
    """Return the first epoch of the current run whose block has a nonce of `name`."""
    genesis = read_run(observer)
    founder_id = next((index for index, item in enumerate(genesis.members) if item.identity.name == name), None)
    with DataDirectory(Path(observer)).open_store(read_only=True) as store:
        for epoch in range(1, msgspec.msgpack.decode(store.read_record("latest_epoch")) + 1):
            for item in msgspec.msgpack.decode(store.read_record(f"entry/{epoch}"), type=LedgerEntry).body:
                is_own_join = isinstance(item, Join) and item.identity.name == name
                if (is_own_join or (isinstance(item, Presence) and item.node_id == founder_id)) and item.nonce:
                    return epoch
    return None


@pytest.mark.slow
def test_staged_nodes_upgrade_and_offline_and_restored_nodes_follow(mesh, tmp_path):
    executable, founders = create_build(tmp_path / "next", NEXT_PROTOCOL), ["ada", "bob", "cyd", "dan"]
    for name in [*founders, "eve"]:
        mesh.create_key(name, is_public=name in ("ada", "bob", "eve"))
    mesh.run_command("init run.toml", *(f"{name}/member.json" for name in [*founders, "eve"]))
    old_run_id = msgspec.json.decode(Path("genesis.json").read_bytes(), type=Genesis).run_id
    mesh.start_nodes(*founders, "eve")
    mesh.wait_for_credit("eve", old_run_id)
    mesh.submit_upgrade("ada", NEXT_PROTOCOL)
    mesh.wait_for_log("eve", f"will move to protocol {NEXT_PROTOCOL}; install loom-mesh 9.{NEXT_PROTOCOL} .*loom stage")
    assert f"install loom-mesh 9.{NEXT_PROTOCOL}" in mesh.run_command("status --data-directory eve")

    mesh.stage_release(executable, "ada", "bob", "cyd")
    expected = (
        "Ready nodes 3 of 5 needed",
        "Not ready dan (node 3), eve (node 4) Staged",
        f"Staged protocol {NEXT_PROTOCOL} ada (node 0), bob (node 1), cyd (node 2)",
    )
    # One output must have all of them. A missed heartbeat makes a node unready between two commands.
    mesh.wait_until(lambda: all(map(mesh.show_steering("ada").__contains__, expected)))
    mesh.wait_for_credit("cyd", old_run_id)
    mesh.kill_nodes("cyd")
    shutil.copytree("cyd", "backup")
    mesh.start_nodes("cyd")
    mesh.wait_for_credit("cyd", old_run_id)
    mesh.kill_nodes("eve")
    mesh.stage_release(executable, "dan")

    for name in founders:
        mesh.wait_for_log(name, f"upgraded to protocol {NEXT_PROTOCOL}; this node is a founder")
    successor = read_run("ada")
    assert [member.identity.name for member in successor.members] == founders
    assert successor.predecessor.run_id == old_run_id and all(read_run(name) == successor for name in founders)
    mesh.wait_for_credit("cyd", successor.run_id)
    assert mesh.processes["cyd"].pid == DataDirectory(Path("cyd")).read_runtime_info().pid

    # No node speaks the old protocol any more.
    mesh.start_nodes("eve")
    mesh.wait_for_log("eve", f"has ended for protocol {NEXT_PROTOCOL}; install loom-mesh 9.{NEXT_PROTOCOL}")
    mesh.stage_release(executable, "eve")
    mesh.wait_for_log("eve", "registers before it votes")
    mesh.wait_for_credit("eve", successor.run_id)
    assert read_run("eve") == successor and find_nonce_epoch("eve", "ada")

    assert find_nonce_epoch("cyd", "ada") is None
    mesh.kill_nodes("cyd", "dan")
    shutil.rmtree("cyd")
    shutil.copytree("backup", "cyd")
    mesh.start_nodes("cyd", "dan")
    mesh.wait_for_log("cyd", "registers before it votes")
    for name in ("cyd", "dan"):
        mesh.wait_for_credit(name, successor.run_id)
    assert find_nonce_epoch("cyd", "ada") and find_nonce_epoch("dan", "ada") is None

    mesh.kill_nodes(*mesh.processes)
    for run_id in (old_run_id, successor.run_id):
        command = [executable, *f"verify --device numpy --workers 1 ada --run-id {run_id.hex()}".split()]
        assert (result := subprocess.run(command, capture_output=True, text=True)).returncode == 0, result.stderr


def remove_last_block(name):
    """Leave the directory as a crash does that follows the commit vote for the latest block."""
    directory = DataDirectory(Path(name))
    with directory.open_store() as store:
        archive = Archive(ChainRules(read_genesis(directory)), store)
        entry = archive.read_entry(epoch := archive.read_latest_epoch())
        assert archive.read_state(epoch).upgrade and entry.manifest
        archive.write_values({"latest_epoch": epoch - 1, f"entry/{epoch}": None, f"state/{epoch}": None})
        store.delete_blobs(list_part_digests(entry.manifest))
        if epoch in store.list_snapshots():
            store.delete_snapshot(epoch)
    known = replace(read_known_mesh(directory), epoch=epoch - 1, block_hash=entry.block.parent_hash)
    directory.known_mesh_path.write_bytes(msgspec.json.encode(_add_checksum(known)))
    shutil.rmtree(directory.upgrades_path, ignore_errors=True)


@pytest.mark.slow
def test_two_upgrades_survive_kills_and_the_departure_of_every_founder_with_an_address(mesh, tmp_path):
    first, second = (create_build(tmp_path / str(version), version) for version in (NEXT_PROTOCOL, NEXT_PROTOCOL + 1))
    mesh.create_key("ada", is_public=True)
    # A sampled audit would end the run with blocks that have no delta, which `remove_last_block` needs.
    Path("run.toml").write_text(Path("run.toml").read_text() + "audit_fraction = 0\n")
    mesh.run_command("init run.toml ada/member.json")
    mesh.start_nodes("ada")
    mesh.wait_for_log("ada", "credited updates: [1-9]")
    members = ["bob", "cyd", "dan", "eve"]
    for name in members:
        mesh.create_key(name, is_public=name in ("bob", "cyd"), options=f"--ticket {name}/member.ticket.json")
        mesh.run_command(f"admit {name}/member.json --source ada")
    for name, held_step in zip(members, ("start", "commit", "takeover", "takeover"), strict=True):
        mesh.start_nodes(name, held_step=held_step)
    for name in members:
        mesh.wait_for_log(name, "credited updates: [1-9]")
    mesh.kill_nodes("ada")
    # Until then it fails some views, whose blocks can lack a delta too.
    mesh.wait_until(lambda: mesh.read_status("bob").get("registry_size") == len(members))
    mesh.stage_release(first, *members)
    mesh.submit_upgrade("bob", NEXT_PROTOCOL)

    # The successor needs three of its four founders, and two of them lack the last block.
    for name in ("dan", "eve"):
        mesh.wait_until(lambda name=name: mesh.read_status(name).get("phase") == "finished")
    mesh.kill_nodes("dan", "eve")
    for name, message in [("bob", "starting the staged release"), ("cyd", "migrating run")]:
        mesh.wait_for_log(name, message)
        mesh.kill_nodes(name)
        mesh.start_nodes(name)
    for name in ("bob", "cyd"):
        mesh.wait_for_log(name, "upgraded to protocol.*listening")
    for name in ("dan", "eve"):
        remove_last_block(name)
        mesh.start_nodes(name)
    for name in members:
        mesh.wait_for_log(name, "this node is a founder")
        mesh.wait_for_credit(name, read_run("bob").run_id)
    assert not any(member.address for member in read_run("bob").members)

    shutil.copy("bob/genesis.json", "genesis.json")
    mesh.stage_release(second, *members)
    mesh.submit_upgrade("bob", NEXT_PROTOCOL + 1)
    for name in members:
        mesh.wait_for_log(name, f"upgraded to protocol {NEXT_PROTOCOL + 1}")
    shutil.rmtree(first.parent)
    mesh.kill_nodes(*members)
    mesh.start_nodes(*members)
    assert len(read_run("bob").ancestor_run_ids) == 2
    for name in members:
        mesh.wait_for_credit(name, read_run("bob").run_id)
