"""The delay before a retry. Each caller declares its policy, and counts its attempts."""

import math
from dataclasses import dataclass


@dataclass(frozen=True)
class Backoff:
    max_exponent: int = 32  # The delay stops growing at this attempt.
    growth: float = 2.0

    def compute_delay(self, first_seconds: float, attempt: int, max_seconds: float = math.inf) -> float:
        """Return `first_seconds` up to `attempt` 0, and `growth` times as much for each later one."""
        return min(max_seconds, first_seconds * self.growth ** min(max(0, attempt), self.max_exponent))
