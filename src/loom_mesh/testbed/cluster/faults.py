"""Applies a scenario's timeline to one machine's node processes."""

from loom_mesh.testbed.checker.history import FaultChanged
from loom_mesh.testbed.cluster.node_image import NodeImage
from loom_mesh.testbed.cluster.observer import Observer
from loom_mesh.testbed.cluster.supervisor import Supervisor
from loom_mesh.testbed.scenario import DiskState
from loom_mesh.testbed.timeline import ActiveFault, FaultTimeline


class FaultInjector(FaultTimeline):
    def __init__(self, image: NodeImage, supervisor: Supervisor, observer: Observer) -> None:
        super().__init__(image.population, supervisor.nodes, image.history.get_time())
        self._image, self._supervisor, self._observer = image, supervisor, observer
        self.record_state(observer.state)
        observer.on_state = self.record_state

    def apply_conditions(self) -> None:
        """Derive the partition masks, links and processor speeds from all active faults, which may overlap."""
        image, state = self._image, self._image.network.state
        partitions = [active for active in self._active_faults.values() if active.fault.is_partition]
        state.set_partitions([(item.slots, item.fault.kind == "partition") for item in partitions])
        for slot in range(len(self._hosts.profiles)):
            conditions = self._get_conditions(slot)
            image.slowdowns[slot], image.audit_stalls[slot] = conditions.slowdown, conditions.has_stalled_audits
            image.mirror_outages[slot] = conditions.is_mirror_down
            state.uplink_rates[slot], state.loss_rates[slot] = conditions.uplink_bytes_per_second, conditions.loss_rate
            image.network.set_address_generation(slot, conditions.address_generation)
            if node := self._supervisor.nodes.get(slot):
                self._supervisor.set_paused(node, conditions.is_paused)

    def _find_slot(self, name: str) -> int:
        return self._image.population.parse_slot(name)

    def _get_name(self, slot: int) -> str:
        return self._supervisor.nodes[slot].name

    def _try_start_node(self, slot: int, disk: DiskState) -> bool:
        if (node := self._supervisor.nodes[slot]).process:
            return False
        self._supervisor.start_node(node, disk, self._observer.state)
        self._supervisor.set_paused(node, self._get_conditions(slot).is_paused)
        return True

    def _stop_nodes(self, slots: list[int], is_crash: bool) -> None:
        nodes = [self._supervisor.nodes[slot] for slot in slots]
        if is_crash:
            self._supervisor.kill_nodes(nodes)
        for node in nodes:
            self._supervisor.request_leave(node)

    def _back_up_disk(self, slot: int) -> None:
        self._supervisor.back_up_disk(self._supervisor.nodes[slot])

    def _apply_change(self, fault_index: int, active: ActiveFault, is_active: bool) -> None:
        """The recorded interval of a fault lies within the one in which it is enforced."""
        history, end_time = self._image.history, self._image.history.get_time()
        self.apply_conditions()
        time, slots = (history.get_time(), tuple(sorted(active.slots))) if is_active else (end_time, ())
        history.append_observation(FaultChanged(time, fault_index, is_active, slots))

    def inject_faults(self, now: float, epoch: int) -> None:
        for node in self._supervisor.reap_exited_nodes():
            self._return_times[node.slot] = float("inf")
        super().inject_faults(now, epoch)
