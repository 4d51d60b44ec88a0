"""The measured durations from which every timeout derives."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Timing:
    epoch_seconds: float  # The usual interval between two finalizations.
    task_seconds: float  # A training task on this machine.
    hop_seconds: float  # A short message on a loaded link, from its sender's queue to its receiver.
    uplink_bytes_per_second: float

    def estimate_transfer_seconds(self, byte_count: int) -> float:
        return self.hop_seconds + byte_count / self.uplink_bytes_per_second
