"""What an era records about each member's link: one byte with its reachability class and its declared rate."""

from collections import Counter

from loom_mesh.stored_runs.genesis_5.chain.reachability import can_connect, split_levels
from loom_mesh.stored_runs.genesis_5.chain.records import Profile

WEIGHT_STEPS = 10  # Per planned uplink rate. A declared rate therefore counts up to 1.5 times that rate.


def encode_link(profile: Profile, planned_bytes_per_second: float) -> int:
    steps = WEIGHT_STEPS * (profile.uplink_bytes_per_second or planned_bytes_per_second) / planned_bytes_per_second
    return profile.reachability | max(1, min(15, round(steps))) << 4


def get_reachability(link: int) -> int:
    return link & 15


def compute_relay_factor(links: bytes) -> float:
    """Return the most members of one class per member that can connect to them; at least 1.

    Classes without the primary address family do not count, since all of their members and suppliers can be hostile.
    """
    counts = Counter(map(get_reachability, links))
    classes = [reachability for reachability in counts if split_levels(reachability)[0]]
    supplier_counts = {first: sum(counts[other] for other in counts if can_connect(first, other)) for first in classes}
    return max([1.0, *(counts[reachability] / count for reachability, count in supplier_counts.items() if count)])
