"""UDP sockets on an asyncio event loop, for IPv4 and IPv6."""

import asyncio
import contextlib
import ipaddress
import logging
import socket
import struct
import sys
import time
from collections.abc import Callable, Iterator
from urllib.parse import urlsplit

from loom_mesh.network.interface import Address
from loom_mesh.network.reply_sources import ReplySources

logger = logging.getLogger(__name__)

_SOCKET_BUFFER_BYTES = 4 << 20  # The operating system may grant less.
_MAX_UDP_PAYLOAD_BYTES = 65_535
_MAX_DATAGRAMS_PER_WAKEUP = 256  # Timers still run during a flood.
_ROUTE_CHECK_SECONDS = 1.0
_ANCILLARY_BYTES = 64
_IP_PKTINFO = 8  # Linux. Python 3.11 lacks the constant.
_ROUTE_HOSTS = ("192.0.2.1", "2001:db8::1")  # Reserved for documentation. Nothing is sent to them.


def parse_address(text: str, default_port: int | None = None) -> Address:
    """Split `HOST:PORT` or `[IPV6]:PORT`. The host is not resolved, and is empty in `:PORT`."""
    try:
        parts = urlsplit(f"//{text.strip()}")
        port = default_port if parts.port is None else parts.port
    except ValueError as error:
        raise ValueError(f"address {text!r} must be HOST:PORT or [IPV6]:PORT: {error}") from None
    if port is None or parts.netloc != text.strip() or parts.username is not None:
        raise ValueError(f"address {text!r} must be HOST:PORT or [IPV6]:PORT")
    return parts.hostname or "", port


def format_address(address: Address) -> str:
    host, port = address
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def resolve_address(address: Address) -> Address:
    """Replace a host name by an IP literal. This blocks on DNS unless the host is a literal already."""
    host, port = address
    with contextlib.suppress(ValueError):
        return str(ipaddress.ip_address(host)), port
    try:
        candidates = socket.getaddrinfo(host, None, type=socket.SOCK_DGRAM)
    except (OSError, UnicodeError) as error:
        raise OSError(f"cannot resolve host {host!r}: {error}") from error
    preferred = min(candidates, key=lambda candidate: candidate[0] != socket.AF_INET)  # More peers reach IPv4.
    return str(preferred[4][0]), port


