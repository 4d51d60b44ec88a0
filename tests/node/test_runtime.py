"""Four node processes on loopback, with real sockets, signatures and disks."""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

import msgspec
import pytest

from loom_mesh.api.http_client import fetch_json
from loom_mesh.api.loss_baseline import BASELINE_KEY, LossBaseline
from loom_mesh.api.status import NodeStatus
from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.genesis import create_genesis, create_member
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.network.udp import UdpSocket
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.first_start import declare_first_start
from loom_mesh.node.key_file import create_key_file
from loom_mesh.storage.disk import DATABASE_NAME
from tests.node.vote_logs import read_vote_epoch

pytestmark = pytest.mark.skipif(sys.platform == "win32", reason="the tests send POSIX signals")

PROCESS_COUNT = 4
TIMEOUT_SECONDS = 90


class NodeProcess:
    def __init__(self, path):
        self.directory = DataDirectory(path)
        self.command = [sys.executable, Path(__file__).with_name("node_process.py"), path]
        self.process = None

    def start_process(self):
        self.process = subprocess.Popen(self.command, env=os.environ | {"OPENBLAS_NUM_THREADS": "1"})

    def stop_process(self, signal_number=None):
        self.process.send_signal(signal_number or signal.SIGKILL)
        return self.process.wait(TIMEOUT_SECONDS)

    def read_events(self, name):
        path = self.directory.event_log_path
        lines = path.read_bytes().split(b"\n")[:-1] if path.exists() else []
        return [event for event in map(json.loads, lines) if event["event"] == name]

    def get_latest_epoch(self, event_name="finalized"):
        if event_name == "vote":
            return read_vote_epoch(self.directory.store_path)
        return max((event["epoch"] for event in self.read_events(event_name)), default=0)

    def wait_for_epoch(self, epoch, event_name="finalized"):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while self.get_latest_epoch(event_name) < epoch:
            assert self.process.poll() is None, f"{self.directory.path} exited"
            assert time.monotonic() < deadline, f"{self.directory.path} has no {event_name} event of {epoch=}"
            time.sleep(0.1)


@pytest.fixture
def nodes(request, reserve_port, tmp_path):
    """Yield a mesh that has finalized some epochs, and finally check that no epoch ever had two hashes."""
    host = getattr(request, "param", "127.0.0.1")
    try:
        UdpSocket((host, 0)).close()
    except OSError:
        pytest.skip(f"{host} is not configured")
    addresses = [(host, reserve_port()) for _ in range(PROCESS_COUNT)]
    nodes = [NodeProcess(tmp_path / f"nœud {index}") for index in range(PROCESS_COUNT)]
    members = [
        create_member(NodeKey(create_key_file(node.directory.key_path, bytes([index]) * 32)), f"node{index}", address)
        for index, (node, address) in enumerate(zip(nodes, addresses, strict=True))
    ]
    config = RunConfig(mesh=MeshConfig(uplink_bits_per_second=1e6, era_epochs=4, snapshot_interval_epochs=4))
    genesis = create_genesis(config, NodeKey(b"a" * 32).public_key, members, b"seed")
    try:
        for node in nodes:
            node.directory.genesis_path.write_bytes(msgspec.json.encode(genesis))
            declare_first_start(node.directory)  # As `loom keygen` does.
            node.start_process()
        for node in nodes:
            node.wait_for_epoch(5)
        yield nodes
    finally:
        for node in nodes:
            if node.process:
                node.stop_process()
    hashes = {(event["epoch"], event["hash"]) for node in nodes for event in node.read_events("finalized")}
    assert len(hashes) == len(dict(hashes))


def advance_epochs(node, epoch_count):
    node.wait_for_epoch(node.get_latest_epoch() + epoch_count)


def assert_first_node_trains_and_votes(nodes, has_lost_log=False):
    nodes[0].wait_for_epoch(nodes[1].get_latest_epoch() + 4, "task_finished")
    advance_epochs(nodes[0], 3)
    if has_lost_log or nodes[0].read_events("skipped"):  # A skip discards the log too.
        nodes[0].wait_for_epoch(1, "vote")  # Until a block holds its nonce, a second fault would exceed `f`.
    nodes[-1].stop_process()  # The quorum of three now needs the first node.
    advance_epochs(nodes[1], 3)


