"""Divides one window of the traffic cap among accounts. docs/protocol.md shows why the cap then holds.

All byte counts are at IP level. As the window fills, the accounts close in reverse order of priority, each at its own
margin below the limit. Until then, quotas divide the room among the bulk accounts. CONSENSUS stays open, since only a
block ends the window: closing it turned overshoots of a few percent into stalls (journal/traffic-budget.md).
"""

from collections import Counter
from collections.abc import Hashable
from enum import IntEnum, auto
from typing import NamedTuple, Protocol


class TrafficAccount(IntEnum):
    """In order of priority."""

    CONSENSUS = auto()  # Proposals, votes, certificates and heartbeats.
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
REPAIR_SHARE = 0.1
UPKEEP_SHARE = 0.015
MAX_DEFAULT_QUOTA_BYTES = 20_000  # Control messages do not grow with the model.
# Peers can make a node spend from these accounts, so each has a ceiling, as a share of the limit.
_MAX_SHARES = {TrafficAccount.TRANSPORT: 0.25, TrafficAccount.POLLING: 0.15, TrafficAccount.MEMBERSHIP: 0.15}
# An account closes when this share of the margin is left, which is twice the headroom.
_MARGIN_SHARES = {
    TrafficAccount.TRANSPORT: 0.3,
    TrafficAccount.POLLING: 0.3,
    TrafficAccount.MEMBERSHIP: 0.3,
    TrafficAccount.SYNC: 0.7,
    TrafficAccount.RESYNC: 0.7,
    TrafficAccount.EXCHANGE: 1.0,
}
MAX_MARGIN_SHARE = 0.27  # Of the limit.
# Honest peers are throttled before they have sent this share of the limit. The excess closes no account.
MAX_INBOUND_SHARE = 0.7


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
        self.extension_count = 0  # Grows with each renewal in a pause, and each block that this node lags behind.
        self.start_window()

    def start_window(self, epoch: int = 0) -> None:
        """The mesh has finalized `epoch`. Open reservations and queued messages count against the new window too."""
        self.window_index, self.epoch = self.window_index + 1, epoch
        self._start_sent_bytes, self._start_received_bytes = self._counters.sent_bytes, self._counters.received_bytes
        self._requested_bytes = self._lag_epoch_count = self._flood_bytes = self._renewed_bytes = 0
        self._dropped_bytes = self._restarted_bytes = 0
        self._repair_quotas: dict[TrafficAccount, int] = {}
        self._scale = 1.0
        self._upkeep_bytes: Counter[TrafficAccount] = Counter()
        self._spent_bytes: Counter[TrafficAccount] = Counter()
        for account, byte_count in self._reservations.values():
            self._spent_bytes[account] += byte_count

    def extend_window(self, share: float) -> None:
        """Raise the limit and every quota of this window by `share` of their usual size, for a missed epoch."""
        self._scale += share

    def renew_window(self, share: float) -> None:
        """Extend the window in a pause. EXCHANGE gets nothing, since a block without a delta can end the pause.

        Votes and requests may have exceeded the limit. Up to another `share` pays for them, or none would be left.
        """
        share += min(share, max(0, -self._count_free_bytes()) / self._limit_bytes)
        self.extend_window(share)
        self.extension_count += 1
        self._renewed_bytes += int(share * self._limit_bytes)
        # An aggregator's votes can use up every renewal while the views fail for lack of its own vote.
        self._upkeep_bytes[TrafficAccount.RESYNC] = int(REPAIR_SHARE * self._limit_bytes)

    def restart_window(self) -> None:
        """Reopen all accounts, and end the throttles of peers, although no block has been finalized."""
        byte_count = self.count_epoch_bytes()
        self.start_window(self.epoch)
        self._restarted_bytes = byte_count
        self.extension_count += 1

    def is_extended(self) -> bool:
        return self._scale > 1

    def refill_upkeep(self) -> None:
        """Fund a few polls and paths beyond every limit. Without them, the node would never learn of the next block."""
        for account in (TrafficAccount.TRANSPORT, TrafficAccount.POLLING):
            self._upkeep_bytes[account] = int(UPKEEP_SHARE * self._limit_bytes)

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

    def set_lag(self, epoch_count: int) -> None:
        """This window lasts until the node has caught up on `epoch_count` more epochs, each of which funds RESYNC."""
        self.extension_count += epoch_count > self._lag_epoch_count
        self._lag_epoch_count = epoch_count

    def count_epoch_bytes(self) -> int:
        """Include the bytes from before a restart of the window."""
        return self._restarted_bytes + self.count_window_bytes()

    def count_window_bytes(self) -> int:
        return (
            self._counters.sent_bytes
            - self._start_sent_bytes
            + self._counters.received_bytes
            - self._start_received_bytes
        )

    def find_closed_account(self) -> TrafficAccount | None:
        """Return the first account that has no room for the requests of peers. Neither has any later one."""
        inbound_room_bytes = int(MAX_INBOUND_SHARE * self.get_limit_bytes()) - self._count_received_bytes()
        free_bytes = min(self._count_free_bytes(), 2 * inbound_room_bytes) - self._limit_bytes // 40
        return next((account for account in _MARGIN_SHARES if free_bytes <= self._get_margin_bytes(account)), None)

    def get_available_bytes(self, account: TrafficAccount) -> int:
        if account is TrafficAccount.CONSENSUS:
            return max(0, self.get_limit_bytes() - self._spent_bytes[account])
        free_bytes = self._count_free_bytes()
        if account is TrafficAccount.RESYNC:
            free_bytes += max(0, self._get_lag_bytes() - self._spent_bytes[account])
        free_bytes = min(free_bytes - self._get_margin_bytes(account), self._get_share_bytes(account, free_bytes))
        return max(0, free_bytes, self._upkeep_bytes[account])

    def count_spare_bytes(self) -> int:
        """Return what SYNC could spend without a quota."""
        free_bytes = self._count_free_bytes()
        margin_bytes = self._get_margin_bytes(TrafficAccount.SYNC)
        return min(free_bytes - margin_bytes, self._count_unclaimed_bytes(TrafficAccount.SYNC, free_bytes))

    def get_spent_share(self, account: TrafficAccount) -> float:
        """`account` must have a ceiling."""
        return self._spent_bytes[account] / (_MAX_SHARES[account] * self.get_limit_bytes())

    def get_limit_bytes(self) -> int:
        return int(self._scale * self._limit_bytes)

    def _get_lag_bytes(self) -> int:
        return max(0, (1 + self._lag_epoch_count) * self._limit_bytes - self.get_limit_bytes())

    def _get_margin_bytes(self, account: TrafficAccount) -> int:
        margin_bytes = min(2 * self._headroom_bytes, MAX_MARGIN_SHARE * self._limit_bytes)
        return int(_MARGIN_SHARES[account] * margin_bytes) + self._renewed_bytes * (account is TrafficAccount.EXCHANGE)

    def _count_accepted_bytes(self) -> int:
        return self._counters.received_bytes - self._start_received_bytes - self._dropped_bytes

    def _count_received_bytes(self) -> int:
        """Include the open reservations, and leave out what the epochs of a resync pay for."""
        byte_count = self._count_accepted_bytes() + self._reserved_bytes
        return byte_count - self._flood_bytes - min(self._get_lag_bytes(), self._spent_bytes[TrafficAccount.RESYNC])

    def _count_free_bytes(self) -> int:
        sent_bytes = self._counters.sent_bytes - self._start_sent_bytes + self._counters.count_unsent_bytes()
        limit_bytes, requested_bytes = self.get_limit_bytes(), self._requested_bytes + self._reserved_bytes
        max_received_bytes = int(MAX_INBOUND_SHARE * limit_bytes) + requested_bytes
        return limit_bytes - sent_bytes - min(self._count_received_bytes(), max_received_bytes)

    def _get_share_bytes(self, account: TrafficAccount, free_bytes: int) -> int:
        """Return how much of `free_bytes` `account` may take from the others. The cap does not depend on it."""
        if account < TrafficAccount.SYNC:
            return int(_MAX_SHARES.get(account, 1) * self.get_limit_bytes()) - self._spent_bytes[account]
        if account is TrafficAccount.RESYNC and self.is_resyncing:
            return free_bytes
        return max(self._get_unspent_bytes(account), self._count_unclaimed_bytes(account, free_bytes))

    def _count_unclaimed_bytes(self, account: TrafficAccount, free_bytes: int) -> int:
        received_bytes = self._count_accepted_bytes() - self._requested_bytes
        free_bytes -= max(0, sum(quota.inbound_bytes for quota in self._quotas.values()) - received_bytes)
        free_bytes -= sum(map(self._get_unspent_bytes, self._quotas.keys() - {account, TrafficAccount.SYNC}))
        return free_bytes - self._headroom_bytes - self._flood_bytes

    def _get_unspent_bytes(self, account: TrafficAccount) -> int:
        quota_bytes = int(self._scale * self._quotas[account].outbound_bytes) if account in self._quotas else 0
        return max(0, max(quota_bytes, self._repair_quotas.get(account, 0)) - self._spent_bytes[account])

    def try_spend(self, account: TrafficAccount, byte_count: int) -> bool:
        """Charge a message that is about to be queued, if `account` can pay for it."""
        if byte_count > self.get_available_bytes(account):
            return False
        self._spent_bytes[account] += byte_count
        self._upkeep_bytes[account] -= byte_count
        return True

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
