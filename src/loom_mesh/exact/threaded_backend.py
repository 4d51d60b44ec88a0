"""The CPU backend on several threads, for wide models.

Steps belong to single rows of a left operand and single columns of a right one, and heads are independent. So a block
of a result has the same bits as in the whole, and the thread count cannot change them.
"""

import functools
import itertools
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from loom_mesh.exact.cpu.backend import UnfusedCpuBackend
from loom_mesh.exact.float_mode import call_in_checked_mode
from loom_mesh.exact.formulas import OPERAND_BITS
from loom_mesh.exact.interface import Backward, FloatArray
from loom_mesh.exact.numpy_backend import NumpyBackend

MIN_THREADED_MULTIPLY_COUNT = 2**25
_BLOCK_MULTIPLE = 32


def _split_axis(length: int, count: int) -> list[slice]:
    size = -(-length // (count * _BLOCK_MULTIPLE)) * _BLOCK_MULTIPLE
    return [slice(start, start + size) for start in range(0, length, size)]


@functools.lru_cache(1024)
def _split_product(row_count: int, column_count: int, block_count: int) -> list[tuple[slice, slice]]:
    """Each block quantizes its own operands, so the grid with the squarest blocks repeats the least work."""
    divisors = [count for count in range(1, block_count + 1) if block_count % count == 0]
    count = min(divisors, key=lambda count: row_count / count + column_count * count / block_count)
    return list(itertools.product(_split_axis(row_count, count), _split_axis(column_count, block_count // count)))


class _CallerPool(threading.local):
    """One pool per calling thread, so that a delta never queues behind a task and an audit keeps its low priority."""

    def __init__(self, thread_count: int) -> None:
        self.executor = ThreadPoolExecutor(thread_count, "exact")


class ThreadedBackend(UnfusedCpuBackend):
    def __init__(self, thread_count: int) -> None:
        super().__init__()
        self._serial, self._thread_count = UnfusedCpuBackend(), thread_count
        self._pool = _CallerPool(thread_count)

    def _assemble_blocks(
        self, shape: tuple[int, ...], indices: Iterable[Any], compute_block: Callable[[Any], FloatArray]
    ) -> FloatArray:
        result = np.empty(shape, np.float32)

        def fill_block(index: Any) -> None:
            result[index] = call_in_checked_mode(functools.partial(compute_block, index))

        list(self._pool.executor.map(fill_block, indices))
        return result

    def multiply_matrices(
        self, left: FloatArray, right: FloatArray, left_bits: int = OPERAND_BITS, right_bits: int = OPERAND_BITS
    ) -> FloatArray:
        multiply_blocks = functools.partial(self._serial.multiply_matrices, left_bits=left_bits, right_bits=right_bits)
        shape = (*left.shape[:-1], right.shape[-1])
        if left.size * shape[-1] < MIN_THREADED_MULTIPLY_COUNT or left.shape[:-2] != right.shape[:-2]:
            return multiply_blocks(left, right)
        if left.ndim > 2:
            return self._assemble_blocks(
                shape, range(len(left)), lambda index: multiply_blocks(left[index], right[index])
            )
        blocks = _split_product(*shape, self._thread_count)
        return self._assemble_blocks(shape, blocks, lambda block: multiply_blocks(left[block[0]], right[:, block[1]]))

    apply_linear = NumpyBackend.apply_linear  # Unlike the single-threaded kernel, it calls `multiply_matrices`.

    def apply_attention(
        self, projections: FloatArray, tables: FloatArray, head_count: int
    ) -> tuple[FloatArray, Backward]:
        heads = projections.reshape(len(projections), 3, head_count, -1)
        token_count, head_width = len(heads), heads.shape[-1]
        indices = [np.s_[..., head, :] for head in range(head_count)]
        backwards: dict[int, Backward] = {}

        def apply_head(index: Any) -> FloatArray:
            inputs = np.ascontiguousarray(heads[index]).reshape(token_count, -1)
            outputs, backwards[index[1]] = self._serial.apply_attention(inputs, tables, 1)
            return outputs

        def backpropagate(gradient: FloatArray) -> FloatArray:
            gradients = gradient.reshape(token_count, head_count, head_width)
            return self._assemble_blocks(
                heads.shape,
                indices,
                lambda index: backwards[index[1]](np.ascontiguousarray(gradients[index])).reshape(token_count, 3, -1),
            ).reshape(token_count, -1)

        outputs = self._assemble_blocks((token_count, head_count, head_width), indices, apply_head)
        return outputs.reshape(token_count, -1), backpropagate
