"""Decides when a node tells the chain about its uplink rate, by which the exchange schedules it."""

import math

MAX_INTERVAL_EPOCHS = 256  # Each declaration takes a Presence, and a household's uploads come and go.
RATE_TOLERANCE = 0.25
MAX_BYTES_PER_SECOND = 2**31 - 1  # The bound of `Profile.uplink_bytes_per_second`.


class UplinkDeclaration:
    def __init__(self, declared_bytes_per_second: float) -> None:
        self._bytes_per_second, self._epoch = declared_bytes_per_second, -math.inf
        self._interval_epochs = 1  # It doubles with each declaration.

    def select_new_rate(self, bytes_per_second: float, epoch: int) -> int | None:
        """Return the rate to declare at `epoch`, if the measured `bytes_per_second` calls for one."""
        bytes_per_second = min(bytes_per_second, MAX_BYTES_PER_SECOND)
        is_unchanged = math.isclose(bytes_per_second, self._bytes_per_second, rel_tol=RATE_TOLERANCE)
        if is_unchanged or epoch < self._epoch + self._interval_epochs:
            return None
        self._bytes_per_second, self._epoch = bytes_per_second, epoch
        self._interval_epochs = min(2 * self._interval_epochs, MAX_INTERVAL_EPOCHS)
        return round(bytes_per_second)
