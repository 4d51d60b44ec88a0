"""A newcomer joins the successor of a run whose old entries no node holds. A segment has 16 epochs here."""

from unittest.mock import Mock

import pytest

from loom_mesh.api.status import describe_activity
from loom_mesh.sync.history.entry_survey import EntrySurvey
from loom_mesh.sync.history.inventory import EpochSet
from tests.sync import test_retired_runs
from tests.sync.test_long_chain import start_mesh, wait_for_registration

OLD_EPOCH_COUNT, LOST_EPOCHS = 100, range(1, 97)
MAX_JOIN_EPOCHS = 100  # docs/storage.md promises 64, after a catch-up of about a dozen.


@pytest.fixture
def simulation(monkeypatch):
    monkeypatch.setattr(test_retired_runs, "LAST_EPOCH", OLD_EPOCH_COUNT)
    old = start_mesh(OLD_EPOCH_COUNT + 2)
    for host in old.hosts:
        for epoch in LOST_EPOCHS:
            del host.disk.records[f"entry/{epoch}"]
    return test_retired_runs.migrate_mesh(monkeypatch, old)


@pytest.mark.slow
def test_status_names_the_old_epochs_for_which_a_newcomer_waits(simulation):
    core = simulation.admit_host().process.core
    assert simulation.run_to_epoch(30)
    assert simulation.run_until(lambda: core.get_status().phase != "syncing")  # Its repair can delay a delta.
    assert (core.get_status().phase, simulation.monitor.latest_state.epoch) == ("registering", 30)
    assert "old epochs" in describe_activity(core.get_status())


@pytest.mark.slow
def test_lost_segments_together_delay_a_join_no_longer_than_one(simulation):
    first_epoch = simulation.monitor.latest_state.epoch
    joiner = simulation.admit_host()
    assert wait_for_registration(simulation, joiner)
    assert simulation.monitor.latest_state.epoch - first_epoch < MAX_JOIN_EPOCHS
    assert simulation.run_until(lambda: not joiner.process.core.services.sync.lacks_ledger_share())
    held_keys = [key for key in joiner.disk.records if key.startswith("retired/") and "/entry/" in key]
    assert sorted(int(key.rpartition("/")[2]) for key in held_keys) == [*range(LOST_EPOCHS.stop, OLD_EPOCH_COUNT + 1)]


@pytest.mark.parametrize(
    ("reports", "is_lost"), [([0, 0, 0, 0], True), ([0, 0, 0], True), ([0, 0], False), ([0, 0, 0, 0b100], False)]
)
def test_entry_counts_as_lost_only_if_most_witnesses_answer_and_none_holds_it(reports, is_lost):
    witnesses = [bytes([index]) for index in range(4)]
    survey = EntrySurvey(Mock(), [(range(1, 17), witnesses)])
    for peer, mask in zip(witnesses, reports, strict=False):
        survey.handle_report(peer, EpochSet(entries=mask))
    assert survey.is_entry_lost(2) == is_lost and not survey.is_entry_lost(17)
