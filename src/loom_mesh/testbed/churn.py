"""Departures and returns of nodes, as a Poisson process that every machine draws identically."""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

from loom_mesh.testbed.hosts import create_random, draw_lognormal
from loom_mesh.testbed.scenario import DiskState, Scenario

MAX_DRAW_COUNT = 64  # A departure is skipped if this many draws all select nodes that are down.


class Departure(NamedTuple):
    time: float
    return_time: float
    slot: int
    is_crash: bool
    disk: DiskState


def iterate_departures(scenario: Scenario) -> Iterator[Departure]:
    churn, generator, slots = scenario.churn, create_random(scenario, "churn"), range(scenario.node_count)
    rate_per_second = churn.rate_per_hour * scenario.node_count * scenario.time_compression / 3600
    weights = list(itertools.accumulate(draw_lognormal(generator, 1, churn.rate_sigma) for _ in slots))
    time, return_times = 0.0, [0.0] * scenario.node_count
    while rate_per_second:
        time += generator.expovariate(rate_per_second)
        candidates = generator.choices(slots, cum_weights=weights, k=MAX_DRAW_COUNT)
        slot = next((slot for slot in candidates if return_times[slot] < time), None)
        if slot is not None:
            downtime_seconds = draw_lognormal(generator, churn.downtime_seconds, churn.downtime_sigma)
            return_times[slot] = time + downtime_seconds / scenario.time_compression
            disk = generator.choices(list(churn.disk), list(churn.disk.values()))[0]
            yield Departure(time, return_times[slot], slot, generator.random() < churn.crash_share, disk)
