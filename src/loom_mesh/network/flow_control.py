"""The credit that a receiver grants each peer: the accounts whose messages that peer may send.

Credit stands until the receiver revokes it, so a healthy epoch spends no byte on it. Credit cannot deadlock, because:
1. Each short datagram to a peer repeats that peer's revocation, and one without a revocation is a grant.
2. A receiver grants again when its own window starts or renews. After a restart, any of its datagrams does.
3. A reply and a FINALITY message need no credit.
4. A revocation expires, in case the grant is lost.
"""

import functools
import math
from collections.abc import Callable
from dataclasses import dataclass

from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.network.interface import Clock
from loom_mesh.network.sessions import Revocation, Session

NOTICE_BYTES = 50  # A datagram that only revokes or grants credit.
MIN_VOTE_BYTES, MAX_VOTE_BYTES = 150, 700  # Of the message that a voter is expected to send next.
MIN_EXCESS_BYTES = 200
MIN_PART_DATAGRAM_BYTES = 400  # A query or an offer is shorter.
_PART_ACCOUNTS = TrafficAccount.BLOCK_DATA, TrafficAccount.EXCHANGE
_EXPIRY_EPOCHS = 4  # The blocks after a slow one follow within seconds.
_EXPIRY_PERIODS = 2
_PART_SILENCE_PERIODS = 0.4  # About one usual epoch.


@dataclass(slots=True)
class _Sender:
    """A peer that has sent in the current window, or has voted in the previous one."""

    last_account: TrafficAccount  # The least urgent one that it has used.
    closed_account: TrafficAccount | None = None  # As this node last told it.
    vote_bytes: int = 0  # Of its latest message of DECISION. The next topic will bring a similar one.
    has_voted: bool = False  # In the current window.
    has_sent_part: bool = False
    is_parent: bool = False  # It has sent a part in this window or the previous one, and must learn of a revocation.
    received_bytes: int = 0
    exposure_bytes: tuple[int, int] = (0, 0)  # Charged to the budget, as a voter and as another sender.
    excess_bytes: int = 0  # Received in closed accounts.
    max_excess_bytes: int = MIN_EXCESS_BYTES  # From then on, it gets a datagram that only revokes its credit.
    notice_time: float = math.inf  # Of the latest such datagram.


