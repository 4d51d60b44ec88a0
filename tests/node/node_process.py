"""Runs the node in the data directory given as the argument, with a learner that hashes instead of training."""

import asyncio
import sys
from pathlib import Path

from loom_mesh.node.core import NodeCore
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import read_genesis
from loom_mesh.node.options import NodeOptions
from loom_mesh.node.runtime import NodeComponents, run_node
from loom_mesh.testbed.simulator.modelled_learner import HashLearner


class ConstantLossLearner(HashLearner):
    def get_weights(self, checkpoint):
        return {}

    def compute_validation_loss(self, weights, sequence_count=0):
        return 3.0


class DamagingCore(NodeCore):
    """The store reports damage in the process's first departure."""

    has_failed = False

    def leave_mesh(self):
        self.archive.store.is_corrupt, DamagingCore.has_failed = not self.has_failed, True
        super().leave_mesh()
        self.outbox.record_event("departure_started")
        self.apply_effects()


class UnreadableEntryCore(NodeCore):
    """The process's first departure reads an entry whose checksum fails."""

    has_failed = False

    def leave_mesh(self):
        if not self.has_failed:
            UnreadableEntryCore.has_failed = True
            asyncio.get_running_loop().call_soon(self.archive.read_entry, 10**6)
        super().leave_mesh()


if __name__ == "__main__":
    options = NodeOptions(
        Path(sys.argv[1]), api_address=("127.0.0.1", 0), loss_interval_epochs=int("--evaluate" in sys.argv)
    )
    genesis = read_genesis(DataDirectory(options.data_directory))
    cores = {"--damage-on-departure": DamagingCore, "--unreadable-entry": UnreadableEntryCore}
    create_core = cores.get(sys.argv[-1], NodeCore)
    run_node(options, NodeComponents(learner=ConstantLossLearner(20_000), create_core=create_core))
