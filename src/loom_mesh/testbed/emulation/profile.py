"""The properties of a host's link, for the simulator and for the router of real processes."""

from typing import NamedTuple

from loom_mesh.testbed.emulation.routing import Addressing

MTU_BYTES = 1500
# A limited downlink drops a datagram once its queue exceeds both bounds.
DOWNLINK_QUEUE_SECONDS = 0.1
DOWNLINK_QUEUE_BYTES = 20_000


class LinkProfile(NamedTuple):
    """The latency and loss rate of a path are the sums over its two links."""

    addressing: Addressing
    uplink_bytes_per_second: float
    latency_seconds: float = 0.0
    loss_rate: float = 0.0
    downlink_bytes_per_second: float = 0.0  # 0: unlimited.
    mtu_bytes: int = MTU_BYTES  # Larger packets are dropped without notice, in both directions.
    is_flooding: bool = False

    @property
    def queue_bytes(self) -> int:
        return max(16 * MTU_BYTES, int(self.uplink_bytes_per_second))


def is_downlink_full(bytes_per_second: float, backlog_seconds: float) -> bool:
    return backlog_seconds > max(DOWNLINK_QUEUE_SECONDS, DOWNLINK_QUEUE_BYTES / bytes_per_second)
