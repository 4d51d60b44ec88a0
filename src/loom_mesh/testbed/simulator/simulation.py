"""Runs a simulated mesh with its faults, and checks liveness."""

from collections.abc import Callable

from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.faults import FaultInjector
from loom_mesh.testbed.simulator.host import Host
from loom_mesh.testbed.simulator.mesh import Mesh
from loom_mesh.testbed.simulator.timeline import SimulatedTimeline

POLLS_PER_EPOCH = 20


class Simulation(Mesh):
    def __init__(self, config: SimulationConfig, shard_index: int = 0) -> None:
        super().__init__(config, shard_index)
        self.timeline = SimulatedTimeline(self, self.host_table) if self.host_table else None
        for host in () if self.timeline else self.hosts:
            self.start_process(host)
        self._stalled_epoch = -1
        self.faults = FaultInjector(self)
        self.faults.start()

    def advance_time(self, seconds: float) -> None:
        if self.timeline:
            self.timeline.poll_mesh()
        self.scheduler.advance_time(seconds)

    def run_until(self, is_done: Callable[[], object], timeout_seconds: float | None = None) -> bool:
        """Advance time until `is_done()`. Return False after `timeout_seconds`, by default `config.stall_seconds`."""
        deadline = self.scheduler.now + (self.config.stall_seconds if timeout_seconds is None else timeout_seconds)
        try:
            while not is_done():
                if self.scheduler.now >= deadline:
                    return False
                self.advance_time(self.genesis.plan.roofline_epoch_seconds / POLLS_PER_EPOCH)
        except Exception as error:
            error.add_note(f"seed={self.config.seed} virtual_time={self.scheduler.now:.3f}")
            raise
        return True

    def run_to_epoch(self, epoch: int) -> bool:
        """Advance time until an honest node has finalized `epoch`. A stall is a liveness violation."""
        monitor = self.monitor
        while (state := monitor.latest_state).epoch < epoch:
            if self._stalled_epoch == state.epoch:
                return False
            if not self.run_until(lambda: monitor.latest_state is not state):
                self._stalled_epoch = state.epoch
                monitor.add_violation("liveness", f"epoch {state.epoch + 1} exceeded {self.config.stall_seconds=}")
                return False
        return True

    def get_credit(self, host: Host) -> int:
        state = self.monitor.latest_state
        node_id = state.find_node_id(host.settings.key.transport_key)
        return 0 if node_id is None else state.credits[node_id]

    def list_lagging_hosts(self, epoch: int) -> list[int]:
        """Return the running honest hosts that have not finalized `epoch` or are not registered."""
        return [
            host.index
            for host in self.hosts
            if host.process and not host.adversary
            for state in [host.process.core.tip.state]
            if state.epoch < epoch or state.find_node_id(host.settings.key.transport_key) not in state.registry
        ]


def run_simulation(config: SimulationConfig) -> Simulation:
    simulation = Simulation(config)
    simulation.run_to_epoch(config.epoch_count)
    return simulation
