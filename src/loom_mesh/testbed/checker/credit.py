"""Shows whether slow honest nodes earn credit too, for real processes and for the simulator."""

from collections import Counter
from collections.abc import Iterable, Mapping

import numpy as np
from msgspec import Struct

from loom_mesh.chain.state import ChainState
from loom_mesh.testbed.hosts import HostProfile

DECILE_COUNT = 10


class CreditRates(Struct, frozen=True):
    """Credited updates per honest node and epoch of its registration. Deciles start with the slowest nodes."""

    mean: float
    by_cpu_decile: list[float]
    by_link_decile: list[float]


def compute_credit_rates(states: Iterable[ChainState], profiles: Mapping[str, HostProfile]) -> CreditRates:
    """`states` are those from epoch 1, and `profiles` those of the honest nodes, by name."""
    epoch_counts, credits = Counter[str](), dict[str, int]()
    for state in states:
        names = [account.identity.name for account in state.accounts]
        credits.update(zip(names, state.credits, strict=True))
        epoch_counts.update(map(names.__getitem__, state.registry))

    def compute_rate(names: Iterable[str]) -> float:
        return round(sum(credits[name] for name in names) / max(1, sum(epoch_counts[name] for name in names)), 3)

    def compute_deciles(names: list[str]) -> list[float]:
        return [compute_rate(decile) for decile in np.array_split(names, DECILE_COUNT) if len(decile)]

    names = [name for name in profiles if name in epoch_counts]
    return CreditRates(
        compute_rate(names),
        compute_deciles(sorted(names, key=lambda name: -profiles[name].slowdown)),
        compute_deciles(sorted(names, key=lambda name: profiles[name].link.uplink_bytes_per_second)),
    )
