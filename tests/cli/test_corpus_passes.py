"""`loom plan` and `loom init` report how often a run reads its data."""

from pathlib import Path

import pytest

MIXTURE = 'mixture = [{ directory = "small", weight = 1 }, { directory = "large", weight = 3 }]'


@pytest.fixture
def run_commands(run_loom):
    """Tasks have 128 tokens. The small shards have 1,900 training tokens, and the large ones 95,000."""
    settings = Path("run.toml").read_text()
    assert run_loom("keygen --name ada --data-directory ada --advertise 192.0.2.1:7000").exit_status == 0
    for name, byte_count in [("small", 1999), ("large", 99_999)]:
        Path(name).mkdir()
        Path(name, "text.txt").write_text("x" * byte_count)
        assert run_loom(f"data prepare {name} --output-directory shards/{name}").exit_status == 0

    def run_plan_and_init(data_settings, final_epoch):
        Path("run.toml").write_text(f"{settings}final_epoch = {final_epoch}\n[data]\n{data_settings}\n")
        return run_loom("plan run.toml --node-count 1"), run_loom("init run.toml ada/member.json")

    return run_plan_and_init


@pytest.mark.parametrize("data", ['"shards"\nlocation = "shards/small"', '"directory"\nlocation = "small"'])
@pytest.mark.parametrize(("final_epoch", "expected"), [(59, "3.97 in 59 epochs"), (1900, "128.00 in 1,900 epochs")])
def test_more_than_four_passes_cause_a_warning(run_commands, data, final_epoch, expected):
    for result in run_commands(f"source = {data}", final_epoch):
        assert result.exit_status == 0 and f"{expected}; the data has 1,900 training tokens" in result.stdout
        assert ("mesh.final_epoch to at most 59" in result.stderr) if final_epoch > 59 else not result.stderr


def test_each_component_of_a_mixture_is_counted_by_its_weight(run_commands):
    for result in run_commands(f'source = "shards"\nlocation = "shards"\n{MIXTURE}', 950):
        assert "16.00 in 950 epochs; 'small'" in result.stdout and "0.96 in 950 epochs; 'large'" in result.stdout
        assert "repeats 'small' 16.0 times" in result.stderr and "large" not in result.stderr


def test_plan_works_before_its_data_exists(run_commands):
    result, _ = run_commands('source = "shards"\nlocation = "missing"', 10)
    assert result.exit_status == 0 and "unknown: " in result.stdout and "missing is not a directory" in result.stdout
