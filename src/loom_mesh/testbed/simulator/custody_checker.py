"""Checks on the hosts' disks that no departure or deletion leaves an epoch with too few holders."""

import itertools
from collections.abc import Callable

from loom_mesh.chain.records import LedgerEntry, list_part_digests
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.storage.layout import REPLICA_COUNT, StorageLayout
from loom_mesh.testbed.simulator.host import Host

FINALIZATION_LAG_EPOCHS = 1
RETURN_NOTICE_EPOCHS = 12  # A leaver learns within this time that another one has restarted and stays.


class CustodyChecker:
    """A crashed host still counts as a holder, and so does one that has lost its disk: only crashes may lose data."""

    def __init__(self, layout: StorageLayout, hosts: list[Host], add_violation: Callable[[str, str], None]) -> None:
        self._layout, self._hosts, self._add_violation = layout, hosts, add_violation
        self._digests: dict[int, set[bytes]] = {}  # Of each epoch's delta.
        self._leavers: dict[Host, tuple[int, ChainState]] = {}  # With the start count and state at the announcement.
        self._concurrent_leavers: dict[Host, set[Host]] = {}
        self._return_epochs: dict[Host, int] = {}  # The first epoch after each former leaver's restart.
        self.hosts_with_lost_disks: set[Host] = set()

    def add_entry(self, entry: LedgerEntry) -> None:
        self._digests[entry.block.epoch] = set(list_part_digests(entry.manifest))
        for host in self._leavers:
            if not self._is_leaver(host):
                self._return_epochs.setdefault(host, entry.block.epoch)

    def record_announcement(self, host: Host, state: ChainState) -> None:
        if not self._is_leaver(host):
            self._concurrent_leavers[host] = {
                other for other in self._leavers if other.is_running and self._is_leaver(other)
            }
            for other in self._concurrent_leavers[host]:
                self._concurrent_leavers[other].add(host)
            self._leavers[host] = host.start_count, state
            self._return_epochs.pop(host, None)

    def check_exit(self, host: Host, state: ChainState) -> None:
        """While a quorum runs, it may still be finalizing the latest epochs. A later exit checks those."""
        running = (other for other in self._hosts if other.is_running and other is not host)
        voter_count = sum(state.find_node_id(other.settings.key.transport_key) in state.registry for other in running)
        announced = self._leavers[host][1]
        lag_epochs = FINALIZATION_LAG_EPOCHS * (voter_count >= compute_quorum(len(state.registry)))
        for checked, last_epoch in ((announced, announced.epoch), (state, state.epoch - lag_epochs)):
            for epochs in self._layout.list_segments(last_epoch):
                self._check_segment(f"the exit of host {host.index}", host, checked, epochs, is_deleted=False)

    def check_deletion(self, host: Host, state: ChainState, first_epoch: int) -> None:
        epochs = range(first_epoch, first_epoch + self._layout.segment_epochs)
        self._check_segment(f"a deletion by host {host.index}", host, state, epochs, is_deleted=True)

    def _is_leaver(self, host: Host) -> bool:
        return host in self._leavers and self._leavers[host][0] == host.start_count

    def _has_just_returned(self, host: Host) -> bool:
        return host not in self._return_epochs or self._return_epochs[host] + RETURN_NOTICE_EPOCHS not in self._digests

    def _check_segment(self, cause: str, host: Host, state: ChainState, epochs: range, is_deleted: bool) -> None:
        others = [other for other in self._hosts if other is not host]
        excluded = set(filter(self._has_just_returned, self._concurrent_leavers[host])) if self._is_leaver(host) else ()
        staying = (other for other in others if other.is_running and not (self._is_leaver(other) or other in excluded))
        remaining_count = sum(
            state.find_node_id(other.settings.key.transport_key) in state.registry for other in staying
        )
        # A host behind NAT may reach only a few public ones.
        min_count = min((remaining_count + 2) // 3, 1 if host.link.is_outbound_only else REPLICA_COUNT // 3 + 1)
        min_count -= len(self.hosts_with_lost_disks - {host})
        disks = [other.disk for other in others if other.is_running or not self._is_leaver(other)]
        for epoch in itertools.takewhile(lambda epoch: f"entry/{epoch}" in host.disk.records, epochs):
            digests = self._digests[epoch] if self._digests[epoch] <= host.disk.blobs.keys() else set()
            holder_count = sum(f"entry/{epoch}" in disk.records and digests <= disk.blobs.keys() for disk in disks)
            if holder_count < min_count and (digests or not is_deleted):
                self._add_violation("custody", f"after {cause}, epoch {epoch} has {holder_count=} of {min_count=}")
                return
