from types import SimpleNamespace

from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.sync.catch_up.server import SyncServer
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


def test_renewal_funds_a_download_although_votes_have_filled_the_window():
    counters = SimpleNamespace(sent_bytes=0, received_bytes=0, count_unsent_bytes=lambda: 0)
    budget = TrafficBudget(80_000, counters)
    counters.sent_bytes = 200_000
    assert budget.get_available_bytes(TrafficAccount.RESYNC) == 0
    budget.renew_window()
    assert budget.get_available_bytes(TrafficAccount.RESYNC) >= 5000
