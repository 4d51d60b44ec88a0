"""Answers about an epoch that is old, or whose block lacks an update."""

import os

import pytest


@pytest.mark.parametrize(
    ("age_seconds", "options", "has_warning"),
    [(0, "", False), (600, "", True), (9000, "", True), (9000, "--last-epoch 2", False)],
)
def test_latest_epoch_of_an_idle_directory_has_a_warning(run_loom, stored_chain, age_seconds, options, has_warning):
    stored_chain.archive.store.close()
    for path in stored_chain.directory.store_path.rglob("*"):
        os.utime(path, (modification_time := path.stat().st_mtime - age_seconds, modification_time))
    for _ in range(2):  # Reading the store does not hide its age.
        result = run_loom(f"credits {options}", stored_chain.directory.path)
        assert (result.exit_status, "may have epochs after 6" in result.stderr) == (0, has_warning)


@pytest.mark.parametrize(("forged_group", "exit_status"), [(None, 0), (1, 1)])
def test_omitted_update_replays_through_the_next_merged_one(run_loom, create_stored_chain, forged_group, exit_status):
    chain = create_stored_chain()
    chain.append_epoch(contributors=((), ()), forged_group=forged_group)
    command = "replay --device numpy --epoch 1 --group 1"
    assert "no merged update" in run_loom(command, chain.directory.path).stderr
    chain.append_epoch()
    result = run_loom(command, chain.directory.path)
    assert (result.exit_status, "passes into epoch 2" in result.stdout) == (exit_status, not exit_status)
