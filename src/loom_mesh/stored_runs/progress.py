"""Logs the progress of a loop whose steps are too short for a warning about a slow request."""

import logging
import time

logger = logging.getLogger(__name__)

FIRST_LOG_SECONDS = 3.0
LOG_INTERVAL_SECONDS = 30.0  # The interval doubles up to this.


class ProgressLog:
    def __init__(self, message: str, last_epoch: int) -> None:
        """`message` has placeholders for the current epoch and `last_epoch`."""
        self._message, self._last_epoch, self._log_time = message, last_epoch, time.monotonic()
        self._interval_seconds = FIRST_LOG_SECONDS

    def report_epoch(self, epoch: int) -> None:
        if (now := time.monotonic()) - self._log_time >= min(self._interval_seconds, LOG_INTERVAL_SECONDS):
            self._log_time, self._interval_seconds = now, 2 * min(self._interval_seconds, LOG_INTERVAL_SECONDS)
            logger.warning(self._message, epoch, self._last_epoch)
