"""Runs one machine's share of a scenario. The launcher has one thread, so that it can fork at any time."""

import contextlib
import gc
import math
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from loom_mesh.exact.machine_limits import count_usable_cores
from loom_mesh.network.interface import Address
from loom_mesh.testbed.checker.history import (
    AnyObservation,
    EntryFetched,
    FaultChanged,
    Finalized,
    HistoryFile,
    LossMeasured,
    MachineStarted,
    NodeLoaded,
    NodeStarted,
    NodeStopped,
)
from loom_mesh.testbed.checker.report import Report
from loom_mesh.testbed.cluster.faults import FaultInjector
from loom_mesh.testbed.cluster.final_checks.inspection import Inspection
from loom_mesh.testbed.cluster.live_log import LiveLog
from loom_mesh.testbed.cluster.node_image import NodeImage
from loom_mesh.testbed.cluster.observer import Observer
from loom_mesh.testbed.cluster.population import Population
from loom_mesh.testbed.cluster.supervisor import Node, Supervisor
from loom_mesh.testbed.cluster.target_loss import awaits_only_audits, request_end_of_training
from loom_mesh.testbed.emulation.network import EmulatedNetwork
from loom_mesh.testbed.emulation.tunnel import Phase
from loom_mesh.testbed.scenario import Scenario

POLL_INTERVAL_SECONDS = 0.05
LOGGED_STATUS_COUNT = 4
MIN_SETTLED_SHARE = 0.85
RESULT_DIRECTORY_NAME = "shared-results"


@dataclass(frozen=True)
class LaunchOptions:
    output_directory: Path
    node_directory: Path | None = None  # By default `output_directory / "nodes"`.
    hosts: tuple[Address, ...] = ()  # The tunnel address of every machine. Empty on a single machine.
    machine_index: int = 0
    start_timeout_seconds: float = 300.0  # For the other machines to load.
    resume: bool = False  # Continue after this machine failed.
    core_count: int | None = None  # For the report and the final replay. By default all usable cores.
    log: Callable[[str], object] = lambda text: None
    on_epoch: Callable[["Launcher"], object] = lambda launcher: launcher.log.log_epoch()
    is_stop_requested: Callable[[], bool] = lambda: False  # Ends the run early on all machines, and checks it.


def run_machine(scenario: Scenario, options: LaunchOptions) -> Report | None:
    """Run this machine's nodes to the end of the scenario, and leave their history in `output_directory`.

    The first of several machines also collects the other histories, and returns the report.
    """
    node_directory = options.node_directory or options.output_directory / "nodes"
    _validate_options(scenario, options, node_directory)
    population = Population(scenario)
    run_id, hosts, index = population.genesis.run_id, options.hosts, options.machine_index
    core_count = options.core_count or count_usable_cores()
    with contextlib.ExitStack() as stack:
        links = [profile.link for profile in population.profiles]
        network = EmulatedNetwork(scenario.network, links, run_id, hosts, index)
        stack.callback(network.close)
        options.output_directory.mkdir(parents=True, exist_ok=True)
        history = stack.enter_context(contextlib.closing(HistoryFile(options.output_directory, index)))
        options.log("Loading the model and compiling its kernels")
        image = stack.enter_context(contextlib.closing(NodeImage(population, network, history)))
        supervisor = stack.enter_context(contextlib.closing(Supervisor(image, node_directory, options.resume)))
        gc.collect()
        gc.freeze()  # A collection in a child would otherwise write to, and so copy, every shared page.
        stack.callback(gc.unfreeze)
        image.start_result_service(node_directory / f"{RESULT_DIRECTORY_NAME}-{index}", core_count)
        report = Launcher(image, supervisor, options, core_count).run_scenario()
    history.compress_file()
    return report


def _validate_options(scenario: Scenario, options: LaunchOptions, node_directory: Path) -> None:
    machine_count = max(1, len(options.hosts))
    if not 0 <= options.machine_index < machine_count:
        raise ValueError(f"machine_index={options.machine_index} must be between 0 and {machine_count - 1}")
    if machine_count > scenario.node_count or len(set(options.hosts)) < len(options.hosts):
        raise ValueError(f"hosts must hold at most node_count={scenario.node_count} distinct addresses")
    histories = options.output_directory.glob(f"history-{options.machine_index}.jsonl*")
    paths = [*(path for path in histories if path.stat().st_size), *node_directory.glob(f"node{options.machine_index}")]
    if finished_paths := [path for path in paths if path.suffix == ".gz"]:
        raise FileExistsError(f"{finished_paths[0]} belongs to an earlier run that finished; choose another directory")
    if paths and not options.resume:
        raise FileExistsError(f"{paths[0]} belongs to an earlier run; choose another directory, or pass --resume")


