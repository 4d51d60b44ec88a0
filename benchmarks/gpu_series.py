"""One run of the model-size series: the product's learner or dense DiLoCo on source code as bytes, with no network.

Both methods get the same initial weights, backend, peer count, epoch count and tokens per epoch. DiLoCo keeps its
AdamW state across epochs and averages float32 weight changes without delay. Prints one JSON line per evaluation.
"""

import argparse
import functools
import json
import time
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from experiments.convergence.driver import run_epochs
from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.planner import create_plan
from loom_mesh.exact.backends import DEVICES, select_backend
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.initialization import create_initial_weights
from loom_mesh.learning.interface import SketchLayout
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.learning.model import Decoder
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.optimizer import AdamW
from loom_mesh.learning.training_config import TrainingConfig

# Two more layers replace the parameters that the byte vocabulary removes from the 100m preset.
MODELS = MODEL_PRESETS | {"100m": replace(MODEL_PRESETS["100m"], vocabulary_size=256, layer_count=14)}
DILOCO_LEARNING_RATES = {"1m": 0.004, "10m": 0.0013, "100m": 0.0008}  # See journal/gpu-series.md.


def train_loom(arguments, decoder, dataset, training, pool):
    """Yield the weights after each epoch. Every group count gets the delta size that the planner gives 4 groups."""
    count, is_direct = arguments.group_count, arguments.method == "direct"
    mesh = MeshConfig(group_count=4, max_direct_group_count=4 * is_direct)
    plan = create_plan(RunConfig(model=decoder.config, mesh=mesh), 256)
    byte_limits = (4 * limit // count for limit in (plan.sketch_slice_bytes, plan.delta_slice_bytes))
    layout = SketchLayout(count, arguments.pipeline_depth, *byte_limits, is_direct)
    learner = SketchLearner(decoder.config, training, layout, dataset, decoder.backend)
    for _, checkpoint in run_epochs(learner, layout, arguments.epoch_count, seed=training.seed, map_groups=pool.map):
        yield decoder.upload_weights(checkpoint.weights)


def train_diloco(arguments, decoder, dataset, training, pool):
    model, step_count = decoder.config, training.local_step_count
    initial_weights = create_initial_weights(model, training)
    shared, *peers = (decoder.upload_weights(initial_weights) for _ in range(arguments.group_count + 1))
    optimizers, momentum = [AdamW(decoder.backend, weights) for weights in peers], dict.fromkeys(shared, 0.0)
    peak_rate = training.learning_rate_scale * DILOCO_LEARNING_RATES[arguments.model]

    def train_peer(epoch, peer):
        for step in range(epoch * step_count, (epoch + 1) * step_count):
            progress = (step + 0.5) / (arguments.epoch_count * step_count)
            rate = peak_rate * min(progress / 0.1, (1 - progress) / 0.9)
            seed = b"%d/%d/%d" % (training.seed, peer, step)
            tokens = dataset.sample_batch(seed, training.sequences_per_step, model.sequence_length)
            decoder.stream_gradients(peers[peer], tokens, optimizers[peer].begin_step(rate))

    for epoch in range(arguments.epoch_count):
        list(pool.map(functools.partial(train_peer, epoch), range(len(peers))))
        for name, values in shared.items():
            change = sum(weights[name] - values for weights in peers) * (1 / len(peers))
            momentum[name] = momentum[name] * arguments.outer_momentum + change
            values += (change + momentum[name] * arguments.outer_momentum) * arguments.outer_learning_rate
            for weights in peers:
                weights[name][:] = values
        yield shared


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("method", choices=["gossip", "direct", "diloco"])
    parser.add_argument("model", choices=DILOCO_LEARNING_RATES)
    parser.add_argument("source_directory")
    parser.add_argument("--device", default="auto", choices=DEVICES)
    parser.add_argument("--group-count", type=int, default=4)
    parser.add_argument("--epoch-count", type=int, default=16)
    parser.add_argument("--sequence-length", type=int, default=128)
    parser.add_argument("--local-step-count", type=int, default=32)
    parser.add_argument("--learning-rate-scale", type=float, default=1.0)
    parser.add_argument("--thread-count", type=int, default=1, help="groups or peers that train at once")
    parser.add_argument("--backend-thread-count", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--pipeline-depth", type=int, default=2, help="of loom")
    parser.add_argument("--outer-learning-rate", type=float, default=1.0, help="of diloco")
    parser.add_argument("--outer-momentum", type=float, default=0.3, help="of diloco")
    arguments = parser.parse_args()
    model = replace(MODELS[arguments.model], sequence_length=arguments.sequence_length)
    decoder, start = (
        Decoder(model, select_backend(arguments.device, arguments.backend_thread_count)),
        time.perf_counter(),
    )
    dataset = open_dataset(DataConfig("directory", arguments.source_directory), decoder.config.vocabulary_size)
    tokens = dataset.get_validation_batch(128, decoder.config.sequence_length)
    training = TrainingConfig(
        local_step_count=arguments.local_step_count,
        sequences_per_step=4,
        learning_rate_scale=arguments.learning_rate_scale,
        seed=arguments.seed,
    )
    train_model = train_diloco if arguments.method == "diloco" else train_loom
    pool = ThreadPoolExecutor(arguments.thread_count)
    for epoch, weights in enumerate(train_model(arguments, decoder, dataset, training, pool), 1):
        if epoch % 4 == 0:
            loss = round(decoder.compute_loss(weights, tokens), 4)
            result = {"epoch": epoch, "loss": loss, "seconds": round(time.perf_counter() - start)}
            print(json.dumps(result | vars(arguments)), flush=True)


if __name__ == "__main__":
    main()
