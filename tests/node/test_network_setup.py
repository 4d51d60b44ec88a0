from loom_mesh.network.sessions import MAX_SEQUENCE_LEAD_SECONDS
from loom_mesh.node.network_setup import SAVE_INTERVAL_SECONDS
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def test_restart_keeps_public_records_and_starts_beyond_every_used_sequence_number():
    simulation = Simulation(create_small_config(node_count=4))
    host = simulation.hosts[0]
    for seconds in (1.9 * SAVE_INTERVAL_SECONDS, 0.1):
        simulation.advance_time(seconds)
        sequence_time = host.process.endpoint.get_sequence_time()
        simulation.stop_process(host)
        simulation.start_process(host)
        assert host.process.endpoint.get_sequence_time() > sequence_time + MAX_SEQUENCE_LEAD_SECONDS
        assert len(host.process.endpoint.address_book.records) == 3


def test_chain_learns_a_changed_uplink_rate():
    simulation = Simulation(create_small_config(node_count=4))
    simulation.hosts[0].process.endpoint.uplink_bytes_per_second = 1000
    assert simulation.run_to_epoch(8)
    assert simulation.monitor.latest_state.accounts[0].profile.uplink_bytes_per_second == 1000
