"""Time one node's learning work in an epoch, without a network. Equal arguments print equal hashes on any device."""

import argparse
import contextlib
import resource
import sys
import time

from msgspec.structs import replace

from loom_mesh.chain.checkpoints import compute_weights_root
from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.planner import create_plan, create_sketch_layout
from loom_mesh.exact.backends import DEVICES, select_backend
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.interface import Task, WeightedSlice
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.training_config import TrainingConfig
from loom_mesh.node.learner_setup import MAX_LEARNER_THREAD_COUNT


@contextlib.contextmanager
def measure_phase(name):
    torch, start = sys.modules.get("torch"), time.perf_counter()
    yield
    host_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
    text = f"{name:24} {time.perf_counter() - start:7.2f} s, host peak so far {host_bytes / 1e9:.1f} GB"
    if torch:
        text += f", GPU peak {torch.cuda.max_memory_allocated() / 1e9:.1f} GB"
        text += f" ({torch.cuda.max_memory_reserved() / 1e9:.1f} reserved)"
        torch.cuda.reset_peak_memory_stats()
    print(text, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", default="cuda", choices=DEVICES)
    parser.add_argument("--thread-count", type=int, default=1)
    parser.add_argument("--model", default="1.3b", choices=MODEL_PRESETS)
    parser.add_argument("--sequence-length", type=int)
    parser.add_argument("--sequences-per-step", type=int, default=4)
    parser.add_argument("--local-step-count", type=int, default=8)
    parser.add_argument("--epoch-count", type=int, default=2)
    parser.add_argument("--recompute-activations", action="store_true")
    parser.add_argument("--gpu-memory-gb", type=float, help="limit of PyTorch's allocator")
    arguments = parser.parse_args()
    model = MODEL_PRESETS[arguments.model]
    model = replace(model, sequence_length=arguments.sequence_length or model.sequence_length)
    training = TrainingConfig(
        local_step_count=arguments.local_step_count, sequences_per_step=arguments.sequences_per_step
    )
    config = RunConfig(model=model, training=training, mesh=MeshConfig(group_count=4, max_direct_group_count=0))
    plan, backend = create_plan(config, 256), select_backend(arguments.device, arguments.thread_count)
    if arguments.gpu_memory_gb:
        import torch

        torch.cuda.set_per_process_memory_fraction(arguments.gpu_memory_gb * 1e9 / torch.cuda.mem_get_info()[1])
    dataset, layout = open_dataset(config.data, model.vocabulary_size), create_sketch_layout(config, plan)
    learner = SketchLearner(
        model,
        training,
        layout,
        dataset,
        backend,
        recompute_activations=arguments.recompute_activations,
        thread_count=min(arguments.thread_count, MAX_LEARNER_THREAD_COUNT),
    )
    with measure_phase("initial checkpoint"):
        base = parent = learner.create_initial_checkpoint()
    residual = None
    for epoch in range(1, arguments.epoch_count + 1):
        task = Task(epoch, b"%d" % epoch, (True,) * layout.group_count)
        with measure_phase("local steps"):
            change = learner.compute_change(base, task)
        with measure_phase("sketch"):
            update = learner.sketch_change(base, task, change, residual)
        base, residual = parent, update.residual
        with measure_phase("bases"):
            learner._get_next_subspace(base)
        with measure_phase("merge one slice"):
            merged = learner.merge_slices(epoch, 0, [WeightedSlice(payload, 1) for payload in update.slices])
        with measure_phase("apply delta"):
            parent = learner.apply_delta(
                parent, epoch, [WeightedSlice(payload, 1) for payload in (merged, *update.slices[1:])]
            )
        with measure_phase("hash checkpoint"):
            root = compute_weights_root(learner, parent, plan.chunk_bytes)
        print(
            f"epoch {epoch}: change {change.hash[:8].hex()}, residual {update.residual_hash[:8].hex()}, "
            f"checkpoint {root[:8].hex()}"
        )


if __name__ == "__main__":
    main()
