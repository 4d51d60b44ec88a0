import os

from loom_mesh.exact.backends import count_cuda_devices

if not count_cuda_devices():
    os.environ["TRITON_INTERPRET"] = "1"  # Triton reads it on import, and then runs kernels on the CPU with NumPy.
