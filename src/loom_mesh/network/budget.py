"""One counter for all bytes of a window of the traffic cap.

It counts, at IP level, what was sent and received, what is queued, and the largest reply to each open request. An
account may spend only while `counter + exposure + its reserve <= limit`. The exposure is what the peers with credit can
send before a revocation reaches them. The reserve is what the more urgent accounts need to end the epoch: a share of
the planner's, or in a large mesh this node's own `ViewReserve` if that is larger. There, no vote is ever refused.

Credit cannot stop leased parts, first contacts, keepalives, datagrams for a previous process, or a flood. The schedule
bounds the first, and the sender's `opening_share` the second. A full node keeps answering keepalives, since silence
would make its peers open the path again.
"""

import math
import statistics
from collections import Counter, deque
from collections.abc import Callable, Hashable
from enum import Enum, IntEnum, auto
from typing import NamedTuple, Protocol

from loom_mesh.chain import byte_table


class TrafficAccount(IntEnum):
    """In order of urgency."""

    FINALITY = auto()  # Obtains the commit certificate, which starts the next window. It needs no credit.
    DECISION = auto()  # What ends an epoch: the proposals, votes and certificates of all views.
    RELAYING = auto()  # Copies of other nodes' proposals and certificates. Their receivers have further sources.
    CONSENSUS = auto()  # Attestations and heartbeats.
    TRANSPORT = auto()  # The endpoint's own datagrams.
    POLLING = auto()
    MEMBERSHIP = auto()  # Operations, claims of credit, and queries about stored history.
    RETRY = auto()  # Repeated votes.
    RESYNC = auto()  # This node's downloads while it is behind.
    BLOCK_DATA = auto()  # The sketches and deltas of the next block, and all that this node requests.
    SYNC = auto()  # Serving nodes that are behind, and repair of old history.
    EXCHANGE = auto()  # Uploads and pushes for later blocks.


class TrafficCounters(Protocol):
    sent_bytes: int
    received_bytes: int

    def count_unsent_bytes(self) -> int: ...


class WindowTotals(NamedTuple):
    """The names are those of the event log. `lag` counts epochs, and the others count bytes."""

    sent: int
    received: int
    excluded: int
    limit: int
    lag: int
    exposure: int


class _Exposure(Enum):
    """The senders for whose next messages a level leaves room."""

    NONE = auto()
    VOTERS = auto()
    ALL = auto()


class _Limits(NamedTuple):
    """Of one account. All shares but the first are of the window's limit."""

    reserve_share: float  # It leaves this share of the reserve for failed views.
    opening_share: float  # In an overdue window, its messages open paths until all openings have cost this much.
    guaranteed_share: float = 1.0  # Beyond it, the account gets only spare bytes...
    max_share: float = 1.0  # ...and nothing beyond this. It bounds what peers can make a node spend.
    upkeep_share: float = 0.0  # What each period of a long window adds to its level and to `max_share`.
    credit_exposure: _Exposure = _Exposure.ALL  # At the level at which peers lose their credit.
    spending_exposure: _Exposure = _Exposure.ALL  # At the level at which this node stops sending.
    is_replaceable: bool = False  # Other nodes can carry these bytes, so it also leaves an aggregator's reserve.


