"""Downloads every epoch from this machine's part of the `f + 1` nodes that P1 requires.

A request for a block that a node lacks makes it fetch that through the capped mesh, which takes seconds per epoch. So
all disks are read first, and nodes restore epochs only if the disks of all machines together hold too few copies.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import msgspec

from loom_mesh.api.views import CheckpointView
from loom_mesh.chain.records import LedgerEntry, hash_block, list_part_digests
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.testbed.checker.history import HistoryFile, HoldingsProbed
from loom_mesh.testbed.cluster.batch_client import fetch_bodies
from loom_mesh.testbed.cluster.observer import Observer
from loom_mesh.testbed.cluster.supervisor import Node, Supervisor
from loom_mesh.testbed.emulation.processes import open_fork_pool

DISK_TIMEOUT_SECONDS = 60.0
RESTORATION_TIMEOUT_SECONDS = 600.0
MAX_RESTORING_NODE_COUNT = 64
BATCH_EPOCHS = 4
PROBES_PER_CORE = 2  # A probe and its node wait for each other.


class _Disk(NamedTuple):
    stored_epochs: list[int]
    finalized_epoch: int  # 0 if the node did not answer.


class HoldingsProbe:
    def __init__(self, observer: Observer, supervisor: Supervisor, history: HistoryFile, server_count: int) -> None:
        """Each epoch is downloaded from up to `server_count` registered honest nodes."""
        self._observer, self._history, self.server_count, state = observer, history, server_count, observer.state
        registered = {state.accounts[node_id].identity.name for node_id in state.registry}
        nodes = [node for node in supervisor.list_honest_nodes() if node.name in registered]
        self._nodes = sorted(nodes, key=lambda node: (node.store_epoch, node.start_epoch))
        self._missing_counts = dict.fromkeys(range(1, state.epoch + 1), server_count)
        self._disks: list[_Disk] = []  # By index in `_nodes`.

    def count_min_copies(self) -> int:
        return self.server_count - max(self._missing_counts.values(), default=0)

    def find_largest_holder(self) -> Node | None:
        """Return the node that stores the most epochs, of those that were probed."""
        pairs = zip(self._nodes, self._disks, strict=False)
        return max(pairs, key=lambda pair: len(pair[1].stored_epochs), default=(None,))[0]

    def probe_disks(self, core_count: int, max_node_count: int | None = None) -> None:
        """Continue with the next nodes until every epoch has enough copies. The oldest stores are first."""
        with open_fork_pool(self, min(PROBES_PER_CORE * core_count, max_node_count or len(self._nodes) + 1)) as submit:
            while indices := range(len(self._nodes))[len(self._disks) : max_node_count]:
                epochs = [epoch for epoch, count in self._missing_counts.items() if count]
                batch = indices[: self.server_count - self.count_min_copies() or None]
                for future in [submit(HoldingsProbe._probe_disk, index, epochs) for index in batch]:
                    self._disks.append(future.result())
                    self._count_copies(self._disks[-1].stored_epochs)

    def record_holdings(self, needs_restorations: bool) -> None:
        """Call after `probe_disks`."""
        requests: list[list[int]] = []
        for disk in self._disks:
            epochs = set(range(1, disk.finalized_epoch + 1)).difference(disk.stored_epochs)
            requests.append(sorted(filter(self._missing_counts.get, epochs)) if needs_restorations else [])
            self._count_copies(requests[-1])
        # A node limits the time that it spends on restoring. The threads end before the launcher forks again.
        with ThreadPoolExecutor(MAX_RESTORING_NODE_COUNT) as pool:
            restorations = list(pool.map(self._request_restorations, self._nodes, requests))
        for node, disk, requested, restored in zip(self._nodes, self._disks, requests, restorations, strict=True):
            unrestored_epoch = next(iter(requested[len(restored) :]), None)
            ranges, now = (_build_ranges(disk.stored_epochs), _build_ranges(restored)), self._history.get_time()
            self._history.append_observation(HoldingsProbed(now, node.name, *ranges, unrestored_epoch))

    def _count_copies(self, epochs: list[int]) -> None:
        self._missing_counts.update({epoch: max(0, self._missing_counts[epoch] - 1) for epoch in epochs})

    def _probe_disk(self, index: int, epochs: list[int]) -> _Disk:
        """Find those of `epochs` whose block and delta the node stores.

        A node that stores a delta has its block. An epoch without a delta is requested if the next one is stored.
        """
        observer, node, stored_epochs, is_stored = self._observer, self._nodes[index], list[int](), True
        status = observer.fetch_status(node, DISK_TIMEOUT_SECONDS)
        for end in range(len(epochs), 0, -BATCH_EPOCHS):
            entries = [observer.read_entry(epoch) for epoch in reversed(epochs[max(0, end - BATCH_EPOCHS) : end])]
            if is_stored and self._are_all_stored(node, entries):
                stored_epochs += [entry.block.epoch for entry in entries]
                continue
            for entry in entries:
                if entry.manifest:
                    is_stored = self._are_deltas_stored(node, [entry])
                if is_stored := is_stored and observer.is_block_served(node, entry, DISK_TIMEOUT_SECONDS):
                    stored_epochs.append(entry.block.epoch)
        return _Disk(stored_epochs[::-1], status.finalized_epoch if status else 0)

    def _fetch_bodies(self, node: Node, paths: list[str]) -> list[bytes] | None:
        try:
            with self._observer.connect_node(node) as url:
                return fetch_bodies(url, paths, DISK_TIMEOUT_SECONDS)
        except OSError:
            return None

    def _are_deltas_stored(self, node: Node, entries: list[LedgerEntry]) -> bool:
        digests = [digest for entry in entries for digest in list_part_digests(entry.manifest)]
        parts = self._fetch_bodies(node, [f"/v1/blobs/{digest.hex()}" for digest in digests])
        return parts is not None and list(map(hash_bytes, parts)) == digests

    def _are_all_stored(self, node: Node, entries: list[LedgerEntry]) -> bool:
        if not self._are_deltas_stored(node, entries):
            return False
        bodies = self._fetch_bodies(node, [f"/v1/checkpoints/{entry.block.epoch}" for entry in entries])
        try:
            hashes = [msgspec.json.decode(body, type=CheckpointView).hash for body in bodies or ()]
        except msgspec.DecodeError:
            return False
        return hashes == [hash_block(entry.block).hex() for entry in entries]

    def _request_restorations(self, node: Node, epochs: list[int]) -> list[int]:
        """Return those of `epochs` that `node` delivered before its first failure."""

        def is_delivered(epoch: int) -> bool:
            entry, route = self._observer.read_entry(epoch), f"/v1/checkpoints/{epoch}/parts"
            return self._observer.is_block_served(node, entry, RESTORATION_TIMEOUT_SECONDS) and bool(
                self._observer.probe_delta(node, entry, route, RESTORATION_TIMEOUT_SECONDS)
            )

        return list(itertools.takewhile(is_delivered, epochs))


def _build_ranges(epochs: list[int]) -> tuple[tuple[int, int], ...]:
    runs = (list(run) for _, run in itertools.groupby(enumerate(epochs), key=lambda pair: pair[1] - pair[0]))
    return tuple((run[0][1], run[-1][1]) for run in runs)
