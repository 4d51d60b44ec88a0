"""The known answers hold for every BLAS kernel, SIMD level and thread count that this machine can select."""

import os
import subprocess
import sys

import pytest

from loom_mesh.exact import backends
from loom_mesh.exact.cpu.compiler import TARGET_FEATURES

SCRIPT = """
import sys
from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.self_test import run_self_test

backend = select_backend(sys.argv[1])
run_self_test(backend)
print(getattr(backend, "instruction_set", backend.name), "torch" in sys.modules)
"""


def run_self_test_process(device, environment):
    command = [sys.executable, "-c", SCRIPT, device]
    return subprocess.run(command, env=os.environ | environment, stdout=subprocess.PIPE, text=True, check=True).stdout


@pytest.mark.skipif("avx2" not in TARGET_FEATURES, reason="the variants are x86 kernels up to AVX2")
@pytest.mark.parametrize(
    ("blas_kernel", "thread_count", "disabled_features"),
    [
        ("Haswell", 4, ""),
        ("Sandybridge", 2, "X86_V4 AVX512_ICL AVX512_SPR"),
        ("Nehalem", 1, "X86_V3 X86_V4 AVX512_ICL AVX512_SPR"),
    ],
)
def test_reference_backend(blas_kernel, thread_count, disabled_features):
    environment = {
        "OPENBLAS_CORETYPE": blas_kernel,
        "OPENBLAS_NUM_THREADS": str(thread_count),
        "NPY_DISABLE_CPU_FEATURES": disabled_features,
    }
    assert run_self_test_process("numpy", environment).split() == ["numpy", "False"]


@pytest.mark.parametrize("instruction_set", ["portable", "avx2", "avxvnni"])
def test_cpu_backend(instruction_set):
    if instruction_set not in {"portable", *TARGET_FEATURES}:
        pytest.skip(f"this processor lacks {instruction_set}")
    features = "" if instruction_set == "portable" else f"+{instruction_set}"
    output = run_self_test_process("cpu", {"NUMBA_CPU_NAME": "generic", "NUMBA_CPU_FEATURES": features})
    assert output.split() == [instruction_set, "False"]


def test_unusable_devices_are_refused(monkeypatch):
    monkeypatch.setattr(backends, "count_cuda_devices", lambda: 0)
    assert backends.select_backend("auto").name == "cpu"
    for device in ("cuda", "gpu"):
        with pytest.raises(backends.DeviceError, match=f"device='{device}'"):
            backends.select_backend(device)
