import json
import re
from pathlib import Path

import pytest
from msgspec.structs import asdict

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.planner import create_epoch_settings, create_plan
from loom_mesh.chain.task_sizes import MAX_TASK_SIZE_RATIO, estimate_min_task_seconds, limit_task_sizes
from loom_mesh.cli.forecast import estimate_run
from loom_mesh.cli.resources import estimate_memory_needs
from loom_mesh.cli.run_file import read_run_config
from loom_mesh.cli.speedup_model import estimate_pace_share, estimate_token_ratio
from loom_mesh.learning.model_config import MODEL_PRESETS


def forecast_large_run(directory, node_count, tokens_per_second=5000, settings=None, **mesh):
    path = directory / "large.toml"
    values = {f"model.{name}": value for name, value in asdict(MODEL_PRESETS["1.3b"]).items() if value}
    values |= {f"mesh.{name}": value for name, value in mesh.items()} | {"mesh.uplink_bits_per_second": 20e6}
    path.write_text("".join(f"{name} = {json.dumps(value)}\n" for name, value in (values | (settings or {})).items()))
    config = read_run_config(path, node_count=node_count)
    plan = create_plan(config, node_count)
    return config, plan, estimate_run(config, plan, tokens_per_second)


# Runs of the 1M model without a network, from journal/time-to-loss.md.
@pytest.mark.parametrize(
    ("group_count", "payload_bytes", "task_token_count", "epoch_count", "era_epochs", "speedup"),
    [
        (3, 8000, 2560, 1000, 256, 1.45),
        (3, 4000, 2560, 1000, 256, 1.16),
        (3, 16_000, 2560, 1000, 256, 1.68),
        (6, 8000, 2560, 1000, 256, 2.43),
        (12, 8000, 3072, 1200, 256, 3.81),
        (64, 8000, 512, 1600, 256, 14.0),
        (64, 8000, 3200, 620, 256, 7.55),
        (12, 12_000, 3072, 1200, 256, 4.44),
        (12, 4000, 2048, 2400, 256, 3.31),
        (64, 12_000, 3200, 620, 256, 8.94),
        (4, 8000, 2048, 640, 128, 1.65),
        (20, 6000, 3328, 384, 128, 2.84),
        (64, 6000, 3328, 840, 128, 6.13),
    ],
)
def test_learner_model_matches_measured_speedups(
    group_count, payload_bytes, task_token_count, epoch_count, era_epochs, speedup
):
    target_count = speedup * task_token_count * epoch_count
    ratio = estimate_token_ratio(group_count, task_token_count, payload_bytes / 1_016_960, era_epochs, target_count)
    assert group_count / ratio == pytest.approx(speedup, rel=0.1)


@pytest.mark.parametrize(("node_count", "min_token_count"), [(300, 3e9), (4000, 30e9)])
def test_large_run_trains_for_most_of_its_epoch(tmp_path, node_count, min_token_count):
    config, plan, forecast = forecast_large_run(tmp_path, node_count)
    assert estimate_memory_needs(config, create_epoch_settings(config, plan.exchange)).gpu_node_host_bytes <= 13e9
    assert min_token_count <= forecast.tokens_per_day < 86_400 * 5000 * plan.group_count
    assert plan.windows.find_fullest().total_bytes <= plan.usable_traffic_bytes


def test_tuned_run_reaches_the_target_sooner_than_one_with_the_untuned_payload_or_task(tmp_path):
    seconds = forecast_large_run(tmp_path, 4000)[2].target_seconds
    assert 1.1 * seconds < forecast_large_run(tmp_path, 4000, payload_bytes=5_000_000)[2].target_seconds
    for task_seconds in (2, 300):
        assert 1.1 * seconds < forecast_large_run(tmp_path, 4000, task_seconds=task_seconds)[2].target_seconds


def test_lower_daily_traffic_is_kept_with_a_smaller_payload_and_costs_time(tmp_path):
    _, previous_plan, previous = forecast_large_run(tmp_path, 300)
    for daily_bytes in (50_000_000_000, 10_000_000_000):
        _, plan, forecast = forecast_large_run(tmp_path, 300, daily_traffic_bytes=daily_bytes)
        assert forecast.epochs_per_day * plan.busiest_node_bytes <= 1.001 * daily_bytes
        assert plan.exchange.payload_bytes < previous_plan.exchange.payload_bytes
        assert forecast.target_seconds > previous.target_seconds
        previous_plan, previous = plan, forecast


def test_stated_speed_fixes_a_task_that_outweighs_the_fixed_work(tmp_path):
    config, _, forecast = forecast_large_run(tmp_path, 300, settings={"node_tokens_per_second": 5000})
    assert (config.mesh.task_seconds, config.mesh.min_task_seconds) == (None, None)
    assert forecast.task_seconds > 0.8 * forecast.epoch_seconds


def test_stated_settings_are_not_tuned(tmp_path):
    config, plan, _ = forecast_large_run(tmp_path, 300, max_payload_bytes=4_000_000, min_task_seconds=20)
    assert (plan.exchange.payload_bytes, config.mesh.min_task_seconds) == (4_000_000, 20)
    assert forecast_large_run(tmp_path, 300, max_task_seconds=30)[0].mesh.min_task_seconds <= 30


@pytest.mark.parametrize("fixed_share", [0, 0.3, 0.6, 0.99, 2])
def test_sizes_that_follow_measured_speeds_keep_many_sequences(tmp_path, fixed_share):
    """A measured speed includes the fixed work of the task, here `fixed_share` of its least duration."""
    config, _, _ = forecast_large_run(tmp_path, 4000)
    seconds, length = estimate_min_task_seconds(config), config.model.sequence_length
    count = configured_count = config.training.sequence_count * seconds / config.mesh.task_seconds
    for _ in range(200):
        speed = count * length / (count * length / 5000 + fixed_share * seconds)
        (count,) = limit_task_sizes([speed * seconds / length], configured_count, is_duration_fixed=False)
    expected_count = max(5000 * (1 - fixed_share) * seconds / length, configured_count / MAX_TASK_SIZE_RATIO)
    assert count >= 5 and count == pytest.approx(expected_count, abs=1.5)


def test_slow_downlinks_limit_the_epoch(tmp_path):
    config, plan, usual = forecast_large_run(tmp_path, 4000)
    slow = estimate_run(config, plan, 5000, plan.uplink_bytes_per_second / 10)
    assert slow.epoch_seconds == slow.epoch_limits["downlinks"] > 2 * usual.epoch_seconds


def test_uneven_speeds_slow_only_groups_with_several_members():
    # journal/task-sizes.md calculates 185 of 256 tokens/s for a threshold of 23 in 43 members.
    large_config = RunConfig(model=MODEL_PRESETS["1.3b"])
    assert estimate_pace_share(create_plan(large_config, 4000)) == pytest.approx(185 / 256, rel=0.03)
    trusted_plan = create_plan(RunConfig(mesh=MeshConfig(max_hostile_fraction=0)), 8)
    assert estimate_pace_share(trusted_plan) == pytest.approx(1, rel=0.01)


def test_plan_prints_the_costs_of_uneven_speeds_and_of_lower_traffic(run_loom):
    Path("default.toml").write_text("")
    output = run_loom("plan default.toml --node-count 64 --tokens-per-second 256").stdout
    assert len(re.findall("to the target", output)) == 4
    assert re.search(r"extrapolated time +[\d.]+ \w+, [\d.]+ times as fast", output)
    assert re.search(r"groups train at \d\d%", output) and len(re.findall("a payload of", output)) == 3
