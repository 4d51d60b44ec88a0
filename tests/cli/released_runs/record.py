"""Record a stored run with released builds, as real processes on loopback ports.

Usage: python record.py NAME RELEASES OUTPUT_DIRECTORY FIRST_PORT
`RELEASES/VERSION/.venv/bin/loom` is the build of each release. The recordings are not deterministic.
"""

import contextlib
import json
import shutil
import sqlite3
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

CONFIG = """\
[model]
width = 16
hidden_width = 32
layer_count = 1
head_count = 1
sequence_length = 16
[training]
sequence_count = 4
[mesh]
uplink_bits_per_second = 200_000
traffic_fraction = 12.0
payload_bytes = 1000
group_count = 4
max_direct_group_count = 2
max_fan_in = 2
era_epochs = 8
max_hostile_fraction = 0.0
audit_fraction = 0.3
audit_run_epochs = 4
"""
TIMEOUT_SECONDS = 400
TRANSIENT_NAMES = ("runtime.json", "events.jsonl", "disk-reserve", "*.lock", "*.log", "*-shm")


class Mesh:
    def __init__(self, releases: Path, directory: Path, first_port: int, release: str):
        self.releases, self.directory, self.first_port, self.release = releases, directory, first_port, release
        self.processes: dict[int, subprocess.Popen] = {}

    def build_command(self, arguments):
        return [str(self.releases / self.release / ".venv/bin/loom"), *arguments.split()]

    def run_loom(self, arguments):
        print(self.release, arguments, flush=True)
        command = self.build_command(arguments)
        return subprocess.run(command, cwd=self.directory, stdout=subprocess.PIPE, text=True, check=True).stdout

    def save_output(self, name, arguments):
        (self.directory / name).write_text(self.run_loom(arguments))

    def create_key(self, index):
        address = f"127.0.0.1:{self.first_port + index}"
        self.run_loom(f"keygen --data-directory node{index} --name node{index} --advertise {address}")

    def start_node(self, index, options=""):
        address = f"127.0.0.1:{self.first_port + index}"
        arguments = f"node --data-directory node{index} --listen {address} --api {address} --device numpy --threads 1"
        with (self.directory / f"node{index}.log").open("a") as log_file:
            command = self.build_command(f"{arguments} {options}")
            self.processes[index] = subprocess.Popen(command, cwd=self.directory, stdout=log_file, stderr=log_file)

    def start_founders(self, founder_count):
        (self.directory / "run.toml").write_text(CONFIG)
        for index in range(founder_count):
            self.create_key(index)
        self.run_loom("init run.toml " + " ".join(f"node{index}/member.json" for index in range(founder_count)))
        for index in range(founder_count):
            self.start_node(index, "--genesis genesis.json")

    def kill_nodes(self, *indices):
        processes = [self.processes.pop(index) for index in indices or list(self.processes)]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def get_epoch(self, index):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://127.0.0.1:{self.first_port + index}/v1/status", timeout=10) as response:
                return json.load(response)["finalized_epoch"]
        except OSError:
            return -1

    def wait_until(self, predicate):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not predicate():
            if time.monotonic() > deadline:
                raise TimeoutError(f"no progress in {TIMEOUT_SECONDS=}")
            time.sleep(0.1)

    def wait_for_epochs(self, epoch_count):
        self.wait_until(lambda: self.get_epoch(0) >= 0)
        epoch = self.get_epoch(0) + epoch_count
        self.wait_until(lambda: self.get_epoch(0) >= epoch)

    def steer(self, change):
        self.run_loom(f"steer {change} --source node0 --output change.json")
        self.run_loom("steer submit change.json --data-directory node0")
        (self.directory / "change.json").unlink()

    def ban_node(self, index):
        self.steer(f"remove node{index}/member.json")
        self.wait_for_epochs(2)
        self.kill_nodes(index)

    def save_results(self, output_directory, stored_indices):
        """Keep what the release says about node0, the stores of `stored_indices`, and the other nodes' keys."""
        self.kill_nodes()
        self.save_output("credits.csv", "credits node0")
        self.save_output("verify.txt", "verify node0 --device numpy --workers 1")
        self.save_output("steering.txt", "steer show node0")
        self.run_loom("export node0 --device numpy --output-directory export")
        copy_recording(self.directory, output_directory, stored_indices)


def copy_recording(directory, output_directory, stored_indices):
    shutil.copytree(directory, output_directory, ignore=shutil.ignore_patterns(*TRANSIENT_NAMES))
    for path in list(output_directory.glob("node*/*")):
        is_stored = int(path.parent.name.removeprefix("node")) in stored_indices
        if not is_stored and path.name not in ("node.key", "member.json", "ticket.json", "member.ticket.json"):
            (shutil.rmtree if path.is_dir() else Path.unlink)(path)
    for path in list(output_directory.rglob("*.sqlite3")):
        with contextlib.closing(sqlite3.connect(path)) as connection:
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")


