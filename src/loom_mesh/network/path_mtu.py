"""Detects paths that silently drop large datagrams. Bulk data serves as the probe, so no datagram is padded.

Sizes are at IP level with an IPv6 header, like `TransportLimits.datagram_bytes`.
"""

import math
from dataclasses import dataclass

SAFE_DATAGRAM_BYTES = 576  # Every IPv4 host must accept this size.
_PROBE_DATAGRAM_COUNT = 3
_LIMIT_SECONDS = 600.0


@dataclass(slots=True)
class PathMtu:
    """The state of one path, or of all paths of a node together."""

    largest_received_bytes: int = 0  # Zero up to `SAFE_DATAGRAM_BYTES`. On one path: since the latest probe.
    confirmed_bytes: int = 0  # The largest size that the peer has reported.
    _largest_received_time: float = -math.inf
    _confirmation_expiry_time: float = math.inf
    _needs_probe: bool = False  # Until the next probe, the peer reports sizes from before the confirmation expired.
    _unconfirmed_sizes: tuple[int, ...] = ()
    _limit_bytes: int = 0
    _expiry_time: float = -math.inf

    def record_received(self, byte_count: int, now: float) -> None:
        if byte_count > SAFE_DATAGRAM_BYTES and byte_count >= self.largest_received_bytes:
            self.largest_received_bytes, self._largest_received_time = byte_count, now

    def expire_received(self, min_time: float) -> None:
        if self._largest_received_time < min_time:
            self.largest_received_bytes = 0

    def record_confirmation(self, byte_count: int, expiry_time: float) -> None:
        if byte_count > self.confirmed_bytes and not self._needs_probe:
            self.confirmed_bytes, self._confirmation_expiry_time = byte_count, expiry_time

    def record_sent(self, byte_count: int, now: float) -> int:
        """Return the size that the peer should now confirm, or 0."""
        if now >= self._confirmation_expiry_time:
            self.confirmed_bytes, self._confirmation_expiry_time, self._needs_probe = 0, math.inf, True
        if byte_count <= self.confirmed_bytes or byte_count <= SAFE_DATAGRAM_BYTES:
            return 0
        sizes = (*self._unconfirmed_sizes, byte_count)[-_PROBE_DATAGRAM_COUNT:]
        self._unconfirmed_sizes = sizes if len(sizes) < _PROBE_DATAGRAM_COUNT else ()
        if self._unconfirmed_sizes:
            return 0
        self._needs_probe = False
        return min(sizes)

    def set_limit(self, byte_count: int, now: float) -> None:
        self._limit_bytes, self._expiry_time = max(byte_count, SAFE_DATAGRAM_BYTES), now + _LIMIT_SECONDS

    def get_limit(self, now: float) -> int:
        """Return the largest datagram that should be sent, or 0 if there is no limit."""
        return self._limit_bytes if now < self._expiry_time else 0
