"""What protocol code sees of time and of the network. The asyncio runtime and the simulator both supply these."""

from collections.abc import Callable, Hashable, Iterable, Mapping
from enum import IntEnum
from typing import Literal, NamedTuple, Protocol, TypeAlias

from msgspec import Struct

from loom_mesh.chain.reachability import Reachability
from loom_mesh.network.budget import TrafficAccount, TrafficBudget

Address: TypeAlias = tuple[str, int]  # IPv4 or IPv6 literal, and UDP port.
LevelName: TypeAlias = Literal["none", "outbound_only", "punchable", "public", "untested"]  # By reachability level.


class Timer(Protocol):
    def cancel(self) -> None: ...


class Clock(Protocol):
    """Monotonic local time in seconds. An asyncio event loop satisfies this protocol."""

    def time(self) -> float: ...

    def call_later(self, delay: float, callback: Callable[[], object], /) -> Timer: ...


class DatagramSocket(Protocol):
    """No method blocks or raises. A failure to send counts as packet loss."""

    def send_datagram(self, data: bytes, address: Address) -> None: ...

    def send_opener(self, address: Address, hop_limit: int) -> None:
        """Send an empty datagram that creates a mapping in the local NAT, and expires before the remote one."""

    def send_from_other_port(self, data: bytes, address: Address) -> None:
        """Send from a port that the receiver has never sent to, so that only a public node receives the datagram."""

    def list_local_addresses(self) -> list[Address]:
        """Return the address of this socket before any NAT, for each address family that has a route."""


class Peer(NamedTuple):
    transport_key: bytes  # X25519 public key.


class Contact(NamedTuple):
    """A public node that a ticket or `--peer` names."""

    transport_key: bytes
    address: Address


class Priority(IntEnum):
    """Lower values leave first; messages of one priority leave in order, one after another."""

    LIVENESS = 0  # Cancels this node's eviction. On a slow uplink, relayed control messages can queue for epochs.
    BROADCAST = 1  # A relay's copies. They leave together, before applying the block can delay the pacer's timer.
    VOTE = 2  # Votes and attestations. The later priorities wait for an idle uplink, so that these can pass them.
    CONTROL = 3
    URGENT = 4  # The few parts that a whole merge or subtree waits for.
    GOSSIP = 5  # Operations, which no vote should wait for. Those for one peer share datagrams.
    BULK = 6
    PREFETCH = 7
    BACKGROUND = 8


class NetworkStatus(Struct, frozen=True):
    ipv4: LevelName = "untested"
    ipv6: LevelName = "untested"
    public_addresses: tuple[Address, ...] = ()  # Only those at which peers have reached this node unasked.
    uplink_bytes_per_second: int = 0
    warnings: tuple[str, ...] = ()
    advertised_address: Address | None = None  # No peer may have tested it yet.


class Transport(Protocol):
    """Best-effort authenticated messages. Lost fragments are repaired; a message that is lost whole is not."""

    sent_bytes: int  # Totals at IP level since the start of the process.
    received_bytes: int  # Authenticated datagrams only.
    uplink_bytes_per_second: float
    budget: TrafficBudget

    def send_message(
        self,
        peer: Peer,
        payload: bytes,
        priority: Priority,
        *,
        tag: Hashable = None,
        introduce: bool = False,
        account: TrafficAccount = TrafficAccount.FINALITY,
    ) -> None:
        """Queue a message. With `introduce`, a handshake carries the whole key, which the receiver may not know.

        If the peer revokes the credit for `account` before the message leaves, it is dropped.
        """

    def is_throttled(self, transport_key: bytes, account: TrafficAccount) -> bool:
        """Return whether a peer has revoked its credit for `account`, or that account may open no path to it."""

    def record_request(self, transport_key: bytes, account: TrafficAccount) -> None:
        """A peer has sent a message of `account`. Revoke its credit if the budget has closed that account."""

    def set_neighbors(
        self, current_keys: Iterable[bytes], upcoming_seconds: Mapping[bytes, float] | None = None
    ) -> None:
        """Open these paths, and keep them open until the next call. Each upcoming one is needed after its seconds."""

    def set_stalled(self, is_stalled: bool) -> None:
        """While true, send keepalives to directory nodes and test silent paths less often."""

    def handle_clock_jump(self, seconds: float) -> None:
        """This process may be a restored snapshot, whose original has used its sequence numbers for `seconds`."""

    def is_connected(self, transport_key: bytes) -> bool:
        """Return whether a message needs no lookup, which costs round trips and about 250 bytes at a public node."""

    def has_relay(self, transport_key: bytes) -> bool:
        """Return whether a third node forwards messages to this member, to which no direct path can exist."""

    def offer_relay(self) -> None:
        """Call regularly while this node cannot store blocks. If it is the only public node, it forwards messages."""

    def get_silent_seconds(self, transport_key: bytes) -> float:
        """Return the time since the peer's latest datagram."""

    def set_account_in_doubt(self, is_in_doubt: bool) -> None:
        """While true, act as a node without an account. Its account may have expired since its latest known block."""

    def set_introduction(self, payload: bytes) -> None:
        """While this node has no account, send this message first to each peer, so that it counts as registered."""

    def send_introduction(self, transport_key: bytes) -> None:
        """Send the introduction to a peer that may not know this node's key."""

    def get_reachability(self) -> Reachability | None:
        """Return the class that peers have verified, or None if none has answered yet."""

    def get_network_status(self) -> NetworkStatus: ...

    def list_contacts(self) -> list[bytes]:
        """Return the transport keys of the peers that have a known public address, whatever the chain state says."""

    def cancel_messages(self, tag: Hashable) -> None:
        """Drop the unsent fragments of all messages queued with `tag`."""

    def get_queued_bytes(self, lowest_priority: Priority) -> int:
        """Return the IP bytes that wait at `lowest_priority` or ahead of it."""

    def get_inbound_progress(self, transport_key: bytes) -> int:
        """Return a counter of the payload bytes of fragmented messages received from a peer, duplicates excluded."""

    def has_partial_message(self, transport_key: bytes) -> bool:
        """Return whether only some fragments of a message from a peer have arrived."""

    def set_over_quota_handler(self, handler: Callable[[Peer, bytes], None]) -> None:
        """`handler` receives the one-datagram messages of unknown keys that are otherwise dropped for lack of quota."""

    def set_replay_handler(self, handler: Callable[[Peer], None]) -> None:
        """`handler` learns that a peer's datagram has repeated a sequence number."""

    def set_restart_handler(self, handler: Callable[[Peer], None]) -> None:
        """`handler` receives each peer whose handshake shows a new process, once that handshake has ended."""

    def expect_bytes(self, transport_key: bytes, byte_count: int) -> None:
        """Raise a peer's inbound quota by a message of up to `byte_count` payload bytes that was requested from it."""
