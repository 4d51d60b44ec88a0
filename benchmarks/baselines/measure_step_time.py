"""Fit the constants of cost_model.py: the time of one training step on one core, against its sequence count."""

import statistics
import time

from threadpoolctl import threadpool_limits

from benchmarks.baselines.settings import Settings
from benchmarks.baselines.train import Peers
from benchmarks.baselines.workload import Workload

SEQUENCE_COUNTS = (1, 2, 4, 8)
STEP_COUNT = 100


def measure_step_seconds(workload, sequence_count):
    settings = Settings("single", "synthetic_tune", round_count=STEP_COUNT, sequence_count=sequence_count)
    peers = Peers(settings, workload, local_step_count=1)
    durations = []
    for step_index in range(STEP_COUNT):
        start_time = time.perf_counter()
        peers.train_round(0, step_index)
        durations.append(time.perf_counter() - start_time)
    return statistics.median(durations)


def main():
    threadpool_limits(1)
    workload = Workload("synthetic_tune")
    step_seconds = [round(measure_step_seconds(workload, sequence_count), 5) for sequence_count in SEQUENCE_COUNTS]
    slope, intercept = statistics.linear_regression(SEQUENCE_COUNTS, step_seconds)
    print(f"{step_seconds=} SECONDS_PER_STEP={intercept:.5f} SECONDS_PER_SEQUENCE={slope:.5f}")


if __name__ == "__main__":
    main()
