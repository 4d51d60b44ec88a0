"""Which states, snapshots and old epochs each node stores. It follows from the chain, so nodes know whom to ask."""

import copy
from collections import Counter

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.planner import Plan
from loom_mesh.chain.state import ChainState

SNAPSHOT_BYTES_PER_PARAMETER = 3.3
SNAPSHOT_WRITE_BYTES_PER_SECOND = 200e9 / 86_400  # A consumer SSD of 600 TBW lasts eight years.
SNAPSHOT_DISK_BYTES = 10e9
MIN_RETAINED_SNAPSHOT_COUNT = 2
MAX_STRIPE_EPOCHS = 32
MAX_STRIPE_BYTES = 16 << 20
MAX_RETAINED_SNAPSHOT_COUNT = 6
NODES_PER_COHORT = 32
STATES_PER_SEGMENT = 8
REPLICA_COUNT = 64  # Of each old segment.
MAX_REPLICA_ONLY_NODE_COUNT = 112  # Up to this size, the replicas exceed a third of the registry by five sigma.
EXTRA_HOLDER_SHARE = 0.5  # Of a larger registry. They hold a segment's deltas besides its replicas.
SEGMENTS_PER_DRAW = 16  # They have the same extra holders, which need the download of only one state.
RETAINED_DELTA_SNAPSHOTS = 3.0  # The latest deltas are kept up to this multiple of a snapshot's size.


class StorageLayout:
    def __init__(self, config: RunConfig, plan: Plan) -> None:
        self.part_bytes = plan.delta_part_bytes
        self.delta_bytes = plan.exchange.delta_bytes
        self.epoch_bytes = self.delta_bytes + plan.entry_bytes
        self.snapshot_bytes = int(SNAPSHOT_BYTES_PER_PARAMETER * config.model.parameter_count)
        self.state_interval_epochs = config.mesh.snapshot_interval_epochs
        self.segment_epochs = STATES_PER_SEGMENT * self.state_interval_epochs
        self.draw_epochs = SEGMENTS_PER_DRAW * self.segment_epochs
        count = int(SNAPSHOT_DISK_BYTES // self.snapshot_bytes)
        self.retained_snapshot_count = max(MIN_RETAINED_SNAPSHOT_COUNT, min(MAX_RETAINED_SNAPSHOT_COUNT, count))
        # Cohorts of nodes write in rotation, so the mesh has a recent snapshot although each node writes rarely.
        interval_bytes = SNAPSHOT_WRITE_BYTES_PER_SECOND * self.state_interval_epochs * plan.roofline_epoch_seconds
        self.snapshot_phase_count = 1 + int(self.snapshot_bytes // interval_bytes)

    def replace_sizes(self, segment_epochs: int, part_bytes: int) -> "StorageLayout":
        """Return the layout in which this run's nodes hold a retired run."""
        layout = copy.copy(self)
        layout.segment_epochs, layout.draw_epochs = segment_epochs, SEGMENTS_PER_DRAW * segment_epochs
        layout.part_bytes = part_bytes
        return layout

    def find_segment_start(self, epoch: int) -> int:
        """Return the epoch of the state that precedes the segment with the entry of `epoch`."""
        return (epoch - 1) // self.segment_epochs * self.segment_epochs

    def list_segments(self, last_epoch: int) -> list[range]:
        epochs = range(1, last_epoch + 1)
        return [epochs[start : start + self.segment_epochs] for start in range(0, last_epoch, self.segment_epochs)]

    def split_stripes(self, epochs: range) -> list[range]:
        """A stripe is the unit in which deltas are checked and repaired."""
        length = max(2, min(MAX_STRIPE_EPOCHS, MAX_STRIPE_BYTES // self.epoch_bytes))
        return [epochs[index : index + length] for index in range(0, len(epochs), length)]

    def find_state_epoch(self, epoch: int, latest_epoch: int) -> int:
        """Return the latest epoch before `epoch` whose state stays stored for about one more segment."""
        if latest_epoch - epoch >= self.segment_epochs:
            return max(0, self.find_segment_start(epoch))
        return max(0, epoch - epoch % self.state_interval_epochs - 1)

    def is_state_expiring(self, epoch: int, latest_epoch: int) -> bool:
        """Return whether `find_state_epoch` no longer selects the state of `epoch`."""
        is_old = latest_epoch - epoch > self.segment_epochs + self.state_interval_epochs
        return is_old and epoch % self.segment_epochs != 0

    def list_state_epochs(self, epoch: int) -> list[int]:
        """Return the stored states from which that of `epoch` follows within its segment, the nearest first.

        A state is stored at the start of each segment, and before each recent snapshot.
        """
        step, start = self.state_interval_epochs, max(0, self.find_segment_start(epoch))
        recent_epochs = range(epoch - (epoch + 1) % step, start, -step)
        return sorted({epoch - epoch % self.segment_epochs, *recent_epochs, start}, reverse=True)

    def is_snapshot_due(self, epoch: int, node_id: int) -> bool:
        index, remainder = divmod(epoch, self.state_interval_epochs)
        return remainder == 0 and (index - node_id // NODES_PER_COHORT) % self.snapshot_phase_count == 0

    def find_oldest_needed_snapshot(self, latest_epoch: int) -> int:
        """Return the latest epoch from which on every cohort has written a snapshot."""
        step = self.state_interval_epochs
        return max(0, latest_epoch // step - self.snapshot_phase_count + 1) * step

    def list_served_snapshots(self, state: ChainState, latest_epoch: int) -> list[int]:
        """Return the epochs of the retained snapshots that have many holders, the latest first."""
        phase_count, step = self.snapshot_phase_count, self.state_interval_epochs
        holder_counts = Counter(node_id // NODES_PER_COHORT % phase_count for node_id in state.registry)
        indices = range(latest_epoch // step, 0, -1)[: self.retained_snapshot_count * phase_count]
        min_count = min(NODES_PER_COHORT, max(holder_counts.values())) / 2
        return [index * step for index in indices if holder_counts[index % phase_count] >= min_count]

    def find_retention_start(self, latest_epoch: int) -> int:
        """Return the epoch after which no node has deleted a delta."""
        retained_count = int(RETAINED_DELTA_SNAPSHOTS * self.snapshot_bytes / self.delta_bytes)
        return max(0, self.find_segment_start(latest_epoch - retained_count))

    def has_extra_holders(self, node_count: int) -> bool:
        """Return whether the replicas alone could be fewer than `f + 1`."""
        return node_count > MAX_REPLICA_ONLY_NODE_COUNT
