"""Backend selection. Backends are imported on demand, so a CPU node never imports torch."""

import ctypes
import importlib
import importlib.util
import sys

from loom_mesh.exact.interface import Backend

DEVICES = ("auto", "cpu", "numpy", "cuda")
_BACKEND_CLASSES = {
    "cpu": ("loom_mesh.exact.cpu.backend", "CpuBackend"),
    "numpy": ("loom_mesh.exact.numpy_backend", "NumpyBackend"),
    "cuda": ("loom_mesh.exact.cuda.backend", "CudaBackend"),
}


class DeviceError(ValueError):
    """The requested device is unknown or unusable on this machine."""


def count_cuda_devices() -> int:
    """Ask the NVIDIA driver directly, because importing torch costs seconds and hundreds of megabytes."""
    try:
        driver = ctypes.CDLL("nvcuda.dll" if sys.platform == "win32" else "libcuda.so.1")
    except OSError:
        return 0
    count = ctypes.c_int(0)
    return 0 if driver.cuInit(0) or driver.cuDeviceGetCount(ctypes.byref(count)) else count.value


def _find_cuda_error() -> str | None:
    for package in ("torch", "triton"):
        if importlib.util.find_spec(package) is None:
            return f"{package} is not installed; install loom-mesh[cuda]"
    return None if count_cuda_devices() else "no NVIDIA driver or GPU was found"


def select_backend(device: str = "auto", cpu_thread_count: int = 1) -> Backend:
    """Return the backend for `device`. "auto" selects "cuda" where it is usable and "cpu" otherwise."""
    if device not in DEVICES:
        raise DeviceError(f"{device=} must be one of {', '.join(DEVICES)}")
    if device == "auto":
        device = "cpu" if _find_cuda_error() else "cuda"
    elif device == "cuda" and (reason := _find_cuda_error()):
        raise DeviceError(f"{device=} is unavailable: {reason}")
    if device == "cpu" and cpu_thread_count > 1:
        from loom_mesh.exact.threaded_backend import ThreadedBackend

        return ThreadedBackend(cpu_thread_count)
    module_name, class_name = _BACKEND_CLASSES[device]
    backend: Backend = getattr(importlib.import_module(module_name), class_name)()
    return backend
