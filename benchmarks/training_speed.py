"""Train the same model on the same batches with exact arithmetic and with PyTorch, on one core, in alternation.

Run from the repository root: python -m benchmarks.training_speed
"""

import argparse
import statistics
import time

from threadpoolctl import threadpool_limits

from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.model import Decoder, initialize_weights
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.optimizer import AdamW

VARIANTS = ("torch-fp32", "cpu", "numpy", "torch-bf16")
ROUND_COUNT = 10
VALIDATION_TOKEN_COUNT = 16_384


def build_trainer(variant, config, seed):
    """Return the functions `run_step(tokens, learning_rate)` and `compute_loss(tokens)`."""
    if variant.startswith("torch"):
        import torch

        from benchmarks.torch_reference import TorchDecoder

        torch.set_num_threads(1)
        model = TorchDecoder(config, initialize_weights(config, seed), use_autocast=variant == "torch-bf16")
        return model.run_step, torch.no_grad()(model.compute_loss)
    decoder = Decoder(config, select_backend(variant))
    weights = decoder.upload_weights(initialize_weights(config, seed))
    optimizer = AdamW(decoder.backend, weights)
    return (
        lambda tokens, learning_rate: decoder.stream_gradients(weights, tokens, optimizer.begin_step(learning_rate)),
        lambda tokens: decoder.compute_loss(weights, tokens),
    )


def compare_variants(arguments, config, dataset, sequence_count):
    trainers = {variant: build_trainer(variant, config, arguments.seed) for variant in arguments.variants}
    rates, step_count = {variant: [] for variant in trainers}, ROUND_COUNT * arguments.steps_per_round
    for start in range(0, step_count, arguments.steps_per_round):
        steps = [
            (
                dataset.sample_batch(b"%d/%d" % (arguments.seed, step), sequence_count, config.sequence_length),
                arguments.learning_rate * min((step + 1) / arguments.steps_per_round, 1 - step / step_count),
            )
            for step in range(start, start + arguments.steps_per_round)
        ]
        for variant, (run_step, _) in trainers.items():
            start_time = time.process_time()
            for tokens, learning_rate in steps:
                run_step(tokens, learning_rate)
            seconds = time.process_time() - start_time
            if start:  # The first round is the warm-up.
                rates[variant].append(len(steps) * sequence_count * config.sequence_length / seconds)
    validation = dataset.get_validation_batch(VALIDATION_TOKEN_COUNT // config.sequence_length, config.sequence_length)
    baseline_rate = statistics.median(rates[arguments.variants[0]])
    for variant, (_, compute_loss) in trainers.items():
        rate = statistics.median(rates[variant])
        loss = statistics.mean(float(compute_loss(sequence[None])) for sequence in validation)
        print(
            f"{sequence_count} x {config.sequence_length} {variant:10} {rate:7,.0f} tokens/s "
            f"({min(rates[variant]):,.0f} to {max(rates[variant]):,.0f}) {rate / baseline_rate:.2f}x, loss {loss:.4f}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="1m", choices=MODEL_PRESETS)
    parser.add_argument(
        "--variants", nargs="+", default=VARIANTS[:2], choices=VARIANTS, help="the first is the baseline"
    )
    parser.add_argument("--sequences-per-step", nargs="+", type=int, default=[2, 4, 8])
    parser.add_argument("--steps-per-round", type=int, default=10, help=f"there are {ROUND_COUNT} rounds")
    parser.add_argument("--learning-rate", type=float, default=2e-3)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--source-directory", help="source files to train on; default: synthetic tokens")
    arguments = parser.parse_args()
    config = MODEL_PRESETS[arguments.model]
    data = (
        DataConfig(source="directory", location=arguments.source_directory)
        if arguments.source_directory
        else DataConfig()
    )
    dataset = open_dataset(data, config.vocabulary_size)
    with threadpool_limits(1):
        for sequence_count in arguments.sequences_per_step:
            compare_variants(arguments, config, dataset, sequence_count)


if __name__ == "__main__":
    main()
