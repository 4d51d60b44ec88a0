"""The rates, sizes and traffic budgets of one endpoint."""

from dataclasses import dataclass

MIN_DATAGRAM_BYTES = 256
MAX_DATAGRAM_BYTES = 65_000


@dataclass(frozen=True)
class TransportLimits:
    """Byte counts are at IP level, except `max_message_bytes`. Shares are fractions of `window_limit_bytes`."""

    uplink_bytes_per_second: float
    datagram_bytes: int  # Largest IP packet sent.
    max_message_bytes: int  # Largest payload sent or accepted.
    window_limit_bytes: int  # Sent plus received.
    window_seconds: float  # The peers' quotas renew after this long at the latest.
    peer_quota_bytes: int  # Unrequested bytes accepted from one peer in one window.

    max_uplink_factor: float = 1.0  # Congestion control may exceed `uplink_bytes_per_second` by this factor.
    link_overhead_bytes: int = 14  # Paced but not metered: a shaper also counts each packet's Ethernet header.
    unregistered_share: float = 0.08  # All unregistered peers together, apart from requested and BACKGROUND bytes.

    def __post_init__(self) -> None:
        for name in ("uplink_bytes_per_second", "max_message_bytes", "window_limit_bytes", "window_seconds"):
            if not getattr(self, name) > 0:
                raise ValueError(f"{name}={getattr(self, name)} must be positive")
        if not MIN_DATAGRAM_BYTES <= self.datagram_bytes <= MAX_DATAGRAM_BYTES:
            raise ValueError(
                f"datagram_bytes={self.datagram_bytes} must be between {MIN_DATAGRAM_BYTES} and {MAX_DATAGRAM_BYTES}"
            )

    @property
    def unregistered_quota_bytes(self) -> float:
        return max(self.unregistered_share * self.window_limit_bytes, self.datagram_bytes)

    @property
    def retention_seconds(self) -> float:
        """How long an unused grant, an idle partial message or a message kept for repairs lives."""
        return max(4 * self.window_seconds, 10.0)

    @property
    def buffer_bytes(self) -> int:
        """The bound on each send queue, on the messages kept for repairs, and on unrequested partial messages."""
        return 2 * max(self.window_limit_bytes, self.max_message_bytes)
