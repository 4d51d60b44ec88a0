import pytest

from loom_mesh.chain.vote_tree import get_aggregators
from loom_mesh.node import role_bytes
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


@pytest.mark.slow
def test_children_of_a_node_without_room_for_uploads_still_finalize(monkeypatch):
    monkeypatch.setattr(role_bytes, "MIN_NODE_COUNT", 0)
    simulation = Simulation(create_small_config({"payload_bytes": 8000}, node_count=48))
    assert simulation.run_to_epoch(5)
    cores = [host.process.core for host in simulation.hosts]
    state, plan = cores[0].tip.state, simulation.genesis.plan
    aggregators = get_aggregators(state, plan.uplink_bytes_per_second)
    byte_counts = {core.local.node_id: core.transport.budget.role_bytes for core in cores}
    assert min(byte_counts[node] for node in aggregators) > min(byte_counts.values()) > 0

    def count_uploads(last_epoch):
        sent_bytes = {core: core.exchange._channel.server.sent_data_bytes for core in cores}
        assert simulation.run_to_epoch(last_epoch)
        return {core: core.exchange._channel.server.sent_data_bytes - count for core, count in sent_bytes.items()}

    usual_bytes = count_uploads(9)
    busiest = max(cores, key=usual_bytes.__getitem__)
    monkeypatch.setattr(busiest.transport.budget, "count_max_upload_bytes", lambda: 1000)
    assert count_uploads(13)[busiest] < 5 * (1000 + plan.delta_part_bytes) < usual_bytes[busiest]
    assert simulation.list_lagging_hosts(12) == simulation.monitor.records.violations == []
