"""A mirror outage costs tasks, but neither a node nor a vote."""

import pytest

from loom_mesh.learning.data.config import DataError, DataUnavailableError
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


@pytest.mark.parametrize("error", [DataUnavailableError("status 503", retry_after_seconds=5), DataError("too short")])
def test_mesh_finalizes_during_a_mirror_outage_and_trains_after_it(monkeypatch, error):
    def raise_unavailable(*arguments):
        raise error

    simulation = Simulation(create_small_config(node_count=8))
    assert simulation.run_to_epoch(3)
    with monkeypatch.context() as outage:
        outage.setattr(simulation.monitor._replay, "check_block", lambda *arguments: ())
        for name in ("compute_update", "prefetch_batches"):
            outage.setattr(simulation.learner, name, raise_unavailable)
        assert simulation.run_to_epoch(9)
        assert not simulation.monitor.chain[9].entry.manifest
        assert {host.process.core.get_status().data_error for host in simulation.hosts} == {str(error)}
    for _, entry, state in list(simulation.monitor.chain.values())[3:]:  # The checker needs the data too.
        assert not list(simulation.monitor._replay.check_block(entry, state))
    assert simulation.run_to_epoch(15)
    assert all(simulation.monitor.latest_state.recent[-1].commitments)
    assert {host.process.core.get_status().data_error for host in simulation.hosts} == {None}
    assert simulation.monitor.records.violations == []
