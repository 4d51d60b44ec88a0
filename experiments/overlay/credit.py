"""One counter for the credit that a node grants, the bytes that it requests and the bytes that it sends.

Invariant: in one window, an honest node sends and receives at most `WindowCounter.charged_bytes`, provided that its
peers stay within their credit. That is at most the cap, unless unsolicited bytes exceed their entry and `SLACK_BYTES`.

Credit cannot deadlock, because:
1. Both counters of an edge are cumulative, and every datagram repeats them. Any datagram replaces a lost grant.
2. Grants and probes need no credit. A blocked sender probes, and the receiver repeats or raises its limit.
3. A new session of either end resets the edge, and the outstanding credit is granted again.
4. An overdue node calls `start_window` by timer.
"""

from collections.abc import Hashable
from typing import Final

from experiments.overlay.byte_table import NO_ALLOWANCE, SLACK_BYTES, EdgeAllowance, MessageClass, RoleBytes

# The urgencies. Beyond its class's guarantee, a charge must leave more of the pool the less urgent it is.
FINAL: Final = 0  # Obtains the commit certificate, which starts the next window.
VIEW: Final = 1  # The first copy of a vote, an aggregate, a proposal or a certificate.
REPAIR: Final = 2  # Retries, relayed certificates, and whatever else the epoch in progress waits for.
ROUTINE: Final = 3  # This node's own part in later epochs, and upkeep.
UPLOAD: Final = 4
EARLY_UPLOAD: Final = 5
DEFERRED: Final = 6  # Catch-up.
# By urgency: what it leaves of the reserve for failed views, and in addition of the cap.
RESERVE_PERCENTAGES: Final = (0, 0, 60, 90, 100, 100, 100)
CAP_PERCENTAGES: Final = (0, 1, 2, 3, 6, 7, 17)
GRANT_HEADROOM_BYTES: Final = 2500  # Grants leave this much of the reserve, so that an aggregator can still report.
UNSOLICITED: Final = int(MessageClass.UNSOLICITED)


class CreditHeader:
    """The credit fields of a datagram. The transport's sessions supply the session numbers at no cost."""

    def __init__(self, session: int, peer_session: int, sent_bytes: int, limit_bytes: int) -> None:
        self.session = session
        self.peer_session = peer_session  # The receiver's session that both counters refer to.
        self.sent_bytes = sent_bytes  # Includes this datagram.
        self.limit_bytes = limit_bytes


class EdgeCredit:
    """Both directions of one edge. `session` must grow with each start of the node."""

    def __init__(self, message_class: int, session: int) -> None:
        self.message_class = message_class  # Pays for the credit that this node grants.
        self.allowance: EdgeAllowance = NO_ALLOWANCE
        self.session, self.peer_session = session, 0
        self.sent_bytes, self.send_limit_bytes = 0, 0
        self.received_bytes, self.receive_limit_bytes = 0, 0
        self.window_bytes, self.urgent_bytes = 0, 0  # Charged in the current window: in all, and to the reserve.
        self.has_unsent_grant = False
        self.is_idle = False  # It gets no standing credit until the peer sends again.

    @property
    def available_bytes(self) -> int:
        return self.send_limit_bytes - self.sent_bytes

    @property
    def outstanding_bytes(self) -> int:
        return self.receive_limit_bytes - self.received_bytes

    def create_header(self) -> CreditHeader:
        self.has_unsent_grant = False
        return CreditHeader(self.session, self.peer_session, self.sent_bytes, self.receive_limit_bytes)

    def release_credit(self) -> None:
        """Return the unused credit to the peer, with the next header."""
        self.sent_bytes = self.send_limit_bytes

    def expire_credit(self) -> None:
        """Stop charging the credit of a silent peer. A shorter timeout makes the peer call `release_credit`."""
        self.received_bytes, self.is_idle = self.receive_limit_bytes, True

    def handle_header(self, header: CreditHeader, credited_bytes: int) -> bool:
        """Return whether outstanding credit covers `credited_bytes`; if not, record them as unsolicited.

        The bytes of a missing datagram count as received, so one that arrives out of order is not covered.
        """
        self.is_idle = False
        if header.session < self.peer_session:
            return credited_bytes == 0
        if header.session > self.peer_session:
            if self.peer_session:  # The first session that this node sees may already hold grants.
                self.receive_limit_bytes, self.received_bytes = self.outstanding_bytes, 0
                self.sent_bytes = self.send_limit_bytes = 0
            self.peer_session, self.has_unsent_grant = header.session, True
        if header.peer_session not in (0, self.session):
            self.has_unsent_grant = True  # The peer has not seen this session yet.
            return credited_bytes == 0
        self.send_limit_bytes = max(self.send_limit_bytes, header.limit_bytes)
        is_covered = self.received_bytes + credited_bytes <= header.sent_bytes <= self.receive_limit_bytes
        # A counter beyond the limit gains the peer nothing. Adopting it lets the next grant repair any disagreement.
        self.received_bytes = max(self.received_bytes, header.sent_bytes)
        self.receive_limit_bytes = max(self.receive_limit_bytes, self.received_bytes)
        return is_covered or credited_bytes == 0


