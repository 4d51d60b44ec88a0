"""The quotas that bound what each peer can make this node process."""

import math
from enum import Enum, auto

from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.network.interface import Clock
from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.path_messages import DialRequest, Lookup, PathMessage
from loom_mesh.network.sessions import Session

_MAX_GRANTS_PER_PEER = 1024
_NEIGHBOR_FACTOR = 2  # A parent pushes all operations, proposals and certificates.
_FLOOD_FACTOR = 2  # No honest peer sends this multiple of its quota.
_MAX_PATH_REQUESTS = 16  # Of one peer in one window, once half of the TRANSPORT account is spent.
# This last share of that account pays for no dial-back, and only for lookups among a peer's first requests.
_RESERVED_SHARE, _MAX_RESERVED_REQUESTS = 0.25, 6
_MIN_KEEPALIVE_COUNT, _KEEPALIVE_INTERVAL_SECONDS = 3, 10.0  # Their sum bounds an honest peer's keepalives in a window.


class Admission(Enum):
    REFUSED = auto()
    UNREQUESTED = auto()
    REQUESTED = auto()


class Meter:
    """Quotas renew with each window of the budget, and after `window_seconds`."""

    def __init__(self, clock: Clock, limits: TransportLimits, budget: TrafficBudget) -> None:
        self._clock, self._limits, self._budget = clock, limits, budget
        self._window_index = self._budget_window_index = -1
        self._end_time, self._unregistered_bytes = -math.inf, 0
        self.neighbor_keys: set[bytes] = set()

    def add_grant(self, session: Session, byte_count: int) -> None:
        self._expire_grants(session)
        session.grants.append((self._clock.time() + self._limits.retention_seconds, byte_count))
        del session.grants[:-_MAX_GRANTS_PER_PEER]

    def admit_message(self, session: Session, is_registered: bool, byte_count: int) -> Admission:
        """Deduct a whole message from a peer's grants and then from its quota, so that none is accepted in part."""
        granted_bytes = 0
        if session.grants:
            self._expire_grants(session)
            granted_bytes = min(byte_count, sum(grant_bytes for _, grant_bytes in session.grants))
        if not self.try_spend_quota(session, is_registered, byte_count - granted_bytes):
            return Admission.REFUSED
        remaining_bytes = granted_bytes
        while remaining_bytes > 0:
            expiry_time, grant_bytes = session.grants.pop(0)
            remaining_bytes -= grant_bytes
            if remaining_bytes < 0:
                session.grants.insert(0, (expiry_time, -remaining_bytes))
        return Admission.REQUESTED if 2 * granted_bytes >= byte_count else Admission.UNREQUESTED

    def try_spend_quota(self, session: Session, is_registered: bool, byte_count: int) -> bool:
        """The caller passes each refused datagram to `record_refusal`, since `byte_count` may be only a claim."""
        self._renew_peer_quota(session)
        if session.quota_used_bytes + byte_count > self._get_quota_bytes(session):
            return False
        if not is_registered and not self.try_spend_unregistered_quota(byte_count):
            return False
        if self._is_flooding(session):
            self._budget.exclude_dropped(byte_count)
        session.quota_used_bytes += byte_count
        return True

    def record_refusal(self, session: Session, is_registered: bool, byte_count: int) -> None:
        """An honest member can exceed its quota a little, and P5 then still covers its bytes."""
        was_flooding = self._is_flooding(session)
        session.refused_bytes += byte_count
        offered_bytes = session.quota_used_bytes + session.refused_bytes
        if offered_bytes > _FLOOD_FACTOR * self._get_quota_bytes(session):
            session.flood_window_index = self._window_index
        if was_flooding or not is_registered:
            self._budget.exclude_dropped(byte_count)
        elif self._is_flooding(session):
            self._budget.exclude_dropped(offered_bytes)

    def count_keepalive(self, session: Session, byte_count: int) -> None:
        """Keepalives have no authentication, so they must not spend the peer's quota."""
        self._renew_peer_quota(session)
        session.keepalive_count += 1
        if session.keepalive_count > _MIN_KEEPALIVE_COUNT + self._limits.window_seconds / _KEEPALIVE_INTERVAL_SECONDS:
            self._budget.exclude_dropped(byte_count)

    def try_count_path_request(self, session: Session, request: PathMessage) -> bool:
        """Replies are larger than requests, so one peer's quota could otherwise spend the whole TRANSPORT account."""
        self._renew_peer_quota(session)
        session.path_request_count += 1
        spent_share = self._budget.get_spent_share(TrafficAccount.TRANSPORT)
        if spent_share > 1 - _RESERVED_SHARE and isinstance(request, DialRequest | Lookup):
            return isinstance(request, Lookup) and session.path_request_count <= _MAX_RESERVED_REQUESTS
        return session.path_request_count <= _MAX_PATH_REQUESTS or spent_share <= 0.5

    def try_spend_unregistered_quota(self, byte_count: int) -> bool:
        """All unregistered peers share this quota, for both directions."""
        self._renew_quotas()
        is_spent = self._unregistered_bytes + byte_count <= self._limits.unregistered_quota_bytes
        self._unregistered_bytes += is_spent * byte_count
        return is_spent

    def _get_quota_bytes(self, session: Session) -> int:
        return self._limits.peer_quota_bytes * (_NEIGHBOR_FACTOR if session.transport_key in self.neighbor_keys else 1)

    def _is_flooding(self, session: Session) -> bool:
        return session.flood_window_index >= self._window_index - 1

    def _renew_peer_quota(self, session: Session) -> None:
        self._renew_quotas()
        if session.window_index != self._window_index:
            session.window_index = self._window_index
            session.quota_used_bytes = session.refused_bytes = 0
            session.keepalive_count = session.path_request_count = 0

    def _renew_quotas(self) -> None:
        now = self._clock.time()
        if now >= self._end_time or self._budget_window_index != self._budget.window_index:
            self._budget_window_index, self._end_time = self._budget.window_index, now + self._limits.window_seconds
            self._window_index, self._unregistered_bytes = self._window_index + 1, 0

    def _expire_grants(self, session: Session) -> None:
        now = self._clock.time()
        while session.grants and session.grants[0][0] < now:
            del session.grants[0]
