"""Run one baseline and print its record as JSON. Training is real; its time comes from cost_model.py."""

import argparse
import contextlib
import mmap
import multiprocessing
import time

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.baselines.adamw import apply_adamw, compute_learning_rate
from benchmarks.baselines.cost_model import create_schedule, resolve_density
from benchmarks.baselines.methods import create_method
from benchmarks.baselines.muon import apply_muon
from benchmarks.baselines.power_sgd import PowerSgdAverager
from benchmarks.baselines.settings import Record, Settings
from benchmarks.baselines.workload import Workload

MAX_EVALUATION_COUNT = 16

_peers = None  # Inherited by the forked workers.


def create_shared_array(*shape):
    return np.frombuffer(mmap.mmap(-1, 4 * int(np.prod(shape))), dtype=np.float32).reshape(shape)


class Peers:
    """The state of all peers, in memory that forked workers share."""

    def __init__(self, settings, workload, local_step_count):
        self._settings, self._workload, self._local_step_count = settings, workload, local_step_count
        self.weights, self.gradients = create_shared_array(2, settings.peer_count, workload.layout.parameter_count)
        self._moments = create_shared_array(settings.peer_count, 2, workload.layout.parameter_count)
        self.weights[:] = workload.create_initial_weights(settings)

    def train_round(self, peer_index, round_index):
        settings, workload, local_step_count = self._settings, self._workload, self._local_step_count
        self.gradients[peer_index] = 0.0
        for step_index in range(round_index * local_step_count, (round_index + 1) * local_step_count):
            batch_seed = f"{settings.seed}/{peer_index}/{step_index}".encode()
            gradient = workload.compute_gradient(self.weights[peer_index], batch_seed, settings.sequence_count)
            if settings.method == "powersgd_gradients":
                self.gradients[peer_index] += gradient / local_step_count
            else:
                state = (self.weights[peer_index], gradient, self._moments[peer_index])
                step_count = settings.round_count * local_step_count
                apply_adamw(settings, step_index, step_count, *state, workload.layout)
                if settings.muon_rate_factor:
                    learning_rate = compute_learning_rate(settings, step_index, step_count)
                    state = (self.weights[peer_index], gradient, self._moments[peer_index, 0])
                    apply_muon(workload.backend, settings, learning_rate, *state, workload.layout)


def train_peer_round(peer_index, round_index):
    _peers.train_round(peer_index, round_index)


def open_averager(settings, layout):
    if not settings.method.startswith("powersgd"):
        return contextlib.nullcontext()
    averager_class = PowerSgdAverager
    if settings.use_hivemind:
        from benchmarks.baselines.hivemind_averager import HivemindAverager as averager_class
    return contextlib.closing(averager_class(layout, settings.peer_count, settings.rank, settings.seed))


def run_baseline(settings, core_count):
    global _peers
    start_time = time.monotonic()
    workload = Workload(settings.dataset)
    settings = resolve_density(settings, workload.layout.parameter_count)
    schedule = create_schedule(settings, workload.layout.parameter_count, workload.sequence_length)
    _peers = Peers(settings, workload, schedule.local_step_count)
    workload.compute_gradient(_peers.weights[0], b"", settings.sequence_count)  # Compile once, before the fork.
    evaluation_interval = -(-settings.round_count // MAX_EVALUATION_COUNT)
    losses = {}
    with (
        multiprocessing.get_context("fork").Pool(core_count) as pool,
        open_averager(settings, workload.layout) as averager,
    ):
        method = create_method(settings, _peers.weights, averager, workload.layout)
        for round_index in range(settings.round_count):
            pool.starmap(train_peer_round, [(peer_index, round_index) for peer_index in range(settings.peer_count)])
            weights = method.finish_round(_peers.weights, _peers.gradients)
            if (settings.round_count - 1 - round_index) % evaluation_interval == 0:
                losses[round_index + 1] = round(workload.compute_validation_loss(weights), 4)
    core_seconds = round(core_count * (time.monotonic() - start_time))
    return Record(settings, schedule.local_step_count, schedule.upload_bytes, core_seconds, losses)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("settings", help="a Settings object as JSON")
    parser.add_argument("--core-count", type=int, default=1)
    arguments = parser.parse_args()
    threadpool_limits(1)
    record = run_baseline(msgspec.json.decode(arguments.settings, type=Settings), arguments.core_count)
    print(msgspec.json.encode(record).decode() + "\n", end="", flush=True)


if __name__ == "__main__":
    main()
