"""The learner's shared state and its canonical encoding, which is a safetensors file.

Model weights have their own names, and all other tensors start with "state/". The header depends only on the run's
settings, so decoding compares it with the expected bytes and parses nothing that a peer supplied.
"""

import json
import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.interface import FloatArray
from loom_mesh.learning.basis import Basis, Subspace
from loom_mesh.learning.core_layout import CoreLayout
from loom_mesh.learning.model_config import ModelConfig

FORMAT_VERSION = "1"
_NUMPY_TYPES = {"I64": "<i8", "F32": "<f4", "I8": "i1"}


class CheckpointFormatError(ValueError):
    pass


@dataclass(frozen=True, eq=False)
class SketchCheckpoint:
    """No array may be modified or contain a negative zero."""

    epoch: int
    weights: dict[str, FloatArray]
    bases: dict[str, Basis]  # Those of epoch `epoch + pipeline_depth - 1`.
    overlap: FloatArray  # This epoch's step in the coordinates of `bases`; zero at a pipeline depth of 1.
    # The subspace of epoch `epoch + pipeline_depth`, once derived from the other fields. It is not encoded.
    subspace_cache: list[Subspace] = field(default_factory=list)


class CheckpointCodec:
    def __init__(self, model: ModelConfig, layout: CoreLayout) -> None:
        self._weight_names, self._basis_keys = list(model.weight_shapes), list(layout.basis_shapes)
        self._tensors: dict[str, tuple[str, tuple[int, ...]]] = {
            "state/epoch": ("I64", (1,)),
            "state/overlap": ("F32", (layout.vector_length,)),
            "state/basis_steps": ("F32", (len(layout.basis_shapes),)),
            **{name: ("F32", shape) for name, shape in model.weight_shapes.items()},
            **{f"state/{key}": ("I8", shape) for key, shape in layout.basis_shapes.items()},
        }
        entries: dict[str, object] = {"__metadata__": {"loom_checkpoint_version": FORMAT_VERSION}}
        offset = 0
        for name, (dtype, shape) in self._tensors.items():
            end = offset + math.prod(shape) * np.dtype(_NUMPY_TYPES[dtype]).itemsize
            entries[name], offset = {"dtype": dtype, "shape": shape, "data_offsets": [offset, end]}, end
        text = json.dumps(entries, separators=(",", ":")).encode()
        text += b" " * (-len(text) % 8)
        self._header = len(text).to_bytes(8, "little") + text
        self.byte_count = len(self._header) + offset

    def encode_checkpoint(self, checkpoint: SketchCheckpoint) -> Iterator[bytes | memoryview]:
        arrays: dict[str, Any] = {
            "state/epoch": [checkpoint.epoch],
            "state/overlap": checkpoint.overlap,
            "state/basis_steps": [checkpoint.bases[key].step for key in self._basis_keys],
            **checkpoint.weights,
            **{f"state/{key}": basis.levels for key, basis in checkpoint.bases.items()},
        }
        yield self._header
        for name, (dtype, _) in self._tensors.items():
            yield np.ascontiguousarray(arrays[name], _NUMPY_TYPES[dtype]).data.cast("B").toreadonly()

    def decode_checkpoint(self, chunks: Iterable[bytes]) -> SketchCheckpoint:
        buffer, offset = np.empty(self.byte_count, np.uint8), 0
        for chunk in chunks:
            if offset + len(chunk) > self.byte_count:
                raise CheckpointFormatError(f"checkpoint is longer than the expected {self.byte_count} bytes")
            buffer[offset : offset + len(chunk)] = np.frombuffer(chunk, np.uint8)
            offset += len(chunk)
        if offset < self.byte_count:
            raise CheckpointFormatError(f"checkpoint has {offset} bytes; expected {self.byte_count}")
        offset = len(self._header)
        if buffer[:offset].tobytes() != self._header:
            raise CheckpointFormatError(
                f"checkpoint header does not match version {FORMAT_VERSION} and the run's shapes"
            )
        arrays: dict[str, NDArray[Any]] = {}
        for name, (dtype, shape) in self._tensors.items():
            arrays[name] = np.frombuffer(buffer, _NUMPY_TYPES[dtype], math.prod(shape), offset).reshape(shape)
            offset += arrays[name].nbytes
            if not np.isfinite(arrays[name]).all():
                raise CheckpointFormatError(f"checkpoint tensor {name!r} has values that are not finite")
        steps = zip(self._basis_keys, arrays["state/basis_steps"].tolist(), strict=True)
        return SketchCheckpoint(
            arrays["state/epoch"].item(),
            {name: arrays[name] for name in self._weight_names},
            {key: Basis(arrays[f"state/{key}"], step) for key, step in steps},
            arrays["state/overlap"],
        )
