"""A job whose thread has another floating-point mode yields no result."""

import asyncio
import ctypes
import platform
import sys

import pytest

from loom_mesh.exact.float_mode import FloatModeError
from loom_mesh.node.environment import JobQueue
from loom_mesh.node.jobs import ThreadJobRunner

MXCSR_INDEX = 7  # In fenv_t, as 32-bit words.
MXCSR_FLAGS = {"default": 0, "flush_to_zero": 0x8000, "denormals_are_zero": 0x40, "down": 0x2000, "up": 0x4000}


@pytest.mark.skipif((sys.platform, platform.machine()) != ("linux", "x86_64"), reason="fenv_t depends on the platform")
@pytest.mark.parametrize("mode", MXCSR_FLAGS)
def test_job_that_changes_the_mode_stops_the_node(mode):
    def set_mode():
        library, environment = ctypes.CDLL("libm.so.6"), (ctypes.c_uint32 * 8)()
        library.fegetenv(environment)
        environment[MXCSR_INDEX] |= MXCSR_FLAGS[mode]
        return library.fesetenv(environment)

    async def run_job():
        loop = asyncio.get_running_loop()
        outcome, jobs = loop.create_future(), ThreadJobRunner(loop)
        loop.set_exception_handler(lambda _, context: outcome.set_result(context["exception"]))
        jobs.submit_job(JobQueue.TRAINING, set_mode, outcome.set_result)
        result = await outcome
        jobs.close(5)
        return result

    assert isinstance(asyncio.run(run_job()), int if mode == "default" else FloatModeError)
