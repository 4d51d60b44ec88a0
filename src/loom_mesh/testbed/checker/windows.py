"""The definition of P5 for real processes and for the simulator: a node's traffic windows and their allowances."""

from dataclasses import dataclass

from msgspec import Struct

from loom_mesh.testbed.checker.history import Counters
from loom_mesh.testbed.checker.pauses import PauseTimeline

MAX_BASE_LAG_EPOCHS = 2  # P4 requires a node that is further behind to resync.


class TrafficWindow(Struct, frozen=True):
    """A node's traffic in one epoch, or in all that it catches up on together."""

    node: str
    epoch: int  # The last epoch that the window covers.
    epoch_count: int  # More than 1 if the node caught up.
    mesh_epoch_count: int  # The epochs that were in progress in the mesh during the window.
    renewal_count: int  # Earned in pauses.
    is_complete: bool  # False if the node stopped during the epoch.
    seconds: float
    sent_bytes: int
    received_bytes: int
    flood_bytes: int
    payload_bytes: int

    @property
    def total_bytes(self) -> int:
        return self.sent_bytes + self.received_bytes

    @property
    def charged_bytes(self) -> float:
        """The figure that P5 compares with the cap. A resync justifies downloads, but no uploads."""
        return max(
            (self.total_bytes - self.flood_bytes) / (self.epoch_count + self.renewal_count),
            self.sent_bytes / (self.mesh_epoch_count + self.renewal_count),
        )

    def describe_violation(self, cap_bytes: int) -> str | None:
        if self.charged_bytes < cap_bytes:
            return None
        return f"{self.charged_bytes:.0f} bytes per epoch exceed {cap_bytes=} in {self}"


@dataclass
class _OpenWindow:
    time: float
    counters: Counters
    mesh_epoch: int
    first_epoch: int
    payload_bytes: int = 0


class WindowTracker:
    """Takes the events of honest nodes, each after `pauses` has recorded it."""

    def __init__(self, pauses: PauseTimeline) -> None:
        self._pauses = pauses
        self._open_windows: dict[str, _OpenWindow] = {}

    def __contains__(self, node: str) -> bool:
        return node in self._open_windows

    def record_start(self, time: float, node: str, epoch: int, counters: Counters) -> None:
        self._open_windows[node] = _OpenWindow(time, counters, self._pauses.mesh_epoch, epoch)

    def record_finalization(
        self, time: float, node: str, epoch: int, is_live: bool, counters: Counters, payload_bytes: int
    ) -> TrafficWindow | None:
        """Return the window that ends here, if any. The node's `is_live` counts only if it is slightly behind."""
        lag = self._pauses.mesh_epoch - epoch
        if lag > (MAX_BASE_LAG_EPOCHS if is_live else 0) or epoch <= self._open_windows[node].first_epoch:
            return None
        window = self._close_window(time, node, epoch, counters, payload_bytes)
        self._open_windows[node] = _OpenWindow(time, counters, self._pauses.mesh_epoch, epoch, payload_bytes)
        return window

    def record_early_start(self, time: float, node: str, epoch: int, counters: Counters) -> TrafficWindow | None:
        """A node may end the window of `epoch` before it has applied that epoch, but not before the mesh has."""
        start = self._open_windows[node]
        if epoch > self._pauses.mesh_epoch:
            return None
        return self.record_finalization(time, node, epoch, True, counters, start.payload_bytes)

    def record_stop(self, time: float, node: str, finalized_epoch: int, counters: Counters) -> TrafficWindow:
        # A node downloads ahead of what it applies, so one that stops in mid-resync covers its whole gap.
        return self._close_window(time, node, max(finalized_epoch + 1, self._pauses.mesh_epoch), counters, None)

    def _close_window(
        self, time: float, node: str, epoch: int, counters: Counters, payload_bytes: int | None
    ) -> TrafficWindow:
        start = self._open_windows.pop(node)
        return TrafficWindow(
            node=node,
            epoch=epoch,
            epoch_count=max(1, epoch - start.first_epoch),
            mesh_epoch_count=self._pauses.mesh_epoch - start.mesh_epoch + 1,
            renewal_count=self._pauses.count_renewals(node, start.time, time),
            is_complete=payload_bytes is not None,
            seconds=round(time - start.time, 3),
            sent_bytes=counters.sent_bytes - start.counters.sent_bytes,
            received_bytes=counters.received_bytes - start.counters.received_bytes,
            flood_bytes=counters.flood_bytes - start.counters.flood_bytes,
            payload_bytes=0 if payload_bytes is None else payload_bytes - start.payload_bytes,
        )
