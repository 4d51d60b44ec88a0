import contextlib
import select
import time

import pytest

from loom_mesh.testbed.emulation.links import LinkProfile
from loom_mesh.testbed.emulation.network import EmulatedNetwork, select_traffic_source
from loom_mesh.testbed.emulation.packets import HEADER, build_packet, get_host
from loom_mesh.testbed.emulation.router import Router, RouterState
from loom_mesh.testbed.scenario import NetworkConfig

PORT = 7470
FAST = LinkProfile(uplink_bytes_per_second=1e7)


class RecordingLink(list):
    write_packet = list.append


class RouterHarness:
    def __init__(self, *profiles):
        self.links = {slot: RecordingLink() for slot in range(len(profiles))}
        self.state = RouterState(len(profiles))
        self.state.ports[:] = [PORT] * len(profiles)
        self.router = Router(profiles, self.links, self.state, nat_timeout_seconds=120, seed=1)

    def send_packet(self, source, destination, now=0.0, byte_count=100):
        payload = bytes(byte_count - HEADER.size)
        packet = build_packet((get_host(source), PORT), (get_host(destination), PORT), payload)
        self.router.accept_packet(source, packet, now)

    def is_delivered(self, source, destination, now=0.0):
        self.links[destination].clear()
        self.send_packet(source, destination, now)
        self.router.forward_due_packets(now + 1)
        return bool(self.links[destination])


def test_packets_take_serialization_time_plus_latency():
    harness = RouterHarness(LinkProfile(1000, latency_seconds=0.25), LinkProfile(1e6, latency_seconds=0.5))
    for _ in range(2):
        harness.send_packet(0, 1, byte_count=500)
    for now, expected_count in [(1.24, 0), (1.25, 1), (1.74, 1), (1.75, 2)]:
        harness.router.forward_due_packets(now)
        assert len(harness.links[1]) == expected_count


def test_loss_rate_is_the_sum_over_both_links():
    harness = RouterHarness(FAST._replace(loss_rate=0.1), FAST._replace(loss_rate=0.2))
    assert sum(harness.is_delivered(0, 1) for _ in range(2000)) == pytest.approx(1400, abs=70)


def test_outbound_only_node_hears_only_peers_that_it_sent_to_recently():
    harness = RouterHarness(FAST._replace(is_outbound_only=True), FAST, FAST)
    assert not harness.is_delivered(1, 0)
    assert harness.is_delivered(0, 1)
    assert harness.is_delivered(1, 0, now=100)
    assert not harness.is_delivered(2, 0, now=100)
    assert not harness.is_delivered(1, 0, now=121)


@pytest.mark.parametrize(
    ("partitions", "expected_paths"),
    [
        ([({0}, True)], {(1, 2), (2, 1)}),
        ([({0}, False)], {(1, 0), (2, 0), (1, 2), (2, 1)}),
        ([({0}, False), ({0, 1}, True)], {(1, 0)}),
    ],
)
def test_partitions_drop_exactly_the_crossing_packets(partitions, expected_paths):
    harness = RouterHarness(FAST, FAST, FAST)
    paths = {(source, destination) for source in range(3) for destination in range(3) if source != destination}
    harness.state.set_partitions(partitions)
    assert {path for path in paths if harness.is_delivered(*path)} == expected_paths
    harness.state.set_partitions([])
    assert all(harness.is_delivered(*path) for path in paths)


def test_short_unroutable_and_spoofed_packets_are_dropped():
    harness = RouterHarness(FAST, FAST, FAST)
    harness.router.accept_packet(0, b"short", 0.0)
    harness.send_packet(0, 3)
    harness.router.accept_packet(0, build_packet((get_host(2), PORT), (get_host(1), PORT), b""), 0.0)
    harness.router.forward_due_packets(1.0)
    assert not any(harness.links.values())


@pytest.mark.parametrize("mode", ["process", "kernel"])
def test_links_carry_a_datagram_and_count_its_ip_bytes(mode):
    if mode == "kernel" and select_traffic_source(NetworkConfig()) != "kernel":
        pytest.skip("network namespaces are not permitted")
    with contextlib.ExitStack() as stack:
        network = EmulatedNetwork(NetworkConfig(mode=mode), [FAST, FAST], bytes(32))
        stack.callback(network.close)
        network.state.ports[:] = [PORT, PORT]
        sender, receiver = (
            stack.enter_context(contextlib.closing(network.links[slot].open_socket((get_host(slot), PORT))))
            for slot in range(2)
        )
        sender.send_datagram(b"x" * 100, (get_host(1), PORT))
        received, deadline = [], time.monotonic() + 30
        while not received and time.monotonic() < deadline:
            select.select([receiver._socket], [], [], 1)
            receiver._read_datagrams(lambda *datagram: received.append(datagram))
        assert received == [(b"x" * 100, (get_host(0), PORT))]
        assert [network.links[slot].read_counters() for slot in range(2)] == [(128, 0), (0, 128)]
    assert not network.router_process.is_alive()
