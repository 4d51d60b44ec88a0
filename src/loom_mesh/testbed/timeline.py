"""Decides when a scenario's faults, churn and replacements of banned nodes happen, and to which slots."""

import collections
import itertools
import math
from abc import ABC, abstractmethod
from collections.abc import Collection
from typing import NamedTuple

from loom_mesh.chain.state import ChainState
from loom_mesh.testbed.churn import Departure, iterate_departures
from loom_mesh.testbed.hosts import HostTable
from loom_mesh.testbed.scenario import DiskState, Fault

OLD_DISK_AGE_SECONDS = 180.0  # In churn, before time compression. A fault restores the disk of half its epoch.


class ActiveFault(NamedTuple):
    fault: Fault
    slots: frozenset[int]
    end_time: float


class HostConditions(NamedTuple):
    """The combined effect of the faults on one slot."""

    is_paused: bool
    slowdown: float
    has_stalled_audits: bool
    is_mirror_down: bool
    uplink_bytes_per_second: float
    loss_rate: float
    address_generation: int


class FaultTimeline(ABC):
    """A subclass carries out the decisions on real processes or in the simulator."""

    def __init__(self, hosts: HostTable, local_slots: Collection[int], now: float) -> None:
        self.pending_faults = dict(enumerate(hosts.scenario.faults))
        self._hosts, self._scenario, self._local_slots = hosts, hosts.scenario, frozenset(local_slots)
        self._victims = {  # By fault index, once they are known.
            index: hosts.select_victims(index, hosts.list_started_slots(fault.at_epoch))
            for index, fault in self.pending_faults.items()
            if not (fault.is_on_leader or fault.role == "group")
        }
        self._backed_up_faults: set[int] = set()
        self._active_faults: dict[int, ActiveFault] = {}
        self._address_generations = collections.Counter[int]()
        self._return_times = dict.fromkeys(local_slots, -math.inf)  # Of the stopped slots.
        self._next_disks: dict[int, DiskState] = {}
        for slot in self._local_slots.intersection(itertools.chain(*hosts.joining_slots.values())):
            self._return_times[slot], self._next_disks[slot] = math.inf, "new_identity"
        self._banned_names: set[str] = set()
        self._departures = itertools.dropwhile(lambda item: item.time < now, iterate_departures(self._scenario))
        self._next_departure = next(self._departures, None)
        self._due_departures: collections.deque[Departure] = collections.deque()

    @abstractmethod
    def _find_slot(self, name: str) -> int: ...

    @abstractmethod
    def _get_name(self, slot: int) -> str:
        """Return the name of the latest identity on a local slot."""

    @abstractmethod
    def _try_start_node(self, slot: int, disk: DiskState) -> bool:
        """Return False while the previous process is still leaving."""

    @abstractmethod
    def _stop_nodes(self, slots: list[int], is_crash: bool) -> None: ...

    @abstractmethod
    def _back_up_disk(self, slot: int) -> None: ...

    @abstractmethod
    def _apply_change(self, fault_index: int, active: ActiveFault, is_active: bool) -> None:
        """Apply the partitions and the conditions of `active.slots`, and tell the checker."""

    @property
    def has_timed_fault(self) -> bool:
        return any(active.end_time < math.inf for active in self._active_faults.values())

    @property
    def has_lost_all_nodes(self) -> bool:
        return all(self._return_times.get(slot) == math.inf for slot in self._local_slots)

    def record_state(self, state: ChainState) -> None:
        """Take every finalized state, so that all machines choose the same victims."""
        assignment = state.assignments[0]
        for index, fault in self.pending_faults.items():
            if fault.at_epoch == state.epoch and index not in self._victims:
                node_ids = [assignment.get_leader(0)] if fault.is_on_leader else assignment.era.groups[0]
                names = [state.accounts[node_id].identity.name for node_id in node_ids if node_id in state.registry]
                self._victims[index] = self._hosts.select_victims(index, set(map(self._find_slot, names)))
        self._banned_names = {state.accounts[node_id].identity.name for node_id in state.banned}

    def skip_fault(self, fault_index: int) -> None:
        """Keep only the lasting effects of a fault that began before this machine restarted."""
        if fault := self.pending_faults.pop(fault_index, None):
            self._record_lasting_effects(fault, self._victims.get(fault_index, frozenset()))

    def inject_faults(self, now: float, epoch: int) -> None:
        self.end_faults(now)
        for index, fault in list(self.pending_faults.items()):
            if fault.disk == "old" and epoch >= fault.at_epoch // 2 and index not in self._backed_up_faults:
                self._backed_up_faults.add(index)
                for slot in self._victims.get(index, self._local_slots) & self._local_slots:
                    self._back_up_disk(slot)
            if epoch >= fault.at_epoch and index in self._victims:
                self._start_fault(index, now)
        self._apply_churn(now)
        self._replace_banned_nodes(now)
        for slot, return_time in list(self._return_times.items()):
            if now >= return_time and self._try_start_node(slot, self._next_disks.get(slot, "intact")):
                del self._return_times[slot]
                self._next_disks.pop(slot, None)

    def end_faults(self, now: float) -> None:
        """End the faults that expire by `now`."""
        for index, active in list(self._active_faults.items()):
            if now >= active.end_time:
                del self._active_faults[index]
                self._apply_change(index, active, False)

    def _get_conditions(self, slot: int) -> HostConditions:
        faults = collections.defaultdict(list)
        for active in self._active_faults.values():
            if slot in active.slots:
                faults[active.fault.kind].append(active.fault)
        profile, link_faults = self._hosts.profiles[slot], faults["degrade_link"]
        uplink_share = math.prod(fault.uplink_share for fault in link_faults)
        return HostConditions(
            is_paused="pause" in faults or "pause_leader" in faults,
            slowdown=profile.slowdown * math.prod(fault.slowdown for fault in faults["slow"]),
            has_stalled_audits="stall_audits" in faults,
            is_mirror_down="mirror_outage" in faults,
            uplink_bytes_per_second=profile.link.uplink_bytes_per_second * uplink_share,
            loss_rate=profile.link.loss_rate + sum(fault.loss_rate for fault in link_faults),
            address_generation=self._address_generations[slot],
        )

    def _record_lasting_effects(self, fault: Fault, slots: frozenset[int]) -> None:
        if fault.kind == "join":
            self._return_times.update(dict.fromkeys(sorted(slots & self._local_slots), -math.inf))
        elif fault.kind == "change_address":
            self._address_generations.update(slots)

    def _start_fault(self, index: int, now: float) -> None:
        fault, slots = self.pending_faults.pop(index), self._victims[index]
        self._active_faults[index] = active = ActiveFault(fault, slots, now + (fault.duration_seconds or math.inf))
        self._record_lasting_effects(fault, slots)
        if fault.kind in ("kill", "kill_leader", "leave"):
            self._schedule_return(slots, active.end_time, fault.disk, is_crash=fault.kind != "leave")
        self._apply_change(index, active, True)

    def _apply_churn(self, now: float) -> None:
        horizon = now + OLD_DISK_AGE_SECONDS / self._scenario.time_compression
        while (departure := self._next_departure) and departure.time <= horizon:
            self._next_departure = next(self._departures)
            if departure.slot in self._local_slots:
                self._due_departures.append(departure)
                if departure.disk == "old":
                    self._back_up_disk(departure.slot)
        while self._due_departures and self._due_departures[0].time <= now:
            departure = self._due_departures.popleft()
            self._schedule_return({departure.slot}, departure.return_time, departure.disk, departure.is_crash)

    def _replace_banned_nodes(self, now: float) -> None:
        for name in sorted(self._banned_names) if self._scenario.hostile.replenish else ():
            slot = self._find_slot(name)
            if slot in self._local_slots and self._hosts.profiles[slot].adversary and self._get_name(slot) == name:
                self._schedule_return({slot}, now, "new_identity", is_crash=True)
        self._banned_names = set()

    def _schedule_return(self, slots: Collection[int], return_time: float, disk: DiskState, is_crash: bool) -> None:
        """Stop the local ones of `slots` until `return_time`."""
        self._stop_nodes(local_slots := sorted(self._local_slots.intersection(slots)), is_crash)
        for slot in local_slots:
            self._return_times[slot] = max(self._return_times.get(slot, -math.inf), return_time)
            if self._next_disks.get(slot, "intact") == "intact" or disk == "new_identity":
                self._next_disks[slot] = disk
