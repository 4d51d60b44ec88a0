"""Injects the scheduled faults, churn and replacements for banned hostile nodes."""

import random
from collections.abc import Callable

from loom_mesh.testbed.scenario import OutageKind
from loom_mesh.testbed.simulator.config import DiskState, Fault, FaultAction
from loom_mesh.testbed.simulator.host import Host
from loom_mesh.testbed.simulator.mesh import LEAVE_FLUSH_SECONDS, Mesh
from loom_mesh.testbed.simulator.scheduler import ProcessClock

BACKUP_AGE_SECONDS = 90.0  # An "old" disk is a copy from this long before the crash.
REPLENISH_INTERVAL_SECONDS = 10.0
DISK_STATES: tuple[DiskState, ...] = ("intact", "old", "empty")
OUTAGE_KINDS: dict[FaultAction, OutageKind] = {
    "partition": "partition",
    "drop_outbound": "partition",
    "pause": "suspension",
    "full_disk": "full_disk",
    "delay": "impairment",
}


class FaultInjector:
    def __init__(self, mesh: Mesh) -> None:
        self._mesh, self._config = mesh, mesh.config
        self._clock = ProcessClock(mesh.scheduler)
        self._random = random.Random(f"faults {mesh.config.seed}")
        self._departing_hosts: set[Host] = set()

    def start(self) -> None:
        for fault in self._config.faults:
            self.schedule_fault(fault)
        if self._config.churn_per_hour:
            self._schedule_departure(0.0)
        if self._config.replenish_hostile:
            self._replace_banned_hosts()

    def schedule_fault(self, fault: Fault) -> None:
        if fault.disk == "old":
            self._call_at(fault.start_seconds - BACKUP_AGE_SECONDS, lambda: self._back_up_disks(fault))
        if fault.action == "leave":
            self._call_at(fault.start_seconds - LEAVE_FLUSH_SECONDS, lambda: self._announce_departure(fault))
        self._call_at(fault.start_seconds, lambda: self._begin_fault(fault))
        if fault.duration_seconds is not None:
            self._call_at(fault.start_seconds + fault.duration_seconds, lambda: self._end_fault(fault))

    def _call_at(self, time: float, callback: Callable[[], object]) -> None:
        self._clock.call_later(time - self._clock.time(), callback)

    def _list_hosts(self, fault: Fault) -> list[Host]:
        hosts = self._mesh.hosts
        if not all(0 <= index < len(hosts) for index in fault.nodes):
            raise ValueError(f"{fault.nodes=} must be indices below the host count {len(hosts)}")
        return [hosts[index] for index in fault.nodes]

    def _back_up_disks(self, fault: Fault) -> None:
        for host in self._list_hosts(fault):
            host.backup = host.disk.copy()

    def _announce_departure(self, fault: Fault) -> None:
        for host in self._list_hosts(fault):
            self._mesh.announce_departure(host)

    def _begin_fault(self, fault: Fault) -> None:
        if kind := OUTAGE_KINDS.get(fault.action):
            names = [host.name for host in self._list_hosts(fault)]
            self._mesh.monitor.pauses.add_outage(self._clock.time(), fault, kind, names)
        if fault.action == "join":
            self._mesh.admit_host(fault.is_hostile)
        elif fault.action in ("partition", "drop_outbound", "delay"):
            self._mesh.network.add_fault(fault)
        for host in self._list_hosts(fault):
            if fault.action == "crash":
                self._mesh.stop_process(host)
            elif fault.action == "leave":
                self._mesh.stop_after_departure(host)
            elif fault.action == "full_disk":
                host.disk.is_full = True
            elif fault.action == "pause" and host.process:
                duration = float("inf") if fault.duration_seconds is None else fault.duration_seconds
                host.process.clock.resume_time = max(host.process.clock.resume_time, self._clock.time() + duration)

    def _end_fault(self, fault: Fault) -> None:
        self._mesh.monitor.pauses.remove_outage(self._clock.time(), fault)
        if fault.action in ("partition", "drop_outbound", "delay"):
            self._mesh.network.remove_fault(fault)
        for host in self._list_hosts(fault):
            if fault.action == "full_disk":
                host.disk.is_full = False
            elif fault.action in ("crash", "leave"):
                self._departing_hosts.discard(host)
                self._mesh.restart_process(host, fault.disk)

    def _schedule_departure(self, previous_time: float) -> None:
        """Departures form a Poisson process. Each is decided early enough to copy an old disk."""
        time = previous_time + self._random.expovariate(self._config.churn_per_hour * self._config.node_count / 3600)
        self._call_at(time - BACKUP_AGE_SECONDS, lambda: self._draw_departure(time))

    def _draw_departure(self, time: float) -> None:
        config, draw = self._config, self._random.random
        self._schedule_departure(time)
        candidates = [host for host in self._mesh.hosts if host.is_running and host not in self._departing_hosts]
        if not candidates:
            return
        host = self._random.choice(candidates)
        self._departing_hosts.add(host)
        downtime = config.churn_downtime_seconds * self._random.expovariate(1)
        is_crash, is_replaced = draw() < config.churn_crash_fraction, draw() < config.churn_replacement_fraction
        if is_replaced:
            self._call_at(time + downtime, lambda: self._mesh.admit_host(host.adversary is not None))
        duration, disk = None if is_replaced else downtime, self._random.choice(DISK_STATES)
        self.schedule_fault(Fault(time, "crash" if is_crash else "leave", (host.index,), duration, disk))

    def _replace_banned_hosts(self) -> None:
        cutoff_time = self._clock.time() - REPLENISH_INTERVAL_SECONDS  # All shards know the blocks up to this time.
        states = [item.state for item in self._mesh.monitor.chain.values() if item.time < cutoff_time][-1:]
        banned_keys = {state.accounts[node_id].identity.transport_key for state in states for node_id in state.banned}
        for host in list(self._mesh.hosts):
            if host.is_running and host not in self._departing_hosts and host.settings.key.transport_key in banned_keys:
                self._mesh.stop_process(host)
                self._mesh.admit_host(is_hostile=True)
        self._clock.call_later(REPLENISH_INTERVAL_SECONDS, self._replace_banned_hosts)
