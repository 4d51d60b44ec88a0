"""The opening of declared paths, and what it costs to keep them open."""

from tests.network.test_connectivity import add_founders, add_home_node, finalize_epochs, start_hosts


def start_home_nodes(network, count):
    add_founders(network)
    hosts = [add_home_node(network) for _ in range(count)]
    finalize_epochs(network)
    start_hosts(network, seconds=60)
    return hosts


def count_open_paths(host, peers):
    return sum(host.endpoint.is_connected(peer.key) for peer in peers)


def test_current_paths_open_at_a_limited_rate(network):
    host, *peers = start_home_nodes(network, 21)
    host.endpoint.set_neighbors([peer.key for peer in peers])
    network.advance_time(5)
    assert 3 <= count_open_paths(host, peers) <= 8
    network.advance_time(30)
    assert count_open_paths(host, peers) == 20


def test_upcoming_paths_open_throughout_their_lead_time_and_undeclared_ones_expire(network):
    host, *peers = start_home_nodes(network, 21)
    counts = []
    for remaining_seconds in range(400, 0, -100):
        host.endpoint.set_neighbors([], {peer.key: remaining_seconds for peer in peers})
        network.advance_time(100)
        counts.append(count_open_paths(host, peers))
    assert 0 < counts[0] < counts[1] < counts[3] == 20
    host.endpoint.set_neighbors([peers[0].key])
    network.advance_time(400)
    assert (count_open_paths(host, peers[:1]), count_open_paths(host, peers[1:])) == (1, 0)


def test_only_current_paths_open_without_spare_bytes(network, monkeypatch):
    host, current, upcoming = start_home_nodes(network, 3)
    monkeypatch.setattr(host.endpoint.budget, "count_spare_bytes", lambda: 0)
    host.endpoint.set_neighbors([current.key], {upcoming.key: 10})
    network.advance_time(30)
    assert (count_open_paths(host, [current]), count_open_paths(host, [upcoming])) == (1, 0)
