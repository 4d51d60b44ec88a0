import asyncio
import sys
from contextlib import closing

import pytest

from loom_mesh.network.udp import UdpSocket, format_address, parse_address


@pytest.mark.parametrize("text", ["192.0.2.1:7400", "[2001:db8::1]:1", "example.org:65535", ":0"])
def test_address_round_trip(text):
    assert format_address(parse_address(text)) == text


@pytest.mark.parametrize("text", ["", "host", "host:65536", "host:x", "::1:7400", "[::1", "http://host:1", "a@b:1"])
def test_invalid_address_is_refused(text):
    with pytest.raises(ValueError, match="must be HOST:PORT"):
        parse_address(text)


@pytest.mark.parametrize("host", ["127.0.0.1", "::1"])
def test_datagram_arrives_with_its_source_address(host):
    async def exchange_datagram(sender, receiver):
        queue = asyncio.Queue()
        receiver.start_receiving(asyncio.get_running_loop(), lambda *datagram: queue.put_nowait(datagram))
        with closing(sender), closing(receiver):
            sender.send_datagram(b"data", receiver.local_address)
            return await asyncio.wait_for(queue.get(), 30)

    try:
        sender, receiver = UdpSocket((host, 0)), UdpSocket((host, 0))
    except OSError:
        pytest.skip(f"{host} is not configured")
    with asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner:
        assert runner.run(exchange_datagram(sender, receiver)) == (b"data", sender.local_address)


def test_busy_port_is_named_and_unusable_destinations_count_as_loss(caplog):
    caplog.set_level("DEBUG", "loom_mesh.network.udp")
    with closing(UdpSocket(("127.0.0.1", 0))) as udp_socket:
        port = udp_socket.local_address[1]
        with pytest.raises(OSError, match=f"cannot listen on UDP address 127.0.0.1:{port}"):
            UdpSocket(udp_socket.local_address)
        for address in [("localhost", port), ("::1", port), ("127.0.0.1", 70_000), ("\0", port)]:
            udp_socket.send_datagram(b"data", address)
        assert [record.levelname for record in caplog.records] == ["WARNING", "DEBUG", "DEBUG", "DEBUG"]


@pytest.mark.skipif(sys.platform != "linux", reason="needs 127.0.0.2 and IP_PKTINFO")
@pytest.mark.parametrize("listen_host", ["", "0.0.0.0"])
def test_reply_leaves_from_the_address_that_the_request_was_sent_to(listen_host):
    async def get_reply_source(client, server, address):
        queue, loop = asyncio.Queue(), asyncio.get_running_loop()
        server.start_receiving(loop, server.send_datagram)
        client.start_receiving(loop, lambda data, source: queue.put_nowait(source))
        with closing(client), closing(server):
            client.send_opener(address, hop_limit=2)
            return await asyncio.wait_for(queue.get(), 30)

    client, server = UdpSocket(("127.0.0.1", 0)), UdpSocket((listen_host, 0))
    secondary_address = ("127.0.0.2", server.local_address[1])
    with asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner:
        assert runner.run(get_reply_source(client, server, secondary_address)) == secondary_address
