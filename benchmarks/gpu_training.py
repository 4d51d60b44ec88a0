"""Compare exact training with bf16 PyTorch on one GPU: forward pass, backward pass and AdamW, timed alternately."""

import argparse
import statistics
import time

import numpy as np
import torch
from torch.nn import functional

from loom_mesh.exact.backends import select_backend
from loom_mesh.exact.formulas import NORM_EPSILON
from loom_mesh.learning.model import Decoder
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.optimizer import AdamW

LEARNING_RATE = 1e-4
VARIANTS = ("exact", "exact-recompute", "bf16-autocast", "bf16", "bf16-compiled")


def apply_layer(values, weights, cosine, sine):
    attention_norm, query_key_value, attention_output, mlp_norm, gate_up, down = weights

    def rotate_heads(heads):
        first, second = heads.chunk(2, -1)
        return torch.cat([first * cosine - second * sine, second * cosine + first * sine], -1)

    projections = functional.linear(apply_norm(values, attention_norm), query_key_value)
    queries, keys, contents = projections.unflatten(-1, (3, -1, 2 * cosine.shape[-1])).unbind(2)
    heads = [part.transpose(1, 2) for part in (rotate_heads(queries), rotate_heads(keys), contents)]
    mixed = functional.scaled_dot_product_attention(*heads, is_causal=True).transpose(1, 2).flatten(2)
    values = values + functional.linear(mixed, attention_output)
    gate, up = functional.linear(apply_norm(values, mlp_norm), gate_up).chunk(2, -1)
    return values + functional.linear(functional.silu(gate) * up, down)


def apply_norm(values, gain):
    return functional.rms_norm(values, gain.shape, gain, NORM_EPSILON)


def compute_loss(values, gain, head, targets):
    return functional.cross_entropy(functional.linear(apply_norm(values, gain), head).flatten(0, 1), targets.flatten())


def build_torch_step(decoder, initial_weights, variant):
    """ "bf16-autocast" keeps float32 weights and moments, like exact training. The other variants store bf16."""
    use_autocast = variant == "bf16-autocast"
    dtype = torch.float32 if use_autocast else torch.bfloat16
    weights = [values.to(dtype, copy=True).requires_grad_() for values in initial_weights.values()]
    optimizer = torch.optim.AdamW(weights, LEARNING_RATE, (0.9, 0.95), weight_decay=0.1, fused=True)
    cosine, sine = decoder.rotary_tables[2:, :, None].bfloat16()
    run_layer, run_head = (
        map(torch.compile, (apply_layer, compute_loss)) if variant == "bf16-compiled" else (apply_layer, compute_loss)
    )

    def run_step(tokens):
        tokens = torch.from_numpy(tokens).to(cosine.device)
        with torch.autocast("cuda", torch.bfloat16, use_autocast):
            values = functional.embedding(tokens[:, :-1], weights[0])
            for start in range(1, len(weights) - 2, 6):
                values = run_layer(values, weights[start : start + 6], cosine, sine)
            loss = run_head(values, *weights[-2:], tokens[:, 1:])
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        return loss.item()

    return run_step


def build_step(config, initial_weights, variant):
    decoder = Decoder(config, select_backend("cuda"), recompute_activations=variant == "exact-recompute")
    if variant.startswith("bf16"):
        return build_torch_step(decoder, initial_weights, variant)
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


if __name__ == "__main__":
    main()
