from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.interface import Priority
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def test_member_catches_up_while_gossip_fills_the_uplinks_of_its_servers(monkeypatch):
    def send_unless_starved(endpoint, peer, payload, priority, send_message=Endpoint.send_message, **options):
        if peer.transport_key != host.settings.key.transport_key or priority <= Priority.GOSSIP:
            send_message(endpoint, peer, payload, priority, **options)

    simulation = Simulation(create_small_config(node_count=8))
    assert simulation.run_to_epoch(4)
    simulation.stop_process(host := simulation.hosts[0])
    assert simulation.run_to_epoch(9)
    assert simulation.monitor.latest_state.assignments[0].era.group_count > 1
    monkeypatch.setattr(Endpoint, "send_message", send_unless_starved)
    simulation.start_process(host)
    assert simulation.run_to_epoch(16)
    assert host.process.core.tip.state.epoch >= 12
