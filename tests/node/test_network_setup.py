from msgspec.structs import replace

from loom_mesh.chain.links import get_reachability
from loom_mesh.node.network_setup import SAVE_INTERVAL_SECONDS
from loom_mesh.testbed.hosts import HostProfile
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def test_restart_keeps_public_records():
    simulation = Simulation(create_small_config(node_count=4))
    host = simulation.hosts[0]
    for seconds in (1.9 * SAVE_INTERVAL_SECONDS, 0.1):
        simulation.advance_time(seconds)
        simulation.stop_process(host)
        simulation.start_process(host)
        assert len(host.process.endpoint.address_book.records) == 3


def test_chain_learns_a_changed_uplink_rate():
    simulation = Simulation(create_small_config(node_count=4))
    simulation.hosts[0].process.endpoint.uplink_bytes_per_second = 1000
    assert simulation.run_to_epoch(8)
    assert simulation.monitor.latest_state.accounts[0].profile.uplink_bytes_per_second == 1000


def test_training_starts_once_founders_have_corrected_their_guessed_classes(monkeypatch):
    create_member = HostProfile.create_member
    monkeypatch.setattr(HostProfile, "create_member", lambda *values: replace(create_member(*values), reachability=0))
    simulation = Simulation(create_small_config(node_count=15, outbound_only_fraction=0.7, symmetric_nat_fraction=0.2))
    assert simulation.run_until(lambda: simulation.monitor.latest_state.assignments[-1].has_task)
    era = simulation.monitor.latest_state.assignments[-1].era
    expected_classes = [simulation.hosts[node].link.addressing.reachability for group in era.groups for node in group]
    assert list(map(get_reachability, era.links)) == expected_classes
