"""Run the four checks of the CUDA backend on this machine's GPU. The exit status is 1 if any fails."""

import argparse
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from loom_mesh.exact.backends import DeviceError, select_backend
from loom_mesh.learning.model_config import MODEL_PRESETS

MIN_SPEED_SHARE = 0.7
MESH_OPTIONS = "--devices cuda cpu --epoch-count 16 --verify --set mesh.group_count=2 mesh.max_hostile_fraction=0"
STORE_TESTS = "tests/learning/test_tensor_store.py"
LARGE_GPU_BYTES = 78e9  # The speed check holds two trainers with their AdamW state.


def list_checks(directory, model):
    import torch

    speed_model = model if torch.cuda.mem_get_info()[0] >= LARGE_GPU_BYTES else "100m"
    speed_options = f"--variants exact bf16 --sequences-per-step 4 --profile --min-share {MIN_SPEED_SHARE}"
    return {
        "exactness": ["pytest", "-q", "-n", "8", "-k", "cuda and not emulated", "tests/exact", STORE_TESTS],
        "mesh": ["benchmarks.gpu_mesh", directory / "mesh", *MESH_OPTIONS.split()],
        "replay": ["benchmarks.gpu_replay", "--model", model],
        "speed": ["benchmarks.gpu_training", "--model", speed_model, *speed_options.split()],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="1.3b", choices=MODEL_PRESETS)
    model, results = parser.parse_args().model, {}
    try:
        select_backend("cuda")
    except DeviceError as error:
        parser.error(str(error))
    with tempfile.TemporaryDirectory() as directory:
        for name, arguments in list_checks(Path(directory), model).items():
            start_time = time.monotonic()
            has_passed = subprocess.run([sys.executable, "-m", *arguments], check=False).returncode == 0
            results[name] = has_passed, time.monotonic() - start_time
    for name, (has_passed, seconds) in results.items():
        print(f"{'ok' if has_passed else 'FAIL':4}  {name:9}  {seconds:.0f} s")
    sys.exit(not all(has_passed for has_passed, _ in results.values()))


if __name__ == "__main__":
    main()
