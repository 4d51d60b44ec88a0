"""A node's attachment to the router, in the kernel or in the process."""

import contextlib
import fcntl
import os
import socket
import struct
import subprocess
from collections.abc import Callable
from contextlib import AbstractContextManager
from multiprocessing.sharedctypes import RawArray
from pathlib import Path
from typing import NamedTuple, Protocol

from loom_mesh.network.interface import Address
from loom_mesh.network.udp import UdpSocket
from loom_mesh.testbed.emulation.linux import enter_namespace, open_current_namespace
from loom_mesh.testbed.emulation.packets import HEADER, build_packet, get_host, parse_header

DEVICE_NAME = "uplink"
MTU_BYTES = 1500
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
LOOPBACK_HOST = "127.0.0.1"
SOCKET_BUFFER_BYTES = 8 << 20


class LinkProfile(NamedTuple):
    """The latency and loss rate of a path are the sums over its two links."""

    uplink_bytes_per_second: float
    latency_seconds: float = 0.0
    loss_rate: float = 0.0
    is_outbound_only: bool = False
    is_flooding: bool = False

    @property
    def queue_bytes(self) -> int:
        return max(16 * MTU_BYTES, int(self.uplink_bytes_per_second))


class Link(Protocol):
    """Created by the launcher, and inherited by the router and by the node."""

    def fileno(self) -> int: ...

    def read_packet(self) -> bytes:
        """Return the next packet that the node sent, or raise BlockingIOError."""

    def write_packet(self, packet: bytes) -> None: ...

    def enter_network(self) -> AbstractContextManager[None]:
        """Give the calling thread the node's view of the network, including its loopback interface."""

    def open_socket(self, address: Address) -> UdpSocket: ...

    def read_counters(self) -> tuple[int, int]:
        """Return the IP bytes sent and received since the link was created."""

    def close(self) -> None: ...


class KernelLink:
    """A network namespace whose only route is a TUN device behind a token bucket.

    The namespace has no name and nothing outside it is configured, so the kernel removes all of it when the last
    process exits, and concurrent runs cannot collide. HTTP requests use the namespace's loopback interface.
    """

    def __init__(self, slot: int, profile: LinkProfile) -> None:
        with enter_namespace(None), contextlib.ExitStack() as stack:
            self._namespace = open_current_namespace()
            stack.callback(os.close, self._namespace)
            self._device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            stack.callback(os.close, self._device)
            fcntl.ioctl(self._device, TUNSETIFF, struct.pack("16sH22x", DEVICE_NAME.encode(), IFF_TUN | IFF_NO_PI))
            with contextlib.suppress(FileNotFoundError):
                Path(f"/proc/sys/net/ipv6/conf/{DEVICE_NAME}/disable_ipv6").write_text("1")
            _run_batch(
                "ip",
                "link set lo up",
                f"address add {get_host(slot)}/8 dev {DEVICE_NAME}",
                f"link set dev {DEVICE_NAME} mtu {MTU_BYTES} txqueuelen 10000 up",
            )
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

    def read_counters(self) -> tuple[int, int]:
        with self.enter_network():
            columns = Path("/proc/thread-self/net/dev").read_text().partition(f"{DEVICE_NAME}:")[2].split()
        return int(columns[8]), int(columns[0])

    def close(self) -> None:
        self._descriptors.close()


def _run_batch(program: str, *commands: str) -> None:
    result = subprocess.run([program, "-batch", "-"], input="\n".join(commands), text=True, capture_output=True)
    if result.returncode != 0:
        raise OSError(f"{program} failed on {commands}: {result.stderr.strip()}")


class ProcessLink:
    """A loopback socket that carries the node's datagrams with their IP and UDP headers. It needs no privileges."""

    def __init__(self) -> None:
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
        node_socket = EncapsulatingSocket(address, self._socket.getsockname())
        self._node_port[0] = node_socket.local_address[1]
        return node_socket

    def read_counters(self) -> tuple[int, int]:
        return self._counters[0], self._counters[1]

    def close(self) -> None:
        self._socket.close()


class EncapsulatingSocket(UdpSocket):
    def __init__(self, emulated_address: Address, router_address: Address) -> None:
        super().__init__((LOOPBACK_HOST, 0))
        self._emulated_address, self._router_address = emulated_address, router_address

    def send_datagram(self, data: bytes, address: Address) -> None:
        with contextlib.suppress(OSError):  # The emulated network has no route to an IPv6 address.
            super().send_datagram(build_packet(self._emulated_address, address, data), self._router_address)

    def _read_datagrams(self, on_datagram: Callable[[bytes, Address], object]) -> None:
        def unwrap_packet(packet: bytes, sender: Address) -> None:
            if sender == self._router_address:
                source, _, source_port, _ = parse_header(packet)
                on_datagram(packet[HEADER.size :], (get_host(source), source_port))

        super()._read_datagrams(unwrap_packet)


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
