"""Keeps the NAT mappings of idle paths open. Any datagram that a node sends refreshes its own mapping.

Between two nodes behind NAT, a keepalive is an empty datagram, which the peer echoes unless it has just sent. A public
node has many such peers and no mapping. It gets a lease instead: a keepalive of one byte, after which the sender's next
ones expire on the way. If the public node sends, its lease shrinks to one mapping timeout, and the peer renews it.

Keepalives have no authentication. A forged one only delays a new connection.
"""

import math

from loom_mesh.network.interface import Address
from loom_mesh.network.paths import KEEPALIVE_SECONDS, LEASE_SECONDS, MAPPING_SECONDS, PathManager
from loom_mesh.network.sessions import Session

_LEASE_PAUSE_SECONDS = 3600.0  # After a lease has failed. A NAT may lie beyond the hop limit.
_LEASE = b"\1"
_HOP_LIMIT = 7  # It should pass a provider's NAT too. A nearer peer just receives the datagram.
_RETRY_SECONDS = (MAPPING_SECONDS - KEEPALIVE_SECONDS) / 2
_REQUEST_SECONDS = KEEPALIVE_SECONDS + 1.5  # By then, a peer that also keeps the path open has sent unasked.


class Keepalives:
    def __init__(self, paths: PathManager) -> None:
        self._paths, self._book = paths, paths.book
        self._leased_sessions: dict[Session, None] = {}

    def keep_open(self, session: Session) -> None:
        """Call regularly for an open path."""
        path, now = session.path, self._paths.clock.time()
        needs_refresh = now >= path.send_time + KEEPALIVE_SECONDS
        request_time = max(path.receive_time, path.peer_lease_end_time - MAPPING_SECONDS) + _REQUEST_SECONDS
        if path.address is None or not (needs_refresh or now >= request_time):
            return
        needs_refresh = needs_refresh and not self._is_public()
        if self._book.is_public_address(session.transport_key, path.address):
            is_due = needs_refresh
        else:
            is_due = (needs_refresh or now >= request_time) and now >= path.keepalive_time + _RETRY_SECONDS
        if is_due:
            self.send_keepalive(session, may_lease=True)

    def send_keepalive(self, session: Session, may_lease: bool) -> None:
        path, now, sender = session.path, self._paths.clock.time(), self._paths.sender
        if path.address is None:
            return
        path.send_time = now
        may_lease = may_lease and now >= path.lease_failure_time + _LEASE_PAUSE_SECONDS
        may_lease = may_lease and self._book.get_peer_table().is_public_node(session.transport_key)
        is_leased = path.receive_time <= path.lease_time and now < path.lease_time + LEASE_SECONDS
        if is_leased and not (may_lease and now + MAPPING_SECONDS > path.lease_time + LEASE_SECONDS):
            sender.send_opener(path.address, _HOP_LIMIT)
            return
        path.keepalive_time = now
        sender.send_datagram(_LEASE * may_lease, path.address)  # It needs no credit, since a new path costs more.
        if may_lease:
            path.lease_time, self._leased_sessions[session] = now, None

    def honor_leases(self) -> None:
        """Call regularly, after `keep_open`. A lease lasts even if this node no longer needs the path."""
        now = self._paths.clock.time()
        for session in list(self._leased_sessions):
            if session.path.send_time + MAPPING_SECONDS >= session.path.lease_time + LEASE_SECONDS:
                del self._leased_sessions[session]
            elif now >= session.path.send_time + KEEPALIVE_SECONDS:
                self.send_keepalive(session, may_lease=False)

    def handle_datagram(self, data: bytes, source: Address) -> Session | None:
        """Return the sender if `data` is a keepalive from the address of a peer."""
        if data not in (b"", _LEASE) or (session := self._paths.find_source_session(source)) is None:
            return None
        path, now = session.path, self._paths.clock.time()
        is_retry = now < path.peer_keepalive_time + 2 * _RETRY_SECONDS
        path.receive_time = path.peer_keepalive_time = now
        if data:
            path.peer_lease_end_time = now + LEASE_SECONDS
        # The peer may lack this node's latest datagram: it was lost, or it expired on the way.
        send_time = path.keepalive_time if is_retry or path.lease_time > -math.inf else path.send_time
        if now >= send_time + KEEPALIVE_SECONDS / 2 and not self._is_public():
            self.send_keepalive(session, may_lease=True)
        return session

    def _is_public(self) -> bool:
        return self._book.get_peer_table().is_public_node(self._book.key.transport_key)
