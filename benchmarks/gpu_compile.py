"""Compile the kernels of one training step without a GPU, and list their shared memory and inexact instructions."""

import argparse
import re
import types

import numpy as np
import triton
from triton.backends.compiler import GPUTarget
from triton.runtime.jit import JITFunction

from loom_mesh.exact.cuda.backend import CudaBackend
from loom_mesh.learning.model import Decoder
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.optimizer import AdamW


class ShapeOnlyBackend(CudaBackend):
    def download_array(self, values):
        return np.ones(values.shape, np.float32)


def intercept_launches(architecture, handle_launch):
    """Make each launch compile its kernel and call `handle_launch(kernel, grid, arguments)`."""
    target, run_kernel = GPUTarget("cuda", architecture, 32), JITFunction.run
    driver = types.SimpleNamespace(
        get_current_device=lambda: 0, get_current_stream=lambda device: 0, get_current_target=lambda: target
    )
    triton.runtime.driver.set_active(driver)

    def compile_kernel(function, *arguments, **options):
        handle_launch(run_kernel(function, *arguments, **options | {"warmup": True}), options["grid"], arguments)

    JITFunction.run = compile_kernel


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--architecture", type=int, default=90, help="compute capability times 10")
    kernels = {}
    intercept_launches(parser.parse_args().architecture, lambda kernel, *_: kernels.setdefault(kernel.hash, kernel))
    config, backend = MODEL_PRESETS["1.3b"], ShapeOnlyBackend("meta")
    weights = {name: backend.create_zeros(shape) for name, shape in config.weight_shapes.items()}
    tokens = np.zeros((1, config.sequence_length + 1), np.int64)
    Decoder(config, backend).stream_gradients(weights, tokens, AdamW(backend, weights).begin_step(0.0))
    backend.multiply_matrices(weights["head"], weights["layers.0.down"], 15, 15)
    for kernel in kernels.values():
        inexact = sorted(set(re.findall(r"\w\S*\.(?:ftz|approx|full)\.\S*", kernel.asm["ptx"])))
        print(f"{kernel.name:32} {kernel.metadata.shared:7} bytes of shared memory, inexact instructions: {inexact}")


if __name__ == "__main__":
    main()
