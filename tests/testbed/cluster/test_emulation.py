import contextlib
import select
import time

import pytest

from loom_mesh.testbed.emulation.network import EmulatedNetwork, select_traffic_source
from loom_mesh.testbed.emulation.packets import Datagram, build_packet, parse_packet
from loom_mesh.testbed.emulation.profile import LinkProfile
from loom_mesh.testbed.emulation.router import Router, RouterState
from loom_mesh.testbed.emulation.routing import Addressing
from loom_mesh.testbed.emulation.tunnel import PeerClock
from loom_mesh.testbed.scenario import NetworkConfig

PORT = 7470
FAST = LinkProfile(Addressing(None), uplink_bytes_per_second=1e7)
BEHIND_NAT = FAST._replace(addressing=Addressing(None, is_outbound_only=True))


def get_host(slot):
    return f"10.0.0.{slot + 1}"


def assign_addresses(profiles):
    return [
        profile._replace(
            addressing=profile.addressing._replace(ipv4_host=get_host(slot), ipv6_host=f"2001:db8::{slot + 1}")
        )
        for slot, profile in enumerate(profiles)
    ]


class RecordingLink(list):
    write_packet = list.append


class RouterHarness:
    def __init__(self, *profiles):
        profiles = assign_addresses(profiles)
        self.addresses = [(get_host(slot), PORT) for slot in range(len(profiles) + 1)]
        self.links = {slot: RecordingLink() for slot in range(len(profiles))}
        self.state = RouterState(profiles)
        self.state.ports[:] = [PORT] * len(profiles)
        self.router = Router(profiles, self.links, self.state, nat_timeout_seconds=120, seed=1)

    def send_packet(self, source, destination, now=0.0, byte_count=100):
        payload = bytes(byte_count - 28)
        packet = build_packet(
            Datagram((self.state.get_addressing(source).local_hosts[0], PORT), self.addresses[destination], payload)
        )
        self.router.accept_packet(source, packet, now)

    def is_delivered(self, source, destination, now=0.0):
        self.links[destination].clear()
        self.send_packet(source, destination, now)
        self.router.forward_due_packets(now + 1)
        return bool(self.links[destination])


def test_packets_take_serialization_time_plus_latency():
    harness = RouterHarness(
        LinkProfile(FAST.addressing, 1000, latency_seconds=0.25), LinkProfile(FAST.addressing, 1e6, latency_seconds=0.5)
    )
    for _ in range(2):
        harness.send_packet(0, 1, byte_count=500)
    for now, expected_count in [(1.24, 0), (1.25, 1), (1.74, 1), (1.75, 2)]:
        harness.router.forward_due_packets(now)
        assert len(harness.links[1]) == expected_count


def test_peer_clock_ignores_jitter_and_follows_drift_and_a_reboot():
    clock = PeerClock()
    for send_time, delay in [(0, 0.020), (1, 0.001), (2, 0.5), (3, 0.030)]:
        clock.add_sample(send_time, send_time + 100 + delay)
    assert clock.offset_seconds == pytest.approx(100.001, abs=3e-4)
    clock.add_sample(1000, 1100.050)
    assert clock.offset_seconds == pytest.approx(100.050)
    clock.add_sample(5, 1101)
    assert clock.offset_seconds == 1096


def test_loss_rate_is_the_sum_over_both_links():
    harness = RouterHarness(FAST._replace(loss_rate=0.1), FAST._replace(loss_rate=0.2))
    assert sum(harness.is_delivered(0, 1) for _ in range(2000)) == pytest.approx(1400, abs=70)


def test_outbound_only_node_hears_only_peers_that_it_sent_to_recently():
    harness = RouterHarness(BEHIND_NAT, FAST, FAST)
    assert not harness.is_delivered(1, 0)
    assert harness.is_delivered(0, 1)
    harness.addresses[0] = parse_packet(harness.links[1][0]).source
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


def test_small_mtu_drops_large_packets_in_both_directions():
    harness = RouterHarness(FAST._replace(mtu_bytes=1000), FAST)
    for source, byte_count in [(0, 1000), (0, 1001), (1, 1000), (1, 1001)]:
        harness.send_packet(source, 1 - source, byte_count=byte_count)
    harness.router.forward_due_packets(1)
    assert [list(map(len, link)) for link in harness.links.values()] == [[1000], [1000]]


def test_downlink_delays_packets_and_drops_those_beyond_its_queue():
    harness = RouterHarness(FAST, FAST._replace(downlink_bytes_per_second=1000))
    for _ in range(30):
        harness.send_packet(0, 1, byte_count=1000)
    for now, expected_count in [(1, 0), (3, 2), (100, 21)]:
        harness.router.forward_due_packets(now)
        assert len(harness.links[1]) == expected_count


def test_short_unroutable_and_spoofed_packets_are_dropped():
    harness = RouterHarness(FAST, FAST, FAST)
    harness.router.accept_packet(0, b"short", 0.0)
    harness.send_packet(0, 3)
    harness.router.accept_packet(0, build_packet(Datagram((get_host(2), PORT), (get_host(1), PORT), b"")), 0.0)
    harness.router.forward_due_packets(1.0)
    assert not any(harness.links.values())


@pytest.mark.parametrize("mode", ["process", "kernel"])
@pytest.mark.parametrize(("prefix", "packet_bytes"), [("10.1.0.", 129), ("2001:db8::1:", 149)])
def test_links_carry_a_datagram_to_a_changed_address_and_count_its_ip_bytes(mode, prefix, packet_bytes):
    if mode == "kernel" and select_traffic_source(NetworkConfig()) != "kernel":
        pytest.skip("network namespaces are not permitted")
    with contextlib.ExitStack() as stack:
        network = EmulatedNetwork(NetworkConfig(mode=mode), assign_addresses([BEHIND_NAT, FAST]), bytes(32))
        stack.callback(network.close)
        network.state.ports[:] = [PORT, PORT]
        sender, receiver = (
            stack.enter_context(contextlib.closing(network.links[slot].open_socket(("", PORT)))) for slot in range(2)
        )
        for slot in range(2):
            network.set_address_generation(slot, 1)
        sender.send_datagram(b"x" * 101, (f"{prefix}2", PORT))
        received, deadline = [], time.monotonic() + 30
        while not received and time.monotonic() < deadline:
            select.select([receiver._socket], [], [], 1)
            receiver._read_datagrams(lambda *datagram: received.append(datagram))
        assert [(data, source[0]) for data, source in received] == [(b"x" * 101, f"{prefix}1")]
        assert [network.links[slot].read_counters() for slot in range(2)] == [(packet_bytes, 0), (0, packet_bytes)]
    assert not network.router_process.is_alive()
