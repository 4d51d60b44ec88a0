"""Remembers the local address that each remote host has sent to, since its NAT admits replies only from that one."""

import math
from collections import OrderedDict
from collections.abc import Iterable

LIFETIME_SECONDS = 150.0  # Longer than a lease, during which the remote host sends nothing.
SUPPRESSION_SECONDS = 30.0  # By then, the peers have seen the new default source.
_MAX_ENTRY_COUNT = 16_384


class ReplySources:
    """A local host is a packed IP address. Without an entry, the routing table selects the source."""

    def __init__(self) -> None:
        self.advertised_host: bytes | None = None  # Never suppressed, since peers keep sending to it.
        self._entries: OrderedDict[str, tuple[bytes, float]] = OrderedDict()  # By remote host, with the arrival time.
        self._default_hosts: set[bytes] = set()
        self._replaced_hosts: set[bytes] = set()
        self._replacement_time = -math.inf

    def record_arrival(self, remote_host: str, local_host: bytes, now: float) -> None:
        self.remove_source(remote_host)
        if local_host in self._replaced_hosts and now < self._replacement_time + SUPPRESSION_SECONDS:
            return  # Datagrams can still arrive at an address from which none can leave.
        self._entries[remote_host] = local_host, now
        if len(self._entries) > _MAX_ENTRY_COUNT:
            self._entries.popitem(last=False)

    def find_source(self, remote_host: str, now: float) -> bytes | None:
        local_host, arrival_time = self._entries.get(remote_host, (None, -math.inf))
        return local_host if now < arrival_time + LIFETIME_SECONDS else None

    def remove_source(self, remote_host: str) -> None:
        self._entries.pop(remote_host, None)

    def set_default_hosts(self, local_hosts: Iterable[bytes], now: float) -> None:
        """Call regularly with the sources of the default routes. A replaced one may remain configured but unrouted."""
        previous_hosts, self._default_hosts = self._default_hosts, set(local_hosts)
        if replaced_hosts := previous_hosts - self._default_hosts:
            self._replaced_hosts, self._replacement_time = replaced_hosts - {self.advertised_host}, now
            self._entries = OrderedDict(item for item in self._entries.items() if item[1][0] not in replaced_hosts)
