"""Measures the CPU time and memory of single nodes in a mesh that is too large to run as processes.

`record` simulates a scenario, and stores the datagrams that some honest founders receive. `replay` passes them to each
of those nodes in a process of its own, which shares no cache, writes to SQLite and does the work of BLS. It omits
sockets, threads and the learner. A recording stays valid as long as the nodes send the same datagrams.

python -m benchmarks.node_cpu record scenarios/benchmark-4000.toml inputs.pickle --epochs 20 --shard-count 3
python -m benchmarks.node_cpu replay inputs.pickle --first-epoch 12 [--profile nodes.prof]
"""

import argparse
import cProfile
import functools
import gc
import multiprocessing
import pickle
import pstats
import statistics
import tempfile
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from types import SimpleNamespace

import psutil
from msgspec.structs import replace

from loom_mesh.chain.transition import ChainRules
from loom_mesh.cli.cluster import read_scenario
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.signatures import BLS
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.node.garbage_collector import GarbageCollector
from loom_mesh.node.vote_store import create_initial_log
from loom_mesh.storage.disk import DiskStore
from loom_mesh.testbed.simulator import mesh as mesh_module
from loom_mesh.testbed.simulator import shared_learner
from loom_mesh.testbed.simulator.mesh import Mesh
from loom_mesh.testbed.simulator.modelled_crypto import LinearScheme
from loom_mesh.testbed.simulator.scheduler import VirtualTimer
from loom_mesh.testbed.simulator.shards import open_simulation
from loom_mesh.testbed.simulator.timeline import convert_scenario

RECORDED_HOST_COUNT = 96
SIGNATURE_POOL_SIZE = 1024
CPU_SECONDS = Counter()  # Of the replayed node, by category.


@dataclass
class Inputs:
    """What one node process received from its environment."""

    host_index: int
    start_time: float
    clock_offset_seconds: float
    slowdown: float
    datagrams: list = field(default_factory=list)  # The arrival time, the data and the sender's address.


def record_inputs(options):
    overrides = ["time_compression=1", 'data={source="synthetic",location=""}', *options.set]
    config = replace(convert_scenario(read_scenario(options.scenario, overrides)), shard_count=options.shard_count)
    recordings, start_process = {}, Mesh.start_process

    def start_recorded_process(mesh, host):
        start_process(mesh, host)
        is_founder = host.start_count == 1 and host.index < config.node_count
        if host.process and is_founder and not host.adversary and len(recordings) < RECORDED_HOST_COUNT:
            (clock, receive_datagram), now = host.link.receiver, mesh.scheduler.now
            inputs = recordings[host] = Inputs(host.index, now, clock._offset_seconds, host.job_duration_factor)

            def record_datagram(data, address):
                inputs.datagrams.append((mesh.scheduler.now, data, address))
                receive_datagram(data, address)

            # Modelled CPU time would delay the node's timers by amounts that depend on the shared caches.
            clock.has_limited_cpu, host.link.receiver = False, (clock, record_datagram)

    Mesh.start_process = start_recorded_process
    with open_simulation(config) as simulation:
        for epoch in range(1, options.epochs + 1):
            simulation.run_to_epoch(epoch)
            kept = [item for host, item in recordings.items() if host.is_running and host.start_count == 1]
            options.path.write_bytes(pickle.dumps((config, epoch - 1, list(map(vars, kept)))))
            print(f"recorded epoch {epoch - 1}", flush=True)


def run_timed(name, function, *arguments):
    start_time = time.thread_time()
    result = function(*arguments)
    CPU_SECONDS[name] += time.thread_time() - start_time
    return result


class ShadowScheme(LinearScheme):
    """Returns the results of the simulator's scheme, and also runs BLS on as many real keys and signatures."""

    def __init__(self, public_keys):
        self._get_key = functools.cache(lambda public_key: BLS.derive_public_key(public_key[:32]))
        for public_key in public_keys:
            self._get_key(public_key)
        secret = hash_values("pool")
        self._signatures = [BLS.sign_message(secret, b"%d" % index) for index in range(SIGNATURE_POOL_SIZE)]

    def sign_message(self, secret_key, message):
        run_timed("sign", BLS.sign_message, secret_key, message)
        return super().sign_message(secret_key, message)

    def combine_signatures(self, signatures):
        run_timed("combine", BLS.combine_signatures, list(map(self._get_signature, signatures)))
        return super().combine_signatures(signatures)

    def verify_signature(self, public_keys, message, signature):
        real_keys = list(map(self._get_key, public_keys))
        run_timed("verify", BLS.verify_signature, real_keys, message, self._get_signature(signature))
        return super().verify_signature(public_keys, message, signature)

    def verify_aggregate(self, public_keys, messages, signature):
        real_keys = tuple(map(self._get_key, public_keys))
        run_timed("verify", BLS.verify_aggregate, real_keys, messages, self._get_signature(signature))
        return super().verify_aggregate(public_keys, messages, signature)

    def _get_signature(self, signature):
        return self._signatures[int.from_bytes(signature) % SIGNATURE_POOL_SIZE]


