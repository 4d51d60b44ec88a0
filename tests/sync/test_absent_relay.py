from loom_mesh.chain.absence import EVICTION_MISS_COUNT
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import run_simulation


def test_training_resumes_if_one_of_two_public_nodes_is_dead_and_cannot_be_evicted():
    config = create_small_config(node_count=4, outbound_only_fraction=0.5, symmetric_nat_fraction=1, epoch_count=5)
    simulation = run_simulation(config)
    monitor = simulation.monitor
    dead_id = monitor.latest_state.roster.public_nodes[0]
    simulation.stop_process(simulation.hosts[dead_id])
    assert simulation.run_until(lambda: monitor.latest_state.missed_heartbeats.get(dead_id, 0) >= EVICTION_MISS_COUNT)
    hosts = [host for host in simulation.hosts if host.link.is_outbound_only]
    for host in hosts:
        simulation.restart_process(host, "intact")
    event_count = len(monitor.records.events)
    assert simulation.run_to_epoch(monitor.latest_state.epoch + 12)
    trainers = {event.host_index for event in monitor.records.events[event_count:] if event.name == "task_started"}
    assert trainers >= {host.index for host in hosts}
