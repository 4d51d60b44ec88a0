"""A node's attachment to the router, in the kernel or in the process."""

import contextlib
import fcntl
import os
import socket
import struct
import subprocess
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from multiprocessing.sharedctypes import RawArray
from pathlib import Path
from typing import Protocol

from loom_mesh.network.interface import Address
from loom_mesh.network.udp import UdpSocket
from loom_mesh.testbed.emulation.linux import enter_namespace, open_current_namespace
from loom_mesh.testbed.emulation.packets import DEFAULT_HOP_LIMIT, Datagram, build_packet, parse_packet
from loom_mesh.testbed.emulation.profile import MTU_BYTES, LinkProfile
from loom_mesh.testbed.emulation.routing import OTHER_PORT, Addressing

ADDRESS_TIMEOUT_SECONDS = 30
RTF_LOCAL = 0x80000000
DEVICE_NAME = "uplink"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
LOOPBACK_HOST = "127.0.0.1"
SOCKET_BUFFER_BYTES = 8 << 20


class Link(Protocol):
    """Created by the launcher, and inherited by the router and by the node."""

    def fileno(self) -> int: ...

    def read_packet(self) -> bytes:
        """Return the next packet that the node sent, or raise BlockingIOError."""

    def write_packet(self, packet: bytes) -> None: ...

    def enter_network(self) -> AbstractContextManager[None]:
        """Give the calling thread the node's view of the network, including its loopback interface."""

    def open_socket(self, address: Address) -> UdpSocket: ...

    def update_addresses(self) -> None: ...

    def read_counters(self) -> tuple[int, int]:
        """Return the IP bytes sent and received since the link was created."""

    def close(self) -> None: ...


class KernelLink:
    """A network namespace whose only route is a TUN device behind a token bucket.

    The namespace has no name and nothing outside it is configured, so the kernel removes all of it when the last
    process exits, and concurrent runs cannot collide. HTTP requests use the namespace's loopback interface.
    """

    def __init__(self, profile: LinkProfile, get_addressing: Callable[[], Addressing]) -> None:
        self._get_addressing = get_addressing
        with enter_namespace(None), contextlib.ExitStack() as stack:
            self._namespace = open_current_namespace()
            stack.callback(os.close, self._namespace)
            self._device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            stack.callback(os.close, self._device)
            fcntl.ioctl(self._device, TUNSETIFF, struct.pack("16sH22x", DEVICE_NAME.encode(), IFF_TUN | IFF_NO_PI))
            has_ipv6 = profile.addressing.ipv6_host is not None
            with contextlib.suppress(FileNotFoundError):
                Path(f"/proc/sys/net/ipv6/conf/{DEVICE_NAME}/disable_ipv6").write_text(str(int(not has_ipv6)))
            _run_batch(
                "ip",
                "link set lo up",
                *[f"link set dev {DEVICE_NAME} addrgenmode none multicast off"] * has_ipv6,  # No autoconfiguration.
                f"link set dev {DEVICE_NAME} mtu {MTU_BYTES} txqueuelen 10000 up",
            )
            self.update_addresses()
            rate = profile.uplink_bytes_per_second
            bucket = f"rate {round(8 * rate)}bit burst {1600 + int(rate / 40)} limit {profile.queue_bytes}"
            _run_batch("tc", f"qdisc replace dev {DEVICE_NAME} root tbf {bucket}")
            self._descriptors = stack.pop_all()

    def fileno(self) -> int:
        return self._device

    def read_packet(self) -> bytes:
        return os.read(self._device, MTU_BYTES)

    def write_packet(self, packet: bytes) -> None:
        os.write(self._device, packet)

    def enter_network(self) -> AbstractContextManager[None]:
        return enter_namespace(self._namespace)

    def open_socket(self, address: Address) -> UdpSocket:
        with self.enter_network():
            return UdpSocket(address)

    def update_addresses(self) -> None:
        commands, hosts = [f"address flush dev {DEVICE_NAME}"], self._get_addressing().local_hosts
        for host in hosts:
            network = "::/0" if ":" in host else "0.0.0.0/0"
            commands += [f"address add {host} dev {DEVICE_NAME}", f"route replace {network} dev {DEVICE_NAME}"]
        with self.enter_network():
            _run_batch("ip", *commands)
            for host in (host for host in hosts if ":" in host):
                _wait_for_local_route(host)

    def read_counters(self) -> tuple[int, int]:
        with self.enter_network():
            columns = Path("/proc/thread-self/net/dev").read_text().partition(f"{DEVICE_NAME}:")[2].split()
        return int(columns[8]), int(columns[0])

    def close(self) -> None:
        self._descriptors.close()


