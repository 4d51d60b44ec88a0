"""Times the learner's work in one epoch, without training and without the matrix products that a GPU would do.

The decoder is replaced by one that passes fixed random gradients, and each product by a lookup, which counts its
operations. Everything else is the product's code on real arrays of the model's size.
"""

import argparse
import collections
import contextlib
import functools
import resource
import statistics
import time

import numpy as np

from loom_mesh.chain.checkpoints import compute_weights_root
from loom_mesh.exact.cpu.backend import CpuBackend
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.epoch_settings import EpochSettings, split_payload
from loom_mesh.learning.hyperparameters import SHARED_BATCH_INTERVAL, count_shared_sequences
from loom_mesh.learning.interface import Checkpoint, Task, WeightedSlice
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.training_config import TrainingConfig

FIRST_STEP = 1000
GROUP_COUNT, FAN_IN = 64, 8


@functools.cache
def get_random_tensor(*shape):
    return np.random.default_rng(0).standard_normal(shape, np.float32) * np.float32(0.02)


class CountingBackend(CpuBackend):
    def __init__(self):
        super().__init__()
        self.operation_counts = []  # Of 8-bit operands.

    def multiply_matrices(self, left, right, left_bits=8, right_bits=8):
        limb_count = (1 + (left_bits > 8)) * (1 + (right_bits > 8))
        self.operation_counts.append(2 * left.size * right.shape[1] * limb_count)
        return get_random_tensor(len(left), right.shape[1])


class FixedDecoder:
    def __init__(self, config, backend):
        self.config, self.backend = config, backend

    def stream_gradients(self, weights, tokens, consume_gradient, observe_linear=None, **options):
        for name, shape in reversed(self.config.weight_shapes.items()):
            if observe_linear and len(shape) == 2 and name != "embedding":
                observe_linear(name, *(get_random_tensor(tokens[:, 1:].size, length) for length in reversed(shape)))
            consume_gradient(name, get_random_tensor(*shape))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", choices=MODEL_PRESETS, default="1.3b")
    parser.add_argument("--thread-count", type=int, default=8)
    parser.add_argument("--task-token-count", type=int, default=30_000)
    parser.add_argument("--payload-bytes", type=int, default=5_000_000)
    parser.add_argument("--slice-count", type=int, default=16)
    arguments = parser.parse_args()
    model, backend = MODEL_PRESETS[arguments.model], CountingBackend()
    training = TrainingConfig(sequence_count=round(arguments.task_token_count / model.sequence_length))
    sizes = split_payload(arguments.payload_bytes, GROUP_COUNT, arguments.slice_count, 2)
    settings = EpochSettings(GROUP_COUNT, arguments.slice_count, *sizes, training.sequence_count)
    learner = SketchLearner(
        model, training, 1, open_dataset(DataConfig(), 256), backend, thread_count=arguments.thread_count
    )
    learner._decoder = FixedDecoder(model, backend)
    weights = {name: get_random_tensor(*shape) for name, shape in model.weight_shapes.items()}
    checkpoint = learner.create_checkpoint(weights, FIRST_STEP)
    checkpoint = Checkpoint(FIRST_STEP, {**checkpoint.tensors, "step_count": np.array([FIRST_STEP])})
    records, residual = collections.defaultdict(list), None

    @contextlib.contextmanager
    def record_phase(name):
        backend.operation_counts.clear()
        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        yield
        records[name].append(
            (time.perf_counter() - start_time, time.process_time() - start_cpu_time, sum(backend.operation_counts))
        )

    for _ in range(2 + SHARED_BATCH_INTERVAL):
        with record_phase("sketch"):
            update = learner.compute_update(checkpoint, Task(checkpoint.epoch + 1, 0, b"", settings), residual)
            residual = update.residual
        with record_phase("merge one slice"):
            learner.merge_slices(settings, [WeightedSlice(update.slices[0], 1)] * FAN_IN, False)
        with record_phase("factors"):
            factors = learner.refresh_factors(checkpoint, settings)
        with record_phase("apply"):
            delta = [[WeightedSlice(payload, 2**GROUP_COUNT - 1)] for payload in update.slices]
            checkpoint = learner.apply_delta(checkpoint, settings, delta, factors)
        with record_phase("hash"):
            compute_weights_root(learner, checkpoint, 2**20)

    rows = {name: list(map(statistics.mean, zip(*values[2:], strict=True))) for name, values in records.items()}
    rows["total"] = list(map(sum, zip(*rows.values(), strict=True)))
    print(f"{'Mean per epoch':16} {'Seconds':>8} {'CPU':>8} {'TOP':>8}")
    for name, (seconds, cpu_seconds, operation_count) in rows.items():
        print(f"{name:16} {seconds:8.3f} {cpu_seconds:8.3f} {operation_count / 1e12:8.3g}")
    share = rows["total"][2] / (
        training.get_task_token_count(model)
        * 6
        * (model.parameter_count + model.layer_count * model.width * model.sequence_length)
    )
    shared_share = count_shared_sequences(model, training) / SHARED_BATCH_INTERVAL / training.sequence_count
    print(f"Products: {share:.1%} of a task's operations. The shared batch is {shared_share:.1%} of a task.")
    print(f"Peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e9:.1f} GB")


if __name__ == "__main__":
    main()