class WindowCounter:
    def __init__(self, cap_bytes: int) -> None:
        self.cap_bytes = cap_bytes
        self.edges: list[EdgeCredit] = []  # In the order in which `start_window` renews them.
        self._guaranteed_bytes = [0] * len(MessageClass)
        self._class_bytes = [0] * len(MessageClass)
        self._pool_bytes = 0  # The part that is still free.
        self._min_pool_bytes = [0] * len(CAP_PERCENTAGES)
        self._requests: dict[Hashable, tuple[int, int]] = {}

    @property
    def charged_bytes(self) -> int:
        return sum(self._class_bytes)

    def start_window(self, role: RoleBytes, is_renewal: bool = False) -> None:
        """Charge the outstanding credit and the open requests again, then raise each edge to its standing credit.

        If `role` exceeds what the cap leaves, the last classes lose their guarantee first. In a renewal by
        timer, repairs may use the whole reserve; a node with many duties could otherwise never serve its peers.
        """
        carried_bytes = [0] * len(MessageClass)
        for edge in self.edges:
            edge.window_bytes, edge.urgent_bytes = edge.outstanding_bytes, 0
            carried_bytes[edge.message_class] += edge.outstanding_bytes
        for message_class, byte_count in self._requests.values():
            carried_bytes[message_class] += byte_count
        free_bytes = self.cap_bytes - SLACK_BYTES - sum(carried_bytes)
        for message_class, byte_count in enumerate(role.class_bytes):
            added_bytes = max(0, min(free_bytes, byte_count - carried_bytes[message_class]))
            self._guaranteed_bytes[message_class] = carried_bytes[message_class] + added_bytes
            free_bytes -= added_bytes
        self._class_bytes, self._pool_bytes = carried_bytes, free_bytes
        self._min_pool_bytes = [
            (role.reserve_bytes * reserve_percentage + self.cap_bytes * cap_percentage) // 100
            for reserve_percentage, cap_percentage in zip(RESERVE_PERCENTAGES, CAP_PERCENTAGES, strict=True)
        ]
        if is_renewal:
            self._min_pool_bytes[REPAIR] = self._min_pool_bytes[VIEW]
        for edge in self.edges:
            self.try_grant(edge, 0 if edge.is_idle else edge.allowance.standing_bytes, REPAIR)

    def has_room(self, message_class: int, byte_count: int, urgency: int) -> bool:
        excess_bytes = self._count_excess_bytes(message_class, byte_count)
        return excess_bytes == 0 or self._pool_bytes - excess_bytes >= self._min_pool_bytes[urgency]

    def try_charge(self, message_class: int, byte_count: int, urgency: int) -> bool:
        if not self.has_room(message_class, byte_count, urgency):
            return False
        self._add_bytes(message_class, byte_count)
        return True

    def record_unsolicited(self, byte_count: int) -> None:
        self._add_bytes(UNSOLICITED, byte_count)

    def try_send(self, edge: EdgeCredit, message_class: int, byte_count: int, urgency: int) -> bool:
        """Charge both the peer's credit and this window, or neither."""
        if edge.available_bytes < byte_count or not self.try_charge(message_class, byte_count, urgency):
            return False
        edge.sent_bytes += byte_count
        return True

    def try_grant(self, edge: EdgeCredit, outstanding_bytes: int, urgency: int) -> bool:
        """Raise the edge's outstanding credit to `outstanding_bytes`, and return whether it has that much.

        The peer states `urgency`, so each edge can take only its own share of the reserve for failed views.
        """
        added_bytes = outstanding_bytes - edge.outstanding_bytes
        if added_bytes <= 0:
            return True
        if edge.window_bytes + added_bytes > edge.allowance.max_bytes:
            return False
        if not self.try_charge(edge.message_class, added_bytes, max(urgency, ROUTINE)):
            has_reserve = edge.urgent_bytes + added_bytes <= edge.allowance.reserved_bytes
            has_reserve &= self.has_room(edge.message_class, added_bytes + GRANT_HEADROOM_BYTES, urgency)
            if not (has_reserve and self.try_charge(edge.message_class, added_bytes, urgency)):
                return False
            edge.urgent_bytes += added_bytes
        edge.receive_limit_bytes += added_bytes
        edge.window_bytes += added_bytes
        edge.has_unsent_grant = True
        return True

    def try_request(self, key: Hashable, message_class: int, reply_bytes: int, urgency: int) -> bool:
        """Reserve the reply in this window, and in each later one until `end_request`."""
        if key in self._requests or not self.try_charge(message_class, reply_bytes, urgency):
            return False
        self._requests[key] = message_class, reply_bytes
        return True

    def end_request(self, key: Hashable, is_refused: bool) -> None:
        """Only a refusal refunds the bytes, because a reply may still arrive after a timeout."""
        message_class, reply_bytes = self._requests.pop(key)
        if is_refused:
            self._add_bytes(message_class, -reply_bytes)

    def _count_excess_bytes(self, message_class: int, byte_count: int) -> int:
        """Return the change in the pool's use if `message_class` spends `byte_count` more."""
        balance = self._class_bytes[message_class] - self._guaranteed_bytes[message_class]
        return max(0, balance + byte_count) - max(0, balance)

    def _add_bytes(self, message_class: int, byte_count: int) -> None:
        self._pool_bytes -= self._count_excess_bytes(message_class, byte_count)
        self._class_bytes[message_class] += byte_count
