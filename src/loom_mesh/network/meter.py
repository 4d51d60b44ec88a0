"""Traffic accounting: the window that caps a node's bytes, and the quotas that keep peers from exhausting it."""

import math
from enum import Enum, auto

from loom_mesh.network.interface import Clock, Priority
from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.sessions import Session

_MAX_GRANTS_PER_PEER = 1024


class Admission(Enum):
    REFUSED = auto()
    UNREQUESTED = auto()
    REQUESTED = auto()


class Allowance:
    """A share of one window."""

    def __init__(self, byte_count: float) -> None:
        self.remaining_bytes = byte_count

    def try_spend(self, byte_count: int) -> bool:
        if byte_count > self.remaining_bytes:
            return False
        self.remaining_bytes -= byte_count
        return True


class Window:
    def __init__(self, index: int, end_time: float, limits: TransportLimits) -> None:
        def create_allowance(share: float) -> Allowance:
            return Allowance(max(share * limits.window_limit_bytes, limits.datagram_bytes))

        self.index = index
        self.end_time, self.unblock_time = end_time, math.inf
        self.used_bytes = 0
        self.bulk_bytes = 0  # Those of `used_bytes` that were requested, or sent below CONTROL.
        self.reserved_bytes = self.carried_bytes = 0
        self.is_renewal = False
        self.background = create_allowance(limits.background_share)
        self.unregistered = create_allowance(limits.unregistered_share)
        self.unrequested = create_allowance(limits.unrequested_share)
        self.finalization = create_allowance(limits.finalization_share)


class Meter:
    def __init__(self, clock: Clock, limits: TransportLimits) -> None:
        self._clock = clock
        self._limits = limits
        self._window_seconds = self._max_blocked_seconds = limits.window_seconds
        self._window = Window(0, clock.time() + self._window_seconds, limits)
        shares = {Priority.FINALIZATION: 1.0, Priority.CONTROL: 1.0, Priority.BACKGROUND: limits.background_stop_share}
        self._send_limits = [
            shares.get(priority, 1 - limits.control_reserve_share) * limits.window_limit_bytes for priority in Priority
        ]

    def start_window(self) -> None:
        self._window = Window(self._window.index + 1, self._clock.time() + self._window_seconds, self._limits)

    def set_renewal(self, window_seconds: float) -> None:
        if window_seconds != self._window_seconds:
            window = self.get_window()
            window.end_time = min(window.unblock_time, self._clock.time() + window_seconds)
            self._window_seconds = window_seconds
        if window_seconds < math.inf:
            self._max_blocked_seconds = window_seconds

    def get_window(self) -> Window:
        if self._clock.time() >= self._window.end_time:
            previous = self._window
            self.start_window()
            self._window.is_renewal = True
            self._window.carried_bytes = 0 if previous.is_renewal else previous.used_bytes
        return self._window

    def try_charge_sent(self, priority: Priority, byte_count: int) -> bool:
        """Meter a datagram if the window has room for it at `priority`."""
        window = self.get_window()
        is_full = window.used_bytes + byte_count > self._send_limits[priority]
        if is_full and not (priority == Priority.FINALIZATION and window.finalization.try_spend(byte_count)):
            if priority <= Priority.CONTROL:  # The quorum may need this node, even if views keep changing without it.
                window.unblock_time = min(window.unblock_time, self._clock.time() + self._max_blocked_seconds)
                window.end_time = min(window.end_time, window.unblock_time)
            return False
        if priority == Priority.BACKGROUND and not window.background.try_spend(byte_count):
            return False
        window.used_bytes += byte_count
        window.bulk_bytes += 0 if priority <= Priority.CONTROL else byte_count
        return True

    def charge_received(self, admission: Admission, byte_count: int) -> None:
        window = self.get_window()
        if admission is Admission.REQUESTED or (
            admission is Admission.UNREQUESTED and window.unrequested.try_spend(byte_count)
        ):
            window.used_bytes += byte_count
            window.bulk_bytes += byte_count if admission is Admission.REQUESTED else 0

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
        window = self.get_window()
        if session.window_index != window.index:
            session.window_index, session.quota_used_bytes = window.index, 0
        if session.quota_used_bytes + byte_count > self._limits.peer_quota_bytes:
            return False
        if not is_registered and not window.unregistered.try_spend(byte_count):
            return False
        session.quota_used_bytes += byte_count
        return True

    def _expire_grants(self, session: Session) -> None:
        now = self._clock.time()
        while session.grants and session.grants[0][0] < now:
            del session.grants[0]
