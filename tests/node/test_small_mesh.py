"""The operator guide's mesh has one group, so no slice travels unless a node that does not train needs it."""

import pytest

from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.node.vote_store import LOG_KEY
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


@pytest.mark.parametrize("uplink_factor", [1, 640])
@pytest.mark.parametrize("training_seconds", [1, 8])
def test_volunteer_keeps_up_with_four_founders_and_earns_credit(uplink_factor, training_seconds):
    simulation = Simulation(SimulationConfig(node_count=4, training_seconds=training_seconds))
    assert simulation.run_to_epoch(12)
    volunteer = simulation.admit_host()
    simulation.stop_process(volunteer)
    volunteer.link.uplink_bytes_per_second *= uplink_factor
    simulation.start_process(volunteer)
    assert simulation.run_to_epoch(60)
    assert simulation.list_lagging_hosts(59) == []
    assert simulation.get_credit(volunteer) >= 20  # Its era starts with epoch 33.
    assert simulation.monitor.records.violations == []


@pytest.mark.parametrize("seed", range(6))
def test_joiner_reaches_the_tip_although_votes_fill_the_links(seed):
    simulation = Simulation(create_small_config(seed=seed, node_count=7))
    assert simulation.run_to_epoch(8)
    archive = simulation.admit_host().process.core.archive
    assert simulation.run_until(lambda: archive.read_value(LOG_KEY, VoteLog).prepared_digest, timeout_seconds=120)
    assert simulation.monitor.records.violations == []
