"""What a launcher prints while the mesh runs: epochs, faults, overruns of the cap, the load and the loss."""

import collections
import contextlib
import os
from collections.abc import Callable
from multiprocessing.process import BaseProcess

import psutil

from loom_mesh.api.http_client import ApiError
from loom_mesh.chain.records import list_merged_groups
from loom_mesh.errors import ChainError
from loom_mesh.testbed.checker.history import (
    FaultChanged,
    LossMeasured,
    MachineSampled,
    NodeStopped,
    Observation,
    WindowItemized,
)
from loom_mesh.testbed.cluster.final_checks.weights import compute_loss, download_weights
from loom_mesh.testbed.cluster.node_image import NodeImage
from loom_mesh.testbed.cluster.observer import Observer
from loom_mesh.testbed.cluster.sharing.cache import Outcome
from loom_mesh.testbed.cluster.supervisor import Supervisor
from loom_mesh.testbed.emulation.processes import CpuUsage, fork_process, read_cpu_usage
from loom_mesh.testbed.emulation.tunnel import Phase

SAMPLE_INTERVAL_SECONDS = 20.0
LOSS_NICENESS = 19
LOGGED_CLASS_COUNT = 5


def _format_classes(byte_counts: dict[str, int]) -> str:
    largest = (f"{label} {byte_count}" for label, byte_count in list(byte_counts.items())[:LOGGED_CLASS_COUNT])
    return f"{sum(byte_counts.values())} ({'; '.join(largest)})"


def _read_machine_usages() -> dict[tuple[str, int | None], CpuUsage]:
    """A hypervisor steals the time for which it runs other guests on this machine's cores."""
    times = psutil.cpu_times()._asdict()
    busy_seconds = sum(times.get(name, 0) for name in ("user", "nice", "system", "irq", "softirq"))
    return {("machine", None): CpuUsage(busy_seconds), ("stolen", None): CpuUsage(times.get("steal", 0))}


