"""Disturbs an honest mesh at or near a bare quorum, and restarts or withdraws nodes while it is disturbed.

The invariant: after the last fault, a connected quorum finalizes within `MAX_RECOVERY_EPOCHS` usual epochs, however
long the faults have lasted, and so does each of the next blocks.
"""

import random

from loom_mesh.chain.departures import MIN_REGISTRY_SIZE
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.testbed.simulator.config import Fault, FaultAction, SimulationConfig
from loom_mesh.testbed.simulator.host import Host
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

FIRST_FAULT_EPOCH = 8
MAX_RECOVERY_EPOCHS = 40
CHECKED_BLOCK_COUNT = 4
FAULT_ACTIONS: tuple[FaultAction, ...] = ("drop_outbound", "drop_outbound", "partition", "delay", "full_disk")
MAX_FAULT_EPOCHS = (10, 60, 300)  # Each fault draws one, and then a duration up to it.
MAX_DELAY_EPOCHS = 4  # Of one datagram.


def draw_quorum_scenario(seed: int) -> SimulationConfig:
    generator = random.Random(f"bare quorum {seed}")
    node_count = generator.choice((4, 4, 4, 5, 6, 7, 7, 10, 13, 16))
    public_count = generator.choice((1, 1, 2, node_count))
    return create_small_config(
        {"pipeline_depth": generator.choice((1, 2, 2))},
        seed=seed,
        node_count=node_count,
        outbound_only_fraction=1 - public_count / node_count,
        symmetric_nat_fraction=generator.choice((0.0, 0.2)),
        loss_fraction=generator.choice((0.0, 0.01)),
        cpu_sigma=generator.choice((0.0, 0.5)),
    )


class QuorumFaultSimulation(Simulation):
    def __init__(self, config: SimulationConfig) -> None:
        super().__init__(config)
        self._generator = random.Random(f"quorum faults {config.seed}")
        self._crashed_hosts: list[Host] = []  # They stay down while the others form a quorum.
        self.epoch_seconds = 0.0  # The usual duration, as the nodes estimate it before the faults.

    def check_recovery(self) -> float:
        """Run the faults, and return the seconds from the end of the last one to the next finalization."""
        if not self.run_to_epoch(FIRST_FAULT_EPOCH):
            return 0.0
        self.epoch_seconds = max(host.process.core.local.timing.epoch_seconds for host in self.hosts if host.process)
        self._remove_spare_hosts()
        end_time = max(self._schedule_fault() for _ in range(self._generator.randint(1, 3)))
        self.advance_time(end_time - self.scheduler.now)
        block_seconds = [self._wait_for_block()]
        while len(block_seconds) < CHECKED_BLOCK_COUNT and not self._has_violation("recovery"):
            block_seconds.append(self._wait_for_block())
        self.monitor.record_end()
        return block_seconds[0]

    def _remove_spare_hosts(self) -> None:
        """Leave a quorum, or one node more. A public node remains, since no path can open without one."""
        spare_count = len(self.hosts) - compute_quorum(len(self.hosts)) - self._generator.choice((0, 0, 1))
        kept_host = self._generator.choice(self._list_public_hosts())
        self._crashed_hosts = self._generator.sample([host for host in self.hosts if host != kept_host], spare_count)
        for host in self._crashed_hosts:
            self.stop_process(host)

    def _schedule_fault(self) -> float:
        """Return the time at which it ends."""
        generator, hosts = self._generator, [host for host in self.hosts if host.is_running]
        start_time = self.scheduler.now + generator.uniform(0, 3) * self.epoch_seconds
        duration = generator.uniform(0, generator.choice(MAX_FAULT_EPOCHS)) * self.epoch_seconds
        # If all but one cannot send, that one can send but receives nothing.
        affected = generator.sample(hosts, generator.choice((1, len(hosts) - 1, generator.randint(1, len(hosts) - 1))))
        delay_seconds = generator.uniform(0, MAX_DELAY_EPOCHS) * self.epoch_seconds
        indices = tuple(host.index for host in affected)
        faults = [Fault(start_time, generator.choice(FAULT_ACTIONS), indices, duration, delay_seconds=delay_seconds)]
        if generator.random() < 0.5:
            host = generator.choice(generator.choice((hosts, self._list_public_hosts())))
            downtime = generator.uniform(0, 2) * self.epoch_seconds
            faults.append(Fault(start_time + generator.random() * duration, "crash", (host.index,), downtime))
        leavers = [host for host in hosts if host.link.is_outbound_only or len(self._list_public_hosts()) == len(hosts)]
        if generator.random() < 0.15 and leavers:
            faults.append(
                Fault(start_time + generator.random() * duration, "leave", (generator.choice(leavers).index,))
            )
        for fault in faults:
            self.monitor.record_event(self.hosts[fault.nodes[0]], "injected", {"fault": fault})
            self.faults.schedule_fault(fault)
        return max(fault.start_seconds + (fault.duration_seconds or 0) for fault in faults)

    def _wait_for_block(self) -> float:
        """Return the seconds until the next finalization, from the time at which a quorum runs."""
        state, start_time = self.monitor.latest_state, self.scheduler.now
        timeout_seconds = MAX_RECOVERY_EPOCHS * self.epoch_seconds
        if not self.run_until(lambda: self.monitor.latest_state is not state or self._lacks_quorum(), timeout_seconds):
            self.monitor.add_violation("recovery", f"epoch {state.epoch + 1} exceeded {timeout_seconds=:.0f}")
            self.run_to_epoch(state.epoch + 1)
        elif self.monitor.latest_state is state:
            for host in self._list_absent_hosts():
                self.start_process(host)
            return self._wait_for_block()
        return self.scheduler.now - start_time

    def _lacks_quorum(self) -> bool:
        """A departure can be finalized before the crashes are known."""
        node_count = len(self.monitor.latest_state.registry)
        return node_count - len(self._list_absent_hosts()) < compute_quorum(node_count)

    def _list_absent_hosts(self) -> list[Host]:
        """Return the registered hosts that may be down. A registry that cannot shrink releases its leavers."""
        state = self.monitor.latest_state
        return [
            host
            for host in self.hosts
            if not host.is_running and host.index in state.registry
            if host in self._crashed_hosts
            or len(state.registry) <= MIN_REGISTRY_SIZE
            or host.index in state.retained_leavers
        ]

    def _list_public_hosts(self) -> list[Host]:
        return [host for host in self.hosts if host.is_running and not host.link.is_outbound_only]

    def _has_violation(self, invariant: str) -> bool:
        return any(item.invariant == invariant for item in self.monitor.records.violations)