def _wait_for_local_route(host: str) -> None:
    """A new IPv6 address is tentative, and drops datagrams, until a kernel worker has added this route."""
    prefix = f"{socket.inet_pton(socket.AF_INET6, host).hex()} 80 "
    deadline = time.monotonic() + ADDRESS_TIMEOUT_SECONDS
    while True:
        routes = Path("/proc/thread-self/net/ipv6_route").read_text().splitlines()
        if any(route.startswith(prefix) and int(route.split()[8], 16) & RTF_LOCAL for route in routes):
            return
        if time.monotonic() > deadline:
            raise OSError(f"{host=} is still tentative after {ADDRESS_TIMEOUT_SECONDS} s")
        time.sleep(0.005)


def _run_batch(program: str, *commands: str) -> None:
    result = subprocess.run([program, "-batch", "-"], input="\n".join(commands), text=True, capture_output=True)
    if result.returncode != 0:
        raise OSError(f"{program} failed on {commands}: {result.stderr.strip()}")


class ProcessLink:
    """A loopback socket that carries the node's datagrams with their IP and UDP headers. It needs no privileges."""

    def __init__(self, get_addressing: Callable[[], Addressing]) -> None:
        self._get_addressing = get_addressing
        self._socket = open_datagram_socket((LOOPBACK_HOST, 0))
        self._counters = RawArray("q", 2)
        self._node_port = RawArray("i", 1)

    def fileno(self) -> int:
        return self._socket.fileno()

    def read_packet(self) -> bytes:
        packet = self._socket.recv(MTU_BYTES)
        self._counters[0] += len(packet)
        return packet

    def write_packet(self, packet: bytes) -> None:
        self._counters[1] += len(packet)
        self._socket.sendto(packet, (LOOPBACK_HOST, self._node_port[0]))

    def enter_network(self) -> AbstractContextManager[None]:
        return contextlib.nullcontext()

    def open_socket(self, address: Address) -> UdpSocket:
        node_socket = EncapsulatingSocket(address[1], self._get_addressing, self._socket.getsockname())
        self._node_port[0] = node_socket.loopback_port
        return node_socket

    def update_addresses(self) -> None:
        """The node's socket looks them up for each datagram."""

    def read_counters(self) -> tuple[int, int]:
        return self._counters[0], self._counters[1]

    def close(self) -> None:
        self._socket.close()


class EncapsulatingSocket(UdpSocket):
    def __init__(self, port: int, get_addressing: Callable[[], Addressing], router_address: Address) -> None:
        super().__init__((LOOPBACK_HOST, 0))
        self._port, self._get_addressing, self._router_address = port, get_addressing, router_address
        # A node would advertise the loopback address, and then warn that no peer reaches it.
        self.loopback_port, self.local_address = self.local_address[1], ("0.0.0.0", port)

    def send_datagram(self, data: bytes, address: Address) -> None:
        self._send_packet(self._port, address, data, DEFAULT_HOP_LIMIT)

    def send_opener(self, address: Address, hop_limit: int) -> None:
        self._send_packet(self._port, address, b"", hop_limit)

    def send_from_other_port(self, data: bytes, address: Address) -> None:
        self._send_packet(OTHER_PORT, address, data, DEFAULT_HOP_LIMIT)

    def list_local_addresses(self) -> list[Address]:
        return [(host, self._port) for host in self._get_addressing().local_hosts]

    def _send_packet(self, port: int, address: Address, data: bytes, hop_limit: int) -> None:
        source = self._get_addressing().local_hosts[-1 if ":" in address[0] else 0], port
        with contextlib.suppress(OSError, ValueError):  # `address` is invalid, or of a family that the host lacks.
            super().send_datagram(build_packet(Datagram(source, address, data, hop_limit)), self._router_address)

    def _read_datagrams(self, on_datagram: Callable[[bytes, Address], object]) -> None:
        def unwrap_packet(packet: bytes, sender: Address) -> None:
            if sender == self._router_address and (datagram := parse_packet(packet)):
                on_datagram(datagram.payload, datagram.source)

        super()._read_datagrams(unwrap_packet)


def open_listening_socket(address: Address) -> socket.socket:
    try:
        return socket.create_server(address, family=socket.AF_INET6 if ":" in address[0] else socket.AF_INET)
    except OSError as error:
        raise OSError(f"cannot listen on TCP {address=}: {error.strerror}") from error


def open_datagram_socket(address: Address) -> socket.socket:
    datagram_socket = socket.socket(socket.AF_INET6 if ":" in address[0] else socket.AF_INET, socket.SOCK_DGRAM)
    datagram_socket.setblocking(False)
    so_rcvbufforce = 33  # Linux: lets root exceed net.core.rmem_max.
    for option in (socket.SO_SNDBUF, socket.SO_RCVBUF, so_rcvbufforce):
        with contextlib.suppress(OSError):
            datagram_socket.setsockopt(socket.SOL_SOCKET, option, SOCKET_BUFFER_BYTES)
    try:
        datagram_socket.bind(address)
    except OSError as error:
        datagram_socket.close()
        raise OSError(f"cannot listen on UDP {address=}: {error.strerror}") from error
    return datagram_socket
