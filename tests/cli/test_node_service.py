"""A node's life as a service: restarts without options, pauses, signals and a full disk."""

import configparser
import errno
import json
import os
import signal
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from loom_mesh.cli import doctor, node
from loom_mesh.cli.main import create_parser
from loom_mesh.node import runtime
from loom_mesh.node.data_directory import DataDirectory, RuntimeInfo
from loom_mesh.node.participation import Participation


@pytest.fixture(autouse=True)
def create_run(run_loom):
    run_loom("keygen --name ada --advertise 127.0.0.1:23999")
    assert run_loom("init run.toml default/member.json").exit_status == 0


def create_doctor(*options):
    return doctor.Doctor(create_parser("doctor").parse_args(["doctor", *options]))


def test_restart_uses_the_training_data_of_the_last_successful_start(run_loom, monkeypatch):
    locations = []

    def run_node(options, components):
        if options.data_location == ["typo"]:
            raise FileNotFoundError("typo is not a directory")
        locations.append(options.data_location)
        components.on_started(None)
        return runtime.StopReason.SIGNAL

    monkeypatch.setattr(runtime, "run_node", run_node)
    Path("shards").mkdir()
    for options in ("--genesis genesis.json --training-data shards", "--training-data typo", ""):
        run_loom(f"node {options}")
    assert locations == [["shards"], [str(Path("shards").absolute())]]


def test_paused_node_holds_its_directory_and_exits_with_zero(run_loom, monkeypatch):
    errors = []

    def inspect_and_terminate(seconds):
        assert not Path("default/runtime.json").exists()  # Programs read the API's URL from it.
        errors.extend(run_loom(command).stderr for command in ("status", "keygen --reuse-key --first-start"))
        signal.raise_signal(signal.SIGTERM)

    monkeypatch.setattr(Participation, "explain_pause", lambda *arguments: "the time is outside --hours")
    monkeypatch.setattr(node, "time", SimpleNamespace(sleep=inspect_and_terminate))
    assert run_loom("node --genesis genesis.json --training-data shards").exit_status == 0
    assert "shards" in Path("default/training-data.json").read_text(encoding="utf-8")
    assert "is paused: the time is outside --hours" in errors[0] and "in use by another node" in errors[1]


@pytest.mark.skipif(not hasattr(signal, "SIGHUP"), reason="the platform has no SIGHUP")
def test_paused_node_exits_with_zero_when_its_terminal_closes(run_loom, monkeypatch, request):
    def close_terminal(seconds):
        signal.raise_signal(signal.SIGHUP)
        pytest.fail("the node has not handled SIGHUP")

    previous_handler = signal.signal(signal.SIGHUP, lambda *_: None)  # The default action would end this process.
    request.addfinalizer(lambda: signal.signal(signal.SIGHUP, previous_handler))
    monkeypatch.setattr(Participation, "explain_pause", lambda *arguments: "the time is outside --hours")
    monkeypatch.setattr(node, "time", SimpleNamespace(sleep=close_terminal))
    assert run_loom("node --genesis genesis.json").exit_status == 0


def test_pause_cancels_the_training(run_loom, monkeypatch):
    cores, run_node = [], runtime.run_node

    def run_until_paused(options, _):
        run_node(options, runtime.NodeComponents(on_started=cores.append, inspect_status=lambda status: True))
        return runtime.StopReason.SIGNAL

    monkeypatch.setattr(runtime, "run_node", run_until_paused)
    monkeypatch.setattr(runtime.NodeCore, "leave_mesh", lambda core: None)
    monkeypatch.setattr(runtime.NodeCore, "has_left", True)
    run_loom("node --genesis genesis.json --device numpy --no-api --outbound-only --listen 127.0.0.1:0")
    assert cores[0].services.trainer._is_stopped


