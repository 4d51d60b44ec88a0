"""Per-peer state, replay detection, and the bounded table that maps a datagram to its sender.

Sequence numbers count the messages to one peer from a random start, are the nonces, and are compared in serial
arithmetic (RFC 1982). Each handshake yields new keys, which are replaced long before a number repeats.
"""

import math
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from cryptography.exceptions import InvalidTag

from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.network import noise, wire
from loom_mesh.network.cipher import Cipher, CipherSuite
from loom_mesh.network.congestion import PeerFlow
from loom_mesh.network.interface import Address, Clock, Timer
from loom_mesh.network.path_messages import PathMessage
from loom_mesh.network.path_mtu import PathMtu

MAX_KNOWN_SESSIONS = 16_384
MAX_UNSOLICITED_SESSIONS = 256
MAX_INTRODUCTIONS_PER_SECOND = 256  # Each costs a key exchange of about 0.1 ms.
MAX_INTRODUCTIONS_PER_HOST = 32  # In one second.
SESSION_ID_BYTES = 3
KEY_LIFETIME_SECONDS = 3600.0  # Plus up to half as much, so that the paths of a mesh's start do not rekey together.
_SEQUENCE_MODULUS = 1 << 8 * wire.SEQUENCE_BYTES
_MAX_KEYS = 3  # Confirmed ones of one session, and as many unconfirmed ones.
MAX_MESSAGES_PER_KEY = _SEQUENCE_MODULUS // 8  # The numbers under `_MAX_KEYS` keys span less than half of the modulus.
_SKIPPED_SEQUENCES_PER_SECOND = 1024  # More than the mean rate of messages to one peer.
_CONFLICT_MEMORY_SECONDS = 600.0
_REPLAY_WINDOW = 256
_REPLAY_MASK = (1 << _REPLAY_WINDOW) - 1
_PROLOGUE = b"loom-mesh transport"


