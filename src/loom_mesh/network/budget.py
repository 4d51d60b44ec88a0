"""One counter for all bytes of a window of the traffic cap. docs/protocol.md shows why the cap then holds.

It counts, at IP level, what was sent and received, what is queued, and the largest reply to each open request. Each
account may spend until that count reaches its level, and `FlowControl` revokes the peers' credit shortly before. What
lies above a level is thus the reserve of the more urgent accounts.
"""

import statistics
from collections import Counter, deque
from collections.abc import Callable, Hashable
from enum import IntEnum, auto
from typing import Protocol


class TrafficAccount(IntEnum):
    """In order of urgency."""

    FINALITY = auto()  # Obtains the commit certificate, which starts the next window. It needs no credit.
    DECISION = auto()  # What ends an epoch: view 0, commit votes, the first timeouts, the default block, certificates.
    CONSENSUS = auto()  # The proposals and prepare votes of later leaders, attestations and heartbeats.
    TRANSPORT = auto()  # The endpoint's own datagrams.
    POLLING = auto()
    MEMBERSHIP = auto()  # Operations, claims of credit, and queries about stored history.
    RETRY = auto()  # Repeated votes, and the timeouts of later rounds.
    RESYNC = auto()  # This node's downloads while it is behind.
    BLOCK_DATA = auto()  # The sketches and deltas of the next block, and all that this node requests.
    SYNC = auto()  # Serving nodes that are behind, and repair of old history.
    EXCHANGE = auto()  # Uploads and pushes for later blocks.


class TrafficCounters(Protocol):
    sent_bytes: int
    received_bytes: int

    def count_unsent_bytes(self) -> int: ...


# The share of the reserve for failed views that each account leaves.
_RESERVE_SHARES = {
    TrafficAccount.CONSENSUS: 0.45,
    TrafficAccount.TRANSPORT: 0.45,
    TrafficAccount.POLLING: 0.55,
    TrafficAccount.MEMBERSHIP: 0.55,
    TrafficAccount.RETRY: 0.55,
    TrafficAccount.RESYNC: 0.55,
    TrafficAccount.BLOCK_DATA: 0.55,
    TrafficAccount.SYNC: 0.8,
    TrafficAccount.EXCHANGE: 1.0,
}
# All further shares are of the limit.
MAX_RESERVE_SHARE = 0.38
SLACK_SHARE = 0.05  # From the limit to the cap. It absorbs first contacts and keepalives.
_LEVEL_SHARES = {TrafficAccount.FINALITY: 1.03, TrafficAccount.DECISION: 0.945}
UPKEEP_LEVEL_SHARE, GRANT_LEVEL_SHARE = 1.005, 1.02
REVOCATION_SHARE = 0.025  # Peers lose their credit this far below an account's level, so that replies still fit.
MAX_CREDIT_SHARE = 0.12  # Many keys could otherwise close all accounts with one message each.
MIN_CREDIT_BYTES = 4000
RENEWAL_SHARE = 0.5  # Per period of a stall, or missed epoch. P5 allows the whole cap for each.
# Peers can make a node spend from these accounts, so each has a ceiling.
_CEILING_SHARES = {TrafficAccount.TRANSPORT: 0.25, TrafficAccount.POLLING: 0.15, TrafficAccount.MEMBERSHIP: 0.3}
MEMBERSHIP_SHARE = 0.1  # Beyond this guarantee, operations get only spare bytes.
_UPKEEP_SHARES = {TrafficAccount.TRANSPORT: 0.03, TrafficAccount.POLLING: 0.015}  # Per period.
MAX_INBOUND_SHARE = 0.7  # In a window that has exceeded the cap, further unrequested bytes close no account.
USUAL_SHARE = 0.4  # EXCHANGE leaves it to the rest of an epoch. It is also assumed until windows have been measured.
USUAL_SAMPLE_COUNT = 5


