import pytest

from experiments.overlay.model.report import create_report
from experiments.overlay.model.settings import Settings
from experiments.overlay.model.world import World


def run_model(**settings):
    world = World(Settings(**{"node_count": 64, "fault_epoch": 4, "epoch_count": 6} | settings))
    world.run()
    return create_report(world)


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"hostile": "accept"},
        {"crashed_share": 0.15},
        {"restarted_share": 0.15, "loss_rate": 0.05},
        {"era_epoch": 8, "opening_epoch_count": 4, "epoch_count": 9},
    ],
    ids=str,
)
def test_mesh_merges_within_the_cap(settings):
    report = run_model(**settings)
    assert len(report.views) >= settings.get("epoch_count", 6)
    assert report.overrun_count == 0
    assert min(report.merged_shares) == 1


def test_default_block_follows_two_equivocating_leaders_within_the_cap():
    report = run_model(leaders="equivocate")
    assert report.views[:6] == [0, 0, 0, 2, 0, 0]
    assert report.overrun_count == 0


@pytest.mark.parametrize("node_count", [16, 64])
def test_bare_quorum_with_one_public_node_finalizes_at_the_rate_of_a_pause(node_count):
    report = run_model(node_count=node_count, public_count=1, has_bare_quorum=True, epoch_count=5, max_seconds=2000)
    assert len(report.views) >= 5
    assert report.max_renewed_bytes < 81_356


def test_bare_quorum_needs_escalation():
    settings = {"has_bare_quorum": True, "fault_epoch": 2, "epoch_count": 3, "max_seconds": 900}
    assert len(run_model(**settings).views) >= 3
    assert len(run_model(**settings, has_escalation=False).views) < 3
