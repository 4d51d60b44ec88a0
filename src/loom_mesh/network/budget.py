"""One counter for all bytes of a window of the traffic cap. docs/protocol.md shows why the cap then holds.

It counts, at IP level, what was sent and received, what is queued, and the largest reply to each open request. Each
account may spend until that count reaches its level, and `FlowControl` revokes the peers' credit shortly before. What
lies above a level is thus the reserve of the more urgent accounts.
"""

from collections import Counter
from collections.abc import Callable, Hashable
from enum import IntEnum, auto
from typing import NamedTuple, Protocol


class TrafficAccount(IntEnum):
    """In order of urgency."""

    FINALITY = auto()  # Commit certificates, which start the next window. It needs no credit.
    CONSENSUS = auto()  # Proposals, votes, other certificates and heartbeats.
    RETRY = auto()  # Repeated votes, and the timeouts of later rounds.
    TRANSPORT = auto()  # The endpoint's own datagrams.
    POLLING = auto()
    MEMBERSHIP = auto()  # Operations on their way to a leader.
    SYNC = auto()  # Serving nodes that are behind, and repair of old history. Others may use its unspent quota.
    RESYNC = auto()  # This node's downloads while it is behind.
    EXCHANGE = auto()  # Attestations, sketches and deltas.


class Quota(NamedTuple):
    outbound_bytes: int  # Sent, or requested by this node.
    inbound_bytes: int  # The most that honest peers send without a request.


class TrafficCounters(Protocol):
    sent_bytes: int
    received_bytes: int

    def count_unsent_bytes(self) -> int: ...


# Outbound and inbound shares of the limit, until `set_quota` replaces them.
_DEFAULT_SHARES = {
    TrafficAccount.CONSENSUS: (0.08, 0.12),
    TrafficAccount.MEMBERSHIP: (0.02, 0.02),
    TrafficAccount.POLLING: (0.02, 0.02),
    TrafficAccount.TRANSPORT: (0.02, 0.02),
}
MAX_DEFAULT_QUOTA_BYTES = 20_000  # Control messages do not grow with the model.
# The share of the reserve that an account leaves. The reserve is twice the headroom.
_RESERVE_SHARES = {
    TrafficAccount.RETRY: 0.3,
    TrafficAccount.TRANSPORT: 0.3,
    TrafficAccount.POLLING: 0.3,
    TrafficAccount.MEMBERSHIP: 0.3,
    TrafficAccount.SYNC: 0.7,
    TrafficAccount.RESYNC: 0.7,
    TrafficAccount.EXCHANGE: 1.0,
}
# All further shares are of the limit.
MAX_RESERVE_SHARE = 0.27
SLACK_SHARE = 0.05  # From the limit to the cap. It is for FINALITY, and for bytes that are under way.
FINALITY_SHARE = 0.04
REVOCATION_SHARE = 0.025  # Peers lose their credit this far below an account's level, so that replies still fit.
MAX_CREDIT_SHARE = 0.15  # Many keys could otherwise close all accounts with one message each.
REPAIR_SHARE = 0.1
RENEWAL_SHARE = 0.5  # Per period of a pause, or missed epoch. P5 allows the whole cap for each.
# Peers can make a node spend from these accounts, so each has a ceiling.
_CEILING_SHARES = {TrafficAccount.TRANSPORT: 0.25, TrafficAccount.POLLING: 0.15, TrafficAccount.MEMBERSHIP: 0.15}
UPKEEP_SHARE = 0.015
MAX_INBOUND_SHARE = 0.7  # In a window that has exceeded the cap, further unrequested bytes close no account.


