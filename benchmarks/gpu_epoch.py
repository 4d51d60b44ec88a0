"""Measure a GPU node's memory, its copies and the share of an epoch that is not training, within a machine's limits.

The learner and the hash are the product's. As in a node, tasks follow each other without a pause, another thread
merges, applies and hashes the previous delta, and a third one audits. The node's sketch stands for every input.
"""

import argparse
import collections
import contextlib
import os
import resource
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import psutil
import torch

from loom_mesh.audit import learner_setup
from loom_mesh.chain.checkpoints import compute_weights_root
from loom_mesh.chain.config import RunConfig
from loom_mesh.cli.resources import estimate_memory_needs
from loom_mesh.learning import hyperparameters as rules
from loom_mesh.learning.epoch_settings import EpochSettings, split_payload
from loom_mesh.learning.interface import Checkpoint, Task, TaskCancelledError, WeightedSlice
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.training_config import TrainingConfig

GROUP_COUNT, SLICE_COUNT, FAN_IN = 64, 14, 8
STEADY_STEP = 1000  # After the early steps, only every fourth step has a shared batch.
CHUNK_BYTES = 2**20
PLANNED_SEQUENCE_COUNT = 40  # It sets the shared batch. A card of 5,000 tokens/s needs 16 s for such a task.
counters, is_audit_finished = collections.Counter(), threading.Event()


def count_copies():
    copy_values = torch.Tensor.copy_

    def count_copy(target, source, **options):
        if target.device != source.device:
            counters["downloaded GB" if target.is_cpu else "uploaded GB"] += source.nbytes / 1e9
        return copy_values(target, source, **options)

    torch.Tensor.copy_ = count_copy


