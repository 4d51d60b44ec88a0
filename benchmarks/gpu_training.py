"""Compare exact training with bf16 PyTorch on one GPU: forward pass, backward pass and AdamW, timed alternately."""

import argparse
import statistics
import sys
import time

import numpy as np
import torch

from benchmarks.torch_reference import TorchDecoder
from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.model import Decoder
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.optimizer import AdamW

LEARNING_RATE = 1e-4
VARIANTS = ("exact", "exact-recompute", "bf16-autocast", "bf16", "bf16-compiled")


def build_step(config, initial_weights, variant):
    """The variant bf16-autocast keeps float32 weights and moments, like exact training. The other two store bf16."""
    if variant.startswith("bf16"):
        use_autocast, use_compiler = variant == "bf16-autocast", variant == "bf16-compiled"
        dtype = torch.float32 if use_autocast else torch.bfloat16
        reference = TorchDecoder(config, initial_weights, dtype, use_autocast=use_autocast, use_compiler=use_compiler)
        return lambda tokens: reference.run_step(tokens, LEARNING_RATE)
    decoder = Decoder(config, select_backend("cuda"), recompute_activations=variant == "exact-recompute")
    weights = {name: values.clone() for name, values in initial_weights.items()}
    optimizer = AdamW(decoder.backend, weights)
    return lambda tokens: decoder.stream_gradients(weights, tokens, optimizer.begin_step(LEARNING_RATE))


def time_steps(run_step, batches):
    """Return tokens per second after one warm-up step, and the last loss."""
    run_step(batches[0])
    start = time.perf_counter()
    losses = [run_step(tokens) for tokens in batches[1:]]
    torch.cuda.synchronize()
    return batches[1:, :, 1:].size / (time.perf_counter() - start), losses[-1]


def print_profile(run_step, tokens):
    with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CUDA]) as profile:
        run_step(tokens)
    for event in sorted(profile.key_averages(), key=lambda event: -event.device_time_total)[:16]:
        print(f"  {event.device_time_total / 1000:7.2f} ms {event.count:5} x {event.key[:60]}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="1.3b", choices=MODEL_PRESETS)
    parser.add_argument("--variants", nargs="+", default=VARIANTS, choices=VARIANTS)
    parser.add_argument("--sequences-per-step", nargs="+", type=int, default=[2, 4, 8])
    parser.add_argument("--step-count", type=int, default=3)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--profile", action="store_true", help="print the first variant's time per kernel")
    parser.add_argument(
        "--min-share", type=float, default=0, help="fail if the first variant is slower than this share of the fastest"
    )
    arguments = parser.parse_args()
    config, random = MODEL_PRESETS[arguments.model], np.random.default_rng(0)
    torch.manual_seed(0)
    initial_weights = {
        name: torch.ones(shape, device="cuda") if len(shape) == 1 else torch.randn(shape, device="cuda") * 0.02
        for name, shape in config.weight_shapes.items()
    }
    steps = {variant: build_step(config, initial_weights, variant) for variant in arguments.variants}
    del initial_weights
    print(f"{torch.cuda.get_device_name()}, torch {torch.__version__}, {config.parameter_count:,} parameters")
    for sequence_count in arguments.sequences_per_step:
        results = {variant: [] for variant in steps}
        for _ in range(arguments.repeat_count):
            batches = (
                random.zipf(1.2, (arguments.step_count + 1, sequence_count, config.sequence_length + 1))
                % config.vocabulary_size
            )
            for variant, run_step in steps.items():
                results[variant].append(time_steps(run_step, batches))
        for variant, runs in results.items():
            rates, losses = zip(*runs, strict=True)
            print(
                f"{sequence_count} x {config.sequence_length} {variant:16} {statistics.median(rates):9,.0f} tokens/s "
                f"({min(rates):,.0f} to {max(rates):,.0f}), last loss {losses[-1]:.3f}"
            )
        if arguments.profile:
            print_profile(steps[arguments.variants[0]], batches[0])
        median_rates = [statistics.median(rate for rate, _ in runs) for runs in results.values()]
        print(f"{arguments.variants[0]} reaches {median_rates[0] / max(median_rates):.0%} of the fastest variant")
        if median_rates[0] < arguments.min_share * max(median_rates):
            sys.exit(1)


if __name__ == "__main__":
    main()
