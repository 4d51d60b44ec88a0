import os

import numpy as np
import pytest

from loom_mesh.exact.backends import count_cuda_devices, select_backend

if not count_cuda_devices():
    os.environ["TRITON_INTERPRET"] = "1"  # Triton reads it on import, and then runs kernels on the CPU with NumPy.


@pytest.fixture
def cuda_backend(monkeypatch):
    """The Triton kernels: on a GPU if there is one, else in Triton's interpreter."""
    pytest.importorskip("torch")
    interpreter = pytest.importorskip("triton.runtime.interpreter")
    from loom_mesh.exact.cuda.backend import CudaBackend

    if os.environ.get("TRITON_INTERPRET") != "1":
        return select_backend("cuda")
    # The interpreter's maximum propagates NaN, unlike the instruction max.f32 that the compiler emits.
    monkeypatch.setattr(
        interpreter.InterpreterBuilder, "create_maxnumf", lambda self, *operands: self.binary_op(*operands, np.fmax)
    )
    return CudaBackend("cpu")
