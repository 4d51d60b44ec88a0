import errno
import json
import re
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from loom_mesh.chain.genesis import Genesis
from loom_mesh.cli import plan
from loom_mesh.cli.files import read_json
from loom_mesh.cli.main import COMMANDS


@pytest.fixture
def initialized_run(run_loom):
    """A genesis with ada, and a ticket for bob. No node is started."""
    for command in (
        "keygen --name ada --advertise 127.0.0.1:7470 --data-directory ada",
        "keygen --name bob --data-directory bob",
        "init run.toml ada/member.json",
        "admit bob/member.json",
    ):
        assert run_loom(command).exit_status == 0


@pytest.mark.parametrize("command", COMMANDS)
def test_every_command_has_help(run_loom, command):
    assert run_loom(f"{command} --help").stdout.startswith(f"usage: loom {command}")


def test_status_imports_no_numerical_library():
    code = "import sys, loom_mesh.cli.main, loom_mesh.cli.status; print({'numpy', 'numba', 'torch'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "set()"


def test_bom_crlf_and_blank_lines_change_nothing(run_loom):
    Path("ré glage.toml").write_bytes(b"\xef\xbb\xbf" + Path("run.toml").read_bytes().replace(b"\n", b"\r\n\r\n"))
    expected = run_loom("plan --node-count 16 run.toml")
    assert "quorum 11" in expected.stdout
    assert run_loom("plan --node-count 16", "ré glage.toml") == expected


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (b"[mesh]\nfinal_epochs = 3", "unknown field 'mesh.final_epochs'; did you mean 'final_epoch'?"),
        (b"zzz = 3", "unknown field 'zzz'; expected one of data, "),
        (b"[mesh]\npipeline_depth = 4", "mesh.pipeline_depth=4 is invalid: expected `int` <= 3"),
        (b"[model]\nwidth = '128'", "model.width='128' is invalid: expected `int`, got `str`"),
        (b"[model]\nwidth = 100", "model: width=100 must be a multiple of twice head_count=4"),
        (b"[data]\nsource = 'files'", "data.source='files' is invalid: expected 'directory' or 'shards'"),
        (b"[mesh]\ntraffic_fraction = 0.001", "the traffic cap of 4067 leaves"),
        (b"node_tokens_per_second = 9\n[training]\nlocal_step_count = 3", "conflicts with training.local_step_count"),
        (b"\n[mesh\n", "is not valid TOML: Expected ']' at the end of a table declaration (at line 2"),
        ("name = 'a'".encode("utf-16"), "save it as UTF-8"),
    ],
)
def test_invalid_configuration_names_the_field_and_values(run_loom, content, expected):
    Path("bad.toml").write_bytes(content)
    result = run_loom("plan bad.toml --node-count 16")
    assert result.exit_status == 2
    assert expected in result.stderr


@pytest.mark.parametrize(("settings", "expected_speed"), [("", 19_700), ("node_tokens_per_second = 90_000", 90_000)])
def test_task_fills_the_link_time_unless_its_size_is_set(run_loom, initialized_run, settings, expected_speed):
    assert read_json(Path("genesis.json"), Genesis).config.training.local_step_count == 2
    Path("sized.toml").write_text(settings)
    assert run_loom("init sized.toml ada/member.json --output-directory sized").exit_status == 0
    genesis = read_json(Path("sized/genesis.json"), Genesis)
    token_count = genesis.config.training.get_task_token_count(genesis.config.model)
    assert token_count / (2 * genesis.plan.roofline_epoch_seconds) == pytest.approx(expected_speed, rel=0.02)
    assert bool(genesis.config.mesh.max_task_seconds) == (not settings)
    option = f"--tokens-per-second {expected_speed}" if settings else ""  # A genesis stores only the fixed size.
    assert run_loom("plan sized.toml --node-count 1") == run_loom(f"plan sized/genesis.json {option}")


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ("", "limited by uplinks"),
        ("training.sequence_count = 1000", "25.6 s, limited by computation"),
        ("mesh.daily_traffic_bytes = 10_000_000", "limited by mesh.daily_traffic_bytes"),
    ],
)
def test_plan_names_what_limits_the_epoch_time(run_loom, settings, expected):
    Path("run.toml").write_text(f"mesh.pipeline_depth = 3\n{settings}\n")
    assert expected in run_loom("plan run.toml --node-count 64 --tokens-per-second 5000").stdout


def test_plan_accepts_a_scenario(run_loom):
    Path("scenario.toml").write_text("node_count = 32\nseed = 1\nduration_epochs = 10\n")
    assert "32 nodes, quorum 22" in run_loom("plan scenario.toml").stdout
    assert "7 nodes, quorum 5" in run_loom("plan scenario.toml --node-count 7").stdout


def test_signal_inside_a_compiled_kernel_counts_as_an_interruption(run_loom, monkeypatch):
    def run_command(arguments):
        try:
            signal.raise_signal(signal.SIGTERM)
        except KeyboardInterrupt as error:
            raise SystemError("returned a result with an exception set") from error

    monkeypatch.setattr(plan, "run_command", run_command)
    assert run_loom("plan run.toml") == (130, "", "")


