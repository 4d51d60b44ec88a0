"""What a machine loads once and every forked node shares, and the code that a forked node runs."""

import asyncio
import dataclasses
import faulthandler
import logging
import os
import signal
import sys
import time
from multiprocessing.sharedctypes import RawArray, RawValue
from pathlib import Path
from typing import Any, cast

import psutil
from msgspec.structs import replace

from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.chain.checkpoints import create_task
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.signatures import BLS
from loom_mesh.learning.offline import merge_sketches
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.interface import Peer
from loom_mesh.node.core import NodeCore
from loom_mesh.node.environment import Environment, NodeSettings
from loom_mesh.node.options import NodeOptions
from loom_mesh.node.runtime import NodeComponents, run_node
from loom_mesh.testbed.adversaries.catalog import create_hostile_core
from loom_mesh.testbed.checker.history import (
    Counters,
    Finalized,
    HistoryFile,
    NodeLoaded,
    ResourcesSampled,
    TaskFinished,
    TaskStarted,
    WindowStarted,
)
from loom_mesh.testbed.cluster.itemizer import WindowItemizer
from loom_mesh.testbed.cluster.mirror import start_mirror
from loom_mesh.testbed.cluster.population import Population
from loom_mesh.testbed.cluster.sharing.learner import SharingLearner
from loom_mesh.testbed.cluster.sharing.service import ResultService
from loom_mesh.testbed.cluster.sharing.signatures import SharedScheme
from loom_mesh.testbed.cluster.slow_cpu import SlowJobRunner, create_slow_learner
from loom_mesh.testbed.emulation.network import EmulatedNetwork
from loom_mesh.testbed.simulator.endpoint import ObservedEndpoint

LOG_FILE_NAME = "node.log"
RESOURCE_SAMPLE_INTERVAL_EPOCHS = 50


