"""The least epoch duration that a run's actual uplinks permit."""

from collections.abc import Sequence

from loom_mesh.chain.planner import Plan

CONTROL_BYTES = 2500
SNAPSHOT_BYTES_PER_PARAMETER = 3.3


def compute_link_roofline(plan: Plan, uplinks: Sequence[float], snapshot_bytes_per_epoch: float) -> float:
    """Return the seconds in which `uplinks`, in bytes per second and each within the cap, supply every node."""
    received_bytes = plan.exchange.exchanged_payload_bytes + CONTROL_BYTES
    max_sent_bytes = plan.traffic_cap_bytes - received_bytes
    remaining_bytes, remaining_rate = len(uplinks) * received_bytes + snapshot_bytes_per_epoch, sum(uplinks)
    for rate in sorted(uplinks, reverse=True)[:-1]:
        if rate * remaining_bytes / remaining_rate <= max_sent_bytes:
            break
        remaining_bytes, remaining_rate = remaining_bytes - max_sent_bytes, remaining_rate - rate
    return remaining_bytes / remaining_rate
