"""What a simulation records about its honest nodes."""

from collections import Counter
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from msgspec import Struct

from loom_mesh.testbed.checker.windows import TrafficWindow


class Event(NamedTuple):
    time: float
    host_index: int
    name: str
    fields: dict[str, Any]


class Violation(NamedTuple):
    invariant: str
    time: float
    description: str


class ItemizedWindow(Struct, frozen=True):
    window: TrafficWindow
    sent_bytes_by_type: dict[str, int]  # At IP level.
    received_bytes_by_type: dict[str, int]  # Payloads, in the window of their last fragment. One more item is the rest.


@dataclass
class Records:
    events: list[Event] = field(default_factory=list)
    violations: list[Violation] = field(default_factory=list)
    window_bytes: list[int] = field(default_factory=list)  # Sent plus received, per node and live epoch.
    sent_bytes_by_type: Counter[str] = field(default_factory=Counter)
    worst_window: ItemizedWindow | None = None  # The one with the largest share of its allowance.

    def update_worst_window(self, itemized: ItemizedWindow) -> None:
        if not self.worst_window or itemized.window.charged_bytes > self.worst_window.window.charged_bytes:
            self.worst_window = itemized

    def merge_records(self, other: "Records") -> None:
        self.events = sorted(self.events + other.events, key=lambda event: event.time)
        self.violations = sorted(self.violations + other.violations, key=lambda violation: violation.time)
        self.window_bytes += other.window_bytes
        self.sent_bytes_by_type += other.sent_bytes_by_type
        if other.worst_window:
            self.update_worst_window(other.worst_window)
