import asyncio
import sys
from contextlib import closing

import pytest

from loom_mesh.network import udp
from loom_mesh.network.reply_sources import LIFETIME_SECONDS, SUPPRESSION_SECONDS, ReplySources


def test_source_expires_without_arrivals():
    sources = ReplySources()
    sources.record_arrival("peer", b"secondary", 0)
    assert sources.find_source("peer", LIFETIME_SECONDS - 1) == b"secondary"
    assert sources.find_source("peer", LIFETIME_SECONDS) is None


def test_new_default_source_suppresses_only_the_replaced_one_and_only_for_a_while():
    sources = ReplySources()
    sources.set_default_hosts([b"old"], 0)
    sources.record_arrival("first", b"secondary", 0)
    sources.set_default_hosts([b"new"], 1)
    sources.record_arrival("second", b"old", 2)
    assert [sources.find_source(host, 2) for host in ("first", "second")] == [b"secondary", None]
    sources.record_arrival("second", b"old", now := 1 + SUPPRESSION_SECONDS)
    assert sources.find_source("second", now) == b"old"


@pytest.mark.skipif(sys.platform != "linux", reason="needs 127.0.0.2 and IP_PKTINFO")
@pytest.mark.parametrize("listen_host", ["", "0.0.0.0"])
def test_datagrams_leave_from_the_new_address_after_a_route_change(listen_host, monkeypatch):
    async def list_source_hosts(peer, node):
        queue, loop, hosts = asyncio.Queue(), asyncio.get_running_loop(), []
        for udp_socket in (peer, node):
            udp_socket.start_receiving(loop, lambda data, source: queue.put_nowait(source[0]))
        with closing(peer), closing(node):
            peer.send_datagram(b"request", ("127.0.0.2", node.local_address[1]))
            await asyncio.wait_for(queue.get(), 30)
            for default_host in ("127.0.0.2", "127.0.0.1"):
                node.list_local_addresses = lambda host=default_host: [(host, node.local_address[1])]
                node.send_datagram(b"vote", peer.local_address)
                hosts.append(await asyncio.wait_for(queue.get(), 30))
        return hosts

    monkeypatch.setattr(udp, "_ROUTE_CHECK_SECONDS", 0, raising=False)
    sockets = udp.UdpSocket(("127.0.0.1", 0)), udp.UdpSocket((listen_host, 0))
    with asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner:
        assert runner.run(list_source_hosts(*sockets)) == ["127.0.0.2", "127.0.0.1"]


@pytest.mark.skipif(sys.platform != "linux", reason="needs 127.0.0.2 and IP_PKTINFO")
@pytest.mark.parametrize("listen_host", ["", "0.0.0.0"])
@pytest.mark.parametrize(("advertised_host", "expected_host"), [("127.0.0.2", "127.0.0.2"), ("127.0.0.3", "127.0.0.1")])
def test_replaced_default_source_replies_only_if_advertised(listen_host, advertised_host, expected_host, monkeypatch):
    async def get_reply_host(peer, node):
        loop, port = asyncio.get_running_loop(), node.local_address[1]
        reply_host = loop.create_future()
        node.set_advertised_address((advertised_host, port))
        with closing(peer), closing(node):
            for default_host in ("127.0.0.2", "127.0.0.1"):
                node.list_local_addresses = lambda host=default_host: [(host, port)]
                node.send_datagram(b"", peer.local_address)
            node.start_receiving(loop, node.send_datagram)
            peer.start_receiving(loop, lambda data, source: data and reply_host.set_result(source[0]))
            peer.send_datagram(b"request", ("127.0.0.2", port))
            return await asyncio.wait_for(reply_host, 30)

    monkeypatch.setattr(udp, "_ROUTE_CHECK_SECONDS", 0)
    sockets = udp.UdpSocket(("127.0.0.1", 0)), udp.UdpSocket((listen_host, 0))
    with asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner:
        assert runner.run(get_reply_host(*sockets)) == expected_host
