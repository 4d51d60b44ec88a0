"""A machine, its link, and the bytes that pass it. It outlives the restarts of its node."""

import random
from typing import TYPE_CHECKING, NamedTuple

from experiments.overlay.byte_table import MessageClass
from experiments.overlay.layout import PUBLIC, PUNCHABLE, SYMMETRIC, Member
from experiments.overlay.model.settings import Settings

if TYPE_CHECKING:
    from experiments.overlay.model.node import Node


class Window(NamedTuple):
    """A window of P5, measured on the link. A renewal by timer does not end it."""

    epoch: int
    total_bytes: int
    class_bytes: list[int]
    sent_bytes: int
    sent_count: int
    seconds: float
    renewal_count: int


class Host:
    def __init__(self, index: int, reachability: int, is_hostile: bool, planned_rate: int, draws: random.Random):
        self.index, self.reachability, self.is_hostile = index, reachability, is_hostile
        self.weight: float = max(0.25, draws.lognormvariate(-0.125, 0.5))
        self.rate: float = planned_rate * self.weight
        self.latency_seconds: float = 0.02 * draws.lognormvariate(-0.125, 0.5)
        self.task_factor: float = draws.lognormvariate(-0.262, 0.5)  # 1 at the 70th percentile.
        self.introducers: list[Host] = []
        self.node: Node | None = None  # None while it is stopped, or a silent attacker.
        self.session = 0
        self.class_bytes = [0] * len(MessageClass)
        self.sent_bytes, self.sent_count = 0, 0
        self.windows: list[Window] = []

    def close_window(self, epoch: int, seconds: float, renewal_count: int) -> None:
        counts = self.class_bytes
        self.windows.append(
            Window(epoch, sum(counts), counts, self.sent_bytes, self.sent_count, seconds, renewal_count)
        )
        self.class_bytes, self.sent_bytes, self.sent_count = [0] * len(MessageClass), 0, 0

    def declare_member(self) -> Member:
        """An attacker declares whatever gets it the most roles."""
        if self.is_hostile:
            return Member(self.reachability, 1.5, True)
        return Member(self.reachability, min(1.5, round(self.weight, 1)), self.task_factor <= 1.1)


def create_hosts(settings: Settings, planned_rate: int, draws: random.Random) -> list[Host]:
    """As in `scenarios/benchmark-4000.toml`, attackers are public, and 80% of the others are behind NAT."""
    hostile_count = round(settings.hostile_share * settings.node_count)
    honest_count = settings.node_count - hostile_count
    public_count = settings.public_count or round(0.2 * honest_count)
    symmetric_count = round(settings.symmetric_share * (honest_count - public_count))
    classes = [(PUNCHABLE if settings.public_count else PUBLIC, True)] * hostile_count
    classes += [(PUBLIC, False)] * public_count + [(SYMMETRIC, False)] * symmetric_count
    classes += [(PUNCHABLE, False)] * (settings.node_count - len(classes))
    draws.shuffle(classes)
    return [Host(index, level, is_hostile, planned_rate, draws) for index, (level, is_hostile) in enumerate(classes)]
