"""Measure each workload's rate per process while several processes run it at once.

Run from the repository root: python -m benchmarks.busy_cores
"""

import argparse
import multiprocessing
import os
import statistics
import time
from functools import partial

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.training_speed import VARIANTS, build_trainer
from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.interface import SketchLayout, Task
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.ranks import RANK_WARMUP_EPOCHS
from loom_mesh.learning.training_config import TrainingConfig

MODEL = ModelConfig()
PRODUCT_SIZE = 384  # Both operands and the result fit in the L2 cache.
STREAM_BYTES = 2**25  # About the activations of one step.
SKETCH_BYTES = 18_000
UNITS = {"product": "G multiply-adds/s", "memory": "GB/s read and rewritten"}


def build_workload(name, sequence_count):
    """Return a function without parameters, and the units of work that one call does."""
    backend, dataset = select_backend("cpu"), open_dataset(DataConfig(), MODEL.vocabulary_size)
    if name == "product":
        from loom_mesh.exact.cpu.linear import compute_product
        from loom_mesh.exact.cpu.memory import EMPTY_MATRIX
        from loom_mesh.exact.cpu.products import create_operand

        operand = create_operand(np.ones((PRODUCT_SIZE, PRODUCT_SIZE), np.float32), True, 8)
        arguments = operand, operand, PRODUCT_SIZE, EMPTY_MATRIX
        return lambda: compute_product(*arguments), PRODUCT_SIZE**3 / 1e9
    if name == "memory":
        values = backend.create_zeros((STREAM_BYTES // 4,))
        return lambda: np.negative(values, out=values), STREAM_BYTES / 1e9
    if name == "task":
        training = TrainingConfig(local_step_count=16, sequences_per_step=sequence_count)
        learner = SketchLearner(
            MODEL, training, SketchLayout(2, 2, SKETCH_BYTES, SKETCH_BYTES, is_direct=True), dataset, backend
        )
        base, task = learner.create_initial_checkpoint(), Task(RANK_WARMUP_EPOCHS, b"seed", ())
        for epoch in range(1, task.epoch - 1):
            base = learner.apply_delta(base, epoch, [None, None])
        return lambda: learner.compute_change(base, task), training.get_task_token_count(MODEL)
    run_step = build_trainer(name, MODEL, 0)[0]
    tokens = dataset.sample_batch(b"seed", sequence_count, MODEL.sequence_length)
    return lambda: run_step(tokens, 1e-5), sequence_count * MODEL.sequence_length


def measure_rate(create_workload, duration_seconds, barrier, rates):
    threadpool_limits(1)
    run_workload, unit_count = create_workload()
    run_workload()
    barrier.wait()
    start_time, call_count = time.perf_counter(), 0
    while (elapsed_seconds := time.perf_counter() - start_time) < duration_seconds:
        run_workload()
        call_count += 1
    rates.put(call_count * unit_count / elapsed_seconds)


def measure_rates(create_workload, duration_seconds, process_count):
    context = multiprocessing.get_context("fork")
    barrier, rates = context.Barrier(process_count), context.SimpleQueue()
    arguments = create_workload, duration_seconds, barrier, rates
    processes = [context.Process(target=measure_rate, args=arguments) for _ in range(process_count)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        if process.exitcode:
            raise SystemExit(f"a workload process failed with exit code {process.exitcode}")
    return [rates.get() for _ in processes]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--workloads",
        nargs="+",
        default=[*UNITS, "cpu", "task"],
        choices=[*UNITS, "task", *VARIANTS],
        help="task: the mesh's local steps; the names after it: one AdamW step",
    )
    parser.add_argument("--process-counts", nargs="+", type=int, default=[1, os.cpu_count()])
    parser.add_argument("--sequences-per-step", nargs="+", type=int, default=[8])
    parser.add_argument("--seconds", type=float, default=5.0)
    arguments = parser.parse_args()
    select_backend("cpu")  # Compile once, before the forks.
    for name in arguments.workloads:
        for sequence_count in [0] if name in UNITS else arguments.sequences_per_step:
            for process_count in arguments.process_counts:
                rates = measure_rates(partial(build_workload, name, sequence_count), arguments.seconds, process_count)
                unit = UNITS.get(name, f"tokens/s at {sequence_count} sequences per step")
                print(
                    f"{name:10} {process_count:3} processes: {statistics.median(rates):8,.1f} "
                    f"({min(rates):,.0f} to {max(rates):,.0f}) {unit}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
