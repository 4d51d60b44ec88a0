"""Goodput, queueing delay and fairness to TCP of real endpoints behind a kernel token bucket. Needs root on Linux.

Each side has a host and a router in network namespaces. The sender's router shapes with `tbf`, and a delay line joins
the routers through UDP. With `--side`, the two sides are on different machines.
"""

import argparse
import asyncio
import contextlib
import heapq
import itertools
import json
import multiprocessing
import os
import random
import select
import socket
import statistics
import subprocess
import time

from loom_mesh.chain.reachability import PeerTable
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.network.address_book import AddressBook
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.udp import UdpSocket, parse_address, resolve_address
from loom_mesh.testbed.emulation.links import KernelLink, LinkProfile, open_datagram_socket
from loom_mesh.testbed.emulation.linux import enter_namespace
from loom_mesh.testbed.emulation.processes import fork_process
from loom_mesh.testbed.emulation.routing import Addressing

HOSTS = {"sender": "10.0.0.1", "receiver": "10.0.0.2"}
ROUTER_HOST = "10.0.0.254"
FIRST_PORT, TCP_PORT = 7470, 7000
PLANNED_BYTES_PER_SECOND = 2_500_000
START_SECONDS, WARMUP_SECONDS = 4, 6  # The transfer starts after the first, and the measurement after both.


def create_endpoint(arguments, index, on_message):
    """Index 0 is the sender. Return the endpoint and all transport keys."""
    keys = [NodeKey(bytes([number]) * 32) for number in range(arguments.receiver_count + 1)]
    hosts = [HOSTS["sender"], *[HOSTS["receiver"]] * arguments.receiver_count]
    addresses = {key.transport_key: (hosts[number], FIRST_PORT + number) for number, key in enumerate(keys)}
    keys_by_prefix = {key[:4]: [key] for key in addresses}
    loop, udp_socket, table = asyncio.get_running_loop(), UdpSocket(addresses[keys[index].transport_key]), PeerTable({})
    limits = TransportLimits(
        uplink_bytes_per_second=PLANNED_BYTES_PER_SECOND,
        max_uplink_factor=2,
        datagram_bytes=1280,
        max_message_bytes=10**7,
        window_limit_bytes=10**10,
        window_seconds=600,
        peer_quota_bytes=10**10,
    )
    book = AddressBook(keys[index], b"benchmark", addresses, lambda: table)
    endpoint = Endpoint(loop, book, udp_socket, on_message, keys_by_prefix.get, limits, wall_time=time.time())
    udp_socket.start_receiving(loop, endpoint.receive_datagram)
    return endpoint, list(addresses)


async def send_chunks(arguments):
    endpoint, keys = create_endpoint(arguments, 0, None)
    await asyncio.sleep(START_SECONDS)
    payload, start_time = bytes(arguments.chunk_bytes), time.monotonic()
    for key in itertools.cycle(keys[1:]):
        while (
            endpoint.count_unsent_bytes() > 3 * len(payload)
            or (time.monotonic() - start_time) % 5 > 5 * arguments.duty_cycle
        ):
            await asyncio.sleep(0.005)
        endpoint.send_message(Peer(key), payload, Priority.BULK)


async def receive_chunks(arguments, byte_counts):
    def count_chunk(peer, payload):
        byte_counts[0] += len(payload)

    for index in range(1, arguments.receiver_count + 1):
        create_endpoint(arguments, index, count_chunk)
    await asyncio.Event().wait()


def send_tcp(arguments):
    time.sleep(START_SECONDS + arguments.tcp_start_seconds)
    with socket.socket() as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, arguments.tcp.encode())
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        connection.connect((HOSTS["receiver"], TCP_PORT))
        while True:
            connection.sendall(bytes(1 << 16))


def receive_tcp(byte_counts):
    with socket.create_server((HOSTS["receiver"], TCP_PORT)) as server, server.accept()[0] as connection:
        while data := connection.recv(1 << 20):
            byte_counts[1] += len(data)


def run_delay_line(arguments, link, tunnel, remote_address):
    """Delay and drop what leaves `link`. The round trip depends on the receiver, and each path keeps its order."""
    os.nice(-15)
    generator, queue, due_times = random.Random(), [], {}
    while True:
        while queue and queue[0][0] <= time.monotonic():
            tunnel.sendto(heapq.heappop(queue)[1], remote_address)
        select.select([link, tunnel], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)
        with contextlib.suppress(BlockingIOError):
            link.write_packet(tunnel.recv(2048))
        with contextlib.suppress(BlockingIOError):
            packet = link.read_packet()
            port = max(int.from_bytes(packet[20:22]), int.from_bytes(packet[22:24]))
            index = port - FIRST_PORT - 1 if packet[9] == socket.IPPROTO_UDP else 0
            low, high = arguments.round_trip_ms
            delay_ms = (low + (high - low) * index / max(1, arguments.receiver_count - 1)) / 2
            due_time = time.monotonic() + (delay_ms + generator.uniform(0, arguments.jitter_ms)) / 1000
            due_times[port] = max(due_time, due_times.get(port, 0) + 1e-6)
            if generator.random() >= arguments.loss:
                heapq.heappush(queue, (due_times[port], packet))


