"""Applies a scenario's fault timeline, churn and replenishment of hostile nodes to one machine's nodes."""

import collections
import itertools
import math
from typing import NamedTuple

from loom_mesh.testbed.checker.history import FaultChanged
from loom_mesh.testbed.cluster.churn import Departure, iterate_departures
from loom_mesh.testbed.cluster.node_image import NodeImage
from loom_mesh.testbed.cluster.observer import Observer
from loom_mesh.testbed.cluster.supervisor import Node, Supervisor
from loom_mesh.testbed.scenario import DiskState, Fault

OLD_DISK_AGE_SECONDS = 180.0  # In churn, before time compression. A fault restores the disk of half its epoch.


class _ActiveFault(NamedTuple):
    fault: Fault
    slots: frozenset[int]
    end_time: float


class FaultInjector:
    def __init__(self, image: NodeImage, supervisor: Supervisor, observer: Observer) -> None:
        self._image, self._supervisor, self._observer = image, supervisor, observer
        self._scenario, self._history = image.population.scenario, image.history
        self.pending_faults = dict(enumerate(self._scenario.faults))
        self._backed_up_faults: set[int] = set()
        self._active_faults: dict[int, _ActiveFault] = {}
        self._return_times = dict.fromkeys(supervisor.nodes, -math.inf)
        now = self._history.get_time()
        self._departures = itertools.dropwhile(lambda item: item.time < now, iterate_departures(self._scenario))
        self._next_departure = next(self._departures, None)
        self._due_departures: collections.deque[Departure] = collections.deque()
        self._apply_conditions()

    @property
    def has_timed_fault(self) -> bool:
        return any(active.end_time < math.inf for active in self._active_faults.values())

    @property
    def has_lost_all_nodes(self) -> bool:
        return min(self._return_times.values()) == math.inf

    def inject_faults(self, epoch: int) -> None:
        now = self._history.get_time()
        self.end_faults(now)
        for index, fault in list(self.pending_faults.items()):
            if fault.disk == "old" and epoch >= fault.at_epoch // 2 and index not in self._backed_up_faults:
                self._backed_up_faults.add(index)
                slots = self._select_slots(index, fault)
                for node in self._list_nodes(slots or frozenset(self._supervisor.nodes)):
                    self._supervisor.back_up_disk(node)
            if epoch >= fault.at_epoch and (slots := self._select_slots(index, fault)) is not None:
                self._start_fault(index, _ActiveFault(fault, slots, now + (fault.duration_seconds or math.inf)))
        self._apply_churn(now)
        if self._scenario.hostile.replenish:
            state = self._observer.state
            banned = {state.accounts[node_id].identity.name for node_id in state.banned}
            nodes = [node for node in self._supervisor.nodes.values() if node.is_hostile and node.name in banned]
            self._stop_nodes(nodes, now, "new_identity")
        for node in self._supervisor.reap_exited_nodes():
            self._return_times[node.slot] = math.inf
        paused = self._get_affected_slots("pause") | self._get_affected_slots("pause_leader")
        for node in self._supervisor.nodes.values():
            if node.process is None and now >= self._return_times[node.slot]:
                self._supervisor.start_node(node, self._observer.state)
            self._supervisor.set_paused(node, node.slot in paused)

    def end_faults(self, now: float) -> None:
        """End the faults that expire by `now`."""
        for index, active in list(self._active_faults.items()):
            if now >= active.end_time:
                del self._active_faults[index]
                self._history.append_observation(FaultChanged(self._history.get_time(), index, False, ()))
                self._apply_conditions()

    def _select_slots(self, index: int, fault: Fault) -> frozenset[int] | None:
        """Return None while the observer does not know the leader."""
        if fault.kind in ("kill_leader", "pause_leader"):
            name = self._observer.leader_names.get(fault.at_epoch + 1)
            return None if name is None else frozenset([self._image.population.parse_slot(name)])
        total_count = self._scenario.node_count
        default_count = total_count // 2 if fault.is_partition else 1
        node_count = fault.node_count or (default_count if fault.share is None else round(fault.share * total_count))
        return frozenset(self._image.population.sample_slots(node_count, "fault", index))

    def _list_nodes(self, slots: frozenset[int]) -> list[Node]:
        return [node for slot, node in self._supervisor.nodes.items() if slot in slots]

    def _get_affected_slots(self, kind: str) -> set[int]:
        return {slot for active in self._active_faults.values() if active.fault.kind == kind for slot in active.slots}

    def _start_fault(self, index: int, active: _ActiveFault) -> None:
        del self.pending_faults[index]
        self._active_faults[index] = active
        self._apply_conditions()
        if active.fault.kind in ("kill", "kill_leader"):
            self._stop_nodes(self._list_nodes(active.slots), active.end_time, active.fault.disk)
        change = FaultChanged(self._history.get_time(), index, True, tuple(sorted(active.slots)))
        self._history.append_observation(change)

    def _apply_conditions(self) -> None:
        """Derive the partition masks and processor speeds from all active faults, which may overlap."""
        image, stalled = self._image, self._get_affected_slots("stall_audits")
        partitions = [active for active in self._active_faults.values() if active.fault.is_partition]
        image.network.state.set_partitions([(item.slots, item.fault.kind == "partition") for item in partitions])
        slow_faults = [active for active in self._active_faults.values() if active.fault.kind == "slow"]
        for slot in self._supervisor.nodes:
            slowdown = math.prod(active.fault.slowdown for active in slow_faults if slot in active.slots)
            image.slowdowns[slot] = slowdown * image.population.draw_slowdown(slot)
            image.audit_stalls[slot] = slot in stalled

    def _apply_churn(self, now: float) -> None:
        horizon = now + OLD_DISK_AGE_SECONDS / self._scenario.time_compression
        while (departure := self._next_departure) and departure.time <= horizon:
            self._next_departure = next(self._departures)
            if node := self._supervisor.nodes.get(departure.slot):
                self._due_departures.append(departure)
                if departure.disk == "old":
                    self._supervisor.back_up_disk(node)
        while self._due_departures and self._due_departures[0].time <= now:
            departure = self._due_departures.popleft()
            node = self._supervisor.nodes[departure.slot]
            self._stop_nodes([node], departure.return_time, departure.disk, departure.is_crash)

    def _stop_nodes(self, nodes: list[Node], return_time: float, disk: DiskState, is_crash: bool = True) -> None:
        if is_crash:
            self._supervisor.kill_nodes(nodes)
        for node in nodes:
            self._supervisor.request_leave(node)
            self._return_times[node.slot] = max(self._return_times[node.slot], return_time)
            if node.next_disk == "intact" or disk == "new_identity":
                node.next_disk = disk
