"""Compute an update and apply its delta on one device, and repeat both on the CPU. Exit with 1 if a bit differs."""

import argparse
import hashlib
import sys
import time

from loom_mesh.audit.learner_setup import MAX_LEARNER_THREAD_COUNT
from loom_mesh.exact.backends import DEVICES, select_backend
from loom_mesh.exact.machine_limits import count_usable_cores
from loom_mesh.learning.data.synthetic import SyntheticDataset
from loom_mesh.learning.epoch_settings import EpochSettings, split_payload
from loom_mesh.learning.interface import Task, WeightedSlice
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.tensor_store import TensorStore
from loom_mesh.learning.training_config import TrainingConfig

PARAMETERS_PER_PAYLOAD_BYTE = 256
SLICE_COUNT = 4


def time_call(method, *arguments):
    start_time, result = time.perf_counter(), method(*arguments)
    text = f"{method.__self__.backend.name:5} {method.__name__:26} {time.perf_counter() - start_time:6.1f} s"
    if method.__self__.backend.name == "cuda":
        text += f", GPU peak so far {sys.modules['torch'].cuda.max_memory_allocated() / 1e9:.1f} GB"
    print(text, flush=True)
    return result


def run_epoch(learner, base, settings, factors):
    update = time_call(learner.compute_update, base, Task(base.epoch + 1, 0, b"beacon", settings), None)
    delta = [[WeightedSlice(payload, 1)] for payload in update.slices]
    checkpoint = time_call(learner.apply_delta, base, settings, delta, factors)
    digest = hashlib.sha256(b"".join([update.change_hash, *update.slices]))
    for buffer in learner.serialize_checkpoint(checkpoint):
        digest.update(buffer)
    return checkpoint, digest.hexdigest()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="1.3b", choices=MODEL_PRESETS)
    parser.add_argument("--device", default="cuda", choices=DEVICES)
    arguments = parser.parse_args()
    model, training = MODEL_PRESETS[arguments.model], TrainingConfig(sequence_count=1)
    slice_sizes = split_payload(model.parameter_count // PARAMETERS_PER_PAYLOAD_BYTE, 1, SLICE_COUNT, 0)
    settings, dataset = EpochSettings(1, SLICE_COUNT, *slice_sizes, 1), SyntheticDataset(0, model.vocabulary_size)
    options = {"recompute_activations": True, "thread_count": MAX_LEARNER_THREAD_COUNT}
    backend, cpu_backend = (select_backend(device, count_usable_cores()) for device in (arguments.device, "cpu"))
    store = TensorStore(backend, model.parameter_count * (backend.name == "cuda"), 16 * model.parameter_count)
    learner = SketchLearner(model, training, 1, dataset, backend, store=store, defers_steps=True, **options)
    replayer = SketchLearner(model, training, 1, dataset, cpu_backend, **options)
    # The first epoch derives all bases, which would take a CPU too long at 1.3B. The mixed mesh compares bases.
    base, _ = run_epoch(learner, time_call(learner.create_initial_checkpoint), settings, None)
    digests = [run_epoch(item, base, settings, {})[1] for item in (learner, replayer)]
    print(*digests, sep="\n")
    sys.exit(digests[0] != digests[1])


if __name__ == "__main__":
    main()
