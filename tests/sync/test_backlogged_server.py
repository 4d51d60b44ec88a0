import math

import pytest

from loom_mesh.chain.reachability import OUTBOUND_ONLY
from loom_mesh.network.chunks import ChunkAction, ChunkKey, ChunkRequest
from loom_mesh.sync.streams import Stream
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


@pytest.mark.parametrize("backlog_bytes", [0, 10**6])
def test_sole_server_with_a_backlog_slows_the_mesh_as_soon_as_a_dependent_member_lags(monkeypatch, backlog_bytes):
    simulation = Simulation(create_small_config(node_count=5, outbound_only_fraction=0.8, symmetric_nat_fraction=0.25))
    assert simulation.run_to_epoch(4)
    state = simulation.monitor.latest_state
    cores = {host.process.core.local.node_id: host.process.core for host in simulation.hosts}
    (server,) = (cores[node_id] for node_id in state.roster.public_nodes)
    (member,) = (account for account in state.accounts if account.profile.reachability == OUTBOUND_ONLY)
    monkeypatch.setattr(server.services.transport, "get_queued_bytes", lambda priority: backlog_bytes)
    request = ChunkRequest(ChunkKey(Stream.DELTA, 1), ChunkAction.QUERY)
    server.services.sync.handle_message(member.identity.transport_key, request, is_admitted=True)
    assert (server.services.sync.backpressure.open_epoch(server.local) > -math.inf) == bool(backlog_bytes)
