"""`loom invite` issues only lines that can work, and loses no label."""

import functools
import http.server
import io
import sys
import threading
from pathlib import Path

import pytest
from msgspec.structs import replace

from loom_mesh.cli import admit, doctor
from loom_mesh.cli.csv_output import print_csv
from loom_mesh.cli.files import write_json
from loom_mesh.cli.invitation_line import load_genesis, parse_line
from loom_mesh.cli.main import create_parser
from loom_mesh.network.interface import NetworkStatus
from loom_mesh.network.messages import InvitationReport
from tests.cli.recruiting.test_labels import chain  # noqa: F401

NEW_ADDRESS = "192.0.2.77", 7000


@pytest.fixture
def file_url(run_loom):
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=Path.cwd())
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.mark.parametrize("has_url", [False, True])
def test_line_has_the_untested_address_of_a_moved_founder(chain, run_loom, start_api, has_url):  # noqa: F811
    member = chain.genesis.members[0]
    write_json(chain.directory.path / "member.json", replace(member, address=NEW_ADDRESS))
    chain.status_fields = {"network": NetworkStatus(advertised_address=NEW_ADDRESS)}
    line = parse_line(run_loom("invite --source", start_api(chain) if has_url else chain.directory.path).stdout)
    assert line.peers.entries[0] == (member.identity.transport_key, NEW_ADDRESS)


def test_genesis_url_must_serve_the_genesis(chain, run_loom, file_url):  # noqa: F811
    assert load_genesis(parse_line(run_loom(f"invite --genesis-url {file_url}/genesis.json").stdout)) == chain.genesis
    write_json(Path("other.json"), replace(chain.genesis, seed=bytes(32)))
    for path, expected in (("/other.json", "serves run"), ("/missing.json", "404"), ("", "404")):
        result = run_loom(f"invite --genesis-url {file_url}{path}")
        assert (result.exit_status, result.stdout) == (2, "") and expected in result.stderr


def test_offline_machine_issues_lines_with_warnings(chain, run_loom):  # noqa: F811
    result = run_loom("invite --valid-epochs 100 --genesis-url http://127.0.0.1:1")
    assert result.exit_status == 0 and "cannot check --genesis-url" in result.stderr
    assert "expire after epoch 100" in result.stderr


def test_finished_run_gets_no_invitation(chain, run_loom, monkeypatch):  # noqa: F811
    monkeypatch.setattr(admit, "read_latest_state", lambda *_, **__: replace(chain.tip.state, is_finished=True))
    result = run_loom("invite --source", chain.directory.path)
    assert (result.exit_status, result.stdout) == (2, "") and "has finished" in result.stderr


def test_doctor_fails_a_newcomer_of_a_finished_run(chain, run_loom, monkeypatch):  # noqa: F811
    monkeypatch.setattr(doctor, "poll_peers", lambda genesis, peers: {peers[0].transport_key: 5})
    monkeypatch.setattr(doctor, "query_invitation", lambda *_: InvitationReport(False, False, True, True))
    arguments = create_parser("doctor").parse_args(["doctor", "--invitation", run_loom("invite").stdout])
    checks = doctor.Doctor(arguments).iterate_checks()
    *_, finding = (check() for name, check in checks if name in ("key", "version", "admission"))
    assert finding.level == "FAIL" and "finished" in finding.text


@pytest.mark.skipif(sys.platform == "win32", reason="links need a privilege")
def test_labels_reach_the_target_of_a_link(chain, run_loom):  # noqa: F811
    Path("invitations.json").symlink_to("backup.json")
    for label in ("Ann", "Ben"):
        assert run_loom("invite --label", label).exit_status == 0
    assert all(label in Path("backup.json").read_text() for label in ("Ann", "Ben"))


def test_redirected_csv_is_utf_8(monkeypatch):
    monkeypatch.setattr(sys, "stdout", io.TextIOWrapper(io.BytesIO(), "cp1252", "backslashreplace", newline=""))
    print_csv(["label"], [["\u0141 \u5fd7"]])
    sys.stdout.flush()
    assert sys.stdout.buffer.getvalue() == "label\n\u0141 \u5fd7\n".encode()