class UdpSocket:
    """A bound socket. An empty host listens on all interfaces, with both IP versions where the system has them.

    It needs a selector event loop, which exists on every platform. asyncio's datagram transport is not used: it reads
    one datagram per loop iteration, and buffers without bound what the kernel refuses.
    """

    def __init__(self, listen_address: Address) -> None:
        host, port = listen_address
        host = resolve_address(listen_address)[0] if host else "::" if socket.has_dualstack_ipv6() else "0.0.0.0"
        self._error_log_level = logging.WARNING  # Only for the first failed send.
        self._is_ipv6 = ":" in host
        self._reply_sources, self._next_route_check_time = ReplySources(), time.monotonic()
        # The local address in an `in6_pktinfo` or `in_pktinfo`. The routing table selects the interface.
        self._packet_info = struct.Struct("16s4x" if self._is_ipv6 else "4x4s4x")
        self._loop: asyncio.AbstractEventLoop | None = None
        self._socket = socket.socket(socket.AF_INET6 if self._is_ipv6 else socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.setblocking(False)
        options = [(socket.SOL_SOCKET, name, _SOCKET_BUFFER_BYTES) for name in (socket.SO_RCVBUF, socket.SO_SNDBUF)]
        if host == "::":
            options.append((socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0))
        if sys.platform == "linux" and host in ("::", "0.0.0.0"):
            ipv6_option = socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, 1
            options.append(ipv6_option if self._is_ipv6 else (socket.IPPROTO_IP, _IP_PKTINFO, 1))
        for option in options:
            with contextlib.suppress(OSError):
                self._socket.setsockopt(*option)
        try:
            self._socket.bind((host, port))
        except (OSError, OverflowError) as error:
            self._socket.close()
            raise OSError(f"cannot listen on UDP address {format_address((host, port))}: {error}") from error
        self.local_address: Address = self._socket.getsockname()[:2]

    def start_receiving(self, loop: asyncio.AbstractEventLoop, on_datagram: Callable[[bytes, Address], object]) -> None:
        self._loop = loop
        loop.add_reader(self._socket, self._read_datagrams, on_datagram)

    def set_advertised_address(self, address: Address) -> None:
        """Replies keep leaving from the IP literal in `address` after the default route has changed its source."""
        self._reply_sources.advertised_host = self._pack_host(address[0])

    def send_datagram(self, data: bytes, address: Address) -> None:
        host, port = self._map_host(address[0]), address[1]
        try:
            socket.inet_pton(self._socket.family, host)  # A name that a peer supplied must not cause a DNS query.
            if sys.platform == "linux" and (source := self._find_reply_source(address[0])):
                kind = (socket.IPPROTO_IPV6, socket.IPV6_PKTINFO) if self._is_ipv6 else (socket.IPPROTO_IP, _IP_PKTINFO)
                self._socket.sendmsg([data], [(*kind, self._packet_info.pack(source))], 0, (host, port))
            else:
                self._socket.sendto(data, (host, port))
        except (OSError, OverflowError, ValueError) as error:
            self._reply_sources.remove_source(address[0])  # The machine may have lost that local address.
            logger.log(self._error_log_level, "cannot send %d bytes to %r: %s", len(data), address, error)
            self._error_log_level = logging.DEBUG

    def send_opener(self, address: Address, hop_limit: int) -> None:
        ipv6_option = socket.IPPROTO_IPV6, socket.IPV6_UNICAST_HOPS
        level, name = ipv6_option if ":" in address[0] else (socket.IPPROTO_IP, socket.IP_TTL)
        with contextlib.suppress(OSError):
            default_limit = self._socket.getsockopt(level, name)
            self._socket.setsockopt(level, name, hop_limit)
            self.send_datagram(b"", address)
            self._socket.setsockopt(level, name, default_limit)

    def send_from_other_port(self, data: bytes, address: Address) -> None:
        with contextlib.suppress(OSError), _connect_socket(address) as other_socket:
            other_socket.send(data)

    def list_local_addresses(self) -> list[Address]:
        host, port = self.local_address
        if not ipaddress.ip_address(host).is_unspecified:
            return [self.local_address]
        addresses = []
        for route_host in _ROUTE_HOSTS[: 1 + self._is_ipv6]:
            with contextlib.suppress(OSError), _connect_socket((route_host, port)) as route_socket:
                addresses.append((route_socket.getsockname()[0], port))
        return addresses

    def close(self) -> None:
        if self._loop is not None:
            self._loop.remove_reader(self._socket)
            self._loop = None
        self._socket.close()

    def _read_datagrams(self, on_datagram: Callable[[bytes, Address], object]) -> None:
        for _ in range(_MAX_DATAGRAMS_PER_WAKEUP):
            try:
                if sys.platform == "linux":
                    data, ancillary, _, source = self._socket.recvmsg(_MAX_UDP_PAYLOAD_BYTES, _ANCILLARY_BYTES)
                else:
                    (data, source), ancillary = self._socket.recvfrom(_MAX_UDP_PAYLOAD_BYTES), []
            except ConnectionError:  # Windows reports here that an earlier datagram met a closed port.
                continue
            except OSError:
                return
            host = source[0].removeprefix("::ffff:") if "." in source[0] else source[0]
            if ancillary:
                self._reply_sources.record_arrival(host, self._packet_info.unpack(ancillary[0][2])[0], time.monotonic())
            on_datagram(data, (host, source[1]))

    def _map_host(self, host: str) -> str:
        return f"::ffff:{host}" if self._is_ipv6 and ":" not in host else host

    def _pack_host(self, host: str) -> bytes:
        return ipaddress.ip_address(self._map_host(host)).packed

    def _find_reply_source(self, remote_host: str) -> bytes | None:
        if (now := time.monotonic()) >= self._next_route_check_time:
            self._next_route_check_time = now + _ROUTE_CHECK_SECONDS
            hosts = (self._pack_host(host) for host, _ in self.list_local_addresses())
            self._reply_sources.set_default_hosts(hosts, now)
        return self._reply_sources.find_source(remote_host, now)


@contextlib.contextmanager
def _connect_socket(address: Address) -> Iterator[socket.socket]:
    """Connecting a UDP socket only selects its route and source address."""
    with socket.socket(socket.AF_INET6 if ":" in address[0] else socket.AF_INET, socket.SOCK_DGRAM) as udp_socket:
        udp_socket.connect(address)
        yield udp_socket
