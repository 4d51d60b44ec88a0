"""Starts, pauses and stops the node processes of one machine."""

import contextlib
import os
import signal
from collections.abc import Iterable
from dataclasses import dataclass
from multiprocessing.process import BaseProcess
from pathlib import Path

import msgspec

from loom_mesh.chain.admission import create_ticket
from loom_mesh.chain.state import ChainState
from loom_mesh.network.interface import Address, Contact
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.first_start import declare_first_start
from loom_mesh.node.key_file import create_key_file
from loom_mesh.node.options import NodeOptions
from loom_mesh.storage.files import write_atomic_file
from loom_mesh.testbed.checker.history import Counters, NodePaused, NodeStarted, NodeStopped, StopReason
from loom_mesh.testbed.cluster.disks import apply_disk_state, back_up_store
from loom_mesh.testbed.cluster.node_image import LOG_FILE_NAME, NodeImage
from loom_mesh.testbed.emulation.links import LOOPBACK_HOST
from loom_mesh.testbed.emulation.processes import CpuUsage, fork_process, read_cpu_usage
from loom_mesh.testbed.hosts import create_random
from loom_mesh.testbed.scenario import DiskState

BOOTSTRAP_PEER_COUNT = 3
LEAVE_TIMEOUT_SECONDS = 600.0  # A leaver keeps voting for a few epochs.
LOG_TAIL_CHARACTERS = 1200
CORRUPT_STORE_MESSAGE = "restart the node"  # A node that finds structural damage while running exits with this advice.


@dataclass
class Node:
    slot: int
    is_hostile: bool
    name: str
    generation: int = 0
    process: BaseProcess | None = None
    is_paused: bool = False
    leave_deadline: float | None = None
    has_corrupt_disk: bool = False
    finalized_epoch: int = -1  # Since the last start; -1 until the node has loaded its store.
    start_epoch: int = 0  # The mesh's epoch at the last start.
    store_epoch: int = 0  # The same at the last start without a store.
    final_readings: tuple[Counters, CpuUsage] | None = None  # From the end of the recording, if the node runs on.

    def send_signal(self, number: int) -> None:
        if self.process and self.process.pid and self.process.exitcode is None:
            os.kill(self.process.pid, number)