class LiveLog:
    def __init__(
        self, image: NodeImage, supervisor: Supervisor, observer: Observer, log: Callable[[str], object]
    ) -> None:
        self._image, self._supervisor, self._observer, self._log = image, supervisor, observer, log
        self._history, self._progress, self._scenario = image.history, image.network.progress, image.population.scenario
        self._loss_process: BaseProcess | None = None
        self._sample_time: float | None = None
        self._usages: dict[tuple[str, int | None], CpuUsage] = {}  # By kind of process and pid, at that time.

    def log_event(self, text: str) -> None:
        self._log(f"{self._history.get_time():7.1f} s  {text}")

    def log_epoch(self, suffix: str = "") -> None:
        state, entry = self._observer.state, self._observer.read_entry(self._observer.state.epoch)
        assignment, final_epoch = state.recent[-1].assignment, state.controls.final_epoch
        if assignment.has_task:
            position = f"epoch {assignment.training_epoch:3}/{final_epoch}"
            content = f"updates {len(list_merged_groups(entry.manifest))}/{assignment.era.group_count}"
        else:
            position = f"block {state.epoch:3}"
            content = "settles credit and audits" if assignment.training_epoch > final_epoch else "has no tasks"
        if overrun_count := sum(machine.overrun_count for machine in self._progress.machines):
            suffix += f"  overruns {overrun_count}"
        self.log_event(
            f"{position}  {state.block_hash.hex()[:12]}  {content}  view {entry.certificate.topic.index}  "
            f"registered {len(state.registry)}  banned {len(state.banned)}{suffix}"
        )

    def log_observation(self, item: Observation) -> None:
        match item:
            case NodeStopped(reason="exited"):
                self.log_event(f"{item.node} exited: {item.log_tail.strip().splitlines()[-1]}")
            case FaultChanged(slots=slots):
                kind = self._scenario.faults[item.fault_index].kind
                subject = f"node{slots[0]}" if len(slots) == 1 else f"{len(slots)} nodes"
                self.log_event(f"fault: {kind} ({subject})" if item.is_active else f"fault ends: {kind}")
            case WindowItemized() if item.cap_share >= 1:
                self._progress.local.overrun_count += 1
                self.log_event(
                    f"overrun: {item.node} ({', '.join(item.roles)}) used {item.cap_share:.0%} of the cap in block "
                    f"{item.epoch}: sent {_format_classes(item.sent_bytes)}, "
                    f"received {_format_classes(item.received_bytes)}"
                )
            case LossMeasured():
                self.log_event(f"loss {item.loss:.4f} in block {item.epoch}")
            case MachineSampled() if self._scenario.cpu.shares_results:  # Cores limit such a run.
                self._log_sample(item)

    def take_measurements(self) -> None:
        """Call this when the observer has fetched a new block."""
        if self._progress.phase != Phase.RUNNING:
            return
        if self._sample_time is None or self._history.get_time() >= self._sample_time + SAMPLE_INTERVAL_SECONDS:
            self._sample_machine()
        is_idle = self._loss_process is None or self._loss_process.exitcode is not None
        is_sparse = self._scenario.validation_interval_epochs > 1  # A loss in every epoch would load the machine.
        is_due = is_sparse and self._scenario.is_validated(self._observer.state.epoch)
        if is_idle and is_due and not self._image.network.machine_index:
            self._loss_process = fork_process(self._measure_loss)

    def _measure_loss(self) -> None:
        block = self._observer.read_entry(self._observer.state.epoch).block
        nodes = [node for node in self._supervisor.list_honest_nodes() if node.finalized_epoch == block.epoch]
        with contextlib.suppress(ApiError, ChainError, IndexError):
            with self._observer.connect_node(nodes[0]) as url:
                weights = download_weights(self._image, url, block)
            os.nice(LOSS_NICENESS)
            loss = compute_loss(self._image, weights)
            self._history.append_observation(LossMeasured(self._history.get_time(), block.epoch, loss))

    def _read_usages(self) -> dict[tuple[str, int | None], CpuUsage]:
        image, launcher = self._image, psutil.Process()
        cache = [psutil.Process(image.results.process.pid)] if image.results else []
        processes: dict[str, list[BaseProcess] | list[psutil.Process]] = {
            "node": [node.process for node in self._supervisor.nodes.values() if node.process],
            "cache": [*cache, *(worker for process in cache for worker in process.children())],
            "router": [image.network.router_process],
            "launcher": [launcher],
        }
        usages = {(kind, item.pid): read_cpu_usage(item) for kind, items in processes.items() for item in items}
        return _read_machine_usages() | usages

    def _sample_machine(self) -> None:
        now, usages = self._history.get_time(), self._read_usages()
        if self._sample_time is not None:
            seconds, busy_cores, wait_shares = now - self._sample_time, collections.defaultdict[str, float](float), []
            for key, usage in usages.items():
                previous = self._usages.get(key, CpuUsage())
                busy_cores[key[0]] += max(0, usage.busy_seconds - previous.busy_seconds) / seconds
                wait_shares += [max(0, usage.wait_seconds - previous.wait_seconds) / seconds] * (key[0] == "node")
            wait_share = self._progress.local.cpu_wait_share = round(sum(wait_shares) / max(1, len(wait_shares)), 4)
            memory, rounded = psutil.virtual_memory(), {kind: round(count, 2) for kind, count in busy_cores.items()}
            position = now, self._image.network.machine_index, self._observer.state.epoch
            self._history.append_observation(
                MachineSampled(*position, rounded, wait_share, memory.total - memory.available)
            )
        self._sample_time, self._usages = now, usages

    def _log_sample(self, sample: MachineSampled) -> None:
        text = "busy cores: " + ", ".join(f"{kind} {count}" for kind, count in sample.busy_cores.items())
        text += f"; memory {sample.used_memory_bytes / 1e9:.1f} GB; nodes waited {sample.cpu_wait_share:.1%}"
        if len(shares := [machine.cpu_wait_share for machine in self._progress.machines]) > 1:
            text += f" (all machines {sum(shares) / len(shares):.1%}, "
            text += f"machine {shares.index(max(shares))} {max(shares):.1%})"
        if results := self._image.results:
            text += "; tasks " + ", ".join(f"{item.name.lower()} {results.outcome_counts[item]}" for item in Outcome)
        self.log_event(text)
