import pytest

from loom_mesh.sync.catch_up import backpressure
from loom_mesh.testbed.simulator.campaign import ORDINARY_FAMILY, run_seed
from loom_mesh.testbed.simulator.ordinary_events import OrdinaryEventSimulation
from loom_mesh.testbed.simulator.random_scenarios import create_small_config


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(30, 37))
def test_mesh_recovers_from_ordinary_events(seed):
    assert run_seed(ORDINARY_FAMILY, seed).violations == []


def test_invariant_fails_if_a_newcomer_never_votes(monkeypatch):
    def join_late():
        simulation.run_to_epoch(30)
        simulation.admit_host()
        simulation.admit_host()

    monkeypatch.setattr(backpressure, "MAX_NODE_COUNT", 0)
    simulation = OrdinaryEventSimulation(create_small_config(node_count=1))
    monkeypatch.setattr(simulation, "_run_events", join_late)
    simulation.check_recovery()
    assert any("do not vote" in item.description for item in simulation.monitor.records.violations)


def test_registry_of_two_resumes_after_its_new_public_node_and_its_founder_restart():
    assert run_seed(ORDINARY_FAMILY, 6319).violations == []


def test_sole_member_hands_over_to_a_member_behind_nat_that_has_just_registered():
    assert run_seed(ORDINARY_FAMILY, 10073).violations == []
