"""Runs a scenario of `loom cluster run` in the simulator, on the same hosts and with the same timeline."""

from collections.abc import Iterable

from loom_mesh.testbed.checker.roofline import SNAPSHOT_BYTES_PER_PARAMETER
from loom_mesh.testbed.hosts import HostTable
from loom_mesh.testbed.scenario import DiskState, Scenario
from loom_mesh.testbed.simulator.config import Fault, SimulationConfig
from loom_mesh.testbed.simulator.host import Host
from loom_mesh.testbed.simulator.mesh import Mesh
from loom_mesh.testbed.simulator.network import PORT
from loom_mesh.testbed.timeline import ActiveFault, FaultTimeline

MAX_CHECKPOINT_BYTES = 2**26
PARAMETER_TOKENS_PER_SECOND = 1.5e10  # Of one core.


def convert_scenario(scenario: Scenario) -> SimulationConfig:
    hosts, defaults, parameter_count = HostTable(scenario), SimulationConfig(), scenario.model.parameter_count
    token_count = hosts.run_config.training.get_task_token_count(scenario.model)
    return SimulationConfig(
        scenario=scenario,
        seed=scenario.seed,
        node_count=scenario.node_count,
        epoch_count=scenario.duration_epochs,
        stall_seconds=hosts.stall_timeout_seconds + sum(fault.duration_seconds or 0 for fault in scenario.faults),
        run=hosts.run_config,
        checkpoint_bytes=min(MAX_CHECKPOINT_BYTES, int(SNAPSHOT_BYTES_PER_PARAMETER * parameter_count)),
        training_seconds=hosts.task_seconds or token_count * parameter_count / PARAMETER_TOKENS_PER_SECOND,
        jitter_seconds=defaults.jitter_seconds / scenario.time_compression,
        nat_timeout_seconds=scenario.network.nat_timeout_seconds,
    )


class SimulatedTimeline(FaultTimeline):
    def __init__(self, mesh: Mesh, hosts: HostTable) -> None:
        super().__init__(hosts, range(len(hosts.profiles)), 0.0)
        self._mesh, self._recorded_epoch = mesh, 0
        self._current_hosts = dict(enumerate(mesh.hosts))  # By slot.
        for slot, key_slot in enumerate(hosts.key_slots):
            if slot != key_slot:
                self._current_hosts[slot] = mesh.add_twin(self._current_hosts[key_slot])
        self._slots = {host.name: slot for slot, host in self._current_hosts.items()}
        self._partitions: dict[int, Fault] = {}  # By fault index.
        self.record_state(mesh.monitor.latest_state)

    def poll_mesh(self) -> None:
        monitor = self._mesh.monitor
        while self._recorded_epoch < monitor.latest_state.epoch:
            self._recorded_epoch += 1
            self.record_state(monitor.chain[self._recorded_epoch].state)
        self.inject_faults(self._mesh.scheduler.now, self._recorded_epoch)

    def _find_slot(self, name: str) -> int:
        return self._slots[name]

    def _get_name(self, slot: int) -> str:
        return self._current_hosts[slot].name

    def _list_hosts(self, slots: Iterable[int]) -> list[Host]:
        return [self._current_hosts[slot] for slot in sorted(slots) if slot in self._current_hosts]

    def _try_start_node(self, slot: int, disk: DiskState) -> bool:
        host = self._current_hosts.get(slot)
        if host and host.is_running:
            return False
        if disk == "new_identity":
            profile, port = self._hosts.profiles[slot], host.link.port + 1 if host else PORT
            self._current_hosts[slot] = host = self._mesh.add_host(profile, port)
            self._slots[host.name] = slot
            self._mesh.issue_ticket(host)
        if host:
            # The simulated disk has no file format, so a corrupt one is lost whole.
            self._mesh.restart_process(
                host, "empty" if disk == "corrupt" else "intact" if disk == "new_identity" else disk
            )
            self._apply_conditions(slot)
            for index, active in self._active_faults.items():
                if slot in active.slots and disk == "new_identity":
                    self._apply_outage(index, active, True)
        return True

    def _stop_nodes(self, slots: list[int], is_crash: bool) -> None:
        for host in self._list_hosts(slots):
            (self._mesh.stop_process if is_crash else self._mesh.request_leave)(host)

    def _back_up_disk(self, slot: int) -> None:
        for host in self._list_hosts([slot]):
            host.backup = host.disk.copy()

    def _apply_change(self, fault_index: int, active: ActiveFault, is_active: bool) -> None:
        self._apply_outage(fault_index, active, is_active)
        for slot in sorted(active.slots & self._current_hosts.keys()):
            self._apply_conditions(slot)

    def _apply_outage(self, fault_index: int, active: ActiveFault, is_active: bool) -> None:
        mesh, hosts, fault = self._mesh, self._list_hosts(active.slots), active.fault
        if partition := self._partitions.pop(fault_index, None):
            mesh.network.remove_fault(partition)
        if is_active and fault.is_partition:
            indices = tuple(host.index for host in hosts)
            partition = Fault(0, "partition" if fault.kind == "partition" else "drop_outbound", indices)
            self._partitions[fault_index] = partition
            mesh.network.add_fault(partition)
        if is_active and fault.outage_kind:
            names = [host.name for host in hosts]
            mesh.monitor.pauses.add_outage(mesh.scheduler.now, fault_index, fault.outage_kind, names)
        else:
            mesh.monitor.pauses.remove_outage(mesh.scheduler.now, fault_index)

    def _apply_conditions(self, slot: int) -> None:
        mesh, host, conditions = self._mesh, self._current_hosts[slot], self._get_conditions(slot)
        host.link.uplink_bytes_per_second, host.link.loss_rate = (
            conditions.uplink_bytes_per_second,
            conditions.loss_rate,
        )
        host.job_duration_factor, host.has_stalled_audits = conditions.slowdown, conditions.has_stalled_audits
        host.is_mirror_down = conditions.is_mirror_down
        addressing = host.profile.link.addressing.renumber_hosts(conditions.address_generation)
        if addressing != host.link.addressing:
            mesh.change_address(host, addressing)
        mesh.set_paused(host, conditions.is_paused)
