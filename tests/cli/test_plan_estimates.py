import math
import re
import shutil
from pathlib import Path

import pytest

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.planner import create_plan
from loom_mesh.cli.files import write_json
from loom_mesh.cli.forecast import estimate_join_seconds, estimate_run
from loom_mesh.cli.resources import estimate_memory_needs
from loom_mesh.learning.epoch_settings import EpochSettings, split_payload
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.training_config import TrainingConfig


# The simulated means of journal/time-to-loss.md.
@pytest.mark.parametrize(
    ("node_count", "settings", "measured_seconds"),
    [
        (64, {"payload_bytes": 8000}, 9.9),
        (512, {"payload_bytes": 6000}, 13.1),
        (512, {"payload_bytes": 6000, "max_fan_in": 8}, 13.8),
    ],
)
def test_forecast_does_not_understate_measured_epoch_times(node_count, settings, measured_seconds):
    config = RunConfig(mesh=MeshConfig(task_seconds=8, final_epoch=800, **settings))
    assert 0.9 < estimate_run(config, create_plan(config, node_count), 5000).epoch_seconds / measured_seconds < 1.2


@pytest.mark.parametrize(("node_count", "setting"), [(512, "payload_bytes = 12000"), (4000, "payload_bytes = 8000")])
def test_plan_and_init_refuse_settings_that_exceed_the_cap_in_simulations(run_loom, node_count, setting):
    Path("large.toml").write_text(f"[mesh]\nexpected_node_count = {node_count}\n{setting}\n")
    assert run_loom("keygen --name ada --data-directory ada --advertise 192.0.2.1:7000").exit_status == 0
    for command in ("plan large.toml", "init large.toml ada/member.json --output-directory large"):
        result = run_loom(command)
        assert result.exit_status == 2 and "raise mesh.traffic_fraction" in result.stderr
    assert not Path("large").exists()


@pytest.mark.parametrize("node_count", [1, 64, 512, 1400, 4000])
def test_plan_accepts_the_defaults(run_loom, node_count):
    Path("default.toml").write_text("")
    assert run_loom(f"plan default.toml --node-count {node_count}").exit_status == 0


def test_migrate_refuses_a_config_that_overfills_the_window(run_loom, create_stored_chain):
    chain = create_stored_chain().append_epochs(1)
    shutil.copytree(chain.directory.path, "ada")
    write_json(Path("0.json"), chain.genesis.members[0])
    settings = Path("run.toml").read_text().replace("traffic_fraction = 0.8", "traffic_fraction = 0.245")
    Path("large.toml").write_text(settings + "expected_node_count = 1000\n")
    result = run_loom("migrate --device numpy ada --members 0.json --config large.toml")
    assert result.exit_status == 2 and "raise mesh.traffic_fraction" in result.stderr
    assert Path("ada/genesis.json").read_bytes() == chain.directory.genesis_path.read_bytes()


@pytest.mark.parametrize(
    ("sequence_count", "task_seconds", "expected"),
    [
        (1, 0.0066, "128 tokens: 26 ms at 5,000 tokens/s\n"),
        (8, 0.25, "1,280 tokens: 0.3 s at 5,000 tokens/s; 1,024 until"),
        (8, 100, "499,968 tokens: 100.0 s at 5,000 tokens/s; 1,024 until"),
        (80, 0.01, "128 tokens: 26 ms at 5,000 tokens/s; 10,240 until"),
    ],
)
def test_task_has_whole_sequences_within_the_limits_of_the_chain(
    run_loom, monkeypatch, sequence_count, task_seconds, expected
):
    monkeypatch.setattr("loom_mesh.cli.run_file.estimate_tokens_per_second", lambda model: 5000)
    Path("run.toml").write_text(f"training.sequence_count = {sequence_count}\nmesh.task_seconds = {task_seconds}\n")
    assert run_loom("keygen --name ada --data-directory ada --advertise 192.0.2.1:7000").exit_status == 0
    assert expected in run_loom("plan run.toml --node-count 1").stdout
    assert expected in run_loom("init run.toml ada/member.json").stdout


