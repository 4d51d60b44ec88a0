"""Carries messages between members that cannot connect, while no registered public node answers.

Only a block can register another public node, and members behind symmetric NATs can finalize one only through it. The
relay forwards a datagram that is encrypted for its target, so it can drop or delay it, but not read or forge it.
"""

import math
from collections.abc import Callable

from loom_mesh.chain.reachability import can_connect, is_public
from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.network import wire
from loom_mesh.network.interface import Priority
from loom_mesh.network.pacer import OutboundMessage
from loom_mesh.network.paths import MAPPING_SECONDS, PathManager
from loom_mesh.network.sessions import Session
from loom_mesh.network.wire import Kind

# An envelope is this byte, which starts no MessagePack value, the target's key prefix, and a MESSAGE datagram.
_ENVELOPE_MARKER = b"\xc1"
_DATAGRAM_OFFSET = len(_ENVELOPE_MARKER) + KEY_PREFIX_BYTES
_FAILED_ATTEMPT_COUNT = 4
# Members finalize the block that registers the relay at different times, and those that lack it still send envelopes.
_TRANSITION_SECONDS = 600.0


class MessageRelay:
    def __init__(self, paths: PathManager, datagram_bytes: int, has_short_queue: Callable[[], bool]) -> None:
        """Only `has_short_queue` and the inbound quota of each member bound what this node forwards."""
        self._has_short_queue = has_short_queue
        self._envelope_time = -math.inf  # Of the latest one that arrived while no registered public node answered.
        self._reply_paths: dict[bytes, tuple[Session, float]] = {}  # By author, the relay and time of its last message.
        self._paths, self._book, self._sessions, self._datagram_bytes = (
            paths,
            paths.book,
            paths.sessions,
            datagram_bytes,
        )

    def find_relay(self, target_key: bytes) -> Session | None:
        """Return a public peer that forwards, if messages to `target_key` need one."""
        if not self._book.lacks_public_nodes:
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
        return next(filter(self._paths.is_active, filter(None, map(self._sessions.get_session, keys))), None)

    def try_send_message(self, target: Session, payload: bytes, priority: Priority) -> bool:
        """Return False if the message must take the direct path."""
        if self._paths.find_address(target) or (relay := self.find_relay(target.transport_key)) is None:
            return False
        if target.path.attempt_count:  # The relay may have been unable to introduce the two before.
            self._paths.attempt_connection(target)
        if (sequence := target.allocate_sequence(self._paths.sender.get_sequence_time())) is not None:
            header = wire.encode_header(Kind.MESSAGE, self._book.key.transport_key, introduce=False)
            datagram = wire.encrypt_datagram(
                target.send_cipher, header, sequence.to_bytes(wire.SEQUENCE_BYTES) + payload
            )
            self._submit_envelope(
                relay, _ENVELOPE_MARKER + target.transport_key[:KEY_PREFIX_BYTES] + datagram, priority
            )
        return True

    def is_envelope(self, payload: bytes) -> bool:
        return payload.startswith(_ENVELOPE_MARKER) and (
            self._book.lacks_public_nodes or self._paths.clock.time() < self._envelope_time + _TRANSITION_SECONDS
        )

    def handle_envelope(self, sender: Session, envelope: bytes) -> tuple[bytes, bytes] | None:
        """Return the author's key and the payload if this node is the target. Otherwise forward `envelope`."""
        prefix, table = envelope[len(_ENVELOPE_MARKER) : _DATAGRAM_OFFSET], self._book.get_peer_table()
        if not self._sessions.is_registered(sender.transport_key):
            return None
        own_key, now = self._book.key.transport_key, self._paths.clock.time()
        self._envelope_time = now if self._book.lacks_public_nodes else self._envelope_time
        if prefix == own_key[:KEY_PREFIX_BYTES]:
            if self._may_relay(sender.transport_key) and (opened := self._open_datagram(envelope[_DATAGRAM_OFFSET:])):
                self._reply_paths[opened[0]] = sender, now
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
        self._paths.submit_message(OutboundMessage(receiver, Kind.MESSAGE, envelope, priority, None, False))

    def _open_datagram(self, datagram: bytes) -> tuple[bytes, bytes] | None:
        """The datagram shares the replay window of the direct path. It has no source address, so it changes no path."""
        if not datagram or datagram[0] & (wire.KIND_MASK | wire.INTRODUCE_FLAG) != Kind.MESSAGE:
            return None
        if (decrypted := self._sessions.decrypt_datagram(datagram, "relay")) is None:
            return None
        author, is_registered, plaintext = decrypted
        sequence, is_first = wire.decode_sequence(plaintext), not author.received_mask
        if not is_registered or (is_first and not self._sessions.is_fresh(author, sequence, ("", 0), is_public=True)):
            return None
        if not author.accept_sequence(sequence):
            return None
        if is_first:
            author.reject_earlier_sequences()
        return author.transport_key, plaintext[wire.SEQUENCE_BYTES :]
