"""Measures two endpoint processes joined by a veth pair with kernel token bucket filters. Needs Linux and root.

Example: python benchmarks/transport.py --rate 2500000 --datagram-bytes 1280 --message-bytes 10000000 --loss 0.01
"""

import argparse
import asyncio
import json
import os
import random
import subprocess
import sys
import time

from loom_mesh.crypto.keys import derive_transport_key
from loom_mesh.network import wire
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.pacer import TIMER_SLACK_SECONDS
from loom_mesh.network.udp import UdpSocket

SENDER, RECEIVER = 0, 1
SECRETS = [bytes([1]) * 32, bytes([2]) * 32]
PEERS = [Peer(derive_transport_key(secret), (f"10.0.0.{index + 1}", 7470)) for index, secret in enumerate(SECRETS)]


async def run_endpoint(arguments):
    """The receiver requests all messages at once and reports the time until the last one is complete."""
    loop, inbox, role = asyncio.get_running_loop(), asyncio.Queue(), arguments.role
    peer, payload = PEERS[1 - role], random.Random(0).randbytes(arguments.message_bytes)
    limits = TransportLimits(arguments.rate, arguments.datagram_bytes, len(payload), 10**9, 600, 10**6)
    udp_socket = UdpSocket(PEERS[role].address)
    endpoint = Endpoint(
        loop,
        SECRETS[role],
        b"benchmark",
        udp_socket.send_datagram,
        lambda _, message: inbox.put_nowait(message),
        lambda _: [peer.transport_key],
        limits,
    )
    generator = random.Random(2 * arguments.seed + role)

    def receive_datagram(data, address):
        # The transport does not repair a request that is lost whole.
        if data[0] & wire.KIND_MASK == wire.Kind.MESSAGE or generator.random() >= arguments.loss:
            loop.call_later(arguments.delay_seconds, endpoint.receive_datagram, data, address)

    udp_socket.start_receiving(loop, receive_datagram)
    start_time, start_cpu_seconds = loop.time(), time.process_time()
    lossless_bytes = arguments.message_count * wire.compute_wire_bytes(len(payload), arguments.datagram_bytes)
    if role == SENDER:
        print("ready", flush=True)
        await inbox.get()
        for _ in range(arguments.message_count):
            endpoint.send_message(peer, payload, Priority.BULK)
        await inbox.get()
        result = {"extra_traffic_share": (endpoint.sent_bytes + endpoint.received_bytes) / lossless_bytes - 1}
    else:
        for _ in range(arguments.message_count):
            endpoint.expect_bytes(peer.transport_key, len(payload))
        endpoint.send_message(peer, b"start", Priority.CONTROL)
        for _ in range(arguments.message_count):
            if await inbox.get() != payload:
                raise RuntimeError("a received message differs from the payload")
        seconds = loop.time() - start_time
        endpoint.send_message(peer, b"stop", Priority.CONTROL)
        frame_bytes = wire.compute_wire_bytes(len(payload), arguments.datagram_bytes, ip_header_bytes=28 + 14)
        result = {"seconds": seconds, "link_share": arguments.message_count * frame_bytes / seconds / arguments.rate}
    result["core_share"] = (time.process_time() - start_cpu_seconds) / (loop.time() - start_time)
    print(json.dumps({name: round(value, 4) for name, value in result.items()}))


def run_command(command):
    return subprocess.check_output(command.split(), text=True)


def run_benchmark(arguments):
    names = [f"loom-transport-{os.getpid()}-{role}" for role in (SENDER, RECEIVER)]
    burst_bytes = int(2 * (arguments.datagram_bytes + 100) + arguments.rate * TIMER_SLACK_SECONDS)
    shaper = f"tbf rate {int(8 * arguments.rate)}bit burst {burst_bytes} limit {burst_bytes}"
    processes = []
    try:
        for name in names:
            run_command(f"ip netns add {name}")
        run_command(f"ip -n {names[0]} link add link0 type veth peer name link0 netns {names[1]}")
        for name, peer in zip(names, PEERS, strict=True):
            run_command(f"ip -n {name} address add {peer.address[0]}/24 dev link0")
            run_command(f"ip -n {name} link set link0 addrgenmode none")
            run_command(f"ip -n {name} link set link0 up")
            run_command(f"tc -n {name} qdisc add dev link0 root {shaper}")
        for role, name in enumerate(names):
            command = ["ip", "netns", "exec", name, sys.executable, *sys.argv, "--role", str(role)]
            processes.append(subprocess.Popen(command, stdout=subprocess.PIPE))
            if role == SENDER:
                processes[role].stdout.readline()
        sender, receiver = (json.loads(process.communicate(timeout=300)[0]) for process in processes)
        drop_count = json.loads(run_command(f"tc -n {names[SENDER]} -s -j qdisc show dev link0"))[0]["drops"]
        print(json.dumps({"sender": sender, "receiver": receiver, "shaper_drop_count": drop_count}))
    finally:
        for process in processes:
            process.kill()
        for name in names:
            subprocess.run(["ip", "netns", "delete", name], check=False)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=1925, help="bytes per second")
    parser.add_argument("--datagram-bytes", type=int, default=700)
    parser.add_argument("--message-bytes", type=int, default=3500)
    parser.add_argument("--message-count", type=int, default=20)
    parser.add_argument("--loss", type=float, default=0, help="share of datagrams that each receiving process drops")
    parser.add_argument("--delay-seconds", type=float, default=0.04, help="one way; added by the receiving process")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--role", type=int, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.role is None:
        run_benchmark(arguments)
    else:
        asyncio.run(run_endpoint(arguments))


if __name__ == "__main__":
    main()
