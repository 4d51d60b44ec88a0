from collections import Counter

from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def test_messages_that_lack_credit_at_the_start_of_a_window_follow_the_grant(monkeypatch):
    """The receivers' windows start two hops later than the senders', and the previous ones were full."""
    simulation, is_revoked = Simulation(create_small_config(node_count=8)), Endpoint.is_revoked
    assert simulation.run_to_epoch(4)
    services = {host.process.endpoint: host.process.core.services for host in simulation.hosts}

    def revoke_until_grant(endpoint, transport_key, account):
        node = services[endpoint]
        is_ending = node.ledger.certified_epoch > node.tip.state.epoch
        is_early = is_ending or node.progress.count_idle_seconds() < 2 * node.local.timing.hop_seconds
        return (is_early and account >= TrafficAccount.CONSENSUS) or is_revoked(endpoint, transport_key, account)

    def count_heartbeat_bytes(last_epoch):
        sent_bytes = simulation.monitor.records.sent_bytes_by_type
        previous_bytes = Counter(sent_bytes)
        assert simulation.run_to_epoch(last_epoch)
        return (sent_bytes - previous_bytes)["Contribution heartbeat"]

    usual_bytes = count_heartbeat_bytes(8)
    monkeypatch.setattr(Endpoint, "is_revoked", revoke_until_grant)
    assert count_heartbeat_bytes(12) > 0.8 * usual_bytes > 0
