"""Zero padding for the kernels, which have no remainder loops. Zeros change neither a step nor a sum."""

import math

import numpy as np

from loom_mesh.exact.cpu.memory import allocate_row
from loom_mesh.exact.cpu.products import pad_length
from loom_mesh.exact.interface import Tensor


def resize_array(values: Tensor, shape: tuple[int, ...]) -> Tensor:
    """Return a contiguous array of `shape`. Each axis of `values` is truncated, or padded with zeros."""
    if values.shape == shape:
        return np.ascontiguousarray(values)
    result = allocate_row(math.prod(shape)).reshape(shape)
    overlap = tuple(map(slice, map(min, values.shape, shape)))
    result[overlap] = values[overlap]
    for axis, length in enumerate(values.shape):
        if length < shape[axis]:
            result[(*overlap[:axis], slice(length, None))] = 0
    return result


def pad_axes(values: Tensor) -> Tensor:
    return resize_array(values, tuple(map(pad_length, values.shape)))


def resize_blocks(matrix: Tensor, shape: tuple[int, ...], new_shape: tuple[int, ...], row_axis_count: int) -> Tensor:
    """Resize `matrix`, viewed with `shape`. The first `row_axis_count` axes form the rows of the result."""
    return resize_array(matrix.reshape(shape), new_shape).reshape(math.prod(new_shape[:row_axis_count]), -1)
