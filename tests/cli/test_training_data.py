"""The commands' checks of prepared data."""

from pathlib import Path

import pytest

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.planner import create_plan
from loom_mesh.cli.data_locations import read_data_locations, store_data_locations
from loom_mesh.cli.resources import estimate_disk_bytes
from loom_mesh.learning.data.config import DataConfig, DataUnavailableError
from loom_mesh.learning.data.dataset import open_dataset, pin_data_config
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.node.data_directory import DataDirectory

SHORT_MIXTURE = 'mixture = [{directory = "long", weight = 1000}, {directory = "short", weight = 1}]\n'


@pytest.fixture(autouse=True)
def prepare_data(run_loom):
    for name, line_count in (("long", 1000), ("short", 1)):
        Path(f"{name}.txt").write_text("value = 1\n" * line_count)
        assert run_loom(f"data prepare {name}.txt --output-directory data/{name}").exit_status == 0
    run_loom("keygen --data-directory ada --advertise 127.0.0.1:1")


def initialize_run(run_loom, data_settings):
    with open("run.toml", "a") as file:
        file.write(f'[data]\nsource = "shards"\n{data_settings}')
    return run_loom("init run.toml ada/member.json")


def test_init_refuses_a_component_shorter_than_a_sequence(run_loom):
    result = initialize_run(run_loom, f'location = "data"\n{SHORT_MIXTURE}')
    assert (result.exit_status, "'short'" in result.stderr, "add data" in result.stderr) == (2, True, True)


def test_steer_refuses_a_component_shorter_than_a_sequence(run_loom):
    assert initialize_run(run_loom, 'location = "data/long"').exit_status == 0
    Path("new.toml").write_text(f'[data]\nsource = "shards"\nlocation = "data"\n{SHORT_MIXTURE}')
    result = run_loom("steer train --data new.toml --number 1")
    assert (result.exit_status, "'short'" in result.stderr) == (2, True)


def test_doctor_accepts_mirrors_in_place_of_the_operators_directory(run_loom):
    assert initialize_run(run_loom, 'location = "data/long"\nmirrors = ["http://127.0.0.1:1"]').exit_status == 0
    Path("data").rename("elsewhere")
    assert "ok    data" in run_loom("doctor --device numpy --data-directory ada --genesis genesis.json").stdout


def test_disk_estimate_includes_what_a_node_keeps_from_a_mirror():
    local, mirrored = (
        RunConfig(data=DataConfig("shards", "data", mirrors=mirrors), initial_weights_hash="0" * 64)
        for mirrors in ((), ("http://127.0.0.1",))
    )
    local_bytes, mirrored_bytes = (estimate_disk_bytes(item, create_plan(item, 16), 100) for item in (local, mirrored))
    assert mirrored_bytes - local_bytes >= 2**28 + 4 * local.model.parameter_count


@pytest.mark.parametrize(
    ("command", "argument"),
    [
        ("init run.toml ada/member.json --training-data", "http://ada:secret@127.0.0.1/\x1b[2J"),
        ("data prepare --output-directory output", "http://ada:secret@127.0.0.1/\x1b[2J.jsonl"),
    ],
)
def test_typing_error_prints_neither_a_password_nor_a_control_character(run_loom, command, argument):
    message = run_loom(command, argument).stderr
    assert ("127.0.0.1" in message, "secret" in message, "\x1b" in message) == (True, False, False)


def test_init_refuses_a_directory_with_utf_16_text(run_loom):
    Path("windows.py").write_text("value = 1", encoding="utf-16")
    with open("run.toml", "a") as file:
        file.write('[data]\nsource = "directory"\nlocation = "."')
    assert "windows.py is UTF-16" in run_loom("init run.toml ada/member.json").stderr


def test_starting_node_waits_for_a_mirror_at_every_step(run_loom, monkeypatch):
    errors = [DataUnavailableError("status 404"), DataUnavailableError("status 503", is_temporary=True)]

    def fail_to_read(learner):
        raise errors.pop()

    assert initialize_run(run_loom, 'location = "data/long"').exit_status == 0
    monkeypatch.setattr(SketchLearner, "create_initial_checkpoint", fail_to_read)
    monkeypatch.setattr("loom_mesh.node.runtime._MIRROR_RETRY_SECONDS", 0)
    result = run_loom("node --device numpy --no-api --listen 127.0.0.1:0 --data-directory ada --genesis genesis.json")
    assert "error: status 404" in result.stderr


@pytest.mark.parametrize("stored_location", ["data/short", "ada"], ids=["other data", "no data"])
def test_stored_location_without_the_data_does_not_hide_that_of_the_genesis(stored_location):
    config, directory = pin_data_config(DataConfig("shards", "data/long")), DataDirectory(Path("ada"))
    store_data_locations(directory, [stored_location])
    assert open_dataset(config, 256, read_data_locations(directory)).content_hash == config.content_hash


def test_steer_reads_the_tokenizer_of_moved_data(run_loom):
    assert initialize_run(run_loom, 'location = "data/long"').exit_status == 0
    Path("data").rename("moved")
    Path("new.toml").write_text('[data]\nsource = "shards"\nlocation = "moved/long"\n')
    command = "steer train --data new.toml --number 1"
    assert "--training-data" in run_loom(command).stderr
    assert run_loom(command, "--training-data", "moved/long").exit_status == 0