class Node:
    def __init__(self, learner, settings):
        self.learner, self.settings, self.residual = learner, settings, None
        self.checkpoints = {0: learner.create_initial_checkpoint()}
        self.finalizer, self.finalizations = ThreadPoolExecutor(1), collections.deque()

    def create_task(self, epoch, sequence_count, is_cancelled=lambda: False):
        settings = msgspec.structs.replace(self.settings, task_sizes=(sequence_count,) * GROUP_COUNT)
        return Task(epoch, 0, b"%d" % epoch, settings, is_cancelled, can_release_residual=lambda: True)

    def run_epochs(self, epoch_count, sequence_count):
        for _ in range(epoch_count):
            epoch = self.residual.epoch + 1 if self.residual else 1
            base_epoch, task = max(0, epoch - self.learner.pipeline_depth), self.create_task(epoch, sequence_count)
            while len(self.finalizations) >= self.learner.pipeline_depth:
                self.finalizations.popleft().result()
            self.checkpoints.pop(base_epoch - 1, None)
            start_time = time.perf_counter()
            update = self.learner.compute_update(self.checkpoints[base_epoch], task, self.residual)
            counters["task seconds"] += time.perf_counter() - start_time
            counters["tokens"] += self.learner.model.sequence_length * sum(
                map(len, self.learner._sample_task_batches(task))
            )
            self.residual, self.slices = update.residual, update.slices
            self.finalizations.append(self.finalizer.submit(self.finalize_epoch, epoch, update.slices))

    def apply_delta(self, parent, slices):
        delta = [[WeightedSlice(payload, 2**GROUP_COUNT - 1)] for payload in slices]
        return self.learner.apply_delta(parent, self.settings, delta)

    def finalize_epoch(self, epoch, slices):
        self.learner.merge_slices(self.settings, [WeightedSlice(payload, 1) for payload in slices[:FAN_IN]], False)
        start_time, checkpoint = time.perf_counter(), self.apply_delta(self.checkpoints[epoch - 1], slices)
        compute_weights_root(self.learner, checkpoint, CHUNK_BYTES)
        counters["finalization seconds"] += time.perf_counter() - start_time
        if epoch == self.learner.pipeline_depth + 1:
            checkpoint = Checkpoint(epoch, {**checkpoint.tensors, "step_count": np.array([STEADY_STEP])})
        self.checkpoints[epoch] = checkpoint

    def run_audit(self, sequence_count):
        """Like `replay_case`: its own checkpoints, from a snapshot, and its own residual."""
        base = self.learner.deserialize_checkpoint(
            self.learner.serialize_checkpoint(self.checkpoints[max(self.checkpoints)])
        )
        residual = None
        with contextlib.suppress(TaskCancelledError):
            while True:
                task = self.create_task(
                    base.epoch + self.learner.pipeline_depth, sequence_count, is_audit_finished.is_set
                )
                update = self.learner.compute_update(base, task, residual)
                base, residual = self.apply_delta(base, update.slices), update.residual
                counters["audited tasks"] += 1

    def measure_training_speed(self, sequence_count):
        """Return the tokens per second of a task's forward and backward passes alone."""
        learner, model = self.learner, self.learner.model
        weights = learner._upload_weights(learner.get_weights(self.checkpoints[max(self.checkpoints)]))
        tokens = learner.dataset.sample_batch(b"", sequence_count, model.sequence_length)
        options = {
            "micro_batch_size": rules.get_micro_batch_size(model, learner.training),
            "has_narrow_sums": rules.get_private_format(model).dtype == "int8",
        }
        start_time = time.perf_counter()
        learner._decoder.stream_gradients(weights, tokens, lambda name, gradient: None, **options)
        return tokens[:, 1:].size / (time.perf_counter() - start_time)

    @contextlib.contextmanager
    def report_phase(self, name, epoch_count):
        store, start_time, start_cpu_time = self.learner.store, time.perf_counter(), time.process_time()
        counters.clear()
        counters["file GB"] = -store.written_file_bytes / 1e9
        yield
        counters["file GB"] += store.written_file_bytes / 1e9
        counters.update(
            {"seconds": time.perf_counter() - start_time, "core-seconds": time.process_time() - start_cpu_time}
        )
        print(f"{name}, per epoch:", ", ".join(f"{value / epoch_count:.2f} {key}" for key, value in counters.items()))
        peaks = {
            "host": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024,
            "GPU allocated": torch.cuda.max_memory_allocated(),
            "GPU reserved": torch.cuda.max_memory_reserved(),
            "store on the GPU": store.device_extents.peak_bytes,
            "on the host": store.host_extents.peak_bytes,
            "in the file": store.file_extents.peak_bytes,
        }
        retry_count = torch.cuda.memory_stats().get("num_alloc_retries", 0)
        print("  Peak GB so far:", ", ".join(f"{key} {value / 1e9:.2f}" for key, value in peaks.items()), end="")
        print(f"; {retry_count} allocation retries", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="1.3b", choices=MODEL_PRESETS)
    parser.add_argument("--gpu-bytes", type=float, default=10e9)
    parser.add_argument("--host-bytes", type=float, default=13e9)
    parser.add_argument("--core-count", type=int, default=6)
    parser.add_argument("--payload-bytes", type=int, default=20_000_000)
    parser.add_argument("--task-seconds", type=float, default=15)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: arguments.core_count])
    torch.cuda.set_per_process_memory_fraction(min(1.0, arguments.gpu_bytes / torch.cuda.mem_get_info()[1]))
    learner_setup.measure_available_memory_bytes = lambda: (
        int(arguments.host_bytes) - psutil.Process().memory_info().rss
    )
    count_copies()
    config = RunConfig(
        model=MODEL_PRESETS[arguments.model], training=TrainingConfig(sequence_count=PLANNED_SEQUENCE_COUNT)
    )
    slice_bytes = split_payload(arguments.payload_bytes, GROUP_COUNT, SLICE_COUNT, 2)
    settings = EpochSettings(GROUP_COUNT, SLICE_COUNT, *slice_bytes, PLANNED_SEQUENCE_COUNT)
    with tempfile.TemporaryDirectory(dir=".") as directory:
        learner = learner_setup.create_learner(config, None, "cuda", None, Path(directory), settings=settings)
        print(estimate_memory_needs(config, settings), f"runtime: {psutil.Process().memory_info().rss / 1e9:.2f} GB")
        node, cycle_count = Node(learner, settings), rules.SHARED_BATCH_INTERVAL
        with node.report_phase("First steps", 2 * cycle_count):
            node.run_epochs(2 * cycle_count, 6)
            node.finalizations[-1].result()
        speed = max(node.measure_training_speed(count) for count in (8, 32))
        sequence_count = max(6, round(arguments.task_seconds * speed / config.model.sequence_length))
        node.run_epochs(1, 6)
        with node.report_phase("Long tasks", cycle_count):
            node.run_epochs(cycle_count, sequence_count)
        share = 1 - counters["tokens"] / speed / counters["seconds"]
        print(f"  Training alone: {speed:.0f} tokens/s. Not training: {share:.1%}, or", end=" ")
        print(f"{share * counters['seconds'] / cycle_count:.2f} s per epoch")
        with node.report_phase("With an audit", cycle_count), ThreadPoolExecutor(1) as auditor:
            audit = auditor.submit(node.run_audit, 6)
            while counters["audited tasks"] < cycle_count and not audit.done():
                node.run_epochs(1, 6)
            is_audit_finished.set()
            audit.result()
            node.finalizations[-1].result()


if __name__ == "__main__":
    main()
