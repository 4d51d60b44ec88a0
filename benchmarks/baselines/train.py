"""Run one baseline, with one process per peer, and print its record as JSON.

Training is real; its time comes from cost_model.py.
"""

import argparse
import contextlib
import mmap
import multiprocessing
import time

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.baselines.compression import compress_top_k, compute_selected_count, list_tile_indices
from benchmarks.baselines.cost_model import PACKET_OVERHEAD, create_schedule
from benchmarks.baselines.optimizers import Optimizer
from benchmarks.baselines.power_sgd import PowerSgdAverager
from benchmarks.baselines.settings import Record, Settings
from benchmarks.baselines.workload import Workload

BARRIER_TIMEOUT_SECONDS = 1800


class Exchange:
    """The peers' messages of one round, in memory that the forked peers share."""

    def __init__(self, settings, layout, schedule):
        self._settings, self._layout = settings, layout
        self._barrier = multiprocessing.get_context("fork").Barrier(settings.peer_count, None, BARRIER_TIMEOUT_SECONDS)
        memory = mmap.mmap(-1, 4 * settings.peer_count * layout.parameter_count)
        self._messages = np.frombuffer(memory, np.float32).reshape(settings.peer_count, -1)
        if settings.method == "sparseloco":  # Each message goes to every other peer.
            self._tile_indices = list_tile_indices(layout)
            message_bytes = schedule.upload_bytes / PACKET_OVERHEAD / (settings.peer_count - 1)
            self._selected_count = compute_selected_count(message_bytes, len(self._tile_indices))

    def average_changes(self, peer_index, change, averager):
        """Return the part of `change` that was sent, and the mean over peers. Only one peer passes an `averager`."""
        if self._settings.method == "sparseloco":
            change = compress_top_k(change, self._tile_indices, self._selected_count)
        self._barrier.wait()
        self._messages[peer_index] = change
        self._barrier.wait()
        if averager:
            self._messages[:] = averager.average_vectors(self._messages)
        self._barrier.wait()
        return self._messages[peer_index].copy(), self._messages.mean(axis=0)


def train_peer(settings, workload, schedule, exchange, peer_index, averager=None):
    """Return the final shared weights."""
    optimizer = Optimizer(settings, workload.layout, schedule.round_count * settings.round_step_count)
    shared_weights = start_weights = workload.create_initial_weights(settings.seed)
    residual = np.zeros_like(shared_weights)
    for round_index in range(schedule.round_count):
        weights, first_step_index = start_weights.copy(), round_index * settings.round_step_count
        for step_index in range(first_step_index, first_step_index + settings.round_step_count):
            batch_seed = f"{settings.seed}/{peer_index}/{step_index}".encode()
            gradient = workload.compute_gradient(weights, batch_seed, settings.sequence_count)
            optimizer.apply_gradient(weights, gradient, step_index)
        if settings.method == "single":
            shared_weights = start_weights = weights
            continue
        change = settings.residual_decay * residual + (weights - start_weights)
        message, mean_message = exchange.average_changes(peer_index, change, averager)
        residual = change - message
        previous_weights, shared_weights = shared_weights, shared_weights + settings.outer_learning_rate * mean_message
        base, unmerged = (previous_weights, change) if settings.has_overlap else (shared_weights, residual)
        start_weights = base + settings.unmerged_share * unmerged
    return shared_weights


def open_averager(settings, layout):
    if settings.method != "powersgd":
        return contextlib.nullcontext()
    averager_class = PowerSgdAverager
    if settings.use_hivemind:
        from benchmarks.baselines.hivemind_averager import HivemindAverager as averager_class
    return contextlib.closing(averager_class(layout, settings.peer_count, settings.rank, settings.seed))


def run_baseline(settings):
    start_time = time.monotonic()
    workload, schedule = Workload(settings.dataset), create_schedule(settings)
    workload.compute_gradient(workload.create_initial_weights(0), b"", 1)  # Compile once, before the fork.
    arguments = (settings, workload, schedule, Exchange(settings, workload.layout, schedule))
    for peer_index in range(1, settings.peer_count):
        multiprocessing.get_context("fork").Process(
            target=train_peer, args=(*arguments, peer_index), daemon=True
        ).start()
    with open_averager(settings, workload.layout) as averager:
        weights = train_peer(*arguments, 0, averager)
    loss = round(workload.compute_validation_loss(weights, settings.validation_sequence_count), 4)
    return Record(settings, loss, round(settings.peer_count * (time.monotonic() - start_time)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("settings", help="a Settings object as JSON")
    threadpool_limits(1)
    record = run_baseline(msgspec.json.decode(parser.parse_args().settings, type=Settings))
    print(msgspec.json.encode(record).decode() + "\n", end="", flush=True)


if __name__ == "__main__":
    main()
