"""Triton's interpreter ignores compiler options, so only the compiled code shows that FMA contraction is off."""

import os
import subprocess
import sys

import pytest

pytest.importorskip("torch")


@pytest.mark.slow
def test_emulated_ptx_equals_the_reference(pytestconfig):
    pytest.importorskip("triton")
    command = [sys.executable, "-m", "benchmarks.gpu_emulate", "tests/exact/test_cuda_backend.py", "-k"]
    result = subprocess.run(
        [*command, "(swiglu or adamw or test_norm) and not large"],
        cwd=pytestconfig.rootpath,
        env=os.environ | {"TRITON_INTERPRET": "0", "PYTEST_ADDOPTS": ""},
        capture_output=True,
        text=True,
        check=False,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert "4 passed" in result.stdout
