"""Spreads one simulation over several processes, which exchange datagrams and finalized blocks after each time step.

Every shard builds the same hosts and injects the same faults, but runs only the node processes of its own hosts. A
datagram between shards that would arrive within the step in which it was sent arrives at the end of that step.
"""

import contextlib
import gc
import multiprocessing
import pickle
from collections.abc import Iterator
from multiprocessing.connection import Connection

from loom_mesh.network import sessions
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.simulation import Simulation

STEP_BYTES = 64  # A step is the time that the planned uplink needs for this shortest datagram.
MIN_HOSTS_PER_SHARD = 16  # A shard judges durability by its own hosts.
MAX_SESSION_COUNT = 512  # Per node of a worker. Sessions with thousands of former peers would take most of the memory.
GC_THRESHOLDS = (200_000, 20, 20)  # Full collections of a large mesh's heap take seconds.
GC_INTERVAL_STEPS = 3000  # Shards collect in the same step, because a pause of one stops all.


class Shard(Simulation):
    _step_count = 0

    def run_step(self) -> list[bytes]:
        """Return the message for each shard."""
        super().advance_time(STEP_BYTES / self.genesis.plan.uplink_bytes_per_second)
        self._step_count += 1
        if self._step_count % GC_INTERVAL_STEPS == 0:
            gc.collect()
        entries, self.monitor.new_entries = self.monitor.new_entries, []
        outboxes = self.network.outboxes
        return [pickle.dumps((outboxes.pop(index, []), entries)) for index in range(self.config.shard_count)]

    def receive_messages(self, messages: tuple[bytes, ...]) -> None:
        for datagrams, entries in map(pickle.loads, messages):
            for datagram in datagrams:
                self.network.deliver_datagram(*datagram)
            for time, entry in entries:
                self.monitor.record_entry(time, entry)
        self.monitor.shared_epoch = self.monitor.latest_state.epoch


class MainShard(Shard):
    """Shard 0. It routes the messages of the others."""

    def __init__(self, config: SimulationConfig) -> None:
        super().__init__(config)
        self.workers: list[Connection] = []

    def advance_time(self, seconds: float) -> None:
        end_time = self.scheduler.now + seconds
        while self.scheduler.now < end_time:
            outboxes = [self.run_step(), *(worker.recv() for worker in self.workers)]
            own_messages, *worker_messages = zip(*outboxes, strict=True)
            for worker, messages in zip(self.workers, worker_messages, strict=True):
                worker.send(messages)
            self.receive_messages(own_messages)

    def collect_records(self) -> None:
        self.monitor.record_end()
        for worker in self.workers:
            worker.recv()  # A worker is one step ahead.
            worker.send(None)
            self.monitor.records.merge_records(worker.recv())


def _run_worker(config: SimulationConfig, shard_index: int, connection: Connection) -> None:
    gc.disable()
    sessions.MAX_KNOWN_SESSIONS = MAX_SESSION_COUNT
    shard = Shard(config, shard_index)
    while True:
        connection.send(shard.run_step())
        if (messages := connection.recv()) is None:
            shard.monitor.record_end()
            connection.send(shard.monitor.records)
            return
        shard.receive_messages(messages)


@contextlib.contextmanager
def open_simulation(config: SimulationConfig) -> Iterator[Simulation]:
    """Yield a simulation on `config.shard_count` processes. Its monitor holds the records of all after the block."""
    gc.set_threshold(*GC_THRESHOLDS)
    if config.shard_count == 1:
        yield (simulation := Simulation(config))
        simulation.monitor.record_end()
        return
    if config.node_count < MIN_HOSTS_PER_SHARD * config.shard_count:
        raise ValueError(f"{config.shard_count=} gives a shard fewer than {MIN_HOSTS_PER_SHARD} nodes")
    shard = MainShard(config)
    context = multiprocessing.get_context("spawn")
    with contextlib.ExitStack() as stack:
        gc.disable()
        stack.callback(gc.enable)
        for shard_index in range(1, config.shard_count):
            connection, worker_connection = context.Pipe()
            process = context.Process(target=_run_worker, args=(config, shard_index, worker_connection))
            with worker_connection:
                process.start()
            shard.workers.append(stack.enter_context(connection))
            stack.callback(process.join)
            stack.callback(process.terminate)
        yield shard
        shard.collect_records()
