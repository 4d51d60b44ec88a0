"""The tensors of a checkpoint and their canonical encoding, which is a safetensors file.

The header depends only on the run's settings, so decoding compares it with the expected bytes and parses nothing that a
peer supplied.
"""

import json
import math
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from loom_mesh.stored_runs.genesis_4.learning.matrices import list_axes, list_matrices
from loom_mesh.stored_runs.genesis_4.learning.model_config import ModelConfig
from loom_mesh.stored_runs.genesis_5.learning.interface import Checkpoint

FORMAT_VERSION = "2"
LEVEL_COUNT = 11  # A coefficient at level k is sent every 2**k epochs.
_NUMPY_TYPES = {name: np.dtype(code) for name, code in {"I64": "<i8", "F32": "<f4", "I16": "<i2", "U8": "u1"}.items()}


class CheckpointFormatError(ValueError):
    pass


def list_tensor_types(model: ModelConfig, pipeline_depth: int) -> dict[str, tuple[str, tuple[int, ...]]]:
    """Return each tensor's safetensors type and shape, in the order of the encoding, which aligns them all."""
    tensors: dict[str, tuple[str, tuple[int, ...]]] = {"epoch": ("I64", (1,)), "step_count": ("I64", (1,))}
    for matrix in list_matrices(model):
        line_count = sum(matrix.shape)
        tensors[f"{matrix.name}/codes"] = "I16", matrix.shape  # See weights.py.
        tensors[f"{matrix.name}/units"] = "F32", (matrix.rows.length, 1)
        tensors[f"{matrix.name}/moments"] = "F32", (2, line_count + LEVEL_COUNT)  # See shared_step.py.
        tensors[f"{matrix.name}/forecasts"] = "U8", (pipeline_depth, 2 * line_count + LEVEL_COUNT)  # See schedule.py.
    for axis in list_axes(model):  # See factors.py.
        tensors[f"{axis.name}/spectrum"] = "F32", (axis.length,)
        if axis.has_basis:
            tensors[f"{axis.name}/basis"] = "I16", (axis.length, axis.length)
    return dict(sorted(tensors.items(), key=lambda item: -_NUMPY_TYPES[item[1][0]].itemsize))


class _ChunkReader:
    def __init__(self, chunks: Iterable[bytes], expected_byte_count: int) -> None:
        self._chunks = (memoryview(chunk) for chunk in chunks if chunk)
        self._expected_byte_count = expected_byte_count
        self._remainder, self._byte_count = memoryview(b""), 0

    def read_array(self, dtype: str, shape: tuple[int, ...]) -> NDArray[Any]:
        array: NDArray[Any] = np.empty(shape, _NUMPY_TYPES[dtype])
        target = array.data.cast("B")
        while target:
            source = self._remainder or next(self._chunks, self._remainder)
            if not (size := min(len(source), len(target))):
                raise CheckpointFormatError(
                    f"checkpoint has {self._byte_count} bytes; expected {self._expected_byte_count}"
                )
            target[:size] = source[:size]
            target, self._remainder, self._byte_count = target[size:], source[size:], self._byte_count + size
        return array

    def verify_end(self) -> None:
        if self._remainder or any(self._chunks):
            raise CheckpointFormatError(f"checkpoint is longer than the expected {self._expected_byte_count} bytes")


class CheckpointCodec:
    def __init__(self, model: ModelConfig, pipeline_depth: int) -> None:
        self._tensors = list_tensor_types(model, pipeline_depth)
        entries: dict[str, object] = {"__metadata__": {"loom_checkpoint_version": FORMAT_VERSION}}
        offset = 0
        for name, (dtype, shape) in self._tensors.items():
            end = offset + math.prod(shape) * _NUMPY_TYPES[dtype].itemsize
            entries[name], offset = {"dtype": dtype, "shape": shape, "data_offsets": [offset, end]}, end
        text = json.dumps(entries, separators=(",", ":")).encode()
        text += b" " * (-len(text) % 8)
        self._header = len(text).to_bytes(8, "little") + text
        self.byte_count = len(self._header) + offset

    def encode_checkpoint(self, checkpoint: Checkpoint) -> Iterator[bytes | memoryview]:
        arrays = {**checkpoint.tensors, "epoch": np.array([checkpoint.epoch])}
        yield self._header
        for name, (dtype, shape) in self._tensors.items():
            if arrays[name].shape != shape:
                raise CheckpointFormatError(f"tensor {name!r} has shape {arrays[name].shape}; expected {shape}")
            yield np.ascontiguousarray(arrays[name], _NUMPY_TYPES[dtype]).data.cast("B").toreadonly()

    def decode_checkpoint(self, chunks: Iterable[bytes], store_array: Callable[[str, NDArray[Any]], Any]) -> Checkpoint:
        """The checkpoint holds the result of `store_array(name, array)`, so its arrays need not coexist."""
        reader = _ChunkReader(chunks, self.byte_count)
        if reader.read_array("U8", (len(self._header),)).tobytes() != self._header:
            raise CheckpointFormatError(
                f"checkpoint header does not match version {FORMAT_VERSION} and the run's shapes"
            )
        arrays = {}
        for name, (dtype, shape) in self._tensors.items():
            array = reader.read_array(dtype, shape)
            if array.dtype.kind == "f" and not (np.isfinite(array) & (array > 0)).all():
                raise CheckpointFormatError(f"checkpoint tensor {name!r} has values that are not finite and positive")
            arrays[name] = store_array(name, array)
        reader.verify_end()
        return Checkpoint(arrays.pop("epoch").item(), arrays)
