from collections import Counter

from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.interface import Priority
from loom_mesh.testbed.simulator.endpoint import classify_payload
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


def close_accounts(monkeypatch, budgets, first_account):
    get_available_bytes = TrafficBudget.get_available_bytes

    def get_open_bytes(budget, account):
        is_closed = budget in budgets and first_account <= account <= TrafficAccount.RELAYING
        return 0 if is_closed else get_available_bytes(budget, account)

    monkeypatch.setattr(TrafficBudget, "get_available_bytes", get_open_bytes)


def test_full_leader_still_proposes(monkeypatch):
    simulation = Simulation(create_small_config(node_count=48))
    assert simulation.run_to_epoch(3)
    state = simulation.monitor.latest_state
    leader = simulation.hosts[state.assignments[-1].leader]
    close_accounts(monkeypatch, [leader.process.endpoint.budget], TrafficAccount.DECISION)
    assert simulation.run_to_epoch(epoch := state.assignments[-1].epoch)
    chain = simulation.monitor.chain
    assert chain[epoch].entry.certificate.topic.index == 0
    assert chain[epoch].time - chain[3].time < 1.5 * chain[3].time


def test_nearly_full_relay_forwards_no_copy_downward(monkeypatch):
    simulation = Simulation(create_small_config(node_count=24))
    assert simulation.run_to_epoch(3)
    budgets, try_spend = [host.process.endpoint.budget for host in simulation.hosts], TrafficBudget.try_spend
    relayed_bytes = Counter()

    def record_spending(budget, account, byte_count):
        is_spent = try_spend(budget, account, byte_count)
        relayed_bytes[budget] += byte_count * (is_spent and account is TrafficAccount.RELAYING)
        return is_spent

    monkeypatch.setattr(TrafficBudget, "try_spend", record_spending)
    assert simulation.run_to_epoch(5)
    relay = max(budgets, key=relayed_bytes.__getitem__)
    assert relayed_bytes.pop(relay) > 0
    close_accounts(monkeypatch, [relay], TrafficAccount.RELAYING)
    assert simulation.run_to_epoch(9)
    assert not relayed_bytes[relay] and not simulation.list_lagging_hosts(8)
    assert [simulation.monitor.chain[epoch].entry.certificate.topic.index for epoch in (7, 8, 9)] == [0, 0, 0]


def test_only_votes_and_attestations_leave_with_the_priority_of_votes(monkeypatch):
    labels, send_message = set(), Endpoint.send_message

    def record_priority(endpoint, peer, payload, priority, **options):
        if priority == Priority.VOTE:
            labels.add(classify_payload(payload)[0])
        send_message(endpoint, peer, payload, priority, **options)

    monkeypatch.setattr(Endpoint, "send_message", record_priority)
    assert Simulation(create_small_config(node_count=24)).run_to_epoch(5)
    votes = {f"Contribution {kind}" for kind in ("prepare", "commit", "heartbeat")}
    assert labels == votes | {"ResultVote", "Chunk attestation"}
