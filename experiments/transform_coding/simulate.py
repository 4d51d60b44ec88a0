"""Large-rank local training and transform coding in the K-FAC eigenbasis, in floating point.

Arguments are `name=value` terms for settings.py. A value `a/b/c` is a schedule by epoch whose last entry repeats, and
`a~b` is a geometric interpolation from the first epoch to the last. Prints modelled seconds and the loss by epoch.
"""

import os
import sys
import time

import numpy as np
from settings import parse_settings
from training import Coefficients, Gains, train_coefficients
from transform import DECODER, MODEL, Transform, add_stacks, create_views, measure_covariances, stack_weights

from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.initialization import create_initial_weights
from loom_mesh.learning.training_config import TrainingConfig


def main(terms):
    settings, start_time = parse_settings(terms, 1), time.process_time()
    data = DataConfig("directory", os.environ["CORPUS_DIRECTORY"]) if settings.data == "code" else DataConfig(seed=1)
    dataset = open_dataset(data, MODEL.vocabulary_size)
    validation = dataset.get_validation_batch(128, MODEL.sequence_length)
    if settings.data == "code":  # One sequence of box-drawing characters would move the mean loss by up to 0.07.
        validation = validation[(validation > 127).mean(1) < 0.2]

    def compute_loss(stacks):
        return DECODER.compute_loss(create_views(stacks), validation)

    weights = stack_weights(create_initial_weights(MODEL, TrainingConfig(seed=settings.seed)))
    weights = {role: stack * getattr(settings, role + ".initial") for role, stack in weights.items()}
    weights["gate_up"][::2, :, -16:] -= settings.gate_bias / 28
    weights["gate_up"][::2] *= settings.gate_scale
    initial, weights = weights, dict(np.load(settings.input_path)) if settings.input_path else weights
    last_step = velocity = {role: np.zeros_like(stack) for role, stack in weights.items()}
    bases, residuals = [weights] * settings.pipeline_depth, [last_step] * settings.group_count
    seconds, report, covariances = 4, [], None
    for epoch in range(1, settings.epoch_count + 1):
        settings, base = parse_settings(terms, epoch), bases.pop(0)
        tokens = dataset.sample_batch(b"calibration/%d" % epoch, settings.calibration, MODEL.sequence_length)
        previous, covariances = covariances, measure_covariances(base, tokens)
        for key in previous or ():
            covariances[key] += (previous[key] - covariances[key]) * settings.covariance_decay
        transform, sketches, totals = Transform(covariances, settings), [], []
        gains = [Gains(base, [add_stacks(base, initial, -1), last_step], settings) for _ in range(settings.group_count)]
        for group in range(settings.group_count):
            seed = b"%d/%d/%d" % (settings.seed, epoch, group)
            residual = transform.analyze_change(residuals[group])
            coefficients = Coefficients(transform, settings, residual * settings.warm_start, group, seed)
            total = train_coefficients(base, coefficients, gains[group], dataset, seed)
            if settings.residual:
                decay = settings.residual ** (transform.curvature**settings.residual_tilt)
                total = total + residual * decay
            totals.append(total)
            sketches.append(transform.quantize_vector(total, settings)[0] if settings.kilobytes else total)
            residuals[group] = transform.synthesize_change(total - sketches[-1])
            sketches[-1], totals[-1] = sketches[-1] + coefficients.sent, total + coefficients.sent
            if settings.split != "none":  # Each group trains all coefficients and sends only its share.
                indices = np.arange(len(total))
                owners = indices + indices // 64
                if settings.split == "blocks":
                    owners = np.searchsorted(transform.blocks[:, 0], indices, "right")
                sketches[-1] = sketches[-1] * (owners % settings.group_count == group) * settings.group_count
        step = np.mean(sketches, 0) * settings.outer_rate * transform.curvature**-settings.outer_tilt
        if settings.pipeline_depth == 2:
            share = (settings.overlap * transform.curvature**settings.overlap_tilt).clip(0, 0.8)
            step -= transform.analyze_change(add_stacks(weights, base, -1)) * share
        last_step = transform.synthesize_change(step)
        for group_gains in gains:
            group_gains.add_change(last_step, settings.outer_rate / settings.group_count)
        velocity = add_stacks(last_step, velocity, settings.outer_momentum)
        weights = add_stacks(base if settings.pipeline_depth == 1 else weights, last_step)
        bases.append(add_stacks(add_stacks(weights, weights, -settings.weight_decay), velocity, settings.look_ahead))
        task_seconds = settings.step_count * settings.batch_size * MODEL.sequence_length / 22000 + 0.3
        link_seconds = settings.kilobytes * (settings.group_count - 1) / 1.5
        latency = (
            max(task_seconds * (settings.first_phase or 1 / settings.phases), 4)
            + link_seconds
            + 0.55
            + 0.45 * settings.phases
        )
        seconds += latency if 1 in (epoch, settings.pipeline_depth) else max(task_seconds, link_seconds + 3.5)
        report.append(f"{seconds:.0f}:{compute_loss(weights):.3f}")
        if epoch == settings.epoch_count or settings.verbose:
            others = [add_stacks(weights, last_step, factor) for factor in (-0.2, 0.2)]
            report.append("[-20% {:.3f} +20% {:.3f}]".format(*map(compute_loss, others)))
        if settings.verbose:
            scaled = np.array([*totals, *sketches]) * transform.sensitivity
            counts = {role: np.count_nonzero(cores) for role, cores in transform.split_vector(sketches[0]).items()}
            print(*report[-2:], np.corrcoef(scaled)[0].round(2), *counts.values(), flush=True)
    if settings.output_path:
        np.savez(settings.output_path, **weights)
    print(*terms, "|", *report, f"cpu={time.process_time() - start_time:.0f}")


if __name__ == "__main__":
    main(sys.argv[1:])
