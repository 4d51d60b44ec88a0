"""Decides which peers get this node's ticket, because they may not know its key."""

from loom_mesh.network.interface import Clock, Priority
from loom_mesh.network.pacer import OutboundMessage
from loom_mesh.network.sessions import Session, SessionTable
from loom_mesh.network.wire import Kind

_INTERVAL_SECONDS = 60.0  # The message may have been lost, or its receiver restarted.


class Introductions:
    def __init__(self, clock: Clock, sessions: SessionTable, own_key: bytes) -> None:
        self._clock, self._sessions, self._own_key = clock, sessions, own_key
        self.payload, self.is_account_in_doubt = b"", False

    def is_needed(self, session: Session) -> bool:
        """A peer that has recently sent knows this node's key, even if the account has expired."""
        is_silent = self._clock.time() - session.path.receive_time > 2 * _INTERVAL_SECONDS
        return (self.is_account_in_doubt and is_silent) or not self._sessions.is_registered(self._own_key)

    def create_message(self, session: Session) -> OutboundMessage | None:
        """Return None unless one is due."""
        now = self._clock.time()
        if not self.payload or not self.is_needed(session):
            return None
        is_probably_known = self._sessions.is_registered(self._own_key)  # A later block can show otherwise.
        if now < session.introduction_time + _INTERVAL_SECONDS * (10 if is_probably_known else 1):
            return None
        session.introduction_time = now
        return OutboundMessage(session, Kind.MESSAGE, self.payload, Priority.CONTROL, None)