_NONE, _VOTERS = _Exposure.NONE, _Exposure.VOTERS
_LIMITS = {
    TrafficAccount.FINALITY: _Limits(0.0, 0.11, credit_exposure=_NONE, spending_exposure=_NONE),
    # The exposed votes arrive anyway, and their reports cost far less.
    TrafficAccount.DECISION: _Limits(0.12, 0.11, credit_exposure=_VOTERS, spending_exposure=_NONE),
    TrafficAccount.RELAYING: _Limits(
        0.3, 0.11, credit_exposure=_VOTERS, spending_exposure=_VOTERS, is_replaceable=True
    ),
    TrafficAccount.CONSENSUS: _Limits(0.45, 0.065),
    TrafficAccount.TRANSPORT: _Limits(0.45, 0.05, 0.25, 0.25, 0.03),
    TrafficAccount.POLLING: _Limits(0.55, 0.05, 0.15, 0.15, 0.015),
    TrafficAccount.MEMBERSHIP: _Limits(0.55, 0.03, byte_table.OPERATION_SHARE, 0.3, is_replaceable=True),
    TrafficAccount.RETRY: _Limits(0.55, 0.065),
    TrafficAccount.RESYNC: _Limits(0.55, 0.065),
    TrafficAccount.BLOCK_DATA: _Limits(byte_table.DOWNLOAD_RESERVE_SHARE, 0.03, is_replaceable=True),
    TrafficAccount.SYNC: _Limits(byte_table.SERVING_RESERVE_SHARE, 0.0, 0.0, is_replaceable=True),
    TrafficAccount.EXCHANGE: _Limits(1.0, 0.0, is_replaceable=True),
}
_LIFTABLE_ACCOUNTS = {*list(TrafficAccount)[: TrafficAccount.CONSENSUS], TrafficAccount.BLOCK_DATA}
OPENING_BYTES = 700  # At both ends of a path and at its directory node.
REOPENING_FACTOR = 3  # On the shares for openings. A partition closes the paths on which the next delta travels.
VOTER_EXPOSURE_FACTOR = 1.6  # For `_Exposure.ALL`: the voters will send the next topic, and most of another one.
# All further shares are of the limit.
SLACK_SHARE = 1 / byte_table.USABLE_CAP_SHARE - 1  # From the limit to the cap.
SPENT_SLACK_SHARE = 0.02  # See `try_spend_slack`.
REVOCATION_SHARE = 0.025  # Peers lose their credit this far below an account's level, so that replies still fit.
MAX_EXPOSURE_SHARE = 0.18  # Many keys could otherwise close all accounts with one message each.
MAX_STALE_SHARE = 0.15  # See `record_undecryptable`.
RENEWAL_SHARE = 0.5  # Per period of a stall, or missed epoch. P5 allows the whole cap for each.
MAX_INBOUND_SHARE = 0.7  # In a window that has exceeded the cap, further unrequested bytes close no account.
USUAL_SAMPLE_COUNT = 7


