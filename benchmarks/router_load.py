"""Measures the routers of two emulated machines: their CPU time per packet, and the delay that they add to the links'.

python -m benchmarks.router_load --packets-per-second 2000
"""

import argparse
import contextlib
import random
import selectors
import struct
import time

import numpy as np

from loom_mesh.testbed.emulation.network import EmulatedNetwork
from loom_mesh.testbed.emulation.processes import read_cpu_usage
from loom_mesh.testbed.emulation.profile import LinkProfile
from loom_mesh.testbed.emulation.routing import Addressing
from loom_mesh.testbed.scenario import NetworkConfig

NODE_PORT = 7470
PACKET_BYTES, HEADER_BYTES = 300, 28
BYTES_PER_SECOND, LATENCY_SECONDS = 100_000, 0.005
SEND_TIME = struct.Struct("d")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--packets-per-second", type=float, default=2000, help="sent by each machine")
    parser.add_argument("--nodes-per-machine", type=int, default=64)
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--port", type=int, default=7469, help="the first of two on the loopback interface")
    arguments = parser.parse_args()
    hosts = [f"10.0.{slot // 200}.{slot % 200 + 1}" for slot in range(2 * arguments.nodes_per_machine)]
    profiles = [LinkProfile(Addressing(host), BYTES_PER_SECOND, LATENCY_SECONDS / 2) for host in hosts]
    machines = [("127.0.0.1", arguments.port + index) for index in range(2)]
    with contextlib.ExitStack() as stack:
        networks = [EmulatedNetwork(NetworkConfig(), profiles, bytes(32), machines, index) for index in range(2)]
        for network in networks:
            stack.callback(network.close)
            network.state.ports[:] = [NODE_PORT] * len(hosts)
        sockets = [networks[slot % 2].links[slot].open_socket(("", NODE_PORT)) for slot in range(len(hosts))]
        selector, delays = selectors.SelectSelector(), []
        for node_socket in sockets:
            selector.register(node_socket._socket, selectors.EVENT_READ, node_socket)
        send_time, end_time = time.monotonic(), time.monotonic() + arguments.seconds
        while send_time < end_time:
            for key, _ in selector.select(max(0, send_time - time.monotonic())):
                key.data._read_datagrams(
                    lambda data, _: delays.append(time.monotonic() - SEND_TIME.unpack_from(data)[0])
                )
            while send_time <= time.monotonic():
                sender, payload = random.randrange(len(hosts)), SEND_TIME.pack(time.monotonic())
                receiver = random.randrange(1 - sender % 2, len(hosts), 2)
                sockets[sender].send_datagram(payload.ljust(PACKET_BYTES - HEADER_BYTES), (hosts[receiver], NODE_PORT))
                send_time += random.expovariate(2 * arguments.packets_per_second)
        busy_seconds = sum(read_cpu_usage(network.router_process).busy_seconds for network in networks)
    added_milliseconds = 1000 * (np.percentile(delays, (0, 50, 99)) - LATENCY_SECONDS - PACKET_BYTES / BYTES_PER_SECOND)
    print(f"{busy_seconds / len(delays) * 1e6:.0f} us per packet; {busy_seconds / 2 / arguments.seconds:.2f} cores")
    print("added delay: least {:.2f} ms, median {:.2f} ms, 99% {:.2f} ms".format(*added_milliseconds))


if __name__ == "__main__":
    main()