@pytest.mark.slow
@pytest.mark.parametrize("disk_state", ["intact", "old", "empty", "corrupt"])
def test_killed_node_recovers(nodes, tmp_path, disk_state):
    node, store_path = nodes[0], nodes[0].directory.store_path
    node.stop_process()
    if disk_state == "old":
        backup_path = shutil.copytree(store_path, tmp_path / "backup")
        node.start_process()
        node.wait_for_epoch(nodes[1].get_latest_epoch() + 4, "locked")
        node.stop_process()
        shutil.rmtree(store_path)
        backup_path.rename(store_path)
    elif disk_state == "empty":
        shutil.rmtree(store_path)
    elif disk_state == "corrupt":
        for path in store_path.glob(f"{DATABASE_NAME}*"):
            path.write_bytes(random.Random(0).randbytes(path.stat().st_size))
    advance_epochs(nodes[1], 3)
    node.start_process()
    assert_first_node_trains_and_votes(nodes, has_lost_log=disk_state in ("old", "empty"))
    assert store_path.with_name("store.corrupt-1").exists() == (disk_state == "corrupt")


@pytest.mark.slow
def test_node_reopens_a_store_that_is_damaged_while_it_runs(nodes):
    for path in nodes[0].directory.store_path.glob(f"{DATABASE_NAME}*"):
        if not path.name.endswith("-shm"):
            os.truncate(path, 5000)
    assert_first_node_trains_and_votes(nodes)
    assert [event["pid"] for event in nodes[0].read_events("started")] == [nodes[0].process.pid] * 2


@pytest.mark.slow
@pytest.mark.skipif(sys.platform != "linux", reason="needs prlimit")
def test_node_resumes_when_its_disk_accepts_writes_again(nodes):
    import resource

    pid, original_limits = nodes[0].process.pid, resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, original_limits[1]))
    advance_epochs(nodes[1], 6)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, original_limits)
    assert_first_node_trains_and_votes(nodes)


@pytest.mark.slow
@pytest.mark.parametrize("nodes", ["::1"], indirect=True)
def test_ipv6_mesh_resumes_after_all_nodes_are_killed(nodes):
    for node in nodes:
        node.stop_process()
    latest_epoch = max(node.get_latest_epoch() for node in nodes)
    for node in nodes:
        node.start_process()
    nodes[1].wait_for_epoch(latest_epoch + 1)
    assert_first_node_trains_and_votes(nodes)


@pytest.mark.slow
def test_node_raises_the_divergence_alarm_from_the_loss_of_a_peer(nodes):
    nodes[1].stop_process()
    with nodes[1].directory.open_store() as store:
        store.write_batch({BASELINE_KEY: msgspec.msgpack.encode(LossBaseline(0, 2.0, 0, is_complete=True))})
    nodes[1].start_process()
    nodes[1].wait_for_epoch(nodes[0].get_latest_epoch() + 3)
    nodes[0].stop_process()
    nodes[0].command.append("--evaluate")
    nodes[0].start_process()
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while len(events := nodes[0].read_events("started")) < 2 or not (
        alarm := fetch_json(events[-1]["api_url"], "/v1/status", NodeStatus).training.alarms.get("divergence")
    ):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    assert "from 2.000 to 3.000" in alarm


@pytest.mark.slow
def test_data_directory_is_exclusive_and_signals_stop_a_node_cleanly(nodes):
    def read_start_error():
        return subprocess.run(nodes[0].command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS).stderr

    assert "in use by another node process" in read_start_error()
    for node, signal_number in zip(nodes, (signal.SIGTERM, signal.SIGINT), strict=False):
        api_address = node.directory.read_runtime_info().api_url.removeprefix("http://")
        with closing(HTTPConnection(api_address)) as idle_client, closing(HTTPConnection(api_address)) as client:
            idle_client.connect()
            client.request("GET", "/v1/status")
            assert client.getresponse().status == 200
            assert node.stop_process(signal_number) == 0
        assert [event["error"] for event in node.read_events("stopped")] == [None]
        assert node.directory.read_runtime_info() is None
    genesis_path = nodes[0].directory.genesis_path
    genesis_path.write_text(json.dumps(json.loads(genesis_path.read_text()) | {"seed": "b3RoZXI="}))
    assert "use another data directory" in read_start_error()


@pytest.mark.slow
@pytest.mark.parametrize("option", ["--damage-on-departure", "--unreadable-entry"])
def test_damaged_store_does_not_cancel_a_stop(nodes, option):
    node = nodes[0]
    node.stop_process()
    node.command.append(option)
    node.start_process()
    node.wait_for_epoch(nodes[1].get_latest_epoch() + 4)
    assert node.stop_process(signal.SIGTERM) == 0
    assert [bool(event["error"]) for event in node.read_events("stopped")] == [True, False]