class Launcher:
    def __init__(self, image: NodeImage, supervisor: Supervisor, options: LaunchOptions, core_count: int) -> None:
        self.image, self.supervisor, self.observer = image, supervisor, Observer(image, supervisor)
        self._options, self._history, self._progress = options, image.history, image.network.progress
        self._scenario, self._index = image.population.scenario, options.machine_index
        self._stall_timeout_seconds = image.population.stall_timeout_seconds
        self._core_count = core_count
        self.log: LiveLog = LiveLog(image, supervisor, self.observer, options.log)

    def run_scenario(self) -> Report | None:
        earlier_observations = self._history.read_new_observations()
        self._wait_for_start(earlier_observations)
        faults = FaultInjector(self.image, self.supervisor, self.observer)
        self._restore_state(earlier_observations, faults)
        faults.apply_conditions()
        self._run_mesh(faults)
        if self._is_stop_due() or any(machine.is_stopped for machine in self._progress.machines):
            self._stop_early()
        faults.end_faults(math.inf)
        return self._check_run()

    def _wait_for_start(self, earlier_observations: list[AnyObservation]) -> None:
        """Start when all machines are ready, or join a run in progress and adopt its clock."""
        progress, network, genesis = self._progress, self.image.network, self.image.population.genesis
        progress.local.phase = Phase.READY
        starts = [item for item in earlier_observations if isinstance(item, MachineStarted)]
        if starts and starts[0].run_id != genesis.run_id.hex():
            raise ValueError(f"{self._history.path} has run_id={starts[0].run_id}, expected {genesis.run_id.hex()}")
        deadline = time.monotonic() + self._options.start_timeout_seconds
        while not starts and progress.phase < Phase.RUNNING:
            missing = [index for index, machine in enumerate(progress.machines) if machine.phase < Phase.READY]
            if not (missing or self._index):  # The others adopt the first machine's clock.
                break
            if others := [index for index, differs in enumerate(progress.has_other_run) if differs]:
                raise ValueError(f"machines {others} run another scenario, data set or release than this machine")
            if self._options.is_stop_requested():
                raise InterruptedError("the run was stopped before its start")
            if time.monotonic() > deadline:
                raise TimeoutError(f"machines {missing} were not ready after {self._options.start_timeout_seconds} s")
            time.sleep(POLL_INTERVAL_SECONDS)
        # Wall clocks may be skewed. If a reboot has reset the monotonic clock, the outage itself is not counted.
        run_seconds = starts[-1].time + time.monotonic() - starts[-1].monotonic_time if starts else 0.0
        run_seconds = max([run_seconds, *(item.time for item in earlier_observations)])
        origins = [origin for origin in progress.origins if not math.isnan(origin)]
        progress.origins[self._index] = self._history.origin = min(origins, default=time.monotonic() - run_seconds)
        progress.local.phase = Phase.RUNNING
        started = MachineStarted(
            time=self._history.get_time(),
            monotonic_time=time.monotonic(),
            machine_index=self._index,
            machine_count=network.machine_count,
            core_count=self._core_count,
            traffic_source=network.traffic_source,
            run_id=genesis.run_id.hex(),
            scenario=self._scenario,
            genesis=None if self._index else genesis,
            version=3,
        )
        self._history.append_observation(started)
        self.log.log_event(
            f"starting {len(network.links)} nodes: {genesis.config.model.parameter_count:,} parameters, "
            f"{genesis.plan.group_count} group{'s' * (genesis.plan.group_count > 1)}, "
            f"{genesis.plan.uplink_bytes_per_second / 125:.1f} kbit/s uplinks, {network.traffic_source} counters"
        )

    def _restore_state(self, observations: list[AnyObservation], faults: FaultInjector) -> None:
        running = set()
        for observation in observations:
            match observation:
                case NodeStarted():
                    node = self.supervisor.nodes[observation.slot]
                    node.generation, node.name = observation.generation, observation.node
                    running.add(observation.node)
                case NodeStopped():
                    running.discard(observation.node)
                case FaultChanged():
                    faults.skip_fault(observation.fault_index)
                case EntryFetched() if observation.epoch == self.observer.state.epoch + 1:
                    self.observer.append_entry(observation.entry)
        for name in sorted(running):
            self._history.append_observation(NodeStopped(observations[-1].time, name, "machine_failed"))
        self._history.read_new_observations()

    def _run_mesh(self, faults: FaultInjector) -> None:
        epoch, progress_time = 0, time.monotonic()
        while self._progress.phase == Phase.RUNNING and not self._is_stop_due():
            if self.observer.state.is_finished:
                return
            faults.inject_faults(self._history.get_time(), epoch)
            self._follow_chain()
            self._wait_for_events()
            if self._progress.epoch > epoch or faults.has_timed_fault:
                epoch, progress_time = max(epoch, self._progress.epoch), time.monotonic()
            is_dead = self.image.network.machine_count == 1 and faults.has_lost_all_nodes
            if is_dead or time.monotonic() - progress_time > self._stall_timeout_seconds:
                self._log_statuses("finalization has stalled", self.supervisor.list_honest_nodes())
                return

    def _is_stop_due(self) -> bool:
        can_skip_audits = self._scenario.ends_at_target_loss and awaits_only_audits(self.observer.state)
        return can_skip_audits or self._options.is_stop_requested()

    def _stop_early(self) -> None:
        """The run ends with the latest epoch that a node of any machine has reported until now."""
        progress = self._progress
        self.supervisor.end_recording()
        self._wait_for_events()
        progress.local.is_stopped, progress.local.phase = True, Phase.SETTLING
        self._wait_until(lambda: progress.has_all_reached(Phase.SETTLING), self._stall_timeout_seconds / 4)
        for node in self.supervisor.nodes.values():
            node.finalized_epoch = progress.epoch  # The observer then asks them for the remaining entries.
        reason = "before the last audits" if awaits_only_audits(self.observer.state) else "on request"
        self.log.log_event(f"stopping {reason} after block {progress.epoch}")

    def _log_statuses(self, heading: str, nodes: list[Node]) -> None:
        for status in filter(None, map(self.observer.fetch_status, nodes[:LOGGED_STATUS_COUNT])):
            self.log.log_event(
                f"{heading}: {status.name} is {status.phase} at epoch {status.finalized_epoch} "
                f"of {status.sync_target_epoch} ({status.stall_reason})"
            )

    def _wait_for_events(self) -> None:
        time.sleep(POLL_INTERVAL_SECONDS)
        if (exit_code := self.image.network.router_process.exitcode) is not None:
            raise OSError(f"the router process ended with {exit_code=}")
        if self.image.results and (exit_code := self.image.results.process.exitcode) is not None:
            raise OSError(f"the process that shares results ended with {exit_code=}")
        for observation in self._history.read_new_observations():
            match observation:
                case Finalized() | NodeLoaded() if node := self._find_node(observation.node):
                    node.finalized_epoch = observation.epoch
                    if not node.is_hostile:
                        self._progress.local.epoch = max(self._progress.local.epoch, observation.epoch)
                case NodeStarted() if node := self._find_node(observation.node):
                    node.finalized_epoch = -1
                case _:
                    self.log.log_observation(observation)
                    if isinstance(observation, LossMeasured):
                        self._handle_loss(observation.loss)

    def _handle_loss(self, loss: float) -> None:
        scenario, state = self._scenario, self.observer.state
        if scenario.ends_at_target_loss and loss <= min(scenario.target_losses) and not state.steering_count:
            request_end_of_training(self.image.population, self.supervisor, state)
            self.log.log_event("the last target loss is reached; steering ends the training")

    def _find_node(self, name: str) -> Node | None:
        node = self.supervisor.nodes[self.image.population.parse_slot(name)]
        return node if node.name == name else None

    def _follow_chain(self) -> None:
        previous_epoch = self.observer.state.epoch
        self.observer.follow_chain()
        if self.observer.state.epoch > previous_epoch:
            self.log.take_measurements()
            self._options.on_epoch(self)

    def _wait_until(self, is_done: Callable[[], bool], timeout_seconds: float) -> None:
        deadline = time.monotonic() + timeout_seconds
        while not is_done() and time.monotonic() < deadline:
            self._wait_for_events()
            self.supervisor.reap_exited_nodes()
            self._follow_chain()

    def _has_settled(self, min_node_share: float) -> bool:
        epochs = [node.finalized_epoch for node in self.supervisor.list_honest_nodes()]
        settled_count = sum(min(self.observer.state.epoch, epoch) >= self._progress.epoch for epoch in epochs)
        return settled_count >= min_node_share * len(epochs)

    def _check_run(self) -> Report | None:
        """The checks begin when most nodes have reached the last epoch. The others catch up meanwhile."""
        self._progress.local.phase, timeout_seconds = Phase.SETTLING, self._stall_timeout_seconds / 4
        for node in self.supervisor.nodes.values():
            self.supervisor.set_paused(node, False)
        deadline = time.monotonic() + timeout_seconds
        self._wait_until(lambda: self._has_settled(MIN_SETTLED_SHARE), timeout_seconds)
        inspection = Inspection(
            self.image, self.supervisor, self.observer, self.log, self._wait_until, self._core_count
        )
        inspection.probe_nodes()
        self._wait_for_events()
        self._wait_until(lambda: self._has_settled(1), deadline - time.monotonic())
        nodes, epoch = self.supervisor.list_honest_nodes(), self.observer.state.epoch
        self._log_statuses("behind at the end", [node for node in nodes if node.finalized_epoch < epoch])
        return inspection.finish_run(self._options.output_directory)
