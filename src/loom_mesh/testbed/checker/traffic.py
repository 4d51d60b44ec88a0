"""Cuts each honest node's link counters into the windows that P5 bounds."""

import math
from dataclasses import dataclass

from msgspec import Struct

from loom_mesh.testbed.checker.history import Counters, Finalized, History, NodeLoaded, NodeStarted, NodeStopped


class TrafficWindow(Struct, frozen=True):
    """From a node's start or live finalization to its next live finalization or its stop."""

    node: str
    epoch: int  # The last epoch that the window covers.
    epoch_count: int  # More than 1 if the node caught up.
    is_complete: bool  # False if the node stopped during the epoch.
    seconds: float
    sent_bytes: int
    received_bytes: int
    flood_bytes: int
    payload_bytes: int
    allowance_count: int  # One cap per epoch covered or, if that is more, per nominal epoch duration begun.
    upload_allowance_count: int  # The same for the epochs that passed in the mesh. A resync justifies no uploads.

    @property
    def total_bytes(self) -> int:
        return self.sent_bytes + self.received_bytes

    @property
    def charged_bytes(self) -> float:
        """The figure that P5 compares with the cap."""
        total_per_epoch = (self.total_bytes - self.flood_bytes) / self.allowance_count
        return max(total_per_epoch, self.sent_bytes / self.upload_allowance_count)


@dataclass
class _OpenWindow:
    time: float
    counters: Counters
    mesh_epoch: int
    first_epoch: int = 0
    last_epoch: int = 0
    payload_bytes: int = 0


def list_traffic_windows(history: History) -> list[TrafficWindow]:
    windows: list[TrafficWindow] = []
    open_windows: dict[str, _OpenWindow] = {}
    mesh_epoch = 0

    def close_window(end: Finalized | NodeStopped, counters: Counters) -> None:
        start = open_windows.pop(end.node)
        # A node downloads ahead of what it applies, so one that stops in mid-resync covers its whole gap.
        epoch = max(start.last_epoch + 1, mesh_epoch) if isinstance(end, NodeStopped) else start.last_epoch
        epoch_count, seconds = max(1, epoch - start.first_epoch), end.time - start.time
        renewal_count = math.ceil(seconds / history.genesis.plan.nominal_epoch_seconds)
        window = TrafficWindow(
            node=end.node,
            epoch=epoch,
            epoch_count=epoch_count,
            is_complete=isinstance(end, Finalized),
            seconds=round(seconds, 3),
            sent_bytes=counters.sent_bytes - start.counters.sent_bytes,
            received_bytes=counters.received_bytes - start.counters.received_bytes,
            flood_bytes=counters.flood_bytes - start.counters.flood_bytes,
            payload_bytes=end.payload_bytes - start.payload_bytes if isinstance(end, Finalized) else 0,
            allowance_count=max(epoch_count, renewal_count),
            upload_allowance_count=max(mesh_epoch - start.mesh_epoch + 1, renewal_count),
        )
        windows.append(window)

    for event in history.observations:
        match event:
            case NodeStarted(is_hostile=False):
                open_windows[event.node] = _OpenWindow(event.time, event.counters, mesh_epoch)
            case NodeLoaded() if event.node in open_windows:
                open_windows[event.node].first_epoch = open_windows[event.node].last_epoch = event.epoch
            case Finalized() if event.node in open_windows:
                open_windows[event.node].last_epoch = event.epoch
                mesh_epoch = max(mesh_epoch, event.epoch)
                if event.is_live:
                    close_window(event, event.counters)
                    open_windows[event.node] = _OpenWindow(
                        event.time, event.counters, mesh_epoch, event.epoch, event.epoch, event.payload_bytes
                    )
            case NodeStopped() if event.node in open_windows and event.counters:
                close_window(event, event.counters)
    return windows
