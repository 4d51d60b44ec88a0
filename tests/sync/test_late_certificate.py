"""A commit certificate can arrive after the node has downloaded later entries."""

import msgspec
import pytest

from loom_mesh.network.interface import Peer
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


@pytest.mark.parametrize("seed", range(3))
def test_bare_quorum_resumes_after_a_certificate_that_follows_later_entries(seed):
    simulation = Simulation(create_small_config(node_count=4, seed=seed))
    host, stopped_host, peer_host, _ = simulation.hosts
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(4))
    core, partition = host.process.core, Fault(0, "partition", (host.index,))
    simulation.network.add_fault(partition)
    assert simulation.run_to_epoch(core.tip.state.epoch + 4)
    simulation.stop_process(stopped_host)
    simulation.advance_time(10)
    mesh_epoch, host.disk.is_full = simulation.monitor.latest_state.epoch, True
    simulation.network.remove_fault(partition)
    assert simulation.run_until(lambda: core.ledger.state.epoch == mesh_epoch, 300)
    certificate = simulation.monitor.chain[core.tip.state.epoch + 1].entry.certificate
    core.handle_message(Peer(peer_host.settings.key.transport_key), msgspec.msgpack.encode(certificate))
    host.disk.is_full = False
    assert simulation.run_until(lambda: simulation.monitor.latest_state.epoch > mesh_epoch, 120)
