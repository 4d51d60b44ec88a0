"""`loom doctor` checks the data and the peers that the node uses now, and not only those of its genesis."""

import shutil
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.records import ChangeTraining, Steering
from loom_mesh.chain.steering import build_steering_message
from loom_mesh.cli import doctor
from loom_mesh.cli.main import create_parser
from loom_mesh.cli.steering_changes import describe_change
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import pin_data_config
from loom_mesh.network.messages import TaskReport
from loom_mesh.node.known_mesh import KnownMesh, _add_checksum


def run_check(check_name, chain, options=""):
    arguments = ["doctor", "--data-directory", str(chain.directory.path), *options.split()]
    checks = doctor.Doctor(create_parser("doctor").parse_args(arguments)).iterate_checks()
    return [check() for name, check in checks if name in ("version", check_name)][-1]


@pytest.mark.parametrize("is_change_stored", [True, False])
def test_truncated_copy_of_steered_data_fails(run_loom, create_stored_chain, is_change_stored):
    chain = create_stored_chain()
    Path("new.txt").write_text("value = 1\n" * 1000)
    assert run_loom("data prepare new.txt --output-directory original").exit_status == 0
    if is_change_stored:
        steering = Steering(1, 0, ChangeTraining(data=pin_data_config(DataConfig("shards", "original"))))
        signature = chain.keys[0].sign_message(build_steering_message(chain.genesis.run_id, steering))
        chain.append_epoch(body=(replace(steering, signatures=((0, signature),)),))
    shutil.move("original", "copy")
    assert run_check("data", chain, "--training-data copy").level == ("ok" if is_change_stored else "warn")
    for path in Path("copy").glob("shards/*.bin"):
        path.write_bytes(path.read_bytes()[:100])
    for options in ["--training-data copy", *[""] * is_change_stored]:
        with pytest.raises((ValueError, OSError), match="copy" if options else "original"):
            run_check("data", chain, options)


def test_known_peers_replace_departed_founders(run_loom, create_stored_chain, monkeypatch):
    def poll_known_peer(genesis, peers):
        return {peer.transport_key: 9 for peer in peers if peer.transport_key == bytes(32)}

    chain = create_stored_chain()
    known = KnownMesh(chain.genesis.seed, 9, bytes(32), ((bytes(32), ("127.0.0.1", 9)),))
    chain.directory.known_mesh_path.write_bytes(msgspec.json.encode(_add_checksum(known)))
    monkeypatch.setattr(doctor, "poll_peers", poll_known_peer)
    assert run_check("peers", chain).level == "ok"


def test_disk_check_measures_the_disk_of_a_linked_store(run_loom, create_stored_chain, monkeypatch):
    chain, target = create_stored_chain(), Path("full-disk").resolve()
    store_path = chain.directory.store_path
    shutil.move(store_path, target)
    store_path.symlink_to(target)
    assert run_check("disk", chain).level == "ok"
    monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=2**50 * (path.resolve() != target)))
    assert run_check("disk", chain).level != "ok"


def test_version_check_names_the_protocol_version_of_the_chain(run_loom, create_stored_chain):
    chain = create_stored_chain().append_epochs(2)
    (line,) = [line for line in run_loom("steer show", chain.directory.path).stdout.splitlines() if "Protocol" in line]
    assert f"protocol version {line.split()[-1]} of run" in run_check("version", chain).text


@pytest.mark.parametrize(
    ("options", "level", "advice"),
    [("", "ok", "fast enough to earn credit"), ("--cpu-share 0.5", "warn", "so raise --cpu-share")],
)
def test_speed_is_compared_with_the_tasks_of_the_running_mesh(
    run_loom, create_stored_chain, monkeypatch, options, level, advice
):
    monkeypatch.setattr(doctor, "query_tasks", lambda *_: TaskReport(sequence_count=80, epoch_milliseconds=10_000))
    monkeypatch.setattr(doctor.Doctor, "_measure_task_seconds", lambda self, config, settings, count: count / 10)
    arguments = [
        "doctor",
        "--device=numpy",
        f"--data-directory={create_stored_chain().directory.path}",
        *options.split(),
    ]
    checks = doctor.Doctor(create_parser("doctor").parse_args(arguments)).iterate_checks()
    *_, finding = (check() for name, check in checks if name in ("self-test", "version", "memory", "speed"))
    assert finding.level == level and finding.text.endswith(advice)


@pytest.mark.parametrize(("speed", "expected"), [(1000, "fast enough"), (10, "epochs will follow most members' speed")])
def test_fixed_task_is_compared_with_the_forecast_epoch(run_loom, monkeypatch, speed, expected):
    mesh = "[mesh]\nuplink_bits_per_second = 20_000_000\ndaily_traffic_bytes = 1_000_000_000\n"
    Path("run.toml").write_text(f"node_tokens_per_second = 500\n{mesh}")
    for index in range(2):
        assert run_loom(f"keygen --data-directory node{index} --advertise 127.0.0.1:{index + 1}").exit_status == 0
    assert run_loom("init run.toml node0/member.json node1/member.json").exit_status == 0
    monkeypatch.setattr(doctor, "query_tasks", lambda *_: None)
    monkeypatch.setattr(doctor.Doctor, "_measure_task_seconds", lambda self, config, _, count: 128 * count / speed)
    arguments = ["doctor", "--device=numpy", "--data-directory=node0", "--genesis=genesis.json"]
    checks = doctor.Doctor(create_parser("doctor").parse_args(arguments)).iterate_checks()
    *_, finding = (check() for name, check in checks if name in ("self-test", "version", "memory", "speed"))
    assert expected in finding.text


def test_disk_check_uses_the_steered_final_epoch(run_loom, create_stored_chain):
    chain, steering = create_stored_chain(final_epoch=100), Steering(1, 0, ChangeTraining(final_epoch=5000))
    signature = chain.keys[0].sign_message(build_steering_message(chain.genesis.run_id, steering))
    chain.append_epoch(body=(replace(steering, signatures=((0, signature),)),))
    assert "for 5,000 epochs" in run_check("disk", chain.append_epochs(4)).text


def test_steered_data_is_described_without_unset_fields():
    assert "UNSET" not in describe_change(ChangeTraining(data=DataConfig(seed=7)))