class TrafficBudget:
    def __init__(self, limit_bytes: int, counters: TrafficCounters) -> None:
        self._limit_bytes, self._counters = limit_bytes, counters
        self._reservations: dict[Hashable, tuple[TrafficAccount, int]] = {}
        self._reserved_bytes = self._view_reserve_bytes = 0
        self._window_limit_bytes = limit_bytes  # With its renewals.
        self._upkeep_bytes: dict[TrafficAccount, int] = {}
        self._usual_samples = deque([int(USUAL_SHARE * limit_bytes)], maxlen=USUAL_SAMPLE_COUNT)
        self.sync_guarantee_bytes = 0  # SYNC may spend them even if the epoch's usual traffic leaves none spare.
        self.window_index = self.epoch = 0
        self._is_recovering = (
            False  # No vote is refused, because the previous window has exceeded the cap or views fail.
        )
        self.on_allowance: Callable[[], None] = lambda: None  # Called whenever accounts may have reopened.
        self._reset_window()

    def start_window(self, epoch: int = 0) -> None:
        """The mesh has finalized `epoch`. Open reservations and queued messages count against the new window too."""
        if not (self.has_failed_view or self.is_extended() or self.lag_epoch_count):
            self._usual_samples.append(self._count_usual_bytes())
        self._is_recovering = self._exceeds_limit(self._limit_bytes) and not self.lag_epoch_count
        self.window_index, self.epoch = self.window_index + 1, epoch
        self._reset_window()
        self.on_allowance()

    def renew_window(self) -> None:
        """Raise the limit, so that `RENEWAL_SHARE` is free however full the window was."""
        used_bytes = self._count_sent_bytes() + self._count_inbound_bytes()
        self._window_limit_bytes = max(self._window_limit_bytes, used_bytes) + int(RENEWAL_SHARE * self._limit_bytes)
        self.on_allowance()

    def accept_all_votes(self) -> None:
        if not self._is_recovering:
            self._is_recovering = True
            self.on_allowance()

    def is_extended(self) -> bool:
        """Return whether the window has outlasted any failed views, so that catch-up is no longer deferred."""
        return self.has_failed_rounds or self._window_limit_bytes > self._limit_bytes

    def refill_upkeep(self) -> None:
        """Fund a few polls and paths beyond their levels. A node needs them to learn of the next block."""
        self._upkeep_bytes = {account: int(share * self._limit_bytes) for account, share in _UPKEEP_SHARES.items()}

    def set_view_reserve(self, byte_count: int) -> None:
        """Keep `byte_count` free of the exchange, for views that may fail."""
        self._view_reserve_bytes = min(byte_count, int(MAX_RESERVE_SHARE * self._limit_bytes))

    def exclude_dropped(self, byte_count: int) -> None:
        """No account pays for `byte_count` received bytes that were dropped, or that no honest peer would send."""
        self._excluded_bytes += byte_count

    def exclude_relayed(self, byte_count: int) -> None:
        """This node has received `byte_count` bytes for another one, and forwards them. No account pays."""
        self._start_sent_bytes += byte_count
        self._start_received_bytes += byte_count

    def count_window_bytes(self) -> int:
        return self._count_sent_bytes() + self._counters.received_bytes - self._start_received_bytes

    def find_closed_account(self) -> TrafficAccount | None:
        """Return the first account for which peers get no credit. They get none for any later one either."""
        free_bytes = self._count_free_bytes() - int(REVOCATION_SHARE * self._limit_bytes)
        if free_bytes > self._get_reserve_bytes(TrafficAccount.EXCHANGE):
            return None
        first_account = TrafficAccount.TRANSPORT if self._accepts_all_votes() else TrafficAccount.DECISION
        accounts = (account for account in TrafficAccount if account >= first_account)
        return next(account for account in accounts if free_bytes <= self._get_reserve_bytes(account))

    def get_available_bytes(self, account: TrafficAccount) -> int:
        byte_count = self._count_regular_bytes(account)
        if byte_count < (upkeep_bytes := self._upkeep_bytes.get(account, 0)):
            byte_count = max(byte_count, min(upkeep_bytes, self._count_upkeep_room_bytes()))
        return max(0, byte_count)

    def count_spare_bytes(self) -> int:
        """Return what remains below the level of EXCHANGE once this window has had the traffic of a usual one."""
        expected_bytes = max(0, statistics.median_high(self._usual_samples) - self._count_usual_bytes())
        return self._count_free_bytes() - self._get_reserve_bytes(TrafficAccount.EXCHANGE) - expected_bytes

    def get_spent_share(self, account: TrafficAccount) -> float:
        """`account` must have a ceiling."""
        return self._spent_bytes[account] / (_CEILING_SHARES[account] * self._window_limit_bytes)

    def get_limit_bytes(self) -> int:
        return self._window_limit_bytes

    def try_spend(self, account: TrafficAccount, byte_count: int) -> bool:
        """Charge a message that is about to be queued, if `account` can pay for it."""
        if byte_count > self.get_available_bytes(account):
            return False
        if account in self._upkeep_bytes and byte_count > self._count_regular_bytes(account):
            self._upkeep_bytes[account] -= byte_count
        self._spent_bytes[account] += byte_count
        return True

    def try_spend_grant(self, byte_count: int) -> bool:
        """TRANSPORT pays, beyond its own level. Beyond the cap, grants stop at half of its ceiling."""
        if self._is_over_cap():
            has_room = self.get_spent_share(TrafficAccount.TRANSPORT) < 0.5
            return has_room and self.try_spend(TrafficAccount.TRANSPORT, byte_count)
        is_spent = byte_count <= self._count_free_bytes() + (GRANT_LEVEL_SHARE - 1) * self._limit_bytes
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

    def _reset_window(self) -> None:
        self._start_sent_bytes, self._start_received_bytes = self._counters.sent_bytes, self._counters.received_bytes
        self._window_limit_bytes, self._requested_bytes, self._excluded_bytes = self._limit_bytes, 0, 0
        self.lag_epoch_count = 0  # The window lasts until the node has caught up on these. Each funds RESYNC.
        self.has_failed_view = False  # The window is then no sample of a usual one.
        self.has_failed_rounds = False  # For as long as a pause, although a quorum votes. It may need a download.
        self.credit_bytes = 0  # What the known senders can still send before a revocation reaches them.
        self._upkeep_bytes = {}
        self._spent_bytes: Counter[TrafficAccount] = Counter()
        for account, byte_count in self._reservations.values():
            self._spent_bytes[account] += byte_count

    def _count_regular_bytes(self, account: TrafficAccount) -> int:
        """Return what `account` can spend besides the upkeep."""
        if account <= TrafficAccount.CONSENSUS and self._accepts_all_votes():
            return self._window_limit_bytes - self._spent_bytes[account]
        free_bytes = self._count_free_bytes() - self._get_reserve_bytes(account)
        spent_bytes, max_bytes = self._spent_bytes[account], _CEILING_SHARES.get(account, 1) * self._window_limit_bytes
        match account:
            case TrafficAccount.RESYNC:
                return free_bytes + max(0, self._get_lag_bytes() - spent_bytes)
            case TrafficAccount.SYNC:
                max_bytes = max(self.sync_guarantee_bytes, spent_bytes + self.count_spare_bytes())
            case TrafficAccount.MEMBERSHIP if spent_bytes + self.count_spare_bytes() < max_bytes:
                max_bytes = max(MEMBERSHIP_SHARE * self._limit_bytes, spent_bytes + self.count_spare_bytes())
            case TrafficAccount.EXCHANGE:  # Measured traffic would include the repairs that refused uploads cause.
                spent_bytes += self._spent_bytes[TrafficAccount.BLOCK_DATA]
                max_bytes -= USUAL_SHARE * self._limit_bytes + self._get_reserve_bytes(TrafficAccount.SYNC)
        return min(free_bytes, int(max_bytes) - spent_bytes)

    def _count_upkeep_room_bytes(self) -> int:
        if self._accepts_all_votes():
            return self._limit_bytes
        return self._count_free_bytes() + round((UPKEEP_LEVEL_SHARE - 1) * self._limit_bytes)

    def _get_reserve_bytes(self, account: TrafficAccount) -> int:
        """Return the free bytes at the level of `account`."""
        if account in _LEVEL_SHARES:
            return round((1 - _LEVEL_SHARES[account]) * self._limit_bytes)
        return max(self._count_credit_bytes(), int(_RESERVE_SHARES[account] * self._view_reserve_bytes))

    def _count_credit_bytes(self) -> int:
        """Once that credit is revoked, some of it pays for the paths on which the next commit certificate arrives."""
        min_bytes = min(MIN_CREDIT_BYTES, int(MAX_CREDIT_SHARE * self._limit_bytes) // 2)
        if self.credit_bytes <= min_bytes or self._is_over_cap():
            return min_bytes
        return min(self.credit_bytes, int(MAX_CREDIT_SHARE * self._limit_bytes))

    def _get_lag_bytes(self) -> int:
        return max(0, (1 + self.lag_epoch_count) * self._limit_bytes - self._window_limit_bytes)

    def _count_sent_bytes(self) -> int:
        return self._counters.sent_bytes - self._start_sent_bytes

    def _count_inbound_bytes(self) -> int:
        """Leave out floods, and what the epochs of a resync pay for."""
        resync_bytes = self.lag_epoch_count and min(self._get_lag_bytes(), self._spent_bytes[TrafficAccount.RESYNC])
        return self._counters.received_bytes - self._start_received_bytes - self._excluded_bytes - resync_bytes

    def _count_usual_bytes(self) -> int:
        """Return this window's bytes besides those of the accounts that use spare ones."""
        byte_count = self._count_sent_bytes() + self._counters.count_unsent_bytes() + self._count_inbound_bytes()
        return max(
            0, byte_count - self._spent_bytes[TrafficAccount.SYNC] - self._spent_bytes[TrafficAccount.MEMBERSHIP]
        )

    def _accepts_all_votes(self) -> bool:
        """Refused votes lengthen an epoch, which fills more windows. So they end once they have not kept P5."""
        return self._is_recovering or self._exceeds_limit(self._limit_bytes)

    def _is_over_cap(self) -> bool:
        return self._exceeds_limit(self._window_limit_bytes)

    def _exceeds_limit(self, limit_bytes: int) -> bool:
        return self._count_sent_bytes() + self._count_inbound_bytes() > limit_bytes + SLACK_SHARE * self._limit_bytes

    def _count_free_bytes(self) -> int:
        inbound_bytes = self._count_inbound_bytes()
        max_inbound_bytes = int(MAX_INBOUND_SHARE * self._window_limit_bytes) + self._requested_bytes
        if inbound_bytes > max_inbound_bytes and self._is_over_cap():
            inbound_bytes = max_inbound_bytes
        outbound_bytes = self._count_sent_bytes() + self._counters.count_unsent_bytes()
        return self._window_limit_bytes - outbound_bytes - inbound_bytes - self._reserved_bytes
