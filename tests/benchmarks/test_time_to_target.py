import pytest

from benchmarks import time_to_target
from loom_mesh.chain.planner import create_plan
from loom_mesh.cli.cluster import read_scenario

CASES = time_to_target.load_cases(time_to_target.SETTINGS_PATH)
REPORT = {
    "time_to_target_seconds": {"1.688": 20.5},
    "promises": {"P1": True, "P5": True},
    "unexpected_exits": [],
    "validation_losses": [1.9, 1.688, 1.6],
    "epoch_durations_seconds": [10.5, 10.0, 10.4],
    "replayed_update_count": 6,
    "median_task_seconds": 2.0,
    "merged_token_count": 360_000,
    "merged_tokens_per_second": 11_650.5,
    "max_literal_traffic_fraction": 0.0175,
    "payload_share": 0.7,
    "median_epoch_seconds": 10.4,
    "max_epoch_seconds": 10.5,
    "roofline_epoch_seconds": 8.0,
    "view_change_count": 0,
}


@pytest.mark.parametrize("name", CASES)
def test_case_is_a_valid_scenario_within_the_traffic_cap(name):
    scenario = read_scenario(time_to_target.SCENARIO_PATH, CASES[name])
    assert create_plan(scenario, scenario.node_count).traffic_cap_bytes == 81_356
    assert (scenario.time_compression, scenario.mesh.uplink_bits_per_second) == (1, None)
    assert (scenario.hostile.share, scenario.churn.rate_per_hour) == (0.1, 0.3)


def test_printed_row_ends_at_the_first_epoch_with_the_target_loss(capsys):
    time_to_target.print_row(time_to_target.summarize_report(REPORT))
    (row,) = time_to_target.parse_rows(capsys.readouterr().out)
    assert (row["seconds"], row["epochs"], row["curve"]) == ("20.5", "2", "10:1.900,20:1.688")
    assert (row["core_tokens/s"], row["epoch/roofline"], row["promises"]) == ("30000", "1.30", "kept")


def test_missed_target_gives_a_lower_bound():
    assert time_to_target.summarize_report(REPORT | {"time_to_target_seconds": {"1.44": None}})["seconds"] == ">30"


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"promises": {"P1": True, "P5": False}}, "P5"),
        ({"max_literal_traffic_fraction": 0.02}, "traffic"),
        ({"unexpected_exits": ["node3"]}, "exit"),
    ],
)
def test_failed_run_has_no_time(fields, expected):
    summary = time_to_target.summarize_report(REPORT | fields)
    assert (summary["seconds"], summary["promises"]) == ("-", expected)
