"""Run the GPU tests without a GPU, by compiling the kernels and emulating their PTX. Other arguments go to pytest.

Unlike Triton's interpreter, this checks the compiler's output: layouts, tensor core fragments and constant folding.
"""

import argparse
import functools
import sys

import numpy as np
import pytest
import torch

from benchmarks.gpu_compile import intercept_launches
from benchmarks.gpu_ptx import WARP_SIZE, parse_program, run_program
from loom_mesh.exact import backends
from loom_mesh.exact.cuda import backend

get_program = functools.cache(parse_program)


def flatten_arguments(types, values):
    for type_name, value in zip(types, values, strict=True):
        if isinstance(type_name, tuple):
            yield from flatten_arguments(type_name, value)
        elif type_name != "constexpr":
            yield value


def emulate_launch(kernel, grid, arguments):
    parameters, allocations = [], {}
    for value in flatten_arguments(kernel.src.signature.values(), arguments):
        if torch.is_tensor(value):
            storage = value.untyped_storage()
            allocations[storage.data_ptr()] = torch.empty(0, dtype=torch.uint8).set_(storage).numpy()
            parameters.append(value.data_ptr())
        else:
            parameters.append(int(np.float32(value).view(np.uint32) if isinstance(value, float) else value))
    program, thread_count = get_program(kernel.asm["ptx"]), WARP_SIZE * kernel.metadata.num_warps
    run_program(program, (*grid, 1, 1)[:3], thread_count, kernel.metadata.shared, parameters, allocations)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--architecture", type=int, default=89, choices=[80, 86, 89, 120])
    arguments, pytest_arguments = parser.parse_known_args()
    intercept_launches(arguments.architecture, emulate_launch)
    backends.count_cuda_devices, backends._find_cuda_error = lambda: 1, lambda: None
    backend.CudaBackend = functools.partial(backend.CudaBackend, "cpu")
    sys.exit(pytest.main(pytest_arguments))


if __name__ == "__main__":
    main()