class FlowControl:
    def __init__(
        self, clock: Clock, budget: TrafficBudget, period_seconds: float, send_grant: Callable[[Session], None]
    ) -> None:
        """`send_grant` queues a datagram that carries nothing but the peer's credit."""
        self._clock, self._budget, self._period_seconds, self._send_grant = clock, budget, period_seconds, send_grant
        self._senders: dict[Session, _Sender] = {}
        self._window_index = budget.window_index
        # The senders of parts that may still have credit for them, each with the account whose closing ends that.
        self._parents: dict[Session, TrafficAccount] = {}
        self._part_time = -math.inf  # Of the latest part, or the expectation of one.
        self._requester: Session | None = None  # The sender of the datagram that is being handled.
        self._request_bytes, self._is_notice_due = 0, False
        budget.on_allowance = self._renew_grants

    # Receiving

    def begin_datagram(self, session: Session, byte_count: int) -> None:
        self._requester, self._request_bytes, self._is_notice_due = session, byte_count, False

    def record_message(self, session: Session, account: TrafficAccount) -> None:
        if account is TrafficAccount.FINALITY:
            return
        if (sender := self._senders.get(session)) is None:
            sender = self._senders[session] = _Sender(account)
        if account is TrafficAccount.DECISION:
            sender.vote_bytes, sender.has_voted = max(MIN_VOTE_BYTES, min(MAX_VOTE_BYTES, self._request_bytes)), True
        sender.received_bytes += self._request_bytes
        self._charge_exposure(sender)
        sender.last_account, closed_account = max(sender.last_account, account), self._budget.find_closed_account()
        if account in _PART_ACCOUNTS and self._request_bytes >= MIN_PART_DATAGRAM_BYTES:
            sender.has_sent_part, self._parents[session] = True, TrafficAccount.BLOCK_DATA
            self._part_time = self._clock.time()
        if closed_account and account >= closed_account and session is self._requester:
            if self._clock.time() >= sender.notice_time + self._period_seconds:  # The revocation may have expired.
                sender.excess_bytes = sender.max_excess_bytes = 0
            sender.excess_bytes += self._request_bytes
            is_known = sender.closed_account is not None and account >= sender.closed_account
            is_worthwhile = any(sender.exposure_bytes) or self._request_bytes > 2 * NOTICE_BYTES
            is_urgent = closed_account <= TrafficAccount.CONSENSUS and is_worthwhile and not is_known
            self._is_notice_due = is_urgent or sender.excess_bytes >= sender.max_excess_bytes

    def expect_part(self, session: Session, byte_count: int) -> None:
        """A new parent may push as soon as it has the lease, so it must learn of a revocation like an old one."""
        if byte_count >= MIN_PART_DATAGRAM_BYTES:
            self._parents.setdefault(session, TrafficAccount.RELAYING)
            self._part_time = self._clock.time()

    def is_notice_due(self, session: Session) -> bool:
        """Return whether `session` has just sent in a closed account, without knowing that it is closed."""
        sender, closed_account = self._senders.get(session), self._budget.find_closed_account()
        is_closed = sender and closed_account and closed_account <= sender.last_account
        return bool(sender and is_closed and session is self._requester and sender.closed_account != closed_account)

    def record_reply(self, session: Session) -> None:
        """A short datagram to `session` will leave soon."""
        self._is_notice_due &= session is not self._requester

    def end_datagram(self) -> None:
        """A notice and the later grant cost bytes too, so the peer must first have sent more. Repeats back off."""
        session, self._requester = self._requester, None
        if self._is_notice_due and session and (sender := self._senders.get(session)):
            sender.max_excess_bytes = sender.excess_bytes + max(sender.excess_bytes // 2, MIN_EXCESS_BYTES)
            sender.notice_time = self._clock.time()
            self._parents.pop(session, None)
            self._send_grant(session)
        self._revoke_parents()

    def _revoke_parents(self) -> None:
        """The parents of a merger push an epoch's parts at once, so a notice in reply to each would come too late.

        One that has sent no part in this window keeps its credit longer, since this node's vote may need its next one.
        In a stalled epoch they push nothing, so the notices wait until a part shows otherwise.
        """
        is_receiving = (
            self._parents and self._clock.time() < self._part_time + _PART_SILENCE_PERIODS * self._period_seconds
        )
        if not (closed_account := self._budget.find_closed_account() if is_receiving else None):
            return
        reserve = self._budget.node_reserve  # An aggregator's covers no further epoch's inputs.
        is_reserve_due = self._budget.is_overdue and reserve and reserve.aggregator_bytes
        for session, account in list(self._parents.items()):
            if closed_account <= (TrafficAccount.BLOCK_DATA if is_reserve_due else account):
                del self._parents[session]
                sender = self._senders.setdefault(session, _Sender(TrafficAccount.BLOCK_DATA))
                sender.is_parent, sender.last_account = True, max(sender.last_account, TrafficAccount.BLOCK_DATA)
                if (sender.closed_account or TrafficAccount.EXCHANGE) > TrafficAccount.BLOCK_DATA:
                    self._send_grant(session)

    def announce_credit(self, session: Session) -> TrafficAccount | None:
        """Return the first revoked account, for a short datagram that leaves now."""
        if (sender := self._senders.get(session)) is None:
            return None
        sender.closed_account = self._find_revoked_account(sender)
        self._charge_exposure(sender)
        return sender.closed_account

    def _charge_exposure(self, sender: _Sender) -> None:
        """A peer that has only sent a query or a poll is left to the slack."""
        is_voter = sender.vote_bytes and sender.closed_account is not TrafficAccount.DECISION
        is_other = not (sender.vote_bytes or sender.closed_account) and sender.received_bytes > MIN_EXCESS_BYTES
        voter_bytes = sender.vote_bytes + NOTICE_BYTES if is_voter else 0
        other_bytes = MIN_VOTE_BYTES + NOTICE_BYTES if is_other else 0
        self._budget.voter_exposure_bytes += voter_bytes - sender.exposure_bytes[0]
        self._budget.other_exposure_bytes += other_bytes - sender.exposure_bytes[1]
        sender.exposure_bytes = voter_bytes, other_bytes

    def _find_revoked_account(self, sender: _Sender) -> TrafficAccount | None:
        """A peer learns only of accounts that it uses, because each revocation costs a grant later."""
        closed_account = self._budget.find_closed_account()
        is_active = sender.is_parent or sender.vote_bytes or sender.received_bytes > 2 * NOTICE_BYTES
        return closed_account if is_active and closed_account and closed_account <= sender.last_account else None

    def _renew_grants(self) -> None:
        senders = list(self._senders.items())
        if self._window_index != self._budget.window_index:
            self._window_index = self._budget.window_index
            self._parents = {session: TrafficAccount.RELAYING for session, item in senders if item.has_sent_part}
            self._budget.voter_exposure_bytes = self._budget.other_exposure_bytes = 0
            voters = ((session, sender) for session, sender in senders if sender.has_voted)
            self._senders = {key: _Sender(TrafficAccount.DECISION, vote_bytes=item.vote_bytes) for key, item in voters}
            for sender in self._senders.values():
                self._charge_exposure(sender)
        for session, sender in senders:
            sender.excess_bytes, sender.max_excess_bytes, sender.notice_time = 0, MIN_EXCESS_BYTES, math.inf
            if sender.closed_account and sender.closed_account != self._find_revoked_account(sender):
                # The finalization that starts the window is reported only after the current event.
                self._clock.call_later(0, functools.partial(self._send_grant, session))

    # Sending

    def handle_credit(self, session: Session, closed_account: int | None) -> None:
        """`closed_account` is from the newest short datagram of `session`."""
        if closed_account is None:
            session.revocation = None
            return
        previous, now, epoch = session.revocation, self._clock.time(), self._get_mesh_epoch()
        start_time = previous.start_time if previous and epoch < previous.end_epoch else now
        end_time = now + max(_EXPIRY_PERIODS * self._period_seconds, now - start_time)
        account = max(closed_account, TrafficAccount.DECISION)
        session.revocation = Revocation(account, start_time, end_time, epoch + _EXPIRY_EPOCHS)

    def is_requester(self, session: Session) -> bool:
        """Return whether a message to `session` would be a reply."""
        return session is self._requester

    def has_credit(self, session: Session, account: TrafficAccount) -> bool:
        revocation = session.revocation
        if revocation is None or account < revocation.account or self.is_requester(session):
            return True
        return self._clock.time() >= revocation.end_time or self._get_mesh_epoch() >= revocation.end_epoch

    def _get_mesh_epoch(self) -> int:
        return self._budget.epoch + self._budget.lag_epoch_count
