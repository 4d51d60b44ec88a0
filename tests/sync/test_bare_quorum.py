from loom_mesh.sync.server import SyncServer
from loom_mesh.sync.streams import Stream
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import run_simulation


def test_voter_that_a_paused_mesh_needs_keeps_asking_for_its_missing_deltas(monkeypatch):
    def withhold_deltas(server, peer, request):
        if request.key.stream not in (Stream.DELTA, Stream.SNAPSHOT):
            return handle_request(server, peer, request)
        request_times.append(simulation.scheduler.now)
        return True

    simulation = run_simulation(create_small_config(node_count=4, epoch_count=3))
    request_times, handle_request = [], SyncServer.handle_request
    simulation.stop_process(simulation.hosts[0])
    assert simulation.run_to_epoch(9)
    simulation.stop_process(simulation.hosts[1])
    monkeypatch.setattr(SyncServer, "handle_request", withhold_deltas)
    simulation.start_process(simulation.hosts[0])
    simulation.advance_time(300)
    for _ in range(6):
        request_times.clear()
        simulation.advance_time(50)
        assert request_times
