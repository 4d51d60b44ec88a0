"""Per-peer state, replay detection, and the bounded table that maps a datagram to its sender.

Sequence numbers count the messages to one peer, are the nonces, and are compared in serial arithmetic (RFC 1982). They
follow the sender's sequence clock: a session starts at its reading, and never leads it by more than
`MAX_SEQUENCE_LEAD_SECONDS`. So no number repeats if each process starts that far ahead of the previous one's last
reading. If the stored reading is lost and the wall clock was set back, the receiver's RESYNC moves the sender ahead.
"""

import math
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from cryptography.exceptions import InvalidTag

from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.network import wire
from loom_mesh.network.cipher import TAG_BYTES, Cipher
from loom_mesh.network.congestion import PeerFlow
from loom_mesh.network.interface import Address, Timer
from loom_mesh.network.path_mtu import PathMtu

MAX_KNOWN_SESSIONS = 16_384
MAX_UNSOLICITED_SESSIONS = 256
MAX_SEQUENCE_LEAD_SECONDS = 30
MAX_INTRODUCTIONS_PER_SECOND = 256  # Each costs a key exchange of about 0.1 ms.
MAX_INTRODUCTIONS_PER_HOST = 32  # In one second.
_SEQUENCE_MODULUS = 1 << 8 * wire.SEQUENCE_BYTES
_SEQUENCES_PER_SECOND = 4096  # The number space lasts 8.5 years.
_GENERATION_SEQUENCES = 1 << 24  # These share an AES key, so keys rotate every 68 minutes.
_RESYNC_MEMORY_SECONDS = 600.0
_REPLAY_WINDOW = 256
_REPLAY_MASK = (1 << _REPLAY_WINDOW) - 1


