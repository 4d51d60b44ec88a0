"""A service and an upgrade repeat the command of the first start, whose files and host names may be gone."""

import socket
from pathlib import Path

import pytest

from loom_mesh.cli import node
from loom_mesh.cli.doctor import Doctor
from loom_mesh.cli.files import write_json
from loom_mesh.cli.main import create_parser
from loom_mesh.node.addresses import list_resolved_peers, select_advertised_address, select_listen_address
from loom_mesh.node.data_directory import DataDirectory, RuntimeInfo

DIRECTORY = DataDirectory(Path("default"))


@pytest.fixture
def hosts(monkeypatch):
    def resolve_host(host, *_, **__):
        if host not in addresses:
            raise socket.gaierror(socket.EAI_AGAIN, "no resolver")
        return [(socket.AF_INET, socket.SOCK_DGRAM, 0, "", (addresses[host], 0))]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_host)
    return (addresses := {})


@pytest.fixture
def start_node(run_loom, monkeypatch):
    """Return a function that returns the options with which the node would run."""
    started_options = []
    monkeypatch.setattr(node, "_run_when_allowed", lambda options, *_: started_options.append(options))
    run_loom("keygen --advertise 127.0.0.1:22001 --data-directory founder")
    run_loom("keygen")
    assert run_loom("init run.toml founder/member.json").exit_status == 0

    def start(options=""):
        assert (result := run_loom(f"node {options}")).exit_status == 0, result.stderr
        DIRECTORY.event_log_path.touch()
        return started_options[-1]

    return start


def create_ticket(run_loom):
    assert run_loom("admit default/member.json").exit_status == 0
    return Path("default/member.ticket.json").rename("input")


@pytest.mark.parametrize("options", ["--ticket input", "--invitation input --name ada"])
def test_restart_needs_no_file_of_the_first_start(run_loom, start_node, options):
    assert run_loom(f"node {options}").exit_status == 2
    if "--ticket" in options:
        create_ticket(run_loom)
    else:
        Path("input").write_text(run_loom("invite").stdout)
    expected = start_node(options := f"{options} --genesis genesis.json")
    Path("input").unlink()
    Path("genesis.json").unlink()
    assert start_node(options) == expected
    checks = dict(Doctor(create_parser("doctor").parse_args(["doctor", *options.split()])).iterate_checks())
    assert checks["version"]().level == "ok"
    assert run_loom(f"node {options} --run-id {'0' * 64}").exit_status == 2


@pytest.mark.parametrize("peer", ["127.0.0.1:22002", "seed.invalid:22001", f"{'1' * 64}@seed.invalid:22001"])
def test_unusable_peer_stops_only_a_first_start(run_loom, start_node, hosts, peer):
    create_ticket(run_loom)
    assert run_loom(f"node --ticket input --peer {peer}").exit_status == 2
    expected = start_node("--ticket input").bootstrap_peers
    peers = start_node(f"--peer {peer}").bootstrap_peers
    assert list_resolved_peers(peers) == expected and len(peers) == len(expected) + ("@" in peer)


@pytest.mark.parametrize("command", ["keygen --reuse-key", "node --ticket input"])
def test_later_start_resolves_the_advertised_name_again(run_loom, start_node, hosts, command):
    def select_address(options=""):
        options = start_node(f"--ticket input {options}")
        return select_advertised_address(options, None, select_listen_address(options, None))

    create_ticket(run_loom)
    hosts["home.invalid"] = "198.51.100.2"
    assert run_loom(f"{command} --advertise home.invalid:22003").exit_status == 0
    hosts["home.invalid"] = "198.51.100.3"
    assert select_address() == ("198.51.100.3", 22003)
    hosts.clear()
    assert select_address() == select_address("--advertise home.invalid:22003") == ("198.51.100.3", 22003)
    hosts["home.invalid"] = "198.51.100.3"
    assert select_address("--advertise 198.51.100.4:22003") == select_address() == ("198.51.100.4", 22003)


def test_steering_through_an_observer_is_refused(run_loom, start_node):
    start_node(f"--ticket {create_ticket(run_loom)}")
    assert run_loom("steer pause --number 1").exit_status == 0
    write_json(DIRECTORY.runtime_info_path, RuntimeInfo(1, "", None, "", ""))
    assert "is an observer" in run_loom("steer submit steering-1.json --timeout 1").stderr