class TrafficBudget:
    def __init__(self, limit_bytes: int, counters: TrafficCounters) -> None:
        self._limit_bytes, self._counters = limit_bytes, counters
        self._reservations: dict[Hashable, tuple[TrafficAccount, int]] = {}
        self._reserved_bytes = self._view_reserve_bytes = 0
        self._usual_samples = deque([int(byte_table.USUAL_SHARE * limit_bytes)], maxlen=USUAL_SAMPLE_COUNT)
        self._role_samples = self._usual_samples.copy()  # Without transfers of parts and catch-up.
        self.role_bytes: int | None = None  # The same by the byte table. None: no other node can upload in its place.
        self.due_bytes = 0  # Of the open block's parts that no credit stops. Operations and other parts leave them.
        self.sync_guarantee_bytes = 0  # SYNC may spend them even if the epoch's usual traffic leaves none spare.
        # What the peers with credit can still send before a revocation reaches them.
        self.voter_exposure_bytes = self.other_exposure_bytes = 0
        self.contact_exposure_bytes = 0  # First contacts and lookups, at a public node whose window is overdue.
        self.window_index = self.epoch = 0
        self.follows_stall = False  # A window lasted far longer than usual, and none has ended on time since.
        self.on_allowance: Callable[[], None] = lambda: None  # Called whenever accounts may have reopened.
        self._reset_window()

    def _reset_window(self) -> None:
        self._start_sent_bytes, self._start_received_bytes = self._counters.sent_bytes, self._counters.received_bytes
        self._window_limit_bytes = self._limit_bytes  # With its renewals.
        self._requested_bytes = self._excluded_bytes = self._stale_bytes = self._opening_bytes = 0
        self.lag_epoch_count = 0  # The window lasts until the node has caught up on these. Each funds RESYNC.
        self.is_overdue = False  # It has outlasted a usual epoch or a view, but the mesh is not in a pause.
        self.has_failed_rounds = False  # For as long as a pause, although a quorum votes. It may need a download.
        self._lifted_count = 0  # Of the first accounts. See `lift_levels`.
        self.node_reserve: byte_table.ViewReserve | None = (
            None  # In a large mesh, what its roles need up to the default block.
        )
        self._lacks_block_data = False  # See `set_lacking_block_data`.
        self._upkeep_bytes: dict[TrafficAccount, int] = {}
        self._spent_bytes: Counter[TrafficAccount] = Counter()
        for account, byte_count in self._reservations.values():
            self._spent_bytes[account] += byte_count

    def start_window(self, epoch: int = 0) -> None:
        """The mesh has finalized `epoch`. Open reservations and queued messages count against the new window too."""
        if not (self.is_extended() or self.lag_epoch_count):
            self._usual_samples.append(usual_bytes := self._count_usual_bytes())
            usual_bytes -= self._spent_bytes[TrafficAccount.BLOCK_DATA] + self._spent_bytes[TrafficAccount.EXCHANGE]
            self._role_samples.append(usual_bytes + self._spent_bytes[TrafficAccount.MEMBERSHIP])
        self.window_index, self.epoch = self.window_index + 1, epoch
        self._reset_window()
        self.on_allowance()

    def renew_window(self) -> None:
        """Raise the limit, so that `RENEWAL_SHARE` is free however full the window was."""
        used_bytes = self._count_sent_bytes() + self._count_inbound_bytes()
        self._window_limit_bytes = max(self._window_limit_bytes, used_bytes) + int(RENEWAL_SHARE * self._limit_bytes)
        self.on_allowance()

    def set_lacking_block_data(self, is_lacking: bool) -> None:
        """While a needed vote waits for a part in an overdue window, BLOCK_DATA has the level of RELAYING."""
        was_lacking, self._lacks_block_data = self._lacks_block_data, is_lacking
        if is_lacking and not was_lacking:
            self.on_allowance()

    def lift_levels(self, last_account: TrafficAccount) -> None:
        """The quorum seems to need this node, so the accounts up to `last_account` outrank the cap in this window.

        Peers get credit for all of them, but this node spends more only on those that can end the epoch.
        """
        if last_account > self._lifted_count:
            self._lifted_count = last_account
            self.on_allowance()

    def is_extended(self) -> bool:
        """Return whether the window has outlasted any failed views, so that catch-up is no longer deferred."""
        return self.has_failed_rounds or self._window_limit_bytes > self._limit_bytes

    def refill_upkeep(self) -> None:
        """Fund a few polls and paths beyond their levels. A node needs them to learn of the next block."""
        self._upkeep_bytes = {account: int(item.upkeep_share * self._limit_bytes) for account, item in _LIMITS.items()}

    def set_view_reserve(self, byte_count: int) -> None:
        """Keep `byte_count` free of the exchange, for views that may fail."""
        self._view_reserve_bytes = byte_count

    def exclude_dropped(self, byte_count: int) -> None:
        """No account pays for `byte_count` received bytes that were dropped, or that no honest peer would send."""
        self._excluded_bytes += byte_count

    def record_undecryptable(self, byte_count: int) -> None:
        """After a restart, the peers still use the keys of the previous process. Later, only a flood has such bytes."""
        if not self.window_index and self._stale_bytes < MAX_STALE_SHARE * self._limit_bytes:
            self._stale_bytes += byte_count

    def exclude_relayed(self, byte_count: int) -> None:
        """This node has received `byte_count` bytes for another one, and forwards them. No account pays."""
        self._start_sent_bytes += byte_count
        self._start_received_bytes += byte_count

    def count_window_bytes(self) -> int:
        return self._count_sent_bytes() + self._counters.received_bytes - self._start_received_bytes

    def get_totals(self) -> WindowTotals:
        return WindowTotals(
            sent=self._count_sent_bytes(),
            received=self._counters.received_bytes - self._start_received_bytes,
            excluded=self._excluded_bytes,
            limit=self._window_limit_bytes,
            lag=self.lag_epoch_count,
            exposure=self.voter_exposure_bytes + self.other_exposure_bytes,
        )

    def find_closed_account(self) -> TrafficAccount | None:
        """Return the first account for which peers get no credit. They get none for any later one either."""
        free_bytes = self._count_free_bytes() - int(REVOCATION_SHARE * self._limit_bytes)
        if free_bytes > self._get_reserve_bytes(TrafficAccount.EXCHANGE) + self.due_bytes:
            return None
        open_count = max(TrafficAccount.FINALITY, self._count_lifted_accounts())
        accounts = (item for item in _LIMITS if item > open_count and free_bytes <= self._get_reserve_bytes(item))
        return next(accounts, None)

    def get_available_bytes(self, account: TrafficAccount) -> int:
        byte_count = self._count_regular_bytes(account)
        if byte_count < (upkeep_bytes := self._upkeep_bytes.get(account, 0)):
            byte_count = max(byte_count, min(upkeep_bytes, self._count_regular_bytes(TrafficAccount.FINALITY)))
        return max(0, byte_count)

    def count_spare_bytes(self) -> int:
        """Return what remains below the level of EXCHANGE once this window has had the traffic of a usual one."""
        usual_bytes = max(self.role_bytes or 0, statistics.median_high(self._usual_samples))  # A role may be new.
        expected_bytes = max(0, usual_bytes - self._count_usual_bytes())
        return self._count_free_bytes() - self._get_reserve_bytes(TrafficAccount.EXCHANGE) - expected_bytes

    def count_upload_room(self) -> int:
        """Return the uploads per window that this node's other roles leave. Repairs do not lower it."""
        return self._count_upload_bytes(byte_table.SERVING_RESERVE_SHARE)

    def count_max_upload_bytes(self) -> float:
        """Return the uploads beyond which the rest of a healthy window would take the reserve for failed views."""
        if self.role_bytes is None or self.is_extended() or self._lifted_count >= TrafficAccount.BLOCK_DATA:
            return math.inf
        return self._count_upload_bytes(byte_table.DOWNLOAD_RESERVE_SHARE)

    def get_spent_share(self, account: TrafficAccount) -> float:
        return self._spent_bytes[account] / (_LIMITS[account].max_share * self._window_limit_bytes)

    def get_limit_bytes(self) -> int:
        return self._window_limit_bytes

    def can_open_path(self, account: TrafficAccount) -> bool:
        """No credit stops a first contact. In an overdue epoch all nodes make some, so each sender limits its own."""
        if not self.is_overdue or self.lag_epoch_count or self.is_extended():
            return True
        limits = self._get_limits(account) if self.node_reserve else _LIMITS[account]
        share = limits.opening_share * (REOPENING_FACTOR if self.follows_stall else 1)
        return self._opening_bytes + OPENING_BYTES <= share * self._limit_bytes

    def record_opening(self) -> None:
        self._opening_bytes += self.is_overdue * OPENING_BYTES

    def try_spend(self, account: TrafficAccount, byte_count: int) -> bool:
        """Charge a message that is about to be queued, if `account` can pay for it."""
        if byte_count > self.get_available_bytes(account):
            return False
        if self._upkeep_bytes.get(account) and byte_count > self._count_regular_bytes(account):
            self._upkeep_bytes[account] -= byte_count
        self._spent_bytes[account] += byte_count
        return True

    def try_spend_slack(self, byte_count: int) -> bool:
        """Charge a datagram without which a peer would send more: a revocation, or a proof that a path works.

        TRANSPORT pays, beyond its own level. Beyond the cap, these stop at half of its ceiling.
        """
        if self._exceeds_cap(self._window_limit_bytes):
            has_room = self.get_spent_share(TrafficAccount.TRANSPORT) < 0.5
            return has_room and self.try_spend(TrafficAccount.TRANSPORT, byte_count)
        is_spent = byte_count <= self._count_free_bytes() + SPENT_SLACK_SHARE * self._limit_bytes
        self._spent_bytes[TrafficAccount.TRANSPORT] += is_spent * byte_count
        return is_spent

    def try_reserve(self, account: TrafficAccount, key: Hashable, byte_count: int) -> bool:
        """Charge the largest reply to a request that is about to be sent. It replaces a reservation with `key`."""
        self.release_reservation(key)
        if not self.try_spend(account, byte_count):
            return False
        self._reservations[key] = account, byte_count
        self._reserved_bytes += byte_count
        return True

    def release_reservation(self, key: Hashable, received_bytes: int = 0) -> None:
        """Refund the reservation `key`, if it exists, less the `received_bytes` of its reply."""
        if key in self._reservations:
            account, byte_count = self._reservations.pop(key)
            self._reserved_bytes -= byte_count
            self._spent_bytes[account] += received_bytes - byte_count
            self._requested_bytes += received_bytes

    def _get_limits(self, account: TrafficAccount) -> _Limits:
        is_urgent = account is TrafficAccount.BLOCK_DATA and self._is_block_data_urgent()
        return _LIMITS[TrafficAccount.RELAYING]._replace(is_replaceable=False) if is_urgent else _LIMITS[account]

    def _count_regular_bytes(self, account: TrafficAccount) -> int:
        """Return what `account` can spend besides the upkeep."""
        spent_bytes, limits = self._spent_bytes[account], self._get_limits(account)
        if account in _LIFTABLE_ACCOUNTS and account <= self._count_lifted_accounts():
            return self._window_limit_bytes - spent_bytes
        # The common reserve would keep room for views that have failed already.
        share = 0 if account is TrafficAccount.RELAYING and self.node_reserve else limits.reserve_share
        # In a timely epoch, an aggregator has few copies to relay.
        is_replaceable = limits.is_replaceable and (self.is_overdue or account is not TrafficAccount.RELAYING)
        free_bytes = self._count_free_bytes() - self._count_level_bytes(share, limits.spending_exposure, is_replaceable)
        free_bytes -= self.due_bytes * (account is TrafficAccount.MEMBERSHIP)
        if account is TrafficAccount.RESYNC:
            return free_bytes + max(0, self._get_lag_bytes() - spent_bytes)
        return min(free_bytes, self._count_max_bytes(account) - spent_bytes)

    def _count_max_bytes(self, account: TrafficAccount) -> int:
        """Return what `account` may spend in the whole window, whatever its level."""
        if account is TrafficAccount.EXCHANGE:  # Measured traffic would include the repairs that refused uploads cause.
            byte_count = byte_table.count_upload_bytes(self._limit_bytes, self._view_reserve_bytes)
            return byte_count + self._count_renewed_bytes() - self._spent_bytes[TrafficAccount.BLOCK_DATA]
        limits = _LIMITS[account]
        max_bytes = limits.max_share * self._window_limit_bytes
        if limits.guaranteed_share < limits.max_share:
            guaranteed_bytes = limits.guaranteed_share * self._limit_bytes or self.sync_guarantee_bytes
            max_bytes = min(max_bytes, max(guaranteed_bytes, self._spent_bytes[account] + self.count_spare_bytes()))
        return int(max_bytes)

    def _get_reserve_bytes(self, account: TrafficAccount) -> int:
        """Return the free bytes at the level of the credit for `account`."""
        if self._is_block_data_urgent() and account <= TrafficAccount.BLOCK_DATA:
            account = min(account, TrafficAccount.RELAYING)  # Credit covers all more urgent accounts.
        limits = _LIMITS[account]
        is_replaceable = account >= TrafficAccount.BLOCK_DATA
        level_bytes = self._count_level_bytes(limits.reserve_share, limits.credit_exposure, is_replaceable)
        return level_bytes + self.due_bytes * (account is TrafficAccount.BLOCK_DATA)

    def _count_level_bytes(self, share: float, exposure: _Exposure, is_replaceable: bool) -> int:
        """Return the free bytes at a level that leaves `share` of the common reserve, and room for `exposure`."""
        if exposure is _Exposure.NONE:
            return int(share * self._view_reserve_bytes)
        exposure_bytes = self.voter_exposure_bytes
        if exposure is _Exposure.ALL:
            exposure_bytes += max(self.other_exposure_bytes, int((VOTER_EXPOSURE_FACTOR - 1) * exposure_bytes))
        exposure_bytes += self.is_overdue * self.contact_exposure_bytes
        byte_count = _LIMITS[TrafficAccount.DECISION].reserve_share * self._view_reserve_bytes
        if not self._exceeds_cap(self._window_limit_bytes):
            byte_count += min(exposure_bytes, MAX_EXPOSURE_SHARE * self._limit_bytes)
            if reserve := self.node_reserve:
                reserve_bytes = reserve.voter_bytes + is_replaceable * reserve.aggregator_bytes
                byte_count = max(byte_count, reserve_bytes - SPENT_SLACK_SHARE * self._limit_bytes)
        return int(max(share * self._view_reserve_bytes, byte_count))

    def _count_upload_bytes(self, reserve_share: float) -> int:
        byte_count = self._limit_bytes - max(self.role_bytes or 0, statistics.median_high(self._role_samples))
        byte_count -= int(reserve_share * self._view_reserve_bytes)
        return max(byte_count, int(byte_table.GUARANTEED_UPLOAD_SHARE * self._limit_bytes))

    def _count_renewed_bytes(self) -> int:
        return self._window_limit_bytes - self._limit_bytes

    def _get_lag_bytes(self) -> int:
        return max(0, self.lag_epoch_count * self._limit_bytes - self._count_renewed_bytes())

    def _count_sent_bytes(self) -> int:
        return self._counters.sent_bytes - self._start_sent_bytes

    def _count_inbound_bytes(self) -> int:
        """Leave out floods, and what the epochs of a resync pay for."""
        resync_bytes = self.lag_epoch_count and min(self._get_lag_bytes(), self._spent_bytes[TrafficAccount.RESYNC])
        byte_count = self._counters.received_bytes - self._start_received_bytes + self._stale_bytes
        return byte_count - self._excluded_bytes - resync_bytes

    def _count_usual_bytes(self) -> int:
        """Return this window's bytes besides those of the accounts that use spare ones."""
        byte_count = self._count_sent_bytes() + self._counters.count_unsent_bytes() + self._count_inbound_bytes()
        return max(
            0, byte_count - self._spent_bytes[TrafficAccount.SYNC] - self._spent_bytes[TrafficAccount.MEMBERSHIP]
        )

    def _is_block_data_urgent(self) -> bool:
        return self._lacks_block_data and self.is_overdue

    def _count_lifted_accounts(self) -> int:
        """A window that has exceeded the cap gains nothing by refusing votes, and a flood must not block them."""
        return max(self._lifted_count, TrafficAccount.CONSENSUS * self._exceeds_cap(self._limit_bytes))

    def _exceeds_cap(self, limit_bytes: int) -> bool:
        return self._count_sent_bytes() + self._count_inbound_bytes() > limit_bytes + SLACK_SHARE * self._limit_bytes

    def _count_free_bytes(self) -> int:
        inbound_bytes = self._count_inbound_bytes()
        max_inbound_bytes = int(MAX_INBOUND_SHARE * self._window_limit_bytes) + self._requested_bytes
        if inbound_bytes > max_inbound_bytes and self._exceeds_cap(self._window_limit_bytes):
            inbound_bytes = max_inbound_bytes
        outbound_bytes = self._count_sent_bytes() + self._counters.count_unsent_bytes()
        return self._window_limit_bytes - outbound_bytes - inbound_bytes - self._reserved_bytes
