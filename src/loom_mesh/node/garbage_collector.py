"""Schedules Python's cycle collector, whose thresholds count objects, not bytes or time.

A finished epoch's state machines form reference cycles, which hold its chain state but no checkpoint. A collection
blocks the event loop for a time that grows with the registry. See journal/node-cpu.md.
"""

import gc
import os
import time

MAX_INTERVAL_SECONDS = 60.0
MAX_INTERVAL_EPOCHS = 8
ALLOCATION_THRESHOLD = 50_000  # Of the automatic collections, which matter only while nothing is finalized.


class GarbageCollector:
    """Later collections skip all objects that exist when it is created: the modules, the genesis and the learner."""

    def __init__(self) -> None:
        self._thresholds, self._due_time = gc.get_threshold(), 0.0
        gc.freeze()
        gc.set_threshold(ALLOCATION_THRESHOLD)

    def close(self) -> None:
        gc.set_threshold(*self._thresholds)
        gc.unfreeze()

    def collect_if_due(self, epoch: int) -> None:
        """Call after each finalization. The nodes of one machine collect in different epochs."""
        if time.monotonic() >= self._due_time or (epoch + os.getpid()) % MAX_INTERVAL_EPOCHS == 0:
            gc.collect()
            self._due_time = time.monotonic() + MAX_INTERVAL_SECONDS
