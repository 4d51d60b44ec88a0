"""Decides when this node declares its training speed. Each declaration is a `Presence`, which every node receives."""

import math
import statistics
from collections import deque

from loom_mesh.chain.epoch_records import Assignment

SAMPLE_COUNT = 7
MAX_INTERVAL_TASKS = 128
TOLERANCE = 1.25


class SpeedMeter:
    def __init__(self, sequence_length: int) -> None:
        self._sequence_length = sequence_length
        self._speeds: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._interval_count = self._remaining_count = SAMPLE_COUNT  # Tasks between declarations, and until the next.

    def record_task(self, assignment: Assignment, group: int, seconds: float, declared_speed: int) -> int | None:
        """Return the tokens per second to declare, if they have changed in a way that can affect the task size.

        The size follows the speed of one member, so changes far above or far below that do not.
        """
        token_count = assignment.settings.get_task_size(group) * self._sequence_length
        self._speeds.append(token_count / seconds)
        self._remaining_count -= 1
        speed, pacing_speed = statistics.median(self._speeds), token_count / assignment.task_seconds
        low, high = sorted((speed, declared_speed))
        is_relevant = not declared_speed or low / TOLERANCE <= pacing_speed <= high * TOLERANCE
        if self._remaining_count > 0 or high <= TOLERANCE * low or not is_relevant:
            return None
        is_stable = -self._remaining_count > MAX_INTERVAL_TASKS
        self._interval_count = SAMPLE_COUNT if is_stable else min(2 * self._interval_count, MAX_INTERVAL_TASKS)
        self._remaining_count = self._interval_count
        return min(math.ceil(speed), 2**30)
