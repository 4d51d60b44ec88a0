"""Carries messages between members that cannot connect, while no registered public node answers.

Only a block can register another public node, and members behind symmetric NATs can finalize one only through it. The
relay forwards a datagram that is encrypted for its target, so it can drop or delay it, but not read or forge it.

The only public node also relays while it cannot store blocks, and so aggregates no votes. It offers that to its peers.
"""

import math
from collections import deque
from collections.abc import Callable

from loom_mesh.chain.reachability import can_connect, is_public
from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.network import wire
from loom_mesh.network.handshakes import Handshaker
from loom_mesh.network.interface import Priority
from loom_mesh.network.pacer import OutboundMessage
from loom_mesh.network.paths import MAPPING_SECONDS, MAX_WAIT_SECONDS, PathManager
from loom_mesh.network.sessions import Session
from loom_mesh.network.wire import Kind

# An envelope is this byte, which starts no MessagePack value, the target's key prefix, and a datagram.
_ENVELOPE_MARKER = b"\xc1"
_OFFER = _ENVELOPE_MARKER + b"offer"  # Shorter than any envelope.
_DATAGRAM_OFFSET = len(_ENVELOPE_MARKER) + KEY_PREFIX_BYTES
_FAILED_ATTEMPT_COUNT = 4
_MAX_WAITING_MESSAGES = 256
# Members finalize the block that registers the relay at different times, and those that lack it still send envelopes.
_TRANSITION_SECONDS = 600.0
_OFFER_INTERVAL_SECONDS, _OFFER_LIFETIME_SECONDS = 20.0, 120.0