def _subtract_sequences(left: int, right: int) -> int:
    return (left - right + _SEQUENCE_MODULUS // 2) % _SEQUENCE_MODULUS - _SEQUENCE_MODULUS // 2


@dataclass(slots=True, eq=False)
class SessionKeys:
    """The result of one handshake."""

    send_cipher: Cipher
    receive_cipher: Cipher
    peer_session_id: int  # Another one means that the peer has lost its state.
    peer_start_time: float  # By then, the peer had its present state, or none.
    peer_datagram_bytes: int  # Not zero if larger datagrams do not reach the peer.
    address: Address | None  # This node sent its handshake datagram there.
    creation_time: float
    is_confirmed: bool = False
    sent_count: int = 0
    rekey_count: int = 0  # Recent handshakes that were to replace these keys, or earlier ones of the same process.
    next_rekey_time: float = -math.inf

    def is_expired(self, now: float) -> bool:
        lifetime_seconds = KEY_LIFETIME_SECONDS * (1 + self.peer_session_id % 256 / 512)
        return now > self.creation_time + lifetime_seconds or 2 * self.sent_count > MAX_MESSAGES_PER_KEY


class Revocation(NamedTuple):
    """The peer grants no credit for `account` or later ones. That ends at `end_time` or `end_epoch` at the latest."""

    account: int
    start_time: float
    end_time: float
    end_epoch: int


@dataclass(slots=True)
class Path:
    """What `PathManager` knows about the way to one peer."""

    address: Address | None = None  # The source of the datagram with the highest sequence number, or a public address.
    validated_addresses: tuple[Address, ...] = ()  # The latest few that have answered a challenge.
    credit_bytes: int = 0  # What may be sent to an address that is not validated.
    receive_time: float = -math.inf
    send_time: float = -math.inf
    keepalive_time: float = -math.inf
    peer_keepalive_time: float = -math.inf
    lease_time: float = -math.inf  # When this node last announced that it keeps its NAT open for this public peer.
    lease_failure_time: float = -math.inf  # When the peer last needed an introduction despite that.
    peer_lease_end_time: float = -math.inf  # Until then, the peer keeps its NAT open without sending anything here.

    unanswered_count: int = 0  # Messages since the latest arrival...
    unanswered_time: float = 0.0  # ...and when the first of them was sent.
    unanswered_window_index: int = 0
    max_unanswered_seconds: float = 0.0
    attempt_count: int = 0  # Connection attempts since the latest arrival.
    next_attempt_time: float = -math.inf
    challenge_time: float = -math.inf
    needs_record: bool = False  # The peer still knows this public node by a previous address.
    next_record_time: float = -math.inf  # From then on, the peer gets the record again on request.
    retry_timer: Timer | None = None
    asked_keys: tuple[bytes, ...] = ()  # Directory nodes that were asked for this peer.
    pending_lookups: dict[bytes, bytes] = field(default_factory=dict)  # Keys that this peer was asked for, by prefix.

    mtu: PathMtu = field(default_factory=PathMtu)
    next_mtu_probe_time: float = -math.inf


@dataclass(slots=True, eq=False)
class Session:
    transport_key: bytes
    pair: noise.Pair
    session_id: int
    next_sequence: int
    is_locally_initiated: bool = False
    keys: SessionKeys | None = None  # For sending.
    receive_keys: tuple[SessionKeys, ...] = ()  # The most recently used first, and the unconfirmed ones last.
    highest_sequence: int = 0
    received_mask: int = 0  # Bit i: `highest_sequence - i` was received.
    introduction_time: float = -math.inf
    is_key_unknown: bool = False  # The peer may not know this node's key, so initiations carry all of it.
    initiation_times: dict[Address | None, float] = field(default_factory=dict)  # Of the unanswered ones.
    answered_key_prefixes: tuple[bytes, ...] = ()  # Of the ephemeral keys in the peer's latest initiations.
    response_window: tuple[int, int] | None = None  # Of the latest response.
    deferred_messages: dict[tuple[Address, PathMessage], float] = field(default_factory=dict)  # With expiry times.
    retransmission_time: float = math.inf  # The peer's new process could not decrypt the messages since then.
    sent_lookup_ticks: int = 0  # See `lookup_datagrams`.
    received_lookup_timestamp: int | None = None
    is_lookup_sessionless: bool = False  # The peer's latest lookup came without session keys, and so do the replies.
    conflict_count: int = 0  # Recent handshakes in which the peer had keys of another process with this node's key...
    conflict_time: float = -math.inf  # ...and the time of the latest.
    path: Path = field(default_factory=Path)

    window_index: int = -1
    quota_used_bytes: int = 0  # In window `window_index`.
    refused_bytes: int = 0  # Likewise.
    keepalive_count: int = 0  # Likewise.
    path_request_count: int = 0  # Likewise.
    flood_window_index: int = -2  # The latest one in which it exceeded its quota.
    revocation: Revocation | None = None
    grants: list[tuple[float, int]] = field(default_factory=list)  # Expiry time and IP bytes, oldest first.

    flow: PeerFlow | None = None  # Created for the first fragmented message.
    received_fragment_count: int = 0  # First transmissions only.
    reported_fragment: tuple[int, int] | None = None  # The sequence number and index of the latest one reported.
    expected_duplicate_count: int = 0  # A fragment that a NACK has named may arrive twice.
    inbound_progress_bytes: int = 0
    fragment_interval_seconds: float | None = None
    repair_seconds: float = 0.15  # From a NACK to the first fragment that it asked for.
    reorder_seconds: float = 0.02  # How long a skipped fragment may still arrive by itself.

    def allocate_sequence(self) -> int | None:
        """Return None without keys, or if no handshake has replaced them in time."""
        if self.keys is None or self.keys.sent_count >= MAX_MESSAGES_PER_KEY:
            return None
        self.keys.sent_count += 1
        self.next_sequence = (self.next_sequence + 1) % _SEQUENCE_MODULUS
        return self.next_sequence

    def add_unconfirmed_keys(self, keys: SessionKeys) -> None:
        unconfirmed = [keys, *(item for item in self.receive_keys if not item.is_confirmed)]
        self.receive_keys = (*(item for item in self.receive_keys if item.is_confirmed), *unconfirmed[:_MAX_KEYS])

    def confirm_keys(self, keys: SessionKeys) -> None:
        """Send with `keys`. Earlier ones of the same process still decrypt: both sides may have initiated at once."""
        if self.keys and self.keys.peer_session_id != keys.peer_session_id:
            self.received_mask, self.reported_fragment = 0, None
        others = [
            item
            for item in self.receive_keys
            if item is not keys
            and (
                item.peer_session_id == keys.peer_session_id
                or (not item.is_confirmed and item.creation_time > keys.creation_time)
            )
        ]
        confirmed = [keys, *(item for item in others if item.is_confirmed)]
        self.receive_keys = (*confirmed[:_MAX_KEYS], *(item for item in others if not item.is_confirmed))
        self.keys, keys.is_confirmed = keys, True

    def decrypt_datagram(self, data: bytes) -> tuple[SessionKeys, bytes] | None:
        for keys in self.receive_keys:
            try:
                plaintext = wire.decrypt_datagram(keys.receive_cipher, data)
            except InvalidTag:
                continue
            if keys.is_confirmed and keys is not self.receive_keys[0]:
                self.receive_keys = (keys, *(item for item in self.receive_keys if item is not keys))
            return keys, plaintext
        return None

    def record_conflict(self, now: float) -> None:
        self.conflict_count = self.conflict_count + 1 if now < self.conflict_time + _CONFLICT_MEMORY_SECONDS else 1
        self.conflict_time = now

    def try_record_report(self, sequence: int, fragment_index: int) -> bool:
        """Return whether this fragment is later than the latest one reported."""
        if self.reported_fragment:
            reported_sequence, reported_index = self.reported_fragment
            if (_subtract_sequences(sequence, reported_sequence), fragment_index) <= (0, reported_index):
                return False
        self.reported_fragment = sequence, fragment_index
        return True

    def accept_sequence(self, sequence: int) -> bool:
        """Record a message's sequence number. Return False if it was seen before or is too old to tell."""
        distance = _subtract_sequences(sequence, self.highest_sequence) if self.received_mask else _REPLAY_WINDOW
        if distance > 0:
            self.received_mask = (self.received_mask << min(distance, _REPLAY_WINDOW) | 1) & _REPLAY_MASK
            self.highest_sequence = sequence
            return True
        if -distance >= _REPLAY_WINDOW or self.received_mask >> -distance & 1:
            return False
        self.received_mask |= 1 << -distance
        return True


class SessionTable:
    """Two LRU tables, so that unregistered senders, whose keys cost nothing, evict only each other."""

    def __init__(
        self,
        clock: Clock,
        suite: CipherSuite,
        secret_key: bytes,
        run_id: bytes,
        find_transport_keys: Callable[[bytes], Sequence[bytes]],
    ) -> None:
        self._clock, self._suite, self._prologue = clock, suite, _PROLOGUE + run_id
        self._static_key_pair = suite.load_key_pair(secret_key)
        self._find_transport_keys = find_transport_keys
        self._known: OrderedDict[bytes, Session] = OrderedDict()
        self._unsolicited: OrderedDict[bytes, Session] = OrderedDict()
        self._keys_by_prefix: dict[bytes, list[bytes]] = {}
        self.memory_start_time = clock.time()  # Since then, no keys have been lost.
        self._introduction_second = self._introduction_count = 0
        self._introductions_by_host: Counter[str] = Counter()

    def __len__(self) -> int:
        return len(self._known) + len(self._unsolicited)

    def __iter__(self) -> Iterator[Session]:
        return iter([*self._known.values(), *self._unsolicited.values()])

    def is_registered(self, transport_key: bytes) -> bool:
        return transport_key in self._find_transport_keys(transport_key[:KEY_PREFIX_BYTES])

    def has_keys(self, transport_key: bytes) -> bool:
        return (session := self.get_session(transport_key)) is not None and session.keys is not None

    def get_session(self, transport_key: bytes) -> Session | None:
        for table in (self._known, self._unsolicited):
            session = table.get(transport_key)
            if session is not None:
                table.move_to_end(transport_key)
                return session
        return None

    def open_session(self, transport_key: bytes) -> Session | None:
        """Return the session with a peer that this node addresses, or None if `transport_key` is invalid."""
        session = self.get_session(transport_key)
        if session is None and (session := self._create_session(transport_key)):
            session.is_locally_initiated = True
            self._insert_session(session, is_known=True)
        return session

    def accept_session(self, transport_key: bytes, introducer: str) -> Session | None:
        """Return the session with a peer that a third node has introduced, within the limits on introductions."""
        session, is_registered = self.get_session(transport_key), self.is_registered(transport_key)
        may_create = session is None and (is_registered or self._try_count_introduction(introducer))
        if may_create and (session := self._create_session(transport_key)):
            self._insert_session(session, is_known=is_registered)
        return session

    def iterate_senders(self, key_or_prefix: bytes, source_host: str) -> Iterator[Session]:
        """Yield the possible senders of an initiation. Pass the authentic one to `insert_sender`."""
        prefix = key_or_prefix[:KEY_PREFIX_BYTES]
        registered_keys = self._find_transport_keys(prefix)
        keys = (*registered_keys, *self._keys_by_prefix.get(prefix, ())) if prefix == key_or_prefix else [key_or_prefix]
        for key in dict.fromkeys(keys):
            if key in registered_keys:
                session = self.accept_session(key, source_host)  # Even for a forgery: one key exchange per member.
            elif (session := self.get_session(key)) is None and self._try_count_introduction(source_host):
                session = self._create_session(key)
            if session:
                yield session

    def insert_sender(self, session: Session) -> None:
        if self.get_session(session.transport_key) is None:
            self._insert_session(session, is_known=False)

    def decrypt_datagram(self, data: bytes) -> tuple[Session, SessionKeys, bool, bytes] | None:
        """Return the sender's session, the keys, whether it is registered, and the plaintext."""
        prefix = data[1 : wire.HEADER_BYTES]
        for key in self._keys_by_prefix.get(prefix, ()):
            if (session := self.get_session(key)) and (decrypted := session.decrypt_datagram(data)):
                is_registered = key in self._find_transport_keys(prefix)
                if is_registered and key not in self._known:
                    self._insert_session(session, is_known=True)
                return session, decrypted[0], is_registered, decrypted[1]
        return None

    def skip_sequences(self, seconds: float) -> None:
        """Skip the numbers that a copy of this process can have used in `seconds`, or else start the session anew."""
        count = int(seconds * _SKIPPED_SEQUENCES_PER_SECOND)
        for session in self:
            if 2 * (count + (session.keys.sent_count if session.keys else 0)) > MAX_MESSAGES_PER_KEY:
                session.keys, session.receive_keys, session.received_mask = None, (), 0
                session.session_id, self.memory_start_time = self._generate_session_id(), self._clock.time()
                session.conflict_count = 0  # The peer reports the new id as a conflict, as after a restart.
                continue
            session.next_sequence = (session.next_sequence + count) % _SEQUENCE_MODULUS
            if session.keys:
                session.keys.sent_count += count

    def _generate_session_id(self) -> int:
        return int.from_bytes(self._suite.generate_bytes(SESSION_ID_BYTES)) >> 1

    def _try_count_introduction(self, source_host: str) -> bool:
        if (second := int(self._clock.time())) != self._introduction_second:
            self._introduction_second, self._introduction_count = second, 0
            self._introductions_by_host.clear()
        if (
            self._introduction_count >= MAX_INTRODUCTIONS_PER_SECOND
            or self._introductions_by_host[source_host] >= MAX_INTRODUCTIONS_PER_HOST
        ):
            return False
        self._introduction_count += 1
        self._introductions_by_host[source_host] += 1
        return True

    def _create_session(self, transport_key: bytes) -> Session | None:
        try:
            static_secret = self._static_key_pair.compute_shared_secret(transport_key)
        except ValueError:
            return None
        pair = noise.Pair(self._suite, self._prologue, self._static_key_pair, transport_key, static_secret)
        session_id = self._generate_session_id()
        return Session(transport_key, pair, session_id, int.from_bytes(self._suite.generate_bytes(wire.SEQUENCE_BYTES)))

    def _insert_session(self, session: Session, is_known: bool) -> None:
        key = session.transport_key
        if self._unsolicited.pop(key, None) is None:
            self._keys_by_prefix.setdefault(key[:KEY_PREFIX_BYTES], []).append(key)
        table, capacity = (
            (self._known, MAX_KNOWN_SESSIONS) if is_known else (self._unsolicited, MAX_UNSOLICITED_SESSIONS)
        )
        table[key] = session
        if len(table) > capacity:
            evicted_key, evicted = table.popitem(last=False)
            if evicted.keys:
                self.memory_start_time = self._clock.time()
            prefix = evicted_key[:KEY_PREFIX_BYTES]
            self._keys_by_prefix[prefix].remove(evicted_key)
            if not self._keys_by_prefix[prefix]:
                del self._keys_by_prefix[prefix]
