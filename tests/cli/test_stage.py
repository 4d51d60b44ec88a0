"""`loom stage`, and the start of a directory that a later release has taken over."""

import sys
from pathlib import Path

import pytest

from loom_mesh import PROTOCOL_VERSION
from loom_mesh.chain.records import Upgrade
from loom_mesh.cli import node
from loom_mesh.cli.files import write_json
from loom_mesh.node.data_directory import DataDirectory, RuntimeInfo
from loom_mesh.node.releases import ActiveRelease, Release, read_staged_release, write_release_file
from loom_mesh.node.upgrade_watcher import explain_upgrade

pytestmark = pytest.mark.skipif(sys.platform == "win32", reason="the executables are shell scripts")

NEXT_PROTOCOL = PROTOCOL_VERSION + 1
DIRECTORY = DataDirectory(Path("default"))


@pytest.fixture(autouse=True)
def create_run(run_loom):
    run_loom("keygen --name ada --advertise 127.0.0.1:28999")
    assert run_loom("init run.toml default/member.json").exit_status == 0


def create_executable(name, protocol_version=NEXT_PROTOCOL, script=None):
    (path := Path(name).absolute()).write_text(
        "#!/bin/sh\n" + (script or f"echo 'loom 9.1 (protocol {protocol_version})'")
    )
    path.chmod(0o755)
    return path


def test_release_stays_staged_until_it_is_withdrawn_or_uninstalled(run_loom):
    path = create_executable("next")
    for remove_release in (lambda: run_loom("stage --withdraw"), path.unlink):
        assert f"release 9.1 (protocol {NEXT_PROTOCOL})" in run_loom("stage next").stdout
        assert read_staged_release(DIRECTORY) == Release(str(path), "9.1", NEXT_PROTOCOL)
        remove_release()
        assert read_staged_release(DIRECTORY) is None


@pytest.mark.parametrize(
    ("command", "script", "cause"),
    [
        ("stage missing", "true", "is no executable file"),
        ("stage .", "true", "is no executable file"),
        ("stage other --data-directory missing", "true", "is no node's directory"),
        ("stage other", "echo 'No module named numpy' >&2; exit 1", "No module named numpy"),
        ("stage other", "echo Python 3.12", "names no release and protocol"),
        ("stage other", f"echo 'loom 9.0 (protocol {PROTOCOL_VERSION})'", "needs no staging"),
    ],
)
def test_unusable_executable_is_refused_and_keeps_the_staged_one(run_loom, command, script, cause):
    run_loom("stage", path := create_executable("next"))
    create_executable("other", script=script)
    result = run_loom(command)
    assert (result.exit_status, cause in result.stderr) == (2, True), result.stderr
    assert read_staged_release(DIRECTORY).executable == str(path)


def test_old_command_starts_the_active_release_or_says_what_to_install(run_loom, monkeypatch):
    calls, path = [], create_executable("next")
    monkeypatch.setattr(node, "replace_process", lambda *arguments: calls.append(arguments) or 0)
    write_release_file(DIRECTORY.active_release_path, ActiveRelease(Release(str(path), "9.1", NEXT_PROTOCOL), b"", ()))
    run_loom("stage", create_executable("later", NEXT_PROTOCOL + 1))
    assert run_loom("node --threads 2").exit_status == 0
    for break_installation in (lambda: create_executable("next", PROTOCOL_VERSION), path.unlink):
        break_installation()
        assert "install loom-mesh 9.1" in run_loom("node").stderr
    run_loom("stage", moved_path := create_executable("moved"))
    assert run_loom("node").exit_status == 0
    assert calls == [(str(path), ["node", "--threads", "2"]), (str(moved_path), ["node"])]


def test_notice_names_the_release_to_stage_if_another_protocol_is_staged():
    notice = explain_upgrade(Upgrade(4, "9.1"), Release("loom", "9.2", 5), has_ended=False)
    assert "install loom-mesh 9.1" in notice and "only release 9.2 (protocol 5) is staged" in notice


@pytest.mark.parametrize("is_running", [False, True])
def test_release_stages_itself_for_a_node_of_an_earlier_protocol(run_loom, is_running):
    if is_running:
        write_json(DIRECTORY.runtime_info_path, RuntimeInfo(1, "", None, "", "", PROTOCOL_VERSION - 1))
    else:
        DIRECTORY.genesis_path.write_text('{"version": 5}')
    assert run_loom("stage", create_executable("same", PROTOCOL_VERSION)).exit_status == 0
    assert read_staged_release(DIRECTORY).protocol_version == PROTOCOL_VERSION