def steer_members(mesh):
    """node5 is banned, node6 joins with an invitation, node4 crashes and is evicted, and node7 keeps its ticket."""
    mesh.start_founders(6)
    mesh.wait_for_epochs(6)
    for name in ("used", "unused", "revoked"):
        mesh.save_output(f"{name}-invitation.txt", "invite --source node0")
    mesh.create_key(6)
    mesh.create_key(7)
    mesh.run_loom("admit node7/member.json --source node0")
    mesh.start_node(6, "--invitation used-invitation.txt")
    mesh.steer("train --learning-rate-scale 0.5")
    mesh.steer("revoke " + (mesh.directory / "revoked-invitation.txt").read_text())
    mesh.ban_node(5)
    mesh.wait_until(lambda: "node6" in mesh.run_loom("credits node0"))
    mesh.kill_nodes(4)
    mesh.steer("train --sequence-count 6 --epoch 100000")
    mesh.wait_for_epochs(24)


def record_protocol_2(mesh, output_directory):
    steer_members(mesh)
    mesh.save_results(output_directory, (0, 4))


def record_protocol_3(mesh, output_directory):
    """Release 0.4.0 also writes a mirror, an invitation file and a sign-up database."""
    mesh.release = "0.4.0"
    steer_members(mesh)
    mesh.run_loom("invite --label Ada --source node0")
    mesh.save_output("signup-lines.txt", "invite --count 3 --source node0")
    mesh.run_loom("signup add signup-lines.txt --signup-directory signup")
    address = f"127.0.0.1:{mesh.first_port + 9}"
    mesh.processes[9] = subprocess.Popen(
        mesh.build_command(f"signup --signup-directory signup --listen {address}"), cwd=mesh.directory
    )
    time.sleep(5)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for name in ("Grace", "Alan"):
        with opener.open(f"http://{address}/", f"name={name}&contact={name}%40example.org&message=".encode()) as page:
            (mesh.directory / f"signup-{name}.txt").write_text(page.url.partition("?")[2])
    mesh.run_loom("signup approve 1 --signup-directory signup")
    mesh.kill_nodes()
    mesh.save_output("signup.txt", "signup list --all --signup-directory signup")
    mesh.save_output("invitations.csv", "invitations node0")
    mesh.run_loom("publish node0 --output-directory mirror")
    mesh.save_results(output_directory, (0, 4))


def record_ended_by_upgrade(mesh, output_directory):
    """Release 0.4.0 bans node4, ends the run for protocol 4, and hands the directories to a program that exits."""
    mesh.release, executable = "0.4.0", mesh.directory / "next-loom"
    executable.write_text("#!/bin/sh\necho 'loom 0.5.0 (protocol 4)'\n")
    executable.chmod(0o755)
    mesh.start_founders(5)
    mesh.wait_for_epochs(6)
    mesh.ban_node(4)
    for index in range(4):
        mesh.run_loom(f"stage ./next-loom --data-directory node{index}")
    mesh.steer("upgrade 4 0.5.0")
    mesh.wait_until(lambda: all(process.poll() is not None for process in mesh.processes.values()))
    executable.unlink()
    mesh.save_results(output_directory, (0, 1))


def record_upgraded(mesh, output_directory):
    """Release 0.2.0 starts the run and bans node5. Release 0.3.0 continues it, and activates protocol 2."""
    mesh.release = "0.2.0"
    mesh.start_founders(6)
    mesh.wait_for_epochs(10)
    mesh.ban_node(5)
    mesh.wait_for_epochs(6)
    mesh.kill_nodes()
    mesh.release = "0.3.0"
    for index in range(5):
        mesh.start_node(index)
    mesh.wait_for_epochs(2)
    mesh.steer("upgrade 2 0.3.0")
    mesh.wait_until(lambda: "Protocol version 2" in " ".join(mesh.run_loom("steer show node0").split()))
    mesh.wait_for_epochs(16)
    mesh.save_results(output_directory, (0,))


def record_successor(mesh, output_directory):
    """node5 is banned, and the run loses its quorum. node0 to node3 continue it. node4 stays in the predecessor."""
    mesh.start_founders(6)
    mesh.wait_for_epochs(8)
    mesh.ban_node(5)
    mesh.wait_for_epochs(6)
    mesh.kill_nodes(2, 3, 4)
    time.sleep(5)
    mesh.kill_nodes()
    shutil.copy(mesh.directory / "genesis.json", mesh.directory / "predecessor-genesis.json")
    mesh.save_output("predecessor-credits.csv", "credits node0")
    mesh.run_loom("export node0 --device numpy --output-directory predecessor-export")
    mesh.run_loom("migrate node0 --members " + " ".join(f"node{index}/member.json" for index in range(4)))
    shutil.copy(mesh.directory / "node0/genesis.json", mesh.directory / "genesis.json")
    for index in range(1, 4):
        mesh.run_loom(f"migrate node{index} --genesis genesis.json")
    for index in range(4):
        mesh.start_node(index)
    mesh.wait_for_epochs(24)
    mesh.save_results(output_directory, (0, 4))


def main():
    name, releases, output_directory, first_port = sys.argv[1:]
    working_directory = Path(output_directory + ".work").absolute()
    working_directory.mkdir(parents=True)
    mesh = Mesh(Path(releases), working_directory, int(first_port), "0.3.0")
    recorders = {
        "ended_by_upgrade": record_ended_by_upgrade,
        "protocol_2": record_protocol_2,
        "protocol_3": record_protocol_3,
        "upgraded": record_upgraded,
        "successor": record_successor,
    }
    try:
        recorders[name](mesh, Path(output_directory))
    finally:
        mesh.kill_nodes()


if __name__ == "__main__":
    main()
