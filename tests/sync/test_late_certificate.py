"""A commit certificate can arrive after the node has downloaded later entries, or has restarted."""

import msgspec
import pytest

from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import SignatureReport
from loom_mesh.sync.catch_up.server import SyncServer
from loom_mesh.sync.streams import Stream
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


def restart_before_block(simulation, host, missed_count):
    """The new process of `host` lacks `missed_count` blocks, and the quorum needs its vote. Return the first."""
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(8))
    epoch = host.process.core.tip.state.epoch
    simulation.stop_process(host)
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(epoch + missed_count))
    for other in simulation.hosts[1:3]:
        simulation.stop_process(other)
    simulation.advance_time(10)
    simulation.start_process(host)
    simulation.advance_time(0.001)
    return epoch + 1


def test_new_process_requests_the_delta_after_its_tip_under_that_epoch(monkeypatch):
    """Servers defer the requests for old epochs, above all while the next block is overdue."""
    simulation = Simulation(create_small_config(node_count=7, training_seconds=20))
    epochs, handle_request = set(), SyncServer.handle_request

    def record_request(server, peer, request):
        epochs.update([request.key.index] * (request.key.stream == Stream.DELTA))
        return handle_request(server, peer, request)

    epoch = restart_before_block(simulation, host := simulation.hosts[0], missed_count=3)
    monkeypatch.setattr(SyncServer, "handle_request", record_request)
    assert simulation.run_until(lambda: host.process.core.tip.state.epoch >= epoch)
    assert min(epochs) == epoch


def test_certificate_from_a_signature_report_is_not_broadcast_as_a_new_one():
    """Its origin sends a certificate to all roots. After a restart of all nodes, each would do so."""
    simulation = Simulation(create_small_config(node_count=7))
    epoch = restart_before_block(simulation, host := simulation.hosts[0], missed_count=1)
    core, peer = host.process.core, Peer(simulation.hosts[-1].settings.key.transport_key)
    core.signing._rollback_check._unanswered_counts[peer] = 1
    certificate = simulation.monitor.chain[epoch].entry.certificate
    core.handle_message(peer, msgspec.msgpack.encode(SignatureReport(0, (), epoch, False, certificate)))
    assert core.ledger.certified_epoch == epoch > core.consensus.broadcast._origin_epoch
