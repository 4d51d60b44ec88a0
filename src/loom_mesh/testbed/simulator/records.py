"""What a simulation records about its honest nodes."""

from collections import Counter, defaultdict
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
class WindowSum:
    """Several itemized windows, added up."""

    total_bytes: list[int] = field(default_factory=list)
    sent_bytes_by_type: Counter[str] = field(default_factory=Counter)
    received_bytes_by_type: Counter[str] = field(default_factory=Counter)

    def add_window(self, itemized: ItemizedWindow) -> None:
        self.total_bytes.append(itemized.window.total_bytes)
        self.sent_bytes_by_type.update(itemized.sent_bytes_by_type)
        self.received_bytes_by_type.update(itemized.received_bytes_by_type)

    def merge_sum(self, other: "WindowSum") -> None:
        self.total_bytes += other.total_bytes
        self.sent_bytes_by_type.update(other.sent_bytes_by_type)
        self.received_bytes_by_type.update(other.received_bytes_by_type)


@dataclass
class Records:
    events: list[Event] = field(default_factory=list)
    violations: list[Violation] = field(default_factory=list)
    window_bytes: list[int] = field(default_factory=list)  # Sent plus received, per node and live epoch.
    sent_bytes_by_type: Counter[str] = field(default_factory=Counter)
    worst_window: ItemizedWindow | None = None  # The one with the largest share of its allowance.
    # The live windows by the class of the node's link, and all windows that exceed the cap.
    window_sums: defaultdict[str, WindowSum] = field(default_factory=lambda: defaultdict(WindowSum))

    def update_worst_window(self, itemized: ItemizedWindow) -> None:
        if not self.worst_window or itemized.window.charged_bytes > self.worst_window.window.charged_bytes:
            self.worst_window = itemized

    def merge_records(self, other: "Records") -> None:
        self.events = sorted(self.events + other.events, key=lambda event: event.time)
        self.violations = sorted(self.violations + other.violations, key=lambda violation: violation.time)
        self.window_bytes += other.window_bytes
        self.sent_bytes_by_type += other.sent_bytes_by_type
        for name, window_sum in other.window_sums.items():
            self.window_sums[name].merge_sum(window_sum)
        if other.worst_window:
            self.update_worst_window(other.worst_window)