@pytest.mark.parametrize("is_signaled", [False, True])
def test_unfinished_departure_stops_at_the_daily_traffic_limit(run_loom, monkeypatch, is_signaled):
    cap_bytes = json.loads(Path("genesis.json").read_bytes())["plan"]["traffic_cap_bytes"]
    limit_bytes, endpoints, status_errors = 5_000_000, [], []

    def start_endpoint(endpoint, *arguments):
        endpoints.append(endpoint)
        if is_signaled:
            signal.raise_signal(signal.SIGTERM)
        else:
            endpoint.received_bytes = limit_bytes - node.LEAVE_EPOCH_COUNT * cap_bytes + 1

    def advance_departure(core):
        endpoints[0].sent_bytes += cap_bytes
        return endpoints[0].sent_bytes > 2 * limit_bytes

    def inspect_and_terminate(seconds):
        assert not Path("default/runtime.json").exists()  # Programs read the API's URL from it.
        status_errors.append(run_loom("status").stderr)
        signal.raise_signal(signal.SIGTERM)

    monkeypatch.setattr(runtime, "start_endpoint", start_endpoint)
    monkeypatch.setattr(runtime.NodeCore, "has_left", property(advance_departure))
    monkeypatch.setattr(node, "time", SimpleNamespace(sleep=inspect_and_terminate))
    options = "--device numpy --no-api --outbound-only --listen 127.0.0.1:0 --daily-traffic 5MB"
    assert (result := run_loom(f"node --genesis genesis.json {options}")).exit_status == 0, result.stderr
    byte_count = json.loads(Path("default/traffic.json").read_bytes())["byte_count"]
    assert limit_bytes - cap_bytes <= byte_count <= limit_bytes
    assert ["--daily-traffic is used up" in error for error in status_errors] == ([] if is_signaled else [True])
    assert any(DataDirectory(Path("default")).store_path.iterdir())


@pytest.mark.parametrize(("limit", "expected_cap_count"), [("1MB", 4), ("1GB", 16)])
def test_departure_reserve_is_at_most_half_of_the_daily_limit(run_loom, monkeypatch, limit, expected_cap_count):
    calls = []
    monkeypatch.setattr(node, "_run_when_allowed", lambda *arguments: calls.append(arguments))
    assert run_loom(f"node --genesis genesis.json --daily-traffic {limit}").exit_status == 0
    reserve_bytes, cap_bytes = calls[0][2:4]
    assert reserve_bytes // cap_bytes == expected_cap_count


