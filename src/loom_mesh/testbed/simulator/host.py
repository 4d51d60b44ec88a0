"""One simulated machine: its link, its disk and the node process that currently runs on it."""

import functools
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from loom_mesh.network.endpoint import Endpoint
from loom_mesh.node.core import NodeCore
from loom_mesh.node.environment import NodeSettings
from loom_mesh.storage.interface import StorageError
from loom_mesh.storage.memory import MemoryStore
from loom_mesh.stored_runs.interface import RunReader
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.hosts import HostProfile
from loom_mesh.testbed.simulator.jobs import VirtualJobRunner
from loom_mesh.testbed.simulator.network import Link
from loom_mesh.testbed.simulator.scheduler import ProcessClock


@functools.lru_cache(maxsize=2**12)
def _intern_bytes(value: bytes) -> bytes:
    """Return one shared object for equal values, because all disks of a mesh hold nearly the same data."""
    return value


class VirtualDisk(MemoryStore):
    is_full = False

    def restore_backup(self, backup: MemoryStore) -> None:
        contents = backup.copy()
        self.records, self.blobs, self.snapshots = contents.records, contents.blobs, contents.snapshots

    def write_batch(self, records: Mapping[str, bytes], blobs: Iterable[bytes] = ()) -> None:
        self._check_free_space()
        super().write_batch({key: _intern_bytes(value) for key, value in records.items()}, map(_intern_bytes, blobs))

    def write_snapshot(self, epoch: int, blobs: Iterable[bytes]) -> None:
        self._check_free_space()
        super().write_snapshot(epoch, map(_intern_bytes, blobs))

    def _check_free_space(self) -> None:
        if self.is_full:
            raise StorageError("the simulated disk is full")


@dataclass(frozen=True)
class Process:
    clock: ProcessClock
    endpoint: Endpoint
    jobs: VirtualJobRunner
    core: NodeCore


@dataclass(eq=False)
class Host:
    index: int  # Equal to the node id for the hosts of the genesis.
    settings: NodeSettings
    profile: HostProfile  # The initial values of the next three fields.
    link: Link
    job_duration_factor: float
    adversary: AdversaryConfig | None
    disk: VirtualDisk = field(default_factory=VirtualDisk)
    backup: MemoryStore = field(default_factory=MemoryStore)  # What an "old" disk holds.
    retired_archives: dict[bytes, RunReader] = field(default_factory=dict)  # By run id.
    has_stalled_audits: bool = False
    is_mirror_down: bool = False
    start_count: int = 0
    is_leaving: bool = False  # It has ever announced a departure.
    is_running: bool = False
    process: Process | None = None  # Also None if another shard runs it.

    @property
    def name(self) -> str:
        """The name of its identity, unless it is the second host of a key."""
        return f"node{self.index}"

    @property
    def is_deviating(self) -> bool:
        return bool(self.adversary and self.adversary.behaviors)