def test_plan_shows_the_run_bound_and_the_groups_of_other_hostile_bounds(run_loom):
    Path("run.toml").write_text("mesh.final_epoch = 1000\n")
    lines = [" ".join(line.split()) for line in run_loom("plan run.toml --node-count 64").stdout.splitlines()]
    assert "in 50,000 epochs 0.004, at any registry size" in lines
    assert {"0 64 of up to 1 nodes, threshold 1", "0.15 4 of up to 16 nodes, threshold 9"} <= set(lines)


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("keygen --data-directory ada", "already exists"),
        ("keygen --advertise 255.255.255.255:7470", "peers cannot send to '255.255.255.255:7470'"),
        ("keygen --advertise 0.1.2.3:7470", "peers cannot send to '0.1.2.3:7470'"),
        ("keygen --advertise 0.0.0.0:7470", "peers cannot send to '0.0.0.0:7470'"),
        ("keygen --name " + "n" * 33, "length <= 32"),
        ("init run.toml ada/member.json", "genesis.json already exists"),
        ("init run.toml bob/member.json --output-directory other", "at least one must be reachable"),
        ("init run.toml absent.json --output-directory other", "absent.json: No such file"),
        ("plan run.toml", "set it or pass --node-count"),
        ("plan genesis.json --node-count 99999", "mesh.expected_node_count=99999 is invalid"),
        ("node", "node.key is missing"),
        ("node --data-directory ada", "pass --ticket FILE or --genesis FILE"),
        ("node --data-directory bob --genesis genesis.json", "not in the genesis"),
        ("node --data-directory ada --ticket bob/member.ticket.json", "differs from this node's"),
        ("node --data-directory ada --genesis genesis.json --peer 127.0.0.1:7471", "pass KEY@HOST:PORT"),
        ("node --data-directory bob --genesis bob/member.ticket.json", "is not a genesis file"),
        ("node --data-directory ada --ticket genesis.json", "is not a ticket file"),
        ("node --uplink 20", "such as 500kbit or 20Mbit"),
        ("status", "no node is running"),
        ("verify ada", "neither an http:// URL nor a directory with a genesis.json"),
    ],
)
def test_mistake_is_explained_and_changes_no_key(run_loom, initialized_run, command, expected):
    keys = {path: path.read_bytes() for path in Path().rglob("*.key")}
    result = run_loom(command)
    assert result.exit_status == 2
    assert expected in result.stderr
    assert {path: path.read_bytes() for path in Path().rglob("*.key")} == keys


def test_member_file_is_recreated_from_a_restored_key(run_loom, initialized_run):
    expected = Path("bob/member.json").rename("expected.json").read_bytes()
    run_loom("keygen --name bob --data-directory bob --reuse-key")
    assert Path("bob/member.json").read_bytes() == expected


def test_new_identity_does_not_replace_a_missing_key(run_loom, initialized_run):
    Path("ada/genesis.json").write_bytes(Path("genesis.json").read_bytes())
    Path("ada/node.key").unlink()
    result = run_loom("keygen --data-directory ada")
    assert (result.exit_status, "restore the key" in result.stderr, Path("ada/node.key").exists()) == (2, True, False)


def test_damaged_stored_genesis_names_its_repair(run_loom, initialized_run):
    Path("ada/genesis.json").write_text("{")
    assert "delete it and pass" in run_loom("node --data-directory ada --genesis genesis.json").stderr


def test_full_disk_at_the_start_names_the_file(run_loom, initialized_run, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr("os.fsync", fail_sync)
    assert "genesis.json: No space left" in run_loom("node --data-directory ada --genesis genesis.json").stderr


def test_newer_genesis_is_reported_as_a_version_mismatch(run_loom, initialized_run):
    genesis = {"new_field": 1} | json.loads(Path("genesis.json").read_text()) | {"version": 99}
    Path("genesis.json").write_text(json.dumps(genesis))
    result = run_loom("doctor --device numpy --data-directory ada --genesis genesis.json")
    assert result.exit_status == 1
    assert re.search("version=99 is invalid: expected [0-9]+; install the release", result.stdout)


@pytest.mark.slow
def test_prepared_data_is_pinned_in_the_genesis(run_loom, initialized_run):
    Path("code").mkdir()
    for index in range(40):
        Path(f"code/module_{index}.py").write_text(f"value_{index} = {index}\n" * 500)
    output = run_loom("data prepare code --output-directory shards").stdout
    Path("shards.toml").write_text(settings := output[output.index("[model]") :], encoding="utf-8")
    assert run_loom("init shards.toml ada/member.json --output-directory other").exit_status == 0
    data = json.loads(Path("other/genesis.json").read_bytes())["config"]["data"]
    assert tomllib.loads(settings)["data"].items() <= data.items()
    (shard_path,) = Path("shards/shards").iterdir()
    shard_path.write_bytes(shard_path.read_bytes().replace(b"value_7 ", b"value_8 ", 1))
    result = run_loom("doctor --device numpy --data-directory ada --genesis other/genesis.json --outbound-only")
    assert re.search(f"FAIL +data .*{shard_path.name} is corrupt", result.stdout)
    Path("shards").rename("moved")
    assert (
        "as --training-data"
        in run_loom("doctor --device numpy --data-directory ada --genesis other/genesis.json --outbound-only").stdout
    )
