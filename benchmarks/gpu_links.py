"""Simulate the 1.3B preset on 20 Mbit/s uplinks, and print one line for each seed. Learner jobs have fixed durations.

Example: python -m benchmarks.gpu_links node_count=4 run.mesh.group_count=4 downlink_bits_per_second=20e6
"""

import argparse
import tomllib

import msgspec

from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.report import create_report
from loom_mesh.testbed.simulator.simulation import run_simulation


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("settings", nargs="*", help="the simulator's settings, as lines of TOML")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--model", default="1.3b", choices=MODEL_PRESETS, help="uplinks scale with its size")
    arguments = parser.parse_args()
    settings = {"epoch_count": 6, "training_seconds": 180, "merge_seconds": 4, "apply_seconds": 20, "cpu_sigma": 0.1}
    settings |= tomllib.loads("\n".join(["run.mesh.max_hostile_fraction=0", *arguments.settings]))
    settings["run"]["model"] = msgspec.structs.asdict(MODEL_PRESETS[arguments.model])
    for seed in arguments.seeds:
        report = create_report(run_simulation(msgspec.convert(settings | {"seed": seed}, SimulationConfig)))
        print(
            f"seed {seed}: epoch seconds",
            *(f"{seconds:.0f}" for seconds in report.epoch_durations_seconds),
            f"(total {sum(report.epoch_durations_seconds):.0f}), merged {report.merged_fraction:.0%}, MB per epoch "
            f"mean {report.mean_window_bytes / 1e6:.0f}, worst {report.max_window_bytes / 1e6:.0f}, "
            f"{len(report.violations)} violations",
            flush=True,
        )


if __name__ == "__main__":
    main()
