"""Holds a session's first datagrams, if they may predate this process, until their sender answers a challenge."""

import contextlib

from loom_mesh.network import wire
from loom_mesh.network.addresses import pack_address
from loom_mesh.network.interface import Address
from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.meter import Meter
from loom_mesh.network.path_messages import Challenge, Response, decode_path_message
from loom_mesh.network.paths import AMPLIFICATION_FACTOR, PathManager
from loom_mesh.network.sessions import Session

_MAX_HELD_DATAGRAMS = 16  # Of the full size, for each peer. NACKs recover the other fragments of a message.


class ReplayGuard:
    def __init__(self, paths: PathManager, meter: Meter, limits: TransportLimits) -> None:
        self._paths, self._meter, self._max_held_bytes = paths, meter, _MAX_HELD_DATAGRAMS * limits.datagram_bytes

    def try_hold_datagram(self, session: Session, data: bytes, address: Address, plaintext: bytes) -> bool:
        """Return False if `data` answers a challenge of this process, and so is no replay."""
        paths, message = self._paths, None
        if data[0] & wire.KIND_MASK == wire.Kind.PATH:
            with contextlib.suppress(wire.MalformedDatagramError):
                message = decode_path_message(plaintext[wire.SEQUENCE_BYTES :])
        if isinstance(message, Response) and paths.is_valid_response(session, address, message):
            return False
        held, byte_count = session.held_datagrams, wire.count_ip_bytes(data, address)
        if (data, address) in held:
            paths.sender.budget.exclude_dropped(byte_count)
            return True
        held[data, address] = plaintext
        while sum(wire.count_ip_bytes(*key) for key in held) > self._max_held_bytes:
            del held[oldest := next(iter(held))]
            paths.sender.budget.exclude_dropped(wire.count_ip_bytes(*oldest))
        challenge = message if isinstance(message, Challenge) else None
        self._send_replies(session, address, wire.decode_sequence(plaintext), challenge, byte_count)
        return True

    def _send_replies(
        self, session: Session, address: Address, sequence: int, challenge: Challenge | None, byte_count: int
    ) -> None:
        paths, now, credit_bytes = self._paths, self._paths.clock.time(), AMPLIFICATION_FACTOR * byte_count
        challenged_address, challenge_time = session.held_challenge
        is_due = address != challenged_address or now >= challenge_time + paths.timeout_seconds
        if not (is_due or challenge) or not self._meter.try_count_replay_reply(session, sequence):
            return
        if challenge:  # The peer may hold this node's datagrams too.
            response = Response(challenge.token, pack_address(address))
            credit_bytes -= paths.sender.send_path_message(session, address, response, credit_bytes)
        if is_due and paths.sender.send_path_message(
            session, address, paths.create_challenge(session, address), credit_bytes
        ):
            session.held_challenge = address, now