class MessageRelay:
    def __init__(
        self, paths: PathManager, handshaker: Handshaker, datagram_bytes: int, has_short_queue: Callable[[], bool]
    ) -> None:
        """Only `has_short_queue` and the inbound quota of each member bound what this node forwards."""
        self._handshaker, self._has_short_queue = handshaker, has_short_queue
        self._waiting: deque[tuple[float, OutboundMessage]] = deque(maxlen=_MAX_WAITING_MESSAGES)  # For a handshake.
        self._current_relay: Session | None = None  # Of the envelope that is being handled. It carries the replies.
        self._envelope_time = -math.inf  # Of the latest one that arrived while no registered public node answered.
        self._offer_time = -math.inf  # Of the latest offer that this node has sent or received.
        self._reply_paths: dict[bytes, tuple[Session, float]] = {}  # By author, the relay and time of its last message.
        self._paths, self._book, self._sessions, self._datagram_bytes = (
            paths,
            paths.book,
            paths.sessions,
            datagram_bytes,
        )

    def find_relay(self, target_key: bytes) -> Session | None:
        """Return a public peer that forwards, if messages to `target_key` need one."""
        if not (self._book.lacks_public_nodes or self._has_offer()):
            relay, time = self._reply_paths.get(target_key, (None, -math.inf))
            return relay if self._paths.clock.time() < time + MAPPING_SECONDS else None
        entries = self._book.get_peer_table().entries
        own, target = entries.get(self._book.key.transport_key), entries.get(target_key)
        if own is None or target is None:
            return None
        session = self._sessions.get_session(target_key)  # The chain may list a symmetric NAT as punchable.
        has_failed = session and session.path.attempt_count >= _FAILED_ATTEMPT_COUNT
        if is_public(target.reachability) or (can_connect(own.reachability, target.reachability) and not has_failed):
            return None
        keys = (key for key in self._book.list_substitute_directory_keys() if key not in entries)
        relay_keys = keys if self._book.lacks_public_nodes else self._book.get_peer_table().public_node_keys
        return next(filter(self._paths.is_active, filter(None, map(self._sessions.get_session, relay_keys))), None)

    def send_offers(self) -> None:
        """Call regularly while this node cannot store blocks."""
        now, table = self._paths.clock.time(), self._book.get_peer_table()
        is_only_public_node = table.public_node_keys == [self._book.key.transport_key]
        if is_only_public_node and now >= self._offer_time + _OFFER_INTERVAL_SECONDS:
            self._offer_time = now
            for session in filter(self._paths.is_active, self._sessions):
                if session.transport_key in table.entries:
                    self._submit_envelope(session, _OFFER, Priority.CONTROL)

    def _handle_offer(self, sender_key: bytes) -> None:
        """Only a punchable member replaces the sender as a collector. Without one, all further blocks would be empty.

        The receiver decides, since the sender's peer table lacks the removals since its last stored block.
        """
        table = self._book.get_peer_table()
        if table.public_node_keys == [sender_key]:
            classes = {entry.reachability for entry in table.entries.values()}
            has_punchable_member = any(can_connect(item, item) and not is_public(item) for item in classes)
            self._offer_time = self._paths.clock.time() if has_punchable_member else -math.inf

    def _has_offer(self) -> bool:
        return self._paths.clock.time() < self._offer_time + _OFFER_LIFETIME_SECONDS

    def try_send_message(self, message: OutboundMessage) -> bool:
        """Return False if the message must take the direct path."""
        target = message.session
        if self._paths.find_address(target) or self.find_relay(target.transport_key) is None:
            return False
        if target.path.attempt_count:  # The relay may have been unable to introduce the two before.
            self._paths.attempt_connection(target)
        if target.keys is None:
            self._waiting.append((self._paths.clock.time() + MAX_WAIT_SECONDS, message))
            self._handshaker.start_handshake(target, None, is_funded=True)
        else:
            self._encrypt_message(message)
        return True

    def send_datagram(self, target: Session, datagram: bytes, priority: Priority = Priority.CONTROL) -> bool:
        if relay := self._current_relay or self.find_relay(target.transport_key):
            self._submit_envelope(
                relay, _ENVELOPE_MARKER + target.transport_key[:KEY_PREFIX_BYTES] + datagram, priority
            )
        return relay is not None

    def _encrypt_message(self, message: OutboundMessage) -> None:
        target, message.sequence = message.session, message.session.allocate_sequence()
        if target.keys and message.sequence is not None:
            header = wire.encode_header(message.kind, self._book.key.transport_key)
            plaintext = message.sequence.to_bytes(wire.SEQUENCE_BYTES) + message.payload
            self.send_datagram(
                target, wire.encrypt_datagram(target.keys.send_cipher, header, plaintext), message.priority
            )
            self._handshaker.record_departure(message, None)

    def is_envelope(self, payload: bytes) -> bool:
        is_recent = self._paths.clock.time() < max(self._envelope_time, self._offer_time) + _TRANSITION_SECONDS
        is_expected = self._book.lacks_public_nodes or is_recent or payload == _OFFER
        return is_expected and payload.startswith(_ENVELOPE_MARKER)

    def handle_envelope(self, sender: Session, envelope: bytes) -> tuple[bytes, bytes] | None:
        """Return the author's key and the payload if this node is the target. Otherwise forward `envelope`."""
        prefix, table = envelope[len(_ENVELOPE_MARKER) : _DATAGRAM_OFFSET], self._book.get_peer_table()
        if not self._sessions.is_registered(sender.transport_key):
            return None
        own_key, now = self._book.key.transport_key, self._paths.clock.time()
        self._envelope_time = now if self._book.lacks_public_nodes else self._envelope_time
        if envelope == _OFFER:
            self._handle_offer(sender.transport_key)
        elif prefix == own_key[:KEY_PREFIX_BYTES]:
            if self._may_relay(sender.transport_key):
                self._current_relay = sender
                opened = self._open_datagram(sender, envelope[_DATAGRAM_OFFSET:])
                self._current_relay = None
                return opened
        elif sender.transport_key in table.entries and self._may_relay(own_key):
            byte_count = wire.compute_wire_bytes(len(envelope), self._datagram_bytes)
            for target in filter(None, map(self._sessions.get_session, table.find_keys(prefix))):
                if self._paths.is_active(target) and self._has_short_queue():
                    # Only a block renews the budget, and this node needs all of it to follow and to register.
                    self._paths.sender.budget.exclude_relayed(byte_count)
                    self._submit_envelope(target, envelope, Priority.CONTROL)
        return None

    def _may_relay(self, transport_key: bytes) -> bool:
        table = self._book.get_peer_table()
        return transport_key not in table.entries or table.is_public_node(transport_key)

    def _submit_envelope(self, receiver: Session, envelope: bytes, priority: Priority) -> None:
        self._paths.submit_message(OutboundMessage(receiver, Kind.MESSAGE, envelope, priority, None))

    def _open_datagram(self, relay: Session, datagram: bytes) -> tuple[bytes, bytes] | None:
        """The datagram shares the keys and the replay window of the direct path, but changes no address."""
        if wire.is_handshake(datagram):
            if self._handshaker.handle_datagram(datagram, None):
                self._release_messages()
            return None
        if not wire.is_encrypted(datagram):
            return None
        if (decrypted := self._sessions.decrypt_datagram(datagram)) is None:
            for key in self._book.get_peer_table().find_keys(datagram[1 : wire.HEADER_BYTES]):
                if author := self._sessions.accept_session(key, relay.transport_key.hex()):
                    self.send_datagram(author, wire.encode_reset(datagram))
            return None
        author, keys, is_registered, plaintext = decrypted
        if not is_registered:
            return None
        is_new = not keys.is_confirmed
        if is_new:
            self._handshaker.adopt_keys(author, keys, None)
        if not author.accept_sequence(wire.decode_sequence(plaintext)):
            return None
        self._reply_paths[author.transport_key] = relay, self._paths.clock.time()
        if is_new:
            self._handshaker.flush_messages(author, None)
            self._release_messages()
        is_message = datagram[0] & wire.KIND_MASK == Kind.MESSAGE
        return (author.transport_key, plaintext[wire.SEQUENCE_BYTES :]) if is_message else None

    def _release_messages(self) -> None:
        for _ in range(len(self._waiting)):
            expiry_time, message = entry = self._waiting.popleft()
            if self._paths.clock.time() >= expiry_time:
                continue
            if message.session.keys:
                self._encrypt_message(message)
            else:
                self._waiting.append(entry)
