"""A newcomer joins the successor of a run whose old entries no node holds. A segment has 16 epochs here."""

import pytest

from loom_mesh.api.status import describe_activity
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


def test_status_names_the_old_epochs_for_which_a_newcomer_waits(simulation):
    core = simulation.admit_host().process.core
    assert simulation.run_to_epoch(30)
    assert core.get_status().phase == "registering"
    assert "old epochs" in describe_activity(core.get_status())


def test_lost_segments_together_delay_a_join_no_longer_than_one(simulation, request):
    first_epoch = simulation.monitor.latest_state.epoch
    assert wait_for_registration(simulation, simulation.admit_host())
    reason = "each further holding that no peer serves takes its own timeout of eight epochs"
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert simulation.monitor.latest_state.epoch - first_epoch < MAX_JOIN_EPOCHS
