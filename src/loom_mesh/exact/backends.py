"""Backend selection. Backends are imported on demand, so a CPU node never imports torch."""

import ctypes
import importlib
import importlib.util
import platform
import sys
from pathlib import Path

from loom_mesh.exact.interface import Backend

DEVICES = ("auto", "cpu", "numpy", "cuda")
MIN_COMPUTE_CAPABILITY = (8, 0)
_NVIDIA_VENDOR_ID, _AMD_VENDOR_ID = "0x10de", "0x1002"
_PCI_DIRECTORY = Path("/sys/bus/pci/devices")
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
    if not count_cuda_devices():
        return "no NVIDIA driver or GPU was found"
    for package in ("torch", "triton"):
        if importlib.util.find_spec(package) is None:
            return f"{package} is not installed; install loom-mesh[cuda]"
    import torch

    if not torch.cuda.is_available():
        return f"torch {torch.__version__} cannot use the GPU; install a CUDA build of it that the driver supports"
    if (capability := torch.cuda.get_device_capability()) < MIN_COMPUTE_CAPABILITY:
        return f"the GPU has compute {capability=}; {MIN_COMPUTE_CAPABILITY}, as in the RTX 30 series, is the minimum"
    return None


def _list_gpu_vendors() -> set[str]:
    """Return the PCI vendor ids of the display controllers. The set is empty except on Linux."""
    paths = (path for path in _PCI_DIRECTORY.glob("*/class") if path.read_text().startswith("0x03"))
    return {path.with_name("vendor").read_text().strip() for path in paths}


def explain_unused_gpu() -> str | None:
    """Return why device "auto" trains on the CPU although this machine has a GPU, or None."""
    if count_cuda_devices():
        return _find_cuda_error()
    vendors = _list_gpu_vendors()
    if _NVIDIA_VENDOR_ID in vendors:
        return "the NVIDIA GPU is not visible; install its driver, and check CUDA_VISIBLE_DEVICES or the container"
    if _AMD_VENDOR_ID in vendors or (platform.system(), platform.machine()) == ("Darwin", "arm64"):
        return "only NVIDIA GPUs are supported"
    return None


def release_device_memory() -> None:
    """Return cached GPU memory to the driver, if this process has used a GPU."""
    if "loom_mesh.exact.cuda.backend" in sys.modules:
        sys.modules["torch"].cuda.empty_cache()


def resolve_device(device: str) -> str:
    """Return a backend's name. "auto" selects "cuda" where it is usable and "cpu" otherwise."""
    if device not in DEVICES:
        raise DeviceError(f"{device=} must be one of {', '.join(DEVICES)}")
    if device == "auto":
        return "cpu" if _find_cuda_error() else "cuda"
    if device == "cuda" and (reason := _find_cuda_error()):
        raise DeviceError(f"{device=} is unavailable: {reason}")
    return device


def select_backend(device: str = "auto", cpu_thread_count: int = 1) -> Backend:
    device = resolve_device(device)
    if device == "cpu" and cpu_thread_count > 1:
        from loom_mesh.exact.threaded_backend import ThreadedBackend

        return ThreadedBackend(cpu_thread_count)
    module_name, class_name = _BACKEND_CLASSES[device]
    backend: Backend = getattr(importlib.import_module(module_name), class_name)()
    return backend
