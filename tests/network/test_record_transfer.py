import asyncio
import contextlib
import itertools
import struct

import pytest

from loom_mesh.network import record_transfer
from loom_mesh.network.record_transfer import CHUNK_BYTES, RecordServer, fetch_record
from loom_mesh.network.udp import UdpSocket
from tests.idle_time_loop import run_in_idle_time

NAME, RECORD = b"12345678e", bytes(range(256)) * 20
CLIENT_ADDRESS = ("127.0.0.1", 28001)


def read_chunk(name, offset):
    return (len(RECORD), RECORD[offset : offset + CHUNK_BYTES]) if name == NAME else None


def create_request(cookie=bytes(8), offset=0):
    """Other releases send this format, so it is spelled out here."""
    return b"\xffloomrec" + NAME + cookie + struct.pack(">II", offset, 0)


def test_only_the_owner_of_a_cookie_gets_more_bytes_than_it_sent():
    server = RecordServer(read_chunk)
    reply = server.create_reply(create_request(), CLIENT_ADDRESS, has_quota=True)
    request = create_request(cookie=reply[17:25], offset=100)
    assert len(reply) == len(request) == len(server.create_reply(request, ("127.0.0.1", 28002), has_quota=True))
    assert len(server.create_reply(request, CLIENT_ADDRESS, has_quota=False)) == len(request)
    expected = request[:-4] + struct.pack(">I", len(RECORD)) + RECORD[100:1200]
    assert server.create_reply(request, CLIENT_ADDRESS, has_quota=True) == expected
    assert server.create_reply(request[:-1], CLIENT_ADDRESS, has_quota=True) is None


def test_server_does_not_answer_the_reply_of_another_server():
    reply = RecordServer(read_chunk).create_reply(create_request(), CLIENT_ADDRESS, has_quota=True)
    assert RecordServer(read_chunk).create_reply(reply, CLIENT_ADDRESS, has_quota=True) is None


@pytest.mark.parametrize(
    ("name", "max_bytes", "expected"),
    [(NAME, len(RECORD), RECORD), (NAME, len(RECORD) - 1, None), (b"unknown.e", len(RECORD), None)],
    ids=["complete", "too large", "unknown"],
)
def test_transfer_survives_loss_duplicates_and_throttling(monkeypatch, name, max_bytes, expected):
    monkeypatch.setattr(record_transfer, "REPLY_TIMEOUT_SECONDS", 0.3)
    server, request_indices = RecordServer(read_chunk), itertools.count()

    async def transfer_record():
        with contextlib.closing(UdpSocket(("127.0.0.1", 0))) as udp_socket:

            def handle_request(request, address):
                index = next(request_indices)
                if (reply := server.create_reply(request, address, has_quota=index != 4)) and index != 2:
                    udp_socket.send_datagram(reply, address)
                    udp_socket.send_datagram(reply, address)

            udp_socket.start_receiving(asyncio.get_running_loop(), handle_request)
            return await fetch_record(udp_socket.local_address, name, max_bytes)

    assert run_in_idle_time(transfer_record()) == expected
