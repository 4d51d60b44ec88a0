"""Real nodes fail one after another under client load, and an independent checker reads what the clients got."""

import copy
import os
import shutil
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.history.record_checks import Record, list_violations
from tests.history.recorded_mesh import TIMEOUT_SECONDS, RecordedMesh, wait_until
from tests.node.vote_logs import read_vote_epoch

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs POSIX signals and all of 127.0.0.0/8")

FOUNDERS, NEWCOMER = range(4), 4
STATE_STRIDE_EPOCHS = 16
CONFIG = """
[model]
width = 32
hidden_width = 64
layer_count = 2
head_count = 2
sequence_length = 32
[training]
local_step_count = 2
sequences_per_step = 2
[mesh]
traffic_fraction = 0.8
payload_bytes = 4000
uplink_bits_per_second = 300_000
era_epochs = 16
snapshot_interval_epochs = 8
"""


def advance_epochs(mesh, index, epoch_count):
    epoch = wait_until(lambda: mesh.get_epoch(index), f"a status of node {index}") + epoch_count
    wait_until(lambda: mesh.get_epoch(index) >= epoch, f"{epoch=} at node {index}")


def wait_for_votes(mesh, indices):
    """One fault at a time stays within `f` only if every node has voted since the previous one."""

    def has_voted(index):
        assert mesh.processes[index].poll() is None, (mesh.directory / f"node{index}.log").read_text()[-2000:]
        return read_vote_epoch(store_paths[index]) > epoch

    store_paths = {index: mesh.directory / f"node{index}/store" for index in indices}
    epoch = max(map(read_vote_epoch, store_paths.values())) + 2
    wait_until(lambda: all(map(has_voted, indices)), f"votes of {indices=} after {epoch=}")


def stop_node(mesh, index):
    mesh.processes[index].terminate()
    assert mesh.processes[index].wait(TIMEOUT_SECONDS) == 0


def restart_with_store(mesh, index, backup_path):
    mesh.kill_node(index)
    shutil.rmtree(store_path := mesh.directory / f"node{index}/store")
    if backup_path:
        shutil.copytree(backup_path, store_path)
    mesh.write_record("disk_fault", node=index)
    mesh.start_node(index)
    wait_for_votes(mesh, FOUNDERS)


def inject_faults(mesh):
    for index in FOUNDERS:
        mesh.kill_node(index)
    backup_path = shutil.copytree(mesh.directory / "node0/store", mesh.directory / "backup")
    for index in FOUNDERS:
        mesh.start_node(index)
    wait_for_votes(mesh, FOUNDERS)
    mesh.processes[1].send_signal(signal.SIGSTOP)
    advance_epochs(mesh, 0, 4)
    mesh.processes[1].send_signal(signal.SIGCONT)
    wait_for_votes(mesh, FOUNDERS)
    restart_with_store(mesh, 0, backup_path)
    restart_with_store(mesh, 2, None)
    mesh.create_key(NEWCOMER)
    (mesh.directory / "invitation").write_text(mesh.run_loom("invite", "--source", "node1"))
    mesh.start_node(NEWCOMER, "--invitation", "invitation")
    wait_for_votes(mesh, [*FOUNDERS, NEWCOMER])
    stop_node(mesh, 3)
    advance_epochs(mesh, NEWCOMER, 4)


def record_faults(mesh):
    """Return the last epoch that was read in full from the newcomer."""
    for index in FOUNDERS:
        mesh.create_key(index)
    (mesh.directory / "run.toml").write_text(CONFIG)
    mesh.run_loom("init", "run.toml", *(f"node{index}/member.json" for index in FOUNDERS))
    for index in FOUNDERS:
        mesh.start_node(index, "--genesis", "genesis.json")
    wait_for_votes(mesh, FOUNDERS)
    stop_requested = threading.Event()
    with ThreadPoolExecutor(NEWCOMER + 1) as executor:
        clients = [executor.submit(mesh.send_random_requests, index, stop_requested) for index in [*FOUNDERS, NEWCOMER]]
        try:
            inject_faults(mesh)
        finally:
            stop_requested.set()
        for client in clients:
            client.result()
    last_epoch = wait_until(lambda: mesh.get_epoch(NEWCOMER), "a status of the newcomer")
    paths = [f"/v1/checkpoints/{epoch}" for epoch in range(1, last_epoch + 1)]
    for path in paths + [f"{path}/{route}" for path in paths[::STATE_STRIDE_EPOCHS] for route in ("state", "proof")]:
        wait_until(lambda path=path: mesh.send_request(NEWCOMER, path), f"status 200 for {path}")
    url = f"http://{mesh.get_address(NEWCOMER)}"
    mesh.run_loom("verify", url, "--last-epoch", last_epoch, "--device", "numpy", "--workers", 1)
    return last_epoch


@pytest.mark.slow
def test_clients_get_no_wrong_answer_while_nodes_fail(tmp_path):
    mesh = RecordedMesh(tmp_path, f"127.77.{os.getpid() >> 7 & 255}.{1 + os.getpid() % 128}")
    try:
        last_epoch = record_faults(mesh)
    finally:
        for index in mesh.processes:
            mesh.kill_node(index)
    record = Record(tmp_path)
    assert record.blocks.keys() >= set(range(1, last_epoch + 1))
    assert record.states.keys() >= set(range(1, last_epoch + 1, STATE_STRIDE_EPOCHS))
    assert list_violations(record) == {}

    altered = copy.deepcopy(record)
    altered.statuses[0][-1] |= {"finalized_epoch": 1, "finalized_hash": "00", "credit": -1}
    altered.blocks = {epoch: block._replace(parent_hash=b"") for epoch, block in altered.blocks.items()}
    assert list_violations(altered).keys() >= {"check_proofs", "check_single_chain", "check_reported_state"}
