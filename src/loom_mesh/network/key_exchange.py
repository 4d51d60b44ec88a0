"""The datagrams of a handshake, and the keys that they yield. `handshakes` decides when they are sent.

initiation  type; the sender's key prefix or whole key; Noise message; checksum
response    type; prefix of the initiator's ephemeral key; Noise message
payload     session id (23 bits), conflict flag, uptime and datagram limit (1 byte each); optionally a ticket

The checksum is keyed with the static secret of the pair, so that a forged initiation costs no X25519 operation.
"""

import hmac
from collections import OrderedDict
from typing import NamedTuple

from cryptography.exceptions import InvalidTag

from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.network import noise
from loom_mesh.network.cipher import KEY_BYTES, TAG_BYTES, Cipher
from loom_mesh.network.interface import Address, Clock
from loom_mesh.network.path_mtu import PathMtu
from loom_mesh.network.sessions import SESSION_ID_BYTES, Session, SessionKeys, SessionTable
from loom_mesh.network.wire import HandshakeType

_CHECKSUM_BYTES = 2
_PAYLOAD_BYTES = SESSION_ID_BYTES + 2
_NOISE_MESSAGE_BYTES = KEY_BYTES + _PAYLOAD_BYTES + TAG_BYTES
RESPONSE_BYTES = 1 + KEY_PREFIX_BYTES + _NOISE_MESSAGE_BYTES
_UPTIME_TICK_SECONDS, _LIMIT_UNIT_BYTES = 1 / 8, 8
_MAX_OPEN_INITIATIONS = 1024
_INITIATION_LIFETIME_SECONDS = 60.0
_ANSWERED_KEY_COUNT = 16  # For each peer.


def compute_initiation_bytes(has_whole_key: bool) -> int:
    """Return the UDP payload of an initiation without a ticket."""
    return 1 + (KEY_BYTES if has_whole_key else KEY_PREFIX_BYTES) + _NOISE_MESSAGE_BYTES + _CHECKSUM_BYTES


class Initiation(NamedTuple):
    session: Session
    responder: noise.Responder

    @property
    def ticket(self) -> bytes:
        """It may be a replay."""
        return self.responder.payload[_PAYLOAD_BYTES:]


class _OpenInitiation(NamedTuple):
    session: Session
    initiator: noise.Initiator
    address: Address | None
    time: float


