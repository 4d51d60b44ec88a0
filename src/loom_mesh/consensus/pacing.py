"""The earliest time for a commit vote. Nodes that are cut off rely on it to keep P4 (`sync.recency`)."""

import math
from collections import deque

from loom_mesh.chain.pace import get_max_recent_pace_seconds, get_pace_seconds
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.timing import MAX_ADOPTED_SECONDS, MIN_EPOCH_SHARE

PACED_EPOCH_COUNT = 3  # Every longer span consists of spans of two and three epochs.
PACE_VALIDITY_EPOCHS = 4  # A node applies the pace of its tip to this many later epochs.
MAX_PACE_EPOCHS = 4  # In this node's usual epochs. It bounds the delay that colluding leaders can cause.


class CommitPacer:
    """Two quorums share an honest node, so it suffices that the nodes which may have voted for a block wait."""

    def __init__(self) -> None:
        self._vote_times: deque[tuple[int, float, float]] = deque(maxlen=PACED_EPOCH_COUNT)  # Epoch, time, own pace.
        self._finalization_times: deque[tuple[int, float]] = deque(maxlen=PACED_EPOCH_COUNT)
        self._paces: deque[float] = deque(maxlen=PACE_VALIDITY_EPOCHS + PACED_EPOCH_COUNT - 1)
        self._assumed_epoch = 0  # Up to this one, the times of this node's votes are unknown.

    def record_vote(self, local: LocalState, epoch: int, time: float) -> None:
        """A chain without a pace depends on each voter's own estimate. With one, all voters wait equally long."""
        seconds = self._get_pace_seconds(local) if min(self._paces, default=0) else local.timing.min_epoch_seconds
        self._vote_times.append((epoch, time, seconds))

    def _get_pace_seconds(self, local: LocalState) -> float:
        """A new process has measured no epoch, and its prior can be far below the length of a task."""
        min_limit_seconds = 0 if local.timing.is_measured else MAX_ADOPTED_SECONDS
        return min(max(self._paces), max(min_limit_seconds, MAX_PACE_EPOCHS * local.timing.epoch_seconds))

    def record_finalization(self, epoch: int, time: float) -> None:
        """This node may have held a lock in `epoch`, which was finalized by `time`. Only the first call counts."""
        if not self._finalization_times or self._finalization_times[-1][0] < epoch:
            self._finalization_times.append((epoch, time))

    def open_epoch(self, local: LocalState, time: float) -> float:
        """Return the earliest time for a commit vote in the epoch after `local.state`, which opens at `time`."""
        if not self._vote_times:
            # An earlier process may have voted for the latest blocks a moment ago. Its waits cover the older ones.
            self._paces.append(get_max_recent_pace_seconds(local.state))
            self._assumed_epoch = local.state.epoch
            for epoch in range(max(1, local.state.epoch - 1), local.state.epoch + 1):
                self.record_finalization(epoch, time)
        self._paces.append(get_pace_seconds(local.state))
        next_epoch, pace = local.state.epoch + 1, self._get_pace_seconds(local)
        leases = [
            (epoch, time, pace or local.timing.min_epoch_seconds * (epoch <= self._assumed_epoch))
            for epoch, time in self._finalization_times
            if epoch < local.state.epoch
        ]
        times = (
            time + (next_epoch - epoch) * MIN_EPOCH_SHARE * seconds
            for epoch, time, seconds in (*self._vote_times, *leases)
            if next_epoch - epoch <= PACED_EPOCH_COUNT
        )
        return max(times, default=-math.inf)