def test_memory_estimate_covers_the_measured_peak_at_the_largest_preset():
    config = RunConfig(model=MODEL_PRESETS["1.3b"], training=TrainingConfig(sequence_count=5))
    needs = estimate_memory_needs(config, EpochSettings(64, 14, *split_payload(20_000_000, 64, 14, 2), 5))
    host_bytes = 11.24e9 + 1e9  # By benchmarks/gpu_mock.py, whose runtime is smaller than CUDA's.
    assert host_bytes <= needs.gpu_node_host_bytes < 1.1 * host_bytes
    assert 8.58e9 <= needs.gpu_bytes < 10e9


def test_join_time_is_bounded_by_the_downlink(run_loom):
    config = RunConfig(model=MODEL_PRESETS["1.3b"], training=TrainingConfig(sequence_count=5))
    plan = create_plan(config, 512)
    weight_bytes = 2 * config.model.parameter_count
    assert (
        weight_bytes / plan.uplink_bytes_per_second
        < estimate_join_seconds(config, plan, estimate_run(config, plan, 5000))
        < math.inf
    )
    seconds = [
        estimate_join_seconds(config, plan, estimate_run(config, plan, 5000), rate) for rate in (1e3, 1e7, 1e9, 1e10)
    ]
    assert math.inf == seconds[0] > seconds[1] > weight_bytes / 1e7 and seconds[1] > seconds[2] == seconds[3]
    assert re.search("time to join .* downlink of 400.0 kbit/s", run_loom("plan run.toml --node-count 4").stdout)
    assert re.search(
        "join +never.* downlink of 8 bit/s", run_loom("plan run.toml --node-count 4 --downlink 8bit").stdout
    )


@pytest.mark.parametrize(
    ("settings", "expected"), [("", "at 19,666 tokens/s"), ("node_tokens_per_second = 30_000", "at 30,000 tokens/s")]
)
def test_plan_and_init_assume_the_speed_for_which_the_task_is_sized(run_loom, settings, expected):
    Path("run.toml").write_text(f"{settings}\nmesh.expected_node_count = 1\n")
    assert run_loom("keygen --name ada --data-directory ada --advertise 192.0.2.1:7000").exit_status == 0
    assert expected in run_loom("plan run.toml").stdout
    assert expected in run_loom("init run.toml ada/member.json").stdout


def test_genesis_has_the_plan_of_its_settings(run_loom):
    Path("run.toml").write_text("mesh.expected_node_count = 16\nmesh.daily_traffic_bytes = 100_000_000\n")
    assert run_loom("keygen --name ada --data-directory ada --advertise 192.0.2.1:7000").exit_status == 0
    assert run_loom("init run.toml ada/member.json").exit_status == 0
    assert run_loom("plan genesis.json") == run_loom("plan run.toml")


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ("training.sequence_count = 8\nmesh.task_seconds = 100", "at 19,666 tokens/s"),
        ("node_tokens_per_second = 90_000", "at 90,000 tokens/s"),
    ],
    ids=["stated size", "stated speed"],
)
def test_genesis_of_a_fixed_task_has_the_plan_of_its_settings(run_loom, settings, expected):
    Path("run.toml").write_text(f"{settings}\nmesh.expected_node_count = 1\n")
    assert run_loom("keygen --name ada --data-directory ada --advertise 192.0.2.1:7000").exit_status == 0
    assert run_loom("init run.toml ada/member.json").exit_status == 0
    assert (result := run_loom("plan genesis.json")).stdout == run_loom("plan run.toml").stdout
    assert expected in result.stdout


def test_plan_refuses_shards_whose_vocabulary_exceeds_the_model(run_loom):
    Path("a.py").write_text("value = 1\n" * 1000)
    assert run_loom("data prepare a.py --output-directory shards").exit_status == 0
    Path("run.toml").write_text('model.vocabulary_size = 128\n[data]\nsource = "shards"\nlocation = "shards"\n')
    result = run_loom("plan run.toml --node-count 1")
    assert result.exit_status == 2 and "vocabulary_size" in result.stderr