class Supervisor:
    def __init__(self, image: NodeImage, node_directory: Path, is_resumed: bool) -> None:
        self._image, self._node_directory, self._is_resumed = image, node_directory, is_resumed
        self._population, self._network, self._history = image.population, image.network, image.history
        self.nodes = {
            slot: Node(slot, bool(image.population.profiles[slot].adversary), image.population.get_name(slot, 0))
            for slot in image.network.links
        }
        node_directory.mkdir(parents=True, exist_ok=True)
        self._genesis_json = msgspec.json.encode(image.population.genesis)

    def get_directory(self, node: Node) -> DataDirectory:
        return DataDirectory(self._node_directory / node.name)

    def list_honest_nodes(self) -> list[Node]:
        """Return the honest nodes that can answer a request."""
        running = (node for node in self.nodes.values() if node.process and node.leave_deadline is None)
        return [node for node in running if not (node.is_hostile or node.is_paused)]

    def start_node(self, node: Node, disk: DiskState, state: ChainState) -> None:
        """`state` is the latest known one. It supplies a newcomer's trusted hash and the bootstrap peers."""
        population, slot = self._population, node.slot
        generator = create_random(population.scenario, "start", slot, state.epoch)
        apply_disk_state(self.get_directory(node).store_path, disk, generator)
        node.has_corrupt_disk = disk == "corrupt" or (node.has_corrupt_disk and disk in ("intact", "old"))
        node.generation += disk == "new_identity"
        node.name = population.get_name(slot, node.generation)
        node.finalized_epoch = -1
        node.start_epoch = max(state.epoch, self._network.progress.epoch)  # On a new machine, `state` is the genesis.
        if not self.get_directory(node).store_path.exists():
            node.store_epoch = node.start_epoch
        self._create_directory(node, state)
        identities = [state.accounts[node_id].identity for node_id in state.roster.public_nodes if state.epoch]
        addresses = {identity.transport_key: self._get_advertised_address(identity.name) for identity in identities}
        peers = [Contact(key, address) for key, address in addresses.items() if address]
        port, profile = population.get_port(node.generation), population.profiles[slot]
        address = self._get_advertised_address(node.name)
        options = NodeOptions(
            data_directory=self.get_directory(node).path,
            name=node.name,
            listen_address=("", port),
            advertised_address=address,
            bootstrap_peers=tuple(generator.sample(peers, min(len(peers), BOOTSTRAP_PEER_COUNT))),
            api_address=(LOOPBACK_HOST, 0),
            uplink_bits_per_second=8 * profile.link.uplink_bytes_per_second,
        )
        now, counters = self._history.get_time(), self._network.read_counters(slot)
        started = NodeStarted(now, node.name, slot, node.generation, node.is_hostile, disk, counters)
        self._history.append_observation(started)
        self._network.state.ports[slot] = port
        node.process = fork_process(lambda: self._image.run_node(slot, options, counters))

    def _get_advertised_address(self, name: str) -> Address | None:
        population = self._population
        slot, port = population.parse_slot(name), population.get_port(population.parse_generation(name))
        return population.profiles[slot].get_advertised_address(self._network.state.get_addressing(slot), port)

    def _create_directory(self, node: Node, state: ChainState) -> None:
        population, directory = self._population, self.get_directory(node)
        directory.path.mkdir(exist_ok=True)
        directory.runtime_info_path.unlink(missing_ok=True)
        if directory.key_path.exists():
            return
        write_atomic_file(directory.genesis_path, self._genesis_json)
        create_key_file(directory.key_path, population.derive_secret(node.slot, node.generation))
        if not self._is_resumed:  # As `loom keygen` does. A replacement machine derives keys that may have voted.
            declare_first_start(directory)
        if node.generation:
            identity, run_id = population.create_member(node.slot, node.generation).identity, population.genesis.run_id
            ticket = create_ticket(run_id, population.admission_key, identity, state.epoch, state.block_hash)
            write_atomic_file(directory.ticket_path, msgspec.json.encode(ticket))

    def kill_nodes(self, nodes: Iterable[Node], reason: StopReason = "killed") -> None:
        """Kill all of `nodes` at one moment, and then reap them."""
        running = [node for node in nodes if node.process]
        usages = [read_cpu_usage(node.process) for node in running]
        for node in running:
            node.send_signal(signal.SIGKILL)
        for node, usage in zip(running, usages, strict=True):
            self._reap_node(node, reason, usage)

    def end_recording(self) -> None:
        """The nodes keep running for the final checks, but nothing that they do from now on belongs to the run."""
        self._image.is_recording.value = False
        for node in self.nodes.values():
            node.final_readings = self._network.read_counters(node.slot), read_cpu_usage(node.process)

    def request_leave(self, node: Node) -> None:
        if node.process and node.leave_deadline is None:
            self.set_paused(node, False)
            node.leave_deadline = self._history.get_time() + LEAVE_TIMEOUT_SECONDS
            node.send_signal(signal.SIGTERM)

    def set_paused(self, node: Node, is_paused: bool) -> None:
        if node.process and node.is_paused != is_paused:
            node.is_paused = is_paused
            self._history.append_observation(NodePaused(self._history.get_time(), node.name, is_paused))
            node.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    def back_up_disk(self, node: Node) -> None:
        was_paused = node.is_paused
        self.set_paused(node, True)
        with contextlib.suppress(OSError):  # A thread may rename a file before it stops; the copy is then just older.
            back_up_store(self.get_directory(node).store_path)
        self.set_paused(node, was_paused)

    def reap_exited_nodes(self) -> list[Node]:
        """Return the nodes that exited although nothing stopped them."""
        failed = []
        for node in self.nodes.values():
            if node.process is None:
                continue
            if node.leave_deadline is not None:
                if node.process.exitcode is not None or self._history.get_time() > node.leave_deadline:
                    self.kill_nodes([node], "exited" if node.process.exitcode == 1 else "left")
            elif node.process.exitcode is not None:
                is_expected = node.has_corrupt_disk and CORRUPT_STORE_MESSAGE in self._read_log_tail(node)
                self._reap_node(node, "left" if is_expected else "exited", CpuUsage())
                failed += [] if is_expected else [node]
        return failed

    def close(self) -> None:
        self.kill_nodes(self.nodes.values(), "run_ended")
        for node in self.nodes.values():
            directory = self.get_directory(node)
            directory.runtime_info_path.unlink(missing_ok=True)
            if directory.store_path.exists() and not node.has_corrupt_disk:
                directory.open_store().close()  # Moves the write-ahead log of the killed node into its database.

    def _read_log_tail(self, node: Node) -> str:
        path = self.get_directory(node).path / LOG_FILE_NAME
        return path.read_text(encoding="utf-8", errors="replace")[-LOG_TAIL_CHARACTERS:] if path.exists() else ""

    def _reap_node(self, node: Node, reason: StopReason, usage: CpuUsage) -> None:
        if (process := node.process) is None:
            return
        self._network.state.ports[node.slot] = 0
        process.join()
        log_tail = f"exit code {process.exitcode}\n{self._read_log_tail(node)}" if reason == "exited" else ""
        node.process, node.is_paused, node.leave_deadline = None, False, None
        process.close()
        counters, usage = node.final_readings or (self._network.read_counters(node.slot), usage)
        now = self._history.get_time()
        stopped = NodeStopped(now, node.name, reason, counters, usage.busy_seconds, log_tail, usage.wait_seconds)
        self._history.append_observation(stopped)
