import pytest

from loom_mesh.gossip.distribution import Distributor
from loom_mesh.network.messages import ItemId, Offer, Request
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.simulation import Simulation


@pytest.mark.parametrize(("window_share", "request_count"), [(0.2, 1), (0.9, 0)])
def test_prefetch_counts_window_bytes_from_before_the_last_finalization(window_share, request_count, monkeypatch):
    context, messages = Simulation(SimulationConfig()).hosts[0].process.core.context, []
    monkeypatch.setattr(context.transport, "get_window_bytes", lambda: window_share * context.plan.traffic_cap_bytes)
    monkeypatch.setattr(context, "send_message", lambda receivers, message: messages.append(message))
    distributor, item = Distributor(context), ItemId(context.state.epoch + 2, 0)
    distributor.expect_item(item, 5000, lambda part: True)
    distributor.handle_message(1, Offer(item))
    assert messages == [Request(item)] * request_count
