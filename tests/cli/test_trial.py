import pytest


@pytest.mark.slow
def test_trial_prints_falling_losses_that_do_not_depend_on_the_workers(run_loom):
    result = run_loom("trial run.toml --group-count 5 --epochs 20 --workers 1")
    rows = [line.split() for line in result.stdout.splitlines()[-10:]]
    assert (result.exit_status, result.stdout.split()[:2]) == (0, ["Groups", "5"])
    assert rows[-1][:2] == ["20", f"{20 * 5 * 4 * 32:,}"]
    assert float(rows[-1][-1]) < float(rows[0][-1]) - 1
    assert run_loom("trial run.toml --group-count 5 --epochs 20 --workers 2").stdout == result.stdout


@pytest.mark.parametrize(
    ("options", "message"),
    [("--group-count 2", "pass --epochs"), ("--epochs 2", "pass --node-count"), ("--group-count 999", "group_count")],
)
def test_trial_names_a_missing_or_invalid_setting(run_loom, options, message):
    result = run_loom(f"trial run.toml {options}")
    assert result.exit_status == 2
    assert message in result.stderr
