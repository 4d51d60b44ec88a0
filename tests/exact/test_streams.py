"""The order of CUDA streams, on the mock device of benchmarks/gpu_mock.py."""

import os
import subprocess
import sys

import pytest

pytest.importorskip("torch")
pytest.importorskip("triton")

PROGRAM = """
from benchmarks import gpu_mock
from loom_mesh.exact import elementwise, streams
from loom_mesh.learning import jobs
elementwise._MIN_STREAMED_COPY_BYTES = 2048
{mutation}
gpu_mock.main()
"""
OPTIONS = "--model tiny --payload-bytes 2000 --task-seconds 0 --gpu-bytes 7e6 --host-bytes 0"


@pytest.mark.slow
@pytest.mark.skipif(sys.platform != "linux", reason="the benchmark sets its CPU affinity")
@pytest.mark.parametrize(
    "mutation",
    [
        "",
        "jobs.record_event = lambda backend: lambda: None",
        "streams.record_event = lambda backend: lambda: None",
        "gpu_mock.Stream.wait_stream = lambda *arguments: None",
    ],
    ids=["unchanged", "no wait before a job", "no wait after a job", "no wait before a copy"],
)
def test_tensors_change_streams_only_after_a_wait(pytestconfig, mutation):
    command = [sys.executable, "-c", PROGRAM.format(mutation=mutation), *OPTIONS.split()]
    environment = os.environ | {"TRITON_INTERPRET": "0"}
    result = subprocess.run(
        command, cwd=pytestconfig.rootpath, env=environment, capture_output=True, text=True, check=False
    )
    assert result.returncode == bool(mutation), result.stdout + result.stderr
    assert ("a tensor is used before it is complete" in result.stdout) == bool(mutation)