def run_script(script):
    return subprocess.check_output(["sh", "-ec", script])


def run_side(arguments, side, tunnel, remote_address):
    def read_shaper():
        return json.loads(run_script("tc -s -j qdisc show dev uplink"))[0]

    rate, byte_counts = arguments.megabits * 125_000, multiprocessing.RawArray("q", 2)
    result = {}
    addressing = Addressing(ROUTER_HOST)
    link = KernelLink(LinkProfile(addressing=addressing, uplink_bytes_per_second=1e8), lambda: addressing)
    if side == "sender":
        jobs = [lambda: asyncio.run(send_chunks(arguments)), lambda: arguments.tcp and send_tcp(arguments)]
    else:
        jobs = [lambda: asyncio.run(receive_chunks(arguments, byte_counts)), lambda: receive_tcp(byte_counts)]
    with link.enter_network(), contextlib.ExitStack() as cleanup:
        delay_line = fork_process(lambda: run_delay_line(arguments, link, tunnel, remote_address))
        cleanup.callback(delay_line.kill)
        with enter_namespace(None):
            run_script(f"""ip link add name lan up type veth peer name lan netns {delay_line.pid}
                ip address add {HOSTS[side]}/24 dev lan; ip route add {HOSTS["sender"]} via {ROUTER_HOST}
                ip route add {HOSTS["receiver"]} via {ROUTER_HOST}""")
            for job in jobs:
                cleanup.callback(fork_process(job).kill)
        run_script(f"ip link set lan up; ip address add {ROUTER_HOST} dev lan; ip route add {HOSTS[side]} dev lan")
        run_script("echo 1 > /proc/sys/net/ipv4/ip_forward")
        if side == "sender":
            limit_bytes = int(rate * arguments.buffer_ms / 1000)
            run_script(f"tc qdisc replace dev uplink root tbf rate {int(8 * rate)}bit burst 5000 limit {limit_bytes}")
        time.sleep(START_SECONDS + WARMUP_SECONDS)
        start_time, start_counts, start_shaper, delays_ms = time.monotonic(), list(byte_counts), read_shaper(), []
        while (seconds := time.monotonic() - start_time) < arguments.seconds:
            shaper = read_shaper() if side == "sender" else start_shaper
            delays_ms.append(1000 * shaper["backlog"] / rate)
            time.sleep(0.1)
        if side == "sender":
            result["median_delay_ms"], result["max_delay_ms"] = statistics.median(delays_ms), max(delays_ms)
            result["drop_share"] = (shaper["drops"] - start_shaper["drops"]) / (
                shaper["packets"] - start_shaper["packets"]
            )
        else:
            result["goodput_share"] = (byte_counts[0] - start_counts[0]) / seconds / rate / arguments.duty_cycle
            result["tcp_share"] = (byte_counts[1] - start_counts[1]) / seconds / rate
        time.sleep(START_SECONDS)  # The other side may have started later.
    print(json.dumps({name: round(value, 3) for name, value in result.items()}), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabits", type=float, default=20, help="the real uplink; the run is planned for 20")
    parser.add_argument("--buffer-ms", type=float, default=500)
    parser.add_argument("--round-trip-ms", type=float, nargs=2, default=(80, 250), help="least and greatest")
    parser.add_argument("--jitter-ms", type=float, default=0, help="in each direction")
    parser.add_argument("--loss", type=float, default=0, help="in each direction")
    parser.add_argument("--receiver-count", type=int, default=8)
    parser.add_argument("--chunk-bytes", type=int, default=65_536)
    parser.add_argument("--duty-cycle", type=float, default=1, help="share of each 5 s in which chunks are queued")
    parser.add_argument("--tcp", metavar="ALGORITHM", help="run a TCP upload too, at the least round trip")
    parser.add_argument("--tcp-start-seconds", type=float, default=2, help="after the chunks; may be down to -3")
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--side", choices=HOSTS, help="start both sides at the same time")
    parser.add_argument("--remote", type=parse_address, metavar="HOST:PORT", help="the other side, on the same port")
    arguments = parser.parse_args()
    if arguments.side:
        tunnel = open_datagram_socket(("0.0.0.0", arguments.remote[1]))
        run_side(arguments, arguments.side, tunnel, resolve_address(arguments.remote))
    else:
        first, second = (open_datagram_socket(("127.0.0.1", 0)) for _ in HOSTS)
        receiver = multiprocessing.Process(target=run_side, args=(arguments, "receiver", second, first.getsockname()))
        receiver.start()
        run_side(arguments, "sender", first, second.getsockname())
        receiver.join()


if __name__ == "__main__":
    main()