def _subtract_sequences(left: int, right: int) -> int:
    return (left - right + _SEQUENCE_MODULUS // 2) % _SEQUENCE_MODULUS - _SEQUENCE_MODULUS // 2


class StoredSequence(NamedTuple):
    sequence: int
    source: Address | None


@dataclass(slots=True)
class Path:
    """What `PathManager` knows about the way to one peer."""

    address: Address | None = None  # The source of the datagram with the highest sequence number, or a public address.
    validated_addresses: tuple[Address, ...] = ()  # The latest few that have answered a challenge.
    credit_bytes: int = 0  # What may be sent to an address that is not validated.
    receive_time: float = -math.inf
    send_time: float = -math.inf
    keepalive_time: float = -math.inf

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
    send_cipher: Cipher
    receive_cipher: Cipher
    next_count: int  # On the scale of the sequence clock.
    sequence_offset: int = 0  # What RESYNC datagrams have added.
    is_locally_initiated: bool = False
    highest_sequence: int = 0
    received_mask: int = 0  # Bit i: `highest_sequence - i` was received.
    next_resync_time: float = float("-inf")
    introduction_time: float = -math.inf
    explicit_introduction_time: float = -math.inf  # Until the peer sends again, path messages carry this node's key.
    resync_count: int = 0  # Recent RESYNC datagrams that named a number which this process had not used...
    resync_time: float = -math.inf  # ...and when the latest arrived.
    suspect_sequence: int | None = None  # The highest number of a possible replay that got a reply.
    held_datagrams: dict[tuple[bytes, Address], bytes] = field(default_factory=dict)  # Plaintexts; see `ReplayGuard`.
    held_challenge: tuple[Address | None, float] = (None, -math.inf)  # The address and time of the latest for them.
    path: Path = field(default_factory=Path)

    window_index: int = -1
    quota_used_bytes: int = 0  # In window `window_index`.
    keepalive_count: int = 0  # Likewise.
    path_request_count: int = 0  # Likewise.
    flood_window_index: int = -2  # The latest one in which it exceeded its quota.
    throttle: tuple[int, int, float] = (0, 0, -math.inf)  # The account, epoch and end time of its latest Throttle.
    throttle_extension_count: int = 0  # Of this node's budget, when that Throttle arrived.
    grants: list[tuple[float, int]] = field(default_factory=list)  # Expiry time and IP bytes, oldest first.

    flow: PeerFlow | None = None  # Created for the first fragmented message.
    received_fragment_count: int = 0  # First transmissions only.
    reported_fragment: tuple[int, int] = (-1, 0)  # The sequence number and index of the latest one reported.
    expected_duplicate_count: int = 0  # A fragment that a NACK has named may arrive twice.
    inbound_progress_bytes: int = 0
    fragment_interval_seconds: float | None = None
    repair_seconds: float = 0.15  # From a NACK to the first fragment that it asked for.
    reorder_seconds: float = 0.02  # How long a skipped fragment may still arrive by itself.

    def allocate_sequence(self, sequence_time: float) -> int | None:
        """Return None if messages have outrun the sequence clock."""
        clock_count = int(sequence_time * _SEQUENCES_PER_SECOND)
        count = max(self.next_count, clock_count - clock_count % _GENERATION_SEQUENCES)
        if count >= clock_count + MAX_SEQUENCE_LEAD_SECONDS * _SEQUENCES_PER_SECOND:
            return None
        self.next_count = count + 1
        return (count + self.sequence_offset) % _SEQUENCE_MODULUS

    def advance_sequence(self, used_sequence: int, now: float) -> None:
        """Skip past the peer's replay window, so that another process with this key gets a RESYNC in turn."""
        distance = _subtract_sequences(used_sequence, self.next_count + self.sequence_offset)
        if distance >= 0:
            self.resync_count = self.resync_count + 1 if now < self.resync_time + _RESYNC_MEMORY_SECONDS else 1
            self.resync_time = now
            self.sequence_offset += distance + 2 * _REPLAY_WINDOW

    def record_suspect_sequence(self, sequence: int) -> bool:
        """Return whether `sequence` is higher than in every earlier call."""
        if is_highest := self.suspect_sequence is None or _subtract_sequences(sequence, self.suspect_sequence) > 0:
            self.suspect_sequence = sequence
        return is_highest

    def reject_earlier_sequences(self) -> None:
        self.received_mask = _REPLAY_MASK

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
        create_ciphers: Callable[[bytes], tuple[Cipher, Cipher]],
        find_transport_keys: Callable[[bytes], Sequence[bytes]],
        get_sequence_time: Callable[[], float],
    ) -> None:
        self._create_ciphers = create_ciphers
        self._find_transport_keys = find_transport_keys
        self._get_sequence_time = get_sequence_time
        self._known: OrderedDict[bytes, Session] = OrderedDict()
        self._unsolicited: OrderedDict[bytes, Session] = OrderedDict()
        self._keys_by_prefix: dict[bytes, list[bytes]] = {}
        self._evicted_count = int(get_sequence_time() * _SEQUENCES_PER_SECOND)  # Evicted sessions used lower counts.
        self._memory_start_time = get_sequence_time()  # Since then, no known session has been lost.
        self.stored_sequences: dict[bytes, StoredSequence] | None = None  # The previous process's `list_sequences`.
        self._introduction_second = self._introduction_count = 0
        self._introductions_by_host: Counter[str] = Counter()

    def __len__(self) -> int:
        return len(self._known) + len(self._unsolicited)

    def __iter__(self) -> Iterator[Session]:
        return iter([*self._known.values(), *self._unsolicited.values()])

    def is_registered(self, transport_key: bytes) -> bool:
        return transport_key in self._find_transport_keys(transport_key[:KEY_PREFIX_BYTES])

    def is_fresh(self, session: Session, sequence: int, source: Address, is_public: bool) -> bool:
        """Return whether a session's first `sequence` needs no challenge. `is_public`: the peer lists `source`."""
        if self.stored_sequences and (stored := self.stored_sequences.get(session.transport_key)):
            return _subtract_sequences(sequence, stored.sequence) > 0 and (is_public or source == stored.source)
        if self.stored_sequences is not None and is_public:
            return True
        return self._is_sent_since(sequence, self._memory_start_time)

    def list_sequences(self) -> dict[bytes, StoredSequence]:
        """Return each peer's highest number by key, for the next process."""
        sequences = dict(self.stored_sequences or {})
        for key, session in self._known.items():
            if session.received_mask:
                sequences.pop(key, None)
                sequences[key] = StoredSequence(session.highest_sequence, session.path.address)
        return dict(list(sequences.items())[-MAX_KNOWN_SESSIONS:])

    def restore_replay_window(self, session: Session) -> None:
        if self.stored_sequences and (stored := self.stored_sequences.get(session.transport_key)):
            session.highest_sequence = stored.sequence
            session.reject_earlier_sequences()

    def _is_sent_since(self, sequence: int, sequence_time: float) -> bool:
        clock_count = int(self._get_sequence_time() * _SEQUENCES_PER_SECOND)
        return clock_count + _subtract_sequences(sequence, clock_count) >= int(sequence_time * _SEQUENCES_PER_SECOND)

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

    def decrypt_datagram(self, data: bytes, source_host: str) -> tuple[Session, bool, bytes] | None:
        """Return the sender's session, whether it is registered, and the plaintext; None if authentication fails."""
        if not data or data[0] >> wire.VERSION_SHIFT != wire.VERSION:
            return None
        introduce = data[0] & wire.INTRODUCE_FLAG
        header_bytes = 1 + (wire.KEY_BYTES if introduce else KEY_PREFIX_BYTES)
        if len(data) < header_bytes + TAG_BYTES + wire.SEQUENCE_BYTES:
            return None
        header, prefix = data[:header_bytes], data[1 : 1 + KEY_PREFIX_BYTES]
        registered_keys = self._find_transport_keys(prefix)
        candidates = (header[1:],) if introduce else (*registered_keys, *self._keys_by_prefix.get(prefix, ()))
        for transport_key in dict.fromkeys(candidates):
            is_registered = transport_key in registered_keys
            session = self.get_session(transport_key)
            is_new = session is None
            if is_new and (is_registered or self._try_count_introduction(source_host)):
                session = self._create_session(transport_key)
            if session is None:
                continue
            if is_registered and transport_key not in self._known:
                self._insert_session(session, is_known=True)  # Even for a forged datagram: one exchange per member.
            try:
                plaintext = wire.decrypt_datagram(session.receive_cipher, header, data[header_bytes:])
            except InvalidTag:
                continue
            if is_new and not is_registered:
                self._insert_session(session, is_known=False)
            return session, is_registered, plaintext
        return None

    def _try_count_introduction(self, source_host: str) -> bool:
        if (second := int(self._get_sequence_time())) != self._introduction_second:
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
            send_cipher, receive_cipher = self._create_ciphers(transport_key)
        except ValueError:
            return None
        first_count = int(self._get_sequence_time() * _SEQUENCES_PER_SECOND)
        return Session(transport_key, send_cipher, receive_cipher, max(first_count, self._evicted_count))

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
            self._evicted_count = max(self._evicted_count, evicted.next_count)
            if is_known:
                self._memory_start_time = self._get_sequence_time()
            prefix = evicted_key[:KEY_PREFIX_BYTES]
            self._keys_by_prefix[prefix].remove(evicted_key)
            if not self._keys_by_prefix[prefix]:
                del self._keys_by_prefix[prefix]
