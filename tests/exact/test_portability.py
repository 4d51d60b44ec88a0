"""The known answers hold for every BLAS kernel, SIMD level and thread count that this machine can select."""

import os
import subprocess
import sys
from importlib.machinery import ModuleSpec
from unittest import mock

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


@pytest.mark.parametrize(
    ("has_triton", "is_available", "capability", "message"),
    [
        (False, True, (8, 6), "triton is not installed"),
        (True, False, (8, 6), "install a CUDA build"),
        (True, True, (7, 5), "capability=(7, 5)"),
    ],
)
def test_unusable_gpu_is_explained_and_not_selected(monkeypatch, has_triton, is_available, capability, message):
    cuda = mock.Mock(is_available=lambda: is_available, get_device_capability=lambda: capability)
    module = mock.Mock(cuda=cuda, __version__="2.11", __spec__=ModuleSpec("torch", None))
    monkeypatch.setattr(backends, "count_cuda_devices", lambda: 1)
    monkeypatch.setitem(sys.modules, "torch", module)
    monkeypatch.setitem(sys.modules, "triton", module if has_triton else None)
    assert message in backends.explain_unused_gpu()
    assert backends.select_backend("auto").name == "cpu"


@pytest.mark.parametrize(("vendor_id", "message"), [("0x10de", "install its driver"), ("0x1002", "only NVIDIA")])
def test_gpu_without_a_cuda_driver_is_explained(monkeypatch, tmp_path, vendor_id, message):
    (tmp_path / "device").mkdir()
    (tmp_path / "device/class").write_text("0x030000\n")
    (tmp_path / "device/vendor").write_text(f"{vendor_id}\n")
    monkeypatch.setattr(backends, "count_cuda_devices", lambda: 0)
    monkeypatch.setattr(backends, "_PCI_DIRECTORY", tmp_path)
    assert message in backends.explain_unused_gpu()
