"""Fit STEP_TIMES of cost_model.py: the time of a training step against its sequence count, with all cores busy."""

import argparse
import os
import statistics
from functools import partial

from benchmarks.baselines.settings import Settings
from benchmarks.baselines.train import Peers
from benchmarks.baselines.workload import Workload
from benchmarks.busy_cores import build_workload, measure_rates
from loom_mesh.exact.backends import select_backend

SEQUENCE_COUNTS = (2, 4, 8, 16)
VARIANTS = ("adamw", "muon", "torch-fp32", "torch-bf16")
STEPS_PER_CALL = 8


def build_steps(variant, sequence_count):
    if variant.startswith("torch"):
        return build_workload(variant, sequence_count)[0], 1
    rate_factor = 0.2 if variant == "muon" else 0.0
    settings = Settings(
        "single", "synthetic_tune", round_count=1000, sequence_count=sequence_count, muon_rate_factor=rate_factor
    )
    return partial(Peers(settings, Workload(settings.dataset), STEPS_PER_CALL).train_round, 0, 0), STEPS_PER_CALL


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--variants", nargs="+", default=VARIANTS, choices=VARIANTS)
    parser.add_argument("--seconds", type=float, default=3.0)
    arguments = parser.parse_args()
    select_backend("cpu")  # Compile once, before the forks.
    durations = {variant: [] for variant in arguments.variants}
    for sequence_count in SEQUENCE_COUNTS:
        for variant, step_seconds in durations.items():
            rates = measure_rates(partial(build_steps, variant, sequence_count), arguments.seconds, os.cpu_count())
            step_seconds.append(round(1 / statistics.median(rates), 4))
    for variant, step_seconds in durations.items():
        slope, intercept = statistics.linear_regression(SEQUENCE_COUNTS, step_seconds)
        print(f"{variant}: {intercept:.4f} s a step + {slope:.4f} s a sequence, from {step_seconds}")


if __name__ == "__main__":
    main()