@pytest.mark.parametrize(("registry_size", "deferral_cap_count"), [(19, 0), (20, 17)])
def test_departure_steps_reserve_traffic_for_a_deferral(run_loom, monkeypatch, registry_size, deferral_cap_count):
    cap_bytes = json.loads(Path("genesis.json").read_bytes())["plan"]["traffic_cap_bytes"]
    endpoints, remaining_cap_counts, get_status = [], {}, runtime.NodeCore.get_status

    def record_step(name):
        remaining_cap_counts.setdefault(name, 100 - endpoints[0].sent_bytes // cap_bytes)

    def advance_traffic(core):
        endpoints[0].sent_bytes += cap_bytes
        return replace(get_status(core), phase="voting", registry_size=registry_size)

    def advance_departure(core):
        endpoints[0].sent_bytes += cap_bytes
        return False

    monkeypatch.setattr(runtime, "_STATUS_INTERVAL_SECONDS", 0.001)
    monkeypatch.setattr(runtime, "start_endpoint", lambda endpoint, *arguments: endpoints.append(endpoint))
    monkeypatch.setattr(runtime.NodeCore, "get_status", advance_traffic)
    monkeypatch.setattr(runtime.NodeCore, "has_left", property(advance_departure))
    monkeypatch.setattr(runtime.NodeCore, "leave_mesh", lambda core: record_step("handover"))
    monkeypatch.setattr(runtime.NodeCore, "request_deregistration", lambda core: record_step("deregistration"))
    monkeypatch.setattr(node, "time", SimpleNamespace(sleep=lambda seconds: signal.raise_signal(signal.SIGTERM)))
    options = f"--device numpy --no-api --outbound-only --listen 127.0.0.1:0 --daily-traffic {cap_bytes / 10}kB"
    assert (result := run_loom(f"node --genesis genesis.json {options}")).exit_status == 0, result.stderr
    assert remaining_cap_counts == {
        "handover": pytest.approx(15 + deferral_cap_count, abs=2),  # Other callers read the status too.
        "deregistration": pytest.approx(9 + deferral_cap_count, abs=2),
    }


def test_start_on_a_full_disk_frees_the_reserve_and_then_waits_for_space(run_loom, monkeypatch):
    usage, attempts = SimpleNamespace(free=2**40), []

    def run_node(options, components):
        attempts.append((Path("default/disk-reserve").exists(), usage.free > 0))
        if len(attempts) == 3:
            return runtime.StopReason.SIGNAL
        usage.free = 0
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(runtime, "run_node", run_node)
    monkeypatch.setattr("shutil.disk_usage", lambda path: usage)
    monkeypatch.setattr(node, "time", SimpleNamespace(sleep=lambda seconds: setattr(usage, "free", 2**40)))
    assert run_loom("node --genesis genesis.json").exit_status == 0
    assert attempts == [(True, True), (False, False), (True, True)]


def test_reused_key_keeps_the_fields_that_are_not_given(run_loom):
    assert "127.0.0.1:23999" in run_loom("keygen --reuse-key --name bob").stdout
    assert run_loom("keygen --reuse-key --advertise 127.0.0.1:23998").stdout.split()[1] == "bob"


def test_doctor_does_not_trust_the_process_id_of_a_killed_node():
    directory = DataDirectory(Path("default"))
    with directory.publish_runtime_info(RuntimeInfo(os.getpid(), "", None, "", "")):
        assert not create_doctor()._is_node_running()
        with directory.hold_lock():
            assert create_doctor()._is_node_running()


@pytest.mark.parametrize(("epochs", "expected_level"), [({b"": 20}, "ok"), ({b"": 21}, "FAIL"), ({}, "warn")])
def test_doctor_compares_the_invitation_with_the_epoch_of_the_peers(run_loom, monkeypatch, epochs, expected_level):
    monkeypatch.setattr(doctor, "poll_peers", lambda *arguments: epochs)
    monkeypatch.setattr(doctor, "query_invitation", lambda *arguments: None)
    invitation = run_loom("invite --valid-epochs 20").stdout.strip()
    checks = create_doctor("--data-directory", "bob", "--invitation", invitation).iterate_checks()
    findings = [check() for name, check in checks if name in ("key", "version", "admission")]
    assert findings[-1].level == expected_level


def test_plan_accepts_the_daily_allowance_of_a_home_connection(run_loom):
    Path("run.toml").write_text("[mesh]\ndaily_traffic_bytes = 30_000_000_000\n")
    assert run_loom("plan run.toml --node-count 100").exit_status == 0


def test_json_status_escapes_control_codes(run_loom, create_stored_chain, start_api):
    chain, name = create_stored_chain(), "ada\x9b2J\x7f\u202e"
    chain.status_fields = {"name": name}
    output = run_loom("status --json", start_api(chain)).stdout
    assert output.replace("\n", "").isprintable() and json.loads(output)["name"] == name


def test_service_managers_do_not_kill_a_departing_node():
    """A departure takes a number of epochs, so no fixed timeout suits every run."""
    repository, unit = Path(__file__).parents[2], configparser.ConfigParser()
    unit.read(repository / "deploy" / "loom-node.service")
    assert unit["Service"]["TimeoutStopSec"] == "infinity"
    assert "--stop-timeout=-1 " in (repository / "docs" / "volunteer.md").read_text(encoding="utf-8")


def test_node_without_enough_memory_does_not_join_but_a_member_restarts(run_loom, monkeypatch):
    starts = []
    monkeypatch.setattr(runtime, "run_node", lambda *arguments: starts.append(arguments) or runtime.StopReason.SIGNAL)
    monkeypatch.setattr("loom_mesh.cli.resources.measure_available_memory_bytes", lambda: 1_000_000)
    result = run_loom("node --genesis genesis.json --device cpu")
    assert (result.exit_status, starts) == (2, [])
    assert "too little memory for this run: 1.0 MB available on the host, about" in result.stderr
    DataDirectory(Path("default")).event_log_path.touch()
    assert run_loom("node --device cpu").exit_status == 0
    assert len(starts) == 1
