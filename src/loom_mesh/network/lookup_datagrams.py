"""Lookups between members that have no session keys. A handshake would cost the directory node more than the lookup.

marker; the sender's key prefix; timestamp (4 bytes), which is the nonce; a Lookup or LookupReply, encrypted; tag

The keys derive from the static keys alone, so these datagrams have no forward secrecy, and a restarted node accepts one
replay of each. So they name only public addresses and signed records, and change no keys and no address.
"""

import hmac

import msgspec
from cryptography.exceptions import InvalidTag

from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.network import wire
from loom_mesh.network.cipher import NONCE_BYTES, TAG_BYTES, Cipher
from loom_mesh.network.path_messages import Lookup, LookupReply, decode_path_message
from loom_mesh.network.sessions import Session, SessionTable

MARKER = bytes([wire.VERSION + 1 << wire.VERSION_SHIFT])
_TIMESTAMP_BYTES, _TICKS_PER_SECOND = 4, 16
_MODULUS = 1 << 8 * _TIMESTAMP_BYTES
_HEADER_BYTES = wire.HEADER_BYTES + _TIMESTAMP_BYTES


def has_private_address(message: Lookup | LookupReply) -> bool:
    """Such a message needs session keys. A signed record is no secret, since peers store it and pass it on."""
    if isinstance(message, Lookup):
        return bool(message.addresses.local)
    return bool(message.record.addresses.local) and not message.record.signature


def encode_lookup(session: Session, message: Lookup | LookupReply, wall_time: float) -> bytes:
    session.sent_lookup_ticks = max(session.sent_lookup_ticks + 1, int(wall_time * _TICKS_PER_SECOND))
    own_key, timestamp = session.pair.own_static.public_key, session.sent_lookup_ticks % _MODULUS
    header = MARKER + own_key[:KEY_PREFIX_BYTES] + timestamp.to_bytes(_TIMESTAMP_BYTES)
    return header + _create_cipher(session, own_key).encrypt(
        _get_nonce(header), msgspec.msgpack.encode(message), header
    )


def decode_lookup(sessions: SessionTable, data: bytes) -> tuple[Session, Lookup | LookupReply] | None:
    """Return None unless `data` is from a known peer, and later than that peer's previous one."""
    if len(data) < _HEADER_BYTES + TAG_BYTES:
        return None
    header, timestamp = data[:_HEADER_BYTES], int.from_bytes(data[wire.HEADER_BYTES : _HEADER_BYTES])
    for session in sessions.iterate_senders(data[1 : wire.HEADER_BYTES], ""):
        previous = session.received_lookup_timestamp
        if previous is not None and (previous - timestamp) % _MODULUS < _MODULUS // 2:
            continue
        cipher = _create_cipher(session, session.transport_key)
        try:
            message = decode_path_message(cipher.decrypt(_get_nonce(header), data[_HEADER_BYTES:], header))
        except (InvalidTag, wire.MalformedDatagramError):
            continue
        session.received_lookup_timestamp = timestamp
        return (session, message) if isinstance(message, Lookup | LookupReply) else None
    return None


def _create_cipher(session: Session, sender_key: bytes) -> Cipher:
    pair = session.pair
    return pair.suite.create_cipher(hmac.digest(pair.static_secret, b"lookup" + sender_key + pair.prologue, "sha256"))


def _get_nonce(header: bytes) -> bytes:
    return header.ljust(NONCE_BYTES, b"\0")