class NodeImage:
    def __init__(self, population: Population, network: EmulatedNetwork, history: HistoryFile) -> None:
        self.population, self.network, self.history = population, network, history
        self.slowdowns = RawArray("d", [1.0] * population.slot_count)
        self.audit_stalls = RawArray("B", population.slot_count)
        self.mirror_outages = RawArray("B", population.slot_count)
        self.is_recording = RawValue("b", True)  # The events of the nodes.
        self.results: ResultService | None = None
        self._itemizer: WindowItemizer | None = None  # In the process of an honest node.
        scenario = population.scenario
        scheme = SharedScheme(scenario.time_compression) if scenario.cpu.shares_results else BLS
        self.rules = ChainRules(population.genesis, scheme)  # Creating the genesis has cached every public key.
        self.learner = create_learner(population.genesis.config, device="cpu", thread_count=1)
        # Both values are immutable, so all nodes can share the pages of one copy.
        state, checkpoint = self.rules.create_initial_state(), self.learner.create_initial_checkpoint()
        self.rules.create_initial_state = lambda: state  # type: ignore[method-assign]
        self.learner.create_initial_checkpoint = lambda: checkpoint  # type: ignore[method-assign]
        self.task_seconds = min(self._run_first_epoch() for _ in range(2))

    def start_result_service(self, directory: Path, worker_count: int) -> None:
        """Nodes with a mirror share no results, because each must read its batches from its own mirror."""
        population, network = self.population, self.network
        if population.scenario.cpu.shares_results and not population.has_mirror:
            plan, machine = population.genesis.plan, (network.hosts, network.machine_index, network.listener)
            self.results = ResultService(
                self.learner, plan.chunk_bytes, directory, plan.max_group_count, worker_count, *machine
            )

    def close(self) -> None:
        if self.results:
            self.results.close()
            self.results = None

    def _run_first_epoch(self) -> float:
        """Compile every kernel before the fork, and return the CPU seconds of one task."""
        learner, base = self.learner, self.learner.create_initial_checkpoint()
        task, start_time = create_task(self.rules.create_initial_state(), 1, 0), time.process_time()
        update = learner.compute_update(base, task, None)
        task_seconds = time.process_time() - start_time
        learner.apply_delta(base, task.settings, merge_sketches(learner, task.settings, {0: update.slices}))
        return round(task_seconds, 3)

    def run_node(self, slot: int, options: NodeOptions, start_counters: Counters) -> None:
        """Run the ordinary node runtime in this forked process."""
        name, history, population = options.name or "", self.history, self.population
        _redirect_output(options)
        self.network.close_descriptors(kept_slot=slot)

        def create_core(settings: NodeSettings, environment: Environment) -> NodeCore:
            environment = self._emulate_processor(slot, environment)
            if adversary := population.profiles[slot].adversary:
                adversary = replace(adversary, colluder_names=population.colluder_names)
                core = create_hostile_core(settings, environment, adversary)
            else:
                core = NodeCore(settings, environment)
                self._observe_messages(core, environment, start_counters)
            history.append_observation(NodeLoaded(history.get_time(), name, core.tip.state.epoch))
            return core

        components = NodeComponents(
            rules=self.rules,
            learner=None if population.has_mirror else self.learner,
            create_core=create_core,
            create_endpoint=Endpoint if population.profiles[slot].adversary else ObservedEndpoint,
            create_socket=self.network.links[slot].open_socket,
            on_event=lambda event, fields: self._record_event(slot, name, event, fields),
        )
        with self.network.links[slot].enter_network():
            if population.has_mirror:
                url = start_mirror(population.scenario.data.location, lambda: self.mirror_outages[slot])
                options = dataclasses.replace(options, data_location=url, device="cpu", thread_count=1)
            run_node(options, components)

    def _observe_messages(self, core: NodeCore, environment: Environment, start_counters: Counters) -> None:
        itemizer = self._itemizer = WindowItemizer(core, start_counters)
        cast(ObservedEndpoint, environment.transport).on_datagram_sent = itemizer.record_sent_datagram
        handle_message = core.handle_message

        def record_message(peer: Peer, payload: bytes) -> None:
            itemizer.record_received_payload(payload)
            handle_message(peer, payload)

        core.handle_message = record_message  # type: ignore[method-assign]

    def _itemize_window(self, now: float, epoch: int, counters: Counters) -> None:
        if self._itemizer and (window := self._itemizer.end_window(now, epoch, counters)):
            self.history.append_observation(window)

    def _emulate_processor(self, slot: int, environment: Environment) -> Environment:
        learner, task_seconds = environment.learner, self.population.task_seconds
        if self.results:
            learner = sharing = SharingLearner(learner, self.results, self.population.scenario.time_compression)
            self.rules.hash_checkpoint = lambda learner, checkpoint: sharing.hash_checkpoint(checkpoint)  # type: ignore[method-assign]
        if task_seconds:
            sequence_seconds = task_seconds / self.population.run_config.training.get_sequence_count()
            learner = create_slow_learner(learner, lambda: sequence_seconds * self.slowdowns[slot])
        jobs = SlowJobRunner(
            environment.jobs, lambda: 1 if task_seconds else self.slowdowns[slot], lambda: self.audit_stalls[slot]
        )
        return dataclasses.replace(environment, learner=learner, jobs=jobs)

    def _record_event(self, slot: int, name: str, event: str, fields: dict[str, Any]) -> None:
        """Copy an entry of the event log. The link's counters are read now, so that P5's windows are exact."""
        append, now = self.history.append_observation, self.history.get_time()
        match event if self.is_recording.value else None:
            case "finalized":
                counters, payload_bytes = self.network.read_counters(slot), fields["payload_bytes"]
                append(
                    Finalized(now, name, fields["epoch"], fields["hash"], fields["is_live"], counters, payload_bytes)
                )
                if fields["is_live"]:
                    self._itemize_window(now, fields["epoch"], counters)
                if self._itemizer:
                    self._itemizer.record_finalization()
                if fields["is_live"] and fields["epoch"] % RESOURCE_SAMPLE_INTERVAL_EPOCHS == 0:
                    append(_sample_resources(now, name, fields["epoch"]))
            case "window_started":
                append(WindowStarted(now, name, fields["epoch"], counters := self.network.read_counters(slot)))
                self._itemize_window(now, fields["epoch"], counters)
            case "task_started":
                append(TaskStarted(now, name, fields["epoch"], fields["base_epoch"]))
            case "task_finished":
                append(TaskFinished(now, name, fields["epoch"], round(fields["seconds"], 3), fields["in_time"]))


def _sample_resources(now: float, name: str, epoch: int) -> ResourcesSampled:
    process = psutil.Process()
    return ResourcesSampled(
        time=now,
        node=name,
        epoch=epoch,
        private_bytes=process.memory_full_info().uss,
        python_block_count=sys.getallocatedblocks(),
        task_count=len(asyncio.all_tasks()),
        thread_count=process.num_threads(),
        descriptor_count=process.num_fds(),
    )


def _redirect_output(options: NodeOptions) -> None:
    sys.stdout = sys.stderr = (options.data_directory / LOG_FILE_NAME).open("a", buffering=1, encoding="utf-8")
    for descriptor in (1, 2):
        os.dup2(sys.stderr.fileno(), descriptor)
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s", force=True)
    faulthandler.enable()
    faulthandler.register(signal.SIGUSR1)
