"""What a simulation records about its honest nodes."""

from collections import Counter
from dataclasses import dataclass, field
from typing import Any, NamedTuple


class Event(NamedTuple):
    time: float
    host_index: int
    name: str
    fields: dict[str, Any]


class Violation(NamedTuple):
    invariant: str
    time: float
    description: str


@dataclass
class Records:
    events: list[Event] = field(default_factory=list)
    violations: list[Violation] = field(default_factory=list)
    window_bytes: list[int] = field(default_factory=list)  # Sent plus received, per node and live epoch.
    sent_bytes_by_type: Counter[str] = field(default_factory=Counter)

    def merge_records(self, other: "Records") -> None:
        self.events = sorted(self.events + other.events, key=lambda event: event.time)
        self.violations = sorted(self.violations + other.violations, key=lambda violation: violation.time)
        self.window_bytes += other.window_bytes
        self.sent_bytes_by_type += other.sent_bytes_by_type
