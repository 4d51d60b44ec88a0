"""Terminals, signals, limits and files as volunteers' machines have them."""

import logging
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path
from types import SimpleNamespace

import pytest

from loom_mesh.cli import node
from loom_mesh.cli.files import read_json
from loom_mesh.cli.main import EXIT_INTERRUPTED, expand_wildcards
from loom_mesh.cli.node_files import PeerList, RunFiles, store_run_files
from loom_mesh.cli.status import list_refusal_ranges
from loom_mesh.exact import machine_limits
from loom_mesh.node.data_directory import RuntimeInfo

requires_linux = pytest.mark.skipif(sys.platform != "linux", reason="requires Linux")


def test_status_does_not_report_the_node_that_took_a_dead_nodes_port(create_stored_chain, start_api, run_loom):
    chain = create_stored_chain()
    url = start_api(chain)
    for key_index, run_id, expected_status in ((0, chain.run_id, 0), (1, chain.run_id, 2), (0, "another run", 2)):
        info = RuntimeInfo(os.getpid(), "", url, chain.keys[key_index].public_key.hex(), run_id)
        with chain.directory.publish_runtime_info(info):
            result = run_loom("status --data-directory", chain.directory.path)
        assert (result.exit_status, "no node is running" in result.stderr) == (expected_status, expected_status == 2)


@pytest.mark.parametrize("command", ["status", "verify", "export --output-directory model"])
@pytest.mark.parametrize("scheme", ["http", "ftp"])
def test_errors_omit_the_password_of_a_url(create_stored_chain, start_api, run_loom, command, scheme):
    url = start_api(create_stored_chain()).replace("http://", f"{scheme}://ada:hunter2@")
    result = run_loom(command, f"{url}/missing")
    assert (result.exit_status, "hunter2" in result.stdout + result.stderr) == (2, False)


def test_blocked_terminal_neither_blocks_logging_nor_grows_memory(monkeypatch):
    is_writable, lines = threading.Event(), []
    monkeypatch.setattr(sys, "stderr", SimpleNamespace(write=lambda line: is_writable.wait(20) and lines.append(line)))
    monkeypatch.setattr(node, "MAX_QUEUED_LINE_COUNT", 5)
    with node.log_in_background(logging.INFO):
        for index in range(100):
            node.logger.info("line %d", index)
        is_writable.set()
    assert lines[0].endswith("line 0\n") and len(lines) in (5, 6)


@requires_linux
@pytest.mark.parametrize(("disposition", "expected"), [(signal.SIG_DFL, b"leaving\n"), (signal.SIG_IGN, b"")])
def test_closed_terminal_requests_a_leave_except_under_nohup(disposition, expected):
    program = f"""
import asyncio, signal
from loom_mesh.node.stop_signals import handle_stop_signals
async def close_terminal():
    with handle_stop_signals(lambda: print("leaving")):
        signal.raise_signal(signal.SIGHUP)
        await asyncio.sleep(0)
signal.signal(signal.SIGHUP, signal.{disposition.name})
asyncio.run(close_terminal())
"""
    assert subprocess.check_output([sys.executable, "-c", program]) == expected


@requires_linux
@pytest.mark.parametrize("name", ["SIGHUP", "SIGINT", "SIGTERM"])
def test_signal_during_an_import_that_discards_its_exception_is_no_failure(name):
    """`PyCapsule_Import`, which extension modules call, replaces any exception with an ImportError."""
    program = f"""
import contextlib, signal, sys
from loom_mesh.cli import main, node
def import_extension(*arguments):
    with contextlib.suppress(KeyboardInterrupt):
        signal.raise_signal(signal.{name})
    raise ImportError("PyCapsule_Import could not import module")
node._run_node = import_extension
signal.signal(signal.SIGHUP, signal.SIG_DFL)
signal.signal(signal.SIGINT, signal.default_int_handler)
sys.exit(main.main(["node"]))
"""
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, check=False)
    assert (result.returncode, result.stderr) == (EXIT_INTERRUPTED, b"")


def test_genesis_that_is_already_stored_is_not_rewritten(create_stored_chain):
    chain = create_stored_chain()
    path = chain.directory.genesis_path
    content = b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n")
    path.write_bytes(content)
    store_run_files(RunFiles(read_json(path, type(chain.genesis)), None, PeerList()), chain.directory)
    assert path.read_bytes() == content


def test_consecutive_epochs_without_credit_share_a_line():
    refusals = {1: "offline", 2: "offline", 4: "offline", 5: "banned"}
    assert list_refusal_ranges(refusals) == ["epochs 1 to 2: offline", "epoch 4: offline", "epoch 5: banned"]


def test_wildcards_expand_as_in_a_posix_shell(run_loom):
    for name in ("b[1].json", "a.json"):
        Path(name).touch()
    expected = ["a.json", "b[1].json", "b[1].json", "*.py", "http://host/?a"]
    assert expand_wildcards(["*.json", "b[1].json", "*.py", "http://host/?a"]) == expected


@pytest.mark.parametrize(
    ("membership", "files"),
    [
        (
            "0::/parent/child",
            {
                "parent/child/cpu.max": "max 100000",
                "parent/cpu.max": "50000 100000",
                "parent/memory.max": "1000",
                "parent/memory.current": "900",
                "parent/memory.stat": "anon 600\nactive_file 100\ninactive_file 200",
            },
        ),
        (
            "4:cpu,cpuacct:/outside/the/container\n3:memory:/outside/the/container",
            {
                "cpu/cpu.cfs_quota_us": "100000",
                "cpu/cpu.cfs_period_us": "100000",
                "memory/memory.limit_in_bytes": "1000",
                "memory/memory.usage_in_bytes": "900",
                "memory/memory.stat": "rss 600\ninactive_file 200\nactive_file 100",
            },
        ),
    ],
)
def test_limits_of_the_container_count(tmp_path, monkeypatch, membership, files):
    for name, content in {**files, "membership": membership}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(content + "\n")
    monkeypatch.setattr(machine_limits, "CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(machine_limits, "CGROUP_MEMBERSHIP_PATH", tmp_path / "membership")
    assert (machine_limits.count_usable_cores(), machine_limits.measure_available_memory_bytes()) == (1, 400)


@requires_linux
@pytest.mark.parametrize("resource_name", ["RLIMIT_AS", "RLIMIT_DATA"])
def test_memory_limit_of_the_process_counts(resource_name):
    program = f"""
import resource
from loom_mesh.exact.machine_limits import measure_available_memory_bytes
resource.setrlimit(resource.{resource_name}, (200_000_000, 200_000_000))
print(measure_available_memory_bytes())
"""
    assert 0 < int(subprocess.check_output([sys.executable, "-c", program])) < 200_000_000
