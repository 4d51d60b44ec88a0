"""Divides one window of the traffic cap among accounts. docs/protocol.md shows why the cap then holds.

All byte counts are at IP level. The inbound quotas and the reservations are set aside first. The accounts then get
their outbound quotas in order of priority, and compete for the remainder. Bytes that arrive beyond the inbound quotas
reduce only that remainder, so a flood blocks no quota.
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
    EXCHANGE = auto()  # Attestations, sketches and deltas.
    RESYNC = auto()  # This node's downloads while it is behind.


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
MAX_DEFAULT_QUOTA_BYTES = 20_000  # Control messages do not grow with the model.
# Peers can make a node spend from these accounts, so each has a ceiling, as a share of the limit.
_MAX_SHARES = {TrafficAccount.TRANSPORT: 0.25, TrafficAccount.POLLING: 0.1, TrafficAccount.MEMBERSHIP: 0.15}


class TrafficBudget:
    def __init__(self, limit_bytes: int, counters: TrafficCounters) -> None:
        self._limit_bytes, self._counters = limit_bytes, counters
        self._quotas = {
            account: Quota(*(min(MAX_DEFAULT_QUOTA_BYTES, int(share * limit_bytes)) for share in shares))
            for account, shares in _DEFAULT_SHARES.items()
        }
        self._reservations: dict[Hashable, tuple[TrafficAccount, int]] = {}
        self._reserved_bytes = self._headroom_bytes = self._lag_epoch_count = 0
        self.is_resyncing = False  # The node takes no part in the exchange, so RESYNC may use what is kept for it.
        self.window_index = -1
        self.start_window()

    def start_window(self) -> None:
        """Open reservations and queued messages count against the new window too."""
        self.window_index += 1
        self._start_sent_bytes, self._start_received_bytes = self._counters.sent_bytes, self._counters.received_bytes
        self._requested_bytes = self._lag_epoch_count = 0
        self._scale, self._has_funded_repairs = 1.0, False
        self._upkeep_bytes: Counter[TrafficAccount] = Counter()
        self._spent_bytes: Counter[TrafficAccount] = Counter()
        for account, byte_count in self._reservations.values():
            self._spent_bytes[account] += byte_count

    def extend_window(self, share: float) -> None:
        """Raise the limit and every quota of this window by `share` of their usual size. Only a pause permits it."""
        self._scale += share

    def is_extended(self) -> bool:
        return self._scale > 1

    def refill_upkeep(self, share: float) -> None:
        """Let the accounts that keep a quorum connected spend `share` of their ceiling, even in a full window."""
        for account in (TrafficAccount.TRANSPORT, TrafficAccount.POLLING):
            max_bytes = _MAX_SHARES[account] * self._limit_bytes
            self._upkeep_bytes[account] = int(min(max_bytes / 2, self._upkeep_bytes[account] + share * max_bytes))

    def fund_repairs(self) -> None:
        """Once per window, let EXCHANGE spend bytes that are set aside. A missing part can be what fails the views."""
        if not self._has_funded_repairs:
            self._has_funded_repairs = True
            unused_bytes = int(self._scale * self._limit_bytes) - self.count_window_bytes()
            self._upkeep_bytes[TrafficAccount.EXCHANGE] = min(int(REPAIR_SHARE * self._limit_bytes), unused_bytes // 2)

    def set_quota(self, account: TrafficAccount, outbound_bytes: int, inbound_bytes: int) -> None:
        """Set what `account` is guaranteed in this window and in later ones."""
        self._quotas[account] = Quota(outbound_bytes, inbound_bytes)

    def set_headroom(self, byte_count: int) -> None:
        """Keep `byte_count` of the remainder free for views that may fail. It reduces no quota."""
        self._headroom_bytes = byte_count

    def set_lag(self, epoch_count: int) -> None:
        """This window lasts until the node has caught up on `epoch_count` more epochs, each of which funds RESYNC."""
        self._lag_epoch_count = epoch_count

    def count_window_bytes(self) -> int:
        return (
            self._counters.sent_bytes
            - self._start_sent_bytes
            + self._counters.received_bytes
            - self._start_received_bytes
        )

    def get_available_bytes(self, account: TrafficAccount) -> int:
        counters, spent = self._counters, self._spent_bytes
        received_bytes = counters.received_bytes - self._start_received_bytes
        sent_bytes = counters.sent_bytes - self._start_sent_bytes + counters.count_unsent_bytes()
        inbound_bytes = self._requested_bytes + sum(quota.inbound_bytes for quota in self._quotas.values())
        limit_bytes = int(self._scale * self._limit_bytes)
        lag_bytes = max(0, (1 + self._lag_epoch_count) * self._limit_bytes - limit_bytes)
        if account is not TrafficAccount.RESYNC:
            lag_bytes = min(lag_bytes, spent[TrafficAccount.RESYNC])
        planned_bytes = limit_bytes + lag_bytes - sent_bytes - inbound_bytes - self._reserved_bytes
        if account is TrafficAccount.CONSENSUS:  # Only a certificate stops the votes for which the quotas leave room.
            unused_bytes = int(self._scale * self._quotas[account].outbound_bytes) - spent[account]
            return max(0, unused_bytes, planned_bytes + max(0, inbound_bytes - received_bytes))
        if account is TrafficAccount.RESYNC and self.is_resyncing:
            kept_bytes = sum(sum(quota) for other, quota in self._quotas.items() if other < TrafficAccount.SYNC)
            return max(0, planned_bytes + inbound_bytes - received_bytes - kept_bytes)
        own_bytes, lower_bytes = 0, self._headroom_bytes * (account > TrafficAccount.POLLING)
        for other, quota in self._quotas.items():
            unused_bytes = max(0, int(self._scale * quota.outbound_bytes) - spent[other])
            if other is TrafficAccount.SYNC and other is not account:
                continue
            if other < account:
                planned_bytes -= unused_bytes
            elif other == account:
                own_bytes = unused_bytes
            elif account > TrafficAccount.POLLING:  # Nothing else works without the first accounts, so they borrow.
                lower_bytes += unused_bytes
        free_bytes = planned_bytes - lower_bytes - max(0, received_bytes - inbound_bytes)
        if account is TrafficAccount.TRANSPORT:  # Peers retry what a node does not answer, which costs it more.
            free_bytes = planned_bytes + max(0, inbound_bytes - received_bytes)
        if account in _MAX_SHARES:
            free_bytes = min(free_bytes, int(_MAX_SHARES[account] * limit_bytes) - spent[account])
        return max(0, min(own_bytes, planned_bytes), free_bytes, self._upkeep_bytes[account])

    def try_spend(self, account: TrafficAccount, byte_count: int) -> bool:
        """Charge a message that is about to be queued, if `account` can pay for it."""
        if byte_count > self.get_available_bytes(account):
            return False
        self._spent_bytes[account] += byte_count
        self._upkeep_bytes[account] = max(0, self._upkeep_bytes[account] - byte_count)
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