class KeyExchange:
    """An `address` of None stands for a relay."""

    def __init__(self, clock: Clock, sessions: SessionTable, own_mtu: PathMtu) -> None:
        self._clock, self._sessions, self._own_mtu = clock, sessions, own_mtu
        self._open_initiations: OrderedDict[bytes, _OpenInitiation] = OrderedDict()  # By the ephemeral key's prefix.

    def create_initiation(self, session: Session, address: Address | None, has_whole_key: bool, ticket: bytes) -> bytes:
        """Each has its own ephemeral key, so that a response proves who receives at `address`."""
        initiator = noise.Initiator(session.pair, self._encode_payload(session, has_conflict=False) + ticket)
        now, own_key = self._clock.time(), session.pair.own_static.public_key
        self._expire_initiations(_MAX_OPEN_INITIATIONS - 1)
        self._open_initiations[initiator.message[:KEY_PREFIX_BYTES]] = _OpenInitiation(session, initiator, address, now)
        if has_whole_key:
            data = bytes([HandshakeType.INTRODUCTION]) + own_key + initiator.message
        else:
            data = bytes([HandshakeType.INITIATION]) + own_key[:KEY_PREFIX_BYTES] + initiator.message
        return data + _compute_checksum(session, data)

    def read_initiation(self, data: bytes, source_host: str) -> Initiation | None:
        """Return None unless `data` is authentic, and not among the peer's latest answered initiations."""
        has_whole_key = data[0] == HandshakeType.INTRODUCTION
        if len(data) < compute_initiation_bytes(has_whole_key):
            return None
        key_end, checksum_start = 1 + (KEY_BYTES if has_whole_key else KEY_PREFIX_BYTES), -_CHECKSUM_BYTES
        message = data[key_end:checksum_start]
        for session in self._sessions.iterate_senders(data[1:key_end], source_host):
            is_replay = message[:KEY_PREFIX_BYTES] in session.answered_key_prefixes
            if is_replay or data[checksum_start:] != _compute_checksum(session, data[:checksum_start]):
                continue
            try:
                responder = noise.Responder(session.pair, message)
            except (InvalidTag, ValueError):
                continue
            self._sessions.insert_sender(session)
            return Initiation(session, responder)
        return None

    def create_response(self, initiation: Initiation, address: Address | None) -> bytes:
        """The keys stay unconfirmed, and change nothing, until a datagram arrives under them."""
        session, responder = initiation
        peer_session_id, key_prefix = (
            _decode_session_id(responder.payload),
            responder.peer_ephemeral_key[:KEY_PREFIX_BYTES],
        )
        session.answered_key_prefixes = (*session.answered_key_prefixes, key_prefix)[-_ANSWERED_KEY_COUNT:]
        has_conflict = session.keys is not None and session.keys.peer_session_id != peer_session_id
        message, send_cipher, receive_cipher = responder.write_response(self._encode_payload(session, has_conflict))
        session.add_unconfirmed_keys(self._create_keys(responder.payload, send_cipher, receive_cipher, address))
        return bytes([HandshakeType.RESPONSE]) + key_prefix + message

    def read_response(self, data: bytes) -> tuple[Session, SessionKeys, float] | None:
        """Return the session, its new keys and the time of the initiation. The other initiations to that peer end."""
        self._expire_initiations(_MAX_OPEN_INITIATIONS)
        initiation = self._open_initiations.get(data[1 : 1 + KEY_PREFIX_BYTES])
        if initiation is None or len(data) != RESPONSE_BYTES:
            return None
        try:
            payload, send_cipher, receive_cipher = initiation.initiator.read_response(data[1 + KEY_PREFIX_BYTES :])
        except (InvalidTag, ValueError):
            return None
        for prefix in [prefix for prefix, item in self._open_initiations.items() if item.session is initiation.session]:
            del self._open_initiations[prefix]
        if payload[SESSION_ID_BYTES - 1] & 1:
            initiation.session.record_conflict(self._clock.time())
        keys = self._create_keys(payload, send_cipher, receive_cipher, initiation.address)
        return initiation.session, keys, initiation.time

    def _expire_initiations(self, max_count: int) -> None:
        initiations, start_time = self._open_initiations, self._clock.time() - _INITIATION_LIFETIME_SECONDS
        while initiations and (len(initiations) > max_count or next(iter(initiations.values())).time < start_time):
            initiations.popitem(last=False)

    def _encode_payload(self, session: Session, has_conflict: bool) -> bytes:
        """`has_conflict`: this node's keys belong to another session of the peer, and so to another process."""
        uptime_ticks = int((self._clock.time() - self._sessions.memory_start_time) / _UPTIME_TICK_SECONDS)
        limit_units = self._own_mtu.get_limit(self._clock.time()) // _LIMIT_UNIT_BYTES
        fields = bytes([min(uptime_ticks, 255), min(limit_units, 255)])
        return (session.session_id << 1 | has_conflict).to_bytes(SESSION_ID_BYTES) + fields

    def _create_keys(
        self, payload: bytes, send_cipher: Cipher, receive_cipher: Cipher, address: Address | None
    ) -> SessionKeys:
        now, (uptime_ticks, limit_units) = self._clock.time(), payload[SESSION_ID_BYTES:_PAYLOAD_BYTES]
        start_time, limit_bytes = now - uptime_ticks * _UPTIME_TICK_SECONDS, limit_units * _LIMIT_UNIT_BYTES
        return SessionKeys(
            send_cipher, receive_cipher, _decode_session_id(payload), start_time, limit_bytes, address, now
        )


def _decode_session_id(payload: bytes) -> int:
    return int.from_bytes(payload[:SESSION_ID_BYTES]) >> 1


def _compute_checksum(session: Session, data: bytes) -> bytes:
    return hmac.digest(session.pair.static_secret, b"checksum" + data, "sha256")[:_CHECKSUM_BYTES]