class Replay:
    """Holds what a machine's nodes inherit from their launcher."""

    def __init__(self, options):
        config, self.last_epoch, recordings = pickle.loads(options.path.read_bytes())
        self.options, self.recordings = options, [Inputs(**item) for item in recordings[: options.node_count]]
        shared_learner.CACHED_CHECKPOINT_COUNT = 1
        self.mesh = mesh = Mesh(config, 0)
        public_keys = [member.identity.public_key for member in mesh.genesis.members]
        self.scheme = mesh._scheme._scheme = ShadowScheme(public_keys)
        self.scheme.verify_signature(public_keys, b"", b"")  # Validating the genesis decodes every key.
        mesh.learner.apply_delta = functools.partial(run_timed, "learner", mesh.learner.apply_delta)
        mesh.rules = ChainRules(mesh.genesis, self.scheme)
        state = mesh.rules.create_initial_state()
        mesh.rules.create_initial_state = lambda: state
        mesh.network.send_datagram = lambda *arguments, **keywords: None
        mesh_module.ObservedEndpoint = Endpoint

    def run_node(self, index):
        """Return the figures of one node, in milliseconds per epoch and megabytes."""
        inputs, mesh, options = self.recordings[index], self.mesh, self.options
        host, scheduler, profile = mesh.hosts[inputs.host_index], mesh.scheduler, cProfile.Profile()
        samples, step_seconds, collector = {}, [], GarbageCollector()

        def record_event(_, name, fields):
            if name == "finalized":
                run_timed("gc", collector.collect_if_due, fields["epoch"])
                samples[fields["epoch"]] = Counter(CPU_SECONDS, total=time.thread_time())
                samples[fields["epoch"]]["total"] -= samples[fields["epoch"]].pop("learner", 0)
                if fields["epoch"] == options.first_epoch:
                    step_seconds.clear()
                    if options.profile:
                        profile.enable()

        def ignore_call(*arguments):
            pass

        mesh.monitor = SimpleNamespace(
            record_event=record_event, record_start=ignore_call, record_inbound_message=ignore_call
        )
        mesh._random = SimpleNamespace(uniform=lambda *_: inputs.clock_offset_seconds)
        with tempfile.TemporaryDirectory() as directory:
            host.disk, host.job_duration_factor = DiskStore(Path(directory)), inputs.slowdown
            create_initial_log(host.disk)
            scheduler.advance_time(inputs.start_time)
            start_time, start_bytes = time.thread_time(), psutil.Process().memory_full_info().uss
            mesh.start_process(host)
            scheduler.advance_time(0)
            figures = {"start": 1000 * (time.thread_time() - start_time)}
            clock, receive_datagram = host.link.receiver
            clock.has_limited_cpu = False
            for arrival_time, data, address in inputs.datagrams:
                timer = VirtualTimer(clock, functools.partial(receive_datagram, data, address))
                scheduler._timers.append((arrival_time, next(scheduler._sequence), timer))
            scheduler._timers.sort(key=lambda item: item[:2])
            while self.last_epoch not in samples and scheduler.now < inputs.datagrams[-1][0]:
                start_time = time.thread_time()
                scheduler.advance_time(scheduler._timers[0][0] - scheduler.now)
                step_seconds.append(time.thread_time() - start_time)
            profile.disable()
            figures["private MB"] = (psutil.Process().memory_full_info().uss - start_bytes) / 1e6
        if self.last_epoch not in samples:
            return None
        if options.profile:
            profile.dump_stats(f"{options.profile}.{index}")
        first_epoch = max(epoch for epoch in samples if epoch <= options.first_epoch)
        for name, value in samples[self.last_epoch].items():
            figures[name] = 1000 * (value - samples[first_epoch][name]) / (self.last_epoch - first_epoch)
        return figures | {"longest step": 1000 * max(step_seconds)}


def run_node(index):
    return REPLAY.run_node(index)


def replay_inputs(options):
    global REPLAY
    REPLAY = Replay(options)
    gc.freeze()
    with multiprocessing.get_context("fork").Pool(options.process_count, maxtasksperchild=1) as pool:
        results = pool.map(run_node, range(len(REPLAY.recordings)), chunksize=1)
    finished = {index: figures for index, figures in enumerate(results) if figures}
    print(f"{len(finished)} of {len(results)} nodes reached epoch {REPLAY.last_epoch}. Milliseconds per epoch:")
    for name in dict.fromkeys(name for figures in finished.values() for name in figures):
        values = [figures.get(name, 0) for figures in finished.values()]
        mean, median = statistics.mean(values), statistics.median(values)
        print(f"{name:>14}: mean {mean:7.1f}  median {median:7.1f}  max {max(values):7.1f}")
    if options.profile:
        paths = [Path(f"{options.profile}.{index}") for index in finished]
        pstats.Stats(*map(str, paths)).dump_stats(options.profile)
        for path in paths:
            path.unlink()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    record, replay = commands.add_parser("record"), commands.add_parser("replay")
    record.add_argument("scenario", type=Path)
    record.add_argument("--epochs", type=int, default=20)
    record.add_argument("--shard-count", type=int, default=1)
    record.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    replay.add_argument("--first-epoch", type=int, default=12, help="earlier epochs are the warm-up")
    replay.add_argument("--node-count", type=int, default=RECORDED_HOST_COUNT)
    replay.add_argument("--process-count", type=int, default=1)
    replay.add_argument("--profile", type=Path, help="file for the cProfile statistics of all nodes")
    for command, run_command in (record, record_inputs), (replay, replay_inputs):
        command.add_argument("path", type=Path, help="of the recording")
        command.set_defaults(run_command=run_command)
    options = parser.parse_args()
    options.run_command(options)


if __name__ == "__main__":
    main()