class TrafficBudget:
    def __init__(self, limit_bytes: int, counters: TrafficCounters) -> None:
        self._limit_bytes, self._counters = limit_bytes, counters
        self._quotas = {
            account: Quota(*(min(MAX_DEFAULT_QUOTA_BYTES, int(share * limit_bytes)) for share in shares))
            for account, shares in _DEFAULT_SHARES.items()
        }
        self._reservations: dict[Hashable, tuple[TrafficAccount, int]] = {}
        self._reserved_bytes = self._headroom_bytes = 0
        self.is_resyncing = False  # The node takes no part in the exchange, so RESYNC may use what is kept for it.
        self.window_index, self.epoch = -1, 0
        self.on_allowance: Callable[[], None] = lambda: None  # Called after each start and renewal of a window.
        self.start_window()

    def start_window(self, epoch: int = 0) -> None:
        """The mesh has finalized `epoch`. Open reservations and queued messages count against the new window too."""
        self.window_index, self.epoch = self.window_index + 1, epoch
        self._start_sent_bytes, self._start_received_bytes = self._counters.sent_bytes, self._counters.received_bytes
        self._requested_bytes = self._flood_bytes = self._dropped_bytes = 0
        self.lag_epoch_count = 0  # The window lasts until the node has caught up on these. Each funds RESYNC.
        self.credit_bytes = 0  # What the known senders can still send before a revocation reaches them.
        self._repair_quotas: dict[TrafficAccount, int] = {}
        self._renewal_count, self._window_limit_bytes = 0, self._limit_bytes
        self._upkeep_bytes: dict[TrafficAccount, int] = {}
        self._spent_bytes: Counter[TrafficAccount] = Counter()
        for account, byte_count in self._reservations.values():
            self._spent_bytes[account] += byte_count
        self.on_allowance()

    def renew_window(self) -> None:
        """Raise the limit and all quotas, so that `RENEWAL_SHARE` is free however full the window was."""
        used_bytes = self._count_sent_bytes() + self._count_inbound_bytes()
        self._window_limit_bytes = max(self._window_limit_bytes, used_bytes) + int(RENEWAL_SHARE * self._limit_bytes)
        self._renewal_count += 1
        self.on_allowance()

    def is_extended(self) -> bool:
        return self._renewal_count > 0

    def refill_upkeep(self) -> None:
        """Fund a few polls and paths up to the level of FINALITY. A node needs them to learn of the next block."""
        accounts = TrafficAccount.TRANSPORT, TrafficAccount.POLLING
        self._upkeep_bytes = dict.fromkeys(accounts, int(UPKEEP_SHARE * self._limit_bytes))

    def fund_repairs(self) -> None:
        """Once per window, raise the quotas of the bulk accounts. A missing part can be what fails the views."""
        self._repair_quotas = self._repair_quotas or {
            account: self._spent_bytes[account] + int(REPAIR_SHARE * self._limit_bytes) for account in TrafficAccount
        }

    def exclude_flood(self, byte_count: int) -> None:
        """A peer has sent `byte_count` bytes that no honest one would, so P5 does not cover them."""
        self._flood_bytes += byte_count

    def exclude_dropped(self, byte_count: int) -> None:
        """The endpoint has dropped `byte_count` received bytes. Anyone can send such bytes, so no account pays."""
        self._dropped_bytes += byte_count

    def exclude_relayed(self, byte_count: int) -> None:
        """This node has received `byte_count` bytes for another one, and forwards them. No account pays."""
        self._start_sent_bytes += byte_count
        self._start_received_bytes += byte_count

    def set_quota(self, account: TrafficAccount, outbound_bytes: int, inbound_bytes: int) -> None:
        """Set what `account` is guaranteed in this window and in later ones."""
        self._quotas[account] = Quota(outbound_bytes, inbound_bytes)

    def set_headroom(self, byte_count: int) -> None:
        """Keep `byte_count` free of bulk transfers, for views that may fail."""
        self._headroom_bytes = byte_count

    def count_window_bytes(self) -> int:
        return self._count_sent_bytes() + self._counters.received_bytes - self._start_received_bytes

    def find_closed_account(self) -> TrafficAccount | None:
        """Return the first account for which peers get no credit. They get none for any later one either."""
        free_bytes = self._count_free_bytes()
        if free_bytes <= self._count_credit_bytes():
            return TrafficAccount.RETRY if self._is_over_cap() else TrafficAccount.CONSENSUS
        free_bytes -= int(REVOCATION_SHARE * self._limit_bytes)
        if free_bytes > self._get_reserve_bytes(TrafficAccount.EXCHANGE):
            return None
        return next(account for account in _RESERVE_SHARES if free_bytes <= self._get_reserve_bytes(account))

    def get_available_bytes(self, account: TrafficAccount) -> int:
        byte_count = self._count_regular_bytes(account)
        if byte_count < (upkeep_bytes := self._upkeep_bytes.get(account, 0)):
            byte_count = max(byte_count, min(upkeep_bytes, self._count_regular_bytes(TrafficAccount.FINALITY)))
        return max(0, byte_count)

    def count_spare_bytes(self) -> int:
        """Return what SYNC could spend without a quota."""
        free_bytes = self._count_free_bytes()
        reserve_bytes = self._get_reserve_bytes(TrafficAccount.SYNC)
        return min(free_bytes - reserve_bytes, self._count_unclaimed_bytes(TrafficAccount.SYNC, free_bytes))

    def get_spent_share(self, account: TrafficAccount) -> float:
        """`account` must have a ceiling."""
        return self._spent_bytes[account] / self._get_ceiling_bytes(account)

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
        """TRANSPORT pays, up to the level of FINALITY. Beyond the cap its ceiling applies, which bounds a flood."""
        account = TrafficAccount.TRANSPORT if self._is_over_cap() else TrafficAccount.FINALITY
        is_spent = byte_count <= self._count_regular_bytes(account)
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

    def _count_regular_bytes(self, account: TrafficAccount) -> int:
        free_bytes, credit_bytes = self._count_free_bytes(), self._count_credit_bytes()
        if account <= TrafficAccount.CONSENSUS and self._is_over_cap():
            return self.get_limit_bytes() - self._spent_bytes[account]
        if account is TrafficAccount.FINALITY:
            return free_bytes + int(FINALITY_SHARE * self._limit_bytes)
        if account is TrafficAccount.CONSENSUS:
            return free_bytes - max(0, credit_bytes - int(REVOCATION_SHARE * self._limit_bytes))
        if account is TrafficAccount.RESYNC:
            free_bytes += max(0, self._get_lag_bytes() - self._spent_bytes[account])
        level_bytes = free_bytes - max(credit_bytes, self._get_reserve_bytes(account))
        return min(level_bytes, self._get_share_bytes(account, free_bytes))

    def _count_credit_bytes(self) -> int:
        return min(self.credit_bytes, int(MAX_CREDIT_SHARE * self._limit_bytes))

    def _get_lag_bytes(self) -> int:
        return max(0, (1 + self.lag_epoch_count) * self._limit_bytes - self.get_limit_bytes())

    def _get_reserve_bytes(self, account: TrafficAccount) -> int:
        return int(_RESERVE_SHARES[account] * min(2 * self._headroom_bytes, MAX_RESERVE_SHARE * self._limit_bytes))

    def _get_ceiling_bytes(self, account: TrafficAccount) -> int:
        return int(_CEILING_SHARES.get(account, 1) * self.get_limit_bytes())

    def _count_sent_bytes(self) -> int:
        return self._counters.sent_bytes - self._start_sent_bytes

    def _count_accepted_bytes(self) -> int:
        return self._counters.received_bytes - self._start_received_bytes - self._dropped_bytes

    def _count_inbound_bytes(self) -> int:
        """Leave out floods, and what the epochs of a resync pay for."""
        resync_bytes = self.lag_epoch_count and min(self._get_lag_bytes(), self._spent_bytes[TrafficAccount.RESYNC])
        return self._count_accepted_bytes() - self._flood_bytes - resync_bytes

    def _is_over_cap(self) -> bool:
        """Refusing votes can no longer keep P5, and would let the peers that have caused this stall the mesh."""
        slack_bytes = SLACK_SHARE * self._limit_bytes
        return self._count_sent_bytes() + self._count_inbound_bytes() > self.get_limit_bytes() + slack_bytes

    def _count_free_bytes(self) -> int:
        limit_bytes, inbound_bytes = self.get_limit_bytes(), self._count_inbound_bytes() + self._reserved_bytes
        max_inbound_bytes = int(MAX_INBOUND_SHARE * limit_bytes) + self._requested_bytes + self._reserved_bytes
        if inbound_bytes > max_inbound_bytes and self._is_over_cap():
            inbound_bytes = max_inbound_bytes
        return limit_bytes - self._count_sent_bytes() - self._counters.count_unsent_bytes() - inbound_bytes

    def _get_share_bytes(self, account: TrafficAccount, free_bytes: int) -> int:
        """Return how much of `free_bytes` `account` may take from the others. The cap does not depend on it."""
        if account < TrafficAccount.SYNC:
            return self._get_ceiling_bytes(account) - self._spent_bytes[account]
        if account is TrafficAccount.RESYNC and self.is_resyncing:
            return free_bytes
        return max(self._get_unspent_bytes(account), self._count_unclaimed_bytes(account, free_bytes))

    def _count_unclaimed_bytes(self, account: TrafficAccount, free_bytes: int) -> int:
        received_bytes = self._count_accepted_bytes() - self._requested_bytes
        free_bytes -= max(0, sum(quota.inbound_bytes for quota in self._quotas.values()) - received_bytes)
        free_bytes -= sum(map(self._get_unspent_bytes, self._quotas.keys() - {account, TrafficAccount.SYNC}))
        return free_bytes - self._headroom_bytes - self._flood_bytes

    def _get_unspent_bytes(self, account: TrafficAccount) -> int:
        scale = 1 + RENEWAL_SHARE * self._renewal_count
        quota_bytes = int(scale * self._quotas[account].outbound_bytes) if account in self._quotas else 0
        return max(0, max(quota_bytes, self._repair_quotas.get(account, 0)) - self._spent_bytes[account])
