"""Which states, snapshots and old epochs each node stores. It follows from the chain, so nodes know whom to ask."""

from loom_mesh.stored_runs.genesis_5.chain.config import RunConfig
from loom_mesh.stored_runs.genesis_5.chain.planner import Plan

SNAPSHOT_BYTES_PER_PARAMETER = 3.3
SNAPSHOT_WRITE_BYTES_PER_SECOND = 200e9 / 86_400  # A consumer SSD of 600 TBW lasts eight years.
SNAPSHOT_DISK_BYTES = 10e9
MIN_RETAINED_SNAPSHOT_COUNT = 2
MAX_RETAINED_SNAPSHOT_COUNT = 6
STATES_PER_SEGMENT = 8
SEGMENTS_PER_DRAW = 16  # They have the same extra holders, which need the download of only one state.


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

    def find_segment_start(self, epoch: int) -> int:
        """Return the epoch of the state that precedes the segment with the entry of `epoch`."""
        return (epoch - 1) // self.segment_epochs * self.segment_epochs

    def list_state_epochs(self, epoch: int) -> list[int]:
        """Return the stored states from which that of `epoch` follows within its segment, the nearest first.

        A state is stored at the start of each segment, and before each recent snapshot.
        """
        step, start = self.state_interval_epochs, max(0, self.find_segment_start(epoch))
        recent_epochs = range(epoch - (epoch + 1) % step, start, -step)
        return sorted({epoch - epoch % self.segment_epochs, *recent_epochs, start}, reverse=True)
